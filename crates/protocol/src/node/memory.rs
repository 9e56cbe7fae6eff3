//! Takes memory from followers' copies for a session that has no copy on any host.
//!
//! Sessions can together outgrow their hosts, since a source grants growth without asking its crew. Each needs only
//! one copy to be served, and a follower without one keeps its log, its base and its vote.

use std::time::Duration;

use super::Node;
use super::replica::Replica;
use crate::{SessionId, Time};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Time for a source without a copy to hand over to a follower that has one.
const SOURCE_WAITS: Duration = Duration::from_secs(3);
/// Followers make room only if the source's host could not, so that no more copies go than must.
const FOLLOWER_WAITS: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    /// Its session may have no other copy.
    Needed,
    Source,
    /// Its source has a hot copy.
    Spare,
}

/// The copies that must go for one of `bytes` to fit, by the rule of loading: there must be room to cut the largest.
/// No spare copy goes while that would not be enough.
fn in_the_way(bytes: u64, limit: u64, mut others: Vec<(Use, u64, SessionId)>) -> Vec<(Use, SessionId)> {
    others.sort();
    let (mut total, mut largest, mut surplus) = (bytes, bytes, Vec::new());
    for (used_as, size, session) in others {
        if total.saturating_add(size).saturating_add(largest.max(size)) <= limit {
            (total, largest) = (total + size, largest.max(size));
        } else if used_as == Use::Needed {
            return Vec::new();
        } else if surplus.first().is_none_or(|&(first, _)| first == used_as) {
            surplus.push((used_as, session));
        }
    }
    surplus
}

impl Node {
    pub(super) fn make_room_if_due(&mut self, now: Time) {
        if now < self.make_room_at {
            return;
        }
        self.make_room_at = now + LOOK_EVERY;
        self.replicas.values_mut().for_each(|replica| replica.watch_memory(now));

        let limit = self.host.settings.limits.memory_bytes;
        let waiting = self.replicas.iter().filter_map(|(&session, replica)| {
            let (is_source, bytes) = (replica.source.is_some(), replica.member.wanted_bytes());
            let due = replica.starved_since? + if is_source { SOURCE_WAITS } else { FOLLOWER_WAITS };
            (now >= due && bytes <= limit / 2).then_some((due, session, is_source, bytes))
        });
        let Some((_, starved, is_source, bytes)) = waiting.min() else { return };
        let others = self.replicas.iter().filter(|&(&session, _)| session != starved);
        let others =
            others.filter_map(|(&session, it)| Some((it.use_of_copy()?, it.member.wanted_bytes(), session)));

        for (used_as, session) in in_the_way(bytes, limit, others.collect()) {
            let replica = self.replicas.get_mut(&session).expect("only replicas are in the way");
            replica.wake = now;
            match &mut replica.source {
                // If followers' hosts did this too, they would pass sessions back and forth.
                Some(source) if is_source => source.give_way(now + 2 * LOOK_EVERY),
                _ if used_as == Use::Spare => {
                    replica.member.give_up_memory(&mut self.host.at(now, session), 2 * LOOK_EVERY)
                }
                _ => {}
            }
        }
    }
}

impl Replica {
    fn watch_memory(&mut self, now: Time) {
        let is_starved = self.member.lacks_memory && !self.follows_a_hot_copy();
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
    }

    /// A spare copy counts even while it is gone, so that it does not come back into the room that it has left.
    fn use_of_copy(&self) -> Option<Use> {
        if self.follows_a_hot_copy() && self.member.base().is_some() {
            return Some(Use::Spare);
        }
        self.member.copy().map(|_| if self.source.is_some() { Use::Source } else { Use::Needed })
    }
}

#[cfg(test)]
mod tests {
    use super::Use::{Needed, Source, Spare};
    use super::*;

    /// The sizes of those that must go for a copy of 100, with a limit of 256.
    fn going(others: &[(Use, u64)]) -> Vec<u64> {
        let named = |size: u64| format!("{size:032x}").parse().unwrap();
        let surplus = in_the_way(
            100,
            256,
            others.iter().map(|&(used_as, size)| (used_as, size, named(size))).collect(),
        );
        others.iter().map(|it| it.1).filter(|&size| surplus.iter().any(|it| it.1 == named(size))).collect()
    }

    #[test]
    fn only_as_many_copies_go_as_must_and_only_if_that_is_enough() {
        assert!(going(&[(Spare, 20), (Source, 36)]).is_empty());
        assert_eq!(going(&[(Spare, 70), (Spare, 10), (Spare, 30), (Source, 40)]), [70, 30]);
        assert_eq!(going(&[(Spare, 71), (Source, 70)]), [70]);
        assert!(going(&[(Spare, 71), (Source, 70), (Needed, 60)]).is_empty());
    }
}
