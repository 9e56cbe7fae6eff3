//! What a station says to a headset, read as `docs/terminal-protocol.md` describes it and without the station's code.

use serde::Deserialize;
use statite_protocol::wire::Reason;
use statite_protocol::{Ending, HostId, Removal, Seq, Term};

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Control {
    Opened {
        window: usize,
    },
    Moved {
        term: Term,
        host: HostId,
        seal: Option<String>,
    },
    Acknowledged {
        through: Seq,
    },
    Refused {
        reason: String,
        message: String,
        saved_through: Seq,
    },
    Reopened,
    Alive {
        unanswered_ms: u64,
    },
    Error {
        code: String,
        message: String,
    },
    #[serde(other)]
    Other,
}

/// The protocol leaves out the numbers that some reasons have. No checker reads them.
pub(super) fn reason(word: &str, message: String) -> Result<Reason, String> {
    Ok(match word {
        "no_host_in_range" => Reason::NoHostInRange,
        "unreachable" => Reason::Unreachable,
        "recovering" => Reason::Recovering,
        "suspended" => Reason::Suspended(message),
        "overloaded" if message == Reason::Behind.to_string() => Reason::Behind,
        "overloaded" => Reason::Overloaded,
        "too_many_clients" => Reason::TooManyClients,
        "closed" => Reason::Ended(Ending::Closed),
        "discarded" => Reason::Ended(Ending::Discarded),
        "lost" => Reason::Ended(Ending::Lost),
        "expired" => Reason::Removed(Removal::Expired),
        "fell_behind" => Reason::Removed(Removal::FellBehind),
        "barred" => Reason::Removed(Removal::Barred),
        "out_of_step" => Reason::OutOfStep { outputs: Seq(0) },
        "displaced" => Reason::Displaced { generation: 0 },
        _ => return Err(format!("a station refused for the unknown reason {word}: {message}")),
    })
}
