//! Reconstructs each projection's seeding from host notices, for promise 13 (catch-up).

use std::collections::BTreeMap;
use std::time::Duration;

use statite_check::Seeding;
use statite_protocol::{HostId, MoveCause, Notice, SiteId};
use statite_sky::{Sky, SkyTime};

/// A base whose deadline is at most this far away is sent as fast as the link allows.
const URGENT: Duration = Duration::from_secs(2);

/// The seedings of one session.
#[derive(Default)]
pub struct Seedings {
    /// Each host's latest seeding.
    open: BTreeMap<HostId, SeedingTimes>,
    done: Vec<(HostId, SeedingTimes)>,
}

#[derive(Clone, Copy)]
struct SeedingTimes {
    began: SkyTime,
    urgent: bool,
    /// When it was first hot, and how long after having its base.
    hot: Option<(SkyTime, Duration)>,
    /// The first planned fence to this host: from whom, and when.
    fence: Option<(HostId, SkyTime)>,
}

impl Seedings {
    pub fn note(&mut self, at: SkyTime, host: HostId, notice: &Notice) {
        match *notice {
            Notice::Seeding { within, .. } => {
                let new = SeedingTimes { began: at, urgent: within <= URGENT, hot: None, fence: None };
                self.done.extend(self.open.insert(host, new).map(|old| (host, old)));
            }
            Notice::Hot { catch_up } => {
                self.open.entry(host).and_modify(|it| _ = it.hot.get_or_insert((at, catch_up)));
            }
            Notice::Fencing { to, why: MoveCause::Planned, .. } => {
                self.open.entry(to).and_modify(|it| _ = it.fence.get_or_insert((host, at)));
            }
            Notice::Retired => self.done.extend(self.open.remove_entry(&host)),
            _ => {}
        }
    }

    /// Leaves out a seeding that was abandoned, and any for which `disturbed(from, until)` is true.
    pub fn finish(
        &self,
        session: u32,
        site: SiteId,
        sky: &Sky,
        disturbed: impl Fn(SkyTime, SkyTime) -> bool,
    ) -> Vec<Seeding> {
        let all = self.done.iter().copied().chain(self.open.iter().map(|(&host, &it)| (host, it)));
        let seeding = |(host, SeedingTimes { began, urgent, hot, fence }): (HostId, SeedingTimes)| {
            let ended = hot.map(|(at, _)| at).or(fence.map(|(_, at)| at))?;
            let window = fence.filter(|_| !urgent).and_then(|(source, at)| sky.window(source, site, at));
            (!disturbed(began, ended)).then(|| Seeding {
                session,
                host,
                based_s: hot.map_or(ended, |(at, catch_up)| at.saturating_sub(catch_up)).as_secs_f64(),
                hot_s: hot.map(|(at, _)| at.as_secs_f64()),
                source_sets_s: window.map(|window| window.set.as_secs_f64()),
            })
        };
        all.filter_map(seeding).collect()
    }
}
