//! Two voters are lost at once, and stay away for long enough that the session must carry on from the third.

use std::time::Duration;

use statite_protocol::wire::{Request, Response, Role};
use statite_protocol::{Digest, HostId};

use super::draw::{Aim, Fault, FaultKind};
use super::stations::StationFault;
use crate::host::Damage;
use crate::incidents::Operator;
use crate::intensity::Intensity;
use crate::phase::Phase;
use crate::plan::Plan;
use crate::report::Checked;
use crate::rng::{Rng, ms};
use crate::world::World;

/// Adds the fault to some disasters, and half of those then have no other.
pub(super) fn draw(plan: &Plan, faults: &mut Vec<Fault>) {
    let rng = &mut Rng::new(Digest(plan.seed).chain(b"lost members").0);
    if plan.intensity != Intensity::Disaster || !rng.percent(30) {
        return;
    }
    if rng.percent(50) {
        faults.clear();
    }
    let phase = rng.pick(&[Phase::Seeding, Phase::CrewProposed, Phase::Joint, Phase::Fence]);
    faults.push(Fault {
        session: rng.below(plan.sessions),
        kind: FaultKind::LostMembers,
        aim: Aim::TwoVoters,
        trigger: rng.percent(50).then(|| (phase, rng.span(Duration::ZERO, ms(12)))),
        lasts: rng.span(ms(4_000), ms(20_000)),
    });
}

impl World {
    /// Stations often restart a moment later, which decides whether they can vouch for the last log.
    pub(super) fn lose_members(&mut self, fault: Fault, victims: &[HostId], until: Duration) -> Checked {
        use StationFault::{EmptyDisk, OldDisk, PowerLoss, Replace};
        self.sessions.iter_mut().for_each(|it| it.oracle.may_lose = true);
        self.faults.members_lost_until = until;
        let brief = Fault { trigger: None, lasts: self.rng.span(ms(10), ms(600)), ..fault };
        for &host in victims {
            let kind = self.rng.pick(&[FaultKind::PowerLoss, FaultKind::DamageDisk(Damage::Emptied)]);
            let lasts =
                if kind == FaultKind::PowerLoss { fault.lasts } else { self.rng.pick(&[fault, brief]).lasts };
            self.strike_host(host, Fault { kind, lasts, ..fault }, self.agenda.now() + lasts)?;
        }
        if self.rng.percent(40) {
            let own = self.rng.pick(&[PowerLoss, OldDisk, EmptyDisk, Replace]);
            let kind = self.rng.pick(&[FaultKind::OneStation(own), FaultKind::BothStations(own)]);
            let delay = ms(self.rng.pick(&[0, 5, 300, 2_000]));
            self.schedule(delay, Fault { kind, ..brief });
        }
        Ok(())
    }

    /// The operator says that the silent voters are gone only while it is true that no crew has a majority.
    pub(crate) fn give_up_lost_members(&mut self, number: usize) -> Checked {
        let (now, session) = (self.agenda.now(), self.sessions[number].id);
        if now >= self.faults.members_lost_until || self.plan.incidents.operator == Operator::Absent {
            return Ok(());
        }
        let holders = self.survey(session).0;
        let votes = holders.iter().filter(|(host, it)| {
            it.role != Role::Recovered && it.crew.electors().any(|voter| voter.host() == *host)
        });
        if votes.count() > 1 || self.hosts.iter().any(|host| host.frozen_until > now) {
            return Ok(());
        }
        for (host, _) in holders {
            let accept_loss = self.sessions[number].gives_up_inputs;
            self.sessions[number].oracle.requests.accepted_loss |= accept_loss;
            if let Some(Response::Refused(_)) =
                self.operate(host, Request::Recover { session, accept_loss })?
            {
                self.tally.count("recoveries that stations would not vouch for");
                self.sessions[number].gives_up_inputs |= self.rng.percent(10);
            }
        }
        Ok(())
    }
}
