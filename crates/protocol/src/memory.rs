//! The one account of a host's memory. Admission, loading, growth, making room and workers all go by it.

use std::collections::BTreeMap;

/// So much of the limit is not charged to ledgers. An app that fills its host still has outputs on their way.
const UNCHARGED_LEDGERS: u64 = 16;

/// Large assets that a host holds once, however many apps and copies use them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AssetPack {
    pub id: [u8; 32],
    pub bytes: u64,
}

/// What one copy takes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Charge {
    pub state_bytes: u64,
    /// See [`Ledger::memory_bytes`](crate::Ledger::memory_bytes).
    pub ledger_bytes: u64,
    pub assets: Vec<AssetPack>,
}

impl Charge {
    pub fn of_state(state_bytes: u64) -> Self {
        Self { state_bytes, ..Self::default() }
    }
}

/// What memory is asked for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Growth {
    /// It is in the log already. What has fitted together once fits again, in any order.
    Committed,
    /// A new session, turn or upgrade. It leaves room for what others have committed.
    New,
}

#[derive(Clone, Debug)]
pub struct MemoryAccount {
    limit: u64,
    states: u64,
    largest: u64,
    /// What upgrades have borrowed.
    lent: u64,
    ledgers: u64,
    assets: BTreeMap<[u8; 32], u64>,
}

impl MemoryAccount {
    pub fn new(limit: u64) -> Self {
        Self { limit, states: 0, largest: 0, lent: 0, ledgers: 0, assets: BTreeMap::new() }
    }

    pub fn with(mut self, charge: &Charge) -> Self {
        self.states = self.states.saturating_add(charge.state_bytes);
        self.largest = self.largest.max(charge.state_bytes);
        self.ledgers = self.ledgers.saturating_add(charge.ledger_bytes);
        self.with_assets(&charge.assets)
    }

    pub fn with_assets(mut self, packs: &[AssetPack]) -> Self {
        self.assets.extend(packs.iter().map(|pack| (pack.id, pack.bytes)));
        self
    }

    pub fn with_loan(self, bytes: u64) -> Self {
        Self { lent: self.lent.saturating_add(bytes), ..self }
    }

    pub fn fits(&self, growth: Growth) -> bool {
        self.needed(growth) <= self.limit
    }

    /// No room is kept for a copy that would not fit even by itself.
    pub fn could_hold(&self, charge: &Charge) -> bool {
        Self::new(self.limit).with(charge).fits(Growth::Committed)
    }

    /// Why these sessions would not all be admitted, if they would not.
    pub fn shortage(&self) -> Option<&'static str> {
        let uncut = Self { largest: 0, ..self.clone() };
        match () {
            () if self.fits(Growth::New) => None,
            () if uncut.fits(Growth::New) => Some("it has no memory to cut a base from so large a state"),
            () => Some("it has no memory to spare"),
        }
    }

    pub fn room_for_workers(&self) -> u64 {
        self.limit.saturating_sub(self.needed(Growth::New))
    }

    /// Cuts use the room that everything else must leave.
    pub fn room_for_cuts(&self) -> u64 {
        self.limit.saturating_sub(sum([self.states, self.asset_bytes(), self.lent, self.ledgers]))
    }

    /// What sources may let the ledgers grow to between them. It is well under what a follower accepts, so that hosts of
    /// one size keep each other's copies.
    pub(crate) fn room_for_ledgers(&self) -> u64 {
        Self { ledgers: 0, ..self.clone() }.room_for_workers() / 2
    }

    fn asset_bytes(&self) -> u64 {
        sum(self.assets.values().copied())
    }

    /// There must be room to cut a base from the largest copy. Loans and ledgers pass, and must be replayed wherever
    /// their copy has fitted, so those that are committed may use that room.
    fn needed(&self, growth: Growth) -> u64 {
        let Self { limit, states, largest, lent, ledgers, .. } = *self;
        // Half as much again is being cut, sent or freed.
        let ledgers = ledgers.saturating_add(ledgers / 2).saturating_sub(limit / UNCHARGED_LEDGERS);
        let besides = match growth {
            Growth::Committed => largest.max(lent.saturating_add(ledgers)),
            Growth::New => largest.saturating_add(lent).max(states / 4).saturating_add(ledgers),
        };
        sum([states, self.asset_bytes(), besides])
    }
}

fn sum(sizes: impl IntoIterator<Item = u64>) -> u64 {
    sizes.into_iter().fold(0, u64::saturating_add)
}

/// Shares out a host's room for ledgers, as a switch shares its buffer among queues: each may grow to a multiple of what
/// is still free. So one session can have most of the room, many get equal parts, and some is always left for the others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LedgerRoom {
    room: u64,
    /// Any ledger may have this much, so a session whose outputs are being taken always runs.
    least: u64,
    taken: u64,
}

impl LedgerRoom {
    pub const UNLIMITED: Self = Self { room: u64::MAX, least: u64::MAX, taken: 0 };

    pub fn new(account: &MemoryAccount, sessions: usize, taken: u64) -> Self {
        let least = account.limit / (2 * UNCHARGED_LEDGERS) / sessions.max(1) as u64;
        Self { room: account.room_for_ledgers(), least, taken }
    }

    pub fn note_change(&mut self, before: u64, after: u64) {
        self.taken = self.taken.saturating_sub(before).saturating_add(after);
    }

    pub fn lets_grow(&self, ledger_bytes: u64) -> bool {
        ledger_bytes <= self.least.max(self.room.saturating_sub(self.taken).saturating_mul(2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_pack(id: u8, bytes: u64) -> Charge {
        Charge { assets: vec![AssetPack { id: [id; 32], bytes }], ..Charge::of_state(10) }
    }

    #[test]
    fn assets_count_once_however_many_copies_use_them() {
        let account = MemoryAccount::new(100).with(&with_pack(1, 60));
        assert_eq!(account.clone().with(&with_pack(1, 60)).shortage(), None);
        assert_eq!(account.with(&with_pack(2, 60)).shortage(), Some("it has no memory to spare"));
    }

    #[test]
    fn a_committed_ledger_may_use_the_room_for_a_cut_and_no_more() {
        let with =
            |ledger_bytes| MemoryAccount::new(160).with(&Charge { ledger_bytes, ..Charge::of_state(80) });
        assert!(with(6).fits(Growth::New) && !with(8).fits(Growth::New));
        assert!(with(60).fits(Growth::Committed) && !with(62).fits(Growth::Committed));
    }

    #[test]
    fn ledgers_that_never_shrink_leave_room_for_others_and_fit_on_a_follower() {
        for sessions in [1, 2, 24, 1000] {
            let account = MemoryAccount::new(256 << 20);
            let (mut room, mut ledgers) = (LedgerRoom::new(&account, sessions, 0), vec![0; sessions]);
            for turn in 0..200_000 {
                let ledger = &mut ledgers[turn % sessions];
                if room.lets_grow(*ledger) {
                    room.note_change(*ledger, *ledger + 1024);
                    *ledger += 1024;
                }
            }
            let ledger_bytes = ledgers.iter().sum();
            assert!((80 << 20..=128 << 20).contains(&ledger_bytes), "{sessions}: {ledger_bytes}");
            assert!(room.lets_grow(ledgers[0] / 2));
            assert!(account.with(&Charge { ledger_bytes, ..Charge::default() }).fits(Growth::Committed));
        }
    }
}
