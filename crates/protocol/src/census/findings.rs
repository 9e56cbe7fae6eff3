//! What a census has found, as a recovered crew logs it. A source would forget it, and the disk that showed it may not
//! be there to ask again.
//!
//! Each finding is an entry of [`Crew::gaps`] whose term is zero. Its position has the recovery that made it as its
//! term, and an index that names the host and what it showed.

use crate::{Crew, HostId, Index, Position, Term};

/// Lower indexes are those of the list's other entries.
const FIRST_INDEX: u64 = 2;
const KINDS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    /// It has proved that the session went on beyond the recovered log.
    Ahead(HostId),
    /// The disk that the log knows it by has shown no later work.
    Clear(HostId),
    /// It has a new disk, or is a revoked voter that the recovery did without. Once revoked, it cannot be asked again.
    Unknown(HostId),
}

impl Finding {
    pub fn host_ahead(self) -> Option<HostId> {
        if let Self::Ahead(host) = self { Some(host) } else { None }
    }

    pub fn unknown_host(self) -> Option<HostId> {
        if let Self::Unknown(host) = self { Some(host) } else { None }
    }

    fn index(self) -> Index {
        let (host, kind) = match self {
            Self::Ahead(host) => (host, 0),
            Self::Clear(host) => (host, 1),
            Self::Unknown(host) => (host, 2),
        };
        Index(FIRST_INDEX + KINDS * u64::from(host.0) + kind)
    }

    fn of(&(it, term): &(Position, Term)) -> Option<Self> {
        let number = it.index.0.checked_sub(FIRST_INDEX).filter(|_| term == Term(0))?;
        let host = HostId(u32::try_from(number / KINDS).ok()?);
        Some([Self::Ahead, Self::Clear, Self::Unknown][(number % KINDS) as usize](host))
    }
}

impl Crew {
    /// A doubt outlasts further recoveries. That a host was clear does not: the disks that say so may be copies, and the
    /// session may have moved to that host since they were made.
    pub(crate) fn findings(&self) -> impl Iterator<Item = Finding> {
        self.gaps.iter().filter_map(|entry| {
            Finding::of(entry).filter(|it| !matches!(it, Finding::Clear(_)) || entry.0.term == self.reformed)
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
    fn findings_change_no_gap_or_waiver_and_only_doubts_outlast_a_recovery() {
        let findings =
            [Finding::Ahead(HostId(0)), Finding::Clear(HostId(u32::MAX)), Finding::Unknown(HostId(1))];
        let plain = recovered_crew(at(2, 5), 9).overruling([]);
        let mut crew = plain.with_findings(findings);
        assert!(crew.findings().eq(findings) && crew.recoveries().eq(plain.recoveries()));
        assert_eq!((crew.waivers(), crew.with_findings([])), (plain.waivers(), plain));
        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 7), Term(20)), Term(20));
        assert!(crew.findings().eq([findings[0], findings[2]]));
    }
}
