//! How the configuration spreads over connections that exist anyway.
//!
//! A host states what it has when a connection opens, and again when that changes. Whoever lacks something asks for it.
//!
//! A host sends `Have` on lane 31 when a connection opens and when its version changes. A peer that lacks something
//! sends `Want`, a client as a datagram, and gets an `Offer` of signed cluster files: the newest, any that revoke more
//! or add a key, and those in which each retired key added its successor. A station sends `Have` for the version that
//! it started with, or that a command last told it to pass on. A host sends `Want` at once to a station that it does
//! not list.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_net::{Endorsement, HostId, Lane, LastingKey, LastingPublicKey, StationId};

use crate::{LayoutOrigin, Signed, Stamp};

/// After every lane of the log, so that an offer never holds up an entry. Clients have no lanes, and send datagrams.
pub const LANE: Lane = Lane(Lane::COUNT - 1);
// The log uses the lanes below `RELAY`.
const _: () = assert!(LANE.0 > Lane::RELAY.0);
/// The first byte of each message. That of the protocol's own messages is their format's version.
const TAG: u8 = 0xC0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Have(Stamp),
    Want,
    Offer(Vec<Signed>),
    /// Between the hosts of a cell. It is answered with `Proof`, after any `Have` that is due.
    Challenge(Challenge),
    Proof(Proof),
    /// The sender's disk, between the hosts of the first cell. It is answered with `Standing`, or by a station with `FirstDisk`.
    Disk(DiskId),
    Standing(Box<Standing>),
    /// A `Have` for a host whose key the sender has retired. That host may know none of the keys since.
    Retirement(Stamp, Vec<Endorsement>),
    /// For a station, before each `Have`: whether the host may have lost a change that it had confirmed. It is repeated
    /// while that holds, until the station answers with `NothingToPassOn`.
    InDoubt(bool),
    /// The host has taken every version of this station's that may have been confirmed.
    NothingToPassOn,
    /// The first with which this station has known the host. Only a build that can read this names its disk to a station.
    FirstDisk(DiskId),
}

/// Drawn at random by a host that starts with an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// What a host with an empty disk needs to know from a peer, before it counts towards a majority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The first with which the sender has known the host that asks.
    pub first_disk: DiskId,
    /// Whether the sender counts.
    pub counts: bool,
    /// Whether the sender may have lost a change that it had confirmed.
    pub is_in_doubt: bool,
    pub stamp: Stamp,
    pub reserved_layout: Option<LayoutOrigin>,
    pub confirmed_layout: Option<LayoutOrigin>,
    /// The retirement of the stamp's authority has been announced.
    pub is_retiring: bool,
    /// The stations that are being revoked, each with the number of a command's mark.
    pub departures: BTreeSet<(StationId, u64)>,
}

/// Asks a host to show, with its lasting key, that it is the one that had that name before.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Challenge {
    pub from: HostId,
    pub nonce: [u8; 16],
    /// How many other hosts' keys the sender would like to be told.
    pub wanted_keys: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    pub key: LastingPublicKey,
    pub others: Vec<(HostId, LastingPublicKey)>,
    signature: Vec<u8>,
}

impl Proof {
    pub fn new(challenge: &Challenge, others: Vec<(HostId, LastingPublicKey)>, key: &LastingKey) -> Self {
        let unsigned = Self { key: key.public(), others, signature: Vec::new() };
        Self { signature: key.sign(&unsigned.signed_bytes(challenge.from, challenge.nonce)), ..unsigned }
    }

    pub fn answers(&self, challenger: HostId, nonce: [u8; 16]) -> bool {
        self.key.has_signed(&self.signed_bytes(challenger, nonce), &self.signature)
    }

    fn signed_bytes(&self, challenger: HostId, nonce: [u8; 16]) -> Vec<u8> {
        postcard::to_stdvec(&(challenger, nonce, &self.others)).expect("a vector knows its length")
    }
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![TAG]).expect("every sequence in it knows its length")
    }

    /// `None` for any other kind of message.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[TAG])?).ok()
    }
}
