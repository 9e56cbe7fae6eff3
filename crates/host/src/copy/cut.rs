//! Cutting a base from a copy that keeps running. The caller's thread does the copying, and the
//! copy's own only looks in between two orders.

use crossbeam_channel::Sender;
use statite_courier::Base;
use statite_membrane::{Cut, Image};
use statite_protocol::{Bookmark, wire};

use super::Job;

pub(crate) enum Progress {
    Done(Bookmark, Image),
    Again(Cut),
}

#[derive(Clone)]
pub(crate) struct Cutter {
    pub(super) jobs: Sender<Job>,
}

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
        let _ = self.jobs.send(job(reply));
        answer.recv().map_err(|_| "the copy was discarded".into())
    }
}
