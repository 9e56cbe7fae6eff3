//! Checks what the types cannot express: ranges, and names that must exist.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use statite_emulator::MAX_PROCESSES;
use statite_protocol::MAX_PAYLOAD;
use statite_sky::{HostId, Sky};

use super::mistake::Mistake;
use super::{
    Cells, ClientPath, Direction, DiskAfterKill, Fault, FleetLayout, Kind, Lifetime, LinkDown, LinkQuality,
    Load, Peers, Role, Scenario, SessionPlan, Stations, Target, Uneven,
};

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const RATE: RangeInclusive<f64> = 0.0..=1e6;
const MILLIS: RangeInclusive<f64> = 0.0..=60_000.0;
/// Time allowed for a session's last inputs, its final digest and the close itself.
const CLOSING: Duration = Duration::from_secs(5);

type Checked = Result<(), Mistake>;

fn require(holds: bool, key: &str, problem: impl Into<String>) -> Checked {
    if holds { Ok(()) } else { Err(Mistake::new(key, problem)) }
}

fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Checked {
    let problem = format!("{value} is out of range; give a value from {} to {}", range.start(), range.end());
    require(range.contains(&value), key, problem)
}

fn bounded(key: &str, time: Option<Duration>) -> Checked {
    require(time.is_none_or(|time| time <= Scenario::LONGEST), key, "this is more than a year; give less")
}

impl Scenario {
    pub(crate) fn validate(&self) -> Checked {
        let sky = self.sky.build().map_err(|error| Mistake::new(error.key, error.problem).under("sky"))?;
        bounded("duration", Some(self.duration))?;
        bounded("lab.setup", self.lab.setup)?;
        bounded("warm_up", Some(self.warm_up))?;
        require(!self.duration.is_zero(), "duration", "give a time, such as \"90s\"")?;
        within("clients.batch_ms", self.clients.batch_ms, 0.0..=100.0)?;
        within("clients.buffer_kib", self.clients.buffer_kib, 1..=1 << 24)?;
        for (name, quality) in [("ground", &self.links.ground), ("laser", &self.links.laser)] {
            quality.validate().map_err(|mistake| mistake.under(format!("links.{name}")))?;
        }
        for (i, down) in self.links.down.iter().enumerate() {
            down.validate(&sky, self.duration)
                .map_err(|mistake| mistake.under(format!("links.down[{i}]")))?;
        }
        within("links.site_delay_ms", self.links.site_delay_ms, MILLIS)?;
        within("links.queue_ms", self.links.queue_ms, MILLIS)?;
        within("links.mtu", self.links.mtu, 1500..=59_000)?;
        within("fleet.ground_machines", self.fleet.ground_machines.unwrap_or(1), 1..=1000)?;
        within("fleet.datagram_bytes", self.fleet.datagram_bytes, 1200..=65_000)?;
        within("fleet.pair_mbit", self.fleet.pair_mbit, 1.0..=1e6)?;
        within("fleet.linger_ms", self.fleet.linger_ms, 0.0..=100.0)?;
        within("hosts.cells", self.hosts.cells.into(), 1..=MAX_PROCESSES / sky.host_count() as usize)?;
        self.stations.validate().map_err(|mistake| mistake.under("stations"))?;
        within("hosts.limits.cores", self.hosts.limits.cores.unwrap_or(0.0), 0.0..=4096.0)?;
        within("expect.kept_under_overload", self.expect.kept_under_overload.unwrap_or(0.0), SHARE)?;
        within("draw.gap_s", self.draw.gap_s[0], 0.0..=1e6)?;
        within("draw.gap_s", self.draw.gap_s[1], self.draw.gap_s[0]..=1e6)?;

        self.validate_uneven()?;
        self.load.validate(self.duration).map_err(|mistake| mistake.under("load"))?;
        for (name, load) in &self.profiles {
            load.validate(self.duration).map_err(|mistake| mistake.under(format!("profiles.{name}")))?;
        }
        for i in 0..self.sessions.len() {
            self.validate_group(i, &sky).map_err(|mistake| mistake.under(format!("sessions[{i}]")))?;
        }
        let plans = self.session_plans(&sky);
        for (i, fault) in self.faults.iter().enumerate() {
            fault.validate(&sky, self, &plans).map_err(|mistake| mistake.under(format!("faults[{i}]")))?;
        }
        match self.fleet.layout {
            FleetLayout::Spread => Ok(()),
            FleetLayout::CellPerMachine => self.validate_cell_per_machine(),
        }
    }

    fn validate_cell_per_machine(&self) -> Checked {
        let refuse = |is_asked: bool, key: &str, why: &str| {
            require(
                !is_asked,
                key,
                format!(
                    "with one cell for each machine, {why}; leave this out, or use `fleet.layout = \"spread\"`"
                ),
            )
        };
        refuse(self.hosts.cells != 1, "hosts.cells", "the number of machines sets the number of cells")?;
        refuse(self.fleet.ground_machines.is_some(), "fleet.ground_machines", "every machine runs clients")?;
        let why = "an outage would take whole sessions with their checkers";
        refuse(!self.fleet.outages.is_empty(), "fleet.outages", why)?;
        for (i, fault) in self.faults.iter().enumerate() {
            let (key, target) = (format!("faults[{i}]"), fault.target());
            refuse(fault.cell != Cells::All, &format!("{key}.cell"), "a fault reaches a host in every cell")?;
            let is_on_the_ground = target.is_station() || target == Target::Role(Role::SiteLink);
            refuse(is_on_the_ground, &key, "a site's stations are not shared by its sessions")?;
            refuse(matches!(fault.kind, Kind::Move { .. }), &key, "no operator reaches every session")?;
        }
        Ok(())
    }

    fn validate_uneven(&self) -> Result<(), Mistake> {
        let Some(Uneven { compute, fast, marginal, hopeless }) = self.uneven else { return Ok(()) };
        let is_in_threes = self.sky.train.as_ref().is_some_and(|train| train.hosts.is_multiple_of(3));
        require(is_in_threes, "uneven", "it needs a `sky.train` of a multiple of 3 hosts")?;
        let computes = self.load.compute_us * self.load.input_rate() >= 1e4;
        require(computes, "uneven", "it needs a `load` that takes a hundredth of a core")?;
        for (name, [least, most]) in
            [("compute", compute), ("fast", fast), ("marginal", marginal), ("hopeless", hopeless)]
        {
            within(&format!("uneven.{name}"), least, 0.1..=20.0)?;
            within(&format!("uneven.{name}"), most, least..=20.0)?;
        }
        Ok(())
    }

    fn validate_group(&self, i: usize, sky: &Sky) -> Checked {
        let group = &self.sessions[i];
        within("count", group.count, 0..=10_000)?;
        bounded("opens", group.opens)
            .and(bounded("closes", group.closes))
            .and(bounded("every", group.every))?;
        let Lifetime { opens, closes } = group.lifetime(group.count.saturating_sub(1));
        let problem = "this needs `opens` or `closes`";
        require(group.every.is_none() || opens.or(closes).is_some(), "every", problem)?;
        let problem = "a session would have no time for inputs; open it sooner";
        require(
            opens.is_none_or(|at| at + self.warm_up < closes.unwrap_or(self.duration)),
            "opens",
            problem,
        )?;
        let left = Lifetime::RECLAIMED_WITHIN + CLOSING;
        let problem =
            format!("leave {left:?} after the last close, to check that its memory and disk are released");
        require(closes.is_none_or(|at| at + left <= self.duration), "closes", problem)?;
        if let Some(site) = &group.site {
            let sites: Vec<_> = sky.sites().filter_map(|site| sky.site_name(site)).collect();
            let problem = format!("the sky has no site {site}; choose from {}", sites.join(", "));
            require(sky.site_named(site).is_some(), "site", problem)?;
        }
        let named = group.profile.iter().map(|name| ("profile", name));
        for (key, name) in named.chain(group.mix.keys().map(|name| ("mix", name))) {
            let problem = format!("there is no profile {name}; add a table [profiles.{name}]");
            require(self.profiles.contains_key(name), key, problem)?;
        }
        group.mix.iter().try_for_each(|(name, &share)| within(&format!("mix.{name}"), share, SHARE))?;
        require(group.mix.values().sum::<f64>() <= 1.0 + 1e-9, "mix", "the shares add up to more than 1")
    }
}

impl Stations {
    fn validate(&self) -> Checked {
        within("per_site", self.per_site, 0..=Self::MOST_PER_SITE)?;
        within("plain_share", self.plain_share, SHARE)?;
        let (key, share) = ("websocket_share", self.websocket_share);
        within(key, share, SHARE)?;
        require(self.plain_share + share <= 1.0 + 1e-9, key, "the shares add up to more than 1")?;
        require(share == 0.0 || self.per_site > 0, key, "headsets need a station; raise `per_site`")
    }
}

impl LinkQuality {
    fn validate(&self) -> Checked {
        within("jitter_ms", self.jitter_ms, MILLIS)?;
        within("loss", self.loss, SHARE)?;
        if let Some(bursts) = self.bursts {
            within("bursts.every_s", bursts.every_s, 0.001..=1e6)?;
            within("bursts.lasts_ms", bursts.lasts_ms, 0.0..=bursts.every_s * 1e3 / 2.0)?;
            within("bursts.loss", bursts.loss, SHARE)?;
        }
        for (name, sometimes) in [("reorder", self.reorder), ("duplicate", self.duplicate)] {
            let Some(it) = sometimes else { continue };
            within(&format!("{name}.chance"), it.chance, SHARE)?;
            within(&format!("{name}.within_ms"), it.within_ms, MILLIS)?;
        }
        let Some(samples) = self.delay_trace.as_ref().map(|trace| &trace.samples) else { return Ok(()) };
        let rises = samples.len() > 1 && samples.is_sorted_by(|a, b| a[0] < b[0]);
        require(rises, "delay_trace", "give two samples or more, in order of time")?;
        samples.iter().try_for_each(|&[s, ms]| {
            within("delay_trace", s, 0.0..=1e10).and(within("delay_trace", ms, MILLIS))
        })
    }
}

impl LinkDown {
    fn validate(&self, sky: &Sky, duration: Duration) -> Checked {
        bounded("for", self.lasts)?;
        require(self.at < duration, "at", "the run is over by then; give an earlier time")?;
        let [a, b] = self.between.map(HostId);
        let is_used = sky.route(a, b, self.at).is_some_and(|route| route.links.len() == 1);
        require(
            is_used,
            "between",
            "no link carries traffic between these hosts at that time; name two neighbours",
        )
    }
}

impl Load {
    fn validate(&self, duration: Duration) -> Checked {
        for (key, rate) in [
            ("video_rate", self.video_rate),
            ("telemetry_rate", self.telemetry_rate),
            ("guest_rate", self.guest_rate),
            ("clock_rate", self.clock_rate),
            ("random_rate", self.random_rate),
            ("probe_rate", self.probe_rate),
            ("effect_rate", self.effect_rate),
            ("overlay_rate", self.overlay_rate),
        ] {
            within(key, rate, RATE)?;
        }
        within("video_bytes", self.video_bytes, 16..=MAX_PAYLOAD)?;
        within("telemetry_bytes", self.telemetry_bytes, 16..=MAX_PAYLOAD)?;
        within("overlay_bytes", self.overlay_bytes, 64..=MAX_PAYLOAD)?;
        within("frame_rate", self.frame_rate, 1.0..=1000.0)?;
        within("key_frame_s", self.key_frame_s, 0.0..=3600.0)?;
        within("key_frame_factor", self.key_frame_factor, 1.0..=1000.0)?;
        within("clients", self.clients, 1..=16)?;
        within("state_mib", self.state_mib, 1..=4000)?;
        within("growth_mib_per_s", self.growth_mib_per_s, 0.0..=(5.0 * self.input_rate()).min(1000.0))?;
        let problem = "the state would grow beyond 4,000 MiB; give less";
        require(self.state_bytes_after(duration) <= 4000 << 20, "growth_mib_per_s", problem)?;
        self.quiet.iter().try_for_each(|it| bounded("quiet", Some(it.at.max(it.lasts))))?;
        let in_order = self.quiet.is_sorted_by(|a, b| a.at + a.lasts <= b.at);
        require(in_order, "quiet", "give these times in order, and do not let them overlap")?;
        within("ring_mib", self.ring_mib, 1..=1024)?;
        within("hot_mib", self.hot_mib, 1..=1024)?;
        within("writes", self.writes, 0..=10_000)?;
        within("incompressible", self.incompressible, SHARE)?;
        within("hot_share", self.hot_share, SHARE)?;
        within("compute_us", self.compute_us, 0.0..=100_000.0)?;
        let problem = "there would be next to no inputs; give at least one a second";
        require(self.video_rate + self.telemetry_rate >= 1.0, "telemetry_rate", problem)
    }
}

impl Fault {
    pub(crate) fn validate(&self, sky: &Sky, scenario: &Scenario, sessions: &[SessionPlan]) -> Checked {
        self.kind.validate(sky)?;
        within("times", self.times, 1..=100_000)?;
        bounded("at", self.at).and(bounded("for", self.lasts)).and(bounded("every", self.every))?;
        let series = self.at.is_some() && self.times > 1;
        require(!series || self.every.is_some(), "times", "say how often it fires with `every`")?;
        require(series || self.every.is_none(), "every", "this needs `at`, and `times` of 2 or more")?;
        let aged = self.kind == Kind::Kill { disk: DiskAfterKill::Older };
        require(!aged || self.phase.is_none(), "phase", "a disk must be copied in advance; leave this out")?;
        if let Some(name) = &self.session {
            let problem = format!("there is no session {name}; name one by its site and number, from 1");
            require(sessions.iter().any(|plan| plan.name == *name), "session", problem)?;
        }

        let target = self.target();
        if let Cells::One(cell) = self.cell {
            within("cell", cell, 0..=scenario.hosts.cells - 1)?;
        }
        let is_on_hosts = !target.is_station()
            && !matches!(target, Target::Role(Role::Client | Role::Sink | Role::SiteLink));
        require(is_on_hosts || self.cell == Cells::All, "cell", "only hosts have cells; leave this out")?;
        let hosts = match &target {
            Target::Host(host) => std::slice::from_ref(host),
            Target::Hosts(hosts) => hosts,
            Target::Role(_) => &[],
        };
        hosts.iter().try_for_each(|&host| within("target", host, 0..=sky.host_count() - 1))?;
        let may_hit_headset = (0..).zip(sessions).any(|(number, plan)| {
            scenario.stations.path_of(number) == ClientPath::WebSocket
                && self.session.as_ref().is_none_or(|name| *name == plan.name)
        });
        let (fits, problem) = match (target, self.kind) {
            (Target::Hosts(hosts), _) if hosts.is_empty() => (false, "list at least one host"),
            (Target::Role(Role::Client), kind) if may_hit_headset && kind != (Kind::ClientDropout {}) => (
                false,
                "a WebSocket crosses no emulated link; aim this at `station`, or name another `session`",
            ),
            (Target::Role(Role::Client), Kind::Partition { from, .. }) => {
                (!matches!(from, Peers::Clients | Peers::Sink), "a client talks only to hosts")
            }
            (Target::Role(Role::Client), kind) => {
                (kind.is_for_clients() || kind.is_for_packets(), "this kind of fault is for hosts")
            }
            (target, _) if target.is_station() && !scenario.has_separate_stations() => {
                (false, "no station is a process of its own; see `stations.per_site` and `stations.separate`")
            }
            (Target::Role(Role::OtherStation | Role::SiteLink), _) if scenario.stations.per_site < 2 => {
                (false, "each site has only one station")
            }
            (target, Kind::Partition { from, .. }) if target.is_station() => {
                (!matches!(from, Peers::Clients | Peers::Sink), "a station can be cut off only from hosts")
            }
            (target, kind) if target.is_station() => {
                let fits = match kind {
                    Kind::Kill { disk } => {
                        !matches!(disk, DiskAfterKill::TornBase | DiskAfterKill::CorruptBase)
                    }
                    Kind::PowerLoss {} | Kind::Freeze {} => true,
                    _ => kind.is_for_packets(),
                };
                (
                    fits,
                    "a station has no bases, and can be killed, lose power, be frozen or have its packets harmed",
                )
            }
            (Target::Role(Role::SiteLink), Kind::Partition { from, direction }) => (
                (from, direction) == (Peers::Everyone, Direction::Both),
                "the site link is cut whole; leave `from` and `direction` out",
            ),
            (Target::Role(Role::SiteLink), kind) => {
                (kind.is_for_packets(), "the site link can only be cut or have its packets harmed")
            }
            (Target::Role(Role::Sink), kind) => {
                let fits = matches!(kind, Kind::Partition { from: Peers::Everyone | Peers::Hosts, .. });
                (fits, "the sink can only be partitioned from the hosts")
            }
            (_, kind) => (!kind.is_for_clients(), "this kind of fault is for a client; leave `target` out"),
        };
        require(fits, "target", problem)
    }
}

impl Kind {
    fn validate(self, sky: &Sky) -> Checked {
        match self {
            Self::SlowDisk { sync_ms } => within("sync_ms", sync_ms, MILLIS),
            Self::Stutter { runs_ms, period_ms } => {
                within("period_ms", period_ms, 1.0..=60_000.0)?;
                within("runs_ms", runs_ms, 0.0..=period_ms)
            }
            Self::ClockJump { by_s } => within("by_s", by_s, -1e9..=1e9),
            Self::Speed { speed } => within("speed", speed, 0.001..=100.0),
            Self::Lose { chance } => within("chance", chance, SHARE),
            Self::Duplicate { chance, within_ms } | Self::Reorder { chance, within_ms } => {
                within("chance", chance, SHARE).and(within("within_ms", within_ms, MILLIS))
            }
            Self::Hold { chance, delay_s } => {
                within("chance", chance, SHARE).and(within("delay_s", delay_s, 0.0..=600.0))
            }
            Self::Move { to: Some(host) } => within("to", host, 0..=sky.host_count() - 1),
            _ => Ok(()),
        }
    }
}
