//! Why a reachable peer was refused a connection, and how the refusing end tells the other.

use quinn_proto::{ConnectionError, VarInt};

use crate::trust::Invalid;
use crate::version::Versions;

/// The codes with which a connection is closed. The reason that goes with them is text.
const BAD_CREDENTIAL: VarInt = VarInt::from_u32(1);
const NO_COMMON_VERSION: VarInt = VarInt::from_u32(2);
const REVOKED_CREDENTIAL: VarInt = VarInt::from_u32(3);
pub(crate) const DUPLICATE_HOST: VarInt = VarInt::from_u32(4);
const OUTDATED_BUILD: VarInt = VarInt::from_u32(5);
/// RFC 9001, section 4.8: these codes carry TLS alerts.
const TLS_ALERTS: std::ops::Range<u64> = 0x100..0x200;
const CERTIFICATE_REVOKED: u64 = 0x100 + 44;
const UNKNOWN_CA: u64 = 0x100 + 48;
const NO_APPLICATION_PROTOCOL: u64 = 0x100 + 120;

/// It reads as the end of a sentence that begins with a host's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("and this credential belong to different clusters or cells ({0})")]
    Handshake(String),
    /// By that host's clock or its version of the configuration. Another host may accept it.
    #[error("refuses this credential, which {0}")]
    OwnCredential(String),
    /// The credential has been revoked or its authority retired, which no later version takes back.
    #[error("refuses this credential, which {0}")]
    OwnCredentialRevoked(String),
    #[error("has a credential that {0}")]
    PeerCredential(Invalid),
    #[error("speaks protocol version {theirs}, and this build speaks {ours}; upgrade the older of the two")]
    Version { theirs: String, ours: Versions },
    #[error(
        "refuses this process, because another with its credential, or nobody, answers at its address in the cluster file"
    )]
    Duplicate,
    #[error(
        "speaks no protocol version after {theirs}, and the cluster has been raised to {cluster}; start it with a \
         newer build and the same data"
    )]
    PeerOutdated { theirs: u16, cluster: u16 },
    #[error(
        "refuses this build, because the cluster has been raised to protocol version {0}; start this process with a \
         newer build and the same data"
    )]
    OwnBuildOutdated(String),
}

impl Rejection {
    /// The rejection that ended a connection, if one did. It `can_be_final` only if the peer is known, since
    /// anybody on the path can end a handshake, and if it has seen the credential that we have now.
    pub(crate) fn from_error(error: &ConnectionError, ours: Versions, can_be_final: bool) -> Option<Self> {
        let (code, is_ours) = match error {
            ConnectionError::TransportError(error) => (error.code, true),
            ConnectionError::ConnectionClosed(close) => (close.error_code, false),
            ConnectionError::ApplicationClosed(close) => {
                let text = String::from_utf8_lossy(&close.reason).replace(char::is_control, " ");
                return match close.error_code {
                    REVOKED_CREDENTIAL if can_be_final => Some(Self::OwnCredentialRevoked(text)),
                    BAD_CREDENTIAL | REVOKED_CREDENTIAL => Some(Self::OwnCredential(text)),
                    NO_COMMON_VERSION => Some(Self::Version { theirs: text, ours }),
                    DUPLICATE_HOST => Some(Self::Duplicate),
                    OUTDATED_BUILD => Some(Self::OwnBuildOutdated(text)),
                    _ => None,
                };
            }
            _ => return None,
        };
        match u64::from(code) {
            // Only version 1 fails the handshake over ALPN. Later versions complete it, and then close the connection.
            NO_APPLICATION_PROTOCOL => Some(Self::Version { theirs: "1".into(), ours }),
            UNKNOWN_CA if is_ours => Some(Self::PeerCredential(Invalid::UnknownAuthority)),
            CERTIFICATE_REVOKED if is_ours => Some(Self::PeerCredential(Invalid::Retired)),
            CERTIFICATE_REVOKED if can_be_final => {
                Some(Self::OwnCredentialRevoked(Invalid::Retired.to_string()))
            }
            code => TLS_ALERTS.contains(&code).then(|| Self::Handshake(error.to_string())),
        }
    }

    pub(crate) fn of_own_credential(why: &str, is_final: bool) -> Self {
        let why = why.replace(char::is_control, " ");
        if is_final { Self::OwnCredentialRevoked(why) } else { Self::OwnCredential(why) }
    }

    /// What the other end is told, if this end made the decision.
    pub(crate) fn close_frame(&self) -> Option<(VarInt, String)> {
        match self {
            Self::PeerCredential(invalid) if invalid.is_final() => {
                Some((REVOKED_CREDENTIAL, invalid.to_string()))
            }
            Self::PeerCredential(invalid) => Some((BAD_CREDENTIAL, invalid.to_string())),
            Self::Version { ours, .. } => Some((NO_COMMON_VERSION, ours.to_string())),
            Self::PeerOutdated { cluster, .. } => Some((OUTDATED_BUILD, cluster.to_string())),
            Self::OwnBuildOutdated(_)
            | Self::Handshake(_)
            | Self::OwnCredential(_)
            | Self::OwnCredentialRevoked(_)
            | Self::Duplicate => None,
        }
    }
}
