//! `report.html`: the console's page with a finished run inside it.
//!
//! It is made from the run's files alone, so it can be made again. Only `report.json` is needed: `handovers.csv` adds
//! the handovers, `evidence.json` the cost, and each machine's events the plots and the hosts' reasons.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use miette::{IntoDiagnostic, Result, WrapErr};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use statite_lab::feed::{EVENTS_FILE, Event, Stamped};
use statite_lab::report::{Evidence, Report};
use statite_lab::scenario::Scenario;
use statite_protocol::{HostId, SiteId, Term};
use statite_sky::Sky;

use super::view::{Moment, View};
use super::view_builder::ViewBuilder;
use super::{cost, page};

const MOST_MOMENTS: usize = 1200;
/// The hosts' account of a handover is long, so it is kept only for this many of the worst planned handovers, and as
/// many unplanned ones.
const MOST_STORIES: usize = 500;

#[derive(Serialize)]
struct Finished {
    #[serde(flatten)]
    view: View,
    /// The name and site of each session, by number.
    plans: Vec<(String, SiteId)>,
    /// The worst first.
    handovers: Vec<Row>,
}

/// One row of `handovers.csv`.
#[derive(Serialize, Deserialize)]
struct Row {
    at_s: f64,
    session: usize,
    site: String,
    cell: Option<u16>,
    from: HostId,
    to: HostId,
    #[serde(skip_serializing)]
    term: Term,
    planned: bool,
    #[serde(default)]
    excused: bool,
    pause_ms: Option<f64>,
    switch_ms: Option<f64>,
    /// The handover as the hosts reported it.
    #[serde(skip_deserializing)]
    story: Option<Value>,
}

/// `out` has the report's other files, and each of `machines` is one machine's output directory.
pub fn write_report(out: &Path, machines: &[impl AsRef<Path>]) -> Result<()> {
    let path = out.join(Report::PAGE);
    let written = read_run(out, machines)
        .and_then(|run| serde_json::to_string(&run).into_diagnostic())
        .and_then(|run| fs::write(&path, page::report(&run)).into_diagnostic());
    written.wrap_err_with(|| format!("cannot write {}", path.display()))
}

fn read_run(out: &Path, machines: &[impl AsRef<Path>]) -> Result<Finished> {
    // Read as plain JSON and not as a `Report`, so that a report from an earlier version can be shown.
    let mut report: Value = read_json(&out.join(Report::FILE))?;
    let mut scenario = report.get_mut("scenario").map(Value::take).unwrap_or_default();
    // The page does not depend on how the hosts or the lab were tuned, and those keys differ between versions.
    for table in ["/hosts/protocol", "/lab"] {
        if let Some(Value::Object(tuning)) = scenario.pointer_mut(table) {
            tuning.clear();
        }
    }
    let scenario: Scenario =
        serde_json::from_value(scenario).into_diagnostic().wrap_err("its scenario is not valid")?;
    let sky = scenario.sky.build().into_diagnostic()?;
    let plans: Vec<_> = scenario.session_plans(&sky).into_iter().map(|plan| (plan.name, plan.site)).collect();

    let (view_builder, seconds) =
        replay(report["name"].as_str().unwrap_or_default(), &scenario, &sky, machines);
    let mut handovers = if_present(&out.join(Report::HANDOVERS), read_handovers)?;
    add_stories(&mut handovers, &plans, &view_builder);
    let Evidence { findings, .. } = if_present(&out.join(Evidence::FILE), read_json)?;
    let view = View {
        seconds,
        costs: cost::by_handover(&findings.handovers, plans.len(), &findings.usage),
        report: Some(report),
        // The page takes these from `handovers` instead, which has the checkers' final results.
        pauses: Vec::new(),
        stories: Vec::new(),
        ..view_builder.view()
    };
    Ok(Finished { view, plans, handovers })
}

fn if_present<T: Default>(path: &Path, read: fn(&Path) -> Result<T>) -> Result<T> {
    if path.exists() {
        return read(path);
    }
    eprintln!("There is no {}, so the page leaves that part out.", path.display());
    Ok(T::default())
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read =
        fs::read(path).into_diagnostic().and_then(|text| serde_json::from_slice(&text).into_diagnostic());
    read.wrap_err_with(|| format!("cannot read {}", path.display()))
}

fn read_handovers(path: &Path) -> Result<Vec<Row>> {
    let rows = csv::Reader::from_path(path).and_then(|csv| csv.into_deserialize().collect());
    let mut rows: Vec<Row> =
        rows.into_diagnostic().wrap_err_with(|| format!("cannot read {}", path.display()))?;
    rows.sort_by(|a, b| b.pause_ms.unwrap_or(0.0).total_cmp(&a.pause_ms.unwrap_or(0.0)));
    Ok(rows)
}

/// Replays the machines' events. Handovers are built from all machines' events together, and per-second figures from
/// each machine's separately.
fn replay(
    name: &str,
    scenario: &Scenario,
    sky: &Sky,
    machines: &[impl AsRef<Path>],
) -> (ViewBuilder, Vec<Moment>) {
    let view_builder = || ViewBuilder::new(name, scenario, sky, usize::MAX);
    let (mut events, mut series) = (Vec::new(), Vec::new());
    for directory in machines {
        let mut own = view_builder();
        for stamped in read_events(directory.as_ref()) {
            match stamped.event {
                Event::Second(_) => own.note(stamped),
                Event::AppLog { .. } => {}
                _ => events.push(stamped),
            }
        }
        series.push(own.view().seconds);
    }
    events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let mut whole = view_builder();
    events.into_iter().for_each(|event| whole.note(event));
    (whole, thin(merge(series)))
}

fn add_stories(handovers: &mut [Row], plans: &[(String, SiteId)], view_builder: &ViewBuilder) {
    let mut stories: BTreeMap<_, _> =
        view_builder.stories().map(|it| ((it.session, it.term), it.told)).collect();
    for planned in [true, false] {
        for row in handovers.iter_mut().filter(|row| row.planned == planned).take(MOST_STORIES) {
            row.story =
                plans.get(row.session).and_then(|(name, _)| stories.remove(&(name.clone(), row.term)));
        }
    }
}

/// Skips whatever is missing or cannot be parsed. A machine that died leaves partial events, and the verdict does not
/// depend on them.
fn read_events(directory: &Path) -> impl Iterator<Item = Stamped> {
    let file = File::open(directory.join(EVENTS_FILE)).into_iter();
    let lines = file.flat_map(|file| BufReader::new(file).lines().map_while(Result::ok));
    lines.filter_map(|line| serde_json::from_str(&line).ok())
}

/// Machines take their readings at the same seconds. Traffic adds up, and latency is the worst machine's.
fn merge(series: Vec<Vec<Moment>>) -> Vec<Moment> {
    let mut by_second = BTreeMap::<i64, Moment>::new();
    let origin_s = series.iter().find_map(|moments| moments.first()).map_or(0.0, |first| first.at_s);
    for moments in series {
        let own: BTreeMap<_, _> =
            moments.iter().map(|it| ((it.at_s - origin_s).round() as i64, *it)).collect();
        for (second, own) in own {
            let add = |sum: &mut Moment| {
                let (live_mbit, bulk_mbit) = (sum.live_mbit + own.live_mbit, sum.bulk_mbit + own.bulk_mbit);
                *sum = Moment { live_mbit, bulk_mbit, ..sum.worse(own) };
            };
            by_second.entry(second).and_modify(add).or_insert(own);
        }
    }
    by_second.into_values().collect()
}

fn thin(moments: Vec<Moment>) -> Vec<Moment> {
    let groups = moments.chunks(moments.len().div_ceil(MOST_MOMENTS).max(1));
    groups.filter_map(|group| group.iter().copied().reduce(Moment::worse)).collect()
}
