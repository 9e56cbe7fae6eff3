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
    /// By when each took over.
    sources: BTreeMap<SkyTime, HostId>,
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
            Notice::TookOver { .. } => _ = self.sources.insert(at, host),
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
            let based = hot.map_or(ended, |(at, catch_up)| at.saturating_sub(catch_up));
            // With no fence, it was to follow the host that was the source when it had its base.
            let source = fence.or_else(|| Some((*self.sources.range(..=based).next_back()?.1, based)));
            let window = source.filter(|_| !urgent).and_then(|(source, at)| sky.window(source, site, at));
            (!disturbed(began, ended)).then(|| Seeding {
                session,
                host,
                based_s: based.as_secs_f64(),
                hot_s: hot.map(|(at, _)| at.as_secs_f64()),
                source_sets_s: window.map(|window| window.set.as_secs_f64()),
                is_unused: fence.is_none(),
            })
        };
        all.filter_map(seeding).collect()
    }
}

#[cfg(test)]
mod tests {
    use statite_check::Limits;
    use statite_protocol::Term;
    use statite_sky::{SkyConfig, WrittenPass};

    use super::*;

    #[test]
    fn an_early_seeding_with_no_fence_is_late_only_if_it_misses_both_limits() {
        let passes = vec![WrittenPass { host: 0, set_s: 100.0, ..WrittenPass::default() }];
        let sky = SkyConfig { sites: vec!["farm".into()], passes, ..SkyConfig::default() }.build().unwrap();
        let is_in_time = |(within, hot_at, catch_up)| {
            let ([within, hot_at, catch_up], mut seedings) =
                ([within, hot_at, catch_up].map(Duration::from_secs), Seedings::default());
            seedings.note(SkyTime::ZERO, HostId(0), &Notice::TookOver { term: Term(1), fenced_from: None });
            seedings.note(SkyTime::ZERO, HostId(1), &Notice::Seeding { donor: HostId(0), within });
            seedings.note(hot_at, HostId(1), &Notice::Hot { catch_up });
            seedings.finish(0, SiteId(0), &sky, |_, _| false)[0].judge(&Limits::default()).is_ok()
        };
        assert_eq!([(60, 95, 30), (60, 97, 3)].map(is_in_time), [true; 2]);
        assert_eq!([(60, 97, 30), (60, 120, 30), (0, 50, 5)].map(is_in_time), [false; 3]);
    }
}
