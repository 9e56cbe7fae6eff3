//! A sky whose passes and links are written down instead of following from orbits.

mod links;

use crate::config::{SkyConfig, WrittenPass};
use crate::error::{ConfigError, MAX_HOSTS, within};
use crate::geometry::{Geometry, Span};
use crate::ids::{HostId, SiteId};
use crate::routing::{Link, Route};

const TIMES_S: std::ops::RangeInclusive<f64> = -1e9..=1e9;
const DELAYS_MS: std::ops::RangeInclusive<f64> = 0.0..=10_000.0;

#[derive(Clone, Debug)]
struct Sighting {
    site: SiteId,
    window: Span,
    ground_ms: f64,
}

#[derive(Clone, Debug, Default)]
struct Host {
    plane: Option<u32>,
    sightings: Vec<Sighting>,
    /// One per pass, so they may overlap.
    reaches: Vec<Span>,
}

#[derive(Debug)]
pub(crate) struct Written {
    hosts: Vec<Host>,
    period: Option<f64>,
    links: links::Links,
}

impl Written {
    pub fn new(config: &SkyConfig, sites: &[String]) -> Result<Self, ConfigError> {
        within("ground_ms", config.ground_ms, DELAYS_MS)?;
        within("reach_before_s", config.reach_before_s, 0.0..=1e9)?;
        within("reach_after_s", config.reach_after_s, 0.0..=1e9)?;
        let (passes, period) = match (&config.train, config.period_s) {
            (Some(_), Some(_)) => {
                return Err(ConfigError::new("period_s", "a train sets its own period; remove this"));
            }
            (Some(train), None) => train.passes(sites).map(|(passes, period)| (passes, Some(period)))?,
            (None, period) => {
                (config.passes.clone(), period.map(|p| within("period_s", p, 1.0..=1e9)).transpose()?)
            }
        };
        let mut host_count = 0;
        for (i, pass) in passes.iter().enumerate() {
            host_count =
                host_count.max(within(format!("passes[{i}].host"), pass.host, 0..=MAX_HOSTS - 1)? + 1);
        }
        let links = links::Links::new(config, host_count)?;
        let mut sky = Self { hosts: vec![Host::default(); host_count as usize], period, links };
        for (i, pass) in passes.iter().enumerate() {
            sky.add(pass, config, sites).map_err(|error| error.under(&format!("passes[{i}]")))?;
        }
        Ok(sky)
    }

    fn add(&mut self, pass: &WrittenPass, config: &SkyConfig, sites: &[String]) -> Result<(), ConfigError> {
        let id = HostId(pass.host);
        let window =
            Span::new(within("rise_s", pass.rise_s, TIMES_S)?, within("set_s", pass.set_s, TIMES_S)?);
        if window.end <= window.start {
            let problem =
                format!("{id} sets at {}, before it has risen; give more than {}", window.end, window.start);
            return Err(ConfigError::new("set_s", problem));
        }
        if self.period.is_some_and(|period| window.end - window.start >= period) {
            return Err(ConfigError::new(
                "set_s",
                "the window lasts a whole period; shorten it or raise period_s",
            ));
        }
        let ground_ms = within("ground_ms", pass.ground_ms.unwrap_or(config.ground_ms), DELAYS_MS)?;
        let before =
            within("reach_before_s", pass.reach_before_s.unwrap_or(config.reach_before_s), 0.0..=1e9)?;
        let after = within("reach_after_s", pass.reach_after_s.unwrap_or(config.reach_after_s), 0.0..=1e9)?;

        for name in if pass.sites.is_empty() { sites } else { &pass.sites } {
            let Some(site) = sites.iter().position(|site| site == name).map(|i| SiteId(i as u32)) else {
                return Err(ConfigError::new(
                    "sites",
                    format!("there is no site \"{name}\"; choose from {sites:?}"),
                ));
            };
            if !self.windows(id, site, window).is_empty() {
                let problem =
                    format!("{id} is already over \"{name}\" during this window; join the two passes");
                return Err(ConfigError::new("rise_s", problem));
            }
            self.hosts[id.0 as usize].sightings.push(Sighting { site, window, ground_ms });
        }
        let host = &mut self.hosts[id.0 as usize];
        if host.plane.zip(pass.plane).is_some_and(|(earlier, now)| earlier != now) {
            return Err(ConfigError::new(
                "plane",
                format!("an earlier pass puts {id} in another plane; give it once"),
            ));
        }
        host.plane = host.plane.or(pass.plane);
        host.reaches.push(Span::new(window.start - before, window.end + after));
        Ok(())
    }

    /// The first repetition of `span` that has not ended by `t`.
    fn next_repeat(&self, span: Span, t: f64) -> Option<Span> {
        let Some(period) = self.period else { return (span.end > t).then_some(span) };
        let turns = ((t - span.end) / period).floor();
        // Rounding can leave the first candidates ending exactly at `t`.
        (0..3).map(|extra| span.shifted((turns + f64::from(extra)) * period)).find(|repeat| repeat.end > t)
    }

    fn sightings(&self, host: HostId, site: SiteId) -> impl Iterator<Item = &Sighting> {
        self.hosts[host.0 as usize].sightings.iter().filter(move |sighting| sighting.site == site)
    }
}

impl Geometry for Written {
    fn host_count(&self) -> u32 {
        self.hosts.len() as u32
    }

    fn plane(&self, host: HostId) -> u32 {
        self.hosts[host.0 as usize].plane.unwrap_or(host.0)
    }

    fn windows(&self, host: HostId, site: SiteId, during: Span) -> Vec<Span> {
        let repeats = |sighting: &Sighting| {
            let window = sighting.window;
            std::iter::successors(self.next_repeat(window, during.start), move |last| {
                self.next_repeat(window, last.end)
            })
            .take_while(move |repeat| repeat.overlaps(during))
        };
        self.sightings(host, site).flat_map(repeats).collect()
    }

    fn ground_ms(&self, host: HostId, site: SiteId, t: f64) -> Option<f64> {
        self.sightings(host, site)
            .find(|sighting| self.next_repeat(sighting.window, t).is_some_and(|window| window.contains(t)))
            .map(|sighting| sighting.ground_ms)
    }

    fn reach(&self, host: HostId, t: f64) -> Option<Span> {
        let reaches = &self.hosts[host.0 as usize].reaches;
        let first_after = |t| {
            reaches
                .iter()
                .filter_map(|&span| self.next_repeat(span, t))
                .min_by(|a, b| a.start.total_cmp(&b.start))
        };
        let mut reach = first_after(t)?;
        while let Some(next) = first_after(reach.end).filter(|next| next.start <= reach.end) {
            reach.end = next.end;
            if self.period.is_some_and(|period| reach.end - reach.start >= period) {
                return Some(Span::ALWAYS);
            }
        }
        Some(reach)
    }

    fn route(&self, from: HostId, to: HostId, _: f64) -> Option<Route> {
        self.links.route(from, to)
    }

    fn parallel_links(&self, from: HostId, to: HostId) -> Vec<Link> {
        self.links.parallel(from, to)
    }

    fn near(&self, from: HostId, _: f64, limit_ms: f64) -> Vec<(HostId, f64)> {
        self.links.near(from, limit_ms)
    }

    fn detour(&self, from: HostId, to: HostId, _: f64, down: &[[HostId; 2]]) -> Option<Route> {
        self.links.detour(from, to, down)
    }

    fn connected(&self, a: HostId, b: HostId) -> bool {
        self.links.connected(a, b)
    }
}
