//! Promise 16: overload is contained.
//!
//! The checker is told of each [`Overload`] beforehand, from the scenario. A host's claim to be overloaded excuses
//! nothing. A session that is not refused during an overload is held to every promise. One that is refused must be told
//! in time and must reopen in time, and is excused promises 8, 9 and 11 to 13 from the overload's start until it has
//! caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::ClientId;
use statite_sky::SkyTime;

use super::latency::Sample;
use super::rare_refusal::Episode;
use crate::overload::Overload;
use crate::statistics::millis;
use crate::violation::{Check, require};
use crate::{Distribution, Limits};

/// A time for which a refused session is excused. Times are seconds of the sky's schedule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excuse {
    /// The overload's index in [`Limits::overloads`].
    pub overload: usize,
    pub from_s: f64,
    pub refused_s: f64,
    /// `None` if the session never caught up.
    pub caught_up_s: Option<f64>,
}

impl Excuse {
    pub(crate) fn touches(&self, from_s: f64, until_s: f64) -> bool {
        self.from_s <= until_s && self.caught_up_s.is_none_or(|caught_up| from_s < caught_up)
    }
}

/// One session under the overloads that apply to it.
pub(crate) struct Containment {
    overloads: BTreeMap<usize, Overload>,
    /// By overload, latencies above the floor that count unless the session is refused in it.
    held_back: BTreeMap<usize, Distribution>,
    pub excuses: Vec<Excuse>,
    /// The clients that were refused and have not caught up.
    behind: BTreeSet<ClientId>,
    /// An input that is served this close to the floor shows that its client has caught up.
    caught_up_ms: f64,
}

impl Containment {
    pub fn new(session: u32, limits: &Limits) -> Self {
        let own = limits.overloads.iter().cloned().enumerate().filter(|(_, it)| it.applies_to(session));
        Self {
            overloads: own.collect(),
            held_back: BTreeMap::new(),
            excuses: Vec::new(),
            behind: BTreeSet::new(),
            caught_up_ms: limits.above_floor_p999_ms,
        }
    }

    /// The latest overload that overlaps `from..=until`.
    fn during(&self, from: SkyTime, until: SkyTime) -> Option<usize> {
        self.overloads.iter().rfind(|(_, it)| it.touches(from, until)).map(|(&number, _)| number)
    }

    /// How many of its overloads the session ran in.
    pub fn samples(&self, (from, until): (SkyTime, SkyTime)) -> u64 {
        self.overloads.values().filter(|it| it.touches(from, until)).count() as u64
    }

    pub fn is_behind(&self) -> bool {
        !self.behind.is_empty()
    }

    pub fn excuses(&self, from: SkyTime, until: SkyTime) -> bool {
        self.excuses.iter().any(|it| it.touches(from.as_secs_f64(), until.as_secs_f64()))
    }

    pub fn refused(&mut self, at: SkyTime, client: ClientId) {
        let Some(overload) = self.during(at, at) else { return };
        self.behind.insert(client);
        self.held_back.remove(&overload);
        if !self.excuses.iter().any(|it| it.overload == overload && it.caught_up_s.is_none()) {
            let from_s = self.overloads[&overload].from.as_secs_f64();
            self.excuses.push(Excuse { overload, from_s, refused_s: at.as_secs_f64(), caught_up_s: None });
        }
    }

    pub fn served(&mut self, client: ClientId, Sample { due, latency, floor }: Sample) {
        if self.is_behind()
            && millis(latency.saturating_sub(floor)) <= self.caught_up_ms
            && self.behind.remove(&client)
            && !self.is_behind()
        {
            for excuse in &mut self.excuses {
                excuse.caught_up_s.get_or_insert((due + latency).as_secs_f64());
            }
        }
    }

    /// The distribution in which to count this input's latency above the floor, or `None` if it is excused. During an
    /// overload it is held back, because a later refusal may still excuse it.
    pub fn tally<'a>(
        &'a mut self,
        sample: Sample,
        usual: &'a mut Distribution,
    ) -> Option<&'a mut Distribution> {
        let (from, until) = (sample.due, sample.due + sample.latency);
        match self.during(from, until) {
            _ if self.excuses(from, until) => None,
            Some(overload) => Some(self.held_back.entry(overload).or_default()),
            None => Some(usual),
        }
    }

    pub fn release(&mut self, into: &mut Distribution) {
        std::mem::take(&mut self.held_back).values().for_each(|held| into.merge(held));
    }

    /// Judges a span in which inputs waited and the clients got no answer. `present` is its length excluding absences.
    pub fn judge_silence(
        &self,
        (from, until): (SkyTime, SkyTime),
        present: Duration,
        limits: &Limits,
    ) -> Check {
        let applies = self.during(from, until).is_some() || self.excuses(from, until);
        require!(
            !applies || present.as_secs_f64() <= limits.resume_s,
            "nothing was served or refused for {present:.2?}; the limit is {} s",
            limits.resume_s
        );
        Ok(())
    }

    /// `None` if no overload accounts for the refusal.
    pub fn judge_refusal(&self, episode: &Episode, end: SkyTime, limits: &Limits) -> Option<Check> {
        let began_s = episode.began.as_secs_f64();
        let excuse = self.excuses.iter().find(|it| it.touches(began_s, began_s))?;
        let (reason, until) = (&episode.refusal.reason, episode.reopened.unwrap_or(end));
        let room = self.room(excuse.overload, until);
        let overdue = room.map_or(0.0, |room| until.as_secs_f64() - room);
        let judge = || {
            require!(
                episode.refusal.can_reopen(),
                "\"{reason}\" is final, though overload must lose nothing"
            );
            require!(
                overdue <= limits.reopen_after_overload_s,
                "\"{reason}\" was still in force {overdue:.1} s after there was enough capacity; the limit is {} s",
                limits.reopen_after_overload_s
            );
            Ok(())
        };
        Some(judge())
    }

    /// When there was enough capacity again after this overload and any later one that began before `until`.
    fn room(&self, overload: usize, until: SkyTime) -> Option<f64> {
        let later = self.overloads.range(overload..).map(|(_, it)| it).filter(|it| it.from <= until);
        later.map(|it| it.room_s).try_fold(0.0, |latest: f64, room| Some(latest.max(room?)))
    }
}
