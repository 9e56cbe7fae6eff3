//! Model checks of the protocol's rules, apart from their implementation.
//!
//! [`crew`] has no clock. It covers elections, the fence, joint membership changes, restarts with
//! current, old and empty disks, and whole-crew recovery, and asks whether anything that clients saw
//! can be lost. [`lease`] has no log. It asks whether two hosts can emit at the same time.
//! [`drift`] has the clocks and delays that it leaves out.
//! [`ground`] has stations and former crews. It asks which recovered logs may be served, and what may be deleted.
//! [`marks`] has the elections and leases that it leaves out, and [`endings`] the forced closes, owners and saves.
//! [`converted_closes`] has the closes that an earlier release may have let an operator give up.
//! [`objections`] has what hosts and clients still ensure when the stations have forgotten.
//! [`replicas`] has how stations catch up and are refilled. It asks which faults of their disks can hide a rollback.
//! [`witnesses`] has the stations that must have kept running if a recovery has seen a bad disk.
//! [`words`] has how long an operator's word stands for a record that a station has lost.
//! [`calls`] has the claims by which a service that ignores keys gets a call at most once.
//! [`seeding`] has the check of the whole state, which keeps a flipped bit from reaching every copy.
//! [`versions`] has the rule by which a session takes up a new version of the protocol.
//! [`vouching`] has the outputs that wait at a station, and [`early_notes`] the marks that voters note before the commit.
//!
//! Each model has a list of flaws, one per rule. Switching one on breaks that rule, and the checker
//! must then find a counterexample: that shows both that the rule is needed and that the check can fail.

pub mod calls;
pub mod converted_closes;
pub mod crew;
pub mod drift;
pub mod early_notes;
pub mod endings;
pub mod ground;
pub mod lease;
pub mod marks;
pub mod objections;
pub mod replicas;
pub mod seeding;
pub mod versions;
pub mod vouching;
pub mod witnesses;
pub mod words;

use std::fmt::{self, Debug};
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// What a search of every reachable state found.
#[derive(Debug)]
pub struct Verdict {
    pub states: usize,
    /// The search stops at the first of these.
    pub counterexample: Option<Counterexample>,
    /// Situations that the bounds were meant to allow but that never arose.
    pub unreached: Vec<&'static str>,
}

/// A run that breaks a property.
#[derive(Debug)]
pub struct Counterexample {
    pub property: &'static str,
    pub steps: Vec<String>,
}

/// Searches breadth first, so that a counterexample is about as short as it can be.
pub fn check<M>(model: M, threads: usize) -> Verdict
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let properties = model.properties();
    let search = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut found = search.discoveries();
    let mut verdict =
        Verdict { states: search.unique_state_count(), counterexample: None, unreached: Vec::new() };
    for property in properties {
        match (property.expectation, found.remove(property.name)) {
            (Expectation::Sometimes, None) => verdict.unreached.push(property.name),
            (Expectation::Always, Some(path)) => {
                let steps = path.into_actions().iter().map(|step| format!("{step:?}")).collect();
                verdict.counterexample.get_or_insert(Counterexample { property: property.name, steps });
            }
            _ => {}
        }
    }
    verdict
}

impl Verdict {
    /// Every property holds, and the bounds allowed all that they were meant to.
    pub fn holds(&self) -> bool {
        self.counterexample.is_none() && self.unreached.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states: ", self.states)?;
        match &self.counterexample {
            Some(Counterexample { property, steps }) => {
                write!(f, "\"{property}\" fails after")?;
                steps.iter().try_for_each(|step| write!(f, "\n    {step}"))
            }
            None if self.unreached.is_empty() => write!(f, "every property holds"),
            None => write!(f, "nothing fails, but never reached: {}", self.unreached.join(", ")),
        }
    }
}

/// Ends a step that is not enabled.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Uses one of the times that the bounds allow something, or ends the step.
fn spend(allowance: &mut u8) -> Option<()> {
    allowance.checked_sub(1).map(|left| *allowance = left)
}
