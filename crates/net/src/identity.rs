//! Who a certificate says its holder is. The identity is the certificate's first DNS name.

use std::fmt;

use data_encoding::HEXLOWER;
use rustls::pki_types::CertificateDer;
use statite_sky::{CellId, HostId, ProcessId, SiteName, StationId};

pub(crate) const API_NAME: &str = "api.statite";
pub(crate) const CLIENT_DOMAIN: &str = "client.statite";

/// What a token entitles its holder to: being one client of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    pub session: [u8; 16],
    pub client: u32,
    pub site: SiteName,
    pub cell: CellId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Host(ProcessId),
    Operator,
    /// A server of the HTTP API. It may create, read and close sessions, and issue tokens.
    Api,
    Client(Grant),
    /// It may carry sealed messages between one cell's hosts, and do nothing else.
    Forwarder {
        site: SiteName,
        cell: CellId,
    },
    /// It notes and grants for its site's sessions in every cell, and forwards too.
    Station(StationId),
}

impl Identity {
    /// Operators, the API and stations belong to no cell, and may call any.
    pub fn cell(self) -> Option<CellId> {
        match self {
            Self::Host(ProcessId { cell, .. })
            | Self::Client(Grant { cell, .. })
            | Self::Forwarder { cell, .. } => Some(cell),
            Self::Operator | Self::Api | Self::Station(_) => None,
        }
    }

    /// Cell 0 is not named, so a cluster's credentials stay good when it gains cells.
    pub(crate) fn dns_name(self) -> String {
        let cell = self.cell().filter(|cell| !cell.is_first());
        let cell = cell.map(|cell| format!("k{cell}.")).unwrap_or_default();
        match self {
            Self::Host(process) => format!("{cell}h{}.host.statite", process.host.0),
            Self::Operator => "operator.statite".to_owned(),
            Self::Api => API_NAME.to_owned(),
            Self::Client(Grant { session, client, site, .. }) => {
                let site = HEXLOWER.encode(site.as_bytes());
                format!("{cell}c{client}.n{site}.x{:032x}.{CLIENT_DOMAIN}", u128::from_be_bytes(session))
            }
            Self::Station(StationId { site, number }) => {
                format!("s{number}.n{}.station.statite", HEXLOWER.encode(site.as_bytes()))
            }
            Self::Forwarder { site, .. } => {
                format!("{cell}n{}.forwarder.statite", HEXLOWER.encode(site.as_bytes()))
            }
        }
    }

    /// Reads the name without checking the signature; TLS does that.
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let labels: Vec<_> = certificate.valid_dns_names().next()?.split('.').collect();
        let number = |label: &str, prefix| label.strip_prefix(prefix)?.parse::<u32>().ok();
        let site_in = |label: &str| {
            str::from_utf8(&HEXLOWER.decode(label.strip_prefix('n')?.as_bytes()).ok()?).ok()?.parse().ok()
        };
        let (cell, labels) = match number(labels.first()?, 'k') {
            Some(cell) => (CellId(cell.try_into().ok()?), &labels[1..]),
            None => (CellId::FIRST, &labels[..]),
        };
        match *labels {
            [host, "host", "statite"] => Some(Self::Host(HostId(number(host, 'h')?).in_cell(cell))),
            ["operator", "statite"] => Some(Self::Operator),
            ["api", "statite"] => Some(Self::Api),
            [client, site, session, "client", "statite"] => Some(Self::Client(Grant {
                session: u128::from_str_radix(session.strip_prefix('x')?, 16).ok()?.to_be_bytes(),
                client: number(client, 'c')?,
                site: site_in(site)?,
                cell,
            })),
            [site, "forwarder", "statite"] => Some(Self::Forwarder { site: site_in(site)?, cell }),
            [station, site, "station", "statite"] => {
                Some(Self::Station(StationId { site: site_in(site)?, number: number(station, 's')? }))
            }
            _ => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(process) => write!(f, "host {}", process.number()),
            Self::Station(station) => write!(f, "station {station}"),
            Self::Operator => write!(f, "an operator"),
            Self::Api => write!(f, "an API server"),
            Self::Forwarder { site, cell } => write!(f, "the forwarder of cell {cell} at site {site}"),
            Self::Client(Grant { session, client, site, .. }) => {
                let session = u128::from_be_bytes(*session);
                write!(f, "client {client} of session {session:032x} at site {site}")
            }
        }
    }
}
