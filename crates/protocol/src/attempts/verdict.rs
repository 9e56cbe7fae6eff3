//! Whether what a request was told is its effect's answer.
//!
//! A service answers 409 both to a true conflict and to a key that is still running, and an answer can be long on its
//! way. So it is judged by what else may have been running at any time since its request was sent.

use crate::ServiceAnswer;
use crate::ledger::REJECTED_FROM;

/// What is known of the other requests with a request's key, from when it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Overlap {
    None,
    /// One may have been running, as when its answer was lost.
    Possible,
    /// The source was too new to have heard whether a host was still waiting for one.
    Unreported,
    /// A host was still waiting for an earlier one.
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Final,
    /// A repeat that is still open may yet succeed, and the next effect must not overtake it.
    FinalOnceAllEnd,
    Repeat,
}

/// The status, if it is neither a conflict nor a postponement.
pub(super) fn handled_with(answer: &ServiceAnswer) -> Option<u16> {
    match *answer {
        ServiceAnswer::Effect { status, .. } | ServiceAnswer::Cut { status, .. } => Some(status),
        _ => None,
    }
}

/// `said_running` is the status with which the service has said that this key is running, if it has.
pub(super) fn judge(answer: &ServiceAnswer, overlap: Overlap, said_running: Option<u16>) -> Verdict {
    let is_real = match *answer {
        ServiceAnswer::Conflict { status: 409 | 423, retry_after: Some(_), .. } => false,
        ServiceAnswer::Conflict { status, says_running, .. } => {
            let has_stopped_saying_so = !says_running && said_running == Some(status);
            overlap == Overlap::None || has_stopped_saying_so
        }
        ServiceAnswer::Effect { status, .. } | ServiceAnswer::Cut { status, .. } => match status {
            202 => overlap < Overlap::Unreported,
            REJECTED_FROM.. => overlap < Overlap::Open,
            _ => return Verdict::Final,
        },
        ServiceAnswer::Substitute { .. } | ServiceAnswer::Position(_) => return Verdict::Final,
        _ => false,
    };
    if is_real { Verdict::FinalOnceAllEnd } else { Verdict::Repeat }
}
