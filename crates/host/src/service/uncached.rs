//! Gets a service's position past a cache that ignores `Cache-Control`, by asking at addresses that it has not seen.

use statite_protocol::{ServiceAnswer, Term};

pub(super) const POSITION: &str = "/.statite/position";
/// There are only 32,767 spellings, so another session may have left its position under one.
const SPELLINGS_TRIED: usize = 3;

/// Tries a query, and then other spellings of the path, since some caches ignore queries and some services know none.
/// Other caches undo the spelling, so an answer to that counts only if it has this `term`.
pub(super) fn position<E>(
    term: Term,
    ask: impl Fn(&str) -> Result<ServiceAnswer, E>,
) -> Result<ServiceAnswer, E> {
    let term_of = |answer: &Result<ServiceAnswer, E>| match answer {
        Ok(ServiceAnswer::Position(Some(position))) => Some(position.term),
        _ => None,
    };
    let with_query = ask(&format!("{POSITION}?{:016x}", rand::random::<u64>()));
    if term_of(&with_query) == Some(term) {
        return with_query;
    }
    let answers = (0..SPELLINGS_TRIED).map(|_| ask(&spelling(rand::random())));
    let mut positions = answers.take_while(|it| term_of(it).is_some());
    positions.find(|it| term_of(it) == Some(term)).unwrap_or(with_query)
}

/// Each bit says whether to percent-encode one letter. By RFC 3986 that is the same path.
fn spelling(bits: u16) -> String {
    let mut bits = (0..).map(|place| bits >> place & 1 == 1);
    let spell = |byte: u8| match byte.is_ascii_alphabetic() && bits.next() == Some(true) {
        true => format!("%{byte:02X}"),
        false => char::from(byte).into(),
    };
    POSITION.bytes().map(spell).collect()
}
