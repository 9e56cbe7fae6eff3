//! What hosts tell each other, and operators, about a session's calls to its service.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ledger::REJECTED_FROM;
use crate::{CallOutcome, HostId, Rejected, Seq, Term};

/// What a former source knows of its last call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallState {
    /// It accounts for every request up to the end of this term.
    pub term: Term,
    pub effect: Seq,
    /// The time since the first attempt, unless the call has its answer.
    pub age: Option<Duration>,
    pub failures: u32,
    pub status: Option<u16>,
    /// No call may be made for this long.
    pub wait: Duration,
    /// The host that is waiting for an answer, and to which effect.
    pub running: Option<(HostId, Seq)>,
    /// The answer to a request for an effect up to this one was lost, so long ago.
    pub doubt: Option<(Seq, Duration)>,
    pub slow: Vec<SlowRequests>,
    /// No request was made in a later term, up to the end of `term`.
    pub called_in: Term,
    pub keepers: Vec<Keeper>,
    /// It remembers what it did under a claim to a call, which a later source may have to ask about.
    pub has_claims: bool,
}

impl CallState {
    /// The last effect for which `sender` has a request open.
    pub(crate) fn open_effect(&self, sender: HostId) -> Option<Seq> {
        let attempt = self.running.filter(|&(host, _)| host == sender).map(|(_, effect)| effect);
        // What it has heard of other hosts' requests is older.
        let slow = self.slow.iter().filter(|it| it.open == Some(Duration::ZERO));
        slow.map(|it| it.effect).chain(attempt).max()
    }
}

/// One term's requests for an effect, of which some outlasted their attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowRequests {
    pub effect: Seq,
    pub term: Term,
    /// How long ago one was known to be open. `None` once all have ended.
    pub open: Option<Duration>,
}

/// A host that keeps answers which the log may lack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keeper {
    pub host: HostId,
    /// The last effect whose answer it keeps.
    pub last: Seq,
    /// It counts as lost if there is no news of it for this long.
    pub wait: Duration,
}

/// An effect's final answer, on its way to the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptAnswer {
    pub effect: Seq,
    /// The third part of its key. After a recovery from old disks, another effect can have that number.
    pub suffix: Option<NonZeroU64>,
    /// That of the request.
    pub term: Term,
    /// It is a rejection only if its status says so.
    pub answer: Rejected,
}

impl KeptAnswer {
    pub(crate) fn is_success(&self) -> bool {
        self.answer.status < REJECTED_FROM
    }
}

/// What a former source says of its claim to a call. It makes no more requests under that claim.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CallNews {
    /// A request is open.
    Running,
    Ended(CallOutcome),
    /// No request is open, and none has ended the call. The next is not to go before `wait` has passed.
    Released {
        may_have_arrived: bool,
        wait: Duration,
        #[serde(default, with = "crate::wire::since7")]
        doubt: Doubt,
    },
    /// The process that made the claim is gone.
    #[default]
    Forgotten,
    /// A request is open, and has been silent for so long that a repeat is due. Only from version 7.
    Silent,
}

impl CallNews {
    /// Any other news is final.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self, Self::Running | Self::Silent)
    }
}

/// Whether a service may still be running an earlier request for a call. The default is that one was lost just now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The time since the last sign of such a request.
    pub age: Duration,
    /// The status of the conflict that has been counted as such a sign. More of the same are none.
    pub status: Option<u16>,
}

impl Doubt {
    pub(crate) fn latest(self, other: Self) -> Self {
        if other.age < self.age { other } else { self }
    }
}

/// An effect that has long had no final answer. Later effects wait behind it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StuckCall {
    pub effect: Seq,
    pub age: Duration,
    /// With which the service put off the last attempt, if it answered.
    pub status: Option<u16>,
    pub retry_in: Duration,
    /// Why the last attempt failed. Only the host knows that, and adds it.
    pub error: Option<String>,
}

/// The effects of a closing session whose answers came too late for its app.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Untold {
    pub first: Seq,
    /// Before `first` if there are none, and only the app, its calls or its last turn have failed.
    pub last: Seq,
    /// How many were rejected, and the first few of those, each with its status.
    pub rejected: u64,
    pub first_rejected: Vec<(Seq, u16)>,
    /// A turn failed while the app was being given its answers.
    pub has_app_failed: bool,
    /// How many calls to named services were rejected, were not sent, or have an unknown outcome.
    pub failed_calls: u64,
    /// The app has asked for a last turn, and could not run when the close came.
    pub has_missed_last_turn: bool,
}

impl Untold {
    /// Whether deleting the session would hide that an effect, or the app's handling of its answer or of the close, has failed.
    pub fn has_failure(&self) -> bool {
        self.rejected > 0 || self.failed_calls > 0 || self.has_app_failed || self.has_missed_last_turn
    }
}
