//! Faults that leave a host running, and slow. Each is aimed when it begins, and then delays or drops the host's events.

use std::ops::Range;
use std::time::Duration;

use statite_lab::scenario::{Cells, Direction, Fault, Kind, Peers, Role, Scenario, Target};
use statite_protocol::Input;
use statite_sky::{HostId, SkyTime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::environment::{Environment, Shared};
use crate::event::{Event, HostEvent};
use crate::setup::Setup;
use crate::world::World;

/// A stream between hosts stands still for this long while a lost packet is repaired.
const REPAIR: Duration = Duration::from_millis(10);
/// It sends about so many packets in that time.
const PACKETS_PER_REPAIR: i32 = 8;

pub(crate) struct Limp {
    pub during: Range<SkyTime>,
    fault: Fault,
    seed: u64,
}

/// One end of a packet's way.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Host(HostId),
    /// A piece of a base does not name its sender.
    SomeHost,
    Ground,
}

impl Limp {
    pub fn can_model(fault: &Fault) -> bool {
        let is_known = match fault.kind {
            Kind::Stutter { .. }
            | Kind::Freeze {}
            | Kind::SlowDisk { .. }
            | Kind::Speed { .. }
            | Kind::Lose { .. } => true,
            Kind::Hold { chance, .. } => chance == 1.0,
            Kind::Partition { from, .. } => matches!(from, Peers::Everyone | Peers::Hosts | Peers::Clients),
            _ => false,
        };
        let can_aim = match fault.target() {
            Target::Role(role) => matches!(role, Role::Source | Role::Standby | Role::Follower | Role::All),
            Target::Host(_) | Target::Hosts(_) => true,
        };
        is_known && can_aim && fault.phase.is_none() && fault.cell == Cells::All
    }

    /// The firings of `faults`, in a load that starts at `start`.
    pub fn all(scenario: &Scenario, start: SkyTime, faults: &[&Fault]) -> Vec<Self> {
        let limp = |(at, fault, seed): (Duration, Fault, u64)| {
            let ends = fault.lasts.map_or(scenario.duration, |lasts| scenario.duration.min(at + lasts));
            (faults.contains(&&fault) && at < ends).then_some(Self {
                during: start + at..start + ends,
                fault,
                seed,
            })
        };
        statite_lab::firings(scenario).into_iter().filter_map(limp).collect()
    }

    /// Whether it hits `host` whatever the crews are.
    fn names(&self, host: HostId) -> bool {
        match self.fault.target() {
            Target::Host(named) => named == host.0,
            Target::Hosts(named) => named.contains(&host.0),
            Target::Role(role) => role == Role::All,
        }
    }

    /// When a victim next runs.
    fn thaws_at(&self, now: SkyTime) -> SkyTime {
        match self.fault.kind {
            Kind::Freeze {} => self.during.end,
            Kind::Stutter { runs_ms, period_ms } => {
                let [stopped, period] = [period_ms - runs_ms, period_ms].map(|ms| (ms * 1e3) as u64);
                let left = stopped.saturating_sub((now - self.during.start).as_micros() as u64 % period);
                self.during.end.min(now + Duration::from_micros(left))
            }
            _ => now,
        }
    }

    /// When a packet arrives that was due `now`, if it does. Streams between hosts lose nothing, and keep their order.
    fn arrival(
        &self,
        victims: &[HostId],
        ends: [End; 2],
        now: SkyTime,
        random: &mut fastrand::Rng,
    ) -> Option<SkyTime> {
        let [is_out, is_in] = ends.map(|end| matches!(end, End::Host(host) if victims.contains(&host)));
        let is_stream = !ends.contains(&End::Ground);
        match self.fault.kind {
            _ if !is_out && !is_in => Some(now),
            Kind::Hold { delay_s, .. } => Some(now + Duration::from_secs_f64(delay_s)),
            Kind::Lose { chance } if is_stream => Some(self.after_repairs(ends, now, chance)),
            Kind::Lose { chance } => (random.f64() >= chance).then_some(now),
            Kind::Partition { from, direction } => {
                let spared = if is_out { Direction::In } else { Direction::Out };
                let others = if is_stream { Peers::Clients } else { Peers::Hosts };
                let is_cut = is_out != is_in && direction != spared && from != others;
                if is_cut { is_stream.then_some(self.during.end) } else { Some(now) }
            }
            _ => Some(now),
        }
    }

    fn after_repairs(&self, ends: [End; 2], now: SkyTime, chance: f64) -> SkyTime {
        let link =
            ends.map(|end| if let End::Host(host) = end { host.0.to_le_bytes() } else { [u8::MAX; 4] });
        let is_clear = |&slot: &u32| {
            let draw =
                xxh3_64_with_seed(link.as_flattened(), self.seed ^ u64::from(slot)) as f64 / u64::MAX as f64;
            draw < (1.0 - chance).powi(PACKETS_PER_REPAIR) || REPAIR * slot >= self.during.end
        };
        (now.div_duration_f64(REPAIR) as u32..).find(is_clear).map_or(now, |slot| now.max(REPAIR * slot))
    }
}

impl Setup {
    /// The share of the time for which `host` runs at all, as far as that is known before the run.
    pub(crate) fn running_share(&self, host: HostId, at: SkyTime) -> f64 {
        let share = |limp: &Limp| match limp.fault.kind {
            Kind::Stutter { runs_ms, period_ms } => runs_ms / period_ms,
            _ => 1.0,
        };
        self.limps.iter().filter(|it| it.during.contains(&at) && it.names(host)).map(share).product()
    }
}

impl World<'_> {
    pub(crate) fn aim(&mut self, number: usize) {
        let (setup, now) = (self.setup, self.now);
        let limp = &setup.limps[number];
        let mut random = fastrand::Rng::with_seed(limp.seed);
        let named = setup.sessions.iter().position(|it| Some(&it.name) == limp.fault.session.as_ref());
        let session = named.or_else(|| random.choice(0..setup.sessions.len()));
        let in_role = session.and_then(|session| {
            let source = self.recorder.source(session)?;
            let mut followers = self.recorder.sessions[session].voters();
            followers.retain(|&it| it != source);
            let windows = setup.sky.in_range(setup.sessions[session].site, now);
            match limp.fault.target() {
                Target::Role(Role::Source) => Some(source),
                Target::Role(Role::Follower) => random.choice(followers),
                Target::Role(Role::Standby) => windows
                    .iter()
                    .filter(|it| followers.contains(&it.host))
                    .max_by_key(|it| it.set)
                    .map(|it| it.host),
                _ => None,
            }
        });
        let victims = Vec::from_iter(setup.sky.hosts().filter(|&it| limp.names(it)).chain(in_role));
        session
            .into_iter()
            .for_each(|it| self.recorder.tell(now, it, format_args!("{} hits {victims:?}", limp.fault)));
        self.shared.limps.retain(|(it, _)| now < it.during.end);
        self.shared.limps.push((limp, victims));
    }
}

impl Shared<'_> {
    fn limps_of(&self, host: HostId, now: SkyTime) -> impl Iterator<Item = &Limp> {
        self.limps
            .iter()
            .filter(move |(it, victims)| it.during.contains(&now) && victims.contains(&host))
            .map(|it| it.0)
    }
}

impl Environment<'_> {
    /// How many times as long a turn takes.
    pub fn slowdown(&self, host: HostId) -> f64 {
        let factor = |limp: &Limp| match limp.fault.kind {
            Kind::Speed { speed } => self.setup.sky.traits(host).speed.min(1.0) / speed.min(1.0),
            _ => 1.0,
        };
        self.limps_of(host, self.now()).map(factor).product()
    }

    pub fn sync_delay(&self, host: HostId) -> Duration {
        let delay = |limp: &Limp| match limp.fault.kind {
            Kind::SlowDisk { sync_ms } => Duration::from_secs_f64(sync_ms / 1e3),
            _ => Duration::ZERO,
        };
        self.limps_of(host, self.now()).map(delay).sum()
    }

    /// Returns the event if it happens now. Otherwise it has been put off or dropped.
    pub fn let_pass(&mut self, event: Event) -> Option<Event> {
        let now = self.now();
        let (event, ends) = match event {
            Event::Delayed(event) => (*event, None),
            event => {
                let ends = ends_of(&event);
                (event, ends)
            }
        };
        let mut due = now;
        for (limp, victims) in self.shared.limps.iter().filter(|(it, _)| it.during.contains(&now)) {
            if let Some(ends) = ends {
                due = limp.arrival(victims, ends, due, self.random)?;
            }
            if matches!(event, Event::Host { to, .. } if victims.contains(&to.host)) {
                due = due.max(limp.thaws_at(now));
            }
        }
        if due > now {
            self.agenda.at(due, Event::Delayed(Box::new(event)));
            return None;
        }
        Some(event)
    }
}

fn ends_of(event: &Event) -> Option<[End; 2]> {
    let (to, event) = match event {
        Event::Reply { from, .. } => return Some([End::Host(*from), End::Ground]),
        Event::ToStation { from, .. } => return Some([End::Host(from.host), End::Ground]),
        Event::Host { to, event, .. } => (to.host, event),
        _ => return None,
    };
    let from = match event {
        HostEvent::Input(Input::Peer { from, .. }) | HostEvent::Transfer(from, _) => End::Host(*from),
        HostEvent::Input(Input::ClientAtStation { .. } | Input::Station { .. }) => End::Ground,
        HostEvent::Piece { .. } | HostEvent::Stripe(..) => End::SomeHost,
        _ => return None,
    };
    Some([from, End::Host(to)])
}
