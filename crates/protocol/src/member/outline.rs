//! Which positions a log contains, as far as its outline shows. No entry has to be read for that.

use crate::{Index, Position, StoredLog};

/// Whether a log contains a position. This alone decides if a copy or a base is valid.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    Holds,
    NotYet,
    Never,
}

impl StoredLog {
    pub(crate) fn after(start: Position) -> Self {
        Self { start, term_starts: Vec::new(), last: start.index }
    }

    pub fn end(&self) -> Position {
        Position { term: self.term_starts.last().unwrap_or(&self.start).term, index: self.last }
    }

    pub(crate) fn position(&self, index: Index) -> Option<Position> {
        let earlier = self.term_starts.partition_point(|first| first.index <= index);
        let term = self.term_starts[..earlier].last().unwrap_or(&self.start).term;
        (self.start.index..=self.last).contains(&index).then_some(Position { term, index })
    }

    /// Those of these positions that the log does not hold.
    pub(crate) fn lacking(&self, positions: &[Position]) -> Vec<Position> {
        positions.iter().copied().filter(|&it| self.judge(it) != Verdict::Holds).collect()
    }

    pub(crate) fn judge(&self, position: Position) -> Verdict {
        if self.position(position.index) == Some(position) {
            Verdict::Holds
        } else if position.index > self.last && position.term >= self.end().term {
            Verdict::NotYet
        } else {
            Verdict::Never
        }
    }
}
