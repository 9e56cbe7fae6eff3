//! A numbered stream, with the log index at which each item was produced.

use std::collections::VecDeque;

use statite_protocol::{Index, Seq};

#[derive(Debug)]
pub struct Stream<T> {
    forgotten: u64,
    items: VecDeque<(Index, T)>,
}

impl<T> Default for Stream<T> {
    fn default() -> Self {
        Self { forgotten: 0, items: VecDeque::new() }
    }
}

impl<T> Stream<T> {
    pub fn last(&self) -> Seq {
        Seq(self.forgotten + self.items.len() as u64)
    }

    pub fn get(&self, number: Seq) -> Option<&T> {
        self.item(number).map(|(_, item)| item)
    }

    /// The log index that whoever has seen this item depends on.
    pub fn index_of(&self, number: Seq) -> Index {
        self.item(number).map_or(Index(0), |(index, _)| *index)
    }

    fn item(&self, number: Seq) -> Option<&(Index, T)> {
        self.items.get(number.0.checked_sub(self.forgotten + 1)? as usize)
    }

    pub fn push(&mut self, index: Index, item: T) {
        self.items.push_back((index, item));
    }

    pub fn truncate(&mut self, last: Seq) {
        self.items.truncate(last.0.saturating_sub(self.forgotten) as usize);
    }

    pub fn forget(&mut self, before: Index) {
        while self.items.pop_front_if(|(index, _)| *index < before).is_some() {
            self.forgotten += 1;
        }
    }
}
