//! Promise 9: the pause is not kept low by raising ordinary latency, by stalling at other times, or by making many
//! needless easy moves.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::SiteId;
use statite_sky::{Sky, SkyTime};

use super::latency::Sample;
use super::overload::Containment;
use super::stalls::Stalls;
use crate::faults::Faults;
use crate::violation::{Check, require};
use crate::{Distribution, Limits, Spread};

/// Latencies of served inputs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    pub all: Distribution,
    pub floor: Distribution,
    /// Latency minus the floor, leaving out inputs that waited during a fault or the 5 s after it, and those that
    /// overload excuses.
    pub above_floor: Distribution,
}

impl Latencies {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        self.floor.merge(&other.floor);
        self.above_floor.merge(&other.above_floor);
    }
}

#[derive(Default)]
pub(crate) struct NoHiding {
    pub latencies: Latencies,
    pub stalls: Stalls,
    pub longest_gap: Duration,
    last_output: Option<SkyTime>,
}

impl NoHiding {
    /// The caller passes samples in seconds after they were served, so that a fault that is reported late still excuses
    /// them.
    pub fn served(&mut self, sample: Sample, faults: &Faults, containment: &mut Containment) {
        let Sample { due, latency, floor } = sample;
        let above = latency.saturating_sub(floor);
        self.latencies.all.add(latency);
        self.latencies.floor.add(floor);
        if !faults.touch(due, due + latency)
            && let Some(tally) = containment.tally(sample, &mut self.latencies.above_floor)
        {
            tally.add(above);
        }
        self.stalls.served(due, above);
    }

    /// An output was delivered. Only the time for which an input was waiting counts as a gap.
    pub fn delivered(&mut self, at: SkyTime, waiting_since: Option<SkyTime>) {
        if let Some((last, waiting)) = self.last_output.replace(at).zip(waiting_since) {
            self.longest_gap = self.longest_gap.max(at.saturating_sub(last.max(waiting)));
        }
    }
}

/// Judges one session's number of planned moves during the time that it ran.
pub(crate) fn judge_moves(
    moves: usize,
    site: SiteId,
    ran: (SkyTime, SkyTime),
    sky: &Sky,
    limits: &Limits,
) -> Check {
    let orbit_s = ran.1.saturating_sub(ran.0).as_secs_f64() * sky.speedup();
    // One more than the windows force, because the first host need not have had the longest window.
    let allowed = ((orbit_s / limits.stay_s).ceil() as usize).max(forced_moves(site, ran, sky) + 1);
    require!(
        moves <= allowed,
        "{moves} planned moves in {orbit_s:.0} s of orbit time, where {allowed} are allowed"
    );
    Ok(())
}

/// How many moves a session makes if it always takes the longest window and stays until that ends.
fn forced_moves(site: SiteId, (from, until): (SkyTime, SkyTime), sky: &Sky) -> usize {
    let windows = sky.windows(site, from, until);
    let stay_from = |&now: &SkyTime| {
        let open = windows.iter().filter(|window| window.set > now);
        let start = open.clone().map(|window| window.rise.max(now)).min()?;
        open.filter(|window| window.rise <= start).map(|window| window.set).max()
    };
    std::iter::successors(stay_from(&from), stay_from).take_while(|&set| set < until).count()
}

pub(crate) fn judge(above_floor: Spread, limits: &Limits) -> Check {
    let quantiles = [
        ("median", above_floor.p50, limits.above_floor_p50_ms),
        ("p99.9", above_floor.p999, limits.above_floor_p999_ms),
    ];
    for (name, value, limit) in quantiles {
        let value = value.filter(|_| !limits.lossy).unwrap_or(0.0);
        require!(
            value <= limit,
            "{name} latency is {value:.2} ms above the floor, over the limit of {limit} ms"
        );
    }
    Ok(())
}
