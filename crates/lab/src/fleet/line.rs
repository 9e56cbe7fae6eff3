//! A TCP connection between the first machine's lab and another's: one line of JSON for each message.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};
use serde::{Deserialize, Serialize};
use statite_client::ClusterKey;
use statite_protocol::{MemberId, Notice, SessionId};
use statite_sky::{CellId, ProcessId, SkyTime};

use super::{Layout, Milestone, Missed};
use crate::clock::Clock;
use crate::faults::Strike;

const LONGEST_LINE: u64 = 4 << 20;
/// Only a machine that is cut off falls this far behind, and it then misses messages.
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
        /// One of these two is zero.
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
    Strike(Strike),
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

pub(super) struct Line(BufReader<TcpStream>);

/// Sends without ever waiting. Dropping it closes the line once everything is sent.
pub(super) struct Outbox(Sender<Message>);

impl Line {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    pub fn send(&mut self, message: &Message) -> io::Result<()> {
        write(self.0.get_ref(), message)
    }

    pub fn receive(&mut self, patience: Option<Duration>) -> io::Result<Message> {
        self.0.get_ref().set_read_timeout(patience)?;
        let mut line = String::new();
        match (&mut self.0).take(LONGEST_LINE).read_line(&mut line)? {
            0 => Err(io::Error::other("its lab has ended")),
            _ => Ok(serde_json::from_str(&line)?),
        }
    }

    pub fn outbox(&self) -> io::Result<Outbox> {
        let (stream, (outbox, messages)) = (self.0.get_ref().try_clone()?, bounded(BACKLOG));
        thread::Builder::new().name("fleet-out".into()).spawn(move || {
            let _ = messages.iter().try_for_each(|message| write(&stream, &message));
            let _ = stream.shutdown(Shutdown::Both);
        })?;
        Ok(Outbox(outbox))
    }
}

impl Outbox {
    pub fn send(&self, message: &Message) {
        let _ = self.0.try_send(message.clone());
    }
}

fn write(mut stream: &TcpStream, message: &Message) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    stream.write_all(&line)
}
