//! What the links carry in each step of a forecast. Logs go first, and bases share the rest.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use super::LinkPeak;
use crate::booking::LinkId;
use crate::ids::{HostId, SkyTime};
use crate::placement::USABLE;
use crate::routing::Link;
use crate::sky::Sky;
use crate::spare_routes::RouteNumber;

/// Routes change slowly, and finding them is the most expensive part of a forecast. In orbit time.
const ROUTE_LIFETIME_S: f64 = 30.0;
/// How often the bases on one kind of route share out again what others could not use.
const ROUNDS: usize = 5;
/// A smaller rate counts as none.
const LEAST_MBIT: f64 = 1e-6;

/// A log or a base on its way to one member, and the rate that it asks for.
pub(super) struct Flow {
    pub from: HostId,
    pub to: HostId,
    pub mbit: f64,
}

pub(super) struct Links<'a> {
    sky: &'a Sky,
    now: SkyTime,
    /// A route that does not exist has no links.
    routes: BTreeMap<(HostId, HostId, RouteNumber), Rc<[Link]>>,
    routes_expire: SkyTime,
    /// In this step.
    carried: BTreeMap<LinkId, LinkPeak>,
    peaks: BTreeMap<LinkId, LinkPeak>,
}

/// A share of the base at some place in a list, and the links that it crosses.
struct Stripe {
    base: usize,
    share: f64,
    links: Rc<[Link]>,
}

impl<'a> Links<'a> {
    pub fn new(sky: &'a Sky) -> Self {
        let (now, routes, routes_expire, carried, peaks) = Default::default();
        Self { sky, now, routes, routes_expire, carried, peaks }
    }

    pub fn begin_step(&mut self, now: SkyTime) {
        self.now = now;
        if now >= self.routes_expire {
            self.routes.clear();
            self.routes_expire = now + self.sky.timing.real(ROUTE_LIFETIME_S);
        }
    }

    pub fn carry_log(&mut self, Flow { from, to, mbit }: Flow) {
        for link in self.route(from, to, RouteNumber::QUICKEST).iter() {
            let carried = self.carried_by(link);
            carried.live_mbit += mbit;
            carried.total_mbit += mbit;
        }
    }

    /// Returns the rate that each base gets. What one route cannot carry goes over the next, if there is one.
    pub fn carry_bases(&mut self, bases: &[Flow], step: Duration) -> Vec<f64> {
        let mut lacking: Vec<_> = bases.iter().map(|base| base.mbit).collect();
        for number in RouteNumber::ALL {
            let short = bases.iter().enumerate().filter(|&(base, _)| lacking[base] > LEAST_MBIT);
            let mut stripes: Vec<_> =
                short.flat_map(|(base, flow)| self.stripes(base, flow, number)).collect();
            for _ in 0..ROUNDS {
                self.share_out(&stripes, &mut lacking, step);
                stripes.retain(|it| {
                    lacking[it.base] > LEAST_MBIT
                        && it.links.iter().all(|link| self.spare_mbit(link) > LEAST_MBIT)
                });
            }
        }
        bases.iter().zip(lacking).map(|(base, lacking)| base.mbit - lacking).collect()
    }

    /// Shares each link in proportion to what is asked of it. A stripe gets what its fullest link gives it.
    fn share_out(&mut self, stripes: &[Stripe], lacking: &mut [f64], step: Duration) {
        let ask = |it: &Stripe| {
            it.links
                .iter()
                .map(|link| link.bits_per_second as f64 / 1e6)
                .fold(lacking[it.base] * it.share, f64::min)
        };
        let asks: Vec<_> = stripes.iter().map(ask).collect();
        let mut asked = BTreeMap::<LinkId, (Link, f64)>::new();
        for (stripe, ask) in stripes.iter().zip(&asks) {
            stripe.links.iter().for_each(|&link| asked.entry(link.id()).or_insert((link, 0.0)).1 += ask);
        }
        let mut given = BTreeMap::new();
        for (id, (link, mbit)) in asked {
            let share = self.spare_mbit(&link) / mbit;
            if share < 1.0 {
                self.carried_by(&link).full_s = step.as_secs_f64();
            }
            given.insert(id, share);
        }
        for (stripe, ask) in stripes.iter().zip(asks) {
            let mbit = ask * stripe.links.iter().map(|link| given[&link.id()]).fold(1.0, f64::min);
            lacking[stripe.base] -= mbit;
            stripe.links.iter().for_each(|link| self.carried_by(link).total_mbit += mbit);
        }
    }

    fn stripes(&mut self, base: usize, &Flow { from, to, .. }: &Flow, number: RouteNumber) -> Vec<Stripe> {
        let parallel = self.sky.parallel_links(from, to, self.now);
        if parallel.is_empty() {
            let links = self.route(from, to, number);
            return Vec::from_iter((!links.is_empty()).then_some(Stripe { base, share: 1.0, links }));
        }
        let total: f64 = parallel.iter().map(Link::bytes_per_second).sum();
        let stripe =
            |link: Link| Stripe { base, share: link.bytes_per_second() / total, links: [link].into() };
        parallel.into_iter().map(stripe).collect()
    }

    fn route(&mut self, from: HostId, to: HostId, number: RouteNumber) -> Rc<[Link]> {
        let search = || self.sky.base_routes(from, to, self.now, &[]).nth(number.index());
        let links = self.routes.entry((from, to, number)).or_default();
        if links.is_empty() {
            *links = search().unwrap_or_default().links.into();
        }
        links.clone()
    }

    fn carried_by(&mut self, &Link { from, to, bits_per_second, .. }: &Link) -> &mut LinkPeak {
        let capacity_mbit = bits_per_second as f64 / 1e6;
        self.carried.entry((from, to)).or_insert(LinkPeak { from, to, capacity_mbit, ..LinkPeak::default() })
    }

    fn spare_mbit(&mut self, link: &Link) -> f64 {
        let carried = self.carried_by(link);
        (USABLE * carried.capacity_mbit - carried.total_mbit).max(0.0)
    }

    pub fn end_step(&mut self) {
        for (id, link) in std::mem::take(&mut self.carried) {
            let peak = self.peaks.entry(id).or_insert(LinkPeak { full_s: 0.0, ..link });
            peak.live_mbit = peak.live_mbit.max(link.live_mbit);
            peak.total_mbit = peak.total_mbit.max(link.total_mbit.min(link.capacity_mbit));
            peak.full_s += link.full_s;
        }
    }

    /// Busiest first.
    pub fn peaks(self) -> Vec<LinkPeak> {
        let mut links: Vec<_> = self.peaks.into_values().collect();
        let strain = |link: &LinkPeak| link.full_s + link.total_mbit / link.capacity_mbit;
        links.sort_by(|a, b| strain(b).total_cmp(&strain(a)));
        links
    }
}
