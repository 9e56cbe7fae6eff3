//! A host whose disk, copy and transfers do what the story says and nothing else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use statite_protocol::*;
use statite_simhost::{LiveCopy, Log, Transfer, Workers};

use super::app::{Defect, Tally};

pub type Base = (Tally, BaseMetadata);

impl statite_simhost::Base<Tally> for Base {
    fn of(machine: &Machine<Tally>) -> Self {
        (machine.app.clone(), machine.base_metadata.clone())
    }

    fn position(&self) -> Position {
        self.1.position
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    log: Log,
    /// An entry that cannot be read.
    pub rotten: Option<Position>,
    pub bases: BTreeMap<Position, Base>,
    /// Those that fail their checksums, once they have been read for half a second.
    pub rotten_bases: Vec<Position>,
    /// The versions of the app that upgrades have brought.
    pub bundles: Vec<BundleHash>,
    /// Where each save of what a recovery left out ends.
    pub set_aside: BTreeSet<Position>,
}

impl Deref for Disk {
    type Target = Log;

    fn deref(&self) -> &Log {
        &self.log
    }
}

impl Disk {
    fn apply(&mut self, write: Write) {
        if let Write::Retire(_) = write {
            *self = Self { set_aside: std::mem::take(&mut self.set_aside), ..Self::default() };
        }
        self.log.apply(&write).unwrap();
    }

    pub fn stored(&self, session: SessionId) -> Vec<Stored> {
        self.log.stored(session, self.bases.keys().copied().collect(), false).into_iter().collect()
    }

    pub fn is_damaged(&self) -> bool {
        self.entries.iter().any(|entry| Some(entry.position) == self.rotten)
    }

    pub fn is_retired(&self) -> bool {
        self.log.is_retired()
    }
}

#[derive(Default)]
pub struct Host {
    /// `None` while the host is down.
    pub node: Option<Driver>,
    pub disk: Disk,
    pub frozen: bool,
    pub disk_stalled: bool,
    /// The disk syncs only once in this many milliseconds.
    pub sync_interval: u128,
    pub copy_stalled: bool,
    /// The copy is stalled, and cannot be cut either.
    pub is_in_a_turn: bool,
    pub transfers_stalled: bool,
    pub fetches_fail: bool,
    /// Where the saves end that it has made of what recoveries left out.
    pub set_aside: Vec<Position>,
    /// What a turn costs here. A restart forgets it.
    pub turn_cost: Duration,
    /// The part of that which is a wait for a core.
    pub core_wait: Duration,
    /// The size that its copy reports. A restart forgets it.
    pub state_bytes: u64,
    /// How many milliseconds a base takes to get here once it has been cut.
    pub transfer: u64,
    pub defect: Option<Defect>,
    pub has_room_for_checkpoints: bool,
    pub inbox: VecDeque<Input>,
    pub workers: Workers<Tally>,
    /// The copy is being built from one of the rotten bases.
    pub reads_rot: bool,
    pub copy_id: CopyId,
    pub save: Option<TransferId>,
    pub unsynced: Vec<(Ticket, Vec<(SessionId, Write)>)>,
    /// The time that the latest fetch was given.
    pub fetch_within: Duration,
    /// What the donor gave, and when it will arrive.
    pub in_transit: Option<(Option<Base>, u64)>,
    /// Reports on orders that have been carried out, and when the copy will have had the time for them.
    pub reports: VecDeque<(Duration, Input)>,
    /// The processor time that a job takes here, and how long it waits for that, in milliseconds.
    pub job_time: (u64, u64),
    pub has_no_idle_core: bool,
    /// The jobs that it has begun.
    pub jobs: Vec<Seq>,
    /// Each with the millisecond at which its order ends.
    pub worker_reports: VecDeque<(u64, Input)>,
}

impl Host {
    pub fn copy(&self) -> Option<&LiveCopy<Tally>> {
        self.workers.copies.values().next()
    }

    pub fn fetch(&self) -> Option<Fetch> {
        self.workers.transfers.iter().find_map(|transfer| transfer.fetch())
    }

    /// What it sends as a donor: nothing during a turn, unless a base on its disk will do.
    pub fn donate(&self, transfer: Transfer) -> Option<Base> {
        let newest = self.disk.bases.last_key_value().filter(|_| self.node.is_some());
        let stored = |from| newest.filter(|(at, _)| at.index >= from).map(|(_, base)| base.clone());
        transfer.given(self.copy().filter(|_| !self.is_in_a_turn), stored)
    }

    pub fn sync(&mut self, now: Duration) {
        if !self.disk_stalled && now.as_millis().is_multiple_of(self.sync_interval.max(1)) {
            for (ticket, writes) in self.unsynced.drain(..) {
                writes.into_iter().for_each(|(_, write)| self.disk.apply(write));
                self.inbox.push_back(Input::Synced(ticket));
            }
        }
    }
}
