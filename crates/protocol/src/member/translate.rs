//! Between our types and the `raft` crate's. That crate panics on invalid messages, so whatever comes from the
//! network is checked here first.

use protobuf::ProtobufEnum;
use raft::eraftpb::{self as pb, ConfChangeType, MessageType};

use crate::wire::{self, RaftMessage};
use crate::{Crew, Entry, EntryKind, Index, MemberId, Position, Term};

/// Far beyond any real term or index, and far enough below overflow.
pub(super) const SANE: u64 = 1 << 60;

impl Position {
    /// Whether any log could hold this position.
    pub(crate) fn is_sane(self) -> bool {
        self.term.0 < SANE && self.index.0 < SANE && (self.term.0 == 0) == (self.index.0 == 0)
    }
}

impl RaftMessage {
    /// Whether it carries entries, or accepts some.
    pub(crate) fn moves_entries(&self) -> bool {
        let accepts = self.kind == MessageType::MsgAppendResponse as u8 && self.rejected.is_none();
        accepts || (self.is_append() && !self.entries.is_empty())
    }

    pub(crate) fn is_append(&self) -> bool {
        self.kind == MessageType::MsgAppend as u8
    }
}

pub(super) fn position(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

pub(super) fn entry_to_raft(entry: Entry) -> pb::Entry {
    let entry_type = match entry.kind {
        EntryKind::Turns => pb::EntryType::EntryNormal,
        EntryKind::Crew => pb::EntryType::EntryConfChangeV2,
    };
    let Position { term: Term(term), index: Index(index) } = entry.position;
    pb::Entry { entry_type, term, index, data: entry.data, ..Default::default() }
}

pub(super) fn entry_from_raft(entry: &pb::Entry) -> Entry {
    let kind =
        if entry.entry_type == pb::EntryType::EntryNormal { EntryKind::Turns } else { EntryKind::Crew };
    Entry { position: position(entry.term, entry.index), kind, data: entry.data.clone() }
}

/// An entry holds the whole new crew, not a difference, so that it can be read on its own.
pub(super) fn crew_in(entry: &Entry) -> Option<Crew> {
    let crew = (entry.kind == EntryKind::Crew).then(|| Crew::decode(&entry.data).ok())??;
    (crew.since == entry.position && crew.is_well_formed()).then_some(crew)
}

pub(super) fn conf_state(crew: &Crew) -> pb::ConfState {
    let ids = |members: &[MemberId]| members.iter().map(|member| member.0).collect();
    pb::ConfState {
        voters: ids(&crew.voters),
        voters_outgoing: ids(&crew.outgoing),
        learners: ids(&crew.learners),
        ..Default::default()
    }
}

/// The membership change that takes Raft from one crew to the next.
pub(super) fn conf_change(old: &Crew, new: &Crew) -> pb::ConfChangeV2 {
    let mut change = pb::ConfChangeV2::default();
    if old.is_joint() {
        return change;
    }
    let mut add = |change_type, member: MemberId| {
        change.changes.push(pb::ConfChangeSingle { change_type, node_id: member.0, ..Default::default() });
    };
    new.voters.iter().filter(|m| !old.voters.contains(m)).for_each(|&m| add(ConfChangeType::AddNode, m));
    new.learners.iter().filter(|&&m| !old.contains(m)).for_each(|&m| add(ConfChangeType::AddLearnerNode, m));
    let stays = |member: &MemberId| new.voters.contains(member) || new.learners.contains(member);
    old.members().filter(|m| !stays(m)).for_each(|m| add(ConfChangeType::RemoveNode, m));
    if new.is_joint() {
        change.transition = pb::ConfChangeTransition::Explicit;
    }
    change
}

pub(super) fn snapshot(at: Position, crew: &Crew) -> pb::Snapshot {
    let mut snapshot = pb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (at.term.0, at.index.0);
    metadata.set_conf_state(conf_state(crew));
    snapshot.data = wire::encode(crew);
    snapshot
}

pub(super) fn crew_in_snapshot(snapshot: &pb::Snapshot) -> Option<Crew> {
    wire::decode(&snapshot.data).ok()
}

pub(super) fn from_raft(message: &pb::Message) -> RaftMessage {
    let snapshot = message.snapshot.as_ref();
    RaftMessage {
        kind: message.msg_type as u8,
        term: Term(message.term),
        log: match snapshot.map(pb::Snapshot::get_metadata) {
            Some(metadata) => position(metadata.term, metadata.index),
            None => position(message.log_term, message.index),
        },
        commit: position(message.commit_term, message.commit),
        entries: message.entries.iter().map(entry_from_raft).collect(),
        rejected: message.reject.then_some(Index(message.reject_hint)),
        crew: snapshot.and_then(crew_in_snapshot).map(Box::new),
        stamp: None,
        timeout: wire::Timeout::default(),
        promised: None,
        can_rebuild: false,
        offer: None,
    }
}

/// `None` if no correct member could have sent this to one whose log ends at `last`.
pub(super) fn to_raft(
    from: MemberId,
    to: MemberId,
    message: RaftMessage,
    last: Index,
) -> Option<pb::Message> {
    let RaftMessage { kind, term, log, commit, entries, rejected, crew, .. } = message;
    let msg_type = MessageType::from_i32(kind.into())?;
    let real = |at: Position| at.term <= term && at.is_sane();
    let mut previous = log;
    let follows = |entry: &Entry| {
        let before = std::mem::replace(&mut previous, entry.position);
        real(entry.position)
            && before.term <= entry.position.term
            && before.index.next() == entry.position.index
    };
    let sound = match msg_type {
        MessageType::MsgAppend => real(log) && entries.iter().all(follows),
        MessageType::MsgAppendResponse => rejected.map_or(log.index <= last, |hint| hint.0 < SANE),
        MessageType::MsgHeartbeat => commit.index <= last,
        MessageType::MsgSnapshot => real(log) && log.index.0 > 0 && crew.as_ref()?.is_well_formed(),
        MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => rejected.is_none(),
        MessageType::MsgHeartbeatResponse
        | MessageType::MsgRequestVoteResponse
        | MessageType::MsgRequestPreVoteResponse => true,
        _ => false,
    };
    (sound && (1..SANE).contains(&term.0) && log.index.0 < SANE && from != to && from.0 != 0).then(|| {
        pb::Message {
            msg_type,
            from: from.0,
            to: to.0,
            term: term.0,
            log_term: log.term.0,
            index: log.index.0,
            commit: commit.index.0,
            commit_term: commit.term.0,
            entries: entries.into_iter().map(entry_to_raft).collect(),
            reject: rejected.is_some(),
            reject_hint: rejected.unwrap_or_default().0,
            snapshot: crew.map(|crew| snapshot(log, &crew)).into(),
            ..Default::default()
        }
    })
}
