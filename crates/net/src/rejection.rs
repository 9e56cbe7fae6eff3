//! Why a reachable peer was refused a connection, and how the refusing end tells the other.

use quinn_proto::{ConnectionError, VarInt};

use crate::trust::Invalid;
use crate::version::Versions;

/// The codes with which a connection is closed. The reason that goes with them is text.
const BAD_CREDENTIAL: VarInt = VarInt::from_u32(1);
const NO_COMMON_VERSION: VarInt = VarInt::from_u32(2);
/// RFC 9001, section 4.8: these codes carry TLS alerts.
const TLS_ALERTS: std::ops::Range<u64> = 0x100..0x200;
const NO_APPLICATION_PROTOCOL: u64 = 0x100 + 120;

/// It reads as the end of a sentence that begins with a host's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("and this credential belong to different clusters or cells ({0})")]
    Handshake(String),
    #[error("refuses this credential, which {0}")]
    OwnCredential(String),
    #[error("has a credential that {0}")]
    PeerCredential(Invalid),
    #[error("speaks protocol version {theirs}, and this build speaks {ours}; upgrade the older of the two")]
    Version { theirs: String, ours: Versions },
}

impl Rejection {
    /// The rejection that ended a connection, if one did.
    pub(crate) fn from_error(error: &ConnectionError, ours: Versions) -> Option<Self> {
        let code = match error {
            ConnectionError::TransportError(error) => error.code,
            ConnectionError::ConnectionClosed(close) => close.error_code,
            ConnectionError::ApplicationClosed(close) => {
                let text = String::from_utf8_lossy(&close.reason).replace(char::is_control, " ");
                return match close.error_code {
                    BAD_CREDENTIAL => Some(Self::OwnCredential(text)),
                    NO_COMMON_VERSION => Some(Self::Version { theirs: text, ours }),
                    _ => None,
                };
            }
            _ => return None,
        };
        match u64::from(code) {
            // Only version 1 fails the handshake over ALPN. Later versions complete it, and then close the connection.
            NO_APPLICATION_PROTOCOL => Some(Self::Version { theirs: "1".into(), ours }),
            code => TLS_ALERTS.contains(&code).then(|| Self::Handshake(error.to_string())),
        }
    }

    /// What the other end is told, if this end made the decision.
    pub(crate) fn close_frame(&self) -> Option<(VarInt, String)> {
        match self {
            Self::PeerCredential(invalid) => Some((BAD_CREDENTIAL, invalid.to_string())),
            Self::Version { ours, .. } => Some((NO_COMMON_VERSION, ours.to_string())),
            Self::Handshake(_) | Self::OwnCredential(_) => None,
        }
    }
}
