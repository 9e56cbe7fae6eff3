//! A service's credential: the header that carries it, and its removal from whatever the service says.

use std::fmt::Write;
use std::str::FromStr;

use data_encoding::{BASE64, BASE64_NOPAD, BASE64URL_NOPAD, HEXLOWER, HEXUPPER};
use regex::bytes::{Regex, RegexBuilder};
use ureq::http::{HeaderName, HeaderValue};

/// A shorter secret would be found by chance in answers, and they would be spoiled.
const SHORTEST: usize = 8;
const LONGEST: usize = 4096;
const MOST_LINES: usize = 4;
/// The most bytes that one character takes in any spelling that is looked for.
const LONGEST_SPELLING: usize = 8;

/// What a secret's file holds. The first line is sent. Any others are earlier secrets, which a service may still repeat in
/// an answer that it has stored.
#[derive(Clone, PartialEq)]
pub(super) struct SecretFile(Vec<String>);

impl FromStr for SecretFile {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let lines =
            Vec::from_iter(text.lines().map(str::trim).filter(|it| !it.is_empty()).map(str::to_owned));
        let is_usable = |it: &String| {
            (SHORTEST..=LONGEST).contains(&it.len()) && it.bytes().all(|it| matches!(it, b' '..=b'~'))
        };
        match (1..=MOST_LINES).contains(&lines.len()) && lines.iter().all(is_usable) {
            true => Ok(Self(lines)),
            false => Err("it must have 1 to 4 lines, each of 8 to 4,096 printable ASCII characters"),
        }
    }
}

pub(super) struct Secret {
    pub header: (HeaderName, HeaderValue),
    echoes: Regex,
    longest_echo: usize,
}

impl Secret {
    pub fn new(SecretFile(lines): &SecretFile, header: &str, scheme: &str) -> Result<Self, String> {
        let is_basic = scheme.eq_ignore_ascii_case("Basic");
        let sent = if is_basic { BASE64.encode(lines[0].as_bytes()) } else { lines[0].clone() };
        let mut value =
            HeaderValue::from_str(format!("{scheme} {sent}").trim_start()).map_err(|it| it.to_string())?;
        value.set_sensitive(true);
        let mut forms = Vec::from_iter(lines.iter().flat_map(|line| encodings(line)));
        for (user, password) in lines.iter().filter_map(|line| line.split_once(':')).filter(|_| is_basic) {
            // Some services take their key as the user, with a password that means nothing.
            forms.extend([password, user].into_iter().find(|it| it.len() >= SHORTEST).map(str::to_owned));
        }
        forms.sort_by(|a, b| b.len().cmp(&a.len()).then(a.cmp(b)));
        forms.dedup();
        let pattern = Vec::from_iter(forms.iter().map(|form| spellings(form))).join("|");
        // The library's own error would quote the pattern.
        let echoes = RegexBuilder::new(&pattern).unicode(false).size_limit(64 << 20).build();
        Ok(Self {
            header: (HeaderName::from_str(header).map_err(|it| it.to_string())?, value),
            echoes: echoes.or(Err("the secret is too long to be looked for in answers"))?,
            longest_echo: forms[0].len() * LONGEST_SPELLING,
        })
    }

    /// Overwrites each echo with asterisks, which keeps lengths and quotes as they were. Returns how many there were.
    pub fn mask(&self, bytes: &mut [u8]) -> usize {
        let (mut from, mut count) = (0, 0);
        while let Some(echo) = self.echoes.find_at(bytes, from).map(|it| it.range()) {
            (from, count) = (echo.end, count + 1);
            bytes[echo].fill(b'*');
        }
        count
    }

    /// So many bytes at the end of a body that was not read to its end may be the start of an echo.
    pub fn longest_echo(&self) -> usize {
        self.longest_echo
    }
}

/// The secret as it is, in hexadecimal, and in Base64 at any place in a longer text.
fn encodings(secret: &str) -> Vec<String> {
    let mut forms =
        vec![secret.to_owned(), HEXLOWER.encode(secret.as_bytes()), HEXUPPER.encode(secret.as_bytes())];
    for alphabet in [BASE64_NOPAD, BASE64URL_NOPAD] {
        for before in 0..3 {
            let text = alphabet.encode(&[&[0; 2][..before], secret.as_bytes()].concat());
            // The characters at each end depend on the neighbouring bytes too.
            forms.push(text[(8 * before).div_ceil(6)..8 * (before + secret.len()) / 6].to_owned());
        }
    }
    forms
}

/// A pattern for the text, with its punctuation escaped or not as in JSON, URLs or HTML.
fn spellings(text: &str) -> String {
    let mut pattern = String::new();
    for byte in text.bytes() {
        if byte.is_ascii_alphanumeric() {
            pattern.push(byte.into());
            continue;
        }
        let named = match byte {
            b'&' => "&amp;|",
            b'<' => "&lt;|",
            b'>' => "&gt;|",
            b'"' => "&quot;|",
            b'\'' => "&apos;|",
            b' ' => r"\+|",
            _ => "",
        };
        let escapes = format!(r"\\u00{byte:02x}|%(?:25)?{byte:02x}|&#x{byte:02x};|&#0?{byte};");
        _ = write!(pattern, r"(?i:{named}{escapes}|\\{{0,3}}\x{byte:02x})");
    }
    pattern
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_masked_however_a_service_spells_it() {
        let secret =
            Secret::new(&"k3y/of+the&site\nan-earlier-one".parse().unwrap(), "Authorization", "Bearer")
                .unwrap();
        assert_eq!(secret.header.1, "Bearer k3y/of+the&site");
        let spelt = [
            r"k3y\/of\u002Bthe\u0026site",
            "k3y%2Fof%2bthe%26site",
            "k3y&#x2F;of+the&amp;site",
            "an-earlier-one",
        ];
        let encoded = ["", "a", "ab"].map(|it| BASE64.encode(format!("{it}k3y/of+the&site!").as_bytes()));
        for echo in spelt.map(String::from).into_iter().chain(encoded) {
            let mut text = format!("<{echo}>").into_bytes();
            assert_eq!(secret.mask(&mut text), 1, "{echo}");
            assert!(text.iter().filter(|it| it.is_ascii_alphanumeric()).count() <= 6, "{echo}");
        }
        assert_eq!(secret.mask(&mut b"k3y/of another site".to_vec()), 0);
    }

    #[test]
    fn a_password_is_encoded_for_basic_authentication_and_masked_by_itself() {
        let secret = Secret::new(&"Aladdin:open sesame".parse().unwrap(), "Authorization", "Basic").unwrap();
        assert_eq!(secret.header.1, "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
        assert_eq!(secret.mask(&mut b"QWxhZGRpbjpvcGVuIHNlc2FtZQ== Aladdin open sesame".to_vec()), 2);
    }
}
