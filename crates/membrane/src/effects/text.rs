//! What an app may write in a request's path and headers. Nothing in them is ever expanded or decoded.

use crate::{abi::Declined, limits};

/// These frame a request, identify it, or choose where a proxy sends it and in what encoding the answer comes.
const HOSTS_HEADERS: [&str; 14] = [
    "accept-encoding",
    "connection",
    "content-length",
    "expect",
    "forwarded",
    "host",
    "idempotency-key",
    "keep-alive",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
    "x-original-url",
    "x-rewrite-url",
];
const HOSTS_PREFIXES: [&str; 3] = ["proxy-", "statite-", "x-forwarded-"];

/// Returns the name in lower case.
pub(crate) fn checked_header(name: &[u8], value: &[u8]) -> Result<(String, String), Declined> {
    let is_token = name.iter().all(|byte| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(byte));
    let is_text = value.iter().all(|byte| matches!(byte, b' '..=b'~' | b'\t'));
    let [name, value] = [name, value].map(String::from_utf8_lossy);
    let name = name.to_ascii_lowercase();
    // Servers that pass headers on as variables cannot tell these apart.
    let as_read = name.replace('_', "-");
    let is_hosts =
        HOSTS_HEADERS.contains(&&*as_read) || HOSTS_PREFIXES.iter().any(|it| as_read.starts_with(it));
    (is_token && is_text && !name.is_empty() && !is_hosts)
        .then(|| (name, value.into()))
        .ok_or(Declined::Invalid)
}

pub(crate) fn checked_path(path: &[u8]) -> Result<String, Declined> {
    str::from_utf8(path)
        .ok()
        .filter(|path| stays_in_service(path))
        .map(str::to_owned)
        .ok_or(Declined::Invalid)
}

/// Whether appending `path` to the granted address names something below that address and nothing else.
/// The part of a service under `/.statite` is for hosts.
fn stays_in_service(path: &str) -> bool {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-._~!$&'()*+,=:@%?".contains(&byte);
    let route = path.split('?').next().unwrap_or_default().to_ascii_lowercase();
    let hides_structure = ["%2e", "%2f", "%5c", "%25"].iter().any(|escape| route.contains(escape));
    path.starts_with('/')
        && path.len() <= limits::PATH_BYTES
        && path.bytes().all(plain)
        && !hides_structure
        && !route.contains("/.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_effect_cannot_leave_its_service() {
        for path in ["/", "/orders/7", "/a.b?next=../x&y=%2F"] {
            assert!(stays_in_service(path), "{path}");
        }
        let escapes = ["", "@evil/", ".evil.com/", "/../admin", "/%2E%2e/admin", "/a%2f..", "/a\\..\\b"];
        for path in escapes.into_iter().chain(["/.statite/position", "/a HTTP/1.1\r\nHost: evil", "/a#b"]) {
            assert!(!stays_in_service(path), "{path}");
        }
    }

    #[test]
    fn a_header_cannot_become_another_or_replace_the_hosts() {
        assert_eq!(checked_header(b"X-Note", b"${token}: a"), Ok(("x-note".into(), "${token}: a".into())));
        let forged =
            [("a", "b\r\nc: d"), ("a", "b\nc"), ("a", "\0"), ("a: b", "c"), ("", "a"), ("host ", "a")];
        let hosts = ["Host", "Content-Length", "Idempotency_Key", "Statite-Term", "X-Forwarded-Host"];
        for (name, value) in forged.into_iter().chain(hosts.map(|name| (name, "1"))) {
            assert!(checked_header(name.as_bytes(), value.as_bytes()).is_err(), "{name}: {value}");
        }
    }
}
