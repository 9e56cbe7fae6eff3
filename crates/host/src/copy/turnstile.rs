//! Lets a few threads through at a time.

use crossbeam_channel::{Receiver, Sender, bounded};

pub(super) struct Turnstile {
    enter: Sender<()>,
    leave: Receiver<()>,
}

impl Turnstile {
    pub fn new(at_once: usize) -> Self {
        let (enter, leave) = bounded(at_once);
        Self { enter, leave }
    }

    pub fn pass<T>(&self, work: impl FnOnce() -> T) -> T {
        self.enter.send(()).expect("both ends are held here");
        let outcome = work();
        self.leave.recv().expect("both ends are held here");
        outcome
    }
}
