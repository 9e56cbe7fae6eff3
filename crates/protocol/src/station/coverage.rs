//! For which hosts a station can say that they hold no session but those in its records.
//!
//! It cannot tell whether its disk is old, so it starts by speaking for none, and a dead host never lists its sessions.
//! But once it has copied all of another station's records, it knows whatever that one knew.

use std::collections::BTreeSet;

use statite_sky::{CellId, HostId, ProcessId};

use super::{Initialization, Station};
use crate::wire::{Coverage, PageCoverage};
use crate::{ProtocolVersion, SessionId};

/// What the stations that have been copied since the start spoke for.
#[derive(Default)]
pub(super) struct TakenOver {
    is_whole: bool,
    processes: BTreeSet<ProcessId>,
}

impl TakenOver {
    pub fn add(&mut self, PageCoverage { is_whole, processes, .. }: PageCoverage) {
        self.is_whole |= is_whole;
        for (cell, first, last) in processes {
            self.processes.extend((first.0..=last.0).take(LONGEST_RUN).map(|it| HostId(it).in_cell(cell)));
        }
    }
}

/// More hosts than any sky has. It bounds what a damaged page can make a station allocate.
const LONGEST_RUN: usize = 1 << 16;

impl<P: Clone> Station<P> {
    /// Emptied stations beside silent crews look like a new site's, so only an operator can say which they are.
    pub(super) fn coverage(&self) -> Coverage {
        let is_vouched_for = self.initialization == Initialization::OfNewSite || self.taken_over.is_whole;
        match is_vouched_for && self.has_missed_no_founding() {
            true => Coverage::Whole,
            false => Coverage::Of(self.covered()),
        }
    }

    pub(super) fn coverage_for_page(&self, from: SessionId) -> Option<PageCoverage> {
        let is_first = from == SessionId::default();
        (self.cluster_version >= ProtocolVersion::SEVEN).then(|| PageCoverage {
            start: self.start,
            is_whole: is_first && self.coverage() == Coverage::Whole,
            processes: if is_first { runs(self.covered()) } else { Vec::new() },
        })
    }

    fn covered(&self) -> BTreeSet<ProcessId> {
        &self.refill.listed() | &self.taken_over.processes
    }
}

fn runs(processes: BTreeSet<ProcessId>) -> Vec<(CellId, HostId, HostId)> {
    let mut sorted = Vec::from_iter(processes.into_iter().map(|it| (it.cell, it.host)));
    sorted.sort();
    let runs = sorted.chunk_by(|(cell, host), (next_cell, next)| cell == next_cell && host.0 + 1 == next.0);
    runs.map(|run| (run[0].0, run[0].1, run[run.len() - 1].1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ms;
    use crate::wire::{FromStation, Holdings, HostRequest, PeerStationMessage, StartId, ToStation};
    use crate::{StationAction, StationInput, StationRecord};

    const LISTED: [u32; 3] = [3, 4, 9];

    /// Its records take several pages.
    fn station(own: u32, start: u64, version: ProtocolVersion) -> Station<()> {
        let records = (1..=200).map(|it| (SessionId([it; 16]), StationRecord::default()));
        let mut station = Station::new(StartId(start), records);
        station.handle(ms(0), StationInput::ClusterVersion(version));
        station.handle(ms(0), StationInput::Site { own, listed: [1, 2].into(), revoked: [].into() });
        station
    }

    /// Returns what it sends to the other station in reply.
    fn hear(station: &mut Station<()>, request: HostRequest) -> Vec<PeerStationMessage> {
        let (message, mut actions) = (ToStation { session: SessionId::default(), request }, Vec::new());
        station.handle(ms(0), StationInput::Host { from: (), message });
        station.poll(ms(0), &mut actions);
        let sent = |action| match action {
            StationAction::Send { message: FromStation::ForStation(_, message), .. } => Some(*message),
            _ => None,
        };
        actions.into_iter().filter_map(sent).collect()
    }

    /// The hosts for which station 2 speaks once it has copied station 1.
    fn after_copying(version: ProtocolVersion, restarts_meanwhile: bool) -> Vec<u32> {
        let (mut first, mut second) = (station(1, 1, version), station(2, 2, version));
        for from in LISTED.map(|it| HostId(it).in_cell(CellId::FIRST)) {
            let listed_from = Some(SessionId::default());
            let holdings = Holdings { from, sessions: Vec::new(), listed_from, next: None, sample: None };
            hear(&mut first, HostRequest::Holdings(holdings.into()));
        }
        let mut ask = Some(PeerStationMessage::Ask(SessionId::default(), StartId(2)));
        while let Some(asked) = ask {
            assert_eq!(second.covered(), [].into());
            let page = hear(&mut first, HostRequest::FromStation(2, asked.into())).pop().unwrap();
            ask = hear(&mut second, HostRequest::FromStation(1, page.into())).pop();
            if restarts_meanwhile {
                first = station(1, 3, version);
            }
        }
        assert!(second.site.is_current());
        second.covered().into_iter().map(|it| it.host.0).collect()
    }

    /// O2380.
    #[test]
    fn a_station_takes_over_the_hosts_of_one_that_it_has_copied_whole() {
        assert_eq!(after_copying(ProtocolVersion::SEVEN, false), LISTED);
        assert!(after_copying(ProtocolVersion::SEVEN, true).is_empty());
        assert!(after_copying(ProtocolVersion::OLDEST, false).is_empty());
    }
}
