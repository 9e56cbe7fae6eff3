//! What a host's processes tell each other. They share its links, so one that planned as if it were
//! alone would start its bases too late. This is only advice, and losing it costs only time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use statite_protocol::SessionId;
use statite_sky::{CellId, HostId, ProcessId, Situation};

const LEAST_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A figure that has not been repeated for this long no longer counts.
const LIFETIME: Duration = Duration::from_secs(5);

/// By successor, the bytes of state that one process will send there.
pub type Convoys = BTreeMap<HostId, u64>;

pub struct Siblings {
    pub processes: Vec<ProcessId>,
    /// What each session last said of this process's convoy to its successor.
    own: BTreeMap<SessionId, (HostId, u64, Instant)>,
    heard: BTreeMap<CellId, (Convoys, Instant)>,
    reported: Option<Instant>,
}

impl Siblings {
    pub fn new(own: ProcessId, cells: u16) -> Self {
        let processes = own.host.processes(cells).filter(|&other| other != own).collect();
        Self { processes, own: BTreeMap::new(), heard: BTreeMap::new(), reported: None }
    }

    /// Notes this process's part of a session's convoy, and adds the parts of the others.
    pub fn widen(&mut self, now: Instant, session: SessionId, situation: &mut Situation) {
        let Some(successor) = situation.successor.filter(|_| !self.processes.is_empty()) else { return };
        self.own.insert(session, (successor, situation.convoy_bytes, now));
        let fresh = self.heard.values().filter(|(_, at)| now < *at + LIFETIME);
        let others = fresh.filter_map(|(convoys, _)| convoys.get(&successor).copied());
        situation.convoy_bytes = others.fold(situation.convoy_bytes, u64::saturating_add);
    }

    /// What to tell the others now, if it is time. An empty report keeps the connection ready.
    pub fn report(&mut self, now: Instant) -> Option<Convoys> {
        if self.processes.is_empty() || self.reported.is_some_and(|at| now < at + LEAST_REPORT_INTERVAL) {
            return None;
        }
        self.reported = Some(now);
        self.own.retain(|_, (.., at)| now < *at + LIFETIME);
        let mut said: Vec<_> = self.own.values().collect();
        // The latest word on each successor stands.
        said.sort_by_key(|(.., at)| *at);
        Some(said.into_iter().map(|&(successor, bytes, _)| (successor, bytes)).collect())
    }

    pub fn hear(&mut self, now: Instant, cell: CellId, convoys: Convoys) {
        self.heard.insert(cell, (convoys, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convoy(siblings: &mut Siblings, now: Instant, session: u8, to: u32, own_bytes: u64) -> u64 {
        let mut situation = Situation {
            site: "farm".parse().unwrap(),
            salt: 0,
            source: HostId(0),
            tenure: Duration::ZERO,
            members: Vec::new(),
            successor: Some(HostId(to)),
            successor_is_hot: false,
            convoy_bytes: own_bytes,
            avoid: Vec::new(),
            busy: <_>::default(),
            pinned: None,
        };
        siblings.widen(now, SessionId([session; 16]), &mut situation);
        situation.convoy_bytes
    }

    #[test]
    fn a_convoy_counts_each_cell_once_and_only_while_it_is_reported() {
        let [mut a, mut b] = [0, 1].map(|cell| Siblings::new(HostId(0).in_cell(CellId(cell)), 2));
        let start = Instant::now();
        convoy(&mut b, start, 1, 7, 300);
        convoy(&mut b, start, 2, 8, 50);
        a.hear(start, CellId(1), b.report(start).unwrap());
        assert_eq!((convoy(&mut a, start, 3, 7, 100), convoy(&mut a, start, 4, 9, 10)), (400, 10));

        b.hear(start, CellId(0), a.report(start).unwrap());
        assert_eq!(convoy(&mut b, start, 1, 7, 300), 400);
        assert_eq!(convoy(&mut a, start + LIFETIME, 3, 7, 100), 100);
    }
}
