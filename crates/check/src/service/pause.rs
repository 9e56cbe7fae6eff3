//! Promise 8: the pause.
//!
//! For each change of host, the span runs from 0.5 s before the old host's last output to 0.5 s after the new host's
//! first. The pause is the worst latency among inputs due in the span, minus the median of the 2 s before it. A control
//! is the same figure at a random instant with no handover.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, MoveCause, SiteId, Term};
use statite_sky::{Sky, SkyTime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::latency::Sample;
use super::overload::Containment;
use crate::faults::Faults;
use crate::limits::AFTERMATH;
use crate::statistics::millis;
use crate::violation::{Check, require};
use crate::{Distribution, Limits, Spread, Subject};

const MARGIN: Duration = Duration::from_millis(500);
/// The margin for [`Handover::switch_ms`]. Its span is so short that few of the machine's own stalls fall in it.
const SWITCH_MARGIN: Duration = Duration::from_millis(50);
// Samples are kept only for the pause's span, so the switch's must lie inside it.
const _: () = assert!(SWITCH_MARGIN.as_millis() <= MARGIN.as_millis());
const BASELINE: Duration = Duration::from_secs(2);
/// How far back the early baseline looks. Preparing for a fence never raises the latency for this long.
const LOOK_BACK: Duration = Duration::from_secs(10);
// The early baseline must reach further back than the usual one, or it would say nothing new.
const _: () = assert!(BASELINE.as_millis() < LOOK_BACK.as_millis());
/// A handover is far if the light time between its hosts is at least this.
const FAR_MS: f64 = 20.0;

/// One change of host, as the clients saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    pub session: u32,
    pub site: SiteId,
    /// Counts the session's handovers from one.
    pub number: u32,
    /// When the new host's first output arrived.
    pub at_s: f64,
    pub from: HostId,
    pub to: HostId,
    pub term: Term,
    /// No fault hit the session within 5 s. Until the session's check is finished, this can still turn false.
    pub planned: bool,
    /// The session was refused under overload, and had not caught up. It is set when the session's check is finished.
    #[serde(default)]
    pub excused: bool,
    /// Why the old host says that it cast a fence. `None` for an election. It is set once the run has ended.
    #[serde(default)]
    pub cause: Option<MoveCause>,
    /// `None` if no input was due in the span.
    pub pause_ms: Option<f64>,
    /// The pause with 50 ms in place of each 0.5 s. No promise is judged by it.
    #[serde(default)]
    pub switch_ms: Option<f64>,
    /// The median latency that was subtracted.
    pub baseline_ms: Option<f64>,
    /// The lowest such median in the 10 s before, which no preparation for the fence can have raised.
    #[serde(default)]
    pub early_baseline_ms: Option<f64>,
    /// The light time from the old host to the new, if there was a path.
    pub hop_ms: Option<f64>,
    /// From the old host's last output to the new host's first.
    pub gap_ms: f64,
}

impl Handover {
    /// Whether promise 8 applies to this handover.
    pub fn is_judged(&self) -> bool {
        self.planned && !self.excused
    }

    /// Whether the sky or an operator asked for it, and not some trouble.
    fn is_scheduled(&self) -> bool {
        matches!(self.cause, Some(MoveCause::Planned | MoveCause::Draining | MoveCause::Operator))
    }

    pub fn cause_name(&self) -> String {
        self.cause.map_or("Election".into(), |cause| format!("{cause:?}"))
    }

    pub fn is_far(&self) -> bool {
        self.hop_ms.is_some_and(|hop_ms| hop_ms >= FAR_MS)
    }

    /// The pause with the early baseline subtracted in place of the usual one.
    pub fn early_pause_ms(&self) -> Option<f64> {
        Some(self.pause_ms? + self.baseline_ms? - self.early_baseline_ms?)
    }
}

#[derive(Clone, Copy)]
struct Source {
    host: HostId,
    term: Term,
    last_output: SkyTime,
}

#[derive(Clone, Copy)]
struct Change {
    old: Source,
    /// Here `last_output` holds the time of the new source's first output.
    new: Source,
}

impl Change {
    fn span(&self) -> (SkyTime, SkyTime) {
        self.span_with(MARGIN)
    }

    fn span_with(&self, margin: Duration) -> (SkyTime, SkyTime) {
        (self.old.last_output.saturating_sub(margin), self.new.last_output + margin)
    }

    fn planned(&self, faults: &Faults) -> bool {
        !faults.touch(self.old.last_output, self.new.last_output + AFTERMATH)
    }
}

pub(crate) struct Pauses {
    subject: Subject,
    source: Option<Source>,
    changes: Vec<Change>,
    /// One for each of the first `changes`: those whose inputs have all been served.
    handovers: Vec<Handover>,
    next_control: Option<SkyTime>,
    /// Each control's instant, pause and baseline.
    controls: Vec<(SkyTime, Duration, Duration)>,
}

impl Pauses {
    pub fn new(subject: Subject) -> Self {
        Self {
            subject,
            source: None,
            changes: vec![],
            handovers: vec![],
            next_control: None,
            controls: vec![],
        }
    }

    pub fn source(&self) -> Option<(HostId, Term)> {
        self.source.map(|source| (source.host, source.term))
    }

    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// Notes that outputs arrived. Only `fresh` ones count as the old host's last output: a repeat would shorten the
    /// span.
    pub fn outputs(&mut self, at: SkyTime, host: HostId, term: Term, fresh: bool) {
        let new = Source { host, term, last_output: at };
        match self.source {
            Some(old) if term < old.term || (term == old.term && !fresh) => return,
            Some(old) if old.host != host => self.changes.push(Change { old, new }),
            Some(_) => {}
            None => self.next_control = Some(self.control_after(at + BASELINE)),
        }
        self.source = Some(new);
    }

    /// Measures every span that ends before `settled`.
    pub fn measure(&mut self, settled: SkyTime, samples: &VecDeque<Sample>, sky: &Sky, faults: &Faults) {
        self.measure_controls(settled, samples);
        while let Some(change) =
            self.changes.get(self.handovers.len()).filter(|change| change.span().1 < settled)
        {
            let (Change { old, new }, pause) = (*change, pause_in(change.span(), samples));
            self.handovers.push(Handover {
                session: self.subject.session,
                site: self.subject.site,
                number: self.handovers.len() as u32 + 1,
                at_s: new.last_output.as_secs_f64(),
                from: old.host,
                to: new.host,
                term: new.term,
                planned: change.planned(faults),
                excused: false,
                cause: None,
                pause_ms: pause.map(|(pause, _)| millis(pause)),
                switch_ms: pause_in(change.span_with(SWITCH_MARGIN), samples)
                    .map(|(switch, _)| millis(switch)),
                baseline_ms: pause.map(|(_, baseline)| millis(baseline)),
                early_baseline_ms: pause.map(|(_, baseline)| {
                    millis(self.lowest_baseline(change.span().0).map_or(baseline, |low| low.min(baseline)))
                }),
                hop_ms: sky.route(old.host, new.host, old.last_output).map(|route| millis(route.delay)),
                gap_ms: millis(new.last_output.saturating_sub(old.last_output)),
            });
        }
    }

    fn measure_controls(&mut self, settled: SkyTime, samples: &VecDeque<Sample>) {
        let loaded_until = samples.back().map_or(SkyTime::ZERO, |sample| sample.due).min(settled);
        while let Some(instant) = self.next_control.filter(|&instant| instant + MARGIN < loaded_until) {
            let pause = pause_in((instant - MARGIN, instant + MARGIN), samples);
            self.controls.extend(pause.map(|(pause, baseline)| (instant, pause, baseline)));
            self.next_control = Some(self.control_after(instant));
        }
    }

    /// The lowest median latency in the [`LOOK_BACK`] before a span. It uses the controls' baselines, so old samples
    /// need not be kept.
    fn lowest_baseline(&self, start: SkyTime) -> Option<Duration> {
        let recent = self.controls.iter().rev().take_while(|(instant, ..)| *instant + LOOK_BACK >= start);
        recent.filter(|(instant, ..)| *instant <= start).map(|&(.., baseline)| baseline).min()
    }

    /// One to two seconds later, so that spans do not overlap and do not fall into step with a periodic load.
    fn control_after(&self, instant: SkyTime) -> SkyTime {
        let key = [u64::from(self.subject.session), self.controls.len() as u64].map(u64::to_le_bytes);
        let draw = xxh3_64_with_seed(key.as_flattened(), self.subject.seed);
        instant + 2 * MARGIN + Duration::from_micros(draw % 1_000_000)
    }

    /// No sample due before this will be needed again.
    pub fn needs_from(&self) -> SkyTime {
        let open = self.changes.get(self.handovers.len()).map(|change| change.old).or(self.source);
        let earliest = open.map(|source| source.last_output).min(self.next_control).unwrap_or_default();
        earliest.saturating_sub(MARGIN + BASELINE)
    }

    /// Returns the handovers, and the controls that lie away from all of them and from faults.
    pub fn finish(mut self, faults: &Faults, containment: &Containment) -> (Vec<Handover>, Distribution) {
        for (handover, change) in self.handovers.iter_mut().zip(&self.changes) {
            handover.planned = change.planned(faults);
            handover.excused = containment.excuses(change.span().0, change.span().1);
        }
        let mut controls = Distribution::default();
        for (instant, pause, _) in self.controls {
            let (from, until) = (instant - 2 * MARGIN, instant + 2 * MARGIN);
            let near = |change: &Change| change.span().0 <= until && from <= change.span().1;
            if !self.changes.iter().any(near)
                && !faults.touch(from, until)
                && !containment.excuses(from, until)
            {
                controls.add(pause);
            }
        }
        (self.handovers, controls)
    }
}

/// Returns the pause and its baseline. With no input before the span, the floor stands in for the median.
fn pause_in((start, end): (SkyTime, SkyTime), samples: &VecDeque<Sample>) -> Option<(Duration, Duration)> {
    let worst = samples.iter().filter(|it| (start..=end).contains(&it.due)).max_by_key(|it| it.latency)?;
    let before = samples.iter().filter(|it| (start.saturating_sub(BASELINE)..start).contains(&it.due));
    let mut before: Vec<Duration> = before.map(|sample| sample.latency).collect();
    let baseline = match before.len() {
        0 => worst.floor,
        count => *before.select_nth_unstable((count - 1) / 2).1,
    };
    Some((worst.latency.saturating_sub(baseline), baseline))
}

/// The quantiles of the pause, over those of `handovers` to which the promise applies.
///
/// None is lower than over the scheduled moves alone, since many short elections would otherwise hide long handovers.
/// So what hosts say of a move's cause can only raise a figure.
pub(crate) fn spread<'a>(handovers: impl IntoIterator<Item = &'a Handover>) -> Spread {
    let judged: Vec<_> = handovers.into_iter().filter(|it| it.is_judged()).collect();
    let all = Spread::of(judged.iter().filter_map(|it| it.pause_ms));
    all.at_least(Spread::of(judged.iter().filter(|it| it.is_scheduled()).filter_map(|it| it.pause_ms)))
}

pub(crate) fn spread_by_cause(handovers: &[Handover]) -> BTreeMap<String, Spread> {
    let mut by_cause: BTreeMap<String, Vec<&Handover>> = BTreeMap::new();
    for handover in handovers.iter().filter(|it| it.is_judged()) {
        by_cause.entry(handover.cause_name()).or_default().push(handover);
    }
    by_cause.into_iter().map(|(cause, handovers)| (cause, spread(handovers))).collect()
}

pub(crate) fn judge(pause: Spread, control: Spread, limits: &Limits) -> Check {
    let least = limits.least_handovers as u64;
    require!(
        pause.count >= least,
        "only {} planned handovers were measured, of {least} required",
        pause.count
    );
    require!(control.count >= least, "only {} controls were measured, of {least} required", control.count);
    let (Some(p95), limit) = (pause.p95, limits.pause_p95_ms) else { return Ok(()) };
    match control.p95.filter(|_| limits.lossy) {
        Some(control) => require!(
            p95 <= control + limit,
            "p95 is {p95:.2} ms, more than {limit} ms above the control's {control:.2} ms"
        ),
        None => require!(p95 <= limit, "p95 is {p95:.2} ms, over the limit of {limit} ms"),
    }
    Ok(())
}
