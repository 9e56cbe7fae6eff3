//! Placement: which host takes a session next, when, and who votes beside it meanwhile.
//!
//! A [`timetable`] ranks every pass over a site by the best chain of handovers that starts from it.
//! [`successor`] picks the next link of the chain for one session, and [`crew`] the two other voters.
//! All three weigh their options with the prices in [`cost`].

mod cost;
mod crew;
mod successor;
mod timetable;
mod timing;
mod upcoming;

use std::sync::Arc;
use std::time::Duration;

use self::timetable::Timetable;
pub(crate) use self::timetable::Timetables;
pub(crate) use self::timing::Timing;
use crate::advice::{Advice, HostId, Move, Situation};
use crate::busy::BusyShares;
use crate::geometry::{Geometry, Pass, Span};
use crate::salt::scatter;
use crate::site_name::SiteName;

/// One site at one instant of orbit time.
pub(crate) struct Planner<'a> {
    pub geometry: &'a dyn Geometry,
    pub timing: &'a Timing,
    pub timetable: Arc<Timetable>,
    pub now: f64,
}

impl Planner<'_> {
    pub fn advise(&self, situation: &Situation) -> Advice {
        let view = self.view_from(situation.source);
        let handover = self.next_handover(situation, &view);
        let crew = self.crew(situation, &view, handover.as_ref());
        let upcoming = self.upcoming(situation, &view, handover.as_ref(), &crew);
        let newcomers = crew
            .seats
            .iter()
            .chain(&upcoming)
            .map(|seat| seat.host)
            .filter(|host| !situation.members.contains(host));
        Advice {
            upcoming: upcoming.iter().map(|seat| seat.host).collect(),
            donors: newcomers.map(|host| (host, self.donors(situation, host))).collect(),
            next: handover.map(|h| Move {
                to: h.to.host,
                after: self.until(h.fence),
                latest: self.until(h.latest),
            }),
            crew: crew.seats.iter().map(|seat| seat.host).collect(),
            standby: crew.standby,
            in_range: self.in_range().map(|pass| (pass.host, self.until(pass.set))).collect(),
            seed_within: crew
                .seats
                .iter()
                .chain(&upcoming)
                .map(|seat| (seat.host, self.until(seat.base_due)))
                .collect(),
        }
    }

    /// Members in order of how long their base would occupy the links on its way to `newcomer`.
    fn donors(&self, situation: &Situation, newcomer: HostId) -> Vec<HostId> {
        let price = |donor: HostId| {
            let links = self.geometry.route(donor, newcomer, self.now)?.links;
            let link_time: f64 = links.iter().map(|link| 1.0 / link.bits_per_second as f64).sum();
            let disturbance = if donor == situation.source { cost::SOURCE_AS_DONOR } else { 0.0 };
            // A site's sessions move together, and would all pull through one of two equal links.
            let spread =
                1.0 + scatter(situation.salt, u64::from(donor.0) << 32 | u64::from(newcomer.0)) / 8.0;
            Some(((link_time + disturbance) * spread, donor))
        };
        let known = situation.members.iter().copied().filter(|member| member.0 < self.geometry.host_count());
        let mut donors: Vec<_> = known.chain([situation.source]).filter_map(price).collect();
        donors.sort_by(|a, b| a.0.total_cmp(&b.0));
        donors.into_iter().map(|(_, donor)| donor).collect()
    }

    pub fn first_crew(
        &self,
        site: SiteName,
        salt: u64,
        avoid: &[HostId],
        busy: &BusyShares,
    ) -> Option<[HostId; 3]> {
        self.first_sources(salt, avoid, busy).into_iter().find_map(|source| {
            let situation = Situation {
                site,
                salt,
                source,
                tenure: Duration::ZERO,
                members: Vec::new(),
                successor: None,
                successor_is_hot: false,
                convoy_bytes: 0,
                avoid: avoid.to_vec(),
                busy: busy.clone(),
                pinned: None,
            };
            let [second, third] = self.advise(&situation).crew.try_into().ok()?;
            Some([source, second, third])
        })
    }

    pub fn in_range(&self) -> impl Iterator<Item = Pass> {
        self.timetable.entries.iter().map(|entry| entry.pass).filter(|pass| pass.span().contains(self.now))
    }

    fn view_from(&self, source: HostId) -> View {
        let entry = self.timetable.entry_of(source, self.now);
        let near = match entry {
            Some(entry) => entry.near.clone(),
            None => timetable::Neighbourhood::of(self.geometry, source, self.now),
        };
        View { pass: entry.map(|entry| entry.pass), near }
    }

    /// The stretch in which `host` can be reached, if it includes the present.
    fn reach_now(&self, host: HostId) -> Option<Span> {
        self.geometry.reach(host, self.now).filter(|reach| reach.contains(self.now))
    }

    fn until(&self, t: f64) -> Duration {
        self.timing.real(t - self.now)
    }
}

/// The sky as a source sees it.
struct View {
    /// Its present window, or else its next one.
    pass: Option<Pass>,
    near: timetable::Neighbourhood,
}
