//! The normal imperfections of links, besides jitter and random loss: bursts of loss, reordering, duplicates, varying
//! delay, and going down. Whatever depends on time follows from the seed and the link, so all threads and machines
//! agree.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHasher;
use statite_sky::{HostId, SkyTime};

use crate::LinkId;
use crate::clock::{Nanos, nanos};
use crate::path::{Medium, Path};
use crate::rule::Fate;

#[derive(Clone, Debug, Default)]
pub struct Impairments {
    pub ground: Impairment,
    pub laser: Impairment,
    pub outages: Vec<LinkOutage>,
}

/// Packets that were sent in one call are reordered or duplicated together.
#[derive(Clone, Debug, Default)]
pub struct Impairment {
    pub bursts: Option<Bursts>,
    /// The chance that a packet is late, so that others pass it, and by how much at most.
    pub reorder: Option<(f64, Duration)>,
    /// The chance that a packet arrives again, and how much later at most.
    pub duplicate: Option<(f64, Duration)>,
    /// Pairs of a time and the delay that is added from then on, in order. The last time is the length of the trace,
    /// which repeats. Each link starts at a different point in it.
    pub trace: Vec<(Duration, Duration)>,
}

/// Each link has one burst in each period of `every`, in both directions at once.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    pub every: Duration,
    /// The mean length of a burst. Lengths range from zero to twice this.
    pub lasts: Duration,
    /// The chance that a packet is lost meanwhile.
    pub loss: f64,
}

/// Packets that are sent over the link are lost, until routes are next refreshed and go round it.
#[derive(Clone, Debug)]
pub struct LinkOutage {
    pub between: [HostId; 2],
    pub during: Range<SkyTime>,
}

impl Impairments {
    fn of(&self, path: &Path) -> Option<&Impairment> {
        match path.medium {
            Medium::Laser => Some(&self.laser),
            Medium::Ground | Medium::Forwarded => Some(&self.ground),
            Medium::Wire | Medium::Site => None,
        }
    }

    pub(crate) fn down(&self, at: SkyTime) -> impl Iterator<Item = [HostId; 2]> {
        self.outages.iter().filter(move |it| it.during.contains(&at)).map(|it| it.between)
    }

    /// The chance of losing a packet that is sent now. The clock is read only if the answer depends on it.
    pub(crate) fn loss(&self, path: &Path, seed: u64, now: impl Fn() -> SkyTime) -> f64 {
        let links = || path.links.iter().map(|link| link.id);
        let is_crossed =
            |[a, b]: [HostId; 2]| links().any(|id| id == LinkId::Laser(a, b) || id == LinkId::Laser(b, a));
        if !self.outages.is_empty() && self.down(now()).any(is_crossed) {
            return 1.0;
        }
        let bursts = self.of(path).and_then(|it| it.bursts);
        let burst = bursts.filter(|bursts| links().any(|id| bursts.is_active(key(id, seed), now())));
        burst.map_or(path.loss, |burst| burst.loss.max(path.loss))
    }

    pub(crate) fn delay(&self, path: &Path, seed: u64, now: impl Fn() -> SkyTime) -> Nanos {
        let traced = self.of(path).filter(|it| !it.trace.is_empty());
        traced.map_or(0, |it| path.links.iter().map(|link| it.traced(key(link.id, seed), now())).sum())
    }

    pub(crate) fn disturb(&self, path: &Path, mut fate: Fate, random: &mut impl Rng) -> Fate {
        let Some(Impairment { reorder, duplicate, .. }) = self.of(path) else { return fate };
        let mut draw =
            |(chance, within)| random.random_bool(chance).then(|| random.random_range(0..=nanos(within)));
        fate.late_by += reorder.and_then(&mut draw).unwrap_or(0);
        fate.echo = fate.echo.or(duplicate.and_then(&mut draw));
        fate
    }
}

impl Impairment {
    fn traced(&self, key: u64, at: SkyTime) -> Nanos {
        let length = self.trace.last().map_or(0, |&(end, _)| nanos(end)).max(1);
        let at = (nanos(at) + key % length) % length;
        let passed = self.trace.partition_point(|&(from, _)| nanos(from) <= at);
        nanos(self.trace[passed.saturating_sub(1)].1)
    }
}

impl Bursts {
    fn is_active(&self, key: u64, at: SkyTime) -> bool {
        let (every, at) = (nanos(self.every).max(1), nanos(at));
        let mut random = SmallRng::seed_from_u64(key ^ (at / every));
        let lasts = random.random_range(0..=2 * nanos(self.lasts)).min(every);
        let begins = random.random_range(0..=every - lasts);
        (begins..begins + lasts).contains(&(at % every))
    }
}

/// The same for both directions of a link.
fn key(link: LinkId, seed: u64) -> u64 {
    let link = match link {
        LinkId::Laser(a, b) => LinkId::Laser(a.min(b), a.max(b)),
        LinkId::Up(site, host) | LinkId::Down(host, site) => LinkId::Up(site, host),
    };
    let mut hasher = FxHasher::default();
    (seed, link).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    #[test]
    fn bursts_take_their_share_of_the_time_in_runs_that_differ_by_link() {
        let bursts = Bursts { every: MS(1000), lasts: MS(50), loss: 1.0 };
        let struck = |a, b| {
            let key = key(LinkId::Laser(HostId(a), HostId(b)), 1);
            Vec::from_iter((0..200_000).filter(|&ms| bursts.is_active(key, MS(ms))))
        };
        let times = struck(0, 1);
        assert!((9_000..11_000).contains(&times.len()), "{}", times.len());
        assert!((190..=200).contains(&times.chunk_by(|a, b| a + 1 == *b).count()));
        assert!(times == struck(1, 0) && times != struck(0, 2));
    }

    #[test]
    fn a_trace_holds_each_delay_until_the_next_and_repeats() {
        let trace = [(0, 1), (10, 7), (30, 2), (40, 0)].map(|(at, delay)| (MS(at), MS(delay))).into();
        let impairment = Impairment { trace, ..Impairment::default() };
        let delays = [0, 9, 10, 29, 39, 40, 55].map(|at| impairment.traced(0, MS(at)));
        assert_eq!(delays, [1, 1, 7, 7, 2, 1, 7].map(|delay| nanos(MS(delay))));
    }
}
