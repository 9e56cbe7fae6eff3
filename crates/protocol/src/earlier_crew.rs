//! A crew as versions 4 and 5 stored it. Entries pass from host to host unconverted, so any log may hold one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_sky::{HostId, SkyTime};

use crate::wire::{self, Malformed};
use crate::{Crew, MemberId, Position, Term};

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Crew")]
pub struct EarlierCrew {
    since: Position,
    voters: Vec<MemberId>,
    outgoing: Vec<MemberId>,
    learners: Vec<MemberId>,
    reformed: Term,
    gaps: Vec<(Position, Term)>,
    exact_from: Term,
    hosts_ahead: BTreeSet<HostId>,
    confirmed: Term,
    loss_accepted: Term,
    stopped_at: SkyTime,
}

impl From<EarlierCrew> for Crew {
    fn from(it: EarlierCrew) -> Self {
        Self {
            since: it.since,
            voters: it.voters,
            outgoing: it.outgoing,
            learners: it.learners,
            reformed: it.reformed,
            gaps: it.gaps,
            exact_from: it.exact_from,
            hosts_ahead: it.hosts_ahead,
            confirmed: it.confirmed,
            loss_accepted: it.loss_accepted,
            stopped_at: it.stopped_at,
            earlier_loss_accepted: it.loss_accepted,
            short_of_a_disk: Term(0),
            checks_void_through: Default::default(),
            version: crate::ProtocolVersion::FIRST,
        }
    }
}

impl Crew {
    /// Reads an entry's data, whichever version wrote it.
    pub fn decode(data: &[u8]) -> Result<Self, Malformed> {
        match data {
            [4 | 5, ..] => wire::decode::<EarlierCrew>(data).map(Self::from),
            _ => wire::decode(data),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::reopened_crew;

    #[test]
    fn only_an_earlier_versions_entry_has_its_consent_counted_as_that_releases() {
        let resumed = Crew { earlier_loss_accepted: Term(0), ..reopened_crew() };
        let entry = wire::encode(&resumed);
        assert_eq!(Crew::decode(&entry).unwrap(), resumed);
        for version in [4, 5] {
            let earlier = [&[version], &entry[1..entry.len() - 2]].concat();
            let expected = Crew { version: crate::ProtocolVersion::FIRST, ..reopened_crew() };
            assert_eq!(Crew::decode(&earlier).unwrap(), expected);
        }
    }
}
