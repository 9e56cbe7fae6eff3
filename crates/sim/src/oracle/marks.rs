//! What the stations have written of one session, and the checks that rest on that.

use std::collections::BTreeMap;

use statite_protocol::{Index, Position, Rank, StationRecord, Term};

use super::Oracle;
use crate::report::{Checked, ensure};
use crate::station::STATIONS;

#[derive(Default)]
pub(super) struct Marks {
    /// The furthest that any station has ever synced a mark of each generation.
    noted: BTreeMap<Term, Position>,
    stations: [Memory; STATIONS],
}

#[derive(Default)]
struct Memory {
    mark: Option<Rank>,
    generation: Option<Term>,
    /// Every generation that it has ever had, in the order in which it first had them.
    grants: Vec<Term>,
    /// Its last mark in each generation, less what an old disk or a power cut has taken. No recovery may go back behind these.
    binding: BTreeMap<Term, Position>,
}

impl Oracle {
    /// This is a station's last write for the session, or what it has found on its disk.
    pub fn station_holds(&mut self, station: usize, record: Option<&StationRecord>) -> Checked {
        let (memory, mark) =
            (&mut self.marks.stations[station], record.filter(|it| it.is_relied_on).and_then(|it| it.mark));
        memory.generation = record.map(|it| it.generation);
        memory.grants.extend(memory.generation.filter(|it| !memory.grants.contains(it)));
        let earlier = std::mem::replace(&mut memory.mark, mark);
        // A station that has lost its whole record can tell, so that excuses nothing.
        if let Some(kept) = record.filter(|it| it.is_whole()) {
            memory.binding.retain(|&generation, &mut end| Some(Rank { generation, end }) <= kept.mark);
        }
        let Some(Rank { generation, end }) = mark.filter(|_| mark != earlier) else { return Ok(()) };
        ensure!(
            self.entries.disks_of(end) >= 2,
            AcknowledgedMeansKept,
            "station {} has noted {end}, which is not committed",
            station + 1
        );
        memory.binding.insert(generation, end);
        Ok(())
    }

    /// This is on a station's disk, where no power cut can take it.
    pub fn station_synced(&mut self, record: &StationRecord) {
        if let Some(Rank { generation, end }) = record.mark.filter(|_| record.is_relied_on) {
            let noted = self.marks.noted.entry(generation).or_default();
            *noted = end.max(*noted);
        }
    }

    /// Only a fault that stops a station can make it forget a grant.
    pub fn check_grants_are_kept(&self, station: usize, record: Option<&StationRecord>) -> Checked {
        let is_kept = record.map(|it| it.generation) >= self.marks.stations[station].generation;
        ensure!(is_kept, OneEmitter, "station {} has gone back to an earlier generation", station + 1);
        Ok(())
    }

    /// Whether every station had forgotten the generation of `earlier` when it granted the lower one of `term`.
    pub(super) fn was_granted_in_ignorance(&self, term: Term, earlier: Term) -> bool {
        self.marks.stations.iter().all(|memory| {
            let place_of = |term| {
                let generation = memory.grants.iter().filter(|&&it| it <= term).max()?;
                memory.grants.iter().position(|it| it == generation)
            };
            place_of(earlier).zip(place_of(term)).is_some_and(|(first, second)| first < second)
        })
    }

    pub fn has_a_mark(&self) -> bool {
        self.marks.stations.iter().any(|memory| memory.mark.is_some())
    }

    /// Somebody is shown a consequence of this entry, in the history of `term`.
    pub(super) fn check_noted(&self, term: Term, index: Index) -> Checked {
        let end = self.history_of(term).end();
        let mut marks = self.marks.noted.values().rev();
        ensure!(
            index == Index(0) || marks.any(|&mark| self.entries.fork(end, mark).index >= index),
            NoteThenShow,
            "entry {index} is shown, and no station has synced a mark for it"
        );
        Ok(())
    }

    /// A crew has been confirmed with no more of history than `fork`, and no operator has accepted a loss since.
    pub(super) fn check_marks_are_kept(&self, fork: Position) -> Checked {
        for (number, memory) in (1..).zip(&self.marks.stations) {
            for &mark in memory.binding.values() {
                ensure!(
                    self.shared_with(mark) <= fork,
                    AcknowledgedMeansKept,
                    "the session went back to {fork}, although station {number} has not forgotten {mark}"
                );
            }
        }
        Ok(())
    }
}
