//! Cuts a base (a snapshot) from a copy that keeps running. The caller's thread copies the memory. The copy
//! only begins and finishes the cut, each between two of its jobs.
//!
//! A host saves one base at a time and sends only a few, so a cut does not wait out a long turn. It fails, and leaves
//! the copy to take a whole image when the turn ends, which the next attempt collects. Otherwise an app whose turns
//! are all long could never be cut.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::{RecvTimeoutError, Sender};
use parking_lot::Mutex;
use statite_membrane::{Cut, Image, Lines};
use statite_protocol::{BaseMetadata, wire};
use statite_transfer::Base;

use super::work::{CutProgress, Work};

const POLL_EVERY: Duration = Duration::from_millis(20);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Whoever wanted a late cut asks again well within this.
const KEPT_FOR: Duration = Duration::from_secs(10);
const IS_BUSY: &str = "the copy is in a long turn";

/// The cut that a copy takes by itself, once the job that kept another waiting has ended.
#[derive(Default)]
pub(super) struct LateCut {
    is_queued: AtomicBool,
    taken: Mutex<Option<(Base, Instant)>>,
}

impl LateCut {
    pub fn keep(&self, state: Option<(&BaseMetadata, Image)>) {
        *self.taken.lock() = state.map(|(base_metadata, image)| (base(base_metadata, image), Instant::now()));
        self.is_queued.store(false, Ordering::Relaxed);
    }

    pub fn expire(&self) {
        self.taken.lock().take_if(|(_, at)| at.elapsed() > KEPT_FOR);
    }

    pub fn take(&self) -> Option<Base> {
        self.expire();
        self.taken.lock().take().map(|(base, _)| base)
    }
}

fn base(base_metadata: &BaseMetadata, image: Image) -> Base {
    Base { position: base_metadata.position, ledger: wire::encode(base_metadata), image }
}

/// What a cut needs of a copy.
pub(super) trait CutSource: Send + Sync {
    fn submit(self: Arc<Self>, job: Work);
    /// Whether it is waiting for another host's state.
    fn is_fetching(&self) -> bool;

    fn state_bytes(&self) -> u64;

    fn late_cut(&self) -> &LateCut;
}

#[derive(Clone)]
pub(crate) struct Cutter(pub(super) Weak<dyn CutSource>);

impl Cutter {
    pub fn size(&self) -> u64 {
        self.0.upgrade().map_or(0, |copy| copy.state_bytes())
    }

    pub fn cut(&self) -> Result<Base, String> {
        if let Some(base) = self.0.upgrade().and_then(|copy| copy.late_cut().take()) {
            return Ok(base);
        }
        self.complete(self.ask(Work::BeginCut)?).map(|(base, _)| base)
    }

    pub fn cut_again(&self, earlier: Image) -> Result<(Base, Lines), String> {
        let mut cut = self.ask(Work::BeginCut)?;
        cut.update(earlier);
        self.complete(cut).map(|(base, lines)| (base, lines.expect("an update notes its lines")))
    }

    fn complete(&self, mut cut: Cut) -> Result<(Base, Option<Lines>), String> {
        loop {
            cut.copy().map_err(|error| error.to_string())?;
            match self.ask(|reply| Work::FinishCut(cut, reply))? {
                CutProgress::Again(unfinished) => cut = unfinished,
                CutProgress::Replaced => return Err("the copy delta-synced while it was being cut".into()),
                CutProgress::Failed => return Err("a turn has failed on this copy; ask another host".into()),
                CutProgress::Done(base_metadata, image, lines) => {
                    return Ok((base(&base_metadata, image), lines));
                }
            }
        }
    }

    fn ask<T>(&self, job: impl FnOnce(Sender<T>) -> Work) -> Result<T, String> {
        let (reply, answer) = crossbeam_channel::bounded(1);
        let copy = self.0.upgrade().ok_or("the copy was discarded")?;
        if copy.late_cut().is_queued.load(Ordering::Relaxed) {
            return Err(IS_BUSY.into());
        }
        copy.clone().submit(job(reply));
        let asked_at = Instant::now();
        // A cut must not wait for a copy that is fetching: the transfer manager runs only a few cuts at a time,
        // and the donor may itself be waiting for one of them, which would deadlock.
        while !copy.is_fetching() {
            match answer.recv_timeout(POLL_EVERY) {
                Ok(answer) => return Ok(answer),
                Err(RecvTimeoutError::Disconnected) => return Err("the copy was discarded".into()),
                Err(RecvTimeoutError::Timeout) if asked_at.elapsed() < LONGEST_WAIT => {}
                Err(RecvTimeoutError::Timeout) => {
                    if !copy.late_cut().is_queued.swap(true, Ordering::Relaxed) {
                        copy.submit(Work::LateCut);
                    }
                    return Err(IS_BUSY.into());
                }
            }
        }
        Err("the copy is itself waiting for state".into())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// A copy that never runs its jobs.
    struct Stuck {
        jobs: Sender<Work>,
        fetching: AtomicBool,
        late_cut: LateCut,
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

        fn late_cut(&self) -> &LateCut {
            &self.late_cut
        }
    }

    /// Otherwise two hosts that delta-sync from each other can fill each other's slots for cuts, and deadlock.
    #[test]
    fn a_cut_that_is_queued_behind_a_delta_sync_gives_up() {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let copy = Arc::new(Stuck { jobs, fetching: false.into(), late_cut: LateCut::default() });
        let cutter = Cutter(Arc::<Stuck>::downgrade(&copy));
        let (report, outcome) = crossbeam_channel::bounded(1);
        thread::spawn(move || report.send(cutter.cut().map(drop)));

        let _unanswered = queue.recv().unwrap();
        copy.fetching.store(true, Ordering::Relaxed);
        let outcome = outcome.recv_timeout(Duration::from_secs(30)).expect("the cut still holds its slot");
        assert!(outcome.unwrap_err().contains("waiting for state"));
    }

    #[test]
    fn a_cut_gives_up_on_a_long_turn_and_the_next_gets_the_state_after_it() {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let copy = Arc::new(Stuck { jobs, fetching: false.into(), late_cut: LateCut::default() });
        let cutter = Cutter(Arc::<Stuck>::downgrade(&copy));
        (0..3).for_each(|_| assert_eq!(cutter.cut().unwrap_err(), IS_BUSY));
        assert!(matches!(Vec::from_iter(queue.try_iter())[..], [Work::BeginCut(_), Work::LateCut]));

        copy.late_cut.keep(Some((&BaseMetadata::default(), Image::blank(vec![7], 0).unwrap())));
        assert_eq!(cutter.cut().unwrap().image.header(), [7]);
    }
}
