//! Live copies: the real [`Machine`] on a thread that takes virtual time.

use std::collections::VecDeque;
use std::time::Duration;

use statite_protocol::{
    Bookmark, CopyId, CopyReport, HostId, Input, Machine, Note, Order, Origin, SessionId, Time, Usage, wire,
};

use super::HostEvent;
use super::courier::Errand;
use super::disk::Base;
use crate::app::{Mixer, State, Surroundings};
use crate::dice::us;
use crate::plan::Weather;
use crate::world::World;

pub struct LiveCopy {
    pub(super) id: CopyId,
    /// Missing until the copy is built, and after it has failed.
    pub machine: Option<Machine<Mixer>>,
    /// What the copy waits for before it takes more orders.
    pub(super) awaits: Option<Await>,
    /// An injected fault: two reports will overtake each other, as a racing thread pool once let them.
    pub swaps_reports: bool,
    orders: VecDeque<Order>,
    busy_until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Await {
    Disk,
    Fetch,
    Leap,
}

impl LiveCopy {
    /// A copy cannot be cut while it is being patched.
    pub(super) fn cut(&self) -> Option<Base> {
        let machine = self.machine.as_ref().filter(|_| self.awaits.is_none())?;
        let bytes = wire::encode(&(&machine.bookmark, &machine.app.state));
        Some(Base { position: machine.bookmark.position, bytes })
    }
}

impl World {
    pub(super) fn copy(&mut self, id: HostId, session: SessionId) -> Option<&mut LiveCopy> {
        self.process(id)?.copies.get_mut(&session)
    }

    pub(super) fn build(&mut self, id: HostId, session: SessionId, copy: CopyId, from: Origin) {
        self.drop_copy(id, session);
        let awaits = Some(if from == Origin::Fetch { Await::Fetch } else { Await::Disk });
        let live = LiveCopy {
            id: copy,
            machine: None,
            awaits,
            swaps_reports: false,
            orders: VecDeque::new(),
            busy_until: Duration::ZERO,
        };
        self.process(id).map(|process| process.copies.insert(session, live));
        let base = match from {
            Origin::Fetch => return,
            Origin::Base(position) => self.host(id).disk.base(session, position),
            Origin::Genesis => {
                let bytes = wire::encode(&(Bookmark::default(), State::default()));
                Some(Base { position: Default::default(), bytes })
            }
        };
        let delay = self.disk_delay(id) + self.plan.transfer / 4;
        self.later(id, delay, HostEvent::Errand(session, Errand::Restore { copy, base }));
    }

    pub(super) fn drop_copy(&mut self, id: HostId, session: SessionId) {
        self.process(id).map(|process| process.copies.remove(&session));
    }

    /// Ends a copy's wait with the state in `base`, or with failure.
    pub(super) fn restore(&mut self, id: HostId, session: SessionId, base: Option<&Base>) {
        let (surroundings, policy) = (self.surroundings(id, session), self.plan.incidents.policy);
        let Some(copy) = self.copy(id, session) else { return };
        let decoded = base.and_then(|base| wire::decode::<(Bookmark, State)>(&base.bytes).ok());
        copy.machine = decoded
            .map(|(bookmark, state)| Machine::new(Mixer::restore(state, surroundings, policy), bookmark));
        self.resume(id, session);
    }

    /// Ends a copy's wait with the state that it has.
    pub(super) fn resume(&mut self, id: HostId, session: SessionId) {
        let Some(copy) = self.copy(id, session) else { return };
        copy.awaits = None;
        let report = match copy.machine.as_ref().map(|machine| &machine.bookmark) {
            Some(bookmark) => {
                CopyReport::Ready { position: bookmark.position, ledger: bookmark.ledger.clone().into() }
            }
            None => CopyReport::Failed("the base is missing or corrupt".into()),
        };
        self.report(id, session, us(10), report);
        self.work(id, session);
    }

    pub(super) fn order(&mut self, id: HostId, session: SessionId, copy: CopyId, order: Order) {
        if let Some(live) = self.copy(id, session).filter(|live| live.id == copy) {
            live.orders.push_back(order);
            self.work(id, session);
        }
    }

    /// Orders are carried out at once, and reported when the thread would have finished them. So a
    /// base may be cut ahead of what the node has been told, as it can be on a real host.
    fn work(&mut self, id: HostId, session: SessionId) {
        let turn_cost = self.plan.turn_cost.div_f64(self.host(id).speed);
        let state_bytes = self.plan.state_bytes;
        let usage = |turns: u32| Usage { busy: turn_cost * turns + us(5), state_bytes };
        loop {
            let surroundings = self.surroundings(id, session);
            let Some(copy) = self.copy(id, session).filter(|copy| copy.awaits.is_none()) else { return };
            let (Some(order), Some(machine)) = (copy.orders.pop_front(), copy.machine.as_mut()) else {
                return;
            };
            machine.app.surroundings = surroundings;
            match order {
                Order::Run(batch) => {
                    let ran = machine.run(batch);
                    let usage = usage(ran.outcome.turns);
                    if let Some(note) = ran.outcome.unfinished_turn() {
                        copy.machine = None;
                        self.on_unfinished_turn(session, note);
                    }
                    self.report(id, session, usage.busy, CopyReport::Ran { ran, usage });
                }
                Order::Replay { entries, .. } => {
                    match entries.iter().map(|entry| machine.replay(entry)).collect::<Result<Vec<_>, _>>() {
                        Ok(mut outcomes) => {
                            if outcomes.len() > 1 && std::mem::take(&mut copy.swaps_reports) {
                                let outcomes = outcomes.split_off(1);
                                self.report(
                                    id,
                                    session,
                                    us(5),
                                    CopyReport::Replayed { outcomes, usage: usage(0) },
                                );
                            }
                            let usage = usage(outcomes.iter().map(|outcome| outcome.turns).sum());
                            self.report(id, session, usage.busy, CopyReport::Replayed { outcomes, usage });
                        }
                        Err(divergence) => {
                            copy.machine = None;
                            self.report(id, session, us(5), CopyReport::Diverged(divergence));
                        }
                    }
                }
                Order::SaveBase => {
                    let base = copy.cut();
                    self.store(id, session, base);
                }
                Order::Leap { donor } => {
                    copy.awaits = Some(Await::Leap);
                    let (copy, delay) = (copy.id, self.network.hop() + self.plan.transfer / 8);
                    self.later(id, delay, HostEvent::Errand(session, Errand::CutForLeap { copy, donor }));
                }
            }
        }
    }

    fn report(&mut self, id: HostId, session: SessionId, busy: Duration, report: CopyReport) {
        let now = self.agenda.now();
        let Some(live) = self.copy(id, session) else { return };
        live.busy_until = live.busy_until.max(now) + us(busy.as_micros() as u64);
        let (copy, delay) = (live.id, live.busy_until - now);
        self.later(id, delay, HostEvent::Input(Input::Copy { session, copy, report }));
    }

    fn on_unfinished_turn(&mut self, session: SessionId, note: &Note) {
        let is_calm = self.plan.weather == Weather::Calm;
        let Ok(session) = self.session(session) else { return };
        let (what, is_minor) = match note {
            Note::Failed { suspends: false, .. } => ("failed inputs", true),
            Note::Failed { .. } => ("suspensions", false),
            _ => ("turns left to another host", false),
        };
        session.was_suspended |= matches!(note, Note::Failed { suspends: true, .. });
        // A failed turn costs the source its copy, so beside any fault or another failure it is a second fault.
        let is_first = !std::mem::replace(&mut session.has_failed, true);
        session.is_upset |= !(is_minor && is_calm && is_first);
        session.armed.iter_mut().for_each(|armed| armed.turns = armed.turns.saturating_sub(1));
        self.tally.count(what);
    }

    fn surroundings(&mut self, id: HostId, session: SessionId) -> Surroundings {
        let (now, noise) = (self.agenda.now(), self.dice.bits());
        let armed = self.session(session).ok().and_then(|session| session.armed);
        let hazard = armed.filter(|armed| armed.turns > 0 && now < armed.until).map(|armed| armed.hazard);
        let host = self.host(id);
        let reading = host.process.as_ref().map_or(Time::ZERO, |process| process.clock.read(now));
        Surroundings { monotonic: reading.since(Time::ZERO), noise: noise ^ host.wall_clock_offset, hazard }
    }
}
