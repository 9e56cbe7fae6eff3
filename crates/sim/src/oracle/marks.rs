//! What the stations have written of one session, and the checks that rest on that.

use std::collections::BTreeMap;

use statite_protocol::{Crew, Entry, EntryKind, Index, Position, Rank, StationRecord, Term, wire};

use super::Oracle;
use crate::report::{Checked, ensure};
use crate::station::STATIONS;

#[derive(Default)]
pub(super) struct Marks {
    /// The furthest that any station has ever noted each generation.
    noted: BTreeMap<Term, Position>,
    /// Where each recovery was first logged as confirmed.
    confirmations: BTreeMap<Term, Position>,
    stations: [Memory; STATIONS],
}

#[derive(Default)]
struct Memory {
    mark: Option<Rank>,
    /// The latest generation that it has ever granted.
    granted: Term,
    /// Its last mark in each generation, less what it has forgotten. No recovery may go back behind these.
    binding: BTreeMap<Term, Position>,
}

impl Oracle {
    /// This is a station's last write for the session, or what it has found on its disk.
    pub fn station_holds(&mut self, station: usize, record: Option<&StationRecord>) -> Checked {
        let (memory, mark) =
            (&mut self.marks.stations[station], record.filter(|it| it.is_relied_on).and_then(|it| it.mark));
        memory.granted = memory.granted.max(record.map_or(Term(0), |it| it.generation));
        let earlier = std::mem::replace(&mut memory.mark, mark);
        if mark < earlier {
            memory.binding.retain(|&generation, &mut end| Some(Rank { generation, end }) <= mark);
        }
        let Some(Rank { generation, end }) = mark.filter(|_| mark != earlier) else { return Ok(()) };
        ensure!(
            self.entries.disks_of(end) >= 2,
            AcknowledgedMeansKept,
            "station {} has noted {end}, which is not committed",
            station + 1
        );
        // A station that has forgotten a grant can note what the granted crew lacks.
        if generation >= memory.granted {
            memory.binding.insert(generation, end);
        }
        let noted = self.marks.noted.entry(generation).or_default();
        *noted = end.max(*noted);
        Ok(())
    }

    pub(super) fn note_confirmation(&mut self, entry: &Entry) {
        if entry.kind == EntryKind::Crew
            && let Ok(Crew { confirmed, .. }) = wire::decode(&entry.data)
            && confirmed > Term(0)
        {
            self.marks.confirmations.entry(confirmed).or_insert(entry.position);
        }
    }

    /// The loss that the fault model allows: no station remembers this entry, and a crew has been confirmed without it.
    pub fn is_beyond_the_fault_model(&self, entry: Position) -> bool {
        let has_it = |end: &Position| self.entries.leads_to(entry, *end);
        self.marks.confirmations.values().any(|it| it.term > entry.term && !has_it(it))
            && !self.marks.stations.iter().flat_map(|memory| memory.binding.values()).any(has_it)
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
            "entry {index} is shown, and no station has noted it"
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
