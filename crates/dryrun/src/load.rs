//! The load that a setup puts on its links: the least time in which the logs and one copy of everything could cross to
//! hosts able to run them, divided by the time available. It follows from the setup alone, whatever hosts go on to do.
//! `processors` has the same for processor time.
//!
//! - A session's deadline is when the last capable host that is now in range sets. By then it must have moved to the hosts
//!   that are in range at that time.
//!   Sessions with the same deadline make a *pass*, and the load is that of the hardest pass.
//! - The time available starts when the first of the new hosts comes within reach, or at the previous deadline if that is
//!   later.
//! - The least time is found as a maximum flow, over the links that routes between the old and the new hosts use. Each
//!   session's log flows all the while, and one compressed base crosses. Any old host may send any session.
//! - A session counts if it is open at the deadline and could not be founded on the new hosts, at the size that it has when
//!   the time available starts.
//! - After the loss of a host or a link, it is computed again from that instant, without what was lost and as if nothing
//!   had crossed yet. The higher figure counts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use statite_check::{Overload, Resource};
use statite_sky::{HostId, SkyTime, Window};

use crate::costs::BULK_OVERHEAD;
use crate::flow::Graph;
use crate::processors;
use crate::setup::{Change, Session, Setup};

/// The precision to which the time that hosts come within reach is found.
const PRECISION: Duration = Duration::from_millis(250);
/// A crossing that needs more seconds than this is taken to be impossible.
const LONGEST_S: f64 = 1e6;

/// The load of the hardest pass. It is infinite if the logs alone fill the links, or a session has no capable host.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Load {
    pub planned: f64,
    /// The load counted from the instant of a loss, without the lost host or link, and as if nothing had crossed yet.
    pub after_loss: Option<f64>,
    /// The highest load on processors. It is zero unless hosts' cores are limited.
    pub processors: f64,
}

impl Load {
    pub fn of(setup: &Setup) -> Self {
        let hardest = |loss| passes(setup, loss).iter().map(Pass::load).fold(0.0, f64::max);
        let after_loss = losses(setup).map(|loss| hardest(Some(loss))).reduce(f64::max);
        Self { planned: hardest(None), after_loss, processors: processors::highest_load(setup) }
    }

    pub fn highest(self) -> f64 {
        self.planned.max(self.after_loss.unwrap_or_default()).max(self.processors)
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2}", self.planned)?;
        self.after_loss.map_or(Ok(()), |load| write!(f, ", and {load:.2} after a loss"))?;
        if self.processors > 0.0 { write!(f, ", and {:.2} on processors", self.processors) } else { Ok(()) }
    }
}

#[derive(Clone, Copy)]
struct Loss {
    at: SkyTime,
    /// `None` for a link.
    host: Option<HostId>,
}

/// A session must move from a host in `from` to a host in `to`, before the last host in `from` sets.
struct Crossing<'a> {
    session: &'a Session,
    number: u32,
    from: Vec<HostId>,
    to: Vec<HostId>,
    earliest: SkyTime,
    /// The size of the session's base at `earliest`.
    base_bytes: f64,
}

/// Crossings with one deadline make a pass, and share the links.
struct Pass<'a> {
    crossings: Vec<Crossing<'a>>,
    earliest: SkyTime,
    deadline: SkyTime,
    least_s: f64,
}

impl Pass<'_> {
    fn load(&self) -> f64 {
        self.least_s / (self.deadline - self.earliest).as_secs_f64()
    }

    /// There is room once everything could have crossed, unless the old hosts are out of reach by then.
    fn overload(&self, setup: &Setup) -> Overload {
        let crossed = Duration::try_from_secs_f64(self.least_s).ok().map(|least| self.earliest + least);
        let in_reach = |at, it: &Crossing| it.from.iter().any(|&host| setup.sky.reachable(host, at));
        let room = crossed.filter(|&at| self.crossings.iter().all(|it| in_reach(at, it)));
        let sessions = self.crossings.iter().map(|crossing| crossing.number).collect();
        setup.overload(Resource::Links, self.load(), self.earliest..self.deadline, room, sessions)
    }
}

fn losses(setup: &Setup) -> impl Iterator<Item = Loss> {
    let kills = setup.changes.iter().filter_map(|&(at, change)| match change {
        Change::Kill(host) => Some(Loss { at, host: Some(host) }),
        _ => None,
    });
    kills
        .chain(setup.scenario.links.down.iter().map(|down| Loss { at: down.at, host: None }))
        .filter(|it| it.at < setup.end())
}

fn passes(setup: &Setup, loss: Option<Loss>) -> Vec<Pass<'_>> {
    let mut passes = BTreeMap::<SkyTime, Vec<Crossing>>::new();
    for (deadline, crossing) in (0..setup.sessions.len()).flat_map(|session| crossings(setup, session, loss))
    {
        passes.entry(deadline).or_default().push(crossing);
    }
    let lost_at = loss.map_or(Duration::ZERO, |loss| loss.at);
    let passes =
        passes.into_iter().filter(|&(deadline, _)| deadline > lost_at).map(|(deadline, crossings)| {
            let earliest = crossings.iter().map(|it| it.earliest).min().unwrap_or_default().max(lost_at);
            let down = if loss.is_some() { setup.scenario.links.down_at(deadline) } else { Vec::new() };
            let least_s = least_seconds(&setup.sky, &down, &crossings, deadline - PRECISION.min(deadline));
            Pass { crossings, earliest, deadline, least_s }
        });
    passes.collect()
}

/// One for each pass whose load is above 1, as planned or else from the first loss that makes it so.
pub(crate) fn overloads(setup: &Setup) -> Vec<Overload> {
    let all = std::iter::once(None).chain(losses(setup).map(Some)).flat_map(|loss| passes(setup, loss));
    let mut overloaded: Vec<_> = all.filter(|pass| pass.load() > 1.0).collect();
    overloaded.sort_by_key(|pass| (pass.deadline, pass.earliest));
    overloaded.dedup_by_key(|pass| pass.deadline);
    overloaded.iter().map(|pass| pass.overload(setup)).collect()
}

/// The fewest crossings that keep a session in range: each goes from the capable hosts in range to those that are in range
/// when the last of them sets. It can begin once the one before is due, and one of its receivers is within reach.
fn crossings(setup: &Setup, number: usize, loss: Option<Loss>) -> Vec<(SkyTime, Crossing<'_>)> {
    let (session, number) = (&setup.sessions[number], number as u32);
    let capable = |at: SkyTime| -> Vec<Window> {
        let is_lost = |host| loss.is_some_and(|loss| loss.host == Some(host) && setup.is_down(host, at));
        let windows = setup.sky.in_range(session.site, at + Duration::from_millis(1)).into_iter();
        windows.filter(|it| setup.can_run(session, it.host, at) && !is_lost(it.host)).collect()
    };
    let hosts = |windows: &[Window]| windows.iter().map(|window| window.host).collect::<Vec<_>>();
    let (mut crossings, mut since, mut old) = (Vec::new(), Duration::ZERO, capable(Duration::ZERO));
    while let Some(deadline) = old.iter().map(|window| window.set).max().filter(|&set| set < setup.end()) {
        let new = capable(deadline);
        let mut earliest = deadline.saturating_sub(PRECISION);
        while earliest >= since + PRECISION
            && new.iter().any(|it| setup.sky.reachable(it.host, earliest - PRECISION))
        {
            earliest -= PRECISION;
        }
        let age = session.costs.load.active_during(earliest.saturating_sub(setup.inputs(session).start));
        let base_bytes = session.costs.base_bytes as f64 * session.costs.growth_after(age);
        let crossing = Crossing { session, number, from: hosts(&old), to: hosts(&new), earliest, base_bytes };
        // A session that opens once the new hosts are in range can be founded on them.
        let opens = session.lifetime.opens.map(|opens| setup.start + opens);
        let is_founded_across = opens.is_some_and(|opens| new.iter().any(|window| window.rise <= opens));
        if setup.is_open(session, deadline) && !is_founded_across {
            crossings.push((deadline, crossing));
        }
        (since, old) = (deadline, new);
    }
    crossings
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Source,
    Host(HostId),
    /// The sessions that can go to the same hosts.
    Group(usize),
    Sink,
}

/// Any of the pass's old hosts may send any session, over any link that routes between old and new hosts use.
fn least_seconds(sky: &statite_sky::Sky, down: &[[HostId; 2]], pass: &[Crossing], at: SkyTime) -> f64 {
    let old: BTreeSet<_> = pass.iter().flat_map(|crossing| &crossing.from).copied().collect();
    let new: BTreeSet<_> = pass.iter().flat_map(|crossing| &crossing.to).copied().collect();
    let routes =
        old.iter().flat_map(|&from| new.iter().filter_map(move |&to| sky.route_around(from, to, at, down)));
    let links: BTreeSet<_> = routes.flat_map(|route| route.links).collect();
    let mut groups = BTreeMap::<&[HostId], (f64, f64)>::new();
    for Crossing { session, to, base_bytes, .. } in pass {
        let (bytes, log_rate) = groups.entry(to).or_default();
        *bytes += base_bytes * BULK_OVERHEAD;
        *log_rate += session.costs.log_rate;
    }

    let fits = |seconds: f64| {
        let (mut graph, mut needed) = (Graph::new(), 0);
        old.iter().for_each(|&host| graph.add(Node::Source, Node::Host(host), u64::MAX));
        links
            .iter()
            .for_each(|link| graph.add(Node::Host(link.from), Node::Host(link.to), link.bits_per_second / 8));
        for (group, (hosts, (bytes, log_rate))) in groups.iter().enumerate() {
            hosts.iter().for_each(|&host| graph.add(Node::Host(host), Node::Group(group), u64::MAX));
            let rate = (bytes / seconds + log_rate) as u64;
            graph.add(Node::Group(group), Node::Sink, rate);
            needed += rate;
        }
        graph.max_flow(Node::Source, Node::Sink) == needed
    };
    if !fits(LONGEST_S) {
        return f64::INFINITY;
    }
    let (mut too_few, mut enough) = (1.0 / LONGEST_S.sqrt(), LONGEST_S);
    while enough > too_few * 1.001 {
        let middle = (too_few * enough).sqrt();
        *if fits(middle) { &mut enough } else { &mut too_few } = middle;
    }
    enough
}
