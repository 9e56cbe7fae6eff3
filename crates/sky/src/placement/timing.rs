//! The two kinds of time, and the margins that placement keeps.
//!
//! Speeding up the sky shortens windows but not the work of connecting, seeding or retrying. So
//! each margin is an amount of orbit time with a floor in real time.

use std::time::Duration;

use crate::ids::SkyTime;

/// Every margin is in seconds of orbit time.
#[derive(Clone, Debug)]
pub(crate) struct Timing {
    pub speedup: f64,
    start: f64,
    /// No stay is planned shorter than this unless the windows force it.
    pub least_stay: f64,
    /// From a successor's rising to the earliest fence: clients have to connect to it.
    pub connect: f64,
    /// From the last planned fence to the source's setting: room to try again.
    pub retry: f64,
    /// Fences of different sessions are spread over this much of an overlap.
    pub spread: f64,
    /// A successor is seeded from this long before its fence.
    pub seed: f64,
    /// A member is replaced from this long before it stops being of use.
    pub replace: f64,
    /// A newcomer is seeded as a learner from this long before it is wanted as a voter.
    pub foresight: f64,
    /// From having a base to being hot.
    pub catch_up: f64,
    /// A successor is hot this long before its source sets.
    pub hot_before_set: f64,
    /// How long a source that must leave waits for its successor to be quite ready.
    pub short_notice: f64,
}

impl Timing {
    pub fn new(speedup: f64, start: f64) -> Self {
        let margin = |orbit: f64, real: f64| orbit.max(real * speedup);
        Self {
            speedup,
            start,
            least_stay: 60.0,
            connect: margin(3.0, 0.7),
            retry: margin(8.0, 1.2),
            spread: margin(40.0, 2.0),
            seed: margin(60.0, 9.0),
            replace: margin(45.0, 4.0),
            foresight: margin(20.0, 5.0),
            catch_up: margin(6.0, 1.5),
            hot_before_set: margin(4.0, 4.0),
            short_notice: margin(0.0, 5.0),
        }
    }

    pub fn orbit_time(&self, t: SkyTime) -> f64 {
        self.start + self.orbit(t)
    }

    pub fn sky_time(&self, t: f64) -> SkyTime {
        self.real(t - self.start)
    }

    pub fn orbit(&self, real: Duration) -> f64 {
        real.as_secs_f64() * self.speedup
    }

    /// Negative lengths become zero.
    pub fn real(&self, orbit: f64) -> Duration {
        Duration::try_from_secs_f64((orbit / self.speedup).max(0.0)).unwrap_or(Duration::MAX)
    }
}
