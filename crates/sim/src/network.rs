//! Delays, loss, and the faults that affect packets.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::wire::{MemberMessage, PeerBody};
use statite_protocol::{HostId, SiteId};
use statite_sky::Sky;

use crate::forwarder::Forwarder;
use crate::plan::Plan;
use crate::rng::{Rng, ms};

pub const SITE: SiteId = SiteId(0);
/// The sink is on the ground, and any host can reach it through the mesh.
const SINK_DELAY: Duration = ms(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Host(HostId),
    Terminal(usize),
    Station(usize),
    /// A client whose connection a station holds. It shares that station's faults.
    AtStation {
        terminal: usize,
        station: usize,
    },
    Sink,
}

/// A set of ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends(u64);

impl Ends {
    pub const HOSTS: Self = Self((1 << 30) - 1);
    pub const STATIONS: Self = Self(3 << 30);
    pub const SINK: Self = Self(1 << 63);
    pub const TERMINALS: Self = Self(!(Self::HOSTS.0 | Self::STATIONS.0 | Self::SINK.0));
    pub const ALL: Self = Self(!0);

    pub fn of(ends: impl IntoIterator<Item = End>) -> Self {
        Self(ends.into_iter().fold(0, |set, end| match end {
            End::Host(host) => set | 1 << host.0,
            End::Terminal(terminal) => set | 1 << (32 + terminal),
            End::Station(station) => set | 1 << (30 + station),
            End::AtStation { terminal, station } => set | 1 << (32 + terminal) | 1 << (30 + station),
            End::Sink => set | Self::SINK.0,
        }))
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    fn contains(self, end: End) -> bool {
        self.0 & Self::of([end]).0 != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketFault {
    Cut,
    Lose,
    Duplicate,
    Reorder,
    /// Packets are kept, and delivered when the rule ends.
    Hold,
    /// Packets get through, and again, long after, when the rule ends.
    Echo,
    /// One packet in five is delayed, or duplicated with a delay, by up to five seconds.
    Straggle,
    /// Packets are kept, and each is delivered at some time in the second after the rule ends.
    Linger,
    /// Every packet is this much later.
    Lag(Duration),
}

/// What a message between hosts is about. A fault on one topic alone exposes races that a fault on all packets
/// rarely does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    Entries,
    /// Heartbeats, votes, acknowledgements and snapshots.
    Control,
    Fence,
    Duties,
    Joining,
    RecoveryProbes,
    Other,
}

impl Topic {
    pub fn of(body: &PeerBody) -> Self {
        match body {
            PeerBody::Member { message, .. } => match message {
                MemberMessage::Raft(raft) if raft.entries.is_empty() => Self::Control,
                MemberMessage::Raft(_) | MemberMessage::Relay(_) => Self::Entries,
                MemberMessage::Fence(_) => Self::Fence,
                MemberMessage::Directive(_) | MemberMessage::Report(_) => Self::Duties,
                MemberMessage::Joined => Self::Joining,
                _ => Self::Other,
            },
            PeerBody::RecoveryProbe(_)
            | PeerBody::ProbeReply(_)
            | PeerBody::Contradiction { .. }
            | PeerBody::Census { .. }
            | PeerBody::CensusReply { .. }
            | PeerBody::Release { .. } => Self::RecoveryProbes,
            PeerBody::Forwarded(_) => Self::Entries,
            PeerBody::Bookings(_)
            | PeerBody::AskAnswer(_)
            | PeerBody::Answer(..)
            | PeerBody::AskCall(..)
            | PeerBody::CallNews(..)
            | PeerBody::Saved
            | PeerBody::SaveLogged
            | PeerBody::HaveTombstone
            | PeerBody::AskTombstone
            | PeerBody::Tombstone(_) => Self::Other,
            _ => Self::Joining,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Rule {
    pub from: Ends,
    pub to: Ends,
    pub packet_fault: PacketFault,
    pub only: Option<Topic>,
    pub until: Duration,
}

pub struct Network {
    rng: Rng,
    rules: Vec<Rule>,
    jitter: Duration,
    ground_loss_percent: u64,
    laser_loss_percent: u64,
    /// The sky as it was when last looked at.
    in_range: Vec<HostId>,
    ground: Vec<Option<Duration>>,
    hop: Duration,
    /// The pairs that are not `hop` apart, the higher number first.
    far: BTreeMap<[u32; 2], Duration>,
    forwarder: Forwarder,
    /// Hosts talk over streams, so jitter alone does not reorder their messages.
    last_arrival: BTreeMap<(HostId, HostId), Duration>,
}

impl Network {
    pub fn new(plan: &Plan, rng: Rng) -> Self {
        Self {
            rng,
            rules: Vec::new(),
            jitter: plan.jitter,
            ground_loss_percent: plan.ground_loss_percent,
            laser_loss_percent: plan.laser_loss_percent,
            in_range: Vec::new(),
            ground: Vec::new(),
            hop: Duration::from_secs_f64(plan.sky.hop_ms / 1e3),
            far: (plan.sky.links.iter())
                .filter_map(|link| Some((link.between, Duration::from_secs_f64(link.delay_ms? / 1e3))))
                .collect(),
            forwarder: Forwarder::new(plan.seed),
            last_arrival: BTreeMap::new(),
        }
    }

    /// Looks at the sky again, and returns the next time at which it may have changed.
    pub fn follow(&mut self, sky: &Sky, now: Duration) -> Duration {
        self.rules.retain(|rule| rule.until > now);
        self.ground = sky.hosts().map(|host| sky.ground_delay(host, SITE, now)).collect();
        self.in_range = sky.hosts().filter(|host| self.ground[host.0 as usize].is_some()).collect();
        let horizon = now + ms(1_000);
        let edges = sky.windows(SITE, now, horizon).into_iter().flat_map(|window| [window.rise, window.set]);
        edges.filter(|&edge| edge >= now).fold(horizon, Duration::min) + Duration::from_micros(10)
    }

    pub fn in_range(&self) -> &[HostId] {
        &self.in_range
    }

    pub fn hop(&self) -> Duration {
        self.hop
    }

    pub fn impose(&mut self, rule: Rule) {
        self.rules.push(rule);
    }

    /// Whether a fault on packets is in force.
    pub fn is_disturbed(&self) -> bool {
        !self.rules.is_empty() || self.laser_loss_percent > 0
    }

    /// Ends the steady loss between hosts, which is a fault too.
    pub fn heal(&mut self) {
        self.laser_loss_percent = 0;
    }

    /// Whether a stream between two hosts can make progress.
    pub fn connects(&self, a: HostId, b: HostId, now: Duration) -> bool {
        let (a, b) = (End::Host(a), End::Host(b));
        let mut rules = [(a, b), (b, a)]
            .into_iter()
            .flat_map(|(from, to)| applying(&self.rules, from, to, Topic::Other, now));
        rules.all(|rule| !matches!(rule.packet_fault, PacketFault::Cut | PacketFault::Hold))
    }

    /// When a packet sent now arrives, and when its duplicate does. A lost packet has no duplicate.
    pub fn carry(
        &mut self,
        from: End,
        to: End,
        topic: Topic,
        now: Duration,
    ) -> Option<(Duration, Option<Duration>)> {
        let (delay, loss_percent) = match (from, to) {
            (End::Host(from), End::Host(to)) => (self.between(from, to), self.laser_loss_percent),
            (End::Host(host), ground) | (ground, End::Host(host)) if ground != End::Sink => {
                ((*self.ground.get(host.0 as usize)?)?, self.ground_loss_percent)
            }
            _ => (SINK_DELAY, 0),
        };
        if self.rng.percent(loss_percent) {
            return None;
        }
        let mut arrival = now + delay + self.rng.span(Duration::ZERO, self.jitter);
        if let (End::Host(from), End::Host(to)) = (from, to) {
            let last = self.last_arrival.entry((from, to)).or_default();
            arrival = arrival.max(*last);
            *last = arrival;
        }
        let mut double = None;
        for rule in applying(&self.rules, from, to, topic, now) {
            match rule.packet_fault {
                PacketFault::Cut => return None,
                PacketFault::Lose if self.rng.percent(30) => return None,
                PacketFault::Lose => {}
                PacketFault::Duplicate => double = Some(arrival + self.rng.span(Duration::ZERO, ms(30))),
                PacketFault::Reorder => arrival += self.rng.span(Duration::ZERO, ms(30)),
                PacketFault::Lag(by) => arrival += by,
                PacketFault::Hold => arrival = arrival.max(rule.until),
                PacketFault::Echo => double = Some(arrival.max(rule.until)),
                PacketFault::Linger => {
                    arrival = self.rng.span(rule.until, rule.until + ms(1_000)).max(arrival)
                }
                PacketFault::Straggle => {
                    let late = arrival + self.rng.span(Duration::ZERO, ms(5_000));
                    match self.rng.below(10) {
                        0 => arrival = late,
                        1 => double = Some(late),
                        _ => {}
                    }
                }
            }
        }
        Some((arrival, double))
    }

    /// The same for a message with a copy through the site and `via`, and what became of that copy. A fault on the
    /// packets between two hosts affects their copies too.
    pub fn carry_forwarded(
        &mut self,
        [from, via, to]: [HostId; 3],
        topic: Topic,
        now: Duration,
    ) -> Option<(Duration, Option<Duration>, &'static str)> {
        let (by_mesh, double) = self.carry(End::Host(from), End::Host(to), topic, now)?;
        let is_harmed =
            |to| applying(&self.rules, End::Host(from), End::Host(to), topic, now).next().is_some();
        let legs: Option<Duration> = [from, via].iter().map(|host| self.ground[host.0 as usize]).sum();
        let Some(legs) = legs.filter(|_| !is_harmed(via) && !is_harmed(to)) else {
            return Some((by_mesh, double, "copies lost"));
        };
        let onward = if via == to { Duration::ZERO } else { self.between(via, to) };
        Some(self.forwarder.carry((from, to), now, [by_mesh, now + legs + onward]))
    }

    fn between(&self, a: HostId, b: HostId) -> Duration {
        self.far.get(&[a.0.max(b.0), a.0.min(b.0)]).copied().unwrap_or(self.hop)
    }
}

fn applying(rules: &[Rule], from: End, to: End, topic: Topic, now: Duration) -> impl Iterator<Item = &Rule> {
    let about = rules.iter().filter(move |rule| rule.only.is_none_or(|only| only == topic));
    about.filter(move |rule| rule.until > now && rule.from.contains(from) && rule.to.contains(to))
}
