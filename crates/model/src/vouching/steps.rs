//! What each step does, and when it is enabled.

use super::world::{ADDED, Message, Rank, Record, Source, Station, World};
use super::*;
use crate::{require, spend};

impl VouchingModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaws.contains(&flaw)
    }

    pub(super) fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let World { source, stations, left, .. } = world;
        match step {
            Step::Turn => {
                require(!source.is_closed)?;
                spend(&mut left.turns)?;
                source.logged += 1;
            }
            // A close is recorded before it is logged.
            Step::Close => {
                require(stations.iter().any(|it| it.disk.is_closed))?;
                spend(&mut left.closes)?;
                (source.logged, source.is_closed) = (source.logged + 1, true);
            }
            Step::Commit => source.committed = source.logged,
            Step::Fence => {
                spend(&mut left.fences)?;
                source.begin_term(source.logged);
            }
            Step::Elect => {
                spend(&mut left.elections)?;
                source.begin_term(source.committed);
            }
            Step::Hand { awaited } => self.hand(world, awaited)?,
            Step::HandAsDeposed => {
                require(source.term > 0 && source.committed > 0 && self.has(Flaw::HandWithoutLease))?;
                world.expect(ONE_EMITTER, false);
            }
            Step::HearRefusal(station) => source.is_refused |= stations[station].disk.shuts_out(),
            Step::RelyOnAdded => {
                let mut asked =
                    stations[..ADDED].iter().filter(|it| !(it.is_revoked && source.knows_of_revocation));
                source.relies_on_added |= asked.any(|it| it.disk.lists_added);
            }
            Step::Release(number) => self.release(world, *world.handed.iter().nth(number)?)?,
            Step::Note { station, index } => {
                let has_added = stations.len() > ADDED;
                stations[station].note(index)?.lists_added |= has_added;
            }
            Step::EarlyNote(station) => {
                self.note_early(&mut stations[station], source.logged)?;
                source.offered = source.offered.max(source.logged);
            }
            Step::Refill(station) => {
                require(source.committed >= source.offered || self.has(Flaw::RefillBelowOffer))?;
                world.refill(station)?;
            }
            Step::Sync(station) => stations[station].sync(),
            Step::RecordClose(station) => {
                require(left.closes > 0 || source.is_closed)?;
                stations[station].write(|record| record.is_closed = true);
            }
            Step::RecordTakeover(station) => world.record_takeover(station)?,
            Step::AcceptLoss => world.accepts_loss |= left.rollbacks > 0,
            Step::Grant(station) => world.grant(station)?,
            Step::Confirm => world.confirm()?,
            Step::NoteRecovered(station) => {
                require(world.is_recovered && stations[station].memory.generation == 2)?;
                stations[station].write(|record| record.raise_mark((2, 0)));
            }
            Step::Restart(station, disk) => world.restart(station, disk)?,
            Step::CatchUp(station) => world.catch_up(station)?,
            Step::Add => {
                spend(&mut left.additions)?;
                stations.push(Station { is_catching_up: true, is_in_doubt: true, ..Station::default() });
            }
            // It does not learn of that, and goes on vouching.
            Step::Revoke(station) => {
                spend(&mut left.revocations)?;
                stations[station].is_revoked = true;
            }
        }
        Some(())
    }

    fn hand(&self, world: &mut World, awaited: u8) -> Option<()> {
        spend(&mut world.left.messages)?;
        let source = world.source;
        let index = if self.has(Flaw::HandBeforeCommit) { source.logged } else { source.committed };
        let message = Message {
            term: source.term,
            index,
            awaited,
            is_kept_by_source: !self.has(Flaw::ForgetWhatIsHanded),
            shows_close: source.is_closed && index == source.logged,
            follows_refusal: source.is_refused,
            follows_takeover: world.taken_at.is_some_and(|end| index > end),
        };
        let may_await = |station: usize| {
            (station != ADDED || source.relies_on_added || self.has(Flaw::AwaitUnlistedStation))
                && !(world.stations[station].is_revoked && source.knows_of_revocation)
        };
        require(index > 0 && message.awaited().all(may_await))?;
        require(awaited != 0 || self.has(Flaw::AwaitNobody))?;
        require(!message.shows_close || self.has(Flaw::HandAClose))?;
        require(!source.is_refused || self.has(Flaw::HandAfterRefusal))?;
        world.handed.insert(message);
        if self.has(Flaw::HandToAnyPeer) {
            world.show(message);
        }
        Some(())
    }

    fn note_early(&self, station: &mut Station, index: u8) -> Option<()> {
        let record = &mut station.memory;
        require(self.has_early_notes && (record.mark.0 == 1 || self.has(Flaw::EarlyNoteRefills)))?;
        require(station.has_heard_source || self.has(Flaw::EarlyNoteAfterStart))?;
        require(!record.shuts_out() || self.has(Flaw::EarlyNoteWhenShutOut))?;
        record.raise_mark((1, index));
        record.is_relied_on |= self.has(Flaw::EarlyNoteRefills);
        Some(())
    }

    fn is_in_doubt(&self, station: &Station) -> bool {
        station.is_in_doubt && !self.has(Flaw::IgnoreDoubt)
    }

    /// What the station may vouch for at this moment.
    fn vouch(&self, station: &Station) -> Option<Rank> {
        let record = if self.has(Flaw::VouchBeforeSync) { station.memory } else { station.disk };
        require(!self.is_in_doubt(station) && record.mark.0 == record.generation && record.generation > 0)?;
        require(record.is_relied_on || self.has(Flaw::VouchWhenNotReliedOn))?;
        Some(record.mark)
    }

    pub(super) fn send_vouches(&self, world: &mut World) {
        for station in &mut world.stations {
            if let Some((generation, index)) = self.vouch(station) {
                let vouched = &mut station.vouched[usize::from(generation) - 1];
                *vouched = Some(index).max(*vouched);
            }
        }
    }

    fn has_vouched(&self, world: &World, number: usize, index: u8) -> bool {
        let station = &world.stations[number];
        let takes_later = self.has(Flaw::VouchAcrossGenerations);
        if number == self.holder {
            self.vouch(station).is_some_and(|rank| rank >= (1, index) && (rank.0 == 1 || takes_later))
        } else {
            station.vouched[0] >= Some(index) || (takes_later && station.vouched[1].is_some())
        }
    }

    fn release(&self, world: &mut World, message: Message) -> Option<()> {
        let holder = *world.stations.get(self.holder)?;
        require(!self.is_in_doubt(&holder))?;
        require(!holder.memory.shuts_out() || self.has(Flaw::ReleaseWhenShutOut))?;
        require(message.term >= holder.last_term_released || self.has(Flaw::ReleaseOlderTerms))?;
        let has_vouched = |station: usize| self.has_vouched(world, station, message.index);
        let is_dropped = |station: usize| self.has(Flaw::ShrinkAwaited) && world.stations[station].is_revoked;
        require(if self.has(Flaw::ReleaseOnOneVouch) {
            message.awaited().any(has_vouched)
        } else if self.has(Flaw::CountVouches) {
            (0..world.stations.len()).filter(|&it| has_vouched(it)).count() >= message.awaited().count()
        } else {
            message.awaited().all(|it| has_vouched(it) || is_dropped(it))
        })?;
        world.show(message);
        world.expect(TERMS_RISE, message.term >= holder.last_term_released);
        // A station that no recovery has asked cannot know. To its client, that is a message which was long on its way.
        let was_asked = self.holder != ADDED && !holder.is_revoked;
        world.expect(LOST_STAYS_LOST, !(world.is_recovered && was_asked) || world.has_site_forgotten());
        world.stations[self.holder].last_term_released = message.term;
        Some(())
    }
}

impl Source {
    fn begin_term(&mut self, end: u8) {
        let is_closed = self.is_closed && end == self.logged;
        let Self { offered, knows_of_revocation, .. } = *self;
        let term = self.term + 1;
        *self = Self {
            term,
            logged: end,
            committed: end,
            offered,
            is_closed,
            knows_of_revocation,
            ..Self::default()
        };
    }
}

impl Station {
    fn note(&mut self, index: u8) -> Option<&mut Record> {
        require(!self.is_catching_up && !self.memory.shuts_out())?;
        self.has_heard_source = true;
        self.memory.raise_mark((1, index));
        Some(&mut self.memory)
    }

    fn sync(&mut self) {
        self.disk = self.memory;
        self.ever_closed |= self.disk.is_closed;
        if let (1, index) = self.disk.mark {
            self.ever_synced = self.ever_synced.max(index);
        }
    }

    fn write(&mut self, change: impl FnOnce(&mut Record)) {
        change(&mut self.memory);
        self.sync();
    }
}

impl World {
    fn show(&mut self, message: Message) {
        let awaited: Vec<_> = message.awaited().map(|it| self.stations[it]).collect();
        let is_synced = !awaited.is_empty() && awaited.iter().all(|it| it.ever_synced >= message.index);
        self.expect(SHOWN_IS_COMMITTED, message.index <= self.source.committed);
        self.expect(SHOWN_IS_SYNCED, is_synced);
        self.expect(CLOSE_IS_RECORDED, !message.shows_close || awaited.iter().all(|it| it.ever_closed));
        self.expect(REFUSAL_STOPS, !message.follows_refusal);
        // A revoked station is told of no takeover, and a source that has not heard of that can rely on it alone.
        let is_excused = self.has_site_forgotten() || awaited.iter().all(|it| it.is_revoked);
        self.expect(ONE_COPY_RUNS, !message.follows_takeover || is_excused);
        self.shown.insert(message);
    }

    /// [`crate::replicas`] has the conditions under which a source may do this.
    fn refill(&mut self, number: usize) -> Option<()> {
        let (has_revoked, has_added) =
            (self.stations.iter().any(|it| it.is_revoked), self.stations.len() > ADDED);
        let are_all_whole = self.unrevoked().all(|it| it.memory.is_relied_on);
        let station = &mut self.stations[number];
        require(
            station.unmounted.is_none() && !station.is_revoked && (are_all_whole || !station.is_in_doubt),
        )?;
        require(!station.memory.is_relied_on || station.is_in_doubt || has_revoked)?;
        station.is_in_doubt = false;
        let record = station.note(self.source.committed)?;
        record.is_relied_on = true;
        record.lists_added |= has_added;
        record.makes_up_for_revoked |= has_revoked;
        self.source.knows_of_revocation |= has_revoked;
        Some(())
    }

    fn record_takeover(&mut self, number: usize) -> Option<()> {
        let station = &mut self.stations[number];
        require(self.left.takeovers > 0 && station.unmounted.is_none() && !station.is_revoked)?;
        station.write(|record| record.is_taken = true);
        station.has_recorded_takeover = true;
        if self.unrevoked().all(|it| it.has_recorded_takeover) {
            spend(&mut self.left.takeovers)?;
            self.taken_at = Some(self.source.logged);
        }
        Some(())
    }

    fn grant(&mut self, number: usize) -> Option<()> {
        let has_revoked = self.stations.iter().any(|it| it.is_revoked);
        let station = &mut self.stations[number];
        let record = station.memory;
        let is_whole = record.is_relied_on && (record.makes_up_for_revoked || !has_revoked);
        require(self.left.rollbacks > 0 && !station.is_revoked)?;
        require(self.accepts_loss || (is_whole && record.mark.1 == 0))?;
        station.write(|record| record.generation = 2);
        station.has_granted = true;
        Some(())
    }

    /// The second crew's configuration is from before the addition.
    fn confirm(&mut self) -> Option<()> {
        let knows_added = self.stations[..ADDED].iter().any(|it| it.disk.lists_added && !it.is_revoked);
        let asked = &self.stations[..if knows_added { self.stations.len() } else { ADDED }];
        require(asked.iter().all(|it| it.has_granted || it.is_revoked))?;
        // A grant from before the revocation says nothing of what the revoked station has noted.
        let has_revoked = asked.iter().any(|it| it.is_revoked);
        require(self.accepts_loss || !has_revoked || asked.iter().any(|it| it.disk.makes_up_for_revoked))?;
        spend(&mut self.left.rollbacks)?;
        self.is_recovered = true;
        Some(())
    }

    fn restart(&mut self, number: usize, disk: Disk) -> Option<()> {
        let (station, left) = (self.stations[number], &mut self.left);
        let own = station.unmounted.unwrap_or(station.disk);
        let (record, unmounted, allowance) = match disk {
            Disk::Current => (own, None, &mut left.restarts),
            Disk::Old if number != ADDED => (Record::FOUNDING, None, &mut left.old_disks),
            Disk::Old | Disk::Empty => (Record::default(), None, &mut left.empty_disks),
            Disk::Unmounted => (Record::default(), Some(own), &mut left.unmounted_disks),
        };
        spend(allowance)?;
        self.stations[number] = Station {
            memory: record,
            disk: record,
            unmounted,
            is_catching_up: true,
            is_in_doubt: true,
            has_heard_source: false,
            has_granted: false,
            has_recorded_takeover: false,
            last_term_released: 0,
            was_put_back: station.was_put_back || disk == Disk::Old,
            ..station
        };
        Some(())
    }

    fn catch_up(&mut self, number: usize) -> Option<()> {
        let own = self.stations[number];
        require(own.is_catching_up && self.unrevoked().all(|it| it.unmounted.is_none() || *it == own))?;
        let is_in_doubt = self.unrevoked().all(|it| it.is_in_doubt);
        let others: Vec<_> = self.unrevoked().map(|it| it.memory).collect();
        let station = &mut self.stations[number];
        (station.is_catching_up, station.is_in_doubt) = (false, is_in_doubt);
        station.write(|record| {
            for other in others {
                if other.is_relied_on && other.mark.0 == 1 && !record.shuts_out() {
                    record.raise_mark(other.mark);
                }
                record.generation = record.generation.max(other.generation);
                record.is_closed |= other.is_closed;
                record.is_taken |= other.is_taken;
            }
        });
        Some(())
    }
}
