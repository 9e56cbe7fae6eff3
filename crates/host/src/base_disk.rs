//! Watches the disk that holds bases and bundles, so that sessions leave it when it is full, failing or hung, and so
//! that a base which has rotted or been deleted is replaced before it is needed.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, TryRecvError, bounded};
use statite_protocol::{DiskReport, HungDisk, Position, SessionId};
use statite_store::{Bases, PendingCalls};
use statite_sys::{Slices, prefer};

use crate::mail::{Mail, Mailbox};

const INTERVAL: Duration = Duration::from_millis(500);
/// A base is checked once it has waited a second for each MiB, and at least this long. Most are replaced sooner.
const CHECK_AFTER: Duration = Duration::from_secs(5);
/// The disk hangs once a call has lasted for this many intervals. They are counted, and the call is not timed, so that a
/// pause of the whole host is not put down to its disk.
const HUNG_AFTER_INTERVALS: u32 = 20;

/// The watching ends when this is dropped.
pub(crate) struct BaseDiskWatcher {
    _stop: Sender<()>,
}

impl BaseDiskWatcher {
    /// It looks once before it returns, so a host that starts on a full disk accepts no session.
    ///
    /// `log_calls` are those to the log's disk that are not the log's own, whose syncs the protocol times.
    pub fn start(bases: Bases, calls: PendingCalls, log_calls: PendingCalls, mailbox: Mailbox) -> Self {
        let (stop, stopped) = bounded(0);
        for (disk, calls) in [(HungDisk::Bases, calls), (HungDisk::Log, log_calls)] {
            watch_for_hangs(disk, calls, OldestCall::default(), mailbox.clone(), stopped.clone());
        }
        let mut scrubber = Scrubber { bases, mailbox, is_unfit: false, next: None, due: Instant::now() };
        scrubber.check_fitness();
        scrubber.repeat(stopped);
        Self { _stop: stop }
    }
}

/// This runs on a thread that never touches the disk.
fn watch_for_hangs(
    disk: HungDisk,
    calls: PendingCalls,
    mut oldest: OldestCall,
    mailbox: Mailbox,
    stopped: Receiver<()>,
) {
    let was_hung = oldest.is_hung();
    oldest.observe(calls.oldest());
    if oldest.is_hung() != was_hung {
        let whose = if disk == HungDisk::Log { "log's" } else { "bases'" };
        if was_hung {
            tracing::info!("the {whose} disk answers again");
        } else {
            tracing::error!("the {whose} disk hangs; sessions will leave this host");
        }
        mailbox.disk(DiskReport::Hung(disk, oldest.is_hung()));
    }
    if stopped.try_recv() == Err(TryRecvError::Empty) {
        statite_sys::after(INTERVAL, move || watch_for_hangs(disk, calls, oldest, mailbox, stopped));
    }
}

#[derive(Default)]
struct OldestCall {
    number: Option<u64>,
    intervals: u32,
}

impl OldestCall {
    fn observe(&mut self, number: Option<u64>) {
        let is_same = number.is_some() && number == self.number;
        (self.number, self.intervals) = (number, if is_same { self.intervals.saturating_add(1) } else { 0 });
    }

    fn is_hung(&self) -> bool {
        self.intervals >= HUNG_AFTER_INTERVALS
    }
}

/// Goes round the bases, one at a time.
struct Scrubber {
    bases: Bases,
    mailbox: Mailbox,
    is_unfit: bool,
    next: Option<(SessionId, Position)>,
    due: Instant,
}

impl Scrubber {
    fn repeat(mut self, stopped: Receiver<()>) {
        statite_sys::spawn_after(INTERVAL, "base-disk", move || {
            if stopped.try_recv() == Err(TryRecvError::Empty) {
                prefer(Slices::Long);
                self.check_fitness();
                self.report_missing();
                self.step();
                self.repeat(stopped);
            }
        });
    }

    fn check_fitness(&mut self) {
        let problem = self.bases.unfitness(self.is_unfit);
        if std::mem::replace(&mut self.is_unfit, problem.is_some()) == problem.is_some() {
            return;
        }
        match problem {
            Some(error) => {
                tracing::error!(%error, "the bases' disk is full or failing; sessions will leave this host")
            }
            None => tracing::info!("bases can be stored again"),
        }
        self.mailbox.disk(DiskReport::BasesUnfit(self.is_unfit));
    }

    /// A member lets go of a base before it deletes it. So one that it held before a listing and after it should be there.
    fn report_missing(&self) -> Option<()> {
        let mut missing = self.held()?;
        // A disk that has died lists nothing, and nothing can be rebuilt from it.
        let listed = self.bases.list().or_else(|_| self.bases.list()).unwrap_or_default();
        missing.retain(|base| !listed.contains(base));
        if !missing.is_empty() {
            for (session, base) in self.held()?.into_iter().filter(|base| missing.contains(base)) {
                tracing::error!(%session, %base, "a base is missing; it will be replaced");
                self.mailbox.disk(DiskReport::BaseDamaged(session, base));
            }
        }
        Some(())
    }

    fn held(&self) -> Option<Vec<(SessionId, Position)>> {
        let (reply, held) = bounded(1);
        self.mailbox.post(Mail::GetHeldBases(reply));
        held.recv_timeout(INTERVAL).ok()
    }

    fn step(&mut self) {
        if Instant::now() < self.due {
            return;
        }
        let last = self.next;
        if let Some((session, base)) = last.filter(|&(session, base)| self.bases.is_damaged(session, base)) {
            tracing::error!(%session, %base, "a base is damaged; it will be replaced");
            self.mailbox.disk(DiskReport::BaseDamaged(session, base));
        }
        let all = self.bases.list().unwrap_or_default();
        let next = all.iter().find(|&&base| Some(base) > last).or(all.first()).copied();
        let size = next.and_then(|(session, base)| self.bases.size(session, base).ok()).unwrap_or(0);
        (self.next, self.due) = (next, Instant::now() + CHECK_AFTER.max(Duration::from_secs(size >> 20)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_hangs_only_while_one_and_the_same_call_lasts() {
        let mut oldest = OldestCall::default();
        let mut hangs_during = |call, looks| {
            (0..looks).for_each(|_| oldest.observe(call));
            oldest.is_hung()
        };
        assert!(!hangs_during(None, 100), "it is idle");
        assert!(!(1..10).any(|call| hangs_during(Some(call), HUNG_AFTER_INTERVALS)), "it is busy");
        assert!(hangs_during(Some(9), 1));
        assert!(!hangs_during(None, 1));
    }
}
