//! A UDP relay that imposes a sky on programs that know nothing of it.
//!
//! Every host and client has a loopback address of its own (see [`Addresses`]). Their address books point at the
//! relay's ports, so each packet passes through a relay thread, which learns from the kernel where it was going and
//! when it was sent. These then apply to the packet, in order:
//!
//! 1. the faults in force ([`Rule`]);
//! 2. the sky: no window or no path, no delivery;
//! 3. random loss, bursts of loss and links that are down ([`Impairments`]);
//! 4. the first-in, first-out queue of every directed link on its path;
//! 5. light time, jitter, and any other delay, reordering or duplication that links have;
//! 6. if its destination lives on another machine, the trunk to that machine's relay.
//!
//! It arrives with its sender's address as its source. The relay never delivers early, and records
//! how late it was ([`Record`]), so that a run can tell when the emulator was the bottleneck.
//!
//! This crate must not know what the packets mean.

mod address;
mod addressed;
mod clock;
mod departures;
mod emulator;
mod error;
mod gateway;
mod impairment;
mod lane_bytes;
mod link;
mod link_usage;
mod own_queues;
mod path;
mod path_cache;
mod pollers;
mod polling;
mod port;
mod record;
mod routes;
mod rule;
mod sampler;
mod schedule;
mod settings;
mod shared;
mod tally;
mod train;
mod trunk;
mod wait;
mod worker;

pub use address::{Addresses, Lane, MAX_PROCESSES, Party, TerminalId};
pub use addressed::Addressed;
pub use emulator::Emulator;
pub use error::Error;
pub use impairment::{Bursts, Impairment, Impairments, LinkOutage};
pub use lane_bytes::Bytes;
pub use link::LinkId;
pub use polling::{IdleMeter, IdleTimes};
pub use record::{Drops, Lateness, LinkRecord, PeerTraffic, Record, TrunkRecord};
pub use rule::{Harm, Parties, Rule, RuleId};
pub use settings::{Fleet, Quality, Settings, Terminal};
pub use wait::go_first;
