//! The protocol's part of a base.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{Dispute, Failure, Rejected};

use super::{at_end, trailing};
use crate::convert::take;
use crate::v3::{
    Backlog, ClientId, Closure, Departed, Digest, Effect, FailedInput, Holder, HostId, Index, InputAges,
    LateFailure, Outbox, Ownership, Position, Record, Removal, Saving, Seq, SessionId, Subject, Term,
    Upgrades,
};

#[derive(Serialize, Deserialize)]
pub struct BaseMetadata {
    position: Position,
    ledger: Ledger,
    turns: u64,
    digest: Digest,
    attempts: Vec<(Subject, Digest, HostId)>,
    last_chance: Option<Subject>,
    #[serde(skip_deserializing)]
    provenance: Provenance,
    #[serde(skip_deserializing)]
    is_collected: bool,
}

impl BaseMetadata {
    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let mut base: Self = take(&mut bytes)?;
        base.ledger.key_forms = trailing(&mut bytes)?;
        base.ledger.lost_effects = trailing::<Option<NonZeroU64>>(&mut bytes)?.map_or(0, NonZeroU64::get);
        base.provenance = trailing(&mut bytes)?;
        base.is_collected = trailing(&mut bytes)?;
        at_end(base, bytes)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Provenance {
    loads: Vec<Load>,
}

#[derive(Serialize, Deserialize)]
struct Load {
    tag: u64,
    at: Index,
}

#[derive(Serialize, Deserialize)]
struct Ledger {
    started: bool,
    clients: Clients,
    effects: Backlog,
    effect_paths: Vec<String>,
    #[serde(skip_deserializing)]
    key_forms: Vec<(Seq, KeyForm)>,
    #[serde(skip_deserializing)]
    lost_effects: u64,
    rejections: Rejections,
    rejected: BTreeMap<Seq, Rejected>,
    past_rejections: PastRejections,
    untold_effects: Vec<Effect>,
    uptime: Duration,
    failed_at: Vec<Duration>,
    suspension: Option<Suspension>,
    vouched: Term,
    dispute: Dispute,
    closure: Closure,
    is_final: bool,
    ownership: Ownership,
    upgrades: Upgrades,
    saving: Saving,
    last_change: Index,
}

#[derive(Serialize, Deserialize)]
#[serde(from = "Term")]
enum KeyForm {
    Plain,
    Generation(Term),
    Digest,
}

impl From<Term> for KeyForm {
    fn from(stored: Term) -> Self {
        match stored {
            0 => Self::Plain,
            Term::MAX => Self::Digest,
            generation => Self::Generation(generation),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Clients {
    accounts: BTreeMap<ClientId, Account>,
    former: FormerClients,
    broadcasts: Backlog,
    own_weight: u64,
    away: u64,
}

#[derive(Serialize, Deserialize)]
struct Account {
    inputs: Seq,
    holder: Holder,
    holder_agrees: bool,
    away_since: Option<Duration>,
    predates_recovery: bool,
    is_expected: bool,
    failed: Vec<FailedInput>,
    failed_late: Vec<LateFailure>,
    unfinished: BTreeMap<u64, Seq>,
    ages: InputAges,
    hashes: Vec<[u8; 4]>,
    checkpoint: Option<(Seq, Seq)>,
    outbox: Outbox,
}

/// All three were stored as one list of rows.
#[derive(Default, Serialize, Deserialize)]
#[serde(from = "Vec<Row>")]
pub struct FormerClients {
    pub departed: BTreeMap<ClientId, Departed>,
    pub restored: BTreeMap<ClientId, Seq>,
    pub tickets: BTreeSet<(ClientId, u64)>,
}

/// The number is a ticket, or else the client's last input.
#[derive(Deserialize)]
struct Row(ClientId, u64, RowKind, Option<[u8; 4]>);

#[derive(Deserialize)]
enum RowKind {
    Expired,
    FellBehind,
    Barred,
    Restored,
    Ticket,
}

impl From<Vec<Row>> for FormerClients {
    fn from(rows: Vec<Row>) -> Self {
        let mut all = Self::default();
        for Row(client, number, kind, sender) in rows {
            let departed = |why| Departed { inputs: number, why, sender };
            match kind {
                RowKind::Expired => _ = all.departed.insert(client, departed(Removal::Expired)),
                RowKind::FellBehind => _ = all.departed.insert(client, departed(Removal::FellBehind)),
                RowKind::Barred => _ = all.departed.insert(client, departed(Removal::Barred)),
                RowKind::Restored => _ = all.restored.insert(client, number),
                RowKind::Ticket => _ = all.tickets.insert((client, number)),
            }
        }
        all
    }
}

#[derive(Serialize, Deserialize)]
struct Rejections {
    records: [Record; 3],
    unsettled: BTreeMap<Seq, Severity>,
}

#[derive(Serialize, Deserialize)]
enum Severity {
    Refusal,
    ServerError,
    Unsent,
}

#[derive(Serialize, Deserialize)]
pub struct PastRejections {
    kept: BTreeMap<Seq, Kept>,
    forgotten: Seq,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    answer: Rejected,
    maker: Option<SessionId>,
}

#[derive(Serialize, Deserialize)]
struct Suspension {
    position: Position,
    failure: Failure,
    awaits_memory: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::convert::whole;

    #[test]
    fn a_client_can_have_a_row_of_each_kind() {
        let rows = [4, 2, 5, 1, 1, 7, 7, 7, 7, 2, 9, 3, 0, 2, 0, 4, 0, 2, 6, 4, 0];
        let FormerClients { departed, restored, tickets } = whole(&rows).unwrap();
        assert!(matches!(
            departed[&2],
            Departed { inputs: 5, why: Removal::FellBehind, sender: Some([7, 7, 7, 7]) }
        ));
        assert_eq!((restored, tickets), ([(2, 9)].into(), [(2, 0), (2, 6)].into()));
    }

    #[test]
    fn the_first_and_the_last_term_stood_for_other_forms_of_key() {
        let forms = [0, 7, u64::MAX].map(KeyForm::from);
        assert!(matches!(forms, [KeyForm::Plain, KeyForm::Generation(7), KeyForm::Digest]));
    }
}
