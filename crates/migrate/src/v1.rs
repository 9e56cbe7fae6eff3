//! The stored types of version 1 that differ from version 3's, and what each becomes there.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::MemberId;

use crate::convert::{take, whole};
use crate::v3::{
    self, Backlog, ClientId, Closure, Digest, Event, Failure, Hash, Holder, HostId, Owner, Position, Seq,
    SessionId, Term,
};

#[derive(Deserialize)]
pub struct ReplicaMetadata {
    spec: SessionSpec,
    member: v3::MemberId,
    newest_crew: Crew,
    committed_crew: Position,
    tombstone: Option<Tombstone>,
    versions: (Hash, Vec<Hash>),
}

impl From<ReplicaMetadata> for v3::ReplicaMetadata {
    fn from(old: ReplicaMetadata) -> Self {
        let (current, others) = old.versions;
        Self {
            spec: old.spec.into(),
            member: old.member,
            newest_crew: old.newest_crew.into(),
            committed_crew: old.committed_crew,
            tombstone: old.tombstone.map(Tombstone::into),
            versions: v3::Versions { current, others, unseen: None },
            bounds: v3::LogBounds::default(),
            former_logs: Vec::new(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct SessionSpec {
    name: String,
    site: String,
    bundle: Hash,
    args: Bytes,
    founders: [v3::MemberId; 3],
    ancestors: Vec<(SessionId, Seq)>,
}

/// An ancestor's term was not stored. Hosts find it out if the service refuses the first.
impl From<SessionSpec> for v3::SessionSpec {
    fn from(old: SessionSpec) -> Self {
        let hashed = postcard::to_extend(&old, vec![2]).expect("a Vec accepts any bytes");
        let kept_id = Some(statite_protocol::SessionId::hash_of(&hashed).0);
        let SessionSpec { name, site, bundle, args, founders, ancestors } = old;
        let ancestors =
            ancestors.into_iter().map(|(session, effects)| v3::Ancestor { session, effects, term: 1 });
        Self { name, site, bundle, args, founders, ancestors: ancestors.collect(), kept_id }
    }
}

#[derive(Deserialize)]
pub struct Crew {
    since: Position,
    voters: Vec<MemberId>,
    outgoing: Vec<MemberId>,
    learners: Vec<MemberId>,
    reformed: Term,
    gaps: Vec<(Position, Term)>,
}

/// Only the ledger said whether a recovery was confirmed, or a loss accepted. So the crew counts as one that may have
/// acknowledged work since, and that has given nothing up. Either can only make a host keep more.
impl From<Crew> for v3::Crew {
    fn from(Crew { since, voters, outgoing, learners, reformed, gaps }: Crew) -> Self {
        let (confirmed, loss_accepted, stopped_at) = (reformed, 0, Duration::ZERO);
        Self { since, voters, outgoing, learners, reformed, gaps, confirmed, loss_accepted, stopped_at }
    }
}

#[derive(Deserialize)]
pub struct Tombstone {
    crew: Crew,
    ending: Option<v3::Ending>,
    progress: Option<Progress>,
    owner: Option<Owner>,
}

#[derive(Deserialize)]
pub struct Progress {
    inputs: u64,
    effects: Seq,
    clients: Vec<(ClientId, Seq)>,
}

impl From<Tombstone> for v3::Tombstone {
    fn from(Tombstone { crew, ending, progress, owner }: Tombstone) -> Self {
        let progress = progress.map(|Progress { inputs, effects, clients }| v3::Progress {
            inputs,
            effects,
            clients,
            rejections: v3::PastRejections::default(),
        });
        Self { crew: crew.into(), ending, progress, owner, undelivered: None, origin: None }
    }
}

#[derive(Deserialize)]
pub struct Saved {
    spec: SessionSpec,
    host: HostId,
    base: Position,
    through: Position,
    confirmed: bool,
}

/// The summary has no hashes of the other files.
impl From<Saved> for (v3::Saved, BTreeMap<String, Hash>) {
    fn from(Saved { spec, host, base, through, confirmed }: Saved) -> Self {
        let (spec, committed) = (spec.into(), if confirmed { through.index } else { 0 });
        let (is_last, reformed, short_of) = (false, 0, None);
        let saved =
            v3::Saved { spec, host, base, through, confirmed, is_last, committed, reformed, short_of };
        (saved, BTreeMap::new())
    }
}

#[derive(Deserialize)]
pub struct Recording {
    turns: Vec<(Event, u32)>,
    tape: Bytes,
    notes: Vec<Note>,
    marks: Vec<[u8; 2]>,
    digest: Digest,
}

/// The weight is not known, and only paces replay.
impl From<Recording> for v3::Recording {
    fn from(Recording { mut turns, tape, notes, marks, digest }: Recording) -> Self {
        let (mut old, mut tape) = (tape.into_iter(), Vec::new());
        for (_, length) in &mut turns {
            tape.push(statite_membrane::FIRST_REVISION);
            tape.extend(old.by_ref().take(*length as usize));
            *length = length.saturating_add(1);
        }
        let notes = notes.into_iter().filter_map(Note::convert).collect();
        Self { turns, tape: tape.into(), notes, marks, digest, weight: [0; 4] }
    }
}

#[derive(Deserialize)]
pub enum Note {
    Confirmed(ClientId, Seq),
    Claimed(ClientId, Holder),
    Left(ClientId),
    Returned(ClientId),
    Expired(ClientId),
    Barred(ClientId),
    Served { millis: u32 },
    Failed { failure: Failure, suspends: bool },
    Attempted { failure: Failure, host: HostId },
    Resumed,
    Disputed(Dispute),
    Vouched(Term),
    LossAccepted { _term: Term },
    Answered(Seq),
    Closure(Closure),
    Final,
    Owner { owner: Owner, is_own: bool },
    UpgradeFailed { bundle: Hash, why: String },
}

impl Note {
    fn convert(self) -> Option<v3::Note> {
        Some(match self {
            Self::Confirmed(client, through) => v3::Note::Confirmed(client, through),
            Self::Claimed(client, holder) => v3::Note::Claimed(client, holder),
            Self::Left(client) => v3::Note::Left(client),
            Self::Returned(client) => v3::Note::Returned(client),
            Self::Expired(client) => v3::Note::Expired(client),
            Self::Barred(client) => v3::Note::Barred(client),
            Self::Served { millis } => v3::Note::Served { millis },
            Self::Failed { failure, suspends } => v3::Note::Failed { failure, suspends },
            Self::Attempted { failure, host } => v3::Note::Attempted { failure, host },
            Self::Resumed => v3::Note::Resumed,
            Self::Disputed(dispute) => v3::Note::Disputed(dispute.into()),
            Self::Vouched(term) => v3::Note::Vouched(term),
            Self::LossAccepted { .. } => return None,
            Self::Answered(effect) => v3::Note::Answered(effect),
            Self::Closure(closure) => v3::Note::Closure(closure),
            Self::Final => v3::Note::Final,
            Self::Owner { owner, is_own } => v3::Note::Owner { owner, is_own },
            Self::UpgradeFailed { bundle, why } => v3::Note::UpgradeFailed { bundle, why },
        })
    }
}

#[derive(Deserialize)]
pub struct Dispute {
    clients: BTreeMap<ClientId, v3::Objection>,
    service: Option<(Seq, Seq)>,
}

impl From<Dispute> for v3::Dispute {
    fn from(Dispute { clients, service }: Dispute) -> Self {
        Self { clients, service, has_seal: false }
    }
}

#[derive(Deserialize)]
pub struct BaseMetadata {
    position: Position,
    ledger: Ledger,
    turns: u64,
    digest: Digest,
    attempts: Vec<(v3::Subject, Digest, HostId)>,
}

#[derive(Deserialize)]
pub struct Ledger {
    started: bool,
    clients: Clients,
    effects: Backlog,
    effect_paths: Vec<String>,
    uptime: Duration,
    failed_at: Vec<Duration>,
    suspension: Option<v3::Suspension>,
    vouched: Term,
    _loss_accepted: Term,
    dispute: Dispute,
    closure: Closure,
    is_final: bool,
    ownership: v3::Ownership,
    upgrades: v3::Upgrades,
}

/// Rejections were not recorded, so every answered effect counts as a success.
impl From<BaseMetadata> for v3::BaseMetadata {
    fn from(BaseMetadata { position, ledger: old, turns, digest, attempts }: BaseMetadata) -> Self {
        let records = [(); 3].map(|()| v3::Record { left_out: 0, digest: old.effects.digest });
        let ledger = v3::Ledger {
            started: old.started,
            clients: old.clients.into(),
            effects: old.effects,
            effect_paths: old.effect_paths,
            rejections: v3::Rejections { records, unsettled: BTreeMap::new() },
            rejected: BTreeMap::new(),
            past_rejections: v3::PastRejections::default(),
            untold_effects: Vec::new(),
            uptime: old.uptime,
            failed_at: old.failed_at,
            suspension: old.suspension,
            vouched: old.vouched,
            dispute: old.dispute.into(),
            closure: old.closure,
            is_final: old.is_final,
            ownership: old.ownership,
            upgrades: old.upgrades,
            saving: v3::Saving::Never,
            last_change: position.index,
        };
        Self { position, ledger, turns, digest, attempts, _disks: () }
    }
}

#[derive(Deserialize)]
pub struct Clients {
    accounts: BTreeMap<ClientId, Account>,
    departed: BTreeMap<ClientId, v3::Departed>,
    broadcasts: Backlog,
    own_weight: u64,
    away: u64,
}

impl From<Clients> for v3::Clients {
    fn from(Clients { accounts, departed, broadcasts, own_weight, away }: Clients) -> Self {
        let accounts = accounts.into_iter().map(|(client, account)| (client, account.into())).collect();
        Self { accounts, departed, broadcasts, own_weight, away }
    }
}

#[derive(Deserialize)]
pub struct Account {
    inputs: Seq,
    holder: Holder,
    holder_agrees: bool,
    away_since: Option<Duration>,
    failed: Vec<v3::FailedInput>,
    hashes: Vec<[u8; 4]>,
    checkpoint: Option<(Seq, Seq)>,
    outbox: v3::Outbox,
}

impl From<Account> for v3::Account {
    fn from(old: Account) -> Self {
        let Account { inputs, holder, holder_agrees, away_since, failed, hashes, checkpoint, outbox } = old;
        Self {
            inputs,
            holder,
            holder_agrees,
            away_since,
            predates_recovery: false,
            is_expected: false,
            failed,
            failed_late: Vec::new(),
            unfinished: BTreeMap::new(),
            ages: v3::InputAges::default(),
            hashes,
            checkpoint,
            outbox,
        }
    }
}

/// A command's header is followed by its process.
pub fn header(mut bytes: &[u8]) -> io::Result<v3::Header> {
    let (bundle, memory_len, globals) = take(&mut bytes)?;
    let (started, clock, timers, effects_emitted, effects_answered, files) = take(&mut bytes)?;
    let mut state =
        v3::State { started, clock, timers, effects_emitted, effects_answered, files, ..Default::default() };
    if !bytes.is_empty() {
        let (stack, unread, has_client, polling_since) = whole(bytes)?;
        let stdin = v3::Stdin { unread, ..Default::default() };
        state.process = Some(v3::Process { stack, stdin, has_client, polling_since, written_so_far: 0 });
    }
    Ok(v3::Header { bundle, memory_len, globals, state })
}
