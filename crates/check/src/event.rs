//! What can be seen of a session from outside. `docs/record.md` describes the same for other tools.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::wire::{HostMessage, Refusal};
use statite_protocol::{ClientId, HostId, Seq, Term};
use statite_sky::SiteId;
use statite_sky::SkyTime;

use crate::encoding::{base64, micros};

/// Each client's events must come in the order in which they happened. Sink and fault events may lag behind them a
/// little.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The application offered an input. Its latency counts from `due`, however late it was actually offered.
    Offered {
        client: ClientId,
        input: Seq,
        #[serde(rename = "due_us", with = "micros")]
        due: SkyTime,
        #[serde(with = "base64")]
        payload: Bytes,
    },
    /// An emission reached a client, which has not yet filtered out duplicates and stale terms.
    Arrived {
        client: ClientId,
        host: HostId,
        term: Term,
        acknowledged: Seq,
        first: Seq,
        #[serde(with = "base64::each")]
        outputs: Vec<Bytes>,
        /// When it left its host. If this is unknown, its arrival time is used.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sent: Option<Departure>,
    },
    /// A member reported the current crew. This is used only to compute the latency floor.
    Crew { term: Term, hosts: Vec<HostId> },
    /// The application was told that its inputs up to `through` are saved.
    Acknowledged { client: ClientId, through: Seq },
    /// The application was given an output.
    Delivered {
        client: ClientId,
        output: Seq,
        #[serde(with = "base64")]
        payload: Bytes,
        /// The input of this client that the output is the receipt for. Every input has one.
        receipt_for: Option<Seq>,
    },
    /// The application was told of a refusal.
    Refused {
        client: ClientId,
        refusal: Refusal,
        /// The record says when it ends, with [`Event::Reopened`]. Otherwise any input that is served ends it.
        #[serde(default)]
        until_reopened: bool,
    },
    /// The application was told that service is back.
    Reopened { client: ClientId },
    /// An effect reached the sink. It is not `applied` if its key was a duplicate or its term was stale.
    Effect {
        term: Term,
        effect: Seq,
        #[serde(with = "base64")]
        body: Bytes,
        applied: bool,
    },
    /// A fault hit this session's hosts, links or client.
    Fault(Fault),
    /// Every input of the load has been served. What is offered after this inspects the final state,
    /// which takes long, so it is checked for safety but not timed.
    LoadEnded,
    /// The load has stopped and has had time to drain. A record without this is truncated.
    End {
        /// How many inputs the schedule made due, over all the session's clients.
        inputs_due: u64,
    },
}

impl Event {
    /// The event for a message that reached a client. Refusals count once the application is told.
    pub fn arrival(
        client: ClientId,
        host: HostId,
        message: &HostMessage,
        sent: Option<Departure>,
    ) -> Option<Self> {
        match message {
            HostMessage::Emit(emit) => Some(Self::Arrived {
                client,
                host,
                term: emit.term,
                acknowledged: emit.acknowledged,
                first: emit.first,
                outputs: emit.outputs.clone(),
                sent,
            }),
            HostMessage::Crew { term, hosts, .. } => Some(Self::Crew { term: *term, hosts: hosts.clone() }),
            _ => None,
        }
    }
}

/// When the link emulator took a packet from its host, on the client's clock. The two bounds differ by the uncertainty
/// in the offset between the two machines' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    #[serde(rename = "earliest_us", with = "micros")]
    pub earliest: SkyTime,
    #[serde(rename = "latest_us", with = "micros")]
    pub latest: SkyTime,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// A description for people. No checker reads it.
    pub kind: String,
    /// How long it lasts. A kill lasts no time, unless the session has to wait for the host to restart.
    #[serde(rename = "lasts_us", with = "micros")]
    pub lasts: Duration,
    pub severity: Severity,
    /// It can deliver packets very late: it freezes a process, or holds, duplicates or reorders packets.
    pub delays_packets: bool,
}

/// What a fault is allowed to do to a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// One host, or noise on links. The session must carry on if a standby is in range.
    Single,
    /// No majority is left, the client can reach no crew, or no capable host is in range. The
    /// session may refuse, and must reopen.
    Outage,
    /// The client itself is away, so nothing can be served or refused until it is back.
    Absence,
    /// Every copy of some data is destroyed, or the app is made to fail. The session may end.
    Fatal,
}

/// Which session a record is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// Its number in the run, from zero.
    pub session: u32,
    pub site: SiteId,
    /// The run's seed, from which the controls' instants are drawn.
    pub seed: u64,
}
