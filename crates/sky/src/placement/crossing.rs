//! Handovers to a successor that is far away in the mesh, though it is over the same site.
//!
//! Without preparation, such a successor commits through a voter near the old source, and the pause is three hops. So a
//! voter near the successor is seeded beforehand, and takes its slot at the fence. Between the two
//! hosts the site itself is usually the quickest way.

use super::crew::{Crew, CrewSlot};
use super::successor::{Handover, cheapest};
use super::{Planner, View, cost};
use crate::advice::{Crossing, Situation};
use crate::geometry::Pass;
use crate::ids::HostId;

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

    /// The cheapest voter for `successor`, of those that are nearer to it than the source is.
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
        hosts.filter(is_missing).map(|host| CrewSlot::due(host, base_due)).collect()
    }
}
