//! A [secure](super::secure) connection between the first machine's lab and another's: one line of JSON for each message.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};
use serde::{Deserialize, Serialize};
use statite_client::ClusterKey;
use statite_protocol::{MemberId, Notice, SessionId};
use statite_sky::{CellId, ProcessId, SkyTime};

use super::secure::{self, Reader, Secret, Side, Writer};
use super::{Layout, Milestone};
use crate::clock::Clock;
use crate::resolved_fault::ResolvedFault;

const LONGEST_LINE: u64 = 4 << 20;
/// The most messages queued for one machine. Only a machine that is cut off falls this far behind; it then misses
/// messages.
const BACKLOG: usize = 1 << 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// The fingerprint covers the scenario and the list of machines.
    Hello {
        machine: usize,
        fingerprint: u64,
    },
    Welcome {
        key: ClusterKey,
        layout: Layout,
        /// At least one of `epoch_in` and `epoch_ago` is zero.
        epoch_in: Duration,
        epoch_ago: Duration,
        /// Only for a lab that rejoins.
        missed: Option<Missed>,
    },
    Refused {
        why: String,
    },
    /// See [`Fleet::pass`](super::Fleet::pass).
    Reached(Milestone, Duration),
    Passed(Milestone, SkyTime),
    Created {
        number: u32,
        id: SessionId,
        cell: CellId,
        founders: [MemberId; 3],
    },
    Heard {
        at: SkyTime,
        host: ProcessId,
        id: SessionId,
        notice: Notice,
    },
    Strike(ResolvedFault),
    /// The fault with this number took effect on the sender's machine.
    Fired(usize),
    /// The processor time of the sender's hosts so far.
    Used {
        cpu_s: f64,
    },
    Stop {
        why: String,
    },
}

impl Message {
    pub fn welcome(key: &ClusterKey, layout: &Layout, clock: Clock, missed: Option<Missed>) -> Self {
        let (epoch_in, epoch_ago) = (clock.epoch.saturating_duration_since(Instant::now()), clock.now());
        Self::Welcome { key: key.clone(), layout: layout.clone(), epoch_in, epoch_ago, missed }
    }
}

pub(super) struct Connection {
    inbox: Inbox,
    writer: Writer,
}

pub(super) struct Inbox(BufReader<Reader>);

/// Sends without blocking. Dropping it closes the connection once everything is sent.
pub(super) struct Outbox(Sender<Message>);

impl Connection {
    pub fn open(stream: TcpStream, secret: &Secret, side: Side, timeout: Duration) -> io::Result<Self> {
        let (reader, writer) = secure::handshake(stream, secret, side, timeout)?;
        Ok(Self { inbox: Inbox(BufReader::new(reader)), writer })
    }

    pub fn send(&mut self, message: &Message) -> io::Result<()> {
        write(&mut self.writer, message)
    }

    pub fn receive(&mut self, timeout: Duration) -> io::Result<Message> {
        self.inbox.receive(Some(timeout))
    }

    pub fn split(self) -> io::Result<(Inbox, Outbox)> {
        let (Self { inbox, mut writer }, (outbox, messages)) = (self, bounded(BACKLOG));
        let send = move || messages.iter().try_for_each(|message| write(&mut writer, &message));
        thread::Builder::new().name("fleet-out".into()).spawn(send)?;
        Ok((inbox, Outbox(outbox)))
    }
}

impl Inbox {
    pub fn receive(&mut self, timeout: Option<Duration>) -> io::Result<Message> {
        self.0.get_ref().set_timeout(timeout)?;
        let mut line = String::new();
        match (&mut self.0).take(LONGEST_LINE).read_line(&mut line) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(io::Error::other("its lab has ended"))
            }
            outcome => outcome.and_then(|_| Ok(serde_json::from_str(&line)?)),
        }
    }
}

impl Outbox {
    pub fn send(&self, message: &Message) {
        let _ = self.0.try_send(message.clone());
    }
}

fn write(writer: &mut Writer, message: &Message) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    writer.send(&line)
}

/// What a lab that rejoins has missed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Missed {
    pub(super) passed: BTreeMap<Milestone, SkyTime>,
    /// The remainder of each active fault.
    pub strikes: Vec<ResolvedFault>,
    /// What the machine's hosts had used when it was last heard.
    pub cpu_s: f64,
}
