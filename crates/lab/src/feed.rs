//! What happens in a run, as it happens. The same events are kept in `events.jsonl`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use crossbeam_channel::{Receiver, Sender, TrySendError, bounded};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use statite_admin::FeedEvent;
use statite_check::{Handover, Spread, Violation};
use statite_protocol::wire::Refusal;
use statite_protocol::{ClientId, HostId, Notice, SessionId};
use statite_sky::CellId;

use crate::clock::Clock;
use crate::cluster::Usage;

/// Where a run keeps its events, in its output directory.
pub const EVENTS_FILE: &str = "events.jsonl";
/// A subscriber that falls this far behind misses events.
const BACKLOG: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamped {
    /// Seconds of the sky's schedule, which stands at zero while the run is set up.
    pub at_s: f64,
    #[serde(flatten)]
    pub event: Event,
}

/// A `session` is an index into [`Scenario::session_plans`](crate::scenario::Scenario::session_plans).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Stage {
        stage: Stage,
    },
    Created {
        session: u32,
        name: String,
        id: SessionId,
    },
    Second(Second),
    /// As the clients saw it, about half a second after it happened.
    Handover {
        handover: Handover,
    },
    Refused {
        session: u32,
        client: ClientId,
        refusal: Refusal,
    },
    Reopened {
        session: u32,
        client: ClientId,
    },
    Fault {
        number: usize,
        what: String,
        hosts: Vec<HostId>,
        sessions: Vec<u32>,
    },
    Healed {
        number: usize,
    },
    Violation {
        violation: Violation,
    },
    /// A host's process ended, and no fault killed it.
    Crashed {
        host: HostId,
        #[serde(default)]
        cell: CellId,
        how: String,
    },
    /// A host's report about itself. It helps to explain a run, and no promise is judged by it.
    Notice {
        host: HostId,
        #[serde(default)]
        cell: CellId,
        id: SessionId,
        notice: Notice,
    },
    /// A host's reason for a choice, or its progress. No promise is judged by this either.
    Explained {
        host: HostId,
        id: SessionId,
        what: FeedEvent,
    },
    AppLog {
        host: HostId,
        id: SessionId,
        line: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    CreatingSessions,
    /// Load is being offered.
    Running,
    /// The load has stopped and the faults are healed. The last answers are awaited and checked.
    Draining,
    Finished,
}

/// Figures that are taken once a second while load is offered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    /// Inputs since the start.
    pub offered: u64,
    /// Inputs since the start.
    pub served: u64,
    /// Of the inputs served in this second.
    pub latency_ms: Spread,
    /// Of all hosts together.
    pub usage: Usage,
    /// Sent between hosts since the start, on the live lane.
    pub live_bytes: u64,
    /// Sent between hosts since the start, on the bulk lane.
    pub bulk_bytes: u64,
    /// The largest share of any link's capacity that was used in the second before.
    pub link_use: f64,
    /// By session, the host that its latest outputs came from.
    pub sources: Vec<Option<HostId>>,
    /// The hosts that have a process down.
    pub down: Vec<HostId>,
}

pub(crate) struct Feed {
    clock: Clock,
    subscribers: Mutex<Vec<Sender<Stamped>>>,
    /// The first write error replaces the file, and is returned by `close`.
    file: Mutex<io::Result<BufWriter<File>>>,
}

/// Opens a log file for appending. It is truncated unless `continues` is set, in which case a partial last line gets
/// its newline.
pub(crate) fn open_log(path: &Path, continues: bool) -> io::Result<File> {
    let mut file = File::options().create(true).append(true).open(path)?;
    if !continues {
        file.set_len(0)?;
    } else if fs::read(path)?.last().is_some_and(|&last| last != b'\n') {
        file.write_all(b"\n")?;
    }
    Ok(file)
}

impl Feed {
    /// With `continues`, the events of an earlier lab of the same run are kept.
    pub fn new(clock: Clock, path: &Path, continues: bool) -> io::Result<Self> {
        let file = Mutex::new(Ok(BufWriter::new(open_log(path, continues)?)));
        Ok(Self { clock, subscribers: Mutex::default(), file })
    }

    pub fn subscribe(&self) -> Receiver<Stamped> {
        let (sender, receiver) = bounded(BACKLOG);
        self.subscribers.lock().push(sender);
        receiver
    }

    pub fn publish(&self, event: Event) {
        let stamped = Stamped { at_s: self.clock.now().as_secs_f64(), event };
        let gone = |result| matches!(result, Err(TrySendError::Disconnected(_)));
        self.subscribers.lock().retain(|subscriber| !gone(subscriber.try_send(stamped.clone())));

        let mut file = self.file.lock();
        let Ok(out) = &mut *file else { return };
        let written = serde_json::to_writer(&mut *out, &stamped).map_err(io::Error::from);
        if let Err(error) = written.and_then(|()| out.write_all(b"\n")) {
            *file = Err(error);
        }
    }

    /// Ends every subscription.
    pub fn close(&self) -> io::Result<()> {
        self.subscribers.lock().clear();
        std::mem::replace(&mut *self.file.lock(), Err(io::ErrorKind::BrokenPipe.into()))?.flush()
    }
}
