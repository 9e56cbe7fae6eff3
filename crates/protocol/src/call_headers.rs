//! Which headers an app or an operator may put in a call to a named service.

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

/// With the name in lower case. `None` if it could be read as anything but one header, or is the host's to set.
pub fn checked_header(name: &[u8], value: &[u8]) -> Option<(String, String)> {
    let is_text = value.iter().all(|byte| matches!(byte, b' '..=b'~' | b'\t'));
    let is_token = name.iter().all(|byte| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(byte));
    let [name, value] = [name, value].map(String::from_utf8_lossy);
    let as_read = header_as_read(&name);
    let is_hosts =
        HOSTS_HEADERS.contains(&&*as_read) || HOSTS_PREFIXES.iter().any(|it| as_read.starts_with(it));
    (is_text && is_token && !name.is_empty() && !is_hosts).then(|| (name.to_ascii_lowercase(), value.into()))
}

/// Servers that pass headers on as variables cannot tell `-` from other punctuation.
pub fn header_as_read(name: &str) -> String {
    name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_cannot_become_another_or_replace_the_hosts() {
        assert_eq!(checked_header(b"X-Note", b"${token}: a"), Some(("x-note".into(), "${token}: a".into())));
        let forged =
            [("a", "b\r\nc: d"), ("a", "b\nc"), ("a", "\0"), ("a: b", "c"), ("", "a"), ("host ", "a")];
        let hosts = ["Host", "Content-Length", "Idempotency_Key", "Statite-Term", "X-Forwarded-Host"];
        for (name, value) in forged.into_iter().chain(hosts.map(|name| (name, "1"))) {
            assert_eq!(checked_header(name.as_bytes(), value.as_bytes()), None, "{name}: {value}");
        }
    }
}
