//! The protocol's part of a base.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use statite_protocol as now;

use super::{ClientId, Digest, Failure, Hash, HostId, Index, Owner, Position, Seq, SessionId, Term};
use crate::v5;

/// Stands for the service's status of an effect that was never sent.
const UNSENT: u16 = u16::MAX;

#[derive(Serialize, Deserialize)]
pub struct BaseMetadata {
    pub position: Position,
    pub ledger: Ledger,
    pub turns: u64,
    pub digest: Digest,
    pub attempts: Vec<(Subject, Digest, HostId)>,
    #[serde(skip_serializing, deserialize_with = "skip_disks")]
    pub _disks: (),
}

/// Version 2 ends before them.
fn skip_disks<'de, D: Deserializer<'de>>(from: D) -> Result<(), D::Error> {
    let _ = BTreeMap::<HostId, u64>::deserialize(from);
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub enum Subject {
    Start,
    Joined(ClientId),
    NextInput(ClientId),
    Timer(u64),
    NextAnswer,
    Upgrade,
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    pub started: bool,
    pub clients: Clients,
    pub effects: Backlog,
    pub effect_paths: Vec<String>,
    pub rejections: Rejections,
    pub rejected: BTreeMap<Seq, Rejected>,
    pub past_rejections: PastRejections,
    pub untold_effects: Vec<Effect>,
    pub uptime: Duration,
    pub failed_at: Vec<Duration>,
    pub suspension: Option<Suspension>,
    pub vouched: Term,
    pub dispute: Dispute,
    pub closure: Closure,
    pub is_final: bool,
    pub ownership: Ownership,
    pub upgrades: Upgrades,
    pub saving: Saving,
    pub last_change: Index,
}

#[derive(Serialize, Deserialize)]
pub struct Clients {
    pub accounts: BTreeMap<ClientId, Account>,
    #[serde(rename = "former", serialize_with = "as_former_clients")]
    pub departed: BTreeMap<ClientId, Departed>,
    pub broadcasts: Backlog,
    pub own_weight: u64,
    pub away: u64,
}

fn as_former_clients<S: Serializer>(
    departed: &BTreeMap<ClientId, Departed>,
    to: S,
) -> Result<S::Ok, S::Error> {
    v5::FormerClients { departed: departed.clone(), ..<_>::default() }.serialize(to)
}

#[derive(Serialize, Deserialize)]
pub struct Account {
    pub inputs: Seq,
    pub holder: Holder,
    pub holder_agrees: bool,
    pub away_since: Option<Duration>,
    pub predates_recovery: bool,
    pub is_expected: bool,
    pub failed: Vec<FailedInput>,
    pub failed_late: Vec<LateFailure>,
    pub unfinished: BTreeMap<u64, Seq>,
    #[serde(skip_deserializing)]
    pub ages: InputAges,
    pub hashes: Vec<[u8; 4]>,
    pub checkpoint: Option<(Seq, Seq)>,
    pub outbox: Outbox,
}

#[derive(Default, Serialize, Deserialize)]
pub struct InputAges {
    pub last_pending: Seq,
    pub recent: Vec<(Duration, Seq)>,
}

#[derive(Serialize, Deserialize)]
pub struct Holder {
    pub nonce: u64,
    pub generation: u32,
}

#[derive(Serialize, Deserialize)]
pub struct FailedInput {
    pub number: Seq,
    pub why: String,
}

#[derive(Serialize, Deserialize)]
pub struct LateFailure {
    pub input: FailedInput,
    pub inputs: Seq,
    pub outputs: Seq,
}

#[derive(Serialize, Deserialize)]
pub struct Outbox {
    pub settled: Seq,
    pub digest: Digest,
    pub own: Backlog,
    pub numbers: Vec<Seq>,
    pub past_broadcast: Seq,
}

#[derive(Serialize, Deserialize)]
pub struct Backlog {
    pub settled: Seq,
    pub digest: Digest,
    pub inherited: Seq,
    pub items: Vec<Bytes>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Departed {
    pub inputs: Seq,
    pub why: Removal,
    pub sender: Option<[u8; 4]>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Removal {
    Expired,
    FellBehind,
    Barred,
}

#[derive(Serialize, Deserialize)]
pub struct Effect {
    pub path: String,
    pub body: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct Rejections {
    pub records: [Record; 3],
    #[serde(serialize_with = "severities")]
    pub unsettled: BTreeMap<Seq, u16>,
}

fn severities<S: Serializer>(statuses: &BTreeMap<Seq, u16>, to: S) -> Result<S::Ok, S::Error> {
    let severity = |status| match status {
        UNSENT => "Unsent",
        500.. => "ServerError",
        _ => "Refusal",
    };
    to.collect_map(statuses.iter().map(|(effect, &status)| (effect, severity(status))))
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub left_out: u64,
    pub digest: Digest,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "now::Rejected")]
pub struct Rejected {
    pub status: u16,
    pub body: Bytes,
    pub original: u16,
}

/// If the service's body was too long, the host put an answer of its own in its place, under another status.
impl From<Rejected> for now::Rejected {
    fn from(Rejected { status, body, original }: Rejected) -> Self {
        match original {
            UNSENT => Self { is_unsent: true, ..Self::whole(status, body) },
            _ if original == status => Self::whole(status, body),
            _ => Self { is_cut: true, ..Self::whole(original, Bytes::new()) },
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct PastRejections {
    pub kept: BTreeMap<Seq, Kept>,
    pub forgotten: Seq,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "KeptNow")]
pub struct Kept {
    pub status: u16,
    pub original: u16,
    pub rest: Rest,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Rest {
    Nothing,
    Body(Bytes),
    Made(SessionId, Option<Bytes>),
}

#[derive(Serialize)]
struct KeptNow {
    answer: now::Rejected,
    maker: Option<SessionId>,
}

impl From<Kept> for KeptNow {
    fn from(Kept { status, original, rest }: Kept) -> Self {
        let (maker, body) = match rest {
            Rest::Nothing => (None, None),
            Rest::Body(body) => (None, Some(body)),
            Rest::Made(maker, body) => (Some(maker), body),
        };
        let was_dropped = body.is_none();
        let mut answer = now::Rejected::from(Rejected { status, body: body.unwrap_or_default(), original });
        answer.is_cut |= was_dropped;
        Self { answer, maker }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Suspension {
    pub position: Position,
    pub failure: Failure,
    #[serde(skip_deserializing)]
    pub awaits_memory: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Dispute {
    pub clients: BTreeMap<ClientId, Objection>,
    pub service: Option<(Seq, Seq)>,
    pub has_seal: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Objection {
    pub inputs_acknowledged: Seq,
    pub inputs_held: Seq,
    pub outputs_seen: Seq,
    pub outputs_held: Seq,
}

#[derive(Serialize, Deserialize)]
pub enum Closure {
    Open,
    Closing,
    Closed,
}

#[derive(Serialize, Deserialize)]
pub struct Ownership {
    pub recorded: Option<Owner>,
    pub tenure: Tenure,
}

#[derive(Serialize, Deserialize)]
pub enum Tenure {
    Never,
    Current,
    Past,
}

#[derive(Serialize, Deserialize)]
pub struct Upgrades {
    pub attempts: u64,
    pub current: Option<(Hash, Index)>,
    pub failure: Option<(Hash, String)>,
}

#[derive(Serialize, Deserialize)]
pub enum Saving {
    Never,
    Unwanted,
    Awaited,
    Through(Index),
}
