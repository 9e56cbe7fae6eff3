//! A missing or truncated record fails the run.

use crate::Event;
use crate::violation::{Check, require};

#[derive(Default)]
pub(super) struct Complete {
    offered: u64,
    ended: bool,
}

impl Complete {
    pub fn observe(&mut self, event: &Event) -> Check {
        match *event {
            Event::Offered { input, .. } => {
                self.offered += 1;
                require!(!self.ended, "input {input} was offered after the record's end");
            }
            Event::End { inputs_due } => {
                self.ended = true;
                let offered = self.offered;
                require!(
                    offered <= inputs_due,
                    "{offered} inputs were offered, but only {inputs_due} were due"
                );
            }
            _ => {}
        }
        Ok(())
    }

    pub fn ended(&self) -> bool {
        self.ended
    }

    pub fn finish(&self) -> Check {
        require!(self.ended, "the record stops without an end, after {} inputs", self.offered);
        require!(self.offered > 0, "the record has no input");
        Ok(())
    }
}
