//! The thread that drives one session's clients: it opens them, offers the load on schedule
//! whatever the session does, and at the end asks for a digest of the whole state.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_check::{Distribution, Event};
use statite_client::wait_any;
use statite_protocol::ClientId;
use statite_reference::FINAL_INPUT;
use statite_sky::SkyTime;

use super::Presence;
use super::client::{Client, Notes};
use crate::error::Error;
use crate::scenario::millis;
use crate::world::{Session, World};

/// How soon a change of period or of presence is noticed.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Hashing a whole state keeps every copy busy. By this long after the load, other sessions are done too.
const AUDIT_AFTER: Duration = Duration::from_millis(600);

struct Headsets<'a> {
    world: &'a World,
    session: &'a Session,
    clients: Vec<Client<'a>>,
    notes: Notes,
    /// The library sends nothing new before this, so there is no point in waking for an input.
    batch_ends: Instant,
    lateness: Distribution,
    audited: bool,
}

/// Returns how late the thread woke for its inputs, which is the lab's own share of their latency.
pub(crate) fn offer(world: &World, session: &Session) -> Result<Distribution, Error> {
    // The default would let every sleep run 50 µs over.
    let _ = nix::sys::prctl::set_timerslack(1);
    let clients =
        (0..session.plan.load.clients).map(|id| Client::new(world, session, ClientId(id))).collect();
    let (notes, batch_ends, lateness) = (Notes::new(), Instant::now(), Distribution::default());
    let mut headsets = Headsets { world, session, clients, notes, batch_ends, lateness, audited: false };
    let outcome = headsets.run();
    headsets.close();
    outcome.map(|()| headsets.lateness)
}

impl Headsets<'_> {
    fn run(&mut self) -> Result<(), Error> {
        let (clock, period, gauges) = (self.world.testbed.clock, &self.world.period, &self.session.gauges);
        self.clients.iter_mut().try_for_each(Client::open)?;
        loop {
            let start = period.start().filter(|&start| Instant::now() >= clock.instant(start));
            self.clients.iter_mut().for_each(|client| client.receive(start.is_some(), &mut self.notes));
            let now = clock.now();
            let offered = match start {
                Some(start) => self.offer_load(start, now)?,
                None => {
                    gauges.welcomed.store(self.clients.iter().all(Client::is_welcomed), Relaxed);
                    false
                }
            };
            self.clients.iter_mut().flat_map(|client| &mut client.driver).for_each(|driver| driver.flush());
            if offered {
                self.batch_ends = Instant::now() + millis(self.world.scenario.clients.batch_ms);
            }
            if !self.notes.is_empty() {
                self.session.journal.append(&mut self.notes);
            }

            let hopeless =
                self.clients.iter().all(|client| client.refused_for_good) || period.is_past_hope(now);
            if hopeless || (self.audited && gauges.settled.load(Relaxed) && self.clients[0].is_served()) {
                return Ok(());
            }
            self.wait();
        }
    }

    /// Returns whether anything was offered.
    fn offer_load(&mut self, start: SkyTime, now: SkyTime) -> Result<bool, Error> {
        let end = self.world.period.end();
        let (until, first) = (now.min(end), &mut self.clients[0]);
        match self.session.presence.load() {
            Presence::Gone => first.driver = None,
            _ if first.driver.is_none() => first.open()?,
            Presence::Silent => first.skip(start, until),
            Presence::Here => {}
        }
        let mut offered = false;
        for client in &mut self.clients {
            offered |= client.offer_due(start, until, now, &mut self.notes);
        }

        let done = |client: &Client| client.next_due(start) >= end && client.is_served();
        if !self.audited && now >= end + AUDIT_AFTER && self.clients.iter().all(done) {
            self.notes.push((now, Event::LoadEnded));
            let first = &mut self.clients[0];
            self.audited = first.offer(now, now, Bytes::from_static(FINAL_INPUT), &mut self.notes).is_ok();
            first.inputs_due += u64::from(self.audited);
        }
        Ok(offered)
    }

    fn wait(&mut self) {
        let (clock, period) = (self.world.testbed.clock, &self.world.period);
        let ready = self.clients.iter().filter(|client| !client.is_pushed_back());
        let due = period.start().and_then(|start| ready.map(|client| client.next_due(start)).min());
        let due = due.filter(|&due| due < period.end()).map(|due| clock.instant(due).max(self.batch_ends));
        let asleep = Instant::now();
        let until = due.into_iter().fold(asleep + LOOK_EVERY, Instant::min);
        wait_any(
            &mut self.clients.iter_mut().flat_map(|client| &mut client.driver).collect::<Vec<_>>(),
            Some(until),
        );
        if let Some(late) =
            due.filter(|&due| due >= asleep).and_then(|due| Instant::now().checked_duration_since(due))
        {
            self.lateness.add(late);
        }
    }

    fn close(&mut self) {
        let (period, now) = (&self.world.period, self.world.testbed.clock.now());
        if let Some(start) = period.start() {
            self.clients.iter_mut().for_each(|client| client.give_up(start, period.end()));
        }
        self.notes.push((
            now,
            Event::End { inputs_due: self.clients.iter().map(|client| client.inputs_due).sum() },
        ));
        self.session.journal.append(&mut self.notes);
    }
}
