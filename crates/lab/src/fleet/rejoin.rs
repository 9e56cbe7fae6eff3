//! Rejoining: after a host machine's lab has died, running the same command again brings it back into the run.
//!
//! The first machine tells it what it missed. Its hosts restart from whatever its disk has kept.

use std::sync::{Arc, Weak};
use std::thread;

use statite_sky::SkyTime;

use super::acceptor::{Accepted, Acceptor};
use super::connection::Message;
use super::connection::Missed;
use super::rendezvous::DISAGREES;
use super::{Fleet, LOOK_EVERY, Milestone};
use crate::resolved_fault::ResolvedFault;
use crate::timing::DEAD_AFTER;

/// On the first machine: accepts labs that rejoin, until the fleet is dropped.
pub(super) fn accept_rejoins(fleet: &Weak<Fleet>, acceptor: &Acceptor) {
    while fleet.strong_count() > 0 {
        let Some((accepted, fleet)) = acceptor.next().zip(fleet.upgrade()) else { continue };
        let _ = thread::Builder::new().name("fleet-rejoin".into()).spawn(move || fleet.answer(accepted));
    }
}

impl Fleet {
    fn answer(self: &Arc<Self>, Accepted { mut connection, machine, agrees }: Accepted) {
        let allowed = if agrees { self.await_death(machine) } else { Err(DISAGREES) };
        if let Err(why) = allowed {
            let _ = connection.send(&Message::Refused { why: why.into() });
            return;
        }
        // Held until the connection is registered, so that each fault is either among those missed or sent afterwards.
        let mut outboxes = self.outboxes.lock();
        let Ok(outbox) = self.attach(machine, connection) else { return };
        outbox.send(&Message::welcome(&self.key, &self.layout, self.clock, Some(self.missed_by(machine))));
        outboxes.insert(machine, outbox);
    }

    fn await_death(&self, machine: usize) -> Result<(), &'static str> {
        if !(self.layout.ground..self.place.machines.len()).contains(&machine) {
            return Err("the run has begun, and only a machine with hosts can rejoin it");
        }
        let called = self.clock.now();
        loop {
            let (state, now) = (self.state.lock(), self.clock.now());
            let load_began = state.passed.get(&Milestone::SessionsAnswering);
            let Some(&load_began) = load_began.filter(|_| now < self.period.end()) else {
                return Err("a machine can rejoin only while load is offered");
            };
            let heard = state.heard.get(&machine).copied().unwrap_or(load_began);
            drop(state);
            if now > heard + DEAD_AFTER {
                return Ok(());
            } else if heard > called + DEAD_AFTER / 2 {
                return Err("another lab is running as this machine");
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn missed_by(&self, machine: usize) -> Missed {
        let (state, now) = (self.state.lock(), self.clock.now());
        let rest =
            |(began, resolved): &(SkyTime, ResolvedFault)| resolved.rest_after(now.saturating_sub(*began));
        Missed {
            passed: state.passed.clone(),
            strikes: state.faults.iter().filter_map(rest).collect(),
            cpu_s: state.cpu_s.get(&machine).copied().unwrap_or(0.0),
        }
    }
}
