//! Faults in the network, imposed and lifted while it runs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::Party;
use crate::clock::{Nanos, nanos};

/// Harm done to the packets that some parties send to others.
///
/// In a fleet a rule acts on whatever enters or leaves the machine where it was imposed, so it is enough to impose it
/// where its victim lives. Imposing it everywhere does not harm a packet twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub from: Parties,
    pub to: Parties,
    /// Also harm the packets that go the other way.
    pub both_ways: bool,
    pub harm: Harm,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parties {
    All,
    /// Every terminal, the lab's own wires included.
    Terminals,
    Only(BTreeSet<Party>),
    AllBut(BTreeSet<Party>),
}

/// Chances run from 0 to 1 and apply to each packet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Harm {
    /// A partition.
    Cut,
    Lose {
        chance: f64,
    },
    /// The packet arrives a second time, up to `within` later.
    Duplicate {
        chance: f64,
        within: Duration,
    },
    /// The packet is up to `within` late, and others pass it.
    Reorder {
        chance: f64,
        within: Duration,
    },
    /// The packet is this late, even if the rule has been lifted or the window has closed by then.
    Hold {
        chance: f64,
        delay: Duration,
    },
}

/// Names a rule in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RuleId(u64);

impl Parties {
    pub fn one(party: Party) -> Self {
        Self::Only([party].into())
    }

    fn include(&self, party: Party) -> bool {
        match self {
            Self::All => true,
            Self::Terminals => matches!(party, Party::Terminal(_)),
            Self::Only(parties) => parties.contains(&party),
            Self::AllBut(parties) => !parties.contains(&party),
        }
    }
}

impl Rule {
    /// Cuts these parties off from all the others, but not from each other.
    pub fn isolate(parties: impl IntoIterator<Item = Party>) -> Self {
        let side: BTreeSet<Party> = parties.into_iter().collect();
        Self {
            from: Parties::Only(side.clone()),
            to: Parties::AllBut(side),
            both_ways: true,
            harm: Harm::Cut,
        }
    }

    fn covers(&self, from: Party, to: Party) -> bool {
        let goes = |from, to| self.from.include(from) && self.to.include(to);
        goes(from, to) || (self.both_ways && goes(to, from))
    }
}

/// What the rules do to one packet.
#[derive(Default)]
pub(crate) struct Fate {
    pub lost: bool,
    pub late_by: Nanos,
    /// A second copy follows by this much.
    pub echo: Option<Nanos>,
}

struct InForce {
    id: RuleId,
    rule: Rule,
    harmed: AtomicU64,
}

/// The rules in force. Relay threads read them without taking a lock.
#[derive(Default)]
pub(crate) struct Rules {
    in_force: ArcSwap<Vec<Arc<InForce>>>,
    imposed: AtomicU64,
}

impl Rules {
    pub fn impose(&self, rule: Rule) -> RuleId {
        let id = RuleId(self.imposed.fetch_add(1, Relaxed));
        let new = Arc::new(InForce { id, rule, harmed: AtomicU64::new(0) });
        self.in_force.rcu(|rules| rules.iter().chain([&new]).cloned().collect::<Vec<_>>());
        id
    }

    pub fn lift(&self, id: RuleId) -> u64 {
        let before =
            self.in_force.rcu(|rules| rules.iter().filter(|it| it.id != id).cloned().collect::<Vec<_>>());
        before.iter().find(|it| it.id == id).map_or(0, |it| it.harmed.load(Relaxed))
    }

    pub fn cover(&self, from: Party, to: Party) -> bool {
        self.in_force.load().iter().any(|it| it.rule.covers(from, to))
    }

    /// `judged` says that the sender's relay has already applied rules to this packet. Only a cut is then applied here,
    /// since only a cut is idempotent.
    pub fn fate(&self, from: Party, to: Party, judged: bool, random: &mut impl Rng) -> Fate {
        let mut fate = Fate::default();
        for it in self.in_force.load().iter().filter(|it| it.rule.covers(from, to)) {
            let draw: f64 = random.random();
            match it.rule.harm {
                Harm::Cut => fate.lost = true,
                _ if judged => continue,
                Harm::Lose { chance } if draw < chance => fate.lost = true,
                Harm::Duplicate { chance, within } if draw < chance => {
                    fate.echo = Some(random.random_range(0..=nanos(within)));
                }
                Harm::Reorder { chance, within } if draw < chance => {
                    fate.late_by += random.random_range(0..=nanos(within));
                }
                Harm::Hold { chance, delay } if draw < chance => fate.late_by += nanos(delay),
                _ => continue,
            }
            it.harmed.fetch_add(1, Relaxed);
        }
        fate
    }
}
