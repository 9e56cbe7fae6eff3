//! What a source tells its stations of the session's [`Facts`], and what it does about theirs.

use std::time::Duration;

use super::Source;
use crate::context::Context;
use crate::member::Member;
use crate::wire::{HostRequest, Tombstone};
use crate::{Closure, End, Facts, LastCrew, Time};

/// Facts that something waits for are repeated this often, and others at the longer interval.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
const REMIND_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FactsExchange {
    /// All that any station has said in this term.
    pub heard: Facts,
    reported: Facts,
    reported_at: Time,
}

impl Source {
    /// Call it before anything is emitted or confirmed. Returns the session's tombstone if an operator has closed it by
    /// force at a station.
    pub(super) fn heed_stations(&mut self, ctx: &Context, member: &Member) -> Option<Tombstone> {
        let heard = self.stations.records().next().map(|_| &self.facts.heard);
        self.barred.extend(&self.facts.heard.lasting.barred);
        self.pipeline.as_mut()?.life_cycle.heed(ctx.session, heard);
        // A crew that is not confirmed may have been started from backups, so that they can be saved.
        (heard?.end == End::Discarded && member.is_confirmed()).then(|| {
            let (consensus, owner) =
                (&member.consensus, member.ledger().and_then(|it| it.ownership.recorded));
            member
                .tombstone()
                .unwrap_or_else(|| Tombstone::forced(consensus.crew().clone(), owner, Some(&consensus.spec)))
        })
    }

    /// Sends the facts to each station whose last answer lacked some.
    pub(super) fn report_facts(&mut self, ctx: &mut Context, member: &Member, tick: bool) {
        let (Some(pipeline), Some(committed)) = (&self.pipeline, member.ledger()) else { return };
        let (life_cycle, crew) = (&pipeline.life_cycle, member.consensus.crew());
        let is_awaited = life_cycle.awaits_record(committed) || self.stations.awaits_recording();
        if !(tick || is_awaited) || self.stations.records().next().is_none() {
            return;
        }
        let mut facts = Facts::of_log(&member.consensus.spec, committed);
        facts.logged_epoch = self.facts.heard.logged_epoch;
        if member.is_confirmed() {
            (facts.crew, facts.last_rejected) = (Some(LastCrew::of(crew)), Some(committed.last_rejected()));
            facts.lasting = self.stations.lasting().clone();
            // No mark is left that a takeover could have frozen, and a suspended session gives its state up by agreement.
            let has_no_mark =
                self.stations.records().all(|(_, it)| it.is_some_and(|it| it.is_whole() && !it.is_relied_on));
            if let Some(owner) = facts.owner.filter(|_| has_no_mark && committed.suspension.is_some()) {
                facts.logged_epoch = facts.logged_epoch.max(owner.epoch);
            }
        }
        if committed.closure == Closure::Closed || life_cycle.is_ready_to_close() {
            facts.end = End::Closed;
        }
        let lacking =
            self.stations.records().filter(|(_, record)| !record.is_some_and(|it| it.facts.include(&facts)));
        let lacking: Vec<_> = lacking.map(|(station, _)| station.number).collect();
        let is_urgent = is_awaited || facts.end != End::Open;
        let repeat_at = self.facts.reported_at + if is_urgent { REPEAT_AFTER } else { REMIND_AFTER };
        if lacking.is_empty() || (facts == self.facts.reported && !ctx.is_due(repeat_at)) {
            return;
        }
        for number in lacking {
            self.stations.send(
                ctx,
                number,
                HostRequest::Facts { generation: crew.reformed, facts: facts.clone().into() },
            );
        }
        (self.facts.reported, self.facts.reported_at) = (facts, ctx.now);
    }

    /// See [`State::ClosedSince`](crate::wire::State::ClosedSince).
    pub fn is_closed_since(&self) -> bool {
        self.pipeline.as_ref().is_some_and(|pipeline| pipeline.life_cycle.is_closed_since())
    }
}

#[cfg(test)]
mod tests {
    use super::super::life_cycle::LifeCycle;
    use crate::context::Host;
    use crate::fixtures::{at, crew, member_with, ms, spec};
    use crate::{Facts, HostId, Ledger, Note, Rejected, Seq, SessionId, Settings, Step};

    #[test]
    fn no_effect_is_called_after_a_rejection_until_a_station_has_recorded_that() {
        let (mut ledger, rejected) = (Ledger::default(), Rejected::whole(500, "".into()));
        ledger.then(Step::Note(Note::Rejected(Seq(2), rejected.into())));
        let mut host = Host::new(HostId(0), Settings::default(), 0);
        let member =
            member_with(&mut host.at(ms(0), spec().id()), spec(), crew(at(1, 1), &[0, 1, 2]), ledger.clone());
        let mut life_cycle = LifeCycle::of(&ledger, &member.consensus);
        for (recorded, may_call) in [(Seq(1), false), (Seq(2), true)] {
            let facts = Facts { last_rejected: Some(recorded), ..Facts::default() };
            life_cycle.heed(SessionId::default(), Some(&facts));
            assert_eq!(life_cycle.may_call(&ledger), may_call);
        }
    }
}
