//! Receiving bases and changed pages. A receiver decides nothing: it asks, says that it still waits, and gives up on silence.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::{BaseKind, Delta, Fetch, HostId, Input, Priority, SessionId, Urgency};
use statite_simhost::{Arrival, Purpose, Transfer, end_transfer};
use statite_transfer::Settings;
use statite_transfer::donating::{
    HEARTBEAT_INTERVAL, Message, PART_KEPT_FOR, Stripe, TRANSFER_TIMEOUT, ToDonor, ToReceiver, TransferId,
    Want,
};

use super::Process;
use super::donor::send;
use crate::environment::Environment;
use crate::event::{HostEvent, Payload};

/// Besides the periodic heartbeats, the donor is told each time that this much more has arrived.
const CREDIT_STEP: u64 = 2 << 20;

pub(super) struct Incoming {
    transfer: Transfer,
    due: Duration,
    priority: Priority,
    received: u64,
    /// The numbers of the striped pieces that have arrived.
    stripes: BTreeSet<u64>,
    heard: Duration,
    first_piece_at: Option<Duration>,
}

/// What had arrived of a base when its donor was lost.
pub(super) struct Part {
    turns: u64,
    missing: f64,
    until: Duration,
}

impl Incoming {
    fn part(&self, env: &Environment, id: TransferId) -> Option<Part> {
        let (cut, whole) = env.payloads.get(&id)?.cut.as_ref().filter(|_| self.transfer.fetch().is_some())?;
        let missing = 1.0 - self.received as f64 / *whole as f64;
        let was_slow = env.now() >= self.first_piece_at? + Settings::default().worth_resuming;
        (was_slow && missing < 0.5).then(|| Part {
            turns: cut.turns,
            missing,
            until: env.now() + PART_KEPT_FOR,
        })
    }
}

impl Process {
    pub fn is_fetching(&self, session: SessionId) -> bool {
        self.workers.transfers.of_base(session).is_some()
    }

    fn id_on_the_wire(&self, number: u64) -> Option<TransferId> {
        self.fetches.iter().find(|(_, fetch)| fetch.transfer.number == number).map(|(&id, _)| id)
    }

    pub(super) fn ask(&mut self, env: &mut Environment, transfer: Transfer) {
        let (Transfer { session, donor, .. }, fetch, now) = (transfer, transfer.fetch(), env.now());
        let urgency = fetch.map(|it| it.urgency).unwrap_or_default();
        let held = self.workers.copies.get(&session).and_then(|copy| copy.runner.machine());
        let may_resume = fetch.is_some_and(|it| !it.base.may_be_stored());
        let part = self.parts.remove(&session).filter(|part| may_resume && now < part.until);
        let (part_turns, missing) = part.map(|part| (part.turns, part.missing)).unzip();
        let receiver_turns = held.filter(|_| fetch.is_none()).map(|machine| machine.app.0).or(part_turns);
        let id = TransferId(env.random.u64(..));
        env.payloads.insert(id, Payload { transfer, receiver_turns, missing, cut: None });
        self.fetches.insert(
            id,
            Incoming {
                transfer,
                due: now + urgency.within,
                priority: urgency.priority,
                received: 0,
                stripes: BTreeSet::new(),
                heard: now,
                first_piece_at: None,
            },
        );
        let want = match transfer.purpose {
            Purpose::Base(..) if missing.is_some() => Want::DeltaSync(session),
            Purpose::Base(..) => Want::Base(session, BaseKind::Cut),
            Purpose::DeltaSync(_, Delta::Pages) => Want::DeltaSync(session),
            // A donor here has room to keep every cut, so it need not be told which.
            Purpose::DeltaSync(_, Delta::Lines) => Want::Lines(session, id),
        };
        send(env, self.id, donor, Message::Donor(ToDonor::Ask { id, want, urgency }));
        self.later(env, HEARTBEAT_INTERVAL, HostEvent::Pulse(id));
    }

    pub(super) fn hurry(
        &mut self,
        env: &mut Environment,
        number: u64,
        Fetch { urgency: Urgency { priority, within }, .. }: Fetch,
    ) {
        let Some(id) = self.id_on_the_wire(number) else { return };
        self.fetches.entry(id).and_modify(|it| {
            it.due = it.due.min(env.now() + within);
            it.priority = it.priority.min(priority);
        });
        self.say_waiting(env, id);
    }

    pub(super) fn cancel(&mut self, env: &mut Environment, number: u64) {
        self.id_on_the_wire(number).into_iter().for_each(|id| self.finish(env, id, false));
    }

    pub(super) fn pulse(&mut self, env: &mut Environment, id: TransferId) {
        match self.fetches.get(&id) {
            Some(fetch) if env.now() >= fetch.heard + TRANSFER_TIMEOUT => {
                self.parts.extend(fetch.part(env, id).map(|part| (fetch.transfer.session, part)));
                self.finish(env, id, false)
            }
            Some(&Incoming { transfer: transfer @ Transfer { session, .. }, received, .. }) => {
                if let (Some(_), Some(whole)) = (transfer.fetch(), whole_bytes(env, id)) {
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
        let Incoming { transfer: Transfer { donor, .. }, due, priority, received, .. } = self.fetches[&id];
        let waiting = ToDonor::Waiting {
            id,
            consumed: received,
            urgency: Urgency { priority, within: due.saturating_sub(env.now()) },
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
        fetch.first_piece_at.get_or_insert(env.now());
        if Some(fetch.received) == whole_bytes(env, id) {
            self.finish(env, id, true);
        } else if fetch.received % CREDIT_STEP == 0 {
            self.say_waiting(env, id);
        }
    }

    fn finish(&mut self, env: &mut Environment, id: TransferId, is_whole: bool) {
        let Some(Incoming { transfer, received, .. }) = self.fetches.remove(&id) else { return };
        send(env, self.id, transfer.donor, Message::Donor(ToDonor::Cancel(id)));
        let arrival = match env.payloads.remove(&id).and_then(|payload| payload.cut) {
            Some((state, _)) if is_whole => Arrival::Whole(state),
            _ if received == 0 => Arrival::Nothing,
            _ => Arrival::Part,
        };
        if transfer.fetch().is_some() {
            env.recorder.on_fetch_ended(
                env.now(),
                env.numbers[&transfer.session],
                self.id.host,
                received,
                is_whole,
            );
        }
        end_transfer(&mut self.within(env), transfer.number, arrival);
    }
}

/// The size of a transfer, once its donor has cut it.
fn whole_bytes(env: &Environment, id: TransferId) -> Option<u64> {
    Some(env.payloads.get(&id)?.cut.as_ref()?.1)
}
