//! A host whose disk, copy and transfers do what the story says and nothing else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use statite_protocol::*;
use statite_simhost::{LiveCopy, Log, Worked};

use super::app::{Defect, Tally};

pub type Base = (Tally, BaseMetadata);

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
    /// What a turn costs here. A restart forgets it.
    pub turn_cost: Duration,
    /// How many milliseconds a base takes to get here once it has been cut.
    pub transfer: u64,
    pub defect: Option<Defect>,
    pub has_room_for_checkpoints: bool,
    pub inbox: VecDeque<Input>,
    pub copy: Option<LiveCopy<Tally>>,
    pub copy_id: CopyId,
    pub save: Option<TransferId>,
    pub unsynced: Vec<(Ticket, Vec<(SessionId, Write)>)>,
    /// The donor of the base being fetched, and whether a copy is to be built from it.
    pub fetch: Option<(TransferId, HostId, bool)>,
    pub stored_from: Option<Index>,
    /// The time that the latest fetch was given.
    pub fetch_within: Duration,
    /// What that donor cut, and when it will arrive.
    pub in_transit: Option<(Option<Base>, u64)>,
    /// Reports on orders that have been carried out, and when the copy will have had the time for them.
    pub reports: VecDeque<(Duration, Input)>,
}

impl Host {
    pub fn cut(&self) -> Option<Base> {
        self.copy.as_ref()?.cut().map(|copy| (copy.app.clone(), copy.base_metadata.clone()))
    }

    /// What it sends as a donor: nothing during a turn, unless a base on its disk will do.
    pub fn donate(&self, stored_from: Option<Index>) -> Option<Base> {
        let newest = self.disk.bases.last_key_value().filter(|_| self.node.is_some());
        let stored = newest.filter(|(base, _)| stored_from.is_some_and(|from| base.index >= from));
        stored.map(|(_, base)| base.clone()).or(self.cut().filter(|_| !self.is_in_a_turn))
    }

    pub fn restore(&mut self, (app, base_metadata): Base) {
        self.inbox.extend(
            self.copy.as_mut().map(|copy| Input::Copy(copy.install(Ok(Machine::new(app, base_metadata))))),
        );
    }

    pub fn load(&mut self, base: Position, now: Duration) {
        if !self.disk.rotten_bases.contains(&base) {
            return self.restore(self.disk.bases[&base].clone());
        }
        let report = self.copy.as_mut().map(|copy| Input::Copy(copy.install(Err("it is corrupt".into()))));
        self.reports.extend(report.map(|it| (now + Duration::from_millis(500), it)));
    }

    pub fn store(&mut self, session: SessionId, transfer: TransferId, base: Option<Base>) {
        let position = base.as_ref().map(|(_, base_metadata)| base_metadata.position);
        self.disk.bases.extend(position.zip(base));
        self.disk.rotten_bases.retain(|&it| Some(it) != position);
        self.inbox.push_back(Input::BaseStored { session, transfer, base: position });
    }

    /// One step of the disk's and the copy's own threads.
    pub fn work(&mut self, session: SessionId, now: Duration) {
        if !self.disk_stalled && now.as_millis().is_multiple_of(self.sync_interval.max(1)) {
            for (ticket, writes) in self.unsynced.drain(..) {
                writes.into_iter().for_each(|(_, write)| self.disk.apply(write));
                self.inbox.push_back(Input::Synced(ticket));
            }
        }
        let is_stalled = self.copy_stalled || self.is_in_a_turn;
        while !is_stalled
            && let Some(copy) = &mut self.copy
            && let Some((job, app)) = copy.next_job()
        {
            (app.defect, app.has_room) = (self.defect, self.has_room_for_checkpoints);
            let mut busy = Duration::ZERO;
            let measure = |_: &Tally, turns| {
                busy = self.turn_cost * turns;
                Usage { busy, running: busy, ..Usage::default() }
            };
            let Worked::Done(report) = copy.work(job, measure) else {
                unreachable!("the stage only replays")
            };
            assert!(!matches!(report.report, CopyReport::Diverged(_)), "{report:?}");
            let begins = self.reports.back().map_or(now, |&(ends, _)| ends);
            self.reports.push_back((begins + busy, Input::Copy(*report)));
        }
        if let Some(transfer) = self.save.take_if(|_| !is_stalled && !self.transfers_stalled) {
            self.store(session, transfer, self.cut());
        }
        while let Some((_, report)) = self.reports.pop_front_if(|(ends, _)| *ends <= now) {
            self.inbox.push_back(report);
        }
    }
}
