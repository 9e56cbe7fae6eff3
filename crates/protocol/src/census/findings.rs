//! The hosts that have proved that a session went on beyond its recovered log, as the crew logs them. A source would
//! forget, and the disk that showed it may not be there to ask again.
//!
//! Each is an entry of [`Crew::gaps`] whose term is zero. Its position has the recovery that found it as its term, and
//! an index that names the host.

use crate::{Crew, HostId, Index, Position, Term};

/// Lower indexes are those of the list's other entries.
const FIRST_INDEX: u64 = 2;
/// Earlier builds used the indexes in between, which mean nothing now.
const INDEXES_PER_HOST: u64 = 3;

impl Crew {
    pub(crate) fn hosts_ahead(&self) -> impl Iterator<Item = HostId> {
        let numbers = self.gaps.iter().filter_map(number_of).filter(|it| it.is_multiple_of(INDEXES_PER_HOST));
        numbers.filter_map(|number| u32::try_from(number / INDEXES_PER_HOST).ok().map(HostId))
    }

    /// The crew that lists only these.
    pub(crate) fn with_hosts_ahead(&self, hosts: impl IntoIterator<Item = HostId>) -> Self {
        let index = |host: HostId| Index(FIRST_INDEX + INDEXES_PER_HOST * u64::from(host.0));
        let entry = |host| (Position { term: self.reformed, index: index(host) }, Term(0));
        let others = self.gaps.iter().copied().filter(|it| number_of(it).is_none());
        Self { gaps: hosts.into_iter().map(entry).chain(others).collect(), ..self.clone() }
    }
}

fn number_of(&(it, term): &(Position, Term)) -> Option<u64> {
    it.index.0.checked_sub(FIRST_INDEX).filter(|_| term == Term(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, recovered_crew};

    #[test]
    fn hosts_that_are_ahead_change_no_gap_and_outlast_a_recovery() {
        let (hosts, plain) = ([HostId(0), HostId(u32::MAX)], recovered_crew(at(2, 5), 9));
        let mut crew = plain.with_hosts_ahead(hosts);
        assert!(crew.recoveries().eq(plain.recoveries()));
        assert_eq!(crew.with_hosts_ahead([]), plain);
        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 7), Term(20)), Term(20));
        assert!(crew.hosts_ahead().eq(hosts));
    }

    #[test]
    fn the_other_entries_of_earlier_builds_name_no_host_and_change_no_rank() {
        let plain = recovered_crew(at(2, 5), 9);
        let earlier = [0, 3, 4, 5].map(|index| (at(9, index), Term(0)));
        let crew = Crew { gaps: [&earlier[..], &plain.gaps].concat(), ..plain.clone() };
        assert!(crew.hosts_ahead().eq([HostId(1)]) && crew.rank() == plain.rank());
    }
}
