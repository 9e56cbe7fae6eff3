//! What a host's sessions are charged in its [account](crate::memory), and taking memory from followers' copies for a
//! session that has no copy on any host.
//!
//! Sessions can together outgrow their hosts, since a source grants growth without asking its crew. Each needs only
//! one copy to be served, and a follower without one keeps its log, its base and its vote.

use std::time::Duration;

use super::Node;
use super::replica::Replica;
use crate::memory::LedgerRoom;
use crate::{AssetPack, BundleHash, Charge, Growth, MemoryAccount, Needs, SessionId, Time};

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

/// The copies that must go for those in `account` to fit. No spare copy goes while that would not be enough.
fn in_the_way(
    mut account: MemoryAccount,
    mut others: Vec<(Use, Charge, SessionId)>,
) -> Vec<(Use, SessionId)> {
    others.sort_by_key(|(used_as, it, session)| {
        (*used_as, it.state_bytes.saturating_add(it.ledger_bytes), *session)
    });
    let mut surplus = Vec::new();
    for (used_as, charge, session) in others {
        let with_it = account.clone().with(&charge);
        if with_it.fits(Growth::Committed) {
            account = with_it;
        } else if used_as == Use::Needed {
            return Vec::new();
        } else if surplus.first().is_none_or(|&(first, _)| first == used_as) {
            surplus.push((used_as, session));
        }
    }
    surplus
}

/// As in [`Workload::app`](crate::Workload::app).
fn app_of(bundle: BundleHash) -> [u8; 8] {
    *bundle.first_chunk().expect("a hash is longer")
}

impl Node {
    pub(super) fn on_assets(&mut self, bundle: BundleHash, packs: Vec<AssetPack>) {
        match packs.is_empty() {
            true => self.assets.remove(&app_of(bundle)),
            false => self.assets.insert(app_of(bundle), packs),
        };
    }

    /// A host that has never seen the app finds out only when it builds a copy.
    fn with_assets(&self, app: [u8; 8], charge: Charge) -> Charge {
        Charge { assets: self.assets.get(&app).cloned().unwrap_or_default(), ..charge }
    }

    /// What each session on this host is known to take, whether or not its copy has been loaded.
    pub fn charges(&self) -> impl Iterator<Item = (SessionId, Charge)> {
        let joined =
            self.replicas.iter().map(|(&session, it)| (session, it.member.bundle(), it.member.charge()));
        let recovered = self.recovered_replicas.iter().map(|(&session, it)| {
            (session, it.metadata.versions.current, Charge::of_state(it.metadata.bounds.state_bytes))
        });
        joined.chain(recovered).map(|(session, bundle, it)| (session, self.with_assets(app_of(bundle), it)))
    }

    /// The same with all that the host has promised, and one more session.
    pub(super) fn charges_with(&self, now: Time, needs: Needs) -> Vec<Charge> {
        let held = self.charges().map(|(session, charge)| {
            let told = self.replicas.get(&session).map_or(0, |it| it.member.needs().state_bytes);
            Charge { state_bytes: charge.state_bytes.max(told), ..charge }
        });
        let coming = self.offers.promised(now).chain([needs]).map(|needs| {
            let charge = Charge { ledger_bytes: needs.ledger_bytes(), ..Charge::of_state(needs.state_bytes) };
            self.with_assets(needs.workload.app, charge)
        });
        held.chain(coming).collect()
    }

    /// Members note each change of their ledgers. This allows for states, assets, and members that have left.
    fn share_ledger_room(&mut self) {
        let empty = self.host.settings.memory_account(&[]);
        let charges = self.charges().map(|it| it.1).filter(|it| empty.could_hold(it));
        let account = charges.fold(empty.clone(), |account, it| account.with(&it));
        let taken = self.replicas.values().map(|it| it.member.counted_ledger_bytes()).sum();
        self.host.ledger_room = LedgerRoom::new(&account, self.replicas.len(), taken);
    }

    pub(super) fn make_room_if_due(&mut self, now: Time) {
        if now < self.make_room_at {
            return;
        }
        self.make_room_at = now + LOOK_EVERY;
        self.replicas.values_mut().for_each(|replica| replica.watch_memory(now));
        self.share_ledger_room();

        let wanted = |it: &Replica| self.with_assets(app_of(it.member.bundle()), it.member.wanted_charge());
        let waiting = self.replicas.iter().filter_map(|(&session, replica)| {
            let is_source = replica.source.is_some();
            let due = replica.starved_since? + if is_source { SOURCE_WAITS } else { FOLLOWER_WAITS };
            let alone = self.host.settings.memory_account(&[wanted(replica)]);
            (now >= due && alone.fits(Growth::Committed)).then_some((due, session, is_source, alone))
        });
        let Some((_, starved, is_source, alone)) = waiting.min_by_key(|it| (it.0, it.1)) else { return };
        let others = self.replicas.iter().filter(|&(&session, _)| session != starved);
        let others = others.filter_map(|(&session, it)| Some((it.use_of_copy()?, wanted(it), session)));

        for (used_as, session) in in_the_way(alone, others.collect()) {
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
            MemoryAccount::new(256).with(&Charge::of_state(100)),
            others.iter().map(|&(used_as, size)| (used_as, Charge::of_state(size), named(size))).collect(),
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
