//! The normal behaviour of links. None of it counts as a fault, so none of it excuses a broken promise.

use std::path::{Path, PathBuf};
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_emulator as emulator;
use statite_sky::input::read_text;
use statite_sky::{HostId, SkyTime};

use super::millis;
use super::mistake::Mistake;

/// What links do to packets, beyond the delay and capacity that the sky gives them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// Between a site and a host.
    pub ground: LinkQuality,
    /// Between two hosts.
    pub laser: LinkQuality,
    /// How long a packet takes between a site's stations. Jitter adds up to half as much.
    pub site_delay_ms: f64,
    /// A packet that would wait longer than this for a link is dropped.
    pub queue_ms: f64,
    /// The largest packet, headers included.
    pub mtu: usize,
    pub down: Vec<LinkDown>,
}

impl Default for Links {
    fn default() -> Self {
        Self {
            ground: LinkQuality::default(),
            laser: LinkQuality::default(),
            site_delay_ms: 0.1,
            queue_ms: 20.0,
            mtu: 1500,
            down: Vec::new(),
        }
    }
}

impl Links {
    pub fn are_lossy(&self) -> bool {
        self.ground.loss > 0.0 || self.laser.loss > 0.0
    }

    /// The pairs of hosts whose link is down.
    pub fn down_at(&self, at: SkyTime) -> Vec<[HostId; 2]> {
        self.down
            .iter()
            .map(LinkDown::outage)
            .filter(|it| it.during.contains(&at))
            .map(|it| it.between)
            .collect()
    }

    pub(crate) fn impairments(&self) -> emulator::Impairments {
        let outages = self.down.iter().map(LinkDown::outage).collect();
        emulator::Impairments { ground: self.ground.impairment(), laser: self.laser.impairment(), outages }
    }

    pub(super) fn embed_files(&mut self, directory: &Path) -> Result<(), Mistake> {
        for (name, quality) in [("ground", &mut self.ground), ("laser", &mut self.laser)] {
            let embedded = quality.delay_trace.iter_mut().try_for_each(|trace| trace.embed(directory));
            embedded.map_err(|problem| Mistake::new(format!("links.{name}.delay_trace.file"), problem))?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LinkQuality {
    /// Each packet is delayed by up to this much more than light time.
    pub jitter_ms: f64,
    /// The chance, from 0 to 1, that a packet is lost.
    pub loss: f64,
    pub bursts: Option<Bursts>,
    /// Packets are late, so that others pass them.
    pub reorder: Option<Sometimes>,
    /// Packets arrive a second time.
    pub duplicate: Option<Sometimes>,
    pub delay_trace: Option<Trace>,
}

impl Default for LinkQuality {
    fn default() -> Self {
        Self { jitter_ms: 0.3, loss: 0.0, bursts: None, reorder: None, duplicate: None, delay_trace: None }
    }
}

/// Each link has one burst in each period of `every_s`, at a seeded instant and in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub every_s: f64,
    /// The mean length of a burst. Lengths range from zero to twice this.
    pub lasts_ms: f64,
    /// The chance that a packet is lost meanwhile.
    pub loss: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Sometimes {
    /// For each packet, from 0 to 1.
    pub chance: f64,
    /// The most by which it is late.
    pub within_ms: f64,
}

/// A trace of delays over time. Each delay's excess over the smallest is added to light time. The trace repeats, and
/// each link starts at a different point in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Trace {
    /// A path relative to the scenario. Each line has a time in seconds and a one-way delay in milliseconds, separated
    /// by a comma or by spaces. Lines that start with `#` are comments.
    pub file: Option<PathBuf>,
    /// The same, in place of a file.
    pub samples: Vec<[f64; 2]>,
}

/// The link between two hosts is down. Traffic goes round it if it can, and hosts are not told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkDown {
    pub between: [u32; 2],
    /// Counted from when the sky begins to move.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub at: Duration,
    /// Without this it stays down.
    #[serde(default, rename = "for", with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub lasts: Option<Duration>,
}

impl LinkDown {
    fn outage(&self) -> emulator::LinkOutage {
        let until = self.lasts.map_or(SkyTime::MAX, |lasts| self.at + lasts);
        emulator::LinkOutage { between: self.between.map(HostId), during: self.at..until }
    }
}

impl LinkQuality {
    fn impairment(&self) -> emulator::Impairment {
        let sometimes = |it: Sometimes| (it.chance, millis(it.within_ms));
        let bursts = |it: Bursts| emulator::Bursts {
            every: Duration::from_secs_f64(it.every_s),
            lasts: millis(it.lasts_ms),
            loss: it.loss,
        };
        emulator::Impairment {
            bursts: self.bursts.map(bursts),
            reorder: self.reorder.map(sometimes),
            duplicate: self.duplicate.map(sometimes),
            trace: self.delay_trace.as_ref().map(Trace::excess).unwrap_or_default(),
        }
    }
}

impl Trace {
    /// Replaces the file's name with its contents, so that the scenario means the same on any machine.
    fn embed(&mut self, directory: &Path) -> Result<(), String> {
        let Some(path) = self.file.take().map(|file| directory.join(file)) else { return Ok(()) };
        let samples = super::trace_file::parse(&read_text(&path)?);
        self.samples.extend(samples.map_err(|problem| format!("{}: {problem}", path.display()))?);
        Ok(())
    }

    fn excess(&self) -> Vec<(Duration, Duration)> {
        let [first_s, least_ms] =
            [0, 1].map(|column| self.samples.iter().map(|it| it[column]).fold(f64::INFINITY, f64::min));
        self.samples
            .iter()
            .map(|[s, ms]| (Duration::from_secs_f64(s - first_s), millis(ms - least_ms)))
            .collect()
    }
}
