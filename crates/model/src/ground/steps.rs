//! What each step of the ground model does. One that is not enabled yields `None`.

use super::log::{Entry, Log};
use super::world::{Crew, Disk, Phase, Record, World, hosts};
use super::{Flaw, GroundModel, Step};
use crate::{require, spend};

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
                world.stations[station].is_unbroken |= self.has(Flaw::TrustLateNotes);
                self.note(world, station, log)
            }
            Step::ShowUnnoted(group) => {
                require(self.has(Flaw::NoStation) || self.has(Flaw::NoteAfterwards))?;
                self.releasable(&world.crews[group]).map(|log| show(world, log))
            }
            Step::AddStation(group) => self.add_station(world, group),
            Step::Stop(group) => require(std::mem::take(&mut world.crews[group]).phase != Phase::Stopped),
            Step::Reform { host, generation, silent } => self.reform(world, host, generation, silent),
            Step::ReformWithGrants(group) => {
                require(world.crews[group].phase == Phase::Asking)?;
                world.crews[group].grants[0] |= world.is_first_revoked;
                require(self.has_grants(&world.crews[group]) || self.has(Flaw::CopyBeforeAsking))?;
                begin_generation(world, group);
                Some(())
            }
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
            Step::PutBack(host) => {
                spend(&mut world.left.bad_disks)?;
                spoil(world, host, world.backups[host])
            }
            Step::LoseDisk(host) => {
                spend(&mut world.left.lost_disks)?;
                spoil(world, host, Disk::default())
            }
            Step::Shorten { host, length } => {
                spend(&mut world.left.bad_disks)?;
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
                world.has_forgotten_since |= world.has_done_without_voters;
                world.stations[1].is_unbroken &= self.has(Flaw::IgnoreRevocations);
                spend(&mut world.left.revocations)
            }
            Step::HearOfRevocation => {
                world.has_heard_of_revocation = true;
                require(world.is_first_revoked && self.may_lack_voters())
            }
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Otherwise no rule reads whether a record is unbroken, and keeping track would only add states.
    fn may_lack_voters(&self) -> bool {
        let bounds = self.bounds;
        bounds.bad_disks + bounds.lost_disks >= 2 || bounds.silent_voters > 0 || self.gives_up_hosts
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
        require(station == 1 || !world.has_heard_of_revocation)?;
        let log = self.releasable(crew)?;
        if is_late {
            require(world.late.replace((station, log)).is_none())?;
            return spend(&mut world.left.late_notes);
        }
        world.stations[station].is_unbroken |=
            self.may_lack_voters() && world.is_first_revoked == world.has_heard_of_revocation;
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
        require(matches!(crew.phase, Phase::Unconfirmed | Phase::Serving))?;
        require(world.crews[next].phase == Phase::Stopped)?;
        let joins = |host: usize| world.disks[host].log.rank() <= crew.log.rank();
        require(hosts(next).all(joins) || self.has(Flaw::JoinAnyCrew))?;
        world.crews[next] = crew;
        append(world, next, Entry::Move, 3);
        for host in hosts(group).take(if leaves_a_log { 2 } else { 3 }) {
            world.disks[host] = Disk { log: world.crews[next].log, is_tombstone: true };
        }
        Some(())
    }

    /// The best log of those that answer is used. Unless all three answer and two have logs, the stations are asked first.
    fn reform(&self, world: &mut World, host: usize, generation: u8, silent: Option<usize>) -> Option<()> {
        let (group, Disk { log, is_tombstone }) = (host / 3, world.disks[host]);
        spend(&mut world.left.recoveries)?;
        require(
            (world.drawn >> generation & 1 == 0 || self.repeats_generations) && generation > log.end().0,
        )?;
        require(!log.is_empty() && !is_tombstone && log.group() == group)?;
        let disks = || hosts(group).filter(|&it| Some(it) != silent).map(|it| world.disks[it]);
        let is_best = disks().all(|disk| (disk.log.rank(), disk.log.end()) <= (log.rank(), log.end()));
        let has_two =
            is_best && disks().filter(|disk| !disk.log.is_empty() && !disk.is_tombstone).count() >= 2;
        let takes_any = self.gives_up_hosts || self.has(Flaw::TrustTheMarkAlone);
        require(has_two || (silent.is_none() && (is_best || takes_any)))?;
        silent.map_or(Some(()), |_| spend(&mut world.left.silent_voters))?;
        world.drawn |= 1 << generation;
        let knows_second_station = self.lists_second_station();
        world.crews[group] =
            Crew { phase: Phase::Asking, generation, log, knows_second_station, ..Crew::default() };
        if has_two && silent.is_none() {
            begin_generation(world, group);
        }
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
        require(matches!(crew.phase, Phase::Asking | Phase::Unconfirmed) && !crew.grants[station])?;
        require(self.may_grant(&before.record, &crew) && (station == 1 || !world.is_first_revoked))?;
        if crew.phase == Phase::Asking {
            let is_excused = station == 1 && self.has(Flaw::TrustOneUnbrokenStation);
            require(before.is_unbroken || is_excused || self.has(Flaw::TrustTheMarkAlone))?;
            world.has_done_without_voters = true;
        }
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
            ..crew
        };
        append(world, group, Entry::Confirmed(crew.generation), reach);
        Some(())
    }
}

fn begin_generation(world: &mut World, group: usize) {
    world.crews[group].phase = Phase::Unconfirmed;
    append(world, group, Entry::Recovery(world.crews[group].generation), 3);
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
    require(std::mem::replace(&mut world.disks[host], disk) != disk)
}

fn restart(world: &mut World, station: usize, record: Record) {
    world.has_forgotten_since |= world.has_done_without_voters && world.stations[station].record != record;
    (world.stations[station].record, world.stations[station].synced) = (record, record);
    world.stations[station].is_unbroken = false;
}
