//! What each step does. The numbers in the comments are those of the rules in `../README.md`.

use crate::world::*;
use crate::{Bounds, Flaw, Model, Step, require, spend};

impl World {
    pub(crate) fn after(mut self, model: &Model, step: Step) -> Option<Self> {
        match step {
            Step::Run { term } => self.run(model, term)?,
            Step::LogRoster { term, replaces } => self.enrol(model, term, replaces)?,
            Step::Replicate { term, host, index } => self.replicate(term, host, index)?,
            Step::Elect { crew, candidate, voter } => self.elect(model, crew, candidate, voter)?,
            Step::CastFence { term, to, syncs } => self.cast_fence(term, to, syncs)?,
            Step::TakeFence { crew, host } => self.take_fence(model, crew, host)?,
            Step::Recover { log, rolls_back } => self.recover(model, log, rolls_back)?,
            Step::Grant { term, station } => self.grant(term, station)?,
            Step::Append { station, turn } => self.append(model, station, turn)?,
            Step::Note { term, station, index, lags } => self.note(model, term, station, index, lags)?,
            Step::Seal { term, station, most } => self.adopt(model, term, station, most)?,
            Step::StraySeal(station) => {
                spend(&mut self.left.stray_seals)?;
                self.seal(model, station);
            }
            Step::Restart(station) => {
                spend(&mut self.left.restarts)?;
                let Station { mut disk, open, .. } = self.stations[usize::from(station)];
                if model.has(Flaw::HoldsBeforeSync) {
                    disk.tail = 0;
                }
                self.restart(model, station, disk, open);
            }
            Step::BackUp(station) => {
                let station = &mut self.stations[usize::from(station)];
                require(station.backup.is_none()).and(spend(&mut self.left.old_disks))?;
                station.backup = Some((station.disk, station.open.filter(|_| model.has(Flaw::OpenOnDisk))));
            }
            Step::PutBack(station) => {
                let mut others = (0..).zip(&self.stations).filter(|&(number, _)| number != station);
                require(self.left.old_disks_overlap || !others.any(|(_, it)| it.is_old))?;
                let (disk, open) = self.stations[usize::from(station)].backup.take()?;
                self.restart(model, station, disk, open);
                self.stations[usize::from(station)].is_old = true;
            }
            Step::Empty(station) => {
                spend(&mut self.left.empty_disks)?;
                self.restart(model, station, Disk::default(), None);
            }
            Step::Copy(station) => {
                require(model.has(Flaw::CopyAnswersAlone) || model.has(Flaw::CopyReopens))?;
                let other = self.stations[usize::from(1 - station.min(1))];
                let station = &mut self.stations[usize::from(station)];
                require(station.is_old && !station.has_copied)?;
                station.disk.tail |= other.disk.tail;
                station.has_copied = true;
                station.open = other.open.filter(|_| model.has(Flaw::CopyReopens));
            }
        }
        Some(self)
    }

    /// Clears what no later step or property reads, so that fewer states differ.
    pub(crate) fn forget(&mut self, model: &Model) {
        let (Bounds { recoveries, rollbacks, .. }, left) = (model.bounds, self.left);
        for hosts in self.crews.iter_mut() {
            for host in hosts.iter_mut().filter(|_| recoveries == 0) {
                host.disk = Position::default();
                if left.elections == 0 {
                    host.log = Position::default();
                }
            }
            // A crew's hosts are interchangeable.
            hosts.sort();
        }
        for station in self.stations.iter_mut().filter(|_| recoveries + rollbacks == 0) {
            station.disk.mark = Position::default();
        }
        for turn in self.shown.turns() {
            let Position(term, index) = self.turn(turn).origin;
            let Source { held, noted, .. } = self.source_mut(term);
            held.iter_mut().chain(noted).filter(|it| **it <= index).for_each(|it| *it = 0);
        }
    }

    fn leading(&self, term: u8) -> Option<Source> {
        Some(*self.source(term)).filter(|it| it.is_leading)
    }

    fn leader(&mut self, term: u8) -> &mut Host {
        let hosts = &mut self.crews[usize::from(term / TERMS_PER_CREW)];
        hosts.iter_mut().find(|it| it.is_leading && it.term == term).expect("a leading source has a host")
    }

    fn log(&mut self, term: u8, entry: Entry) {
        self.source_mut(term).append(entry);
        self.leader(term).log = self.source(term).end();
    }

    /// Rule 7. Before a confirmation, a turn stands for a logged objection.
    fn run(&mut self, model: &Model, term: u8) -> Option<()> {
        self.leading(term).filter(|it| it.has_adopted).and(spend(&mut self.left.turns))?;
        self.log_turn(model, term, None);
        Some(())
    }

    /// Rule 2.
    fn enrol(&mut self, model: &Model, term: u8, replaces: bool) -> Option<()> {
        let end = self.leading(term).filter(|it| it.has_adopted)?.end();
        let Roster { stations, same_ticket, .. } = self.roster(self.last_turn(end));
        if replaces {
            require(stations == FOUNDERS).and(spend(&mut self.left.replacements))?;
        } else {
            require(same_ticket != stations).and(spend(&mut self.left.rosters))?;
        }
        self.log_turn(model, term, Some(if replaces { REPLACED } else { stations }));
        Some(())
    }

    /// A roster has every station's present ticket, which allows the most.
    fn log_turn(&mut self, model: &Model, term: u8, roster: Option<u8>) {
        let end = self.source(term).end();
        let (origin, previous) = (Position(term, end.index() + 1), self.last_turn(end));
        let roster = roster.map(|stations| Roster { stations, same_start: stations, same_ticket: stations });
        self.turns.push(Turn { origin, previous, roster });
        self.log(term, Entry::of(self.turns.len() as u8 - 1));
        if model.bounds.source_syncs {
            self.leader(term).disk = origin;
        }
    }

    /// The follower syncs. The leader syncs no more than a commit needs, and learns of that commit at once.
    fn replicate(&mut self, term: u8, host: u8, index: u8) -> Option<()> {
        let source = self.leading(term)?;
        let (at, host) = (self.prefix(source.end(), index)?, usize::from(host));
        let mut follower = self.crews[source.crew()][host];
        require(follower.term < term || (follower.term == term && !follower.is_leading))?;
        if !self.holds(follower.log, at) {
            follower.log = at;
        }
        (self.crews[source.crew()][host].log, self.crews[source.crew()][host].disk) =
            (follower.log, follower.log);
        self.move_to(source.crew(), host, term);
        if at.term() == term && index > source.commit {
            self.source_mut(term).commit = index;
            let disk = self.leader(term).disk;
            self.leader(term).disk = if self.holds(disk, at) { disk } else { at };
        }
        Some(())
    }

    fn move_to(&mut self, crew: usize, host: usize, term: u8) {
        let host = &mut self.crews[crew][host];
        let led = std::mem::take(&mut host.is_leading).then_some(host.term);
        host.term = term;
        host.fence.take_if(|&mut (from, _)| from < term || term == 0);
        if let Some(led) = led {
            let source = self.source_mut(led);
            (source.is_leading, source.answered, source.granted) = (false, 0, 0);
        }
    }

    /// Raft appends its empty entry at once.
    fn lead(&mut self, host: usize, term: u8, has_adopted: bool) {
        let crew = usize::from(term / TERMS_PER_CREW);
        self.move_to(crew, host, term);
        let base = self.crews[crew][host].log;
        self.crews[crew][host].is_leading = true;
        let least_commit = base.index() + 1;
        self.sources.push(Source {
            term,
            base,
            is_leading: true,
            has_adopted,
            least_commit,
            ..Source::default()
        });
        self.sources.sort_by_key(|it| it.term);
        self.log(term, Entry::EMPTY);
    }

    fn elect(&mut self, model: &Model, crew: u8, candidate: u8, voter: u8) -> Option<()> {
        let [crew, candidate, voter] = [crew, candidate, voter].map(usize::from);
        let (own, other) = (self.crews[crew][candidate], self.crews[crew][voter]);
        require(own.term != 0 && own.log >= other.log && usize::from(own.log.generation()) == crew)?;
        spend(&mut self.left.elections)?;
        let term = own.term.max(other.term) + 1;
        self.crews[crew][candidate].disk = own.log;
        self.move_to(crew, voter, term);
        self.lead(candidate, term, model.has(Flaw::ElectionSkipsTail) || model.bounds.has_only_marks);
        Some(())
    }

    fn cast_fence(&mut self, term: u8, to: u8, syncs: bool) -> Option<()> {
        let source = self.leading(term)?;
        let hosts = &mut self.crews[source.crew()];
        let own = hosts.iter().position(|it| it.is_leading && it.term == term)?;
        require(own != usize::from(to) && hosts[usize::from(to)].term <= term)?;
        spend(&mut self.left.fences)?;
        hosts[usize::from(to)].fence = Some((term, syncs));
        if syncs {
            hosts[own].disk = source.end();
        }
        self.move_to(source.crew(), own, term + 1);
        Some(())
    }

    /// Rule 11.
    fn take_fence(&mut self, model: &Model, crew: u8, host: u8) -> Option<()> {
        let (term, syncs) = self.crews[usize::from(crew)][usize::from(host)].fence?;
        let (source, next) = (*self.source(term), term + 1);
        let successor = &mut self.crews[usize::from(crew)][usize::from(host)];
        successor.log = source.end();
        if syncs {
            successor.disk = source.end();
        }
        self.lead(usize::from(host), next, source.has_adopted || model.has(Flaw::FenceExcusesAdoption));
        if syncs || model.has(Flaw::UnsyncedFenceCommits) {
            let successor = self.source_mut(next);
            (successor.least_commit, successor.commit) = (source.end().index(), source.end().index());
        }
        Some(())
    }

    /// After a power cut, the best log is at least as good as the second best disk, whatever has happened to one disk.
    /// A rollback starts a crew from any log that there has ever been, and the crew before it may go on running.
    fn recover(&mut self, model: &Model, log: Position, rolls_back: bool) -> Option<()> {
        let term = self.crews.len() as u8 * TERMS_PER_CREW;
        let mut disks = self.disks();
        if rolls_back {
            spend(&mut self.left.rollbacks)?;
            (disks, self.has_rolled_back) = ([log; 3], true);
        } else {
            let least = disks[if model.bounds.hosts_keep_their_disks { 2 } else { 1 }];
            require(log >= least && self.rank(log) >= self.rank(least))?;
            spend(&mut self.left.recoveries)?;
            let crew = self.crews.len() - 1;
            (0..3).for_each(|host| self.move_to(crew, host, 0));
            (self.crews[crew], disks[2]) = (Default::default(), log);
        }
        self.crews.push(disks.map(|disk| Host { term, log: disk, disk, ..Host::default() }));
        self.lead(2, term, model.has(Flaw::RecoverySkipsTail) || model.bounds.has_only_marks);
        Some(())
    }

    /// A grant looks only at the mark. The last one confirms the log.
    fn grant(&mut self, term: u8, station: u8) -> Option<()> {
        let end = self.leading(term).filter(|it| it.has_adopted && !self.is_confirmed(it.end()))?.end();
        let (rank, listed) = (self.rank(end), self.roster(self.last_turn(end)).stations);
        let disk = &mut self.stations[usize::from(station)].disk;
        require(has(listed, station) && disk.is_whole)?;
        require(disk.mark <= rank && disk.generation <= end.generation())?;
        disk.generation = end.generation();
        self.source_mut(term).granted |= 1 << station;
        if self.source(term).granted == listed {
            self.source_mut(term).granted = 0;
            self.log(term, Entry::CONFIRMATION);
        }
        Some(())
    }

    /// Rules 1 and 3. It does not matter who sends the turn, or when.
    fn append(&mut self, model: &Model, station: u8, turn: u8) -> Option<()> {
        let reached = self.stations[usize::from(station)].open?;
        let Turn { origin, previous, roster } = self.turn(turn);
        require(roster.is_none() || model.has(Flaw::RosterGoesToGround))?;
        require(origin > self.turn(reached).origin)?;
        require(previous == reached || model.has(Flaw::AppendOverGap))?;
        self.stations[usize::from(station)].disk.tail |= 1 << turn;
        self.stations[usize::from(station)].open = Some(turn);
        self.hold(model, station, turn);
        Some(())
    }

    /// Rule 4. What a station has once said may be relied on at any later time.
    fn hold(&mut self, model: &Model, station: u8, turn: u8) {
        let Position(term, index) = self.turn(turn).origin;
        for source in self.sources.iter_mut() {
            let is_covered = source.term < term && model.has(Flaw::LaterTermCovers);
            let index = if is_covered { u8::MAX } else { index * u8::from(source.term == term) };
            source.held[usize::from(station)] = index.max(source.held[usize::from(station)]);
        }
        for turn in 1..self.turns.len() as u8 {
            let (origin, listed) = (self.turn(turn).origin, self.roster(turn).stations);
            let held = self.source(origin.term()).held;
            let mut have = members(listed.into()).map(|it| held[usize::from(it)] >= origin.index());
            let is_held =
                if model.has(Flaw::OneStationShows) { have.any(|it| it) } else { have.all(|it| it) };
            if is_held {
                self.show(origin);
            }
        }
    }

    fn show(&mut self, log: Position) {
        let history = self.history(log);
        if history.starts_with(self.shown) {
            self.shown = history;
        }
        self.has_shown_two_values |= !self.shown.starts_with(history);
    }

    /// Rules 5 and 6.
    fn note(&mut self, model: &Model, term: u8, station: u8, index: u8, lags: bool) -> Option<()> {
        let (source, number) = (*self.source(term), usize::from(station));
        let rank = self.prefix(source.end(), index).filter(|&it| self.is_confirmed(it))?;
        require(rank.generation() >= self.stations[number].disk.generation)?;
        let turn = self.last_turn(if model.has(Flaw::SettleUncommitted) { source.end() } else { rank });
        let turn = if lags { self.turn(turn).previous } else { turn };
        let (origin, roster) = (self.turn(turn).origin, self.roster(turn));
        let newest = self.roster(self.last_turn(source.end()));
        let is_named = has(roster.same_ticket, station)
            || (model.has(Flaw::UncommittedRosterOpens) && has(newest.same_ticket, station))
            || model.has(Flaw::AnyNoteOpens);

        let through = if model.has(Flaw::DropByMark) { rank } else { origin };
        let settled = (0..).zip(&*self.turns).filter(|(_, it)| it.origin <= through);
        let settled: u16 = settled.map(|(turn, _)| 1u16 << turn).sum();
        let Station { disk, is_old, open, .. } = &mut self.stations[number];
        disk.generation = rank.generation();
        if !model.has(Flaw::DropWithoutMark) || disk.tail & settled == 0 {
            disk.mark = disk.mark.max(rank);
        }
        disk.tail &= !settled;
        disk.is_whole |=
            has(roster.same_start, station) || (model.has(Flaw::EarlyRefill) && source.is_leading);
        *is_old &= !has(roster.same_start, station);
        let (counts, open) = (disk.is_whole && disk.mark >= rank && source.has_adopted, *open);

        if is_named && !model.bounds.has_only_marks && open.is_none_or(|it| origin > self.turn(it).origin) {
            self.stations[number].open = Some(turn);
            self.hold(model, station, turn);
        } else if counts && model.has(Flaw::SealedStationHolds) {
            self.hold(model, station, turn);
        }
        // The slow path: a commit, and the mark of every station that is not late.
        if counts && model.bounds.stations_may_be_late {
            self.show(rank);
        } else if counts {
            let noted = &mut self.source_mut(term).noted;
            noted[number] = noted[number].max(index);
            let least = members(roster.stations.into()).map(|it| noted[usize::from(it)]).min()?;
            self.prefix(source.end(), least).into_iter().for_each(|it| self.show(it));
        }
        Some(())
    }

    /// Rule 8.
    fn seal(&mut self, model: &Model, station: u8) {
        self.stations[usize::from(station)].open = None;
        for roster in self.turns.iter_mut().filter_map(|it| it.roster.as_mut()) {
            roster.same_ticket &= !(u8::from(!model.has(Flaw::TicketSurvivesSeal)) << station);
        }
    }

    /// Rules 7 to 10 and 12. Only `most` entries of the answer arrive.
    fn adopt(&mut self, model: &Model, term: u8, station: u8, most: u8) -> Option<()> {
        let end = self.leading(term).filter(|it| !it.has_adopted)?.end();
        let Station { disk, has_copied, open, .. } = self.stations[usize::from(station)];
        let roster = self.roster(self.last_turn(end));
        require(has(roster.stations, station) || model.has(Flaw::UnlistedStationAnswers))?;
        let unsynced = open.filter(|_| model.has(Flaw::AnswerOmitsUnsynced)).map_or(0, |turn| 1 << turn);
        let tail = members(disk.tail & !unsynced);
        if !model.has(Flaw::ReadWithoutSealing) {
            self.seal(model, station);
        }

        let mut adopted = 0;
        loop {
            let log = self.source(term).end();
            let last = self.last_turn(log);
            let is_next = |&turn: &u8| match model.has(Flaw::AdoptWhateverIsMissing) {
                true => !self.history(log).has(turn),
                false => self.turn(turn).previous == last,
            };
            let Some(next) = tail.clone().find(is_next) else { break };
            if adopted == most {
                return require(most > 0);
            }
            self.has_broken_a_chain |= self.turn(next).previous != last;
            self.log(term, Entry::of(next));
            adopted += 1;
        }

        let may_ask_one =
            self.is_confirmed(end) || (model.has(Flaw::RecoveryAsksOne) && disk.mark <= self.rank(end));
        let is_enough = has(roster.same_start, station)
            || (model.has(Flaw::RestartedStationAnswersAlone) && disk.is_whole)
            || (model.has(Flaw::CopyAnswersAlone) && has_copied)
            || (model.has(Flaw::UnlistedStationAnswers) && open.is_some());
        let source = self.source_mut(term);
        source.answered |= u8::from(disk.is_whole || model.has(Flaw::EmptyStationAnswers)) << station;
        if (is_enough && may_ask_one) || roster.stations & !source.answered == 0 {
            (source.has_adopted, source.answered) = (true, 0);
            if !model.has(Flaw::NoRosterAfterAdoption) {
                self.log_turn(model, term, Some(roster.stations));
            }
        }
        Some(())
    }

    /// Rule 2. Before it notes anything, a station copies the generations that the others refuse. The earliest copy is the
    /// worst case. A recovery's grants count only if their stations have not restarted since.
    fn restart(&mut self, model: &Model, number: u8, disk: Disk, open: Option<u8>) {
        let station = &mut self.stations[usize::from(number)];
        (station.disk, station.has_copied) = (disk, false);
        station.open = open.filter(|_| model.has(Flaw::OpenOnDisk));
        let generation = self.stations.iter().map(|it| it.disk.generation).max().unwrap_or_default();
        self.stations[usize::from(number)].disk.generation = generation;
        self.sources.iter_mut().for_each(|it| it.granted &= !(1 << number));
        for roster in self.turns.iter_mut().filter_map(|it| it.roster.as_mut()) {
            roster.same_start &= !(1 << number);
            roster.same_ticket &= !(1 << number);
        }
        if model.has(Flaw::TicketOnDisk) {
            self.turns[0].roster.iter_mut().for_each(|it| it.same_ticket |= 1 << number);
        }
    }
}
