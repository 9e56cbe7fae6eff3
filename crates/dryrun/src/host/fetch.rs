//! Receiving bases and changed pages. A receiver decides nothing: it asks, says that it still waits, and gives up on silence.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::{CopyId, Fetch, HostId, Input, SessionId};
use statite_simhost::Await;
use statite_transfer::donating::{
    HEARTBEAT_INTERVAL, Message, Stripe, TRANSFER_TIMEOUT, ToDonor, ToReceiver, TransferId, Want,
};

use super::Process;
use super::donor::send;
use crate::environment::Environment;
use crate::event::{HostEvent, Payload, Snapshot};

/// Besides the periodic heartbeats, the donor is told each time that this much more has arrived.
const CREDIT_STEP: u64 = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Base(statite_protocol::TransferId),
    DeltaSync(CopyId),
}

pub(super) struct Incoming {
    session: SessionId,
    donor: HostId,
    purpose: Purpose,
    due: Duration,
    vital: bool,
    is_repair: bool,
    received: u64,
    /// The numbers of the striped pieces that have arrived.
    stripes: BTreeSet<u64>,
    heard: Duration,
}

impl Process {
    pub fn is_fetching(&self, session: SessionId) -> bool {
        self.base_fetch(session).is_some()
    }

    fn base_fetch(&self, session: SessionId) -> Option<TransferId> {
        let is_it = |fetch: &Incoming| fetch.session == session && matches!(fetch.purpose, Purpose::Base(_));
        self.fetches.iter().find(|(_, fetch)| is_it(fetch)).map(|(&id, _)| id)
    }

    pub(super) fn fetch_base(
        &mut self,
        env: &mut Environment,
        transfer: statite_protocol::TransferId,
        fetch: Fetch,
    ) {
        self.ask(env, fetch, Purpose::Base(transfer), Payload::default());
    }

    pub(super) fn fetch_pages(
        &mut self,
        env: &mut Environment,
        session: SessionId,
        donor: HostId,
        copy: CopyId,
        turns: u64,
    ) {
        let fetch = Fetch {
            session,
            donor,
            within: Duration::ZERO,
            vital: false,
            is_repair: false,
            stored_from: None,
        };
        self.ask(env, fetch, Purpose::DeltaSync(copy), Payload { receiver_turns: Some(turns), cut: None });
    }

    fn ask(&mut self, env: &mut Environment, fetch: Fetch, purpose: Purpose, payload: Payload) {
        let (Fetch { session, donor, within, vital, is_repair, .. }, now) = (fetch, env.now());
        let id = TransferId(env.random.u64(..));
        env.payloads.insert(id, payload);
        self.fetches.insert(
            id,
            Incoming {
                session,
                donor,
                purpose,
                due: now + within,
                vital,
                is_repair,
                received: 0,
                stripes: BTreeSet::new(),
                heard: now,
            },
        );
        let want =
            if let Purpose::Base(_) = purpose { Want::Base(session) } else { Want::DeltaSync(session) };
        send(env, self.id, donor, Message::Donor(ToDonor::Ask { id, want, within }));
        self.later(env, HEARTBEAT_INTERVAL, HostEvent::Pulse(id));
    }

    pub(super) fn hurry(
        &mut self,
        env: &mut Environment,
        Fetch { session, within, vital, is_repair, .. }: Fetch,
    ) {
        let Some(id) = self.base_fetch(session) else { return };
        self.fetches.entry(id).and_modify(|it| {
            it.due = it.due.min(env.now() + within);
            (it.vital, it.is_repair) = (it.vital || vital, it.is_repair || is_repair);
        });
        self.say_waiting(env, id);
    }

    pub(super) fn end_fetch(&mut self, env: &mut Environment, session: SessionId) {
        self.base_fetch(session).into_iter().for_each(|id| self.finish(env, id, false));
    }

    pub(super) fn pulse(&mut self, env: &mut Environment, id: TransferId) {
        match self.fetches.get(&id) {
            Some(fetch) if env.now() >= fetch.heard + TRANSFER_TIMEOUT => self.finish(env, id, false),
            Some(&Incoming { session, purpose, received, .. }) => {
                if let (Purpose::Base(_), Some(whole)) = (purpose, whole_bytes(env, id)) {
                    let state_bytes = env.setup.sessions[env.numbers[&session]].costs.state_bytes();
                    let bytes_left = (state_bytes as f64 * (1.0 - received as f64 / whole as f64)) as u64;
                    self.answer(env, Duration::ZERO, Input::FetchProgress { session, bytes_left });
                }
                self.say_waiting(env, id);
                self.later(env, HEARTBEAT_INTERVAL, HostEvent::Pulse(id));
            }
            None => {}
        }
    }

    fn say_waiting(&self, env: &mut Environment, id: TransferId) {
        let Incoming { donor, due, vital, is_repair, received, .. } = self.fetches[&id];
        let waiting = ToDonor::Waiting {
            id,
            consumed: received,
            within: due.saturating_sub(env.now()),
            vital,
            is_repair,
        };
        send(env, self.id, donor, Message::Donor(waiting));
    }

    pub(super) fn on_transfer_message(&mut self, env: &mut Environment, from: HostId, message: Message) {
        match message {
            Message::Donor(request) => self.on_request(env, from, request),
            Message::Probe(number) => send(env, self.id, from, Message::Donor(ToDonor::Echo(number))),
            Message::LinkProbe(number) => send(env, self.id, from, Message::Donor(ToDonor::LinkEcho(number))),
            Message::Stripe(_) => unreachable!("stripes are events of their own"),
            Message::Receiver(id, ToReceiver::Refused(_)) => self.finish(env, id, false),
            Message::Receiver(id, _) => {
                _ = self.fetches.entry(id).and_modify(|fetch| fetch.heard = env.now())
            }
        }
    }

    pub(super) fn on_stripe(&mut self, env: &mut Environment, stripe: Stripe, bytes: u64) {
        send(env, self.id, stripe.donor, stripe.arrived());
        if self.fetches.get_mut(&stripe.id).is_some_and(|fetch| fetch.stripes.insert(stripe.number)) {
            self.on_piece(env, stripe.id, bytes);
        }
    }

    pub(super) fn on_piece(&mut self, env: &mut Environment, id: TransferId, bytes: u64) {
        let Some(fetch) = self.fetches.get_mut(&id) else { return };
        (fetch.received, fetch.heard) = (fetch.received + bytes, env.now());
        if Some(fetch.received) == whole_bytes(env, id) {
            self.finish(env, id, true);
        } else if fetch.received % CREDIT_STEP == 0 {
            self.say_waiting(env, id);
        }
    }

    fn finish(&mut self, env: &mut Environment, id: TransferId, is_whole: bool) {
        let Some(Incoming { session, donor, purpose, received, .. }) = self.fetches.remove(&id) else {
            return;
        };
        send(env, self.id, donor, Message::Donor(ToDonor::Cancel(id)));
        let cut = env.payloads.remove(&id).and_then(|payload| payload.cut);
        let arrived = cut.filter(|_| is_whole).map(|(state, _)| state);
        let copy = self.copies.get(&session);
        match purpose {
            Purpose::Base(transfer) => {
                let waiting = copy.filter(|copy| copy.awaits() == Some(Await::Fetch)).map(|copy| copy.id);
                env.recorder.on_fetch_ended(
                    env.now(),
                    env.numbers[&session],
                    self.id.host,
                    received,
                    arrived.is_some(),
                );
                self.store(env, session, transfer, arrived.clone());
                waiting.into_iter().for_each(|copy| self.on_built(env, session, copy, arrived.clone()));
            }
            // A delta sync that fails part of the way leaves the copy half patched.
            Purpose::DeltaSync(id) => {
                let untouched = copy.filter(|_| received == 0).and_then(|copy| copy.runner.machine());
                let state = arrived.or_else(|| untouched.map(Snapshot::of));
                self.on_built(env, session, id, state);
            }
        }
    }

    pub(super) fn store(
        &mut self,
        env: &mut Environment,
        session: SessionId,
        transfer: statite_protocol::TransferId,
        base: Option<Snapshot>,
    ) {
        let position = base.as_ref().map(|base| base.base_metadata.position);
        self.bases.extend(base.map(|base| ((session, base.base_metadata.position), base)));
        self.answer(env, Duration::ZERO, Input::BaseStored { session, transfer, base: position });
    }
}

/// The size of a transfer, once its donor has cut it.
fn whole_bytes(env: &Environment, id: TransferId) -> Option<u64> {
    Some(env.payloads.get(&id)?.cut.as_ref()?.1)
}
