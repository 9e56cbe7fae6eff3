//! The link between the site's stations, and the messages that wait at a station for what it carries.
//!
//! The link fails by itself, in calm runs too. That counts as no fault, since it may cost nothing but a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::wire::{ClientMessage, HostMessage, Unreleased};
use statite_protocol::{ClientId, Digest, End as Ending, HostId, Input, Position, SessionId, Term, Time};
use statite_simhost::Release;

use crate::event::{Event, HostEvent, StationEvent, TerminalEvent};
use crate::intensity::Intensity;
use crate::network::{End, PacketFault, Topic};
use crate::report::{Checked, ensure};
use crate::rng::{Rng, ms, us};
use crate::station::STATIONS;
use crate::world::World;

pub struct Link {
    rng: Rng,
    /// `None` if the site has no link.
    delay: Option<Duration>,
    /// By sender, what happens to its packets, and until when.
    faults: [(Option<PacketFault>, Duration); STATIONS],
    /// The furthest mark that each station has ever synced, by its number and the generation.
    synced: BTreeMap<(SessionId, u32, Term), Position>,
}

impl Link {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::new(Digest(seed).chain(b"link").0);
        let delay = rng.pick(&[50, 50, 50, 300, 300, 2_000, 8_000, 60_000].map(us));
        let delay = Some(delay).filter(|_| !rng.percent(10));
        Self { rng, delay, faults: Default::default(), synced: BTreeMap::new() }
    }

    /// When a packet that this station sends now arrives, as often as it does.
    fn carry(&mut self, from: usize, now: Duration) -> Vec<Duration> {
        use PacketFault::{Cut, Echo, Hold, Linger, Lose, Reorder};
        let (Some(delay), (fault, until)) = (self.delay, &mut self.faults[from]) else { return Vec::new() };
        if now >= *until {
            let faults = [Cut, Cut, Lose, Reorder, Hold, Echo, Linger];
            *fault = self.rng.percent(25).then(|| self.rng.pick(&faults));
            *until = now + self.rng.pick(&[30, 300, 1_500, 4_000].map(ms));
        }
        let arrival = now + delay;
        match fault {
            Some(Cut) => vec![],
            Some(Lose) if self.rng.percent(30) => vec![],
            Some(Reorder) => vec![arrival + self.rng.span(Duration::ZERO, ms(30))],
            Some(Hold) => vec![arrival.max(*until)],
            Some(Echo) => vec![arrival, arrival.max(*until)],
            Some(Linger) => vec![self.rng.span(*until, *until + ms(5_000))],
            _ => vec![arrival],
        }
    }
}

impl World {
    pub(crate) fn send_ahead(
        &mut self,
        from: HostId,
        (session, client): (SessionId, ClientId),
        message: Box<Unreleased>,
    ) -> Checked {
        let own =
            self.terminals.iter().filter(|it| self.sessions[it.session].id == session && it.id == client);
        let ends = Vec::from_iter(own.filter(|it| !it.has_left && self.plan.has_link()).map(|it| it.end()));
        for end in ends {
            let End::AtStation { terminal, station } = end else { continue };
            let is_calm = self.plan.intensity == Intensity::Calm && self.faults.over_at.is_zero();
            let awaits_all = self.stations.iter().all(|it| message.awaited.contains(&it.number));
            let is_due = is_calm && self.plan.ground_loss_percent == 0;
            ensure!(
                awaits_all || !is_due,
                NoteThenShow,
                "with no fault, only {:?} are awaited",
                message.awaited
            );
            let log_end = self.host(from).disk.written_end(session);
            self.session(session)?.oracle.sent_ahead(from, log_end, client, &message)?;
            let message = Box::new(HostMessage::Unreleased(message.clone()));
            self.post(End::Host(from), end, Topic::Other, message, |message| Event::Station {
                station,
                event: StationEvent::Pass { terminal, from, message },
            });
        }
        Ok(())
    }

    /// Call it after each poll of the station.
    pub(crate) fn vouch_and_release(&mut self, number: usize) -> Checked {
        if !self.plan.has_link() {
            return Ok(());
        }
        let (now, station) = (self.agenda.now(), &mut self.stations[number]);
        for (&session, record) in station.process.disk.iter().filter(|(_, it)| it.is_relied_on) {
            if let Some(mark) = record.mark {
                let synced = self.link.synced.entry((session, station.number, mark.generation)).or_default();
                *synced = mark.end.max(*synced);
            }
        }
        let (from, vouches) = (station.number, station.process.take_vouches());
        for at in if vouches.is_empty() { Vec::new() } else { self.link.carry(number, now) } {
            let event = StationEvent::Vouches { from, vouches: vouches.clone() };
            self.agenda.at(at, Event::Station { station: (number + 1) % STATIONS, event });
        }
        station.process.release(Time::at(now)).into_iter().try_for_each(|it| self.on_release(number, it))
    }

    fn on_release(&mut self, station: usize, release: Release) -> Checked {
        let Release { session, client: terminal, from, rank, awaited, message, addressee, word } = release;
        let has_synced =
            |&number: &u32| self.link.synced.get(&(session, number, rank.generation)) >= Some(&rank.end);
        ensure!(
            !awaited.is_empty() && awaited.iter().all(has_synced),
            NoteThenShow,
            "station {} releases {rank}, which not all of {awaited:?} have synced",
            station + 1
        );
        let record = self.stations[station].process.written(session);
        ensure!(
            record.is_some_and(|it| it.generation <= rank.generation && it.facts.end == Ending::Open),
            OneEmitter,
            "station {} releases {rank}, which its own record shuts out",
            station + 1
        );
        self.tally.count(match awaited.len() {
            1 => "messages released on one station's word",
            _ => "messages released by a station",
        });

        let (now, client, site) =
            (self.agenda.now(), self.terminals[terminal].id, self.station_id(station).site);
        if matches!(message, HostMessage::Emit(_)) {
            self.session(session)?.note_service(client, now);
        }
        let end = End::AtStation { terminal, station };
        if addressee == self.terminals[terminal].nonce() {
            self.post(end, End::Host(from), Topic::Other, ClientMessage::Released(word), |message| {
                let input = Input::Client { site, session, client, message };
                Event::Host { host: from, boot: None, event: HostEvent::Input(input) }
            });
        }
        self.on_terminal_event(terminal, TerminalEvent::Message { from, message: Box::new(message) })
    }
}
