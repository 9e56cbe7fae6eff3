//! Outages of whole machines. The lab does not cause them. Each ground machine detects that another machine has gone
//! silent, and dates the outage from the last packet that it received.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use statite_check::Severity;
use statite_sky::SkyTime;

use super::excuse::Exposure;
use super::{FaultRecord, FaultRunner};
use crate::feed::Event;
use crate::resolved_fault::Victim;
use crate::scenario::{DiskAfterKill, Kind};
use crate::timing::{OUTAGE_AFTER, SUSPECT_AFTER, WATCH_EVERY};

/// An outage's length is not known in advance, so a session that depends on the machine is excused for this long at a
/// time.
const EXCUSE_STEP: Duration = Duration::from_secs(2);

enum MachineState {
    Suspected {
        since: SkyTime,
        exposures: Rc<[Exposure]>,
    },
    Down(Down),
    /// The scenario does not declare it, so the run has failed.
    Unexpected,
}

/// The sessions' crews over the last moments. A crew can replace a dead host before its machine is suspected.
struct RecentCrews<T>(VecDeque<(SkyTime, T)>);

impl<T> RecentCrews<T> {
    fn add(&mut self, now: SkyTime, crews: T) {
        self.0.retain(|&(at, _)| now < at + OUTAGE_AFTER);
        self.0.push_back((now, crews));
    }

    /// The last from before `time`, or else the first.
    fn at(&self, time: SkyTime) -> &T {
        &self.0.iter().rfind(|&&(at, _)| at <= time).unwrap_or(&self.0[0]).1
    }
}

struct Down {
    machine: usize,
    number: usize,
    record: FaultRecord,
    /// Until when each session that cannot do without the machine has been excused.
    excused: BTreeMap<usize, SkyTime>,
}

impl FaultRunner<'_> {
    /// The declared outages have the first numbers among the faults.
    pub(super) fn watch_machines(&self) {
        let (fleet, declared) = (&self.world.fleet, &self.world.scenario.fleet.outages);
        let mut awaited: BTreeSet<usize> = (0..declared.len()).collect();
        let (mut watches, mut crews) = (BTreeMap::new(), RecentCrews(VecDeque::new()));
        let watched = fleet.layout.ground..fleet.place.machines.len();
        while self.over.sleep(WATCH_EVERY) {
            if !watched.is_empty() {
                let now = self.world.testbed.clock.now();
                crews.add(now, self.exposures(now).into());
            }
            for machine in watched.clone() {
                let watch = self.look_at(machine, watches.remove(&machine), &crews, &mut awaited);
                watches.extend(watch.map(|watch| (machine, watch)));
            }
        }
        for watch in watches.into_values() {
            if let MachineState::Down(down) = watch {
                self.keep(down.record);
            }
        }
        for number in awaited {
            let failure = Some("no machine fell silent".into());
            self.keep(FaultRecord {
                failure,
                ..FaultRecord::new(number, declared[number].what.clone(), false)
            });
        }
    }

    fn look_at(
        &self,
        machine: usize,
        watch: Option<MachineState>,
        crews: &RecentCrews<Rc<[Exposure]>>,
        awaited: &mut BTreeSet<usize>,
    ) -> Option<MachineState> {
        let now = self.world.testbed.clock.now();
        let silence = self.world.testbed.emulator.silence(machine).unwrap_or(now);
        match watch {
            Some(MachineState::Down(down)) if silence < SUSPECT_AFTER => {
                self.came_back(down, now);
                None
            }
            _ if silence < SUSPECT_AFTER => None,
            None => Some(MachineState::Suspected {
                since: now.saturating_sub(silence),
                exposures: crews.at(now.saturating_sub(silence)).clone(),
            }),
            Some(MachineState::Suspected { since, exposures }) if silence >= OUTAGE_AFTER => {
                Some(self.went_down(machine, since, &exposures, awaited))
            }
            Some(MachineState::Down(mut down)) => {
                self.excuse(&mut down, now, &self.exposures(now), Severity::Outage, false);
                Some(MachineState::Down(down))
            }
            unchanged => unchanged,
        }
    }

    fn went_down(
        &self,
        machine: usize,
        at: SkyTime,
        exposures: &[Exposure],
        awaited: &mut BTreeSet<usize>,
    ) -> MachineState {
        let (world, declared) = (self.world, &self.world.scenario.fleet.outages);
        let naming =
            |named: Option<usize>| awaited.iter().copied().find(|&number| declared[number].machine == named);
        let Some(number) = naming(Some(machine)).or(naming(None)) else {
            let problem =
                format!("machine {machine} fell silent, and `fleet.outages` declares no such fault");
            world.host_reports.crashes.lock().push(problem);
            return MachineState::Unexpected;
        };
        awaited.remove(&number);
        let record = FaultRecord {
            at_s: Some(at.as_secs_f64()),
            hosts: Victim::Hosts(world.fleet.layout.processes_on(machine).collect()).hosts(),
            machine: Some(machine),
            ..FaultRecord::new(number, format!("{} machine={machine}", declared[number].what), false)
        };
        let mut down = Down { machine, number, record, excused: BTreeMap::new() };
        self.excuse(&mut down, at, exposures, Severity::Single, false);
        let FaultRecord { what, hosts, sessions, .. } = down.record.clone();
        world.feed.publish(Event::Fault { number, what, hosts, sessions });
        MachineState::Down(down)
    }

    /// Counts as a fault that delays packets: the machine's hosts resume with stale state, and the network may deliver
    /// old packets.
    fn came_back(&self, mut down: Down, now: SkyTime) {
        self.excuse(&mut down, now, &self.exposures(now), Severity::Single, true);
        self.world.feed.publish(Event::Healed { number: down.number });
        self.keep(FaultRecord { healed_s: Some(now.as_secs_f64()), ..down.record });
    }

    /// Puts the outage into the record of each session to which it is at least this severe.
    fn excuse(
        &self,
        down: &mut Down,
        at: SkyTime,
        exposures: &[Exposure],
        least: Severity,
        delays_packets: bool,
    ) {
        let victim = Victim::Hosts(self.world.fleet.layout.processes_on(down.machine).collect());
        for (session, exposure) in self.world.sessions.iter().zip(exposures) {
            let severity = exposure.severity(Kind::Kill { disk: DiskAfterKill::Kept }, &victim);
            let Some(severity) = severity.filter(|&severity| severity >= least) else { continue };
            let lasts = if severity == Severity::Single { Duration::ZERO } else { EXCUSE_STEP };
            let excused = down.excused.entry(exposure.session).or_default();
            if *excused <= at {
                *excused = at + lasts;
                let fault =
                    statite_check::Fault { kind: down.record.what.clone(), lasts, severity, delays_packets };
                session.journal.add(at, statite_check::Event::Fault(fault));
            }
        }
        down.record.sessions = down.excused.keys().map(|&session| session as u32).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_meets_the_crews_from_before_the_silence() {
        let (ms, mut crews) = (Duration::from_millis, RecentCrews(VecDeque::new()));
        for (at, crew) in [(0, "forgotten"), (1000, "with it"), (1050, "with it"), (1200, "without it")] {
            crews.add(ms(at), crew);
        }
        assert_eq!([0, 1080, 1200].map(|at| *crews.at(ms(at))), ["with it", "with it", "without it"]);
    }
}
