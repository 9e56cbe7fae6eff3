//! A client on a thread of its own, behind a blocking handle.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use statite_net::{Credential, Waker};
use statite_protocol::wire::Refusal;
use statite_protocol::{Client, ClientEvent, LiveInput, OfferError, Seal, Seq, Time};

use crate::Cluster;
use crate::attachment::Attachment;
use crate::transport::{OpenError, Options, OtherGrant, Renewer};

/// One client of one session. It follows the session from host to host by itself.
///
/// Every method takes `&self`, so one thread can send while another takes events. Keep taking them: a session
/// pushes back on a client that does not take its outputs.
pub struct Session {
    shared: Arc<Shared>,
    waker: Waker,
    renewer: Renewer,
    origin: Instant,
    thread: Option<JoinHandle<()>>,
}

/// A refusal as an error.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("refused because {}; inputs are known to be saved through number {}", .0.reason, .0.saved_through)]
pub struct Refused(pub Refusal);

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    client: Client,
    rejection: Option<String>,
    closing: bool,
    /// The client's deadline, if the thread is sleeping for no longer than the rest of a batch.
    wakes_soon_for: Option<Time>,
}

impl Session {
    /// Returns at once, and inputs can be sent at once. Opening never creates a session: one that does
    /// not exist, like one that cannot be reached, shows as [`ClientEvent::Refused`] within two seconds.
    ///
    /// Only if `cluster` lacks the token's site or cell does it wait, for up to 1.5 s, to get a newer version from a host.
    pub fn open(cluster: &Cluster, token: Credential, options: Options) -> Result<Self, OpenError> {
        let batch_interval = options.settings.batch_interval;
        let (attachment, client) = Attachment::open(cluster, token, options)?;
        let state = Mutex::new(State { client, rejection: None, closing: false, wakes_soon_for: None });
        let (shared, waker) = (
            Arc::new(Shared { state, changed: Condvar::new() }),
            attachment.transport.lock().endpoint.waker(),
        );
        let (theirs, renewer) = (shared.clone(), attachment.transport.lock().renewer.clone());
        let origin = attachment.origin;
        let thread = thread::Builder::new()
            .name("statite-client".into())
            .spawn(move || run(attachment, &theirs, batch_interval));
        Ok(Self { shared, waker, renewer, origin, thread: Some(thread.map_err(OpenError::Thread)?) })
    }

    /// Numbers an input and keeps it until it is acknowledged. Blocks while too many are kept.
    ///
    /// A client that joins afresh can number nothing until it is served, so this blocks until then, or until it is refused.
    /// The input is then not kept. If that refusal can reopen, send it again after [`ClientEvent::Reopened`].
    pub fn send(&self, payload: impl Into<Bytes>) -> Result<Seq, OfferError> {
        let (payload, mut state) = (payload.into(), self.shared.state.lock());
        loop {
            match state.client.offer(payload.clone()) {
                Err(OfferError::Full) => match state.client.refusal().filter(|_| state.client.is_afresh()) {
                    Some(refusal) => return Err(OfferError::Refused(refusal.clone())),
                    None => self.shared.changed.wait(&mut state),
                },
                offered => {
                    let must_wake = state.wakes_soon_for.is_none_or(|it| state.client.deadline() < it);
                    drop(state);
                    if must_wake {
                        self.waker.wake();
                    }
                    return offered;
                }
            }
        }
    }

    /// Queues an input that is dropped if it cannot be sent in time. It never blocks, and never delays [`send`](Self::send)'s.
    /// Returns a ticket, which [`ClientEvent::LiveSent`] or [`ClientEvent::LiveDropped`] will name.
    pub fn send_live(&self, input: LiveInput) -> Result<u64, OfferError> {
        let ticket = self.shared.state.lock().client.offer_live(Time::at(self.origin.elapsed()), input);
        self.waker.wake();
        ticket
    }

    /// Blocks until inputs up to `number` can no longer be lost, or the session is refused.
    /// After a refusal that can reopen they are still kept, and this can be called again.
    pub fn wait_until_saved(&self, number: Seq) -> Result<(), Refused> {
        let mut state = self.shared.state.lock();
        while state.client.acknowledged() < number {
            if let Some(refusal) = state.client.refusal() {
                return Err(Refused(refusal.clone()));
            }
            self.shared.changed.wait(&mut state);
        }
        Ok(())
    }

    /// Blocks for the next event. There is none after a refusal that cannot reopen.
    pub fn next_event(&self) -> Option<ClientEvent> {
        self.next_event_by(None)
    }

    /// As `next_event`, but also gives `None` once `timeout` has passed.
    pub fn next_event_within(&self, timeout: Duration) -> Option<ClientEvent> {
        self.next_event_by(Instant::now().checked_add(timeout))
    }

    fn next_event_by(&self, deadline: Option<Instant>) -> Option<ClientEvent> {
        let mut state = self.shared.state.lock();
        loop {
            let event = state.client.next_event();
            if event.is_some() || state.client.refusal().is_some_and(|refusal| !refusal.can_reopen()) {
                return event;
            }
            match deadline {
                Some(deadline) if Instant::now() >= deadline => return None,
                Some(deadline) => drop(self.shared.changed.wait_until(&mut state, deadline)),
                None => self.shared.changed.wait(&mut state),
            }
        }
    }

    /// Lets the session forget outputs up to `through`. Needed only without `confirm_on_delivery`.
    pub fn confirm(&self, through: Seq) {
        self.shared.state.lock().client.confirm(through);
    }

    /// Switches to another token for the same client, on the connections that are open. It also ends a refusal that
    /// was due to the old one's expiry.
    pub fn renew(&self, token: Credential) -> Result<(), OtherGrant> {
        self.renewer.renew(token)
    }

    /// This client's latest proof of service. Keep it for the next process's [`ClientSettings::seal`](crate::ClientSettings::seal).
    pub fn seal(&self) -> Option<Seal> {
        self.shared.state.lock().client.seal()
    }

    /// The refusal that is in force, if any.
    pub fn refusal(&self) -> Option<Refusal> {
        self.shared.state.lock().client.refusal().cloned()
    }

    /// Why hosts reject the token, if they do. The refusal then says only that none is reachable.
    pub fn rejection(&self) -> Option<String> {
        self.shared.state.lock().rejection.clone()
    }
}

/// Inputs that are not yet acknowledged may or may not have been saved.
impl Drop for Session {
    fn drop(&mut self) {
        self.shared.state.lock().closing = true;
        self.waker.wake();
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

fn run(mut attachment: Attachment, shared: &Shared, batch_interval: Duration) {
    loop {
        let mut state = shared.state.lock();
        attachment.receive(&mut state.client, |_, _| ());
        attachment.flush(&mut state.client);
        state.rejection.clone_from(&attachment.rejection);
        if state.closing {
            return;
        }
        let deadline = attachment.deadline(&state.client);
        state.wakes_soon_for = (deadline <= Instant::now() + batch_interval).then(|| state.client.deadline());
        drop(state);
        shared.changed.notify_all();
        attachment.transport.lock().endpoint.wait(Some(deadline));
    }
}
