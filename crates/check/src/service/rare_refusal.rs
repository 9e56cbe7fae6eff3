//! Promise 11: a refusal needs a cause, and ends when its cause does.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::wire::Refusal;
use statite_protocol::{ClientId, SiteId};
use statite_sky::{Sky, SkyTime};

use crate::faults::{Faults, Hit};
use crate::overload::DETECTION;
use crate::violation::{Check, require};
use crate::{Limits, Severity};

/// Coverage is sampled at this interval.
const STEP: Duration = Duration::from_millis(20);

/// A period in which one client was refused.
pub(crate) struct Episode {
    pub began: SkyTime,
    pub reopened: Option<SkyTime>,
    /// The latest refusal of the episode. A temporary refusal can be followed by a final one.
    pub refusal: Refusal,
}

#[derive(Default)]
pub(crate) struct RareRefusal {
    in_force: BTreeMap<ClientId, Episode>,
    past: Vec<Episode>,
}

impl RareRefusal {
    pub fn refused(&mut self, at: SkyTime, client: ClientId, refusal: &Refusal) {
        let began = self.in_force.get(&client).map_or(at, |episode| episode.began);
        self.in_force.insert(client, Episode { began, reopened: None, refusal: refusal.clone() });
    }

    pub fn served(&mut self, at: SkyTime, client: ClientId) {
        if self.in_force.get(&client).is_some_and(|episode| episode.refusal.can_reopen()) {
            self.past.extend(self.in_force.remove(&client).map(|it| Episode { reopened: Some(at), ..it }));
        }
    }

    pub fn is_refused(&self) -> bool {
        !self.in_force.is_empty()
    }

    /// How many refusals have not ended, or were excused from ending in time by a fatal fault.
    pub fn unchecked(&self, faults: &Faults) -> u64 {
        self.episodes().filter(|it| it.reopened.is_none_or(|at| faults.fatal_by(at))).count() as u64
    }

    pub fn episodes(&self) -> impl Iterator<Item = &Episode> {
        self.past.iter().chain(self.in_force.values())
    }
}

impl Episode {
    pub fn judge(&self, end: SkyTime, site: SiteId, sky: &Sky, faults: &Faults, limits: &Limits) -> Check {
        let (began, until, reason) = (self.began, self.reopened.unwrap_or(end), &self.refusal.reason);
        let in_range = |at| sky.in_range(site, at).len();
        let hits: Vec<&Hit> = faults.touching(began, began).collect();
        let is_severe = |hit: &Hit| hit.fault.severity > Severity::Single || in_range(hit.began) < 2;
        let gap = backwards(began.saturating_sub(DETECTION), began + STEP).any(|at| in_range(at) == 0);
        require!(
            gap || hits.len() > 1 || hits.iter().any(|hit| is_severe(hit)),
            "\"{reason}\", {}",
            if hits.is_empty() {
                "with no fault"
            } else {
                "after a single fault and with a standby in range"
            }
        );
        if faults.fatal_by(until) {
            return Ok(());
        }
        require!(self.refusal.can_reopen(), "\"{reason}\" is final, though the session's data survives");

        let last_gap = backwards(began, until).find(|&at| in_range(at) == 0);
        let cause_ended =
            faults.touching(began, until).map(|hit| hit.ended).chain(last_gap).fold(began, SkyTime::max);
        let overdue = until.saturating_sub(cause_ended);
        require!(
            overdue.as_secs_f64() <= limits.reopen_s,
            "\"{reason}\" was still in force {overdue:.1?} after its cause ended{}",
            if self.reopened.is_none() { ", and never ended" } else { "" }
        );
        Ok(())
    }
}

fn backwards(from: SkyTime, until: SkyTime) -> impl Iterator<Item = SkyTime> {
    std::iter::successors(Some(until), |at| at.checked_sub(STEP)).take_while(move |&at| at >= from)
}
