//! The load on the processors in range: the turns of one copy of every session, divided by the turns that the hosts
//! able to run them can take. Standbys and other followers are left out, so no runtime could do with less.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_check::{Overload, Resource};
use statite_lab::scenario::Lifetime;
use statite_sky::{ProcessId, SkyTime};

use crate::flow::Graph;
use crate::setup::{Session, Setup};

/// Flows are counted in this fraction of a turn per second.
const UNIT: f64 = 1e-3;
/// A load above this is taken to be infinite.
const HIGHEST: f64 = 1e6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Source,
    Session(usize),
    Process(ProcessId),
    Sink,
}

/// Zero where each copy has a core to itself.
pub(crate) fn highest_load(setup: &Setup) -> f64 {
    periods(setup).into_iter().map(|(from, _)| load_at(setup, from)).fold(0.0, f64::max)
}

/// Adjacent overloaded periods merge into one overload, with their highest load and all of their sessions.
pub(crate) fn overloads(setup: &Setup) -> Vec<Overload> {
    let mut overloads: Vec<Overload> = Vec::new();
    for (mut from, until) in periods(setup) {
        let mut sessions = short_of_time(setup, from, 1.0);
        if sessions.is_empty() {
            continue;
        }
        let mut load = load_at(setup, from);
        if let Some(last) = overloads.pop_if(|last| last.until == from) {
            (from, load) = (last.from, load.max(last.load.unwrap_or(f64::INFINITY)));
            sessions.extend(last.sessions);
        }
        overloads.push(setup.overload(Resource::Processors, load, from..until, Some(until), sessions));
    }
    overloads
}

/// The times in which no host rises, sets or changes, and no session's inputs begin or end.
fn periods(setup: &Setup) -> Vec<(SkyTime, SkyTime)> {
    if setup.scenario.hosts.capped.iter().all(|cap| cap.cores.is_none()) {
        return Vec::new();
    }
    let windows = setup.sky.sites().flat_map(|site| setup.sky.windows(site, Duration::ZERO, setup.end()));
    let changes = windows.flat_map(|it| [it.rise, it.set]).chain(setup.changes.iter().map(|&(at, _)| at));
    let changes = changes.chain(setup.sessions.iter().flat_map(|session| {
        let (inputs, Lifetime { opens, closes }) = (setup.inputs(session), session.lifetime);
        let quiet = session.costs.load.quiet.iter().flat_map(|it| [it.at, it.at + it.lasts]);
        quiet
            .map(move |at| inputs.start + at)
            .chain(opens.into_iter().chain(closes).map(|at| setup.start + at))
    }));
    let times: BTreeSet<_> =
        changes.filter(|&at| at < setup.end()).chain([Duration::ZERO, setup.end()]).collect();
    times.iter().copied().zip(times.iter().copied().skip(1)).collect()
}

fn has_inputs(setup: &Setup, session: &Session, at: SkyTime) -> bool {
    setup.is_open(session, at) && !session.costs.load.is_quiet(at.saturating_sub(setup.inputs(session).start))
}

/// The factor by which processor capacity would have to grow.
fn load_at(setup: &Setup, at: SkyTime) -> f64 {
    let (mut too_little, mut enough) = (1.0 / HIGHEST, HIGHEST);
    if !short_of_time(setup, at, enough).is_empty() {
        return f64::INFINITY;
    }
    while enough > too_little * 1.001 {
        let middle = (too_little * enough).sqrt();
        *if short_of_time(setup, at, middle).is_empty() { &mut enough } else { &mut too_little } = middle;
    }
    enough
}

/// The sessions that compete for processors which would be too few, even if they were `scale` times as many.
/// A site with no host in range has a gap, and no overload.
fn short_of_time(setup: &Setup, at: SkyTime, scale: f64) -> BTreeSet<u32> {
    let (at, hosts) = (at + Duration::from_millis(1), &setup.scenario.hosts);
    let (mut graph, mut processes) = (Graph::new(), BTreeSet::new());
    for (number, session) in setup.sessions.iter().enumerate().filter(|(_, it)| has_inputs(setup, it, at)) {
        let in_range = setup.sky.in_range(session.site, at).into_iter().map(|window| window.host);
        let up: Vec<_> = in_range.filter(|&host| !setup.is_down(host, at)).collect();
        if !up.is_empty() {
            graph.add(Node::Source, Node::Session(number), (session.costs.input_rate() / UNIT) as u64);
        }
        for host in up.into_iter().filter(|&host| setup.can_run(session, host, at)) {
            graph.add(Node::Session(number), Node::Process(host.in_cell(session.cell)), u64::MAX);
            processes.insert(host.in_cell(session.cell));
        }
    }
    for process in processes {
        let cores = hosts.cores(process.host).map_or(f64::INFINITY, |cores| cores.get().into());
        let turns = scale * cores / hosts.least_turn_time(process.host).as_secs_f64();
        graph.add(Node::Process(process), Node::Sink, (turns / UNIT) as u64);
    }
    graph.max_flow(Node::Source, Node::Sink);
    let is_short = |&number: &usize| graph.reaches(Node::Source, Node::Session(number));
    (0..setup.sessions.len()).filter(is_short).map(|number| number as u32).collect()
}
