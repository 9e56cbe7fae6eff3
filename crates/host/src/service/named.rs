//! One request to a named service. `docs/services.md` describes it.
//!
//! Each has a client and a connection of its own. So nothing can repeat it, and it is never written to a kept connection
//! that the server has closed, which would make its outcome unknown.

use std::path::Path;
use std::time::{Duration, Instant};

use statite_cluster::{Service, read_secret};
use statite_protocol::{CallRequest, HttpAnswer, MAX_PAYLOAD, NewCall, RequestEnd, header_as_read};
use ureq::http::{Request, Response};
use ureq::tls::Certificate;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::{Agent, Body};

use super::echoes::Text;
use super::secret::{Secret, SecretFile};
use super::{answer, gate, http, trim};

/// For finding the address, and again for connecting.
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// These may hold a credential that the service has given in return for the secret, or are about the connection.
const WITHHELD_HEADERS: [&str; 5] =
    ["authorization", "connection", "set-cookie", "set-cookie2", "transfer-encoding"];

pub(super) fn read_secret_of(service: &Service, directory: &Path) -> Result<Option<SecretFile>, String> {
    let file = service.secret().map(|name| read_secret(&directory.join(name))).transpose();
    file.map_err(|error| format!("this host lacks the service's secret: {error}"))
}

/// Call it on a thread that has made no other request, since that is how the gate tells whether a byte was written.
pub(super) fn send(
    service: &Service,
    secret: Option<&SecretFile>,
    request: &CallRequest,
    until: Instant,
) -> RequestEnd {
    let secret = match secret.map(|file| Secret::new(file, service)).transpose() {
        Ok(secret) => secret,
        Err(why) => return RequestEnd::Unsent(why),
    };
    if http::has_wide_escape(&request.call.path) {
        return RequestEnd::Invalid(
            "its path has a `%u` escape, which could lead outside the service".into(),
        );
    }
    let head = match head(service, secret.as_ref(), request) {
        Ok(head) => head,
        Err(error) => return RequestEnd::Invalid(format!("the request cannot be written: {error}")),
    };
    let (agent, body) = (agent(service, until), &request.call.body[..]);
    let outcome = match body.is_empty() && !matches!(&*request.call.method, "POST" | "PUT" | "PATCH") {
        true => agent.run(head),
        false => agent.run(head.map(|()| body)),
    };
    match outcome {
        Ok(response) => read_answer(response, secret.as_ref(), !service.has_retrying_gateway()),
        Err(error) => {
            // It may quote what the server has said.
            let why = masked(http::explain(&error).as_bytes(), secret.as_ref(), Text::Whole);
            if gate::awaits_answer() { RequestEnd::Lost(why) } else { RequestEnd::Unsent(why) }
        }
    }
}

fn agent(service: &Service, until: Instant) -> Agent {
    let roots = || match service.certificates() {
        named if named.is_empty() => http::system_roots(),
        named => named.iter().map(|der| Certificate::from_der(der).to_owned()).into(),
    };
    let settings = http::settings(roots, service.address())
        .timeout_resolve(Some(CONNECT_TIME))
        .timeout_connect(Some(CONNECT_TIME))
        .timeout_global(Some(until.saturating_duration_since(Instant::now())));
    Agent::with_parts(settings.build(), gate::single_use_connector(), DefaultResolver::default())
}

/// The operator's headers replace any of the app's that a server could take for them.
fn head(
    service: &Service,
    secret: Option<&Secret>,
    request: &CallRequest,
) -> ureq::http::Result<Request<()>> {
    let NewCall { method, path, headers, body, .. } = &request.call;
    let operators = service.headers().keys().map(String::as_str).chain(secret.map(|_| service.header()));
    let operators = Vec::from_iter(operators.map(header_as_read));
    let own = headers.iter().filter(|(name, _)| !operators.contains(&header_as_read(name)));
    let mut head = Request::builder().method(&**method).uri(format!("{}{path}", service.address()));
    for (name, value) in own.map(|(name, value)| (name, value)).chain(service.headers()) {
        head = head.header(name, value);
    }
    if let Some(Secret { header: (name, value), .. }) = secret {
        head = head.header(name, value);
    }
    if !body.is_empty() {
        head = head.header("Content-Length", body.len());
    }
    head.header("Idempotency-Key", format!("\"{}\"", request.key)).body(())
}

fn read_answer(mut response: Response<Body>, secret: Option<&Secret>, is_direct: bool) -> RequestEnd {
    let mut body = Vec::new();
    let has_broken_off = answer::read_body(&mut response, &mut body).is_err();
    // The secret could not be found in a compressed body.
    let is_withheld = secret.is_some() && response.headers().contains_key(trim::COMPRESSED);
    let kept = if is_withheld { 0 } else { MAX_PAYLOAD };
    let is_cut = has_broken_off || body.len() > kept;
    body.truncate(kept);
    secret.inspect(|secret| secret.mask(&mut body, if is_cut { Text::Cut } else { Text::Whole }));
    let headers = (response.headers().iter())
        .filter(|(name, _)| {
            !WITHHELD_HEADERS.contains(&name.as_str()) && !name.as_str().starts_with("statite-")
        })
        .map(|(name, value)| {
            (masked(name.as_ref(), secret, Text::Name), masked(value.as_bytes(), secret, Text::Whole))
        })
        .collect();
    let answer = HttpAnswer { status: response.status().as_u16(), headers, body: body.into(), is_cut };
    RequestEnd::Answered { answer, has_broken_off, retry_after: answer::retry_after(&response), is_direct }
}

fn masked(text: &[u8], secret: Option<&Secret>, kind: Text) -> String {
    let mut text = text.to_vec();
    secret.inspect(|secret| secret.mask(&mut text, kind));
    String::from_utf8_lossy(&text).into()
}

#[cfg(test)]
mod tests;
