//! The figures of a whole run, and the promises that only a whole run can keep or break.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::service::{admission, flat_cost, no_hiding, pause};
use crate::violation::{Check, require};
use crate::{Coverage, Findings, Growth, Limits, Promise, Seeding, SessionFindings, Spread, Violation};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub passed: bool,
    /// In the order of the promises.
    pub violations: Vec<Violation>,
    /// The promises that were not broken, and that this run does not show to be kept either.
    pub untested: Vec<Promise>,
    pub coverage: Coverage,
    #[serde(flatten)]
    pub figures: Figures,
}

/// The fields are named as in `report.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub inputs: Inputs,
    pub handovers: Handovers,
    pub pause_ms: Spread,
    #[serde(default)]
    pub pause_ms_by_cause: BTreeMap<String, Spread>,
    /// By site number.
    pub pause_ms_by_site: Vec<Spread>,
    /// Of planned handovers between hosts that are 20 ms or more apart.
    #[serde(default)]
    pub far_pause_ms: Spread,
    /// The same handovers, with the lowest median of the 10 s before each as the baseline.
    #[serde(default)]
    pub far_early_pause_ms: Spread,
    /// Of planned handovers.
    pub switch_ms: Spread,
    pub control_ms: Spread,
    /// Of planned handovers.
    pub hop_ms: Spread,
    /// Of every input served, faults or not.
    pub latency_ms: Latency,
    /// What promise 9 judges: latency minus the floor, leaving out faults.
    pub above_floor_ms: Spread,
    pub stalls_per_session_hour: Option<f64>,
    /// Over sessions, the longest time that each had an input waiting and delivered nothing.
    pub output_gap_ms: Spread,
    pub resume_s: Spread,
    pub refusals: u64,
    /// How many sessions were refused at least once.
    pub sessions_refused: u64,
    pub catch_up_s: Spread,
    pub growth: Growth,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inputs {
    pub offered: u64,
    pub served: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handovers {
    pub planned: usize,
    pub unplanned: usize,
    pub per_session_min: usize,
    pub per_session_max: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    /// The median over inputs.
    pub floor: Option<f64>,
    #[serde(flatten)]
    pub spread: Spread,
}

impl Findings {
    /// Judges a run that should have had `sessions` sessions, numbered from zero.
    pub fn judge(&self, sessions: u32, limits: &Limits) -> Verdict {
        let figures = self.figures();
        let long_haul = figures.handovers.per_session_min >= flat_cost::JUDGED_FROM;
        let mut violations = self.violations.clone();
        let mut note =
            |promise, check: Check| violations.extend(check.err().map(|it| Violation::of_run(promise, it)));
        note(Promise::CompleteRecord, self.has_every_session(sessions));
        note(Promise::Pause, pause::judge(figures.pause_ms, figures.control_ms, limits));
        note(Promise::NoHiding, no_hiding::judge(figures.above_floor_ms, limits));
        for (number, it) in limits.overloads.iter().enumerate() {
            note(Promise::Overload, admission::judge(number, it, &self.sessions));
        }
        if long_haul {
            flat_cost::judge(&figures.growth, limits)
                .into_iter()
                .for_each(|check| note(Promise::FlatCost, check));
        }
        violations.extend(self.judged_seedings().filter_map(|seeding| {
            let what = seeding.judge(limits).err()?;
            Some(Violation {
                promise: Promise::CatchUp,
                session: Some(seeding.session),
                at_s: Some(seeding.based_s),
                what,
            })
        }));
        violations.sort_by_key(|violation| violation.promise);

        let coverage = self.coverage(&figures, limits);
        let broken = |promise| violations.iter().any(|violation| violation.promise == promise);
        let untested = Promise::ALL.into_iter().filter(|&it| !coverage.tests(it) && !broken(it)).collect();
        Verdict { passed: violations.is_empty(), violations, untested, coverage, figures }
    }

    /// Adds the samples of the promises that are judged by the run's figures.
    fn coverage(&self, figures: &Figures, limits: &Limits) -> Coverage {
        let moves = figures.handovers.per_session_min;
        let mut coverage = self.coverage.clone();
        for (promise, samples) in [
            (Promise::CompleteRecord, self.sessions.len() as u64),
            // Every fault tests this promise too, since the session could have resumed from older state.
            (Promise::HonestRefusal, figures.refusals + figures.resume_s.count),
            (Promise::Pause, figures.pause_ms.count),
            (Promise::NoHiding, if limits.lossy { 0 } else { figures.above_floor_ms.count }),
            (Promise::AbruptLoss, figures.resume_s.count),
            (Promise::RefusalIsRare, figures.inputs.served + figures.refusals),
            (Promise::Overhead, figures.inputs.served),
            (Promise::CatchUp, self.judged_seedings().count() as u64),
            (Promise::FlatCost, if moves >= flat_cost::JUDGED_FROM { moves as u64 } else { 0 }),
        ] {
            coverage.sampled(promise, samples);
        }
        coverage
    }

    fn judged_seedings(&self) -> impl Iterator<Item = &Seeding> {
        self.seedings.iter().filter(|seeding| {
            let own = self.sessions.iter().filter(|it| it.session == seeding.session);
            let until_s = seeding.hot_s.unwrap_or(seeding.based_s);
            !own.flat_map(|it| &it.excuses).any(|excuse| excuse.touches(seeding.based_s, until_s))
        })
    }

    fn has_every_session(&self, expected: u32) -> Check {
        for session in 0..expected {
            let records = self.sessions.iter().filter(|findings| findings.session == session).count();
            require!(records == 1, "session {session} has {records} records instead of one");
        }
        let found = self.sessions.len();
        require!(
            found == expected as usize,
            "there are records of {found} sessions, but the run had {expected}"
        );
        Ok(())
    }

    pub fn figures(&self) -> Figures {
        let total = |count: fn(&SessionFindings) -> u64| self.sessions.iter().map(count).sum::<u64>();
        let planned = || self.handovers.iter().filter(|handover| handover.planned);
        let mut moves: BTreeMap<u32, usize> = self.sessions.iter().map(|it| (it.session, 0)).collect();
        self.handovers.iter().for_each(|handover| *moves.entry(handover.session).or_default() += 1);
        let handovers = Handovers {
            planned: planned().count(),
            unplanned: self.handovers.len() - planned().count(),
            per_session_min: moves.values().copied().min().unwrap_or(0),
            per_session_max: moves.values().copied().max().unwrap_or(0),
        };
        let sites = self.sessions.iter().map(|it| it.site.0 + 1).max().unwrap_or(0);
        let hours = self.sessions.iter().map(|it| it.duration_s).sum::<f64>() / 3600.0;
        Figures {
            inputs: Inputs { offered: total(|it| it.offered), served: total(|it| it.served) },
            handovers,
            pause_ms: pause::spread(planned()),
            pause_ms_by_cause: pause::spread_by_cause(&self.handovers),
            pause_ms_by_site: (0..sites)
                .map(|site| pause::spread(planned().filter(|it| it.site.0 == site)))
                .collect(),
            far_pause_ms: pause::spread(planned().filter(|it| it.is_far())),
            far_early_pause_ms: Spread::of(
                planned().filter(|it| it.is_far()).filter_map(|it| it.early_pause_ms()),
            ),
            switch_ms: Spread::of(planned().filter(|it| it.is_judged()).filter_map(|it| it.switch_ms)),
            control_ms: self.controls.spread_ms(),
            hop_ms: Spread::of(planned().filter_map(|handover| handover.hop_ms)),
            latency_ms: Latency {
                floor: self.latencies.floor.spread_ms().p50,
                spread: self.latencies.all.spread_ms(),
            },
            above_floor_ms: self.latencies.above_floor.spread_ms(),
            stalls_per_session_hour: (hours > 0.0).then(|| total(|it| it.stalls) as f64 / hours),
            output_gap_ms: Spread::of(self.sessions.iter().map(|it| it.longest_gap_ms)),
            resume_s: Spread::of(self.sessions.iter().flat_map(|it| it.resumes_s.iter().copied())),
            refusals: total(|it| it.refusals),
            sessions_refused: total(|it| u64::from(it.refusals > 0)),
            catch_up_s: Spread::of(self.judged_seedings().filter_map(|seeding| seeding.catch_up_s())),
            growth: flat_cost::measure(&self.handovers, moves.len(), handovers.per_session_min, &self.usage),
        }
    }
}
