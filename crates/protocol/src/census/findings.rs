//! What a census has found, as a recovered crew logs it. A source would forget it, and the disk that showed it may not
//! be there to ask again.
//!
//! Each finding is an entry of [`Crew::gaps`] whose term is zero. Its position has the recovery that made it as its
//! term, and an index that names the host and what it showed.

use crate::{Crew, HostId, Index, Position, Term};

/// Lower indexes are those of the list's other entries.
const FIRST_INDEX: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    /// It has proved that the session went on beyond the recovered log.
    Ahead(HostId),
    /// The disk that the log knows it by has shown no later work.
    Clear(HostId),
}

impl Finding {
    pub fn host_ahead(self) -> Option<HostId> {
        if let Self::Ahead(host) = self { Some(host) } else { None }
    }

    fn index(self) -> Index {
        match self {
            Self::Ahead(host) => Index(FIRST_INDEX + 2 * u64::from(host.0)),
            Self::Clear(host) => Index(FIRST_INDEX + 2 * u64::from(host.0) + 1),
        }
    }

    fn of(&(it, term): &(Position, Term)) -> Option<Self> {
        let number = it.index.0.checked_sub(FIRST_INDEX).filter(|_| term == Term(0))?;
        let host = HostId(u32::try_from(number / 2).ok()?);
        Some(if number % 2 == 0 { Self::Ahead(host) } else { Self::Clear(host) })
    }
}

impl Crew {
    /// A proof outlasts further recoveries. That a host was clear does not: the disks that say so may be copies, and the
    /// session may have moved to that host since they were made.
    pub(crate) fn findings(&self) -> impl Iterator<Item = Finding> {
        self.gaps.iter().filter_map(|entry| {
            Finding::of(entry).filter(|it| it.host_ahead().is_some() || entry.0.term == self.reformed)
        })
    }

    /// The crew that lists only these.
    pub(crate) fn with_findings(&self, findings: impl IntoIterator<Item = Finding>) -> Self {
        let entry = |it: Finding| (Position { term: self.reformed, index: it.index() }, Term(0));
        let others = self.gaps.iter().copied().filter(|it| Finding::of(it).is_none());
        Self { gaps: findings.into_iter().map(entry).chain(others).collect(), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, recovered_crew};

    #[test]
    fn findings_change_no_gap_or_waiver_and_only_proofs_outlast_a_recovery() {
        let findings = [Finding::Ahead(HostId(0)), Finding::Clear(HostId(u32::MAX))];
        let plain = recovered_crew(at(2, 5), 9).overruling([]);
        let mut crew = plain.with_findings(findings);
        assert!(crew.findings().eq(findings) && crew.recoveries().eq(plain.recoveries()));
        assert_eq!((crew.waivers(), crew.with_findings([])), (plain.waivers(), plain));
        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 7), Term(20)), Term(20));
        assert!(crew.findings().eq([findings[0]]));
    }
}
