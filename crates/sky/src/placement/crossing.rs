//! Handovers to a successor that is far away in the mesh, though it is over the same site.
//!
//! Left to itself, such a successor commits through a voter near the old source, and the pause is three hops. So a
//! voter near the successor is seeded beforehand, and takes its slot at the fence. Between the two
//! hosts the site itself is usually the quickest way.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::crew::{Crew, CrewSlot};
use super::successor::{Handover, cheapest};
use super::timetable::{Entry, Neighbourhood};
use super::timing::Timing;
use super::{Planner, View, cost};
use crate::advice::{Crossing, HostId, SiteId, Situation};
use crate::geometry::{Geometry, Pass};

/// A handover is left alone if its light time cannot make a longer pause than this.
const PLAIN_PAUSE_MS: f64 = 7.5;
/// What a crossing takes besides its pause: the base of the voter near the successor.
const PREPARING: f64 = cost::BASE;
/// For the time that copies of the log take on the ground links, in bits per second that make a price of one.
const GROUND_TIME: f64 = 2.5e9;

/// How much is done to shorten the pause of a handover between hosts that are far apart in the mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum FarHandovers {
    /// Nothing. The pause is about three times the hop.
    #[default]
    Plain,
    /// A voter near the successor takes its slot at the fence. The pause is about one hop.
    Prepared,
    /// Also, the log and the fence go through the site's forwarder. The pause no longer depends on the hop.
    Forwarded,
}

/// What one site offers to far handovers.
#[derive(Clone, Copy)]
pub(crate) struct Ground {
    pub site: SiteId,
    pub far_handovers: FarHandovers,
    pub bits_per_second: f64,
}

impl Ground {
    /// The light time from one host to another through the forwarder.
    fn delay_ms(self, geometry: &dyn Geometry, hosts: [HostId; 2], t: f64) -> Option<f64> {
        let legs = hosts.map(|host| geometry.ground_ms(host, self.site, t));
        (self.far_handovers == FarHandovers::Forwarded).then(|| legs.into_iter().sum())?
    }

    /// What to add to the price of a hop if it is a crossing, whose pause may be shorter than its hop.
    pub(super) fn surcharge(self, geometry: &dyn Geometry, timing: &Timing, from: &Entry, to: Pass) -> f64 {
        let (set, hop_ms) = (from.pass.set, from.near.hop_ms(to.host));
        if to.rise >= set || to.host == from.pass.host || !self.is_far(&from.near, to.host) {
            return 0.0;
        }
        let last_fence = (set - timing.retry).max(to.rise.midpoint(set));
        let across_ms = self
            .delay_ms(geometry, [from.pass.host, to.host], last_fence)
            .map_or(hop_ms, |ms| ms.min(hop_ms));
        // Two bases and two logs take the mesh in any case.
        let mesh = 4.0 * cost::PER_MS_AWAY * hop_ms;
        let ground = if across_ms < hop_ms { GROUND_TIME / self.bits_per_second } else { 0.0 };
        cost::hop(across_ms) + PREPARING + mesh + ground - cost::hop(hop_ms)
    }

    fn is_far(self, near: &Neighbourhood, successor: HostId) -> bool {
        self.far_handovers != FarHandovers::Plain
            && 3.0 * near.hop_ms(successor) - 2.0 * near.nearest_ms() > PLAIN_PAUSE_MS
    }
}

impl Planner<'_> {
    /// A far successor that has not risen would take the slot of the near voter or of the standby. It waits as a learner.
    pub(super) fn waits_for_slot(&self, view: &View, handover: &Handover) -> bool {
        self.now < handover.to.rise && self.is_crossing(view, handover)
    }

    /// Whether a handover is a crossing follows from the ephemeris alone, so it does not change as the crew does.
    fn is_crossing(&self, view: &View, handover: &Handover) -> bool {
        let is_overlap = |from: Pass| {
            from.span().contains(self.now) && (handover.to.rise..from.set).contains(&handover.fence)
        };
        self.timetable.ground.is_far(&view.near, handover.to.host) && view.pass.is_some_and(is_overlap)
    }

    /// The plan for a crossing, from the time that its hosts should be seeded.
    pub(super) fn crossing(
        &self,
        situation: &Situation,
        view: &View,
        handover: &Handover,
    ) -> Option<Crossing> {
        if handover.fence - self.now > self.timing.seed || !self.is_crossing(view, handover) {
            return None;
        }
        let (successor, fence) = (handover.to.host, handover.fence.max(self.now));
        let mesh_ms = view.near.hop_ms(successor);
        let ground_ms = self.timetable.ground.delay_ms(self.geometry, [situation.source, successor], fence);
        let ground_ms = ground_ms.filter(|&ground_ms| ground_ms < mesh_ms);
        let voter = self.voter_near(successor, ground_ms.unwrap_or(mesh_ms), situation, fence);
        Some(Crossing { voter, via_site: ground_ms.is_some() })
    }

    /// The host that `successor` would most like as a voter, of those that are nearer to it than the source is.
    fn voter_near(
        &self,
        successor: HostId,
        source_ms: f64,
        situation: &Situation,
        fence: f64,
    ) -> Option<HostId> {
        let later = Planner { now: fence, timetable: self.timetable.clone(), ..*self };
        let (then, view) = (
            Situation { source: successor, successor: None, pinned: None, ..situation.clone() },
            later.view_from(successor),
        );
        let next = later.next_handover(&then, &view).map(|handover| handover.to.host);
        let is_of_use = |&host: &HostId| {
            host != situation.source && view.near.hop_ms(host) < source_ms && self.reach_now(host).is_some()
        };
        cheapest(view.near.hosts().filter(is_of_use).filter_map(|host| {
            Some((later.price_of_voter(&then, &view, next, host)? + cost::hop(view.near.hop_ms(host)), host))
        }))
    }

    /// Those of a crossing's hosts that have to be seeded as learners.
    pub(super) fn learners_for(
        &self,
        crossing: Crossing,
        view: &View,
        handover: &Handover,
        crew: &Crew,
    ) -> Vec<CrewSlot> {
        let base_due = self.successor_due(view, handover) - self.timing.catch_up;
        let is_missing = |&host: &HostId| {
            crew.slots.iter().all(|slot| slot.host != host) && self.reach_now(host).is_some()
        };
        let hosts = [handover.to.host].into_iter().chain(crossing.voter);
        hosts.filter(is_missing).map(|host| CrewSlot { host, base_due }).collect()
    }
}
