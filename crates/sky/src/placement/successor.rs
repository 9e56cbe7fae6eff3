//! Choosing one session's next host, and the instant of its fence.

use super::timetable::Entry;
use super::{Planner, View, cost};
use crate::advice::Situation;
use crate::booking::BookedBase;
use crate::busy::BusyShares;
use crate::geometry::Pass;
use crate::ids::HostId;
use crate::salt::scatter;

/// Keeps the instant of a session's fence independent of its preference for hosts.
const FENCE_SUBJECT: u64 = u64::MAX;

/// A planned handover, in orbit time.
pub(super) struct Handover {
    pub to: Pass,
    pub fence: f64,
    pub latest: f64,
}

impl Planner<'_> {
    pub(super) fn next_handover(&self, situation: &Situation, view: &View) -> Option<Handover> {
        let serving = view.pass.filter(|pass| pass.rise <= self.now);
        if let Some(handover) = self.to_pinned(situation, serving) {
            return Some(handover);
        }
        let unfit = situation.avoid.contains(&situation.source);
        if (serving.is_none() || unfit)
            && let Some(handover) = self.early_handover(situation, view, serving)
        {
            return Some(handover);
        }
        self.along_chain(situation, view)
    }

    /// The hosts in range that a new session could start on, best first.
    pub(super) fn first_sources(&self, salt: u64, avoid: &[HostId], busy: &BusyShares) -> Vec<HostId> {
        let mut sources: Vec<(f64, HostId)> = (self.timetable.entries.iter())
            .filter(|entry| entry.pass.span().contains(self.now) && !avoid.contains(&entry.pass.host))
            .map(|entry| {
                let own = self.preference(salt, entry.pass.host)
                    + self.short_pass_cost(entry.pass) / 2.0
                    + cost::busy(busy.of(entry.pass.host));
                (entry.onward + cost::FIRST_SALT * own, entry.pass.host)
            })
            .collect();
        sources.sort_by(|a, b| a.0.total_cmp(&b.0));
        sources.into_iter().map(|(_, host)| host).collect()
    }

    /// The ordinary case: leave near the end of the window, for the start of the best chain.
    fn along_chain(&self, situation: &Situation, view: &View) -> Option<Handover> {
        let own = self.timetable.entry_of(situation.source, self.now)?;
        let from = own.pass;
        let priced = self.options(situation).filter_map(|entry| {
            let chain = self.timetable.chain(self.geometry, self.timing, own, entry)?;
            Some((chain + self.session_price(situation, entry.pass.host), entry.pass))
        });
        let to =
            self.cheapest_with_links(situation, view, priced).filter(|to| to.host != situation.source)?;
        Some(if to.rise < from.set {
            self.within_overlap(situation, from, to)
        } else {
            self.across_gap(from, to)
        })
    }

    /// Adds the price of each successor's links, for as long as that could change the choice: finding routes is expensive.
    fn cheapest_with_links(
        &self,
        situation: &Situation,
        view: &View,
        priced: impl Iterator<Item = (f64, Pass)>,
    ) -> Option<Pass> {
        let mut priced: Vec<_> = priced.collect();
        priced.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut best: Option<(f64, Pass)> = None;
        for (price, pass) in priced {
            if best.is_some_and(|(least, _)| least <= price) {
                break;
            }
            let price = price + cost::congestion(self.link_use(situation, view, pass.host));
            best = best.filter(|&(least, _)| least <= price).or(Some((price, pass)));
        }
        best.map(|(_, pass)| pass)
    }

    /// The share of the time left that a base would take to reach `host`, behind those that are ahead of it.
    ///
    /// A session counts only the bases that have started or that go before its own. If all counted each other, they
    /// would all leave a busy link together.
    fn link_use(&self, situation: &Situation, view: &View, host: HostId) -> f64 {
        if situation.has_base(host) || host == situation.source {
            return 0.0;
        }
        let due = self.timing.sky_time(self.last_moment(view));
        let fetch = situation.fetch_of(host).filter(|fetch| fetch.donor.is_some());
        let bytes = fetch.and_then(|fetch| fetch.bytes_left).unwrap_or(situation.state_bytes);
        let is_ahead = |session: u64, other: &BookedBase| {
            other.crosses_before(due) || (fetch.is_none() && (other.due, session) < (due, situation.salt))
        };
        let donors = situation.hot.iter().copied().filter(|&it| self.is_known(it)).chain([situation.source]);
        let seconds = donors
            .filter_map(|donor| Some(self.booked_path(situation, donor, host)?.seconds(bytes, is_ahead)));
        let left = self.until(self.last_moment(view)).max(self.timing.real(self.timing.retry));
        seconds.fold(f64::INFINITY, f64::min) / left.as_secs_f64()
    }

    fn within_overlap(&self, situation: &Situation, from: Pass, to: Pass) -> Handover {
        let timing = self.timing;
        let since = self.now - timing.orbit(situation.tenure);
        // In a short overlap the margins shrink together and leave a fifth of it for spreading.
        let squeeze = (0.8 * (from.set - to.rise) / (timing.connect + timing.retry)).min(1.0);
        let last = from.set - timing.retry * squeeze;
        let first = (to.rise + timing.connect * squeeze).max(last - timing.spread);
        // A source that has only just taken over stays longer, but never so that all fences coincide.
        let rested = since + timing.least_stay.max(timing.seed);
        let first = first.max(rested.min(last - (last - first) / 3.0));
        // After its fence the log crosses the other way, and leaves the link to the bases that are still to come.
        let path = self.booked_path(situation, situation.source, to.host);
        let is_needed = path
            .is_some_and(|path| path.backlog(0) > self.until(last).as_secs_f64() && path.log_share(0) > 0.2);
        let earliest = to.rise + timing.connect * squeeze;
        let (first, span) =
            if is_needed { (earliest, (last - earliest) / 3.0) } else { (first, last - first) };
        let fence = first + span * scatter(situation.salt, FENCE_SUBJECT);
        Handover { to, fence, latest: last + (from.set - last) / 2.0 }
    }

    /// The source serves to the end of its window, then leaves while both hosts can be reached.
    fn across_gap(&self, from: Pass, to: Pass) -> Handover {
        let reach = |host, t| self.geometry.reach(host, t);
        let fence = reach(to.host, from.set).map_or(from.set, |reach| reach.start.max(from.set));
        let cut_off = reach(from.host, from.rise).map_or(from.set, |reach| reach.end) - self.timing.retry;
        Handover { to, fence: fence.min(cut_off), latest: to.rise.min(cut_off) }
    }

    /// The source is out of range or unfit. Returns nothing if no other host can serve sooner than it.
    fn early_handover(&self, situation: &Situation, view: &View, serving: Option<Pass>) -> Option<Handover> {
        // While the source still serves there is time to seed a near host. Otherwise clients are waiting.
        let unseeded = if serving.is_some() { 2.0 * cost::BASE } else { cost::OUTAGE };
        // A source that cannot keep up gains nothing by leaving for another that cannot.
        let is_futile = |host| {
            serving.is_some() && [situation.source, host].iter().all(|&it| situation.busy.is_hopeless(it))
        };
        let others = self
            .options(situation)
            .filter(|entry| entry.pass.host != situation.source && !is_futile(entry.pass.host));
        let priced = others.map(|Entry { pass, onward, .. }| {
            let wait = if pass.rise > self.now { 10.0 * (cost::OUTAGE + pass.rise - self.now) } else { 0.0 };
            let seeding = match situation.members.contains(&pass.host) {
                false => unseeded,
                // Waiting clients are served sooner by any member that has its base.
                true if serving.is_none() && !situation.has_base(pass.host) => unseeded / 2.0,
                true => 0.0,
            };
            let hop = cost::hop(view.near.hop_ms(pass.host));
            let future = onward.min(cost::OUTAGE) + self.short_pass_cost(*pass);
            // It is worth waiting for a base to have a host that can keep up.
            let slow = if situation.busy.is_hopeless(pass.host) { cost::OUTAGE } else { 0.0 };
            (wait + seeding + hop + future + slow + self.session_price(situation, pass.host), *pass)
        });
        let to = self.cheapest_with_links(situation, view, priced)?;
        match serving {
            Some(from) => (to.rise < from.set).then(|| self.at_short_notice(from, to)),
            None => {
                let fit = !situation.avoid.contains(&situation.source);
                let rises_first = view.pass.is_some_and(|own| own.rise <= to.rise);
                (!(fit && rises_first)).then_some(Handover { to, fence: self.now, latest: to.rise })
            }
        }
    }

    fn to_pinned(&self, situation: &Situation, serving: Option<Pass>) -> Option<Handover> {
        let pinned = situation.pinned.filter(|&host| host != situation.source)?;
        let to = self.options(situation).map(|entry| entry.pass).find(|pass| pass.host == pinned)?;
        // A host about to set would have to hand the session straight back.
        if to.set - self.now < self.timing.connect + self.timing.retry {
            return None;
        }
        match serving {
            Some(from) => (to.rise + self.timing.connect < from.set).then(|| self.at_short_notice(from, to)),
            None => (to.rise <= self.now).then_some(Handover { to, fence: self.now, latest: self.now }),
        }
    }

    fn at_short_notice(&self, from: Pass, to: Pass) -> Handover {
        let last = from.set - (self.timing.retry / 2.0).min((from.set - to.rise) / 2.0);
        let fence = (to.rise + self.timing.connect).min(last).max(self.now);
        Handover { to, fence, latest: (fence + self.timing.short_notice).min(last).max(fence) }
    }

    /// The passes that have not ended, of hosts that the session may use.
    fn options(&self, situation: &Situation) -> impl Iterator<Item = &Entry> {
        self.timetable.entries.iter().filter(|Entry { pass, .. }| {
            pass.set > self.now
                && !situation.avoid.contains(&pass.host)
                && self.geometry.connected(situation.source, pass.host)
        })
    }

    /// The price of arriving now on a pass that leaves little time to prepare the next handover.
    fn short_pass_cost(&self, pass: Pass) -> f64 {
        let left = pass.set - self.now.max(pass.rise);
        let needed = self.timing.short_notice + self.timing.retry;
        cost::short_stay(self.timing, left) + cost::OUTAGE / 2.0 * (1.0 - left / needed).max(0.0)
    }

    /// How one session's price for a host differs from every other session's.
    fn session_price(&self, situation: &Situation, host: HostId) -> f64 {
        let seeded = if situation.members.contains(&host) { cost::BASE } else { 0.0 };
        let advised = if situation.successor == Some(host) { cost::HYSTERESIS } else { 0.0 };
        let wasted = if self.would_cross_twice(situation, host) { cost::SECOND_CROSSING } else { 0.0 };
        self.preference(situation.salt, host)
            + cost::busy(situation.busy.of(host))
            + wasted
            + self.crowding(situation, host)
            - seeded
            - advised
    }

    /// Whether a member is across the thin links to `host` already, and could not be its donor: it is not hot yet, or
    /// `host` would be seeded at once to replace a lost voter.
    fn would_cross_twice(&self, situation: &Situation, host: HostId) -> bool {
        let is_across =
            |it| self.is_known(it) && !self.geometry.parallel_links(situation.source, it).is_empty();
        let is_wasted = |it: &HostId| {
            (situation.needs_repair || !situation.hot.contains(it))
                && !situation.avoid.contains(it)
                && is_across(*it)
        };
        !situation.members.contains(&host) && situation.members.iter().any(is_wasted) && is_across(host)
    }

    fn preference(&self, salt: u64, host: HostId) -> f64 {
        cost::PLANE_SALT * scatter(!salt, u64::from(self.geometry.plane(host)))
            + cost::HOST_SALT * scatter(salt, u64::from(host.0))
    }
}

pub(super) fn cheapest<T>(priced: impl Iterator<Item = (f64, T)>) -> Option<T> {
    priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, option)| option)
}
