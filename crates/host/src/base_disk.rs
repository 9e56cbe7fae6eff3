//! Watches the disk that holds bases and bundles, so that sessions leave it when it is full or failing, and so that
//! a base which has rotted or been deleted is replaced before it is needed.

use std::time::{Duration, Instant};

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use statite_protocol::{Position, SessionId};
use statite_store::Bases;
use statite_sys::{Slices, prefer};

use crate::mail::{Mail, Mailbox};
use crate::threads::Spawner;

const INTERVAL: Duration = Duration::from_millis(500);
/// A base is checked once it has waited a second for each MiB, and at least this long. Most are replaced sooner.
const CHECK_AFTER: Duration = Duration::from_secs(5);

/// The watching ends when this is dropped.
pub(crate) struct BaseDiskWatcher {
    _stop: Sender<()>,
}

impl BaseDiskWatcher {
    /// It looks once before it returns, so a host that starts on a full disk accepts no session.
    pub fn start(bases: Bases, mailbox: Mailbox, spawner: &Spawner) -> Self {
        let ((stop, stopped), mut was_unfit) = (bounded(0), false);
        let mut scrubber =
            Scrubber { bases: bases.clone(), mailbox: mailbox.clone(), next: None, due: Instant::now() };
        let mut look = move || {
            let problem = bases.unfitness(was_unfit);
            if std::mem::replace(&mut was_unfit, problem.is_some()) == problem.is_some() {
                return;
            }
            match problem {
                Some(error) => {
                    tracing::error!(%error, "the bases' disk is full or failing; sessions will leave this host")
                }
                None => tracing::info!("bases can be stored again"),
            }
            mailbox.post(Mail::BaseDiskUnfit(was_unfit));
        };
        look();
        spawner.spawn("base-disk", move || {
            prefer(Slices::Long);
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                look();
                scrubber.report_missing();
                scrubber.step();
            }
        });
        Self { _stop: stop }
    }
}

/// Goes round the bases, one at a time.
struct Scrubber {
    bases: Bases,
    mailbox: Mailbox,
    next: Option<(SessionId, Position)>,
    due: Instant,
}

impl Scrubber {
    /// A member lets go of a base before it deletes it. So one that it held before a listing and after it should be there.
    fn report_missing(&self) -> Option<()> {
        let mut missing = self.held()?;
        // A disk that has died lists nothing, and nothing can be rebuilt from it.
        let listed = self.bases.list().or_else(|_| self.bases.list()).unwrap_or_default();
        missing.retain(|base| !listed.contains(base));
        if !missing.is_empty() {
            for (session, base) in self.held()?.into_iter().filter(|base| missing.contains(base)) {
                tracing::error!(%session, %base, "a base is missing; it will be replaced");
                self.mailbox.post(Mail::BaseDamaged(session, base));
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
            self.mailbox.post(Mail::BaseDamaged(session, base));
        }
        let all = self.bases.list().unwrap_or_default();
        let next = all.iter().find(|&&base| Some(base) > last).or(all.first()).copied();
        let size = next.and_then(|(session, base)| self.bases.size(session, base).ok()).unwrap_or(0);
        (self.next, self.due) = (next, Instant::now() + CHECK_AFTER.max(Duration::from_secs(size >> 20)));
    }
}
