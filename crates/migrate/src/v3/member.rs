//! Metadata, crews, tombstones and the summary of a save.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use statite_protocol as now;

use super::{ClientId, Hash, HostId, Index, MemberId, PastRejections, Position, Seq, SessionId, Term};

#[derive(Serialize, Deserialize)]
pub struct ReplicaMetadata {
    pub spec: SessionSpec,
    pub member: MemberId,
    pub newest_crew: Crew,
    pub committed_crew: Position,
    pub tombstone: Option<Tombstone>,
    pub versions: Versions,
    pub bounds: LogBounds,
    pub former_logs: Vec<StoredLog>,
}

#[derive(Serialize, Deserialize)]
pub struct SessionSpec {
    pub name: String,
    pub site: String,
    pub bundle: Hash,
    pub args: Bytes,
    pub founders: [MemberId; 3],
    pub ancestors: Vec<Ancestor>,
    #[serde(skip_deserializing)]
    pub kept_id: Option<SessionId>,
}

#[derive(Serialize, Deserialize)]
pub struct Ancestor {
    pub session: SessionId,
    pub effects: Seq,
    pub term: Term,
}

#[derive(Serialize, Deserialize)]
pub struct Versions {
    pub current: Hash,
    pub others: Vec<Hash>,
    pub unseen: Option<Unseen>,
}

#[derive(Serialize, Deserialize)]
pub struct Unseen {
    pub from: Index,
    pub bundle: Option<Hash>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct LogBounds {
    pub committed: Position,
    pub whole_from: Position,
    pub served_at: Duration,
    pub has_unlogged_save: bool,
    #[serde(skip_serializing)]
    pub _expects_base: bool,
    #[serde(skip_serializing)]
    pub _unexpected_base: Position,
    pub state_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredLog {
    pub start: Position,
    pub term_starts: Vec<Position>,
    pub last: Index,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "now::Crew")]
pub struct Crew {
    pub since: Position,
    pub voters: Vec<now::MemberId>,
    pub outgoing: Vec<now::MemberId>,
    pub learners: Vec<now::MemberId>,
    pub reformed: Term,
    pub gaps: Vec<(Position, Term)>,
    pub confirmed: Term,
    pub loss_accepted: Term,
    pub stopped_at: Duration,
}

/// An entry of `gaps` whose term is zero is no gap. With index 1, it says from which term on the list is exact. With index
/// 2 + 3n, it says that host n is ahead. The others belong to rules that are gone.
impl From<Crew> for now::Crew {
    fn from(crew: Crew) -> Self {
        /// The oldest gaps of a longer list may have been merged.
        const SURELY_EXACT: usize = 8;
        let (gaps, others): (Vec<_>, Vec<_>) = crew.gaps.into_iter().partition(|&(_, term)| term > 0);
        let listed = others.iter().find(|(it, _)| it.index == 1).map(|(it, _)| it.term);
        let exact_from = listed.or_else(|| (gaps.len() > SURELY_EXACT).then(|| gaps[1].1));
        let ahead = others.iter().filter(|(it, _)| it.index % 3 == 2);
        Self {
            since: crew.since.into(),
            voters: crew.voters,
            outgoing: crew.outgoing,
            learners: crew.learners,
            reformed: now::Term(crew.reformed),
            gaps: gaps.into_iter().map(|(end, term)| (end.into(), now::Term(term))).collect(),
            exact_from: now::Term(exact_from.unwrap_or(0)),
            hosts_ahead: ahead
                .filter_map(|(it, _)| (it.index / 3).try_into().ok().map(now::HostId))
                .collect(),
            confirmed: now::Term(crew.confirmed),
            loss_accepted: now::Term(crew.loss_accepted),
            stopped_at: crew.stopped_at,
            earlier_loss_accepted: now::Term(crew.loss_accepted),
            short_of_a_disk: now::Term(0),
            checks_void_through: Default::default(),
            version: now::ProtocolVersion::FIRST,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tombstone {
    pub crew: Crew,
    pub ending: Option<Ending>,
    pub progress: Option<Progress>,
    pub owner: Option<Owner>,
    pub undelivered: Option<Vec<Owed>>,
    pub origin: Option<SessionId>,
}

#[derive(Serialize, Deserialize)]
pub enum Ending {
    #[serde(rename = "Original")]
    Closed,
    #[serde(rename = "Copy")]
    Lost,
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    pub inputs: u64,
    pub effects: Seq,
    pub clients: Vec<(ClientId, Seq)>,
    pub rejections: PastRejections,
}

#[derive(Serialize, Deserialize)]
pub struct Owner {
    pub epoch: u64,
    pub session: SessionId,
}

#[derive(Serialize, Deserialize)]
pub struct Owed {
    pub client: ClientId,
    #[serde(serialize_with = "unless_all_ones")]
    pub last_output: Seq,
    #[serde(rename = "last_input")]
    pub last_failed_input: Seq,
}

fn unless_all_ones<S: Serializer>(&number: &Seq, to: S) -> Result<S::Ok, S::Error> {
    (number != Seq::MAX).then_some(number).serialize(to)
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub spec: SessionSpec,
    pub host: HostId,
    pub base: Position,
    pub through: Position,
    pub confirmed: bool,
    pub is_last: bool,
    pub committed: Index,
    pub reformed: Term,
    pub short_of: Option<Position>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn converted(gaps: impl IntoIterator<Item = (Term, Index, Term)>) -> now::Crew {
        let gaps =
            gaps.into_iter().map(|(term, index, recovery)| (Position { term, index }, recovery)).collect();
        Crew { gaps, ..crate::convert::whole(&[0; 11]).unwrap() }.into()
    }

    #[test]
    fn facts_among_the_gaps_get_fields_of_their_own_or_are_dropped() {
        let crew = converted([(9, 0, 0), (7, 1, 0), (9, 3, 0), (9, 4, 0), (9, 5, 0), (2, 5, 9)]);
        assert_eq!(crew.gaps, [(Position { term: 2, index: 5 }.into(), now::Term(9))]);
        assert_eq!((crew.exact_from, crew.hosts_ahead), (now::Term(7), [now::HostId(1)].into()));
    }

    #[test]
    fn the_first_gap_of_a_long_list_may_have_been_merged() {
        let exact_from = |count| converted((1..=count).map(|n| (10 * n - 5, n, 10 * n))).exact_from.0;
        assert_eq!([8, 9].map(exact_from), [0, 20]);
    }
}
