//! What clients, the app and the operator do to a session, and how a seed chooses among these.

use std::time::Duration;

use statite_protocol::{Digest, Policy};

use crate::app::{Target, TurnFault};
use crate::phase::Phase;
use crate::rng::{Rng, ms};

#[derive(Clone, Debug, Default)]
pub struct Incidents {
    pub(crate) list: Vec<Incident>,
    pub(crate) policy: Policy,
    pub(crate) operator: Operator,
}

/// What the operator does about a session that waits for one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Operator {
    /// Nothing, so the session must keep everything for as long as the run lasts.
    #[default]
    Absent,
    /// Resumes it, but gives a recovery time to be confirmed first.
    Careful,
    /// Resumes it at once, whatever must be accepted.
    Hasty,
}

#[derive(Clone, Copy, Debug)]
pub struct Incident {
    pub session: usize,
    pub what: IncidentKind,
    pub when: IncidentStart,
    pub lasts: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IncidentStart {
    /// From the start of the faults.
    After(Duration),
    /// When a host next enters this phase, if one does.
    During(Phase),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IncidentKind {
    /// New clients come, and leave for good.
    Visit {
        guests: u32,
    },
    /// A client's process ends, and another starts from what it saved.
    Absence,
    /// A process opens a token with a record that it has made up.
    Lie {
        about: Lie,
        has_joined: bool,
    },
    /// A second process opens a token that is in use.
    Twin {
        fresh: bool,
        same_bytes: bool,
        stays: bool,
    },
    /// A client's next few inputs make the app trap.
    Poison {
        inputs: u32,
    },
    /// The next few turns of one kind fail.
    TurnFault {
        turn_fault: TurnFault,
        turns: u32,
    },
    /// A client asks for more output than it may hold, while the source hears nothing from its followers.
    Burst {
        broadcast: bool,
    },
    Close {
        force: bool,
        sink_is_down: bool,
    },
    /// Once the session has left its founders, their first disks are put back, and they recover it a second time.
    OldCrewRestart,
    /// An operator asks for a new version of the app.
    Upgrade {
        broken: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    Inputs,
    Outputs,
    Digest,
}

impl IncidentKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Visit { .. } => "incidents: visit",
            Self::Absence => "incidents: absence",
            Self::Lie { .. } => "incidents: false record",
            Self::Twin { .. } => "incidents: shared token",
            Self::Poison { .. } => "incidents: input that traps",
            Self::TurnFault { turn_fault, .. } if turn_fault.depends_on_host => {
                "incidents: turn that is too slow"
            }
            Self::TurnFault { .. } => "incidents: turn that traps",
            Self::Burst { .. } => "incidents: burst of output",
            Self::Close { .. } => "incidents: close",
            Self::OldCrewRestart => "incidents: restart of an old crew",
            Self::Upgrade { .. } => "incidents: upgrade",
        }
    }

    fn draw(kind: usize, rng: &mut Rng) -> Self {
        use Target::{Answer, Input, Join, Timer};
        match kind {
            0 => Self::Visit { guests: if rng.percent(10) { 18 } else { rng.pick(&[1, 1, 3]) } },
            1 => Self::Absence,
            2 => Self::Lie {
                about: rng.pick(&[Lie::Inputs, Lie::Outputs, Lie::Digest]),
                has_joined: rng.percent(60),
            },
            3 => Self::Twin { fresh: rng.percent(30), same_bytes: rng.percent(50), stays: rng.percent(60) },
            4 => Self::Poison { inputs: rng.pick(&[1, 1, 2, 5]) },
            _ => Self::TurnFault {
                turn_fault: TurnFault {
                    target: rng.pick(&[Input, Timer, Answer, Join]),
                    depends_on_host: rng.percent(50),
                },
                turns: rng.pick(&[1, 1, 2, 3]),
            },
        }
    }
}

impl Incidents {
    /// Half of all seeds have some. They have their own random stream, so the rest of a plan does not depend on
    /// them.
    pub(crate) fn draw(seed: u64, sessions: usize, span: Duration, may_restart_old_crew: bool) -> Self {
        use Phase::{Fence, Reforming, Sealing, TakingOver};
        let rng = &mut Rng::new(Digest(seed).chain(b"incidents").0);
        if rng.percent(50) {
            return Self::default();
        }
        // As with faults, a run draws on only a few kinds, so that two of the same kind often overlap.
        let kinds: Vec<_> = (0..rng.number(1..=4)).map(|_| rng.below(6)).collect();
        let mut whats: Vec<_> =
            (0..rng.number(1..=8)).map(|_| IncidentKind::draw(rng.pick(&kinds), rng)).collect();
        if rng.percent(2) {
            whats.push(IncidentKind::Burst { broadcast: rng.percent(50) });
        }
        if rng.percent(20) {
            whats.push(IncidentKind::Close { force: rng.percent(15), sink_is_down: rng.percent(70) });
        }
        if may_restart_old_crew && rng.percent(10) {
            whats.push(IncidentKind::OldCrewRestart);
        }
        let incident = |what, rng: &mut Rng| {
            let lasts = ms(rng.pick(&[50, 400, 1_500, 4_000, 9_000]));
            let when = if rng.percent(30) {
                IncidentStart::During(rng.pick(&[Fence, TakingOver, Sealing, Reforming, Reforming]))
            } else {
                IncidentStart::After(rng.span(Duration::ZERO, span))
            };
            Incident { session: rng.below(sessions), what, when, lasts: rng.span(lasts / 3, lasts) }
        };
        let mut list: Vec<_> = whats.into_iter().map(|what| incident(what, rng)).collect();
        let own = &mut Rng::new(Digest(seed).chain(b"upgrades").0);
        for _ in 0..own.pick(&[0, 0, 0, 1, 2, 5]) {
            list.push(incident(IncidentKind::Upgrade { broken: own.percent(30) }, own));
        }
        Self {
            list,
            policy: Policy {
                suspend_after_failures: rng.pick(&[1, 3, 3, 20]),
                client_expiry: rng.pick(&[ms(2_000), ms(4_000), Policy::default().client_expiry]),
            },
            operator: rng.pick(&[Operator::Absent, Operator::Careful, Operator::Careful, Operator::Hasty]),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.list.is_empty()
    }
}
