//! The first stage of a close, in which the app is given the results of its effects, calls and jobs, and a last
//! turn if it wants one. Inputs and timers have stopped.
//!
//! It ends when the app awaits nothing. It is cut short if the service is down or the app keeps making effects, since
//! clients wait to be told of the close. See `journal/answers-during-a-close.md`.

use std::time::Duration;

use super::calls::expects_result;
use crate::context::Context;
use crate::member::Member;
use crate::{Ledger, Note, ProtocolVersion};

/// For so long after the close began, or after the last answer to an effect from before it, the app is given any answer.
/// Then only such an effect is waited for, and only while the service is working on it.
const GRACE: Duration = Duration::from_secs(5);
/// A client whose inputs wait for this long is told why. Most closes have ended it by then.
pub(super) const TELL_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finish {
    Unasked,
    /// The batches that are running may yet make effects.
    Asked,
    Logged,
}

/// What the source's copy is doing.
#[derive(Clone, Copy)]
pub(super) struct Activity {
    pub is_running: bool,
    /// `None` until it has run a batch.
    pub has_steps: Option<bool>,
}

impl Finish {
    /// `ledger` is that of the whole log, committed or not.
    pub fn of(ledger: &Ledger) -> Self {
        if ledger.is_finishing() { Self::Logged } else { Self::Unasked }
    }

    /// Returns whether the session's turns are to stop now.
    pub fn poll(&mut self, ctx: &mut Context, member: &Member, app: Activity, notes: &mut Vec<Note>) -> bool {
        let Some(copy) = member.copy() else { return false };
        let is_seven = member.version() >= ProtocolVersion::SEVEN;
        let awaits_more = |it: &Ledger| it.app_awaits_more() || (is_seven && it.has_only_blocked_calls());
        match self {
            Self::Unasked => false,
            Self::Asked if app.is_running => false,
            Self::Asked if !awaits_more(&copy.newest_ledger()) && app.has_steps != Some(true) => true,
            Self::Asked => {
                *self = Self::Logged;
                notes.push(Note::Finishing);
                false
            }
            Self::Logged => {
                let committed = copy.released();
                let Some(finishing) = committed.finishing else { return false };
                let is_busy = app.is_running || app.has_steps != Some(false) || copy.unreleased_entries() > 0;
                let (now, next) = (ctx.now, committed.effects.settled().next());
                let grace_ends = finishing.since + GRACE;
                let untold_until = grace_ends + committed.closing_time.unwrap_or_default();
                if committed.uptime < finishing.last_turn_until.map_or(untold_until, |it| it.max(grace_ends))
                {
                    !awaits_more(committed) && !is_busy
                } else {
                    (next > finishing.last_effect || ctx.attempts().is_failing(now, next))
                        && !expects_result(ctx, committed, finishing.last_call)
                }
            }
        }
    }
}
