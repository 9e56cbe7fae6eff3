//! Short ways to write the values that unit tests need.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::context::Context;
use crate::member::{Bases, Consensus, LogBounds, Member, Projection, Versions};
use crate::{
    Crew, Entry, EntryKind, Evidence, HostId, Index, Ledger, MemberId, Needs, Origin, Position, SessionSpec,
    StoredLog, Term, Time, wire,
};

pub fn ms(milliseconds: u64) -> Time {
    Time::at(Duration::from_millis(milliseconds))
}

pub fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

/// The first identity of this host.
pub fn member(host: u32) -> MemberId {
    MemberId::new(HostId(host), 0)
}

/// The identity that this host takes after a restart.
pub fn restarted(host: u32) -> MemberId {
    MemberId::new(HostId(host), u64::MAX)
}

pub fn members(hosts: &[u32]) -> Vec<MemberId> {
    hosts.iter().copied().map(member).collect()
}

/// Founded on hosts 0, 1 and 2.
pub fn spec() -> SessionSpec {
    SessionSpec {
        name: "test".into(),
        site: "farm".parse().unwrap(),
        bundle: [0; 32],
        args: Bytes::new(),
        founders: [0, 1, 2].map(member),
        ancestors: Vec::new(),
        kept_id: None,
        first_version: crate::ProtocolVersion::SEVEN,
    }
}

pub fn crew(since: Position, voters: &[u32]) -> Crew {
    Crew { since, voters: members(voters), ..Crew::founding(&spec()) }
}

/// The crew on hosts 0, 1 and 2 that a recovery in `term` makes of a log that ends here.
pub fn recovered_crew(end: Position, term: u64) -> Crew {
    Crew {
        reformed: Term(term),
        gaps: vec![(end, Term(term))],
        ..crew(at(term, end.index.0 + 1), &[0, 1, 2])
    }
}

/// The tombstone of a logged close, as it is converted from a release without stations.
pub fn converted_close() -> wire::Tombstone {
    let forced = wire::Tombstone::forced(crew(at(1, 7), &[0, 1, 2]), None, None);
    wire::Tombstone { progress: Some(Default::default()), is_settled: false, ..forced }
}

/// The crew with which an operator reopened that session from backups, under the same release.
pub fn reopened_crew() -> Crew {
    let crew = Crew { confirmed: Term(9), voters: members(&[3, 4, 5]), ..recovered_crew(at(1, 5), 9) };
    Crew { earlier_loss_accepted: Term(9), ..crew.accepting_loss() }
}

/// Host 3 is replacing host 2.
pub fn joint_crew(since: Position) -> Crew {
    Crew { outgoing: members(&[0, 1, 2]), ..crew(since, &[0, 1, 3]) }
}

pub fn entry(position: Position, bytes: usize) -> Entry {
    Entry { position, kind: EntryKind::Turns, data: vec![0; bytes].into() }
}

pub fn crew_entry(crew: &Crew) -> Entry {
    Entry { position: crew.since, kind: EntryKind::Crew, data: wire::encode(crew) }
}

/// The entries after `start` up to `end`, all in the term of `end`.
pub fn outline(start: Position, end: Position) -> StoredLog {
    let first = Position { term: end.term, index: start.index.next() };
    StoredLog { start, term_starts: (start != end).then_some(first).into_iter().collect(), last: end.index }
}

/// Of a crew that is not running.
pub fn evidence(crew: &Crew, committed: Position) -> Evidence {
    Evidence { crew: crew.clone(), committed, least_end: committed, is_running: false, ended: None }
}

/// Host 0's member, with an empty log and a copy that has this ledger.
pub fn member_with(ctx: &mut Context, spec: SessionSpec, crew: Crew, ledger: Ledger) -> Member {
    let (bundle, log) = (spec.bundle, StoredLog::default());
    let consensus = Consensus::new(
        ctx,
        Arc::new(spec),
        member(0),
        crew,
        log,
        Versions::only(bundle),
        LogBounds::default(),
    );
    let mut copy = Projection::build(ctx, &consensus, Origin::Genesis, bundle);
    copy.on_ready(ctx.now, Position::GENESIS, ledger);
    Member::new(consensus, Bases::default(), Some(copy), Needs::default())
}
