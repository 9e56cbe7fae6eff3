//! Takes a log round a link that logs alone are about to fill, by way of other hosts over the site.
//!
//! Bases can wait or take spare routes, but a log that does not fit stops its session. A few links carry most of a
//! region's logs, and those beside them have room.

use super::Planner;
use crate::advice::{LogPath, Situation};
use crate::booking::LinkId;
use crate::geometry::Span;
use crate::ids::HostId;
use crate::routing::Link;

/// A log leaves a link once logs take this share of it.
const FULL: f64 = 0.6;
/// The same for the log that commits wait for, since a detour delays those.
const FULL_FOR_COMMITS: f64 = 0.8;
/// Another way must be emptier by this much, and by `PER_LINK` more for each link that it adds.
const MARGIN: f64 = 0.1;
const PER_LINK: f64 = 0.03;
/// A detour crosses at most this many links more than the straight route.
const MOST_EXTRA_LINKS: usize = 2;
/// Its hosts are in range within this much orbit time. Satellites that never are may run no host.
const OVERHEAD_WITHIN: f64 = 30.0;
/// Once other logs take this share of a link, every host in range is told of a log that crosses it.
const WORTH_TELLING: f64 = 0.3;
// A link's users must know of each other before any has to leave it.
const _: () = assert!(WORTH_TELLING < FULL - MARGIN && FULL < FULL_FOR_COMMITS);

/// How a log gets to a member, and the links that it crosses. It goes straight if there is no `path`.
#[derive(Clone)]
pub(super) struct Way {
    pub path: Option<LogPath>,
    pub links: Vec<Link>,
}

impl Planner<'_> {
    /// `usual`, unless that is full and a detour is not. The session's logs for other members cross `taken`.
    pub(super) fn way_with_room(
        &self,
        situation: &Situation,
        host: HostId,
        usual: Way,
        taken: &[LinkId],
        holds_up_commits: bool,
    ) -> Way {
        let share = |way: &Way, counted: &dyn Fn(u64) -> bool| {
            let share = |link: &Link| {
                let copies = 1 + taken.iter().filter(|&&it| it == link.id()).count();
                let own = situation.log_bytes_per_second as f64 * copies as f64;
                (own + situation.other_logs_on(link.id(), counted)) / link.bytes_per_second()
            };
            way.links.iter().map(share).fold(0.0, f64::max)
        };
        // A session gives way only to those with a lower salt. Otherwise all would leave a link together.
        let share_ahead = |way: &Way| share(way, &|session| session < situation.salt);
        let is_booked = |way: &Way| {
            let booked =
                |link: &Link| situation.own_booking().is_some_and(|it| it.log_links.contains(&link.id()));
            way.links.iter().all(booked)
        };
        let full = if holds_up_commits { FULL_FOR_COMMITS } else { FULL };
        // Each change of way makes the source send entries again.
        if share_ahead(&usual) <= if is_booked(&usual) { full } else { full - MARGIN } {
            return usual;
        }
        let detours = self.detours(situation, host);
        let present = [&usual].into_iter().chain(&detours).find(|way| is_booked(way)).unwrap_or(&usual);
        if share_ahead(present) <= full {
            return present.clone();
        }
        let price = |way: &Way| share(way, &|_| true) + PER_LINK * way.links.len() as f64;
        let best = detours.iter().chain([&usual]).min_by(|a, b| price(a).total_cmp(&price(b)));
        best.filter(|best| price(best) + MARGIN < price(present)).unwrap_or(present).clone()
    }

    /// Whether sources outside the crew need to know of a log on these links. Hosts otherwise hear only of their own
    /// crews, and would miss the logs that merely pass through them.
    pub(super) fn shares_busy_link(&self, situation: &Situation, links: &[LinkId]) -> bool {
        links.iter().any(|&link| {
            let capacity = self.geometry.link_bytes_per_second(link.0);
            capacity.is_some_and(|it| situation.other_logs_on(link, |_| true) > WORTH_TELLING * it)
        })
    }

    /// The ways to `host` by one other host, or by two that are neighbours.
    fn detours(&self, situation: &Situation, host: HostId) -> Vec<Way> {
        let links = |from, to| self.route(from, to).map(|route| route.links);
        let Some(straight) = links(situation.source, host) else { return Vec::new() };
        let most_links = straight.len() + MOST_EXTRA_LINKS;
        let is_free = |it: &HostId| ![situation.source, host].contains(it) && !situation.avoid.contains(it);
        let soon = Span::new(self.now - OVERHEAD_WITHIN, self.now + OVERHEAD_WITHIN);
        let overhead = self.timetable.entries.iter().map(|it| it.pass).filter(|it| it.span().overlaps(soon));
        let stops: Vec<_> = (overhead.map(|pass| pass.host).filter(is_free))
            .filter_map(|it| Some((it, links(situation.source, it)?, links(it, host)?)))
            .filter(|(_, to, from)| to.len() + from.len() <= most_links)
            .collect();
        let mut ways: Vec<Way> = Vec::new();
        for (near, to_near, _) in &stops {
            for (far, _, from_far) in &stops {
                let Some(between) = links(*near, *far).filter(|it| it.len() <= 1) else { continue };
                let links = [to_near.as_slice(), &between, from_far].concat();
                let is_loop = |(i, link): (usize, &Link)| links[..=i].iter().any(|it| it.from == link.to);
                if links.len() <= most_links && links != straight && !links.iter().enumerate().any(is_loop) {
                    ways.push(Way { path: Some(LogPath::Over((*near, *far))), links });
                }
            }
        }
        // Of two ways over the same links, the first has fewer hosts to forward it.
        ways.sort_by_key(|way| (way.links.len(), !matches!(way.path, Some(LogPath::Over((a, b))) if a == b)));
        ways
    }
}
