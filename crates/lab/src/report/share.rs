//! One machine's share of the evidence of a fleet's run, and how the shares make one report.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Evidence, Report};
use crate::error::{Doing, Error};
use crate::faults::FaultRecord;
use crate::scenario::Scenario;

/// Kept as [`Share::FILE`] in the machine's output directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub name: String,
    pub scenario: Scenario,
    /// The same on all machines of one run, and different for the next.
    pub run: u64,
    pub machine: usize,
    pub machines: usize,
    pub evidence: Evidence,
    /// On the first machine: the processor time that each machine last reported for its hosts.
    pub last_heard_cpu_s: BTreeMap<usize, f64>,
}

impl Share {
    pub const FILE: &str = "share.json";

    pub fn load(directory: &Path) -> Result<Self, Error> {
        let path = directory.join(Self::FILE);
        let doing = format!("read {}", path.display());
        serde_json::from_slice(&fs::read(&path).doing(&doing)?).doing(&doing)
    }

    pub fn save(&self, directory: &Path) -> Result<(), Error> {
        let path = directory.join(Self::FILE);
        let doing = format!("write {}", path.display());
        fs::write(&path, serde_json::to_vec(self).doing(&doing)?).doing(&doing)
    }

    /// What this machine found wrong by itself. The promises about a whole run need all the shares.
    pub fn complaints(&self) -> Vec<String> {
        let violations = self.evidence.findings.violations.iter();
        let counted =
            violations.filter(|violation| self.scenario.expect.timing || violation.promise.is_safety());
        counted.map(ToString::to_string).chain(self.evidence.problems.iter().cloned()).collect()
    }

    /// Judges the run, and writes its report into `out`.
    pub fn report(shares: Vec<Share>, out: &Path) -> Result<Report, Error> {
        let first = shares.first().ok_or_else(|| Error::failed("merge the results", "there are none"))?;
        let (name, scenario) = (first.name.clone(), first.scenario.clone());
        let sky = scenario.sky.build().doing("build the sky")?;
        let evidence = merge(shares)?;
        let report = Report::new(&name, &scenario, &sky, &evidence);
        let written = fs::create_dir_all(out).and_then(|()| report.write(&evidence, &sky, out));
        written.doing(format_args!("write to {}", out.display()))?;
        Ok(report)
    }
}

/// A machine's share may be missing only if a ground machine saw it die.
fn merge(mut shares: Vec<Share>) -> Result<Evidence, Error> {
    shares.sort_by_key(|share| share.machine);
    for (a, b) in shares.iter().zip(&shares[1..]) {
        if a.run != b.run || a.machine == b.machine {
            let problem =
                format!("those of machines {} and {} are not two parts of one run", a.machine, b.machine);
            return Err(Error::failed("merge the results", problem));
        }
    }
    let present: BTreeSet<usize> = shares.iter().map(|share| share.machine).collect();
    let mut shares = shares.into_iter();
    let Some(Share { machines, evidence: mut whole, last_heard_cpu_s, .. }) = shares.next() else {
        return Ok(Evidence::default());
    };
    shares.for_each(|share| whole.absorb(share.evidence));

    whole.machines = machines as u32;
    for machine in (0..machines).filter(|machine| !present.contains(machine)) {
        whole.cpu_s += last_heard_cpu_s.get(&machine).unwrap_or(&0.0);
        if !whole.faults.iter().any(|fault| fault.machine == Some(machine) && fault.healed_s.is_none()) {
            whole.problems.push(format!("the results of machine {machine} are missing"));
        }
    }
    Ok(whole)
}

impl Evidence {
    fn absorb(&mut self, other: Evidence) {
        self.stopped |= other.stopped;
        self.findings.merge(other.findings);
        self.links.merge(other.links);
        self.pushed_back += other.pushed_back;
        self.declined_at_first += other.declined_at_first;
        self.cpu_s += other.cpu_s;
        self.station_cpu_s += other.station_cpu_s;
        self.lab_cpu_s += other.lab_cpu_s;
        self.whole_lab_cpu_s += other.whole_lab_cpu_s;
        self.machine_loads.extend(other.machine_loads);
        self.peaks.extend(other.peaks);
        self.bare_paths.extend(other.bare_paths);
        self.compute_us.extend(other.compute_us);
        self.lifetimes.extend(other.lifetimes);
        self.idle = [self.idle, other.idle].into_iter().sum();
        self.cells.extend(other.cells);
        if let Some((ours, theirs)) = self.cell_per_machine.as_mut().zip(other.cell_per_machine) {
            ours.absorb(theirs);
        }
        self.load_lateness.merge(&other.load_lateness);
        self.lab_threads.merge(other.lab_threads);
        for problem in other.problems {
            if !self.problems.contains(&problem) {
                self.problems.push(problem);
            }
        }
        for fault in other.faults {
            match self.faults.iter_mut().find(|known| known.number == fault.number) {
                // Each ground machine matches declared outages to silent machines by itself, so two of them can
                // disagree.
                Some(known)
                    if known.machine.zip(fault.machine).is_some_and(|(ours, theirs)| ours != theirs) =>
                {
                    let problem = format!(
                        "ground machines saw both `{}` and `{}`, where one outage is declared",
                        known.what, fault.what
                    );
                    self.problems.push(problem);
                }
                Some(known) => known.absorb(fault),
                None => self.faults.push(fault),
            }
        }
    }
}

impl FaultRecord {
    /// A fault has fired if it took effect on any machine.
    fn absorb(&mut self, other: FaultRecord) {
        fn unite<T: Ord>(ours: &mut Vec<T>, theirs: Vec<T>) {
            ours.extend(theirs);
            ours.sort();
            ours.dedup();
        }
        unite(&mut self.hosts, other.hosts);
        unite(&mut self.sessions, other.sessions);
        if other.failure.is_none() {
            self.failure = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(machine: usize, faults: Vec<FaultRecord>) -> Share {
        let evidence = Evidence { cpu_s: 1.0, faults, ..Evidence::default() };
        let (name, scenario, last_heard_cpu_s) = (String::new(), Scenario::default(), [(2, 0.5)].into());
        Share { name, scenario, run: 7, machine, machines: 3, evidence, last_heard_cpu_s }
    }

    #[test]
    fn a_stall_that_one_machine_took_for_the_outage_is_not_merged_away() {
        let outage =
            |machine| FaultRecord { machine: Some(machine), ..FaultRecord::new(0, "cut".into(), false) };
        let problems = |seen| {
            let shares = vec![share(0, vec![outage(2)]), share(1, vec![outage(seen)]), share(2, Vec::new())];
            merge(shares).unwrap().problems.len()
        };
        assert_eq!((problems(2), problems(1)), (0, 1));
    }

    #[test]
    fn only_a_machine_that_was_seen_to_die_may_be_missing_and_its_cost_still_counts() {
        let without_the_last = |faults| merge(vec![share(1, vec![]), share(0, faults)]).unwrap();
        assert_eq!(without_the_last(vec![]).problems, ["the results of machine 2 are missing"]);
        let died = FaultRecord { machine: Some(2), ..FaultRecord::new(0, "power cut".into(), false) };
        assert_eq!(
            without_the_last(vec![FaultRecord { healed_s: Some(9.0), ..died.clone() }]).problems.len(),
            1
        );
        let evidence = without_the_last(vec![died]);
        assert_eq!((evidence.problems.len(), evidence.cpu_s, evidence.machines), (0, 2.5, 3));
    }

    #[test]
    fn shares_of_different_runs_do_not_merge() {
        assert!(merge(vec![share(0, vec![]), Share { run: 8, ..share(1, vec![]) }]).is_err());
        assert!(merge(vec![share(0, vec![]), share(0, vec![])]).is_err());
    }
}
