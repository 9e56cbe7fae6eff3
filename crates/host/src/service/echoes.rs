//! Finds a secret in what a server says, however that is escaped.
//!
//! The text and the secret go through one decoder, which undoes the escapes of JSON, URLs and HTML to any depth. They are
//! then compared character by character, so the same search finds a whole secret, a shortened one and an unfinished one.

use std::ops::Range;

/// A shorter text would be found by chance in answers, and they would be spoiled.
pub(super) const SHORTEST: usize = 8;
/// The same for the end of a text that has broken off, which is only one place.
const SHORTEST_START: usize = 4;
/// Each ASCII mark, and HTML's names for it.
const HTML_NAMES: &str = r##"!excl "quot "QUOT #num $dollar %percnt &amp &AMP 'apos (lpar )rpar *ast *midast +plus ,comma
    .period /sol :colon ;semi <lt <LT =equals >gt >GT ?quest @commat [lsqb [lbrack \bsol ]rsqb ]rbrack ^Hat _lowbar
    _UnderBar `grave `DiacriticalGrave {lcub {lbrace |verbar |vert |VerticalLine }rcub }rbrace"##;

/// One text that is looked for.
pub(super) struct Form {
    plain: Vec<u8>,
    decoded: Vec<u8>,
    /// More than half of it is an echo too.
    has_parts: bool,
}

/// What is known of the text that is searched.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Text {
    Whole,
    /// Its end is missing, and may have been the rest of an echo.
    Cut,
    /// A header's name, whose capitals are lost.
    Name,
}

impl Form {
    pub fn new(text: &str, has_parts: bool) -> Self {
        Self { plain: text.into(), decoded: Reading::of(text.as_bytes(), true).characters, has_parts }
    }
}

/// Overwrites each echo with asterisks, which keeps lengths and quotes as they were.
pub(super) fn mask(forms: &[Form], bytes: &mut [u8], kind: Text) {
    // What precedes an echo can make its start look like part of an escape, so the text is also searched as it is.
    let (plain, decoded) = (Reading::of(bytes, false), Reading::of(bytes, true));
    for form in forms {
        for (reading, wanted) in [(&plain, &form.plain), (&decoded, &form.decoded)] {
            let part = if form.has_parts { SHORTEST.max(wanted.len() / 2 + 1) } else { usize::MAX };
            // Decoding shortens a secret that has escapes of its own.
            let least = part.min(wanted.len()).max(SHORTEST_START);
            let start = reading.unfinished(wanted).filter(|_| kind == Text::Cut);
            for echo in reading.runs(wanted, least, kind).chain(start) {
                let place = reading.places[echo.start].start..reading.places[echo.end - 1].end;
                bytes[place].iter_mut().filter(|it| !is_filler(**it)).for_each(|it| *it = b'*');
            }
        }
    }
}

/// No secret has these. UTF-16 has a zero with each character, and long lines are wrapped.
fn is_filler(byte: u8) -> bool {
    matches!(byte, 0 | b'\r' | b'\n')
}

/// The characters of a text, and the bytes that each stands for.
#[derive(Default)]
struct Reading {
    characters: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Reading {
    fn of(bytes: &[u8], decodes: bool) -> Self {
        let mut reading = Self::default();
        for (at, &byte) in bytes.iter().enumerate().filter(|(_, it)| !is_filler(**it)) {
            reading.characters.push(byte);
            reading.places.push(at..at + 1);
            while decodes && let Some((from, character)) = escape_at_end(&reading.characters) {
                reading.characters.splice(from.., [character]);
                reading.places.truncate(from + 1);
                reading.places[from].end = at + 1;
            }
        }
        // A form writes a space as a plus.
        reading.characters.iter_mut().filter(|it| decodes && **it == b'+').for_each(|it| *it = b' ');
        reading
    }

    /// Where it has at least `least` characters of `wanted` in a row. That is over half, so they include the middle one.
    fn runs(&self, wanted: &[u8], least: usize, kind: Text) -> impl Iterator<Item = Range<usize>> {
        let (text, (head, tail)) = (&self.characters, wanted.split_at(wanted.len() / 2));
        let agree = move |(a, b): &(&u8, &u8)| a == b || (kind == Text::Name && a.eq_ignore_ascii_case(b));
        (0..text.len()).filter(move |&at| agree(&(&text[at], &tail[0]))).filter_map(move |at| {
            let before = text[..at].iter().rev().zip(head.iter().rev()).take_while(agree).count();
            let after = text[at..].iter().zip(tail).take_while(agree).count();
            (before + after >= least).then_some(at - before..at + after)
        })
    }

    /// The end of the text, if `wanted` begins so. It may break off within an escape.
    fn unfinished(&self, wanted: &[u8]) -> Option<Range<usize>> {
        let text = &self.characters;
        let escape = last_mark(text).filter(|&at| b"%&\\".contains(&text[at]));
        let start_before = |end: usize| {
            (end.saturating_sub(wanted.len())..=end.checked_sub(SHORTEST_START)?)
                .find(|&start| wanted.starts_with(&text[start..end]))
        };
        escape.and_then(start_before).or_else(|| start_before(text.len())).map(|start| start..text.len())
    }
}

/// The last character that cannot be inside an escape.
fn last_mark(text: &[u8]) -> Option<usize> {
    text.iter().rposition(|it| !it.is_ascii_alphanumeric() && *it != b'#')
}

/// Where the escape begins with which the text ends, and the printable character that it stands for.
fn escape_at_end(text: &[u8]) -> Option<(usize, u8)> {
    let number = |digits: &[u8], radix| {
        let digits = str::from_utf8(digits).ok().filter(|it| !it.starts_with('+'))?;
        u8::from_str_radix(digits, radix).ok().filter(|it| matches!(it, b' '..=b'~'))
    };
    let (length, character) = match *text {
        [.., b'\\', mark] if mark.is_ascii_punctuation() => (2, mark),
        [.., b'\\' | b'%', b'u', b'0', b'0', a, b] => (6, number(&[a, b], 16)?),
        [.., b'\\', b'x', a, b] => (4, number(&[a, b], 16)?),
        [.., b'%', a, b] => (3, number(&[a, b], 16)?),
        [ref before @ .., b';'] => {
            let reference = &before[last_mark(before)?..];
            let character = match reference.strip_prefix(b"&")? {
                [b'#', b'x' | b'X', digits @ ..] => number(digits, 16)?,
                [b'#', digits @ ..] => number(digits, 10)?,
                name => HTML_NAMES.split_whitespace().map(str::as_bytes).find(|it| it[1..] == *name)?[0],
            };
            (reference.len() + 1, character)
        }
        _ => return None,
    };
    Some((text.len() - length, character))
}
