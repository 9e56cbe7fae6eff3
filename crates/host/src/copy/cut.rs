//! Cutting a base from a copy that keeps running. The caller's thread does the copying, and the
//! copy only looks in between two orders.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};
use statite_courier::Base;
use statite_membrane::{Cut, Image};
use statite_protocol::{Bookmark, wire};

use super::{Job, Shared};

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(crate) enum Progress {
    Done(Bookmark, Image),
    Again(Cut),
}

#[derive(Clone)]
pub(crate) struct Cutter(pub(super) Weak<Shared>);

impl Cutter {
    pub fn cut(&self) -> Result<Base, String> {
        let mut cut = self.ask(Job::BeginCut)?;
        loop {
            cut.copy().map_err(|error| error.to_string())?;
            match self.ask(|reply| Job::FinishCut(cut, reply))? {
                Progress::Again(unfinished) => cut = unfinished,
                Progress::Done(bookmark, image) => {
                    return Ok(Base { position: bookmark.position, ledger: wire::encode(&bookmark), image });
                }
            }
        }
    }

    fn ask<T>(&self, job: impl FnOnce(Sender<T>) -> Job) -> Result<T, String> {
        let (reply, answer) = crossbeam_channel::bounded(1);
        let copy = self.0.upgrade().ok_or("the copy was discarded")?;
        copy.give(job(reply));
        copy.context.pools.rouse();
        // A cut must not wait for a copy that is fetching: the courier takes only a few cuts at a
        // time, and the host being fetched from may be waiting for one of them.
        while !copy.fetching.load(Ordering::Relaxed) {
            match answer.recv_timeout(LOOK_EVERY) {
                Ok(answer) => return Ok(answer),
                Err(RecvTimeoutError::Disconnected) => return Err("the copy was discarded".into()),
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
        Err("the copy is itself waiting for state".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_that_is_queued_behind_a_leap_gives_up() {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let cutter = Cutter { jobs, fetching: Arc::default() };
        std::thread::scope(|scope| {
            let cutting = scope.spawn(|| cutter.cut().map(drop));
            let _unanswered = queue.recv().unwrap();
            cutter.fetching.store(true, Ordering::Relaxed);
            assert!(cutting.join().unwrap().unwrap_err().contains("waiting for state"));
        });
    }
}
