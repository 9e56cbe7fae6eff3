//! `report.html`: the console's page with a finished run inside it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use miette::{IntoDiagnostic, Result, WrapErr};
use statite_lab::feed::{EVENTS_FILE, Event, Stamped};
use statite_lab::report::{Evidence, Report};

use super::chronicle::Chronicle;
use super::view::{Moment, Story, View};
use super::{cost, page};

const MOST_MOMENTS: usize = 1200;
/// `handovers.csv` has them all.
const MOST_STORIES: usize = 200;

/// `out` has the report's other files, and each of `machines` is one machine's output directory.
pub fn write_report(report: &Report, out: &Path, machines: &[impl AsRef<Path>]) -> Result<()> {
    let path = out.join(Report::PAGE);
    let written = view(report, out, machines)
        .and_then(|view| serde_json::to_string(&view).into_diagnostic())
        .and_then(|view| fs::write(&path, page::report(&view)).into_diagnostic());
    written.wrap_err_with(|| format!("cannot write {}", path.display()))
}

fn view(report: &Report, out: &Path, machines: &[impl AsRef<Path>]) -> Result<View> {
    let evidence = fs::read(out.join(Evidence::FILE)).into_diagnostic()?;
    let Evidence { findings, .. } = serde_json::from_slice(&evidence).into_diagnostic()?;
    let sky = report.scenario.sky.build().into_diagnostic()?;
    let chronicle = || Chronicle::new(&report.name, &report.scenario, &sky, usize::MAX);

    // A handover's story spans machines, and each machine's meter counts only its own.
    let (mut events, mut series) = (Vec::new(), Vec::new());
    for directory in machines {
        let mut own = chronicle();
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
    let mut whole = chronicle();
    events.into_iter().for_each(|event| whole.note(event));
    whole.settle(&findings.handovers);

    let mut figures = serde_json::to_value(report).into_diagnostic()?;
    figures["scenario"].take();
    Ok(View {
        seconds: thin(merge(series)),
        stories: longest(whole.stories().collect()),
        costs: cost::by_handover(&findings.handovers, report.sessions as usize, &findings.usage),
        report: Some(figures),
        ..whole.view()
    })
}

/// A machine that died leaves part of its events or none, and the verdict does not rest on them.
fn read_events(directory: &Path) -> impl Iterator<Item = Stamped> {
    let file = File::open(directory.join(EVENTS_FILE)).into_iter();
    let lines = file.flat_map(|file| BufReader::new(file).lines().map_while(Result::ok));
    lines.filter_map(|line| serde_json::from_str(&line).ok())
}

/// Machines take their readings at the same seconds. Traffic adds up, and latency is the worst one's.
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

/// Those with the longest pauses, in order of time.
fn longest(mut stories: Vec<Story>) -> Vec<Story> {
    stories.sort_by(|a, b| b.pause_ms.unwrap_or(0.0).total_cmp(&a.pause_ms.unwrap_or(0.0)));
    stories.truncate(MOST_STORIES);
    stories.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    stories
}
