//! Promise 3: an application gets outputs 1, 2, 3 and so on, with no gap or repeat.

use statite_protocol::Seq;

use crate::violation::{Check, require};

#[derive(Default)]
pub(super) struct Order {
    last: Seq,
}

impl Order {
    pub fn count(&self) -> u64 {
        self.last.0
    }

    pub fn delivered(&mut self, output: Seq) -> Check {
        let last = std::mem::replace(&mut self.last, output);
        require!(output == last.next(), "output {output} was delivered after output {last}");
        Ok(())
    }
}
