//! Faults as a scenario writes them: what happens, to whom, and when.

use std::fmt;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// One fault, or a series of identical faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Fault {
    #[serde(flatten)]
    pub kind: Kind,
    /// Whom it hits. The default is the session's source, or its client for a client's fault.
    #[serde(default)]
    pub target: Option<Target>,
    /// Which processes of the target's hosts it hits: `"all"`, the `"session"`'s, or one cell's by number.
    #[serde(default)]
    pub cell: Cells,
    /// The name of the session whose roles are meant, such as `north-3`. The default is drawn.
    #[serde(default)]
    pub session: Option<String>,
    /// When it fires, counted from the start of the load. Without this it is drawn: see `draw`.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub at: Option<Duration>,
    /// When the fault is due, it waits for the session to enter this phase.
    #[serde(default)]
    pub phase: Option<Phase>,
    /// How long until it is healed: the host is restarted or woken, the link or disk is mended.
    /// Without this it lasts until the load ends.
    #[serde(default, rename = "for", with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub lasts: Option<Duration>,
    /// How many times it fires.
    #[serde(default = "once")]
    pub times: u32,
    /// With `at`, the time from one firing to the next.
    #[serde(default, with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub every: Option<Duration>,
}

fn once() -> u32 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Kind {
    /// SIGKILL, and a restart when the fault is healed.
    Kill {
        #[serde(default)]
        disk: DiskAfterKill,
    },
    /// A kill that also drops whatever was written but not synced.
    PowerLoss {},
    /// SIGSTOP, and SIGCONT when the fault is healed.
    Freeze {},
    /// The host is frozen again and again, and runs for only so long in each period.
    Stutter { runs_ms: f64, period_ms: f64 },
    /// Every write fails for lack of space.
    FullDisk {},
    /// Every sync takes this much longer.
    SlowDisk { sync_ms: f64 },
    /// The wall clock jumps by this much, and jumps back when the fault is healed.
    ClockJump { by_s: f64 },
    /// The host runs apps at this speed; 1 is the reference.
    Speed { speed: f64 },
    /// Nothing passes between the target and `from`.
    Partition {
        #[serde(default)]
        from: Peers,
        #[serde(default)]
        direction: Direction,
    },
    /// Each of the target's packets is lost with this chance.
    Lose { chance: f64 },
    /// Each of the target's packets arrives a second time with this chance.
    Duplicate { chance: f64, within_ms: f64 },
    /// Each of the target's packets is late with this chance, so that others pass it.
    Reorder { chance: f64, within_ms: f64 },
    /// Each of the target's packets is held with this chance, and delivered after the delay.
    Hold { chance: f64, delay_s: f64 },
    /// The client stops running. It comes back with all the inputs that fell due meanwhile.
    ClientDropout {},
    /// The client has no inputs to offer and sends nothing at all.
    ClientSilence {},
    /// The client's address changes under it.
    ClientMove {},
    /// An operator drains the hosts. The moves that follow count as planned.
    Drain {},
    /// An operator moves the session now, with nothing prepared. The move counts as planned.
    Move {
        /// The host to move to. The default is any other.
        #[serde(default)]
        to: Option<u32>,
    },
}

/// What a killed host finds on its disk when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DiskAfterKill {
    #[default]
    Kept,
    Emptied,
    /// A copy that was taken some seconds before the kill.
    Older,
    /// The end of the log is missing, from the middle of a record on.
    TornLog,
    /// Bits are flipped throughout the log.
    CorruptLog,
    /// Every base is cut short.
    TornBase,
    /// Bits are flipped in every base.
    CorruptBase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(
    untagged,
    expecting = "expected a host's number, a list of them, or one of source, successor, \
    standby, follower, pair, crew, plane, all, client, station, other-station, stations, forwarder, site-link and sink"
)]
pub enum Target {
    Host(u32),
    Hosts(Vec<u32>),
    Role(Role),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Cells {
    /// The whole host.
    #[default]
    All,
    /// The cell of the session whose roles are meant.
    Session,
    #[serde(untagged)]
    One(u16),
}

/// A target that is looked up when the fault fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Source,
    Successor,
    Standby,
    /// Either voter that is not the source.
    Follower,
    /// The source and one other voter.
    Pair,
    /// Every member of the session's crew.
    Crew,
    /// Every host in the source's plane.
    Plane,
    /// Every host.
    All,
    /// The session's first client.
    Client,
    /// The station that the session's first client is using over a WebSocket, or else the site's first.
    Station,
    /// The site's next station after that one.
    OtherStation,
    /// Every station of the session's site that is a process of its own.
    Stations,
    /// The first station of the session's site, which forwards far handovers while it answers.
    Forwarder,
    /// The effect sink.
    Sink,
    /// The link between the stations of the session's site.
    SiteLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// A new member has begun to fetch its base. It is the `successor` of such a fault.
    Seeding,
    /// A joint crew has taken effect on some member.
    CrewChange,
    /// The source has stopped for a fence, and has not sent it yet.
    Fence,
    /// The successor has just taken over. The `source` of such a fault is the old one.
    AfterFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Peers {
    #[default]
    Everyone,
    /// Every host that is not a target.
    Hosts,
    Clients,
    Sink,
    /// The session's source only.
    Source,
}

/// Which packets are lost, as the target sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

/// Faults with no `at` are shuffled by the seed and fired one after another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Draw {
    /// The least and the most time before the first one, and from the healing of each to the next.
    pub gap_s: [f64; 2],
}

impl Default for Draw {
    fn default() -> Self {
        Self { gap_s: [6.0, 10.0] }
    }
}

impl Fault {
    /// A fault that fires once, as soon as it is injected.
    pub fn new(kind: Kind, target: Target, lasts: Option<Duration>) -> Self {
        Self {
            kind,
            target: Some(target),
            cell: Cells::All,
            session: None,
            at: None,
            phase: None,
            lasts,
            times: 1,
            every: None,
        }
    }

    pub(crate) fn cuts_hosts_power(&self) -> bool {
        self.kind == (Kind::PowerLoss {}) && !self.target().is_station()
    }

    pub fn target(&self) -> Target {
        let role = if self.kind.is_for_clients() { Role::Client } else { Role::Source };
        self.target.clone().unwrap_or(Target::Role(role))
    }
}

impl Target {
    pub fn is_station(&self) -> bool {
        matches!(self, Self::Role(Role::Station | Role::OtherStation | Role::Stations | Role::Forwarder))
    }
}

impl Kind {
    pub fn is_for_clients(self) -> bool {
        matches!(self, Self::ClientDropout {} | Self::ClientSilence {} | Self::ClientMove {})
    }

    pub fn is_for_packets(self) -> bool {
        use Kind::*;
        matches!(self, Partition { .. } | Lose { .. } | Duplicate { .. } | Reorder { .. } | Hold { .. })
    }

    /// An operator's request excuses nothing, unlike a fault.
    pub fn is_planned(self) -> bool {
        matches!(self, Self::Drain {} | Self::Move { .. })
    }
}

/// The words of the scenario: `kill disk=emptied`.
impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ok(mut table) = toml::Table::try_from(self) else { return Err(fmt::Error) };
        let plain = |value: &toml::Value| value.to_string().replace('"', "");
        f.write_str(&table.remove("kind").as_ref().map(plain).unwrap_or_default())?;
        table.iter().try_for_each(|(key, value)| write!(f, " {key}={}", plain(value)))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn word(value: impl Serialize) -> String {
            serde_json::to_string(&value).unwrap_or_default().replace('"', "")
        }
        write!(f, "{} target={}", self.kind, word(self.target()))?;
        if self.cell != Cells::All {
            write!(f, " cell={}", word(self.cell))?;
        }
        if let Some(phase) = self.phase {
            write!(f, " phase={}", word(phase))?;
        }
        self.lasts.map_or(Ok(()), |lasts| write!(f, " for={}", humantime::format_duration(lasts)))
    }
}
