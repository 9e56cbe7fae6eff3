//! Receiving bases and changed pages. A receiver decides nothing: it asks, says that it still waits, and gives up on silence.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::{CopyId, Fetch, HostId, Input, SessionId};
use statite_transfer::donating::{Message, PULSE, SILENCE, Stripe, ToDonor, ToReceiver, TransferId, Want};

use super::Process;
use super::copy::LiveCopy;
use super::donor::send;
use crate::event::{HostEvent, Payload, Snapshot};
use crate::outside::Outside;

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
        outside: &mut Outside,
        transfer: statite_protocol::TransferId,
        fetch: Fetch,
    ) {
        self.ask(outside, fetch, Purpose::Base(transfer), Payload::default());
    }

    pub(super) fn fetch_pages(
        &mut self,
        outside: &mut Outside,
        session: SessionId,
        donor: HostId,
        copy: CopyId,
        turns: u64,
    ) {
        let fetch = Fetch { session, donor, within: Duration::ZERO, vital: false };
        self.ask(
            outside,
            fetch,
            Purpose::DeltaSync(copy),
            Payload { receiver_turns: Some(turns), cut: None },
        );
    }

    fn ask(&mut self, outside: &mut Outside, fetch: Fetch, purpose: Purpose, payload: Payload) {
        let (Fetch { session, donor, within, vital }, now) = (fetch, outside.now());
        let id = TransferId(outside.random.u64(..));
        outside.payloads.insert(id, payload);
        self.fetches.insert(
            id,
            Incoming {
                session,
                donor,
                purpose,
                due: now + within,
                vital,
                received: 0,
                stripes: BTreeSet::new(),
                heard: now,
            },
        );
        let want =
            if let Purpose::Base(_) = purpose { Want::Base(session) } else { Want::DeltaSync(session) };
        send(outside, self.id, donor, Message::Donor(ToDonor::Ask { id, want, within }));
        self.later(outside, PULSE, HostEvent::Pulse(id));
    }

    pub(super) fn hurry(&mut self, outside: &mut Outside, Fetch { session, within, vital, .. }: Fetch) {
        let Some(id) = self.base_fetch(session) else { return };
        self.fetches
            .entry(id)
            .and_modify(|it| (it.due, it.vital) = (it.due.min(outside.now() + within), it.vital || vital));
        self.say_waiting(outside, id);
    }

    pub(super) fn end_fetch(&mut self, outside: &mut Outside, session: SessionId) {
        self.base_fetch(session).into_iter().for_each(|id| self.finish(outside, id, false));
    }

    pub(super) fn pulse(&mut self, outside: &mut Outside, id: TransferId) {
        match self.fetches.get(&id) {
            Some(fetch) if outside.now() >= fetch.heard + SILENCE => self.finish(outside, id, false),
            Some(&Incoming { session, purpose, received, .. }) => {
                if let (Purpose::Base(_), Some(whole)) = (purpose, whole_bytes(outside, id)) {
                    let state_bytes = outside.setup.sessions[outside.numbers[&session]].costs.state_bytes();
                    let bytes_left = (state_bytes as f64 * (1.0 - received as f64 / whole as f64)) as u64;
                    self.answer(outside, Duration::ZERO, Input::FetchProgress { session, bytes_left });
                }
                self.say_waiting(outside, id);
                self.later(outside, PULSE, HostEvent::Pulse(id));
            }
            None => {}
        }
    }

    fn say_waiting(&self, outside: &mut Outside, id: TransferId) {
        let Incoming { donor, due, vital, received, .. } = self.fetches[&id];
        let waiting =
            ToDonor::Waiting { id, consumed: received, within: due.saturating_sub(outside.now()), vital };
        send(outside, self.id, donor, Message::Donor(waiting));
    }

    pub(super) fn on_transfer_message(&mut self, outside: &mut Outside, from: HostId, message: Message) {
        match message {
            Message::Donor(request) => self.on_request(outside, from, request),
            Message::Probe(number) => send(outside, self.id, from, Message::Donor(ToDonor::Echo(number))),
            Message::LinkProbe(number) => {
                send(outside, self.id, from, Message::Donor(ToDonor::LinkEcho(number)))
            }
            Message::Stripe(_) => unreachable!("stripes are events of their own"),
            Message::Receiver(id, ToReceiver::Refused(_)) => self.finish(outside, id, false),
            Message::Receiver(id, _) => {
                _ = self.fetches.entry(id).and_modify(|fetch| fetch.heard = outside.now())
            }
        }
    }

    pub(super) fn on_stripe(&mut self, outside: &mut Outside, stripe: Stripe, bytes: u64) {
        send(outside, self.id, stripe.donor, stripe.arrived());
        if self.fetches.get_mut(&stripe.id).is_some_and(|fetch| fetch.stripes.insert(stripe.number)) {
            self.on_piece(outside, stripe.id, bytes);
        }
    }

    pub(super) fn on_piece(&mut self, outside: &mut Outside, id: TransferId, bytes: u64) {
        let Some(fetch) = self.fetches.get_mut(&id) else { return };
        (fetch.received, fetch.heard) = (fetch.received + bytes, outside.now());
        if Some(fetch.received) == whole_bytes(outside, id) {
            self.finish(outside, id, true);
        } else if fetch.received % CREDIT_STEP == 0 {
            self.say_waiting(outside, id);
        }
    }

    fn finish(&mut self, outside: &mut Outside, id: TransferId, is_whole: bool) {
        let Some(Incoming { session, donor, purpose, received, .. }) = self.fetches.remove(&id) else {
            return;
        };
        send(outside, self.id, donor, Message::Donor(ToDonor::Cancel(id)));
        let cut = outside.payloads.remove(&id).and_then(|payload| payload.cut);
        let arrived = cut.filter(|_| is_whole).map(|(state, _)| state);
        let copy = self.copies.get(&session);
        match purpose {
            Purpose::Base(transfer) => {
                let waiting = copy.filter(|copy| copy.awaits_fetch).map(|copy| copy.id);
                outside.watch.on_fetch_ended(
                    outside.now(),
                    outside.numbers[&session],
                    self.id.host,
                    received,
                    arrived.is_some(),
                );
                self.store(outside, session, transfer, arrived.clone());
                waiting.into_iter().for_each(|copy| self.on_built(outside, session, copy, arrived.clone()));
            }
            // A delta sync that fails part of the way leaves the copy half patched.
            Purpose::DeltaSync(id) => {
                let state = arrived.or_else(|| copy.filter(|_| received == 0).and_then(LiveCopy::state));
                self.on_built(outside, session, id, state);
            }
        }
    }

    pub(super) fn store(
        &mut self,
        outside: &mut Outside,
        session: SessionId,
        transfer: statite_protocol::TransferId,
        base: Option<Snapshot>,
    ) {
        let position = base.as_ref().map(|base| base.base_metadata.position);
        self.disk.bases.extend(base.map(|base| ((session, base.base_metadata.position), base)));
        self.answer(outside, Duration::ZERO, Input::BaseStored { session, transfer, base: position });
    }
}

/// The size of a transfer, once its donor has cut it.
fn whole_bytes(outside: &Outside, id: TransferId) -> Option<u64> {
    Some(outside.payloads.get(&id)?.cut.as_ref()?.1)
}
