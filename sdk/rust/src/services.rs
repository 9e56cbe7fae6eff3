//! Calls to outside services, with methods, headers, deadlines and long bodies.

use std::{cell::{Cell, RefCell}, collections::BTreeMap, fmt::Write, time::Duration};

use crate::{Error, checked};

const LONGEST_BODY: usize = 64 << 20;
/// The host copies a body of up to this length during the call.
const SHORT_BODY: usize = 64 << 10;

#[repr(C)]
struct Slice<T>(*const T, usize);

impl<T> Slice<T> {
    fn of(items: &[T]) -> Self {
        Self(items.as_ptr(), items.len())
    }
}

/// `struct statite_request`.
#[repr(C)]
struct RawRequest {
    service: Slice<u8>,
    method: Slice<u8>,
    path: Slice<u8>,
    headers: Slice<[Slice<u8>; 2]>,
    body: Slice<u8>,
    answer_limit: usize,
    lends_body: u32,
    deadline: u64,
}

#[link(wasm_import_module = "statite_v1")]
unsafe extern "C" {
    fn effect_request(request: &RawRequest) -> i64;
    safe fn effect_give_up(effect: u64) -> i32;
    fn answer_headers(into: *mut u8, capacity: usize) -> usize;
    safe fn answer_is_cut() -> u32;
    safe fn answer_offset() -> usize;
}

thread_local! {
    /// By effect: the body that the host is copying, and later the parts of its answer.
    static BODIES: RefCell<BTreeMap<u64, Vec<u8>>> = const { RefCell::new(BTreeMap::new()) };
    /// Of the latest answer.
    pub(crate) static IS_CUT: Cell<bool> = const { Cell::new(false) };
}

/// An effect that has yet to be made. Nothing in it is expanded or decoded on its way to the service.
///
/// ```ignore
/// let order = Request::post("orders", "/work-orders")
///     .header("Content-Type", "application/json")
///     .body(r#"{"part": "bearing"}"#)
///     .timeout(Duration::from_secs(5))
///     .send()?;
/// ```
#[derive(Clone, Debug)]
#[must_use = "nothing is sent until `send` is called"]
pub struct Request {
    service: String,
    method: &'static str,
    path: String,
    headers: Vec<[String; 2]>,
    body: Vec<u8>,
    answer_limit: usize,
    deadline: u64,
}

impl Request {
    /// `service` is one of the manifest's `services`, or empty for its `service`. Use [`escape`] for text in the path.
    pub fn new(method: &'static str, service: &str, path: &str) -> Self {
        let (service, path, headers, body) = (service.into(), path.into(), Vec::new(), Vec::new());
        Self { service, method, path, headers, body, answer_limit: LONGEST_BODY, deadline: 0 }
    }

    pub fn get(service: &str, path: &str) -> Self {
        Self::new("GET", service, path)
    }

    pub fn head(service: &str, path: &str) -> Self {
        Self::new("HEAD", service, path)
    }

    pub fn post(service: &str, path: &str) -> Self {
        Self::new("POST", service, path)
    }

    pub fn put(service: &str, path: &str) -> Self {
        Self::new("PUT", service, path)
    }

    pub fn patch(service: &str, path: &str) -> Self {
        Self::new("PATCH", service, path)
    }

    pub fn delete(service: &str, path: &str) -> Self {
        Self::new("DELETE", service, path)
    }

    /// Adds a parameter to the query. Both may be any text.
    pub fn query(mut self, name: &str, value: &str) -> Self {
        let separator = if self.path.contains('?') { '&' } else { '?' };
        _ = write!(self.path, "{separator}{}={}", escape(name), escape(value));
        self
    }

    /// The value must be printable ASCII.
    pub fn header(mut self, name: &str, value: &str) -> Self {
        self.headers.push([name.into(), value.into()]);
        self
    }

    /// Up to 64 MiB. A long one is copied between later turns, and is freed when its answer comes.
    pub fn body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: body.into(), ..self }
    }

    /// An answer over this many bytes is cut. The default is the most, 64 MiB.
    pub fn answer_limit(self, bytes: usize) -> Self {
        Self { answer_limit: bytes.max(1), ..self }
    }

    /// Asks for [`App::overdue`](crate::App::overdue) if the answer has not come this long from now. Needs `clock`.
    pub fn timeout(self, wait: Duration) -> Self {
        let deadline = crate::clock().saturating_add(wait).as_nanos().try_into().unwrap_or(u64::MAX);
        Self { deadline: deadline.max(1), ..self }
    }

    /// Makes the call once this turn is safe, and returns the effect's number. The answer comes to
    /// [`App::response`](crate::App::response).
    pub fn send(self) -> Result<u64, Error> {
        let text = |text: &String| Slice::of(text.as_bytes());
        let headers = Vec::from_iter(self.headers.iter().map(|header| header.each_ref().map(text)));
        let request = RawRequest {
            service: text(&self.service),
            method: Slice::of(self.method.as_bytes()),
            path: text(&self.path),
            headers: Slice::of(&headers),
            body: Slice::of(&self.body),
            answer_limit: self.answer_limit,
            lends_body: (self.body.len() > SHORT_BODY).into(),
            deadline: self.deadline,
        };
        // SAFETY: the host only reads. A body that is lent is kept below until it has been answered or given up.
        let effect = checked(unsafe { effect_request(&request) })?;
        if request.lends_body != 0 {
            BODIES.with_borrow_mut(|bodies| bodies.insert(effect, self.body));
        }
        Ok(effect)
    }
}

/// Percent-encodes text for a query or for one segment of a path. A segment with `/`, `\` or `%`, or one that begins
/// with `.`, is still refused, since servers disagree on what those mean.
pub fn escape(text: &str) -> String {
    let mut escaped = String::new();
    for byte in text.bytes() {
        match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
            true => escaped.push(byte.into()),
            false => _ = write!(escaped, "%{byte:02X}"),
        }
    }
    escaped
}

/// Stops calling the effect, so that later ones can go. No answer comes, and the service may still apply it, even after
/// those. Returns `false` if it has been answered or given up already.
pub fn give_up(effect: u64) -> bool {
    BODIES.with_borrow_mut(|bodies| bodies.remove(&effect));
    effect_give_up(effect) == 0
}

/// A service's final answer.
#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    /// `body` is only the start of the service's. It was over the limit or too long for the app's memory, or it broke off.
    pub is_cut: bool,
    headers: String,
}

impl Response {
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Names are in lower case. The answer to a plain [`effect`](crate::effect) has none.
    pub fn headers(&self) -> impl Iterator<Item = (&str, &str)> {
        self.headers.lines().filter_map(|line| line.split_once(": "))
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers().find(|(found, _)| found.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    }

    /// In an answer's turn, whose payload is the `end` of the body.
    #[doc(hidden)]
    pub fn receive(effect: u64, status: u16, end: &[u8]) -> Self {
        let (parts, offset) = (BODIES.with_borrow_mut(|bodies| bodies.remove(&effect)), answer_offset());
        let mut body = parts.filter(|_| offset > 0).unwrap_or_default();
        let is_whole = body.len() == offset;
        if is_whole {
            body.extend_from_slice(end);
        }
        // SAFETY: the host writes only within the slice.
        let read = |into: &mut [u8]| unsafe { answer_headers(into.as_mut_ptr(), into.len()) };
        let mut headers = vec![0; read(&mut [])];
        read(&mut headers);
        let headers = String::from_utf8(headers).unwrap_or_default();
        IS_CUT.set(!is_whole || answer_is_cut() != 0);
        Self { status, body, is_cut: IS_CUT.get(), headers }
    }

    /// A body for which there is no memory is not kept.
    #[doc(hidden)]
    pub fn receive_part(effect: u64, offset: usize, total: usize, part: &[u8]) {
        BODIES.with_borrow_mut(|bodies| {
            let body = bodies.entry(effect).or_default();
            if offset == 0 {
                *body = Vec::new();
                _ = body.try_reserve_exact(total);
            }
            if body.len() == offset && body.capacity() >= total {
                body.extend_from_slice(part);
            }
        })
    }
}
