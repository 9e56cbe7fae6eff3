//! From the evidence of a run to `report.json`, `handovers.csv` and a summary.

mod compute;
mod expectations;
mod layout;
mod lifetimes;
mod overloads;
mod saturation;
mod sections;
mod share;
mod summary;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use statite_check::{
    Coverage, Distribution, Figures, Findings, Limits, Overload, Promise, Spread, Violation,
};
use statite_emulator::Record;
use statite_protocol::SiteId;
use statite_sky::{CellId, ProcessId, Sky};

pub use self::compute::Compute;
pub use self::layout::CellPerMachine;
pub use self::lifetimes::{Lifetimes, Reclaimed};
pub use self::overloads::OverloadReport;
pub use self::saturation::{Cause, Saturated, Saturation};
pub use self::sections::{Faults, HostUsage, LabHealth, Link, Network};
use self::sections::{disk_mib_per_copy, ratio};
pub use self::share::Share;
pub use crate::bare_path::{BarePath, PathFigures, PathRecord};
pub use crate::cluster::BookingCounts;
use crate::faults::FaultRecord;
use crate::lifetime::LifetimeRecord;
pub use crate::machine_load::{MachineLoad, MachineSecond};
use crate::meter::ProcessPeak;
use crate::scenario::{Scenario, SessionPlan};
pub use crate::threads::{ThreadGroup, ThreadGroups};

const FILES: [&str; 3] = [Report::FILE, Report::HANDOVERS, Evidence::FILE];

/// All that a report is made from. It is small, and is kept as [`Evidence::FILE`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub machines: u32,
    /// When the load began, in the sky's schedule.
    pub start_s: f64,
    pub duration_s: f64,
    /// The load was ended early.
    pub stopped: bool,
    pub findings: Findings,
    pub links: Record,
    pub faults: Vec<FaultRecord>,
    #[serde(default)]
    pub overloads: Vec<Overload>,
    /// How many sessions had a client told that its buffer was full.
    #[serde(default)]
    pub pushed_back: u64,
    /// How many sessions had to wait for room to be created before the load.
    #[serde(default)]
    pub declined_at_first: u64,
    /// The processor time of all host processes, from start to end.
    pub cpu_s: f64,
    #[serde(default)]
    pub station_cpu_s: f64,
    /// The processor time of the lab, its link emulator and its checkers, while load was offered.
    pub lab_cpu_s: f64,
    /// The lab's processor time from start to end, comparable with `cpu_s`.
    #[serde(default)]
    pub whole_lab_cpu_s: f64,
    /// The peaks of each process that held a copy.
    #[serde(default)]
    pub peaks: Vec<(ProcessId, ProcessPeak)>,
    /// By session.
    #[serde(default)]
    pub cells: BTreeMap<u32, CellId>,
    /// By session and minute.
    #[serde(default)]
    pub compute_us: BTreeMap<u32, BTreeMap<u32, f64>>,
    /// One for each session that opens or closes during the run.
    #[serde(default)]
    pub lifetimes: Vec<LifetimeRecord>,
    /// What hosts held before there was any session.
    #[serde(default)]
    pub idle: crate::Usage,
    pub load_lateness: Distribution,
    #[serde(default)]
    pub lab_threads: ThreadGroups,
    #[serde(default)]
    pub bare_paths: Vec<PathRecord>,
    /// Empty on one machine.
    #[serde(default)]
    pub machine_loads: Vec<MachineLoad>,
    #[serde(default)]
    pub cell_per_machine: Option<CellPerMachine>,
    /// What went wrong that no checker can see, such as a host that crashed.
    pub problems: Vec<String>,
}

impl Evidence {
    pub const FILE: &str = "evidence.json";

    fn overload_reports(&self, plans: &[SessionPlan]) -> Vec<OverloadReport> {
        let report = |(number, overload)| {
            let was_refused = |session| {
                let own = self.findings.sessions.iter().filter(|it| it.session == session);
                own.flat_map(|it| &it.excuses).any(|excuse| excuse.overload == number)
            };
            OverloadReport::new(overload, |session| plans[session as usize].load.state_bytes(), was_refused)
        };
        self.overloads.iter().enumerate().map(report).collect()
    }
}

/// `report.json`. `docs/scenarios.md` explains each key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub passed: bool,
    pub violations: Vec<Violation>,
    /// Broken promises about time, where the scenario says that those do not decide the verdict.
    pub waived: Vec<Violation>,
    /// The promises that were not broken, and that this run does not show to be kept either.
    pub untested: Vec<Promise>,
    #[serde(default)]
    pub coverage: Coverage,
    pub stopped_early: bool,
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    pub machines: u32,
    pub hosts: u32,
    pub cells: u16,
    pub sessions_by_cell: Vec<usize>,
    /// If the run had that layout.
    #[serde(default)]
    pub cell_per_machine: Option<CellPerMachine>,
    pub sites: u32,
    pub sessions: u32,
    pub state_mib: u32,
    #[serde(flatten)]
    pub figures: Figures,
    pub pause_ms_by_site_name: BTreeMap<String, Spread>,
    pub faults: Faults,
    #[serde(default)]
    pub overloads: Vec<OverloadReport>,
    pub pushed_back: u64,
    #[serde(default)]
    pub declined_at_first: u64,
    /// From an operator's `move` until the session's clients heard from the new host.
    pub move_s: Spread,
    pub cost_us_per_input: Option<f64>,
    /// The same for the stations that are processes of their own, if any is.
    #[serde(default)]
    pub station_us_per_input: Option<f64>,
    /// The stations that are threads of the lab count here.
    pub lab_us_per_input: Option<f64>,
    /// The three together, which shows whether work was saved or only moved.
    #[serde(default)]
    pub total_us_per_input: Option<f64>,
    #[serde(default)]
    pub compute_us_per_input: Compute,
    #[serde(default)]
    pub lifetimes: Lifetimes,
    pub disk_mib_per_copy: Option<f64>,
    /// The lower of `bare_path`'s two figures.
    pub bare_path_ms: Option<Spread>,
    #[serde(default)]
    pub bare_path: Option<BarePath>,
    pub link: Link,
    pub usage: HostUsage,
    pub lab: LabHealth,
    /// If there are several machines.
    #[serde(default)]
    pub saturation: Option<Saturation>,
    pub scenario: Scenario,
}

impl Report {
    pub const FILE: &str = "report.json";
    pub const HANDOVERS: &str = "handovers.csv";
    /// The report for a browser, which the command line adds to the other files.
    pub const PAGE: &str = "report.html";

    pub fn new(name: &str, scenario: &Scenario, sky: &Sky, evidence: &Evidence) -> Self {
        let plans = scenario.session_plans(sky);
        let limits = Limits { overloads: evidence.overloads.clone(), ..scenario.limits() };
        let verdict = evidence.findings.judge(plans.len() as u32, &limits);
        let counts = |violation: &Violation| scenario.expect.timing || violation.promise.is_safety();
        let (violations, waived) = verdict.violations.into_iter().partition(counts);
        let (figures, served) = (verdict.figures.clone(), verdict.figures.inputs.served as f64);
        let names = sky.sites().filter_map(|site| sky.site_name(site)).map(str::to_owned);
        let state_mib = plans.iter().map(|plan| plan.load.state_mib);
        let bare_path = BarePath::of(&evidence.bare_paths, &evidence.faults);
        let cells =
            if evidence.cell_per_machine.is_some() { evidence.machines as u16 } else { scenario.hosts.cells };

        let mut report = Self {
            passed: false,
            violations,
            waived,
            untested: verdict.untested,
            coverage: verdict.coverage,
            stopped_early: evidence.stopped,
            name: name.to_owned(),
            seed: scenario.seed,
            duration_s: evidence.duration_s,
            machines: evidence.machines,
            hosts: sky.host_count(),
            cells,
            cell_per_machine: evidence.cell_per_machine.clone(),
            sessions_by_cell: CellId::all(cells)
                .map(|cell| evidence.cells.values().filter(|&&it| it == cell).count())
                .collect(),
            sites: sky.site_count(),
            sessions: plans.len() as u32,
            state_mib: state_mib.clone().max().unwrap_or(0),
            pause_ms_by_site_name: names.zip(figures.pause_ms_by_site.iter().copied()).collect(),
            faults: Faults::of(&evidence.faults),
            overloads: evidence.overload_reports(&plans),
            pushed_back: evidence.pushed_back,
            declined_at_first: evidence.declined_at_first,
            move_s: Spread::of(expectations::move_times(evidence).flatten()),
            cost_us_per_input: ratio(evidence.cpu_s * 1e6, served),
            station_us_per_input: ratio(evidence.station_cpu_s * 1e6, served).filter(|&cost| cost > 0.0),
            lab_us_per_input: ratio(evidence.whole_lab_cpu_s * 1e6, served),
            total_us_per_input: ratio(
                (evidence.cpu_s + evidence.station_cpu_s + evidence.whole_lab_cpu_s) * 1e6,
                served,
            ),
            compute_us_per_input: Compute::of(&evidence.compute_us, &plans),
            lifetimes: Lifetimes::of(evidence, scenario, &plans),
            disk_mib_per_copy: disk_mib_per_copy(&evidence.peaks),
            bare_path_ms: bare_path.as_ref().and_then(BarePath::lower),
            bare_path,
            link: Link::of(&evidence.links, &figures, scenario.links.mtu),
            usage: HostUsage::of(evidence, served, state_mib.map(f64::from).sum()),
            lab: LabHealth::of(evidence),
            saturation: (evidence.machines > 1).then(|| {
                Saturation::of(
                    &evidence.machine_loads,
                    &evidence.findings.handovers,
                    scenario.fleet.datagrams_per_s,
                )
            }),
            figures,
            scenario: scenario.clone(),
        };
        report.violations.extend(expectations::unmet(&report, &plans, evidence));
        report.passed = report.violations.is_empty();
        report
    }

    pub fn write(&self, evidence: &Evidence, sky: &Sky, directory: &Path) -> io::Result<()> {
        let [report, handovers, kept] = FILES.map(|name| directory.join(name));
        fs::write(kept, serde_json::to_vec(evidence)?)?;
        write_handovers(evidence, sky, &handovers)?;
        fs::write(report, serde_json::to_string_pretty(self)? + "\n")
    }

    /// Removes an earlier run's report, so that it is not mistaken for this run's if this run fails to finish.
    pub(crate) fn remove_from(directory: &Path) {
        FILES
            .iter()
            .chain(&[Share::FILE, Self::PAGE])
            .for_each(|name| _ = fs::remove_file(directory.join(name)));
    }
}

fn write_handovers(evidence: &Evidence, sky: &Sky, path: &Path) -> io::Result<()> {
    let mut csv = csv::Writer::from_path(path)?;
    csv.write_record(
        "at_s,session,site,number,from,to,term,planned,pause_ms,baseline_ms,hop_ms,gap_ms,switch_ms,cell,excused,early_baseline_ms,cause"
            .split(','),
    )?;
    for it in &evidence.findings.handovers {
        let site = |site: SiteId| sky.site_name(site).unwrap_or_default();
        let times = (it.pause_ms, it.baseline_ms, it.hop_ms, it.gap_ms, it.switch_ms);
        csv.serialize((
            it.at_s,
            it.session,
            site(it.site),
            it.number,
            it.from,
            it.to,
            it.term,
            it.planned,
            times,
            evidence.cells.get(&it.session),
            it.excused,
            it.early_baseline_ms,
            it.cause_name(),
        ))?;
    }
    csv.flush()
}
