//! Which of the waiting writes may go ahead of the others when the disk is full.
//!
//! Sessions are independent, so only each one's own order matters. Once everything has been written, the log
//! holds exactly what it would have held in the original order.

use std::collections::{HashMap, VecDeque};

use statite_protocol::{Index, SessionId, Write};

use super::batch::Batch;

/// Takes out the writes that free space and depend on no waiting entry, to be written as one frame.
///
/// A restart, a skip or a retirement cancels the session's entries before it, which are dropped unwritten, and takes
/// its other earlier writes along. A trim passes only entries that lie beyond it.
pub(super) fn extract(batches: &mut VecDeque<Batch>) -> Vec<(SessionId, Write)> {
    let is_reset = |write: &Write| matches!(write, Write::Restart(_) | Write::Skip(_) | Write::Retire(_));
    let mut resets_to_come = HashMap::<SessionId, usize>::new();
    for (session, _) in batches.iter().flat_map(|batch| &batch.writes).filter(|(_, write)| is_reset(write)) {
        *resets_to_come.entry(*session).or_default() += 1;
    }

    let (mut lowest_waiting, mut extracted) = (HashMap::<SessionId, Index>::new(), Vec::new());
    for batch in batches {
        for (session, write) in std::mem::take(&mut batch.writes) {
            if let Some(resets @ 1..) = resets_to_come.get_mut(&session) {
                *resets -= usize::from(is_reset(&write));
                extracted.extend((!matches!(write, Write::Append(_))).then_some((session, write)));
                continue;
            }
            let lowest = lowest_waiting.entry(session).or_insert(Index(u64::MAX));
            match &write {
                Write::Trim(through) if through.index < *lowest => extracted.push((session, write)),
                Write::Append(entries) => {
                    *lowest = entries.first().map_or(*lowest, |first| first.position.index.min(*lowest));
                    batch.writes.push((session, write));
                }
                _ => batch.writes.push((session, write)),
            }
        }
    }
    extracted
}
