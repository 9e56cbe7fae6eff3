//! What each end of a shared connection keeps of the tokens on it, and what the two tell each other about them.
//!
//! - A station's credential entitles it to no session. Each client has a numbered *slot*, for which a control datagram
//!   presents the token's certificate, with its signature of a value exported from that TLS session. The host judges
//!   it as it would in a handshake, and the token must be of the station's site. It checks one token a millisecond at
//!   most, and forgets one that has been silent for 20 s.
//! - Every message begins with its slot, in 32 bits. Slot 0 is the station's own.
//! - A datagram is the byte 1, then pieces, each after a 16-bit length, then any zeros. A piece has the format of the
//!   fragments. A message is cut wherever a packet ends, so that every packet of a tick but the last is full.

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
