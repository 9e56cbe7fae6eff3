//! How the configuration spreads over connections that exist anyway.
//!
//! A host states what it has when a connection opens, and again when that changes. Whoever lacks something asks for it.

use serde::{Deserialize, Serialize};
use statite_net::{HostId, Lane};

use crate::{Signed, Stamp};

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
    /// Between the hosts of a cell: a hash of the disks that the sender has heard of. One that has heard otherwise
    /// answers with all of its own.
    HaveDisks(u64),
    Disks(Vec<(HostId, DiskVersion)>),
}

/// Which disk a host runs on. The greater of two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskVersion {
    /// Only the host itself raises this, when it hears that it is said to have another disk.
    pub generation: u64,
    pub disk: u64,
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
