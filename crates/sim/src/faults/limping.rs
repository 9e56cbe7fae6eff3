//! Hosts that are slow and alive. These faults have a generator of their own, so a seed's others are the same without them.

use std::time::Duration;

use statite_protocol::{Digest, HostId};

use super::draw::{Aim, Fault, FaultKind, Reach, Way};
use crate::event::{Event, FaultEvent, HostEvent};
use crate::intensity::Intensity;
use crate::network::PacketFault;
use crate::phase::Phase;
use crate::plan::Plan;
use crate::rng::{Rng, ms};
use crate::world::World;

/// A process is frozen again and again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stutter {
    stops: Duration,
    runs: Duration,
}

pub(super) fn draw(plan: &Plan) -> Vec<Fault> {
    use Aim::{Crew, EveryHost, Source, Standby, Successor, TwoVoters, Voter};
    let rng = &mut Rng::new(Digest(plan.seed).chain(b"limping").0);
    let (count, aims) = match plan.intensity {
        _ if plan.seed < Plan::FIRST_WITH_LIMPING => return Vec::new(),
        Intensity::Calm => return Vec::new(),
        Intensity::Single => (rng.pick(&[0, 0, 1]), &[Source, Source, Standby, Successor][..]),
        Intensity::Storm | Intensity::Disaster => {
            (rng.pick(&[0, 0, 0, 1, 4]), &[Source, Source, Voter, TwoVoters, Crew, EveryHost][..])
        }
    };
    let fault = |_| {
        let stutter = Stutter { stops: ms(rng.pick(&[30, 60, 120, 280])), runs: rng.span(ms(10), ms(40)) };
        let lag = PacketFault::Lag(rng.span(ms(10), ms(150)));
        let (reach, way) =
            (rng.pick(&[Reach::Everyone, Reach::Hosts]), rng.pick(&[Way::Both, Way::Out, Way::In]));
        let phase = rng.pick(&[Phase::Seeding, Phase::Joint, Phase::Fence, Phase::TakingOver]);
        Fault {
            session: rng.below(plan.sessions),
            kind: rng.pick(&[
                FaultKind::Stutter(stutter),
                FaultKind::Throttle,
                FaultKind::Packets(lag, reach, way),
            ]),
            aim: rng.pick(aims),
            trigger: rng.percent(30).then_some((phase, Duration::ZERO)),
            lasts: rng.span(ms(1_000), ms(10_000)),
        }
    };
    (0..count).map(fault).collect()
}

impl World {
    pub(super) fn freeze(&mut self, id: HostId, until: Duration) {
        let (now, host) = (self.agenda.now(), self.host(id));
        host.frozen_until = host.frozen_until.max(until);
        self.later(id, until - now, HostEvent::Thaw);
    }

    pub(super) fn stutter(&mut self, host: HostId, stutter: Stutter, until: Duration) {
        let thaws = self.agenda.now() + stutter.stops;
        if thaws <= until && self.process(host).is_some() {
            self.freeze(host, thaws);
            self.agenda.at(thaws + stutter.runs, Event::Fault(FaultEvent::Stutter { host, stutter, until }));
        }
    }
}
