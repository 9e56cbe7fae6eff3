//! Where a service is asked for its position. A cache that ignores `Cache-Control` must pass on a path that is new to it.

use statite_protocol::{SessionId, Term};

pub(super) const PLAIN: &str = "/.statite/position";

pub(super) fn with_query() -> String {
    format!("{PLAIN}?{:016x}", rand::random::<u64>())
}

/// A random choice of its letters is percent-encoded. By RFC 3986 that is the same path.
pub(super) fn respelled() -> String {
    let spell = |byte: u8| match byte.is_ascii_alphabetic() && rand::random() {
        true => format!("%{byte:02X}"),
        false => char::from(byte).into(),
    };
    PLAIN.bytes().map(spell).collect()
}

pub(super) fn named(session: SessionId, term: Term) -> String {
    format!("{PLAIN}/{session}/{}", term.0)
}
