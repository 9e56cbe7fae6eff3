//! Which suspensions ended with their events dropped, so that any source can answer an operator who asks again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Position;

const REMEMBERED: usize = 32;

/// The positions of the latest, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GivenUp(VecDeque<Position>);

impl GivenUp {
    pub(super) fn add(&mut self, suspension: Position) {
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED - 1));
        self.0.push_back(suspension);
    }

    /// `None` if it may have been forgotten.
    pub fn contains(&self, suspension: Position) -> Option<bool> {
        let may_be_forgotten = self.0.len() == REMEMBERED && suspension.index < self.0[0].index;
        (!may_be_forgotten).then(|| self.0.contains(&suspension))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn a_drop_that_has_been_forgotten_is_not_denied() {
        let mut given_up = GivenUp::default();
        (1..=40).for_each(|number| given_up.add(at(1, 2 * number)));
        let answers = [2, 18, 19, 80].map(|index| given_up.contains(at(1, index)));
        assert_eq!(answers, [None, Some(true), Some(false), Some(true)]);
    }
}
