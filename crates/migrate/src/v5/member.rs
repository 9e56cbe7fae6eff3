//! Metadata and tombstones.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{EarlierCrew, SessionSpec, SiteName};

use super::{PastRejections, at_end, trailing};
use crate::convert::take;
use crate::v3::{ClientId, HostId, MemberId, Owner, Position, Seq, SessionId, StoredLog, Versions};

#[derive(Serialize, Deserialize)]
pub struct ReplicaMetadata {
    spec: SessionSpec,
    member: MemberId,
    newest_crew: EarlierCrew,
    committed_crew: Position,
    tombstone: Option<Tombstone>,
    versions: Versions,
    bounds: LogBounds,
    former_logs: Vec<StoredLog>,
    #[serde(skip_deserializing)]
    divergences: Divergences,
    #[serde(skip_deserializing)]
    unowned_through: Position,
}

impl ReplicaMetadata {
    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let mut metadata: Self = take(&mut bytes)?;
        metadata.divergences = trailing(&mut bytes)?;
        metadata.unowned_through = trailing(&mut bytes)?;
        at_end(metadata, bytes)
    }
}

#[derive(Serialize, Deserialize)]
struct LogBounds {
    committed: Position,
    whole_from: Position,
    served_at: Duration,
    has_unlogged_save: bool,
    state_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Divergences {
    own: BTreeMap<Position, Option<HostId>>,
    heard: BTreeMap<HostId, Heard>,
}

#[derive(Serialize, Deserialize)]
struct Heard {
    authors: Vec<Option<HostId>>,
}

#[derive(Serialize, Deserialize)]
pub struct Tombstone {
    crew: EarlierCrew,
    ending: Option<CloseRecord>,
    progress: Option<Progress>,
    owner: Option<Owner>,
    undelivered: Option<Vec<Owed>>,
    origin: Option<SessionId>,
    site: Option<SiteName>,
}

#[derive(Serialize, Deserialize)]
enum CloseRecord {
    Original,
    Copy,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    inputs: u64,
    effects: Seq,
    clients: Vec<(ClientId, Seq)>,
    rejections: PastRejections,
}

#[derive(Serialize, Deserialize)]
struct Owed {
    client: ClientId,
    last_output: Option<Seq>,
    last_input: Seq,
}
