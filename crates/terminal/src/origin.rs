//! Which web pages may open a WebSocket here. A browser lets any page try, and says which one it is.

use std::str::FromStr;

use statite_http::is_address_or_localhost;

/// Where a page comes from, as a browser writes it: `https://headsets.example:8443`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not an origin; give a scheme, a host and perhaps a port, as in https://headsets.example:8443"
)]
pub struct BadOrigin(String);

impl FromStr for Origin {
    type Err = BadOrigin;

    fn from_str(text: &str) -> Result<Self, BadOrigin> {
        let lower = text.to_ascii_lowercase();
        let is_sound = |(scheme, host): &(&str, &str)| {
            !scheme.is_empty() && !host.is_empty() && !host.contains(['/', '*', '@', '?', '#', ' ', ','])
        };
        let parts = lower.trim_end_matches('/').split_once("://").filter(is_sound);
        let (scheme, host) = parts.ok_or_else(|| BadOrigin(text.into()))?;
        // A browser leaves out the scheme's usual port.
        let host = match (scheme, host.rsplit_once(':')) {
            ("http", Some((name, "80"))) | ("https", Some((name, "443"))) => name,
            _ => host,
        };
        Ok(Self(format!("{scheme}://{host}")))
    }
}

impl Origin {
    /// As `parse`, but only for the web's two schemes and a plain host, which can be written into a page and its headers.
    pub fn of_station(text: &str) -> Result<Self, BadOrigin> {
        let origin: Self = text.parse()?;
        let host = origin.0.strip_prefix("http://").or_else(|| origin.0.strip_prefix("https://"));
        let is_plain =
            |host: &str| host.chars().all(|it| it.is_ascii_alphanumeric() || ".-_:[]".contains(it));
        if host.is_some_and(is_plain) { Ok(origin) } else { Err(BadOrigin(text.into())) }
    }

    pub fn is_encrypted(&self) -> bool {
        self.0.starts_with("https:")
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

/// Judges an upgrade by its `Origin` and `Host` headers. A client that sends no origin is not a browser.
///
/// The terminal's own page is recognised only when it is served from an IP address or `localhost`. With a DNS
/// name, the two headers also match in a DNS rebinding attack, so names must be listed. Over TLS a browser has
/// checked that the name is the terminal's own.
pub(crate) fn is_allowed(
    origin: Option<&str>,
    host: Option<&str>,
    is_encrypted: bool,
    listed: &[Origin],
) -> bool {
    let Some(origin) = origin else { return true };
    let served_from = origin.strip_prefix("http://").or_else(|| origin.strip_prefix("https://"));
    let is_own_page = served_from == host && host.is_some_and(is_address_or_localhost);
    let is_own_name = is_encrypted && host.is_some() && origin.strip_prefix("https://") == host;
    is_own_page || is_own_name || origin.parse().is_ok_and(|origin| listed.contains(&origin))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_terminals_own_page_and_listed_ones_are_allowed() {
        let listed = ["HTTPS://Headsets.example:443/".parse().unwrap()];
        for (origin, host, allowed) in [
            ("http://10.0.0.1:7300", "10.0.0.1:7300", true),
            ("https://10.0.0.1", "10.0.0.1", true),
            ("http://[::1]:7300", "[::1]:7300", true),
            ("http://localhost:7300", "localhost:7300", true),
            ("https://headsets.example", "127.0.0.1:7300", true),
            ("http://headsets.example", "headsets.example", false),
            ("https://headsets.example.evil.example", "10.0.0.1:7300", false),
            ("http://localhost:8000", "localhost:7300", false),
            ("http://rebound.example:7300", "rebound.example:7300", false),
            ("http://127.0.0.1.example:7300", "127.0.0.1.example:7300", false),
            ("null", "10.0.0.1:7300", false),
            ("", "10.0.0.1:7300", false),
        ] {
            assert_eq!(is_allowed(Some(origin), Some(host), false, &listed), allowed, "{origin} at {host}");
        }
        assert!([false, true].iter().all(|&is_encrypted| !is_allowed(
            Some("null"),
            None,
            is_encrypted,
            &listed
        )));
        let pages = ["https://farm.example:7443", "http://farm.example:7443", "https://other.example:7443"];
        let over_tls = pages.map(|origin| is_allowed(Some(origin), Some("farm.example:7443"), true, &listed));
        assert_eq!(over_tls, [true, false, false]);
        for wrong in ["*", "null", "headsets.example", "https://*.example", "https://a.example/page"] {
            assert!(wrong.parse::<Origin>().is_err(), "{wrong}");
        }
        let stations =
            ["https://two.example:7443", "http://[::1]:7300", "wss://two.example", "https://two\";"];
        assert_eq!(stations.map(|it| Origin::of_station(it).is_ok()), [true, true, false, false]);
    }
}
