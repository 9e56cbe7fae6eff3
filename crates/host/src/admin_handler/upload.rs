//! Receives the first base of a restored session from an operator, and writes it to disk.
//!
//! It is written as it arrives and stays a draft until the session is founded, so an operator who
//! gives up halfway leaves nothing behind.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use bytes::{Buf, Bytes};
use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use statite_protocol::{Position, SessionId};
use statite_store::{Bases, Urgency};

/// An upload is abandoned after this long without a part.
const TIMEOUT: Duration = Duration::from_secs(60);
const MOST_AT_ONCE: usize = 8;

pub(super) struct Uploads {
    bases: Bases,
    running: Mutex<HashMap<SessionId, Upload>>,
}

struct Upload {
    received: u64,
    /// An empty part marks the end.
    parts: Sender<Bytes>,
    outcome: Receiver<io::Result<()>>,
}

impl Uploads {
    pub fn new(bases: Bases) -> Self {
        Self { bases, running: Mutex::default() }
    }

    /// Blocks until the previous part has been written. A repeated part is ignored.
    pub fn add(&self, session: SessionId, offset: u64, part: Bytes) -> Result<(), String> {
        let mut uploads = self.running.lock();
        if offset == 0 {
            uploads.retain(|&other, upload| other != session && upload.outcome.is_empty());
            if uploads.len() >= MOST_AT_ONCE {
                return Err(format!("it is restoring {MOST_AT_ONCE} sessions already; try again"));
            }
            uploads.insert(session, Upload::start(self.bases.clone(), session));
        }
        let upload = uploads.get_mut(&session).filter(|upload| offset <= upload.received);
        let upload = upload.ok_or("it lacks the earlier parts of the base; it may have restarted")?;
        if offset == upload.received && !part.is_empty() {
            upload.received += part.len() as u64;
            upload.parts.send(part).or_else(|_| upload.wait())?;
        }
        Ok(())
    }

    /// Succeeds once the base is verified and durable.
    pub fn finish(&self, session: SessionId) -> Result<(), String> {
        let Some(upload) = self.running.lock().remove(&session) else {
            // If the base is on disk, this is a retry of a call that succeeded.
            let stored = self.bases.load(session, Position::RESTORED);
            return stored.map(drop).map_err(|_| "it has not been given the session's base".into());
        };
        // If this fails, the outcome says why.
        let _ = upload.parts.send(Bytes::new());
        upload.wait()
    }
}

impl Upload {
    fn start(bases: Bases, session: SessionId) -> Self {
        let ((parts, incoming), (report, outcome)) = (bounded(1), bounded(1));
        statite_sys::spawn("upload", move || _ = report.send(store(&bases, session, incoming)));
        Self { received: 0, parts, outcome }
    }

    fn wait(&self) -> Result<(), String> {
        let outcome = self.outcome.recv().map_err(|_| "the upload of the base has failed already")?;
        outcome.map_err(|error| format!("cannot store the base: {error}"))
    }
}

fn store(bases: &Bases, session: SessionId, incoming: Receiver<Bytes>) -> io::Result<()> {
    let mut parts = Parts { incoming, current: Bytes::new() };
    let incoming_base = bases.receive(&mut parts, Urgency::default())?;
    if (incoming_base.preamble().session, incoming_base.preamble().position) != (session, Position::RESTORED)
    {
        return Err(io::Error::new(ErrorKind::InvalidData, "it is not the first base of that session"));
    }
    let verified = incoming_base.finish(None)?;
    match parts.read(&mut [0])? {
        0 => verified.publish(),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "more bytes follow its end")),
    }
}

struct Parts {
    incoming: Receiver<Bytes>,
    current: Bytes,
}

impl Read for Parts {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.is_empty() {
            let abandoned = |_| io::Error::new(ErrorKind::TimedOut, "the operator stopped sending it");
            self.current = self.incoming.recv_timeout(TIMEOUT).map_err(abandoned)?;
        }
        (&mut self.current).reader().read(buffer)
    }
}
