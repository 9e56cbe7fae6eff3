//! Cuts a base (a snapshot) from a copy that keeps running. The caller's thread copies the memory. The copy
//! only begins and finishes the cut, each between two of its jobs.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};
use statite_membrane::Image;
use statite_protocol::wire;
use statite_transfer::Base;

use super::work::{CutProgress, Work};

const POLL_EVERY: Duration = Duration::from_millis(20);

/// What a cut needs of a copy.
pub(super) trait CutSource: Send + Sync {
    fn submit(self: Arc<Self>, job: Work);
    /// Whether it is waiting for another host's state.
    fn is_fetching(&self) -> bool;

    fn state_bytes(&self) -> u64;
}

#[derive(Clone)]
pub(crate) struct Cutter(pub(super) Weak<dyn CutSource>);

impl Cutter {
    pub fn size(&self) -> u64 {
        self.0.upgrade().map_or(0, |copy| copy.state_bytes())
    }

    pub fn cut(&self, spare: Option<Image>) -> Result<Base, String> {
        let mut cut = self.ask(Work::BeginCut)?;
        if let Some(spare) = spare {
            cut.overwrite(spare);
        }
        loop {
            cut.copy().map_err(|error| error.to_string())?;
            match self.ask(|reply| Work::FinishCut(cut, reply))? {
                CutProgress::Again(unfinished) => cut = unfinished,
                CutProgress::Replaced => return Err("the copy delta-synced while it was being cut".into()),
                CutProgress::Failed => return Err("a turn has failed on this copy; ask another host".into()),
                CutProgress::Done(base_metadata, image) => {
                    return Ok(Base {
                        position: base_metadata.position,
                        ledger: wire::encode(&base_metadata),
                        image,
                    });
                }
            }
        }
    }

    fn ask<T>(&self, job: impl FnOnce(Sender<T>) -> Work) -> Result<T, String> {
        let (reply, answer) = crossbeam_channel::bounded(1);
        let copy = self.0.upgrade().ok_or("the copy was discarded")?;
        copy.clone().submit(job(reply));
        // A cut must not wait for a copy that is fetching: the transfer manager runs only a few cuts at a time,
        // and the donor may itself be waiting for one of them, which would deadlock.
        while !copy.is_fetching() {
            match answer.recv_timeout(POLL_EVERY) {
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
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::thread;

    use super::*;

    /// A copy that never runs its jobs.
    struct Stuck {
        jobs: Sender<Work>,
        fetching: AtomicBool,
    }

    impl CutSource for Stuck {
        fn submit(self: Arc<Self>, job: Work) {
            self.jobs.send(job).unwrap();
        }

        fn is_fetching(&self) -> bool {
            self.fetching.load(Ordering::Relaxed)
        }

        fn state_bytes(&self) -> u64 {
            0
        }
    }

    /// Otherwise two hosts that delta-sync from each other can fill each other's slots for cuts, and deadlock.
    #[test]
    fn a_cut_that_is_queued_behind_a_delta_sync_gives_up() {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let copy = Arc::new(Stuck { jobs, fetching: false.into() });
        let cutter = Cutter(Arc::<Stuck>::downgrade(&copy));
        let (report, outcome) = crossbeam_channel::bounded(1);
        thread::spawn(move || report.send(cutter.cut(None).map(drop)));

        let _unanswered = queue.recv().unwrap();
        copy.fetching.store(true, Ordering::Relaxed);
        let outcome = outcome.recv_timeout(Duration::from_secs(30)).expect("the cut still holds its slot");
        assert!(outcome.unwrap_err().contains("waiting for state"));
    }
}
