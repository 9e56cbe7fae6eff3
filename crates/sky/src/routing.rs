//! Quickest paths over the links between hosts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::booking::LinkId;
use crate::ids::HostId;

/// One direction of a link between two hosts. Everything that crosses it shares its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    pub from: HostId,
    pub to: HostId,
    pub delay: Duration,
    pub bits_per_second: u64,
}

impl Link {
    /// Whether it joins one of these pairs, in either direction.
    pub fn is_among(&self, pairs: &[[HostId; 2]]) -> bool {
        pairs.contains(&[self.from, self.to]) || pairs.contains(&[self.to, self.from])
    }

    pub(crate) fn new(from: HostId, to: HostId, delay_ms: f64, mbit: f64) -> Self {
        Self {
            from,
            to,
            delay: Duration::from_nanos((delay_ms * 1e6).round() as u64),
            bits_per_second: (mbit * 1e6) as u64,
        }
    }

    pub fn id(&self) -> LinkId {
        (self.from, self.to)
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.bits_per_second.max(1) as f64 / 8.0
    }
}

/// The way from one host to another. From a host to itself it has no links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// The light time, one way.
    pub delay: Duration,
    /// The links crossed, in order.
    pub links: Vec<Link>,
}

impl Route {
    pub(crate) fn over(links: Vec<Link>) -> Self {
        Self { delay: links.iter().map(|link| link.delay).sum(), links }
    }
}

pub(crate) fn millis(delay: Duration) -> f64 {
    delay.as_secs_f64() * 1e3
}

/// The links as they are at one instant.
pub(crate) trait Graph {
    fn host_count(&self) -> u32;

    fn links_from(&self, host: HostId) -> impl Iterator<Item = Link>;

    fn route(&self, from: HostId, to: HostId) -> Option<Route> {
        let mut settled = Vec::new();
        explore(self, from, |link, _| {
            settled.push(link);
            link.to != to
        });
        // A host is settled after the one it was reached from, so one backward sweep finds the path.
        let mut at = to;
        let mut links = Vec::new();
        for link in settled.into_iter().rev() {
            if link.to == at {
                at = link.from;
                links.push(link);
            }
        }
        links.reverse();
        (at == from).then(|| Route::over(links))
    }

    fn near(&self, from: HostId, limit_ms: f64) -> Vec<(HostId, f64)> {
        let mut found = Vec::new();
        explore(self, from, |link, delay| {
            let close = millis(delay) <= limit_ms;
            if close {
                found.push((link.to, millis(delay)));
            }
            close
        });
        found
    }
}

/// A graph less the links between some pairs of hosts.
pub(crate) struct Without<'a, G>(pub &'a G, pub &'a [[HostId; 2]]);

impl<G: Graph> Graph for Without<'_, G> {
    fn host_count(&self) -> u32 {
        self.0.host_count()
    }

    fn links_from(&self, host: HostId) -> impl Iterator<Item = Link> {
        self.0.links_from(host).filter(|link| !link.is_among(self.1))
    }
}

/// Dijkstra's search: visits hosts nearest first, each with the last link of its quickest path,
/// for as long as `visit` returns true.
fn explore<G: Graph + ?Sized>(graph: &G, from: HostId, mut visit: impl FnMut(Link, Duration) -> bool) {
    let mut settled = vec![false; graph.host_count() as usize];
    settled[from.0 as usize] = true;
    let mut frontier: BinaryHeap<_> =
        graph.links_from(from).map(|link| Reverse((link.delay, link))).collect();
    while let Some(Reverse((delay, link))) = frontier.pop() {
        if std::mem::replace(&mut settled[link.to.0 as usize], true) {
            continue;
        }
        if !visit(link, delay) {
            return;
        }
        let onward = graph.links_from(link.to).filter(|next| !settled[next.to.0 as usize]);
        frontier.extend(onward.map(|next| Reverse((delay + next.delay, next))));
    }
}

/// Labels each host with the lowest number among the hosts that it has a path to.
pub(crate) fn islands(host_count: u32, links: impl IntoIterator<Item = (HostId, HostId)>) -> Vec<u32> {
    fn root(label: &mut [u32], mut host: u32) -> u32 {
        while label[host as usize] != host {
            label[host as usize] = label[label[host as usize] as usize];
            host = label[host as usize];
        }
        host
    }
    let mut label: Vec<u32> = (0..host_count).collect();
    for (a, b) in links {
        let (a, b) = (root(&mut label, a.0), root(&mut label, b.0));
        label[a.max(b) as usize] = a.min(b);
    }
    (0..host_count).map(|host| root(&mut label, host)).collect()
}
