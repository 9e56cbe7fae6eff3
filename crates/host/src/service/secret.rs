//! A service's credential: the header that carries it, and its removal from whatever the service says.

use std::str::FromStr;

use data_encoding::{BASE64, BASE64_NOPAD, BASE64URL_NOPAD, HEXLOWER, HEXUPPER};
use statite_cluster::{SecretPart, Service};
use ureq::http::{HeaderName, HeaderValue};

use super::echoes::{self, Form, SHORTEST, Text};

const LONGEST: usize = 4096;
const MOST_LINES: usize = 4;
/// Some services take their key as the user. Unless the service's entry says, a user with room for a key is masked too.
const SHORTEST_KEY: usize = 16;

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
    forms: Vec<Form>,
}

impl Secret {
    pub fn new(SecretFile(lines): &SecretFile, service: &Service) -> Result<Self, String> {
        let sent = if service.is_basic() { BASE64.encode(lines[0].as_bytes()) } else { lines[0].clone() };
        let value = format!("{} {sent}", service.scheme());
        let mut value = HeaderValue::from_str(value.trim_start()).map_err(|it| it.to_string())?;
        value.set_sensitive(true);
        let mut forms = Vec::new();
        let mut add =
            |text, has_parts| forms.extend(encodings(text).iter().map(|it| Form::new(it, has_parts)));
        for line in lines {
            let halves = line.split_once(':').filter(|_| service.is_basic());
            // Most of such a line may be a name that answers have every right to.
            add(line, halves.is_none());
            let Some((user, password)) = halves else { continue };
            let secret_halves = match service.secret_part() {
                Some(SecretPart::User) => vec![user],
                // Such a password is a placeholder, so the user is the key.
                None if password.len() <= 1 => vec![user],
                // The domain of a mail address is no secret.
                None if user.len() >= SHORTEST_KEY && user.contains('@') => {
                    add(user, false);
                    vec![password]
                }
                None if user.len() >= SHORTEST_KEY => vec![user, password],
                Some(SecretPart::Password) | None => vec![password],
            };
            secret_halves.into_iter().filter(|it| it.len() >= SHORTEST).for_each(|it| add(it, true));
        }
        let name = HeaderName::from_str(service.header()).map_err(|it| it.to_string())?;
        Ok(Self { header: (name, value), forms })
    }

    pub fn mask(&self, bytes: &mut [u8], kind: Text) {
        echoes::mask(&self.forms, bytes, kind)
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

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "k3y/of+the&site";

    fn secret(file: &str, entry: &str) -> Secret {
        let service =
            toml::from_str(&format!("url = 'https://h'\napps = []\nsecret = 's'\n{entry}")).unwrap();
        Secret::new(&file.parse().unwrap(), &service).unwrap()
    }

    fn masked(secret: &Secret, text: &str, kind: Text) -> String {
        let mut bytes = text.as_bytes().to_vec();
        secret.mask(&mut bytes, kind);
        String::from_utf8(bytes).unwrap()
    }

    #[test]
    fn a_secret_is_masked_however_a_service_spells_it() {
        let secret = secret(&format!("{KEY}\nan-earlier-one"), "");
        assert_eq!(secret.header.1, "Bearer k3y/of+the&site");
        for echo in [
            r"k3y\/of\u002Bthe\u0026site",
            r"k3y\\\/of\x2bthe\u0026amp;site",
            "k3y%2Fof%2bthe%26site",
            "%6b3y%25252Fof%u002bthe%26site",
            "k3y&#x2F;of+the&amp;site",
            "k3y&sol;of&plus;the&AMP;site",
            "k3y&#x00002F;of&#0000043;the&amp;amp;site",
            "an-earlier-one",
        ] {
            let stars = "*".repeat(echo.len());
            assert_eq!(masked(&secret, &format!("<\"{echo}\">"), Text::Whole), format!("<\"{stars}\">"));
        }
        for echo in ["", "a", "ab"].map(|it| BASE64.encode(format!("{it}{KEY}!").as_bytes())) {
            let left = masked(&secret, &echo, Text::Whole);
            assert!(left.chars().filter(char::is_ascii_alphanumeric).count() <= 6, "{left}");
        }
        assert_eq!(masked(&secret, "k3y/of another site", Text::Whole), "k3y/of another site");
    }

    #[test]
    fn a_secret_that_looks_like_escapes_is_masked_whatever_precedes_it() {
        let secret = secret(r"41%41&lt;\/z", "");
        assert_eq!(masked(&secret, r"100%41%41&lt;\/z.", Text::Whole), "100%************.");
        assert_eq!(masked(&secret, "41%2541%26lt%3B%5C%2Fz", Text::Whole), "*".repeat(22));
    }

    #[test]
    fn a_secret_is_masked_in_utf_16_and_in_a_headers_name() {
        let (secret, wide) = (secret("Tok3n-Of-Ours", ""), |it: &str| it.replace("", "\0"));
        assert_eq!(masked(&secret, &wide("<Tok3n-Of-Ours>"), Text::Whole), wide("<*************>"));
        assert_eq!(masked(&secret, "x-tok3n-of-ours", Text::Name), "x-*************");
    }

    #[test]
    fn over_half_of_a_secret_is_masked_and_a_common_prefix_is_not() {
        let secret = secret("sk_live_4f9a17c2d07be35a", "");
        let text = "sk_live_4f9a17c2d0... ...17c2d07be35a ...a17c2d07be35a sk_live_0000";
        let left = "******************... ...17c2d07be35a ...************* sk_live_0000";
        assert_eq!(masked(&secret, text, Text::Whole), left);
    }

    #[test]
    fn a_text_that_is_cut_loses_only_an_end_that_begins_the_secret() {
        let secret = secret(KEY, "");
        assert_eq!(masked(&secret, "got k3y%2Fof%2", Text::Cut), "got **********");
        assert_eq!(masked(&secret, "got k3y/of", Text::Cut), "got ******");
        for text in ["", r#"{"order": 4711}"#, "it is ok", "k3y/of us"] {
            assert_eq!(masked(&secret, text, Text::Cut), text);
        }
    }

    #[test]
    fn a_password_is_encoded_for_basic_authentication_and_masked_by_itself() {
        let secret = secret("Aladdin:open sesame", "scheme = 'Basic'");
        assert_eq!(secret.header.1, "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
        let left = masked(&secret, "QWxhZGRpbjpvcGVuIHNlc2FtZQ== Aladdin open sesame", Text::Whole);
        assert_eq!(left, "*************************Q== Aladdin ***********");
    }

    #[test]
    fn the_entry_says_which_half_is_secret() {
        for (entry, left) in [
            ("", "**************** *********"),
            ("secret_part = 'user'", "**************** api_token"),
            ("secret_part = 'password'", "site@example.com *********"),
        ] {
            let secret = secret("site@example.com:api_token", &format!("scheme = 'Basic'\n{entry}"));
            assert_eq!(masked(&secret, "site@example.com api_token", Text::Whole), left);
        }
    }
}
