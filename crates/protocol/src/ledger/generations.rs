//! Which recovery each effect was made after. That is part of its key.
//!
//! A recovery from old disks numbers its effects as the history that it lost did. Its generation is drawn at random, so
//! their keys still differ. An effect that is in both histories has the same key in both.

use serde::{Deserialize, Serialize};

use crate::{Seq, Term};

/// Each generation with its first effect, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generations(Vec<(Seq, Term)>);

impl Generations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Zero for an effect from before its session's first recovery.
    pub fn of(&self, effect: Seq) -> Term {
        self.0.iter().rfind(|&&(first, _)| first <= effect).map_or(Term(0), |&(_, generation)| generation)
    }

    /// Effects up to `told` are never sent again, so theirs are forgotten.
    pub fn begin(&mut self, generation: Term, first: Seq, told: Seq) {
        self.0.retain(|&(earlier, _)| earlier < first);
        self.0.push((first, generation));
        self.0.drain(..self.0.iter().rposition(|&(first, _)| first <= told.next()).unwrap_or(0));
        self.0.drain(..self.0.iter().take_while(|&&(_, generation)| generation == Term(0)).count());
    }
}
