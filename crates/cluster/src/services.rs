//! The named services that apps may call. `docs/services.md` describes each key.

use std::collections::BTreeMap;
use std::path::Path;

use rustls_pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use statite_protocol::checked_header;
use url::{Host, Url};

use crate::file::{FileError, read_text, wrong};

pub type Services = BTreeMap<String, Service>;

/// A service's entry that has been checked. It names its secret, and never holds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "ServiceEntry", into = "ServiceEntry")]
pub struct Service(ServiceEntry);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceEntry {
    url: String,
    apps: Vec<String>,
    secret: Option<String>,
    header: Option<String>,
    scheme: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    secret_part: Option<SecretPart>,
    // It lets a secret travel over plain HTTP. There is no gain to measure. It is off because anyone on the path could read
    // the secret. Turn it on where the network itself is encrypted. See journal/services-and-their-secrets.md.
    cleartext: Option<bool>,
    // It lets hosts repeat a call, so that a fault leaves no outcome unknown. It is off because a server that ignores the
    // key would then carry a call out twice. Turn it on where the server's documents promise to honour `Idempotency-Key`.
    // See journal/services-and-their-secrets.md.
    honours_keys: Option<bool>,
    // With `false`, a true bare 409 reaches the app at once, and not after 5 minutes. It is not the default because a gateway's
    // own repeat gets the same answer. Set it where nothing before the service retries. See journal/true-results.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    retrying_gateway: Option<bool>,
    /// In PEM.
    certificates: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    headers: BTreeMap<String, String>,
}

/// The half of `USER:PASSWORD` that answers must not repeat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SecretPart {
    User,
    Password,
}

impl Service {
    /// Without a final `/`, so that a path can be appended.
    pub fn address(&self) -> &str {
        self.0.url.trim_end_matches('/')
    }

    /// Whether it may be called by the app with this name in its manifest, and this hash in hexadecimal.
    fn admits(&self, name: &str, bundle: &str) -> bool {
        self.0.apps.iter().any(|app| app == bundle || (app == name && !is_hash(app)))
    }

    /// The name of the file that holds its secret.
    pub fn secret(&self) -> Option<&str> {
        self.0.secret.as_deref()
    }

    pub fn header(&self) -> &str {
        self.0.header.as_deref().unwrap_or("Authorization")
    }

    /// The word that goes before the secret. It may be empty.
    pub fn scheme(&self) -> &str {
        let usual = if self.header().eq_ignore_ascii_case("Authorization") { "Bearer" } else { "" };
        self.0.scheme.as_deref().unwrap_or(usual)
    }

    /// Whether its secret is `USER:PASSWORD`.
    pub fn is_basic(&self) -> bool {
        self.scheme().eq_ignore_ascii_case("Basic")
    }

    pub fn secret_part(&self) -> Option<SecretPart> {
        self.0.secret_part
    }

    pub fn honours_keys(&self) -> bool {
        self.0.honours_keys == Some(true)
    }

    /// Whether something between hosts and the service may repeat a request by itself.
    pub fn has_retrying_gateway(&self) -> bool {
        self.0.retrying_gateway != Some(false)
    }

    /// A build of version 6 would refuse the whole file.
    pub(crate) fn needs_version_7(&self) -> bool {
        self.0.retrying_gateway.is_some() || self.0.secret_part.is_some()
    }

    /// The headers that the operator adds to each call, besides the secret's.
    pub fn headers(&self) -> &BTreeMap<String, String> {
        &self.0.headers
    }

    /// The authorities that are trusted in place of the machine's own. Empty if none are named, or one is malformed.
    pub fn certificates(&self) -> Vec<CertificateDer<'static>> {
        // Joining files can put two markers on one line, and the parser would pass over the second.
        let text = self
            .0
            .certificates
            .as_deref()
            .unwrap_or_default()
            .replace("----------BEGIN", "-----\n-----BEGIN");
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().unwrap_or_default()
    }
}

/// The service, if the app with this name and bundle may call it.
pub fn service_for<'a>(
    services: &'a Services,
    name: &str,
    app: &str,
    bundle: [u8; 32],
) -> Result<&'a Service, String> {
    match services.get(name) {
        Some(service) if service.admits(app, &blake3::Hash::from(bundle).to_hex()) => Ok(service),
        Some(_) => Err(format!("the app `{app}` is not in `services.{name}.apps` in the cluster file")),
        None => {
            Err(format!("the app `{app}` calls `{name}`, and the cluster file has no `[services.{name}]`"))
        }
    }
}

/// Whether the service at a manifest's `address` is declared to have no retrying gateway, by every entry with that `url`.
pub fn is_direct(services: &Services, address: &str) -> bool {
    let Ok(url) = Url::parse(address) else { return false };
    let entries = services.values().filter(|it| it.address() == url.as_str().trim_end_matches('/'));
    entries.map(Service::has_retrying_gateway).max() == Some(false)
}

fn is_hash(app: &str) -> bool {
    blake3::Hash::from_hex(app).is_ok()
}

fn is_word(text: &str) -> bool {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_plain && text.starts_with(|first: char| first != '.')
}

impl TryFrom<ServiceEntry> for Service {
    type Error = &'static str;

    fn try_from(mut entry: ServiceEntry) -> Result<Self, Self::Error> {
        let is_base = |url: &Url| {
            matches!(url.scheme(), "http" | "https")
                && (url.username(), url.password(), url.query(), url.fragment()) == ("", None, None, None)
                && url.port() != Some(0)
        };
        let url = Url::parse(&entry.url).ok().filter(is_base);
        let url =
            url.ok_or("`url` must be `http[s]://host[:port][/prefix]`, with no user, password or query")?;
        let is_private = match url.host() {
            _ if url.scheme() == "https" || entry.cleartext == Some(true) => true,
            Some(Host::Ipv4(address)) => address.is_loopback(),
            Some(Host::Ipv6(address)) => address.is_loopback(),
            host => host == Some(Host::Domain("localhost")),
        };
        // The HTTP client has a parser of its own, and must not read it in another way.
        entry.url = url.as_str().trim_end_matches('/').into();
        let service = Self(entry);
        let is_header = |name: &str, value: &str| checked_header(name.as_bytes(), value.as_bytes()).is_some();
        if !service.headers().iter().all(|(name, value)| is_header(name, value)) {
            return Err("`headers` must have names that hosts do not set, and values of printable ASCII");
        }
        match &service.0.certificates {
            Some(_) if url.scheme() != "https" => return Err("`certificates` needs an https `url`"),
            Some(text) if service.certificates().is_empty() || text.contains("PRIVATE KEY") => {
                return Err("`certificates` must be the text of certificates in PEM, and no private key");
            }
            _ => {}
        }
        match service.secret() {
            None if service.0.header.is_some() || service.0.scheme.is_some() => {
                Err("`header` and `scheme` need a `secret`")
            }
            _ if service.secret_part().is_some() && !service.is_basic() => {
                Err("`secret_part` needs `scheme = \"Basic\"`")
            }
            Some(name) if !is_word(name) => {
                Err("`secret` must be a file's name, of letters, digits, `-`, `_` and `.`")
            }
            Some(_) if !is_header(service.header(), "") => {
                Err("`header` must be a header's name, and not one that hosts set")
            }
            Some(_) if !is_word(service.scheme()) && !service.scheme().is_empty() => {
                Err("`scheme` must be one word")
            }
            Some(_) if !is_private => {
                Err("this would send a secret unencrypted; use https, or set `cleartext = true`")
            }
            _ => Ok(service),
        }
    }
}

impl From<Service> for ServiceEntry {
    fn from(service: Service) -> Self {
        service.0
    }
}

/// Reads a file that has only a cluster file's `services`.
pub fn read_services(path: &Path) -> Result<Services, FileError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct File {
        services: Services,
    }
    toml::from_str(&read_text(path)?).map(|file: File| file.services).map_err(|error| wrong(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(url: &str, more: &str) -> Result<Service, toml::de::Error> {
        toml::from_str(&format!("url = '{url}'\napps = ['a', '{}']\n{more}", "0".repeat(64)))
    }

    #[test]
    fn authorities_that_were_joined_without_a_newline_are_all_trusted() {
        let joined = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----".repeat(2);
        let service = parse("https://h", &format!("certificates = '''{joined}'''")).unwrap();
        assert_eq!(service.certificates().len(), 2);
    }

    #[test]
    fn an_entry_that_could_expose_its_secret_is_refused() {
        for (url, more, word) in [
            ("http://10.0.0.7", "secret = 't'", "unencrypted"),
            ("https://user:password@h", "", "`url`"),
            ("https://h/?token=1", "", "`url`"),
            ("https://h", "secret = '../host.credential'", "`secret`"),
            ("https://h", "secret = 't'\nheader = 'a: b'", "`header`"),
            ("https://h", "secret = 't'\nheader = 'Idempotency-Key'", "hosts set"),
            ("https://h", "secret = 't'\nsecret_part = 'user'", "Basic"),
            ("https://h", "headers.Host = 'other'", "`headers`"),
            ("https://h", "certificates = 'authority.pem'", "PEM"),
        ] {
            assert!(parse(url, more).unwrap_err().message().contains(word), "{url} {more}");
        }
        assert_eq!(parse("http://127.0.0.1:81/", "secret = 't'").unwrap().address(), "http://127.0.0.1:81");
    }

    #[test]
    fn a_service_may_have_a_retrying_gateway_unless_its_own_address_is_declared_not_to() {
        let services = |more| Services::from([("s".into(), parse("https://h/api/", more).unwrap())]);
        let declared = services("retrying_gateway = false");
        assert!(is_direct(&declared, "https://H:443/api") && !is_direct(&declared, "https://h/other"));
        assert!(!is_direct(&services(""), "https://h/api"));
    }

    #[test]
    fn an_app_cannot_pass_for_a_bundle_by_taking_its_hash_as_a_name() {
        let (service, listed) = (parse("https://h", "").unwrap(), "0".repeat(64));
        assert!(service.admits("a", "1") && service.admits("b", &listed));
        assert!(!service.admits("b", "1") && !service.admits(&listed, "1"));
    }
}
