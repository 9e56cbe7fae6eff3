//! Whether what a client is told of a refusal is true.

use std::time::Duration;

use statite_protocol::wire::{CLOSING, FEW_DISKS, NO_DATA, PARTLY_CLOSED, Reason, Refusal, Role, State};
use statite_protocol::{Crew, Ending, MemberId, Removal};

use super::{ClientKind, MOST_CONNECTED, Terminal};
use crate::excuse::Excuse;
use crate::intensity::Intensity;
use crate::report::{Checked, ensure};
use crate::rng::ms;
use crate::world::World;

/// A client that has been served an input which it offered this recently has reached its session.
const JUST_NOW: Duration = ms(200);
/// A client that has heard nothing from a source for this long is not merely behind.
const LATELY: Duration = ms(400);
/// When a client's own outage ends, or the wait for a place or an operator, a hello and an input's round trip come before
/// any service. A refusal that falls due meanwhile is one that promise 10 would demand if the cause had gone on.
const FIRST_SERVICE: Duration = ms(250);
/// The client's 1.8 s, on a clock that is 5% fast.
const REFUSAL_DUE: Duration = ms(1_710);
/// A session cannot tell at once that a client has vanished, so it is still full for this long.
const PLACE_KEPT: Duration = ms(500);
/// For how long clients may go on hearing of a recovery: hosts take time to learn that it is over, and clients remember.
const RECOVERY_NEWS: Duration = ms(1_500);
/// The same after a fault on packets, which can deliver them 5 s late.
const LATE_RECOVERY_NEWS: Duration = ms(6_500);

impl World {
    /// Notes whether `recovering` is true now, or a host that has given up its vote cannot learn that it is not.
    pub(crate) fn watch_for_recovery(&mut self, number: usize) {
        let (now, survey) = (self.agenda.now(), self.survey(self.sessions[number].id));
        let crews = || survey.0.iter().map(|(_, status)| &status.crew);
        let votes = |voter: MemberId| {
            // A host that has rejoined is a learner under a new identity, and then a voter beside the outgoing one.
            let has_rejoined = |crew: &Crew| {
                let mut others = crew.members().filter(|&it| it.host() == voter.host() && it != voter);
                crew.electors().any(|it| it == voter) && others.any(|it| !crew.outgoing.contains(&it))
            };
            survey.0.iter().any(|(host, status)| *host == voter.host() && status.role != Role::Recovered)
                && !crews().any(has_rejoined)
        };
        let is_recovering = crews().max_by_key(|crew| crew.since).is_none_or(|crew| !crew.majority(votes))
            || survey.0.iter().any(|(_, it)| {
                !it.crew.is_confirmed()
                    || matches!(
                        it.state,
                        Some(State::Unconfirmed { .. } | State::Closing { unconfirmed: true, .. })
                    )
            });
        let until = &mut self.sessions[number].may_be_recovering_until;
        let is_in_doubt = now < *until || survey.0.iter().any(|(_, status)| status.role == Role::Recovered);
        if self.network.is_disturbed() && (is_recovering || is_in_doubt) {
            *until = now + LATE_RECOVERY_NEWS;
        } else if is_recovering {
            *until = (now + RECOVERY_NEWS).max(*until);
        }
    }

    pub(super) fn on_refusal(&mut self, index: usize, refusal: Refusal) -> Checked {
        self.watch_for_recovery(self.terminals[index].session);
        let (terminal, reason) = (&self.terminals[index], &refusal.reason);
        let (truthful, kind) = self.judge_reason(terminal, reason);
        ensure!(truthful, HonestRefusal, "client {index} was falsely told that {reason}");
        // These reasons concern only this process, and have been checked above.
        let is_own =
            matches!(reason, Reason::Removed(_) | Reason::Displaced { .. } | Reason::OutOfStep { .. });
        let unnoticed = if *reason == Reason::TooManyClients { PLACE_KEPT } else { Duration::ZERO };
        let (now, cause_ended) = (self.agenda.now(), terminal.excused_until.max(terminal.limit_from));
        let waiting_since = terminal.served_offer.or(terminal.unacknowledged.front().map(|it| it.0));
        let was_due = waiting_since.is_some_and(|since| now >= since + REFUSAL_DUE)
            && matches!(reason, Reason::Unreachable | Reason::Behind | Reason::Suspended(_));
        let has_cause = is_own
            || now <= terminal.excused_until.max(terminal.limit_from + unnoticed)
            || !self.is_owed_service(terminal);
        ensure!(
            has_cause || (was_due && now <= cause_ended + FIRST_SERVICE),
            RefusalIsRare,
            "client {index} was told that {reason}"
        );
        if terminal.client_kind != ClientKind::Liar {
            self.check_what_is_saved(terminal, &refusal)?;
        }
        self.tally.count(kind);
        self.tally.excuse(Excuse::RefusalWasDue, !has_cause);
        let terminal = &mut self.terminals[index];
        terminal.is_removed |= matches!(reason, Reason::Removed(_));
        terminal.has_place &= *reason != Reason::TooManyClients;
        terminal.refusal = Some(refusal);
        terminal.losses.clear();
        Ok(())
    }

    fn judge_reason(&self, terminal: &Terminal, reason: &Reason) -> (bool, &'static str) {
        let session = &self.sessions[terminal.session];
        let (oracle, requests) = (&session.oracle, &session.oracle.requests);
        let mut others = self.terminals.iter().filter(|it| it.session == terminal.session);
        let is_shared = session.shared_tokens.contains(&terminal.id);
        let is_wrong = oracle.may_lose || terminal.client_kind == ClientKind::Liar;
        let (now, lacks_outputs) = (self.agenda.now(), terminal.delivered < oracle.outputs(terminal.id));
        let is_served =
            !lacks_outputs && terminal.served_offer.is_some_and(|offered| now < offered + JUST_NOW);
        let is_waiting = lacks_outputs || !terminal.unacknowledged.is_empty() || oracle.may_lose;
        match reason {
            Reason::NoHostInRange => (self.network.in_range().is_empty(), "refusals: no host in range"),
            Reason::Unreachable => {
                (!is_served && !self.network.in_range().is_empty(), "refusals: unreachable")
            }
            Reason::Recovering => (now < session.may_be_recovering_until, "refusals: recovering"),
            Reason::Behind => (is_waiting && now < terminal.heard_at + LATELY, "refusals: behind"),
            Reason::Suspended(why) if why == NO_DATA => (oracle.may_lose, "refusals: no data"),
            Reason::Suspended(why) if why == FEW_DISKS => (oracle.may_lose, "refusals: lost"),
            Reason::Suspended(why) if why == PARTLY_CLOSED => {
                (requests.forced || (requests.closed && oracle.may_lose), "refusals: partly closed")
            }
            Reason::Suspended(why) if why == CLOSING => (requests.closed, "refusals: closing"),
            Reason::Suspended(_) => (session.suspended_at.is_some(), "refusals: suspended"),
            Reason::Disputed { .. } => {
                (oracle.may_lose || others.any(|it| it.client_kind == ClientKind::Liar), "refusals: disputed")
            }
            Reason::Overloaded => (self.plan.intensity > Intensity::Single, "refusals: overloaded"),
            Reason::TooManyClients => (others.count() > MOST_CONNECTED, "refusals: too many clients"),
            Reason::Ended(Ending::Closed) => (requests.closed, "refusals: closed"),
            Reason::Ended(Ending::Discarded) => (requests.closed, "refusals: closed"),
            Reason::Ended(Ending::Lost) => (is_wrong, "refusals: lost"),
            Reason::OutOfStep { .. } => (is_wrong || is_shared, "refusals: out of step"),
            Reason::Displaced { .. } => (is_wrong || is_shared, "refusals: displaced"),
            Reason::Removed(Removal::Barred) => (requests.barred.contains(&terminal.id), "refusals: barred"),
            Reason::Removed(_) if terminal.live.is_afresh => (requests.closed, "refusals: closed"),
            Reason::Removed(Removal::Expired) => {
                (session.may_have_expired(terminal.id, &self.plan, now), "refusals: expired")
            }
            Reason::Removed(Removal::FellBehind) => {
                (session.has_burst && !self.is_prompt(terminal), "refusals: fell behind")
            }
        }
    }

    /// Whether nothing has kept a client from taking and confirming its outputs as they were sent.
    pub(crate) fn is_prompt(&self, terminal: &Terminal) -> bool {
        let is_shared = self.sessions[terminal.session].shared_tokens.contains(&terminal.id);
        let is_undisturbed = self.plan.intensity == Intensity::Calm && terminal.excused_until.is_zero();
        let is_quick = self.plan.client_settings.confirm_on_delivery && self.plan.always_standby;
        terminal.client_kind == ClientKind::Regular && is_undisturbed && is_quick && !is_shared
    }

    /// What a refusal calls saved must be in the history, like an acknowledged input.
    fn check_what_is_saved(&self, terminal: &Terminal, refusal: &Refusal) -> Checked {
        let (index, oracle) = (terminal.index, &self.sessions[terminal.session].oracle);
        if oracle.may_lose {
            return Ok(());
        }
        let saved = refusal.saved_through;
        ensure!(
            (terminal.acknowledged..=terminal.offered()).contains(&saved),
            HonestRefusal,
            "client {index} was told that its inputs are saved to {saved}, with {} acknowledged and {} offered",
            terminal.acknowledged,
            terminal.offered()
        );
        for (number, payload) in terminal.unacknowledged_through(saved) {
            oracle.holds(terminal.id, terminal.term, number, payload)?;
        }
        Ok(())
    }
}
