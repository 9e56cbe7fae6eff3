//! The faults that only harsh plans draw. They are kept apart so that every other seed's plan stays what it was.

use std::time::Duration;

use statite_protocol::{HostId, Input, SessionId};

use super::draw::{Aim, Fault, FaultKind};
use crate::event::HostEvent;
use crate::host::Damage;
use crate::intensity::Intensity;
use crate::network::{End, Ends, PacketFault, Rule};
use crate::phase::Phase;
use crate::plan::Plan;
use crate::rng::{Rng, ms};
use crate::trace::trace;
use crate::world::World;

pub(super) fn draw(plan: &Plan, rng: &mut Rng) -> Vec<Fault> {
    use Aim::{Crew, FormerMembers, Source, TwoVoters, Voter};
    use Damage::{Ancient, BasesMissing, Emptied, LogsMissing, Old, RecordsLost};
    use FaultKind::{DamageDisk, KillInSwap, LongTurnInRepair, Rot, TwoLostDisks};
    let fault = |_| {
        let (kind, aim) = match rng.below(7) {
            _ if plan.loses_sources_in_swaps() => (KillInSwap, Source),
            0 => (DamageDisk(rng.pick(&[Emptied, Old, Ancient])), FormerMembers),
            1 => (DamageDisk(RecordsLost), rng.pick(&[Source, Voter, TwoVoters])),
            2 => (DamageDisk(rng.pick(&[LogsMissing, BasesMissing])), rng.pick(&[Source, Voter, TwoVoters])),
            3 => (Rot { is_last: rng.percent(50) }, rng.pick(&[Source, Voter])),
            4 => (LongTurnInRepair, rng.pick(&[Source, Crew])),
            5 => (TwoLostDisks, rng.pick(&[Source, Voter])),
            _ => (KillInSwap, Source),
        };
        let trigger = (kind == KillInSwap).then_some((Phase::Joint, Duration::ZERO));
        let (least, most) = if kind == LongTurnInRepair { (2_000, 15_000) } else { (30, 1_500) };
        Fault { session: rng.below(plan.sessions), kind, aim, trigger, lasts: rng.span(ms(least), ms(most)) }
    };
    (0..if plan.loses_sources_in_swaps() { 8 } else { 4 }).map(fault).collect()
}

impl World {
    /// Schedules the lost disks that are part of `fault`, if it has any.
    pub(super) fn schedule_lost_disks(&mut self, fault: Fault) {
        let delays = match fault.kind {
            FaultKind::TwoLostDisks => vec![Duration::ZERO, self.rng.span(ms(1_000), ms(15_000))],
            FaultKind::LongTurnInRepair => vec![self.rng.span(Duration::ZERO, fault.lasts / 2)],
            _ => Vec::new(),
        };
        for delay in delays {
            let aim = if fault.kind == FaultKind::TwoLostDisks { fault.aim } else { Aim::Voter };
            let kind = FaultKind::DamageDisk(Damage::Emptied);
            self.schedule(delay, Fault { kind, aim, lasts: fault.lasts.min(ms(1_500)), ..fault });
        }
    }

    /// Only the voter that is being removed gets the source's last entries, so it wins the election and completes its
    /// own removal.
    pub(super) fn kill_in_swap(&mut self, id: HostId, fault: Fault) {
        let survey = self.survey(self.sessions[fault.session].id);
        let staying = survey.source().into_iter().flat_map(|(_, status)| &status.crew.voters);
        let to = Ends::of(staying.map(|voter| End::Host(voter.host())));
        let (from, delay) = (Ends::of([End::Host(id)]), self.rng.span(ms(1), ms(30)));
        let until = self.agenda.now() + delay;
        self.network.impose(Rule { from, to, packet_fault: PacketFault::Cut, only: None, until });
        self.schedule(delay, Fault { kind: FaultKind::Kill, trigger: None, ..fault });
    }

    /// Hosts that have been released by this session, and that no session needs.
    pub(super) fn former_members(&self, session: SessionId) -> Vec<HostId> {
        let is_former = |host: &HostId| self.hosts[host.0 as usize].disk.has_only_left(session);
        self.sky.hosts().filter(is_former).collect()
    }

    /// Tombstones are all that hosts keep of a closed session, so only stations can refuse an older state of it.
    pub(super) fn note_damaged_former_member(&mut self) {
        self.tally.count("harsh faults: former member returns old or empty");
        self.sessions.iter_mut().for_each(|it| it.has_stale_disks |= it.oracle.requests.closed);
        self.note_stale_disks();
    }

    /// Counts one more damaged disk, unless the run has had as many as it may.
    pub(super) fn may_damage_a_disk(&mut self) -> bool {
        if self.plan.intensity == Intensity::Storm && self.faults.damaged_disks > 0 {
            return false;
        }
        self.faults.damaged_disks += 1;
        let may_lose = self.plan.intensity == Intensity::Disaster && self.faults.damaged_disks > 1;
        self.sessions.iter_mut().for_each(|session| session.oracle.may_lose |= may_lose);
        true
    }

    /// The host may find out at once, or only when it reads the entry or starts again.
    pub(super) fn rot(&mut self, id: HostId, session: SessionId, is_last: bool) {
        if self.may_damage_a_disk()
            && let Some(through) = self.hosts[id.0 as usize].disk.rot(session, is_last, &mut self.rng)
        {
            trace!(self, Story, "host {} can no longer read {through}", id.0);
            self.note_damage();
            if self.rng.percent(50) {
                self.later(id, Duration::ZERO, HostEvent::Input(Input::LogDamaged { session, through }));
            }
        }
    }
}
