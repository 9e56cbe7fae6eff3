//! The messages that wait at a station until it [may release](Station::may_release) them. They are only in memory: the
//! source keeps each too, and sends it again unless it hears of its release.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Station;
use crate::wire::{Released, Shown, Unreleased};
use crate::{SessionId, Time};

const LONGEST_HOLD: Duration = Duration::from_millis(50);

/// `C` tells a session's clients apart. `T` is whatever else the caller needs in order to deliver a message.
pub struct HeldMessages<C, T> {
    queues: BTreeMap<(SessionId, C), VecDeque<Held<T>>>,
    counts: HeldCounts,
}

struct Held<T> {
    since: Time,
    message: Unreleased,
    label: T,
}

/// Since the station started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldCounts {
    pub held: u64,
    pub released: u64,
    /// Their clients had them from the source instead.
    pub dropped: u64,
}

impl<C, T> Default for HeldMessages<C, T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), counts: HeldCounts::default() }
    }
}

impl<C: Ord, T> HeldMessages<C, T> {
    pub fn hold(&mut self, now: Time, to: (SessionId, C), message: Unreleased, label: T) {
        self.queues.entry(to).or_default().push_back(Held { since: now, message, label });
        self.counts.held += 1;
    }

    /// Call it after `hold` and after each [`Station::poll`]. It needs no timer. `deliver` is to give the client its
    /// message, and the source the word of that.
    pub fn release<P: Clone>(
        &mut self,
        now: Time,
        station: &Station<P>,
        mut deliver: impl FnMut(&C, T, Shown, Released),
    ) {
        let counts = &mut self.counts;
        self.queues.retain(|(session, client), queue| {
            let (before, mut released) = (queue.len(), 0);
            while queue.pop_front_if(|it| now.since(it.since) > LONGEST_HOLD).is_some() {}
            while let Some(Held { since, message: Unreleased { number, shown, .. }, label }) =
                take_next(queue, |it| station.may_release(*session, it))
            {
                let word = Released { term: shown.term(), number, held_for: now.since(since) };
                deliver(client, label, shown, word);
                released += 1;
            }
            counts.released += released;
            counts.dropped += (before - queue.len()) as u64 - released;
            !queue.is_empty()
        });
    }

    /// Those for which anything is held.
    pub fn clients(&self) -> impl Iterator<Item = &C> {
        self.queues.keys().map(|(_, client)| client)
    }

    pub fn counts(&self) -> HeldCounts {
        self.counts
    }
}

/// A term's messages leave in order. They do not wait for an earlier term's, which the client would then ignore.
fn take_next<T>(queue: &mut VecDeque<Held<T>>, may_release: impl Fn(&Unreleased) -> bool) -> Option<Held<T>> {
    let (oldest, term) = (&queue.front()?.message, queue.back()?.message.shown.term());
    if may_release(oldest) {
        return queue.pop_front();
    }
    let place = queue.iter().position(|it| it.message.shown.term() == term)?;
    let next = (place > 0 && may_release(&queue[place].message)).then(|| queue.remove(place))??;
    queue.retain(|it| it.message.shown.term() >= term);
    Some(next)
}
