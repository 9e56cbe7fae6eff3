//! What clients, the app and the operator do to a session, and how a seed chooses among it.

use std::time::Duration;

use statite_protocol::{Digest, Policy};

use crate::app::{Hazard, Target};
use crate::dice::{Dice, ms};
use crate::phase::Phase;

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
    pub what: What,
    pub when: When,
    pub lasts: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    /// From the start of the faults.
    After(Duration),
    /// When a host next enters this phase, if one does.
    During(Phase),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum What {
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
    Hazard {
        hazard: Hazard,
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

impl What {
    pub fn name(self) -> &'static str {
        match self {
            Self::Visit { .. } => "incidents: visit",
            Self::Absence => "incidents: absence",
            Self::Lie { .. } => "incidents: false record",
            Self::Twin { .. } => "incidents: shared token",
            Self::Poison { .. } => "incidents: input that traps",
            Self::Hazard { hazard, .. } if hazard.depends_on_host => "incidents: turn that is too slow",
            Self::Hazard { .. } => "incidents: turn that traps",
            Self::Burst { .. } => "incidents: burst of output",
            Self::Close { .. } => "incidents: close",
            Self::OldCrewRestart => "incidents: restart of an old crew",
            Self::Upgrade { .. } => "incidents: upgrade",
        }
    }

    fn draw(kind: usize, dice: &mut Dice) -> Self {
        use Target::{Answer, Input, Join, Timer};
        match kind {
            0 => Self::Visit { guests: if dice.percent(10) { 18 } else { dice.pick(&[1, 1, 3]) } },
            1 => Self::Absence,
            2 => Self::Lie {
                about: dice.pick(&[Lie::Inputs, Lie::Outputs, Lie::Digest]),
                has_joined: dice.percent(60),
            },
            3 => {
                Self::Twin { fresh: dice.percent(30), same_bytes: dice.percent(50), stays: dice.percent(60) }
            }
            4 => Self::Poison { inputs: dice.pick(&[1, 1, 2, 5]) },
            _ => Self::Hazard {
                hazard: Hazard {
                    target: dice.pick(&[Input, Timer, Answer, Join]),
                    depends_on_host: dice.percent(50),
                },
                turns: dice.pick(&[1, 1, 2, 3]),
            },
        }
    }
}

impl Incidents {
    /// Half of all seeds have some. They have dice of their own, so the rest of a plan does not depend on them.
    pub(crate) fn draw(seed: u64, sessions: usize, span: Duration, may_restart_old_crew: bool) -> Self {
        use Phase::{Fence, Reforming, Sealing, TakingOver};
        let dice = &mut Dice::new(Digest(seed).chain(b"incidents").0);
        if dice.percent(50) {
            return Self::default();
        }
        // As with faults, a run draws on only a few kinds, so that each meets itself.
        let kinds: Vec<_> = (0..dice.number(1..=4)).map(|_| dice.below(6)).collect();
        let mut whats: Vec<_> =
            (0..dice.number(1..=8)).map(|_| What::draw(dice.pick(&kinds), dice)).collect();
        if dice.percent(2) {
            whats.push(What::Burst { broadcast: dice.percent(50) });
        }
        if dice.percent(20) {
            whats.push(What::Close { force: dice.percent(15), sink_is_down: dice.percent(70) });
        }
        if may_restart_old_crew && dice.percent(10) {
            whats.push(What::OldCrewRestart);
        }
        let incident = |what, dice: &mut Dice| {
            let lasts = ms(dice.pick(&[50, 400, 1_500, 4_000, 9_000]));
            let when = if dice.percent(30) {
                When::During(dice.pick(&[Fence, TakingOver, Sealing, Reforming, Reforming]))
            } else {
                When::After(dice.span(Duration::ZERO, span))
            };
            Incident { session: dice.below(sessions), what, when, lasts: dice.span(lasts / 3, lasts) }
        };
        let mut list: Vec<_> = whats.into_iter().map(|what| incident(what, dice)).collect();
        let own = &mut Dice::new(Digest(seed).chain(b"upgrades").0);
        for _ in 0..own.pick(&[0, 0, 0, 1, 2, 5]) {
            list.push(incident(What::Upgrade { broken: own.percent(30) }, own));
        }
        Self {
            list,
            policy: Policy {
                suspend_after_failures: dice.pick(&[1, 3, 3, 20]),
                client_expiry: dice.pick(&[ms(2_000), ms(4_000), Policy::default().client_expiry]),
            },
            operator: dice.pick(&[Operator::Absent, Operator::Careful, Operator::Careful, Operator::Hasty]),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.list.is_empty()
    }
}
