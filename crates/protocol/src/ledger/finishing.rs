//! What a close owes the app: its answers, its results and its last turn. See `journal/answers-during-a-close.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Closure, Ledger, REJECTED_FROM};
use crate::wire::Untold;
use crate::{Event, Index, Seq, Tenure};

/// An operator is told of this many rejections by number.
const REJECTIONS_NAMED: usize = 8;
/// An app may make each such call again as soon as it is told.
const MOST_TOLD_UNSENT: usize = 256;

/// A close has begun, and the app is given its answers before its turns stop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finishing {
    /// The last effect from before the close.
    pub last_effect: Seq,
    /// The uptime when the close began, or at the last answer to such an effect.
    pub since: Duration,
    /// The last call from before the close. Its result counts as such an answer.
    pub last_call: Seq,
    /// The uptime until which the app may finish its calls, once it has been told of the close.
    pub last_turn_until: Option<Duration>,
}

impl Ledger {
    pub(crate) fn is_finishing(&self) -> bool {
        self.finishing.is_some() && self.closure == Closure::Open
    }

    /// The app's time to finish its calls, if it is now to be told of the close.
    pub(crate) fn last_turn_due(&self) -> Option<Duration> {
        self.closing_time.filter(|_| self.finishing.is_some() && self.owes_last_turn())
    }

    pub fn has_had_last_turn(&self) -> bool {
        self.finishing.is_some_and(|it| it.last_turn_until.is_some())
    }

    pub fn owes_last_turn(&self) -> bool {
        self.closing_time.is_some() && !self.has_had_last_turn()
    }

    /// Whether a close would keep an answer, a result or its last turn from the app.
    pub(crate) fn app_awaits_more(&self) -> bool {
        self.unanswered_effects() > 0
            || self.calls.are_under_way()
            || self.jobs.unanswered() > 0
            || self.owes_last_turn()
    }

    /// Whether all that is left is calls behind an unknown one, which the app has had every chance to give up.
    pub(crate) fn has_only_blocked_calls(&self) -> bool {
        self.owes_calls() && !self.app_awaits_more() && self.unsent_at_close.len() < MOST_TOLD_UNSENT
    }

    pub(crate) fn takes_inputs(&self) -> bool {
        self.finishing.is_none() && self.closure == Closure::Open
    }

    /// The effect on whose answer the app failed while it was finishing, and that answer's status.
    fn failed_answer(&self) -> Option<(Seq, u16)> {
        match self.finishing.and(self.suspension.as_ref())?.failure.event {
            Event::Answer { effect, status, .. } | Event::CutAnswer { effect, status, .. } => {
                Some((effect, status))
            }
            _ => None,
        }
    }

    /// Whether the app has missed a failure that a save through this entry lacks, and that save is not the close's own.
    pub(super) fn has_failure_beyond(&self, saved: Index) -> bool {
        let suspended_at = self.finishing.and(self.suspension.as_ref()).map(|it| it.position.index);
        !self.closes_with_save
            && saved < self.last_rejection.max(suspended_at.unwrap_or_default())
            && self.owed().has_failure()
    }

    /// The answers that have come and that the app will never handle, since its turns have stopped. A session that has
    /// given up its state has none, because its successor is given them.
    pub(super) fn untold(&self) -> Option<Untold> {
        if self.closure == Closure::Open || self.ownership.tenure != Tenure::Current {
            return None;
        }
        let failed = self.failed_answer();
        let first = failed.map_or(self.last_answer_told().next(), |(effect, _)| effect);
        let last = self.rejected.keys().copied().next_back().unwrap_or_default().max(self.effects.settled());
        let rejected = self.rejected.iter().map(|(&effect, it)| (effect, it.status));
        let failed =
            failed.filter(|(effect, status)| *status >= REJECTED_FROM && !self.rejected.contains_key(effect));
        let rejected = failed.into_iter().chain(rejected);
        let has_app_failed = self.finishing.is_some() && self.suspension.is_some();
        let failed_calls = self.calls.untold().filter(|(.., it)| it.may_have_failed()).count() as u64;
        // After a close for a save, the app lives on in the restored session.
        let has_missed_last_turn = self.owes_last_turn() && !self.closes_with_save;
        (first <= last || has_app_failed || failed_calls > 0 || has_missed_last_turn).then(|| Untold {
            first,
            last,
            rejected: rejected.clone().count() as u64,
            first_rejected: rejected.take(REJECTIONS_NAMED).collect(),
            has_app_failed,
            failed_calls,
            has_missed_last_turn,
        })
    }
}
