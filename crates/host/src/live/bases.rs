//! The bases on this host's disk, and the one that each session has on its way there.
//!
//! The node waits for one base at a time. One that it has stopped waiting for is never reported,
//! and is deleted if it arrives all the same.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_channel::{Receiver, bounded};
use statite_client::operator::Happening;
use statite_courier::{Fetched, Transfer};
use statite_protocol::{HostId, Position, SessionId, Stored};
use statite_sys::{Slices, prefer};

use crate::context::Context;
use crate::copy::Cutter;
use crate::mail::Mail;
use crate::threads::Worker;

/// How an errand ended: with a base on disk, or with none.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub session: SessionId,
    pub base: Option<Position>,
    errand: u64,
}

pub(super) struct Shelf {
    context: Arc<Context>,
    sessions: HashMap<SessionId, Holdings>,
    errands: u64,
    /// Deletes bases and starts errands, in order, so that no deletion hits a later base of the same name.
    keeper: Worker,
    /// Saves one base at a time, since each takes a second copy of its state.
    saver: Worker,
}

#[derive(Default)]
struct Holdings {
    /// Those that the node knows of.
    known: BTreeSet<Position>,
    /// To be deleted once no errand could be bringing one of the same name.
    unwanted: BTreeSet<Position>,
    errand: Option<(u64, Errand)>,
}

enum Errand {
    Save,
    /// Dropping the transfer cancels it.
    Fetch {
        donor: HostId,
        transfer: Arc<OnceLock<Transfer>>,
        delivery: Option<Receiver<Fetched>>,
    },
}

impl Shelf {
    pub fn new(context: &Arc<Context>, stored: &[Stored]) -> Self {
        let holdings = |stored: &Stored| match stored {
            Stored::Member { session, bases, .. } => {
                Some((*session, Holdings { known: bases.iter().copied().collect(), ..Holdings::default() }))
            }
            Stored::Retired { .. } => None,
        };
        Self {
            context: context.clone(),
            sessions: stored.iter().filter_map(holdings).collect(),
            errands: 0,
            keeper: Worker::new("keeper", &context.spawner),
            saver: Worker::new("saver", &context.spawner),
        }
    }

    pub fn fetch(&mut self, session: SessionId, donor: HostId, within: Duration) {
        if let Some(Errand::Fetch { donor: present, transfer, .. }) = errand(&mut self.sessions, session)
            && *present == donor
        {
            let transfer = transfer.clone();
            return self.keeper.run(move || transfer.get().into_iter().for_each(|it| it.hurry(within)));
        }
        let (transfer, (deliver, delivery)) = (Arc::<OnceLock<_>>::default(), bounded(1));
        let failure = self
            .begin(session, Errand::Fetch { donor, transfer: transfer.clone(), delivery: Some(delivery) });
        let context = self.context.clone();
        let done = move |outcome: Result<Fetched, _>| {
            let fetched =
                outcome.inspect_err(|error| tracing::info!(%session, %donor, %error, "fetched no base"));
            let base = fetched.as_ref().ok().map(|fetched| fetched.position);
            context.mailbox.post(Mail::Base(Arrival { base, ..failure }));
            if let Ok(fetched) = fetched {
                context.explain(session, Happening::Fetched { donor });
                let _ = deliver.send(fetched);
            }
        };
        let context = self.context.clone();
        self.keeper.run(move || match context.courier.fetch_base(session, donor, within, done) {
            Ok(started) => _ = transfer.set(started),
            Err(error) => {
                tracing::warn!(%session, %error, "cannot start fetching a base");
                context.mailbox.post(Mail::Base(failure));
            }
        });
    }

    /// Marks the base that is being fetched as one that its session cannot do without.
    pub fn insist(&mut self, session: SessionId) {
        if let Some(Errand::Fetch { transfer, .. }) = errand(&mut self.sessions, session) {
            let transfer = transfer.clone();
            self.keeper.run(move || transfer.get().into_iter().for_each(Transfer::insist));
        }
    }

    /// Has the base that is being fetched delivered in memory too, for building a copy from.
    pub fn watch_fetch(&mut self, session: SessionId) -> Receiver<Fetched> {
        let Some(Errand::Fetch { transfer, delivery, .. }) = errand(&mut self.sessions, session) else {
            return bounded(0).1;
        };
        let transfer = transfer.clone();
        self.keeper.run(move || transfer.get().into_iter().for_each(Transfer::keep));
        // Were a handle kept here, the live thread could be the one to free the base.
        delivery.take().unwrap_or_else(|| bounded(0).1)
    }

    pub fn save(&mut self, session: SessionId, cutter: Cutter) {
        let (context, failure) = (self.context.clone(), self.begin(session, Errand::Save));
        let (swept, sweeping) = bounded::<()>(0);
        self.keeper.run(|| drop(swept));
        self.saver.run(move || {
            prefer(Slices::Long);
            let _ = sweeping.recv();
            let saved = cutter.cut(None).and_then(|base| {
                base.save(session, &context.bases).map(|()| base.position).map_err(|error| error.to_string())
            });
            let base = saved.inspect_err(|error| tracing::info!(%session, error, "saved no base")).ok();
            context.mailbox.post(Mail::Base(Arrival { base, ..failure }));
        });
    }

    /// The node gives a save up with the copy that it is cut from.
    pub fn copy_dropped(&mut self, session: SessionId) {
        self.update(session, |held| held.errand.take_if(|(_, errand)| matches!(errand, Errand::Save)));
    }

    /// Whether the node is waiting for this.
    pub fn accept(&mut self, arrival: Arrival) -> bool {
        self.update(arrival.session, |held| {
            let awaited = held.errand.take_if(|(number, _)| *number == arrival.errand).is_some();
            if awaited { &mut held.known } else { &mut held.unwanted }.extend(arrival.base);
            awaited
        })
    }

    /// Takes charge of a base that an operator uploaded.
    pub fn adopt(&mut self, session: SessionId, base: Position) {
        self.update(session, |held| held.known.insert(base));
    }

    pub fn drop_base(&mut self, session: SessionId, base: Position) {
        self.update(session, |held| (held.known.remove(&base), held.unwanted.insert(base)));
    }

    pub fn forget(&mut self, session: SessionId) {
        self.update(session, |held| {
            held.errand = None;
            held.unwanted.append(&mut held.known);
        });
    }

    /// Replaces the session's errand, and returns the arrival that would say that it failed.
    fn begin(&mut self, session: SessionId, errand: Errand) -> Arrival {
        self.errands += 1;
        self.sessions.entry(session).or_default().errand = Some((self.errands, errand));
        Arrival { session, base: None, errand: self.errands }
    }

    /// Changes a session's holdings, and then deletes what it can.
    fn update<T>(&mut self, session: SessionId, change: impl FnOnce(&mut Holdings) -> T) -> T {
        let held = self.sessions.entry(session).or_default();
        let result = change(held);
        if held.errand.is_none() {
            for &base in std::mem::take(&mut held.unwanted).difference(&held.known) {
                let bases = self.context.bases.clone();
                self.keeper.run(move || {
                    let removed = bases.remove(session, base);
                    removed.unwrap_or_else(
                        |error| tracing::warn!(%session, %base, %error, "cannot delete a base"),
                    );
                });
            }
            if held.known.is_empty() {
                self.sessions.remove(&session);
            }
        }
        result
    }
}

fn errand(sessions: &mut HashMap<SessionId, Holdings>, session: SessionId) -> Option<&mut Errand> {
    sessions.get_mut(&session)?.errand.as_mut().map(|(_, errand)| errand)
}
