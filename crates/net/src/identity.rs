//! Who a certificate says its holder is. The identity is the certificate's one DNS name.

use std::fmt;

use data_encoding::HEXLOWER;
use rustls::pki_types::CertificateDer;
use statite_sky::{HostId, SiteName};

/// What a token entitles its holder to: being one client of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    pub session: [u8; 16],
    pub client: u32,
    pub site: SiteName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Host(HostId),
    Operator,
    Client(Grant),
}

impl Identity {
    pub(crate) fn dns_name(self) -> String {
        match self {
            Self::Host(host) => format!("h{}.host.statite", host.0),
            Self::Operator => "operator.statite".to_owned(),
            Self::Client(Grant { session, client, site }) => {
                let site = HEXLOWER.encode(site.as_bytes());
                format!("c{client}.n{site}.x{:032x}.client.statite", u128::from_be_bytes(session))
            }
        }
    }

    /// Reads the name without checking the signature; TLS does that.
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let labels: Vec<_> = certificate.valid_dns_names().next()?.split('.').collect();
        let number = |label: &str, prefix| label.strip_prefix(prefix)?.parse::<u32>().ok();
        match labels[..] {
            [host, "host", "statite"] => Some(Self::Host(HostId(number(host, 'h')?))),
            ["operator", "statite"] => Some(Self::Operator),
            [client, site, session, "client", "statite"] => Some(Self::Client(Grant {
                session: u128::from_str_radix(session.strip_prefix('x')?, 16).ok()?.to_be_bytes(),
                client: number(client, 'c')?,
                site: str::from_utf8(&HEXLOWER.decode(site.strip_prefix('n')?.as_bytes()).ok()?)
                    .ok()?
                    .parse()
                    .ok()?,
            })),
            _ => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(host) => write!(f, "host {}", host.0),
            Self::Operator => write!(f, "an operator"),
            Self::Client(Grant { session, client, site }) => {
                let session = u128::from_be_bytes(*session);
                write!(f, "client {client} of session {session:032x} at site {site}")
            }
        }
    }
}
