//! Which of the waiting writes may go ahead of the others when the disk is full.
//!
//! Sessions are independent, so only each one's own order matters. Once everything has been written, the log
//! holds exactly what it would have held in the original order.

use std::collections::{HashMap, VecDeque};

use statite_protocol::{Index, SessionId};

use super::batch::{Batch, Kind};

/// Takes out the writes that free space and depend on no waiting entry, to be written as one frame.
///
/// A restart, a skip or a retirement cancels the session's entries before it, which are dropped unwritten, and takes
/// its other earlier writes along. A trim passes only entries that lie beyond it.
pub(super) fn extract(batches: &mut VecDeque<Batch>) -> Batch {
    let is_reset = |kind| matches!(kind, Kind::Reset { .. });
    let mut resets_to_come = HashMap::<SessionId, usize>::new();
    for (session, ..) in batches.iter().flat_map(Batch::writes).filter(|&(_, kind, _)| is_reset(kind)) {
        *resets_to_come.entry(session).or_default() += 1;
    }

    let (mut lowest_waiting, mut extracted) = (HashMap::<SessionId, Index>::new(), Batch::default());
    for batch in batches {
        let whole = std::mem::take(batch);
        batch.ticket = whole.ticket;
        for (session, kind, records) in whole.writes() {
            if let Some(resets @ 1..) = resets_to_come.get_mut(&session) {
                *resets -= usize::from(is_reset(kind));
                if !matches!(kind, Kind::Append { .. }) {
                    extracted.push(session, kind, records);
                }
                continue;
            }
            let lowest = lowest_waiting.entry(session).or_insert(Index(u64::MAX));
            match kind {
                Kind::Trim { through } if through < *lowest => extracted.push(session, kind, records),
                Kind::Append { first } => {
                    *lowest = first.min(*lowest);
                    batch.push(session, kind, records);
                }
                _ => batch.push(session, kind, records),
            }
        }
    }
    extracted
}
