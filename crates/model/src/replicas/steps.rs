//! What each step does. The comments name the code in `crates/protocol` that has the same rule.

use super::world::*;
use super::{Bounds, Flaw, Step};
use crate::{require, spend};

impl World {
    pub(super) fn after(mut self, flaw: Option<Flaw>, step: Step) -> Option<Self> {
        require(self.undone == 0)?;
        let known = self.stations.map(|it| it.disk.configuration.revoked);
        match step {
            Step::Turn { crew } => {
                self.serving(crew)?;
                spend(&mut self.left.turns)?;
                self.crews[crew].log.turns |= 1 << self.left.turns;
                self.crews[crew].log.index += 1;
            }
            Step::Show { crew } => self.show(flaw, crew, FOUNDERS | ADDED)?,
            Step::ShowThrough { crew, station } => {
                require(flaw == Some(Flaw::OneStationNotes))?;
                self.show(flaw, crew, 1 << station)?;
            }
            Step::Note { crew, station } => {
                self.meet(crew, station)?;
                self.note(flaw, self.serving(crew)?, station)?;
            }
            Step::DelayRefill(station) => {
                spend(&mut self.left.late_refills)?;
                self.late_refill = Some((station, self.crews[0]));
            }
            Step::DeliverRefill => {
                let (station, crew) =
                    self.late_refill.take().filter(|&(station, _)| self.answers(station))?;
                self.note(flaw, crew, station)?;
            }
            Step::BackUpCrew => {
                spend(&mut self.left.rollbacks)?;
                self.backup = Some(self.crews[0]);
            }
            Step::StartFromBackup => self.crews[1] = Crew { phase: Phase::Recovering, ..self.backup.take()? },
            Step::Grant { crew, station } => self.grant(crew, station)?,
            Step::Confirm { crew } => self.confirm(flaw, crew)?,
            Step::CloseAt(station) => {
                if self.closed_at.is_none() {
                    spend(&mut self.left.forced_closes)?;
                }
                require(self.answers(station) && !self.stations[station].disk.is_uninitialized)?;
                self.stations[station].disk.is_closed = true;
                *self.closed_at.get_or_insert(0) |= 1 << station;
            }
            Step::ReportClose => {
                require(self.configuration.listed() & !self.closed_at.take()? == 0)?;
                self.take_effect(CLOSE, self.configuration.listed());
            }
            Step::Copy { station, from } => self.copy(flaw, station, from)?,
            Step::Revoke(station) => self.revoke(station)?,
            Step::Add => {
                spend(&mut self.left.additions)?;
                (self.configuration.added, self.stations[2].copied) = (ADDED, ADDED);
                (self.stations[2].disk.is_first, self.stations[2].is_in_doubt) = (true, true);
                self.publish();
            }
            Step::FallSilent(0 | 2) | Step::BackUp(1 | 2) if self.left.has_fixed_victims => return None,
            Step::FallSilent(station) => {
                require(self.answers(station)).and(spend(&mut self.left.silences))?;
                self.stations[station].is_silent = true;
            }
            Step::AnswerAgain(station) => self.stations[station].is_silent = false,
            Step::CutPower(station) => {
                spend(&mut self.left.power_cuts)?;
                let disk = self.stations[station].disk;
                let mark = if flaw == Some(Flaw::ShowBeforeSync) { Log::default() } else { disk.mark };
                self.restart(flaw, station, Disk { mark, ..disk })?;
            }
            Step::BackUp(station) => {
                require(self.answers(station)).and(spend(&mut self.left.old_disks))?;
                self.stations[station].backup = Some(self.stations[station].disk);
            }
            Step::PutBack(station) => {
                let old = self.stations[station].backup.take()?;
                self.stations[station].witnessed &= old.evidence();
                self.restart(flaw, station, old)?;
            }
            Step::Empty(station) => {
                spend(&mut self.left.empty_disks)?;
                self.stations[station].unmounted = None;
                self.restart(flaw, station, Disk::default())?;
            }
            Step::Unmount(station) => {
                require(self.stations[station].unmounted.is_none())
                    .and(spend(&mut self.left.unmounted_disks))?;
                self.stations[station].unmounted = Some(self.stations[station].disk);
                self.restart(flaw, station, Disk { is_uninitialized: true, ..Disk::default() })?;
            }
            Step::Mount(station) => {
                let disk = self.stations[station].unmounted.take()?;
                self.restart(flaw, station, disk)?;
            }
        }
        // `Site::follow_list`.
        for (number, station) in self.stations.iter_mut().enumerate() {
            if station.disk.configuration.revoked & !(known[number] | station.copied) != 0 {
                station.copied &= 1 << number;
            }
            // `Station::has_facts_of`.
            if !station.is_in_doubt {
                station.has_facts_of = 0;
            }
        }
        Some(self)
    }

    pub(super) fn reopens_after_a_power_cut(mut self, flaw: Option<Flaw>) -> bool {
        (self.crews[0].phase, self.left.power_cuts) = (Phase::Recovering, 2);
        let restarts = members(FOUNDERS).flat_map(|it| [Step::CutPower(it), Step::AnswerAgain(it)]);
        let grants = members(FOUNDERS).flat_map(|station| {
            [Step::Copy { station, from: 1 - station }, Step::Grant { crew: 0, station }]
        });
        let mut steps = restarts.chain(grants).chain([Step::Confirm { crew: 0 }, Step::Show { crew: 0 }]);
        steps.try_fold(self, |world, step| world.after(flaw, step)).is_some()
    }

    pub(super) fn serves_after_restarts_and(mut self, flaw: Option<Flaw>, loss: Step) -> bool {
        self.left = Bounds { power_cuts: 2, silences: 1, empty_disks: 1, revocations: 1, ..self.left };
        let restarts = members(FOUNDERS).flat_map(|it| [Step::CutPower(it), Step::AnswerAgain(it)]);
        let copies = members(FOUNDERS).map(|station| Step::Copy { station, from: 1 - station });
        let mut steps = restarts.chain(copies).chain([loss, Step::Show { crew: 0 }]);
        steps.try_fold(self, |world, step| world.after(flaw, step)).is_some()
    }

    fn serving(&self, crew: usize) -> Option<Crew> {
        Some(self.crews[crew]).filter(|it| it.phase == Phase::Serving)
    }

    /// A revoked station never runs again.
    fn answers(&self, station: usize) -> bool {
        has(self.configuration.listed(), station) && !self.stations[station].is_silent
    }

    /// They learn each other's configurations.
    fn meet(&mut self, crew: usize, station: usize) -> Option<()> {
        require(self.answers(station))?;
        let both = self.crews[crew].configuration.merged(self.stations[station].disk.configuration);
        (self.crews[crew].configuration, self.stations[station].disk.configuration) = (both, both);
        Some(())
    }

    fn publish(&mut self) {
        for station in self.stations.iter_mut().filter(|it| !it.is_silent) {
            station.disk.configuration = self.configuration;
        }
    }

    fn act_in_configuration_of(&mut self, crew: usize) {
        self.is_addition_forgotten |=
            self.stations[2].witnessed != 0 && self.crews[crew].configuration.added == 0;
    }

    fn take_effect(&mut self, evidence: u8, witnesses: u8) {
        members(witnesses).for_each(|it| self.stations[it].witnessed |= evidence & !self.shown);
        self.shown |= evidence;
    }

    /// `Station::on_host` and `StationRecord::apply`. Returns whether the note counts, or `None` for a refusal.
    fn note(
        &mut self,
        flaw: Option<Flaw>,
        Crew { log, configuration, .. }: Crew,
        number: usize,
    ) -> Option<bool> {
        let founders = FOUNDERS & configuration.listed();
        let is_listed = has(FOUNDERS | self.on_disks(founders, |it| it.stations), number) || founders == 0;
        let knows_facts = flaw == Some(Flaw::RefillInDoubt)
            || members(configuration.listed()).any(|it| self.answers(it) && !self.stations[it].is_in_doubt)
            || self.have_all_facts(flaw, configuration);
        let Station { disk, copied, is_in_doubt, .. } = &mut self.stations[number];
        let lacks_mark = log.generation > disk.generation && disk.mark.turns & !log.turns != 0;
        require(!disk.is_closed && disk.generation <= log.generation && !lacks_mark)?;
        let is_current = configuration.merged(disk.configuration).listed() & !*copied == 0;
        if !is_current && flaw != Some(Flaw::NoteBeforeCatchingUp) {
            return Some(false);
        }
        (disk.mark, disk.generation) = (disk.mark.max(log), log.generation);
        let takes_refill = !disk.is_uninitialized || flaw == Some(Flaw::RefillWithoutInit);
        if knows_facts && (disk.stations != 0 || (takes_refill && is_listed)) {
            *is_in_doubt = false;
            disk.revoked |= configuration.revoked;
            disk.stations = (disk.stations | configuration.listed()) & !configuration.revoked;
        }
        Some(disk.stations != 0 && !*is_in_doubt)
    }

    /// `Stations::count_notes`.
    fn show(&mut self, flaw: Option<Flaw>, crew: usize, asked: u8) -> Option<()> {
        let mut witnesses = 0;
        for station in 0..3 {
            let unasked = self.stations[station];
            if self.meet(crew, station).is_some() && self.note(flaw, self.serving(crew)?, station)? {
                witnesses |= 1 << station;
            }
            if !has(asked, station) {
                self.stations[station] = unasked;
            }
        }
        require(witnesses & asked != 0)?;
        self.act_in_configuration_of(crew);
        let turns = self.crews[crew].log.turns;
        let lost = self.shown & !(CLOSE | GRANT | turns);
        self.undone = lost | if turns & !self.shown != 0 { self.shown & CLOSE } else { 0 };
        self.take_effect(turns, witnesses);
        Some(())
    }

    /// `Stations::await_grants`.
    fn grant(&mut self, crew: usize, station: usize) -> Option<()> {
        require(self.crews[crew].phase == Phase::Recovering).and_then(|()| self.meet(crew, station))?;
        let disk = &mut self.stations[station].disk;
        require(!disk.is_closed && disk.mark <= self.crews[crew].log)?;
        disk.generation = RECOVERY;
        self.granted |= 1 << station;
        Some(())
    }

    /// `Stations::await_checks` and `Stations::marks`.
    fn confirm(&mut self, flaw: Option<Flaw>, crew: usize) -> Option<()> {
        require(self.crews[crew].phase == Phase::Recovering)?;
        let listed = self.crews[crew].configuration.listed();
        require(listed & !self.granted == 0 && members(listed).all(|it| self.answers(it)))?;
        require(!self.has_lost_a_record(flaw, self.crews[crew].configuration, listed, 0))?;
        (self.crews[crew].phase, self.crews[crew].log.generation, self.granted) =
            (Phase::Serving, RECOVERY, 0);
        members(listed).for_each(|it| self.stations[it].is_in_doubt = false);
        self.act_in_configuration_of(crew);
        self.take_effect(GRANT, listed);
        Some(())
    }

    /// `Stations::have_all_facts`.
    fn have_all_facts(&self, flaw: Option<Flaw>, configuration: Configuration) -> bool {
        let asked = members(configuration.listed()).filter(|&it| self.answers(it)).map(|it| 1 << it).sum();
        let copied = members(asked).fold(0, |all, it| all | self.stations[it].has_facts_of);
        configuration.listed() & !(asked | copied) == 0
            && !self.has_lost_a_record(flaw, configuration, asked, copied)
    }

    /// `SiteRecords::is_any_lost_but`.
    fn has_lost_a_record(
        &self,
        flaw: Option<Flaw>,
        configuration: Configuration,
        asked: u8,
        copied: u8,
    ) -> bool {
        let listed = configuration.listed();
        let those = |are: fn(Disk) -> bool| {
            members(asked).filter(|&it| are(self.stations[it].disk)).map(|it| 1 << it).sum::<u8>()
        };
        let (whole, in_records) = (those(|it| it.stations != 0), self.on_disks(asked, |it| it.stations));
        let needed = in_records | ((FOUNDERS | configuration.added) & !those(|it| it.is_first));
        let ignored = match flaw {
            Some(Flaw::EmptyStationAgrees) => listed,
            Some(Flaw::RevokedStationAgrees) => !listed,
            Some(Flaw::UnlistedStationAgrees) => !in_records,
            _ => 0,
        };
        let kept = whole | copied;
        kept == 0 || needed & !kept & !self.on_disks(asked, |it| it.revoked & !it.stations) & !ignored != 0
    }

    /// `Station::on_catch_up` and `StationRecord::merge`.
    fn copy(&mut self, flaw: Option<Flaw>, station: usize, from: usize) -> Option<()> {
        require(station != from && self.answers(station) && self.answers(from))?;
        let other = self.stations[from];
        let Station { disk, copied, has_facts_of, .. } = &mut self.stations[station];
        require(!other.disk.is_uninitialized || disk.is_uninitialized)?;
        let generation = other.disk.mark.generation;
        let takes_mark =
            generation == disk.generation || (generation > disk.generation && disk.stations == 0);
        if other.disk.stations != 0 && takes_mark && !disk.is_closed {
            (disk.mark, disk.generation) = (disk.mark.max(other.disk.mark), generation);
        }
        if other.disk.generation > disk.generation && flaw != Some(Flaw::GrantsAreNotCopied) {
            disk.generation = RECOVERY - 1;
        }
        disk.is_closed |= other.disk.is_closed;
        disk.configuration = disk.configuration.merged(other.disk.configuration);
        *copied |= if flaw == Some(Flaw::CatchUpFromAnyone) { FOUNDERS | ADDED } else { other.copied };
        let stands_in = other.disk.stations != 0 || flaw == Some(Flaw::AnyCopyStandsIn);
        *has_facts_of |= other.has_facts_of | u8::from(stands_in) << from;
        let (configuration, both) = (disk.configuration, 1 << station | 1 << from);
        let ends_doubt =
            flaw == Some(Flaw::StationsEndDoubt) && !self.has_lost_a_record(flaw, configuration, both, 0);
        if ends_doubt || !other.is_in_doubt {
            self.stations[station].is_in_doubt = false;
        }
        Some(())
    }

    /// What no station that answers has copied is given up on the operator's word.
    fn revoke(&mut self, station: usize) -> Option<()> {
        spend(&mut self.left.revocations)?;
        require(has(self.configuration.listed(), station) && self.configuration.listed().count_ones() > 1)?;
        self.configuration.revoked |= 1 << station;
        self.publish();
        let witnessed = std::mem::take(&mut self.stations[station]).witnessed;
        for heir in self
            .stations
            .iter_mut()
            .filter(|it| !it.is_silent && !it.disk.is_uninitialized && has(it.copied, station))
        {
            heir.witnessed |= witnessed & (CLOSE | GRANT);
        }
        self.stations[station].witnessed = witnessed & !(CLOSE | GRANT);
        Some(())
    }

    fn restart(&mut self, flaw: Option<Flaw>, station: usize, disk: Disk) -> Option<()> {
        require(has(self.configuration.listed(), station))?;
        (self.stations[station].disk, self.stations[station].copied) = (disk, 1 << station);
        (self.stations[station].is_in_doubt, self.stations[station].has_facts_of) = (true, 0);
        self.late_refill.take_if(|&mut (to, _)| to == station && flaw != Some(Flaw::RefillNamesNoStart));
        if flaw != Some(Flaw::NoSecondPass) {
            self.closed_at.iter_mut().chain([&mut self.granted]).for_each(|it| *it &= !(1 << station));
        }
        Some(())
    }
}
