//! The state of the model, and what the properties read from it.

use std::collections::BTreeSet;

use super::Bounds;

/// The number of the station that can be added.
pub(super) const ADDED: usize = 2;

/// A generation and an index.
pub(super) type Rank = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) struct Record {
    pub generation: u8,
    pub mark: Rank,
    pub is_relied_on: bool,
    pub is_closed: bool,
    pub is_taken: bool,
    pub lists_added: bool,
    /// Its mark covers all that the revoked station had noted.
    pub makes_up_for_revoked: bool,
}

impl Record {
    pub const FOUNDING: Self = Self {
        generation: 1,
        mark: (1, 0),
        is_relied_on: true,
        is_closed: false,
        is_taken: false,
        lists_added: false,
        makes_up_for_revoked: false,
    };

    /// Whether it refuses the first crew.
    pub fn shuts_out(&self) -> bool {
        self.is_taken || self.generation > 1
    }

    pub fn raise_mark(&mut self, rank: Rank) {
        (self.generation, self.mark) = (self.generation.max(rank.0), self.mark.max(rank));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) struct Station {
    pub memory: Record,
    pub disk: Record,
    /// Its own disk, while it runs on an empty directory.
    pub unmounted: Option<Record>,
    pub is_revoked: bool,
    /// It takes no note until it has copied the others since it started.
    pub is_catching_up: bool,
    /// Since it started, it has been neither refilled nor told by a station that is not in doubt.
    pub is_in_doubt: bool,
    pub has_heard_source: bool,
    /// What it has told the second crew or the operator since it started. Both ask again after a restart.
    pub has_granted: bool,
    pub has_recorded_takeover: bool,
    pub last_term_released: u8,
    /// The highest index that it has vouched for, in each generation.
    pub vouched: [Option<u8>; 2],

    // No rule reads the rest.
    pub ever_synced: u8,
    pub ever_closed: bool,
    pub was_put_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) struct Source {
    pub term: u8,
    pub logged: u8,
    pub committed: u8,
    /// The last index that a voter has been allowed to note early.
    pub offered: u8,
    /// The log's last entry is the close.
    pub is_closed: bool,
    pub is_refused: bool,
    pub relies_on_added: bool,
    pub knows_of_revocation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Message {
    pub term: u8,
    pub index: u8,
    /// A bit for each station.
    pub awaited: u8,
    pub is_kept_by_source: bool,

    // No rule reads the rest.
    pub shows_close: bool,
    pub follows_refusal: bool,
    pub follows_takeover: bool,
}

impl Message {
    pub fn awaited(self) -> impl Iterator<Item = usize> + Clone {
        (0..=ADDED).filter(move |station| self.awaited >> station & 1 == 1)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    pub(super) source: Source,
    pub(super) stations: Vec<Station>,
    pub(super) handed: BTreeSet<Message>,
    pub(super) accepts_loss: bool,
    pub(super) is_recovered: bool,
    pub(super) left: Bounds,

    // No rule reads the rest.
    pub(super) shown: BTreeSet<Message>,
    /// Where the log ended when the last station recorded the takeover.
    pub(super) taken_at: Option<u8>,
    /// The first property that a step has broken.
    pub(super) broken: Option<&'static str>,
}

impl World {
    pub(super) fn new(left: Bounds) -> Self {
        let record = Record::FOUNDING;
        let station = Station { memory: record, disk: record, has_heard_source: true, ..Station::default() };
        Self { stations: vec![station; 2], left, ..Self::default() }
    }

    pub(super) fn expect(&mut self, property: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(property));
    }

    pub(super) fn unrevoked(&self) -> impl Iterator<Item = &Station> {
        self.stations.iter().filter(|it| !it.is_revoked)
    }

    /// Whether every disk that would tell of a grant or a takeover has been put back, emptied or revoked.
    pub(super) fn has_site_forgotten(&self) -> bool {
        self.unrevoked().all(|it| !it.disk.shuts_out())
    }

    /// The fault model excuses it if every awaited station was put back. An added one is also missed if an earlier one was.
    pub(super) fn has_rolled_back_silently(&self) -> bool {
        let is_excused = |station: usize| {
            self.stations[station].was_put_back
                || (station == ADDED || self.stations[station].is_revoked)
                    && self.stations.iter().any(|it| it.was_put_back)
        };
        self.is_recovered && !self.accepts_loss && self.shown.iter().any(|it| !it.awaited().all(is_excused))
    }
}
