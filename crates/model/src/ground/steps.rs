//! What each step of the ground model does. One that is not enabled yields `None`.

use std::ops::Range;

use super::log::{Entry, Log};
use super::world::{Crew, Disk, Phase, Record, World};
use super::{Flaw, GroundModel, Step};
use crate::{require, spend};

fn hosts(group: usize) -> Range<usize> {
    3 * group..3 * group + 3
}

impl GroundModel {
    pub(super) fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Turn { group, reach } => {
                spend(&mut world.left.turns)?;
                run(world, group, Entry::Turn(world.left.turns), reach)
            }
            Step::Close { group, reach } => {
                spend(&mut world.left.closes)?;
                run(world, group, Entry::Close, reach)
            }
            Step::Move { group, leaves_a_log } => self.move_on(world, group, leaves_a_log),
            Step::Note { group, station, is_late } => self.send_note(world, group, station, is_late),
            Step::DeliverLateNote => {
                let (station, log) = world.late.take()?;
                world.stations[station].has_heard |= self.has(Flaw::TrustStationsThatHaveHeard);
                self.note(world, station, log)
            }
            Step::ShowUnnoted(group) => {
                require(self.has(Flaw::NoStation) || self.has(Flaw::NoteAfterwards))?;
                self.releasable(&world.crews[group]).map(|log| show(world, log))
            }
            Step::AddStation(group) => self.add_station(world, group),
            Step::Stop(group) => require(std::mem::take(&mut world.crews[group]).phase != Phase::Stopped),
            Step::Reform { host, generation } => self.reform(world, host, generation),
            Step::AcceptLoss(group) => {
                require(world.crews[group].phase == Phase::Unconfirmed)?;
                world.crews[group].accepts_loss = true;
                spend(&mut world.left.accepted_losses)
            }
            Step::Grant { group, station } => self.grant(world, group, station),
            Step::Confirm { group, reach } => self.confirm(world, group, reach),
            Step::BackUp => {
                world.backups = world.disks;
                if self.bounds.old_stations > 0 {
                    world.stations.iter_mut().for_each(|station| station.backup = station.record);
                }
                spend(&mut world.left.backups)
            }
            Step::PutBack(host) => spoil(world, host, world.backups[host]),
            Step::Shorten { host, length } => {
                spoil(world, host, Disk { log: world.disks[host].log.prefix(length), is_tombstone: false })
            }
            Step::SyncStation(station) => {
                self.write(world, station, true, |_| {});
                Some(())
            }
            Step::CutStationPower(station) => {
                restart(world, station, world.stations[station].synced);
                spend(&mut world.left.station_power_cuts)
            }
            Step::PutStationBack(station) => {
                restart(world, station, world.stations[station].backup);
                spend(&mut world.left.old_stations)
            }
            Step::EmptyStation(station) => {
                restart(world, station, Record::default());
                spend(&mut world.left.empty_stations)
            }
            Step::RevokeStation => {
                world.is_first_revoked = true;
                spend(&mut world.left.revocations)
            }
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn trusts_stations(&self) -> bool {
        self.has(Flaw::TrustStationsThatHaveHeard) || self.has(Flaw::TrustStationsThatHaveHeardAfresh)
    }

    pub(super) fn admits(&self, record: &Record, generation: u8) -> bool {
        generation >= record.granted || self.has(Flaw::NoteAnyGeneration)
    }

    /// Once no power cut is left, a write is as good as a sync.
    fn write(&self, world: &mut World, station: usize, syncs: bool, change: impl Fn(&mut Record)) {
        let station = &mut world.stations[station];
        change(&mut station.record);
        change(&mut station.ideal);
        if syncs || world.left.station_power_cuts == 0 {
            station.synced = station.record;
        }
    }

    /// The committed log, once that has the confirmation.
    fn releasable(&self, crew: &Crew) -> Option<Log> {
        let log =
            if self.has(Flaw::NoteUncommitted) { crew.log } else { crew.log.prefix(crew.committed.into()) };
        (crew.phase == Phase::Serving && log.rank().0 == crew.generation).then_some(log)
    }

    fn send_note(&self, world: &mut World, group: usize, station: usize, is_late: bool) -> Option<()> {
        let crew = &world.crews[group];
        require(!self.has(Flaw::NoStation) && (station == 0 || crew.knows_second_station))?;
        let log = self.releasable(crew)?;
        if is_late {
            require(world.late.replace((station, log)).is_none())?;
            return spend(&mut world.left.late_notes);
        }
        world.stations[station].has_heard |= self.trusts_stations();
        self.note(world, station, log)
    }

    fn note(&self, world: &mut World, station: usize, log: Log) -> Option<()> {
        let (rank, is_closed, before) = (log.rank(), log.contains(&Entry::Close), world.stations[station]);
        require(self.admits(&before.record, rank.0))?;
        world.was_misled |= !self.admits(&before.ideal, rank.0);
        self.write(world, station, self.syncs_marks || is_closed || before.record.mark.is_none(), |record| {
            record.granted = record.granted.max(rank.0);
            record.mark = record.mark.max(Some(rank));
            record.is_closed |= is_closed;
        });
        show(world, log);
        Some(())
    }

    fn add_station(&self, world: &mut World, group: usize) -> Option<()> {
        let (crew, first) = (world.crews[group], world.stations[0]);
        require(self.has_second_station && crew.phase == Phase::Serving && !crew.knows_second_station)?;
        if !self.has(Flaw::AddStationSilently) {
            require(self.admits(&first.record, crew.generation))?;
            world.was_misled |= !self.admits(&first.ideal, crew.generation);
            self.write(world, 0, true, |record| record.knows_second_station = true);
        }
        world.crews[group].knows_second_station = true;
        Some(())
    }

    fn move_on(&self, world: &mut World, group: usize, leaves_a_log: bool) -> Option<()> {
        spend(&mut world.left.moves)?;
        let (crew, next) = (std::mem::take(&mut world.crews[group]), 1 - group);
        require(crew.phase != Phase::Stopped && world.crews[next].phase == Phase::Stopped)?;
        let joins = |host: usize| world.disks[host].log.rank() <= crew.log.rank();
        require(hosts(next).all(joins) || self.has(Flaw::JoinAnyCrew))?;
        world.crews[next] = crew;
        append(world, next, Entry::Move, 3);
        for host in hosts(group).take(if leaves_a_log { 2 } else { 3 }) {
            world.disks[host] = Disk { log: world.crews[next].log, is_tombstone: true };
        }
        Some(())
    }

    /// Every host of the crew answers, two must have logs, and the best of those is used.
    fn reform(&self, world: &mut World, host: usize, generation: u8) -> Option<()> {
        let (group, Disk { log, is_tombstone }) = (host / 3, world.disks[host]);
        spend(&mut world.left.recoveries)?;
        require(
            (world.drawn >> generation & 1 == 0 || self.repeats_generations) && generation > log.end().0,
        )?;
        require(!log.is_empty() && !is_tombstone && log.group() == group)?;
        let disks = &world.disks[hosts(group)];
        let rests_on_one_log = disks.iter().filter(|disk| !disk.log.is_empty() && !disk.is_tombstone).count()
            < 2
            || disks.iter().any(|disk| (disk.log.rank(), disk.log.end()) > (log.rank(), log.end()));
        require(!rests_on_one_log || self.has(Flaw::TrustTheMarkAlone) || self.trusts_stations())?;
        world.drawn |= 1 << generation;
        let knows_second_station = self.lists_second_station();
        world.crews[group] = Crew {
            phase: Phase::Unconfirmed,
            generation,
            log,
            knows_second_station,
            rests_on_one_log,
            ..Crew::default()
        };
        append(world, group, Entry::Recovery(generation), 3);
        Some(())
    }

    fn may_grant(&self, record: &Record, crew: &Crew) -> bool {
        let rank = if self.has(Flaw::RankByEnd) { crew.log.end() } else { crew.log.rank() };
        let is_waived = crew.accepts_loss && (!record.is_closed || self.has(Flaw::GiveUpAClose));
        let is_repeated = crew.generation == record.granted && self.has(Flaw::GrantTwice);
        (crew.generation > record.granted || is_repeated) && (Some(rank) >= record.mark || is_waived)
    }

    fn grant(&self, world: &mut World, group: usize, station: usize) -> Option<()> {
        let (mut crew, before) = (world.crews[group], world.stations[station]);
        require(!self.has(Flaw::NoStation) && (station == 0 || crew.knows_second_station))?;
        require(crew.phase == Phase::Unconfirmed && !crew.grants[station])?;
        require(self.may_grant(&before.record, &crew) && (station == 1 || !world.is_first_revoked))?;
        require(!crew.rests_on_one_log || before.has_heard || self.has(Flaw::TrustTheMarkAlone))?;
        self.write(world, station, !self.has(Flaw::GrantUnsynced), |record| {
            record.granted = record.granted.max(crew.generation);
        });
        crew.grants[station] = true;
        crew.met_a_mark |= before.record.mark.is_some();
        crew.knows_second_station |= before.record.knows_second_station;
        world.was_misled |= !self.may_grant(&before.ideal, &crew)
            || (before.ideal.knows_second_station && !crew.knows_second_station);
        world.crews[group] = crew;

        // An operator can give up turns, but not a close.
        if crew.accepts_loss && self.has_grants(&crew) && !world.shown.contains(&Entry::Close) {
            let kept = world.shown.iter().zip(crew.log.visible().iter()).take_while(|(a, b)| a == b).count();
            world.shown = world.shown.prefix(kept);
        }
        Some(())
    }

    fn has_grants(&self, crew: &Crew) -> bool {
        let [first, second] = crew.grants;
        if self.has(Flaw::AskOneStation) {
            first || second
        } else {
            first && (second || !crew.knows_second_station)
        }
    }

    fn confirm(&self, world: &mut World, group: usize, reach: usize) -> Option<()> {
        let mut crew = world.crews[group];
        crew.grants[0] |= world.is_first_revoked;
        require(crew.phase == Phase::Unconfirmed && (crew.met_a_mark || self.is_vouched_for))?;
        if self.has(Flaw::NoStation) {
            let is_ahead = |host: usize| world.disks[host].log.rank() > crew.log.rank();
            require((self.has_old_book && group == 0) || !hosts(1 - group).any(is_ahead))?;
        } else {
            require(self.has_grants(&crew))?;
        }
        world.crews[group] = Crew {
            phase: Phase::Serving,
            grants: [false; 2],
            met_a_mark: false,
            accepts_loss: false,
            rests_on_one_log: false,
            ..crew
        };
        append(world, group, Entry::Confirmed(crew.generation), reach);
        Some(())
    }
}

fn run(world: &mut World, group: usize, entry: Entry, reach: usize) -> Option<()> {
    let crew = &world.crews[group];
    require(crew.phase == Phase::Serving && !crew.log.contains(&Entry::Close))?;
    append(world, group, entry, reach);
    Some(())
}

fn append(world: &mut World, group: usize, entry: Entry, reach: usize) {
    let had_a_copy = world.has_a_copy();
    let crew = &mut world.crews[group];
    crew.log.push(entry);
    if reach >= 2 {
        crew.committed = crew.log.end().1;
    }
    world.disks[hosts(group)][..reach].fill(Disk { log: crew.log, is_tombstone: false });
    world.deleted_last_copy |= had_a_copy && !world.has_a_copy();
}

fn show(world: &mut World, log: Log) {
    if world.holds_all_shown(&log) {
        world.shown = log.visible();
    } else {
        world.has_forked |= !world.shown.starts_with(&log.visible());
    }
}

/// The model leaves out the repair of a running crew, which `crate::crew` checks.
fn spoil(world: &mut World, host: usize, disk: Disk) -> Option<()> {
    let mark = world.stations.iter().map(|station| station.ideal.mark).max()?;
    if world.disks[hosts(host / 3)].iter().any(|it| !it.is_tombstone && Some(it.log.rank()) >= mark) {
        world.bad_disks_of_the_crew = (world.bad_disks_of_the_crew + 1).min(2);
    }
    require(std::mem::replace(&mut world.disks[host], disk) != disk)?;
    spend(&mut world.left.bad_disks)
}

fn restart(world: &mut World, station: usize, record: Record) {
    (world.stations[station].record, world.stations[station].synced) = (record, record);
    world.stations[station].has_heard = false;
}
