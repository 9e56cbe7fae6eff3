//! When a machine or a pair of machines was saturated, and which sessions that affected.
//!
//! This explains a result and excuses nothing: no promise is judged by it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};
use statite_check::{Handover, Spread};

use crate::machine_load::{MachineLoad, MachineSecond};

/// In percent of all cores' time. Threads wait for a core well before none is idle.
const BUSY: u32 = 85;
const STOLEN: u32 = 10;
/// Saturated seconds that are no further apart are one span.
const GAP_S: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    BusyCores,
    StolenCores,
    Datagrams,
    PairFull,
    PairSlow,
}

/// All the times that one machine or pair was saturated in one way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saturated {
    pub cause: Cause,
    /// One machine, or a sender and a receiver.
    pub machines: Vec<usize>,
    pub seconds: u32,
    /// From and until, in the sky's schedule.
    pub spans_s: Vec<(u32, u32)>,
    /// In percent of cores, datagrams a second, Mbit/s or milliseconds.
    pub worst: u32,
    /// The sessions that had their clients or a member on each of these machines during a span.
    pub sessions: BTreeSet<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saturation {
    /// Over every second of every machine.
    pub busy_percent: Spread,
    pub stolen_percent: Spread,
    pub datagrams_per_s: Spread,
    pub mbit_sent: Spread,
    pub worst_delay_ms: Spread,
    /// Pauses of planned handovers, split by whether saturation affected the session within a second.
    pub pause_ms_touched: Spread,
    pub pause_ms_untouched: Spread,
    /// The longest first.
    pub list: Vec<Saturated>,
}

/// By machine and second, the sessions that depended on it.
type Dependants = BTreeMap<(usize, u32), BTreeSet<u32>>;

impl Saturation {
    pub(super) fn of(loads: &[MachineLoad], handovers: &[Handover], most_datagrams: u32) -> Self {
        let (dependants, none) = (dependants(loads), BTreeSet::new());
        let (mut found, mut touched) = (BTreeMap::new(), BTreeSet::new());
        for (machine, second) in
            loads.iter().flat_map(|load| load.seconds.iter().map(|it| (load.machine, it)))
        {
            for (cause, machines, level) in excesses(machine, second, most_datagrams) {
                let on = |machine: &usize| dependants.get(&(*machine, second.at_s)).unwrap_or(&none);
                let sessions = on(&machines[0]) & on(&machines[machines.len() - 1]);
                touched.extend(sessions.iter().map(|&session| (session, second.at_s)));
                // Ignore a slow pair that shares no session: only clock beacons pass between them.
                if cause != Cause::PairSlow || !sessions.is_empty() {
                    let entry = found.entry((cause, machines.clone()));
                    entry.or_insert_with(|| Saturated::new(cause, machines)).add(
                        second.at_s,
                        level,
                        sessions,
                    );
                }
            }
        }
        let mut list: Vec<Saturated> = found.into_values().collect();
        list.sort_by_key(|it| std::cmp::Reverse(it.seconds));

        let was_touched = |it: &Handover| {
            let ended = (it.at_s - 0.5).ceil() as u32..=(it.at_s + 0.5).ceil() as u32;
            ended.into_iter().any(|second| touched.contains(&(it.session, second)))
        };
        let pauses = |touched: bool| {
            Spread::of(
                handovers
                    .iter()
                    .filter(|it| it.planned && was_touched(it) == touched)
                    .filter_map(|it| it.pause_ms),
            )
        };
        let spread = |figure: fn(&MachineSecond) -> u32| {
            Spread::of(loads.iter().flat_map(|load| &load.seconds).map(|second| figure(second).into()))
        };
        Self {
            busy_percent: spread(|it| it.busy),
            stolen_percent: spread(|it| it.stolen),
            datagrams_per_s: spread(|it| it.datagrams),
            mbit_sent: spread(|it| it.mbit_sent),
            worst_delay_ms: spread(|it| it.delay_ms),
            pause_ms_touched: pauses(true),
            pause_ms_untouched: pauses(false),
            list,
        }
    }
}

fn excesses(machine: usize, second: &MachineSecond, most_datagrams: u32) -> Vec<(Cause, Vec<usize>, u32)> {
    let own = [
        (Cause::BusyCores, second.busy, BUSY),
        (Cause::StolenCores, second.stolen, STOLEN),
        (Cause::Datagrams, second.datagrams, most_datagrams),
    ];
    let own = own
        .into_iter()
        .filter(|(_, level, limit)| level >= limit)
        .map(|(cause, level, _)| (cause, vec![machine], level));
    let full = second.full_pairs.iter().map(|&(peer, mbit)| (Cause::PairFull, vec![machine, peer], mbit));
    let slow = second.slow_pairs.iter().map(|&(peer, ms)| (Cause::PairSlow, vec![peer, machine], ms));
    own.chain(full).chain(slow).collect()
}

fn dependants(loads: &[MachineLoad]) -> Dependants {
    let mut dependants = Dependants::new();
    for ground in loads {
        let end = ground.seconds.last().map_or(0, |last| last.at_s);
        for (&session, changes) in &ground.crews {
            // A change was noticed at the end of the second in which it fell, so that second has both crews.
            let ends = changes.iter().skip(1).map(|&(at_s, _)| at_s).chain([end]);
            for ((from, machines), until) in changes.iter().zip(ends) {
                for &machine in machines.iter().chain([&ground.machine]) {
                    (*from..=until)
                        .for_each(|at_s| _ = dependants.entry((machine, at_s)).or_default().insert(session));
                }
            }
        }
    }
    dependants
}

impl Saturated {
    fn new(cause: Cause, machines: Vec<usize>) -> Self {
        Self { cause, machines, seconds: 0, spans_s: Vec::new(), worst: 0, sessions: BTreeSet::new() }
    }

    fn add(&mut self, ended_s: u32, level: u32, sessions: BTreeSet<u32>) {
        match self.spans_s.last_mut() {
            Some((_, until)) if ended_s <= *until + GAP_S => *until = ended_s,
            _ => self.spans_s.push((ended_s.saturating_sub(1), ended_s)),
        }
        self.seconds += 1;
        self.worst = self.worst.max(level);
        self.sessions.extend(sessions);
    }
}

/// A line for each cause that occurred.
impl Display for Saturation {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (cause, what, unit) in [
            (Cause::BusyCores, "machines had their cores saturated", "%"),
            (Cause::StolenCores, "machines lost processor time to the hypervisor", "%"),
            (Cause::Datagrams, "machines had too many datagrams", " a second"),
            (Cause::PairFull, "pairs were full, and bases waited", " Mbit/s"),
            (Cause::PairSlow, "pairs held up live packets", " ms"),
        ] {
            let all = || self.list.iter().filter(|it| it.cause == cause);
            let Some(worst) = all().max_by_key(|it| it.worst) else { continue };
            let (count, seconds) = (all().count(), all().map(|it| it.seconds).sum::<u32>());
            let sessions = all().flat_map(|it| &it.sessions).collect::<BTreeSet<_>>().len();
            writeln!(
                f,
                "saturated: {count} {what}, for {seconds} s in all, touching {sessions} sessions; at worst {}{unit}, on {:?}",
                worst.worst, worst.machines
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturation_touches_the_sessions_that_were_on_the_machine_or_the_pair_at_the_time() {
        let calm = |at_s| MachineSecond { at_s, busy: 50, ..MachineSecond::default() };
        // Session 0 moves from machine 1 to machine 2 at 10 s. Session 1 is on both.
        let crews = [(0, vec![(0, [1].into()), (10, [2].into())]), (1, vec![(0, [1, 2].into())])].into();
        let ground = MachineLoad { machine: 0, seconds: (1..30).map(calm).collect(), crews };
        let seconds = vec![
            MachineSecond { full_pairs: vec![(2, 890)], ..calm(5) },
            MachineSecond { stolen: 30, ..calm(6) },
            MachineSecond { busy: 99, ..calm(20) },
            MachineSecond { busy: 90, ..calm(22) },
        ];
        let loads = [ground, MachineLoad { machine: 1, seconds, crews: <_>::default() }];
        let list = Saturation::of(&loads, &[], 30_000).list;
        let found = list
            .into_iter()
            .map(|it| (it.cause, it.machines, it.spans_s, it.worst, Vec::from_iter(it.sessions)));
        assert_eq!(
            Vec::from_iter(found),
            [
                (Cause::BusyCores, vec![1], vec![(19, 22)], 99, vec![1]),
                (Cause::StolenCores, vec![1], vec![(5, 6)], 30, vec![0, 1]),
                (Cause::PairFull, vec![1, 2], vec![(4, 5)], 890, vec![1]),
            ]
        );
    }
}
