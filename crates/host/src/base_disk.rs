//! Watches the disk that holds bases and bundles, so that sessions leave it when it is full or failing.

use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use statite_store::Bases;

use crate::mail::{Mail, Mailbox};
use crate::threads::Spawner;

const INTERVAL: Duration = Duration::from_millis(500);

/// The watching ends when this is dropped.
pub(crate) struct BaseDiskWatcher {
    _stop: Sender<()>,
}

impl BaseDiskWatcher {
    /// It looks once before it returns, so a host that starts on a full disk accepts no session.
    pub fn start(bases: Bases, mailbox: Mailbox, spawner: &Spawner) -> Self {
        let ((stop, stopped), mut was_unfit) = (bounded(0), false);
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
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                look();
            }
        });
        Self { _stop: stop }
    }
}
