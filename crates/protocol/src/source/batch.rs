//! Which of the waiting events go into the next batch.

use super::connections::Connections;
use crate::{Event, Time};

pub(super) const BATCH_EVENTS: usize = 256;
/// About what an entry holds of a turn beside its input.
const TURN_OVERHEAD: usize = 16;

/// Takes the events for a batch. Its first input waits for its last to run, so a batch has `full` events only
/// if the queue is long. Also returns how many inputs and bytes of it belong to a paced backlog.
pub(super) fn take_events(
    connections: &mut Connections,
    now: Time,
    full: usize,
    most_bytes: usize,
) -> (Vec<Event>, (usize, usize)) {
    let waiting = connections.waiting();
    let most = if waiting > full.saturating_mul(2) { full } else { full.div_ceil(4) }.min(BATCH_EVENTS);
    let (mut events, mut bytes, mut backlog) = (Vec::with_capacity(waiting.min(most)), 0, (0, 0));
    while events.len() < most
        && bytes < most_bytes
        && let Some(event) = connections.pop()
    {
        bytes += event.payload().map_or(0, |it| it.len());
        if let Event::Input { client, payload } = &event
            && connections.is_behind(now, *client)
        {
            backlog = (backlog.0 + 1, backlog.1 + payload.len() + TURN_OVERHEAD);
        }
        events.push(event);
    }
    (events, backlog)
}
