//! The production [`Station`] on a disk that loses unsynced writes with its power.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use statite_protocol::wire::{HostMessage, Released, StartId, StationRequest, Unreleased, Vouch};
use statite_protocol::{
    HeldMessages, HostId, Initialization, ProtocolVersion, Rank, SessionId, Station, StationAction,
    StationInput, StationRecord, Ticket, Time,
};

pub type StationDisk = BTreeMap<SessionId, StationRecord>;

struct Unsynced {
    ticket: Ticket,
    records: Vec<(SessionId, StationRecord)>,
    /// When its own sync ends. That of a later write may end sooner, and covers this one too.
    due: Time,
}

/// A message that a station has released. Its client is to get `message`, and the host that it is `from` gets `word`.
pub struct Release {
    pub session: SessionId,
    pub client: usize,
    pub from: HostId,
    pub rank: Rank,
    pub awaited: Vec<u32>,
    pub message: HostMessage,
    /// See [`Shown::addressee`](statite_protocol::wire::Shown::addressee).
    pub addressee: u64,
    pub word: Released,
}

/// Call [`poll`](Self::poll) after every input, and at [`next_sync`](Self::next_sync).
pub struct SimulatedStation<P> {
    process: Option<Station<P>>,
    start: StartId,
    /// The cluster's, as the file that it starts with has it.
    version: ProtocolVersion,
    /// What has been synced. Replace it while the station is down to give that an old or an empty disk.
    pub disk: StationDisk,
    /// What its directory says when it starts.
    pub initialization: Initialization,
    /// How long a sync takes, for the writes that are made from now on.
    pub sync_time: Duration,
    /// No sync ends while it is.
    pub is_disk_stalled: bool,
    unsynced: VecDeque<Unsynced>,
    held: HeldMessages<usize, (SessionId, HostId, Rank, Vec<u32>)>,
}

fn started<P: Clone>(start: StartId, disk: StationDisk, version: ProtocolVersion) -> Station<P> {
    let mut station = Station::new(start, disk);
    station.handle(Time::ZERO, StationInput::ClusterVersion(version));
    station
}

impl<P: Clone> SimulatedStation<P> {
    /// One that is running on an empty disk.
    pub fn new(sync_time: Duration) -> Self {
        Self::at_version(ProtocolVersion::SEVEN, sync_time)
    }

    pub fn at_version(version: ProtocolVersion, sync_time: Duration) -> Self {
        Self {
            process: Some(started(StartId(0), StationDisk::new(), version)),
            version,
            start: StartId(0),
            disk: StationDisk::new(),
            initialization: Initialization::Done,
            sync_time,
            is_disk_stalled: false,
            unsynced: VecDeque::new(),
            held: HeldMessages::default(),
        }
    }

    pub fn start(&mut self) {
        self.kill();
        self.start.0 += 1;
        self.process = Some(started(self.start, self.disk.clone(), self.version));
        self.handle(Time::ZERO, StationInput::Initialization(self.initialization));
    }

    /// Ends the process. The operating system still stores all that it wrote.
    pub fn kill(&mut self) {
        (self.process, self.held) = (None, HeldMessages::default());
        self.sync(self.unsynced.len());
    }

    /// Ends the process, and loses every write that is not synced.
    pub fn cut_power(&mut self) {
        self.unsynced.clear();
        self.kill();
    }

    /// What an operator does before a session is founded, including the wait for the sync. Call it while it is idle.
    pub fn announce(&mut self, now: Time, from: P, session: SessionId) {
        let request = StationRequest::Announce(session, Box::default());
        self.handle(now, StationInput::Operator { from, request });
        self.poll(now);
        self.poll(now + self.sync_time);
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn handle(&mut self, now: Time, input: StationInput<P>) {
        if let Some(station) = &mut self.process {
            station.handle(now, input);
        }
    }

    /// Ends the syncs that are due, carries out the station's writes, and returns its other actions.
    pub fn poll(&mut self, now: Time) -> Vec<StationAction<P>> {
        if !self.is_disk_stalled
            && let Some(last) = self.unsynced.iter().rposition(|write| write.due <= now)
        {
            self.handle(now, StationInput::Synced(self.unsynced[last].ticket));
            self.sync(last + 1);
        }
        let mut actions = Vec::new();
        let Some(station) = &mut self.process else { return actions };
        station.poll(now, &mut actions);
        actions.retain_mut(|action| {
            let StationAction::Write { ticket, records, marks } = action else { return true };
            for &(session, mark) in marks.iter() {
                let mut record = self.written(session).cloned().unwrap_or_default();
                record.raise_mark(mark);
                records.push((session, record));
            }
            let due = now + self.sync_time;
            self.unsynced.push_back(Unsynced { ticket: *ticket, records: std::mem::take(records), due });
            false
        });
        actions
    }

    /// What the last poll has for the site's other stations.
    pub fn take_vouches(&mut self) -> Vec<Vouch> {
        self.process.as_mut().map(Station::take_vouches).unwrap_or_default()
    }

    /// The world numbers its clients as it likes.
    pub fn hold(
        &mut self,
        now: Time,
        (session, client): (SessionId, usize),
        from: HostId,
        message: Unreleased,
    ) {
        if self.is_up() {
            let label = (session, from, message.rank, message.awaited.clone());
            self.held.hold(now, (session, client), message, label);
        }
    }

    /// Call it after each poll.
    pub fn release(&mut self, now: Time) -> Vec<Release> {
        let mut released = Vec::new();
        if let Some(station) = &self.process {
            self.held.release(now, station, |&client, (session, from, rank, awaited), shown, word| {
                let (addressee, message) = (shown.addressee(), shown.into());
                released.push(Release { session, client, from, rank, awaited, message, addressee, word })
            });
        }
        released
    }

    pub fn next_sync(&self) -> Option<Time> {
        self.unsynced.iter().map(|write| write.due).min()
    }

    /// The session's last record that was written, synced or not.
    pub fn written(&self, session: SessionId) -> Option<&StationRecord> {
        let mut records = self.unsynced.iter().flat_map(|write| &write.records);
        records.rfind(|(of, _)| *of == session).map(|(_, record)| record).or(self.disk.get(&session))
    }

    fn sync(&mut self, writes: usize) {
        self.disk.extend(self.unsynced.drain(..writes).flat_map(|write| write.records));
    }
}
