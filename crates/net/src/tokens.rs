//! What each end of a shared connection keeps of the tokens on it, and what the two tell each other about them.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;
use crate::event::Slot;
use crate::identity::Grant;
use crate::packing::{Packer, Pieces};

/// Control messages about one slot. Any may be lost, repeated or reordered.
#[derive(Serialize, Deserialize)]
pub(crate) enum AboutToken {
    /// The token's certificate, and its key's signature of this connection's challenge. Repeated until it is answered.
    Proof { certificate: Vec<u8>, signature: Vec<u8> },
    /// The host's answer to the proof of the certificate with this hash.
    Verdict { hash: [u8; 32], refusal: Option<Refusal> },
    /// The host has had a message in a slot for which it holds no token.
    Unknown,
    /// The client has left.
    Closed,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub is_final: bool,
    pub why: String,
}

pub(crate) struct SharedLink {
    pub packer: Packer,
    /// What is left of the datagram that is being read.
    pub unread: Pieces,
    /// At the station.
    pub presented: BTreeMap<Slot, Presented>,
    /// At the host.
    pub admitted: BTreeMap<Slot, Admitted>,
    /// Proofs are paced, since each takes two signature checks on the host's live thread.
    pub next_proof_at: Instant,
}

pub(crate) struct Presented {
    pub is_admitted: bool,
    pub owes_proof: bool,
    pub not_before: Instant,
}

pub(crate) struct Admitted {
    pub grant: Grant,
    pub certificate: Certificate,
    pub checked_at: Instant,
    pub heard_at: Instant,
}

impl SharedLink {
    pub fn new(now: Instant) -> Self {
        let (packer, unread, presented, admitted) = Default::default();
        Self { packer, unread, presented, admitted, next_proof_at: now }
    }
}
