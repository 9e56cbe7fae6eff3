//! Sessions that opened or closed during the run, and whether their memory and disk were released.
//!
//! The operating system cannot say whose memory is whose. So some time after each close, all that hosts hold is compared
//! with the most that the remaining sessions could need. The fewer those are, the smaller a leak that shows.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_check::{Spread, Usage};

use super::Evidence;
use crate::scenario::{Lifetime, Scenario, SessionPlan};
use crate::sizing::longest_log_mib;

const MIB: f64 = (1 << 20) as f64;
/// Three voters, one that is joining, one that is leaving, and a base being written.
const MOST_COPIES: f64 = 6.0;
/// What a process that has served may keep beyond an idle one: the program's pages, compiled code, and buffers.
const PROCESS_MEMORY_MIB: f64 = 48.0;
/// The same allowance for disk: the log's reserve and newest file, and bundles.
const PROCESS_DISK_MIB: f64 = 48.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lifetimes {
    /// From the operator's first request until every client had an output.
    pub open_s: Spread,
    /// From the operator's first request until the clients were told.
    pub close_s: Spread,
    /// One for each close, in order of time.
    pub reclaimed: Vec<Reclaimed>,
}

/// The memory and disk that all hosts used above their idle level, some time after a close. The file pool is left out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reclaimed {
    pub session: u32,
    pub at_s: f64,
    pub memory_mib: f64,
    pub most_memory_mib: f64,
    pub disk_mib: f64,
    pub most_disk_mib: f64,
}

impl Lifetimes {
    pub(super) fn of(evidence: &Evidence, scenario: &Scenario, plans: &[SessionPlan]) -> Self {
        let records = || evidence.lifetimes.iter();
        let closes = records().filter_map(|it| Some((it.session, it.closing?.done_s?)));
        let mut reclaimed: Vec<_> =
            closes.filter_map(|close| Reclaimed::after(close, evidence, scenario, plans)).collect();
        reclaimed.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Self {
            open_s: Spread::of(records().filter_map(|it| it.opening?.took_s())),
            close_s: Spread::of(records().filter_map(|it| it.closing?.took_s())),
            reclaimed,
        }
    }

    pub(super) fn unmet(&self, plans: &[SessionPlan], evidence: &Evidence) -> Vec<String> {
        let mut unmet = Vec::new();
        for record in &evidence.lifetimes {
            let (session, SessionPlan { name, lifetime, .. }) =
                (record.session, &plans[record.session as usize]);
            if !evidence.overloads.iter().any(|it| it.new_sessions.contains(&session)) {
                unmet.extend(record.declined.as_ref().map(|why| format!("{name} was declined: {why}")));
                let (took_s, most) = (record.opening.and_then(|it| it.took_s()), Lifetime::OPENS_WITHIN);
                if lifetime.opens.is_some() && took_s.is_none_or(|took| took > most.as_secs_f64()) {
                    unmet.push(format!("{name} did not answer within {most:?} of being opened"));
                }
            }
            if lifetime.closes.is_some() && !self.reclaimed.iter().any(|it| it.session == session) {
                unmet.push(format!("{name} closed too late to check that its memory and disk were released"));
            }
        }
        let leaks = self.reclaimed.iter().filter(|it| it.is_too_much());
        unmet.into_iter().chain(leaks.map(|it| format!("memory or disk was not released: {it}"))).collect()
    }
}

impl Reclaimed {
    /// `None` if the load ended too soon.
    fn after(
        (session, closed_s): (u32, f64),
        evidence: &Evidence,
        scenario: &Scenario,
        plans: &[SessionPlan],
    ) -> Option<Self> {
        let at_s = closed_s + Lifetime::RECLAIMED_WITHIN.as_secs_f64();
        let held: Vec<&Usage> = evidence
            .findings
            .usage
            .iter()
            .filter_map(|series| series.iter().find(|it| it.at_s >= at_s))
            .collect();
        held.first()?;
        let mib = |level: fn(&Usage) -> u64, idle: u64| {
            held.iter().copied().map(level).sum::<u64>().saturating_sub(idle) as f64 / MIB
        };
        let processes = evidence.peaks.len() as f64;
        let mut reclaimed = Self {
            session,
            at_s,
            memory_mib: mib(|usage| usage.memory_bytes, evidence.idle.memory_bytes),
            most_memory_mib: processes * PROCESS_MEMORY_MIB,
            disk_mib: mib(|usage| usage.disk_bytes, evidence.idle.disk_bytes),
            most_disk_mib: processes * PROCESS_DISK_MIB,
        };
        let age = Duration::from_secs_f64((at_s - evidence.start_s).max(0.0));
        for (number, SessionPlan { load, .. }) in (0..).zip(plans) {
            let record = evidence.lifetimes.iter().find(|it| it.session == number);
            let is_to_come = record.and_then(|it| it.opening).is_some_and(|it| it.asked_s > at_s + 1.0);
            let is_gone = record.and_then(|it| it.closing?.done_s).is_some_and(|done_s| done_s <= closed_s);
            if !is_to_come && !is_gone {
                let state_mib = load.state_bytes_after(age) as f64 / MIB;
                let log_mib = longest_log_mib(scenario, load, 1).max(state_mib);
                reclaimed.most_memory_mib +=
                    MOST_COPIES * (state_mib + scenario.hosts.protocol.log_cache_kib as f64 / 1024.0);
                // A base is deleted only once the next is durable, and a log's files hold as much garbage as entries.
                reclaimed.most_disk_mib += MOST_COPIES * 2.0 * (state_mib + log_mib);
            }
        }
        Some(reclaimed)
    }

    fn is_too_much(&self) -> bool {
        self.memory_mib > self.most_memory_mib || self.disk_mib > self.most_disk_mib
    }
}

impl fmt::Display for Reclaimed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { session, at_s, memory_mib, most_memory_mib, disk_mib, most_disk_mib } = self;
        write!(
            f,
            "at {at_s:.0} s, after session {session} closed, hosts held {memory_mib:.0} MiB of memory and \
             {disk_mib:.0} MiB of disk, where {most_memory_mib:.0} and {most_disk_mib:.0} are allowed"
        )
    }
}

#[cfg(test)]
mod tests {
    use statite_sky::HostId;

    use super::*;
    use crate::lifetime::{LifetimeRecord, Wait};
    use crate::meter::ProcessPeak;
    use crate::scenario::Source;

    /// A session of 256 MiB on three hosts closes, and one of 1 MiB stays. Hosts then hold `memory_mib` and `disk_mib`.
    fn unmet(closed_s: Option<f64>, memory_mib: u64, disk_mib: u64) -> Vec<String> {
        let text = "sky = { sites = ['a'], train = { hosts = 6 } }
            profiles.small.state_mib = 1
            hosts.protocol.least_log_mib = 1
            sessions = [{ count = 1, closes = '20s' }, { count = 1, profile = 'small' }]";
        let scenario = Source { name: String::new(), text: text.into() }.parse(&[]).unwrap();
        let plans = scenario.session_plans(&scenario.sky.build().unwrap());
        let closing = Some(Wait { asked_s: 20.0, done_s: closed_s });
        let peak = |host| (HostId(host).into(), ProcessPeak { disk_bytes: 0, copies: 2 });
        let (lifetimes, peaks) =
            (vec![LifetimeRecord { closing, ..<_>::default() }], [0, 1, 2].map(peak).into());
        let mut evidence = Evidence { lifetimes, peaks, ..Evidence::default() };
        let [memory_bytes, disk_bytes] = [memory_mib << 20, disk_mib << 20];
        let usage = |second: u32| Usage { at_s: second.into(), memory_bytes, disk_bytes, ..Usage::default() };
        evidence.findings.usage.push((0..60).map(usage).collect());
        Lifetimes::of(&evidence, &scenario, &plans).unmet(&plans, &evidence)
    }

    #[test]
    fn one_copy_or_one_base_that_stays_behind_fails_the_run() {
        assert_eq!(unmet(Some(21.0), 100, 100), [""; 0]);
        assert_eq!(unmet(Some(21.0), 100 + 256, 100).len(), 1);
        assert_eq!(unmet(Some(21.0), 100, 100 + 180).len(), 1);
    }

    #[test]
    fn so_does_a_close_that_comes_too_late_to_be_measured_or_never() {
        assert_eq!([Some(55.0), None].map(|closed_s| unmet(closed_s, 0, 0).len()), [1, 1]);
    }
}
