//! Calls to the services that the operator has named. Each is sent at most once, unless its service honours keys, and
//! its result comes back in a later turn.

use std::{fmt::Write, time::Duration};

use crate::{App, Error, checked};

#[repr(C)]
struct Text(*const u8, usize);

#[link(wasm_import_module = "statite_v1")]
unsafe extern "C" {
    fn call(
        service: *const u8,
        service_len: usize,
        method: *const u8,
        method_len: usize,
        path: *const u8,
        path_len: usize,
        headers: *const [Text; 2],
        header_count: usize,
        body: *const u8,
        body_len: usize,
        timeout: u64,
    ) -> i64;
    safe fn call_give_up(call: u64) -> i32;
    fn answer_headers(into: *mut u8, capacity: usize) -> usize;
}

/// An app that calls services. Name it in the macro: `app!(Inspection, calls)`.
///
/// Each call leads to one turn, of one of these. One service's come in the order of its calls.
pub trait Calls: App {
    /// The service has answered, with whatever status.
    fn call_answered(&mut self, call: u64, answer: Answer);

    /// No byte of the call has left, and none will. It is safe to make it again.
    fn call_not_sent(&mut self, call: u64, why: &str);

    /// The service may have carried the call out, or may yet.
    fn call_unknown(&mut self, call: u64, why: &str) -> LaterCalls;
}

/// What becomes of the calls that wait behind one whose outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaterCalls {
    /// They are sent, and may overtake it.
    GoAhead,
    /// They wait until the app calls [`give_up`]. So does any further call to that service.
    Wait,
}

#[derive(Clone, Debug)]
pub struct Answer<'a> {
    pub status: u16,
    pub body: &'a [u8],
    /// The body is only the start of the service's: it was over 64 KiB, broke off, or was withheld.
    pub is_cut: bool,
    headers: String,
}

impl Answer<'_> {
    /// The first header of that name.
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers().find(|(other, _)| other.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    }

    /// Names are in lower case.
    pub fn headers(&self) -> impl Iterator<Item = (&str, &str)> {
        self.headers.lines().filter_map(|line| line.split_once(": "))
    }
}

/// A call that has yet to be made. Nothing in it is expanded or decoded on its way to the service.
///
/// ```ignore
/// let call = Request::post("orders", "/work-orders")
///     .header("Content-Type", "application/json")
///     .body(br#"{"part": "bearing"}"#)
///     .timeout(Duration::from_secs(60))
///     .send()?;
/// ```
#[derive(Clone, Debug, Default)]
#[must_use = "nothing is sent until `send` is called"]
pub struct Request<'a> {
    service: &'a str,
    method: &'a str,
    path: String,
    headers: Vec<[&'a str; 2]>,
    body: &'a [u8],
    timeout_ns: u64,
}

impl<'a> Request<'a> {
    /// `service` is one of the manifest's `services`. Use [`escape`] for text in the path.
    pub fn new(method: &'a str, service: &'a str, path: &str) -> Self {
        Self { service, method, path: path.into(), ..Self::default() }
    }

    pub fn get(service: &'a str, path: &str) -> Self {
        Self::new("GET", service, path)
    }

    pub fn post(service: &'a str, path: &str) -> Self {
        Self::new("POST", service, path)
    }

    /// Adds a parameter to the query. Both may be any text.
    pub fn query(mut self, name: &str, value: &str) -> Self {
        let separator = if self.path.contains('?') { '&' } else { '?' };
        _ = write!(self.path, "{separator}{}={}", escape(name), escape(value));
        self
    }

    /// The value must be printable ASCII.
    pub fn header(mut self, name: &'a str, value: &'a str) -> Self {
        self.headers.push([name, value]);
        self
    }

    /// Up to 12 MiB.
    pub fn body(self, body: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { body: body.as_ref(), ..self }
    }

    /// After this long the call ends as not sent or unknown. Otherwise it waits for as long as its service cannot be reached.
    pub fn timeout(self, time: Duration) -> Self {
        Self { timeout_ns: time.as_nanos().clamp(1, u64::MAX.into()) as u64, ..self }
    }

    /// Makes the call once this turn is safe, and returns its number. Needs `services`.
    pub fn send(self) -> Result<u64, Error> {
        let Self { service, method, path, headers, body, timeout_ns } = self;
        let headers = Vec::from_iter(headers.iter().map(|header| header.map(|it| Text(it.as_ptr(), it.len()))));
        // SAFETY: the host only reads the slices, and those that the headers point to.
        checked(unsafe {
            call(
                service.as_ptr(),
                service.len(),
                method.as_ptr(),
                method.len(),
                path.as_ptr(),
                path.len(),
                headers.as_ptr(),
                headers.len(),
                body.as_ptr(),
                body.len(),
                timeout_ns,
            )
        })
    }
}

/// Lets later calls overtake one whose outcome is unknown.
pub fn give_up(call: u64) -> Result<(), Error> {
    checked(call_give_up(call)).map(drop)
}

/// Any text as one segment of a path, or as a query's name or value. A segment is still declined if it begins with `.`,
/// or has `/`, `\` or `%`.
pub fn escape(text: &str) -> String {
    let escaped = |byte: u8| match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    text.bytes().map(escaped).collect()
}

#[doc(hidden)]
pub fn deliver(app: &mut impl Calls, call: u64, status: i32, body: &[u8]) {
    match status {
        0.. => {
            // SAFETY: the host writes only within the capacity that it is given.
            let mut headers = vec![0; unsafe { answer_headers(std::ptr::null_mut(), 0) }];
            // SAFETY: the same.
            unsafe { answer_headers(headers.as_mut_ptr(), headers.len()) };
            let (headers, is_cut) = (String::from_utf8_lossy(&headers).into(), crate::answer_is_cut());
            app.call_answered(call, Answer { status: status as u16, body, is_cut, headers })
        }
        -1 => app.call_not_sent(call, &String::from_utf8_lossy(body)),
        _ => {
            if app.call_unknown(call, &String::from_utf8_lossy(body)) == LaterCalls::GoAhead {
                give_up(call).expect("the turn has room for one more emission");
            }
        }
    }
}
