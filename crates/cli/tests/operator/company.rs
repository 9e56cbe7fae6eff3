//! Keeps the tests that allow no refusal apart from the rest.
//!
//! Dozens of fleets that start, compile and sync at once stall each other's hosts for half a second and more. To a
//! session that is a fault, and a client may then rightly be refused.

use std::sync::{Condvar, Mutex};

#[derive(Clone, Copy, PartialEq)]
pub enum Company {
    Any,
    Quiet,
}

/// One for each fleet that is running. They are all the same.
static RUNNING: Mutex<Vec<Company>> = Mutex::new(Vec::new());
static CHANGED: Condvar = Condvar::new();

pub struct Place(());

impl Company {
    /// Waits until no fleet of the other kind is running.
    pub fn join(self) -> Place {
        let has_others = |running: &mut Vec<Self>| running.iter().any(|&it| it != self);
        CHANGED.wait_while(RUNNING.lock().unwrap(), has_others).unwrap().push(self);
        Place(())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        RUNNING.lock().unwrap().pop();
        CHANGED.notify_all();
    }
}
