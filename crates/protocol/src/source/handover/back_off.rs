//! A move that did not help makes the next one wait longer.
//!
//! A move has helped once its successor has been free of the same [`Trouble`] for a while. Until then it is counted,
//! and each fence carries the counts on. Each trouble has its own, so that a late station does not hold a session on a
//! host that limps.
//!
//! A starved machine on the ground is late in bursts, with seconds of calm between them. So complaints that have outlasted
//! a move are forgotten only after a calm as long as the stay.

use std::time::Duration;

use crate::Time;
use crate::wire::FutileMoves;

/// After one futile move, a source that serves its clients, however badly, keeps the session for this long.
const FIRST_STAY: Duration = Duration::from_secs(30);
/// After one, the session must be well for this long. So trouble that comes and goes is soon counted as lasting.
const FIRST_CALM: Duration = Duration::from_secs(3);
/// A count from this one on shows that some move was futile. A lower one may only be waiting for its calm.
const PROVED_FUTILE: u8 = 2;
/// Each wait doubles with every further move, up to so many.
const MOST_MOVES: u8 = 4;

/// What a move may or may not leave behind.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::source) enum Trouble {
    Unheard,
    Slow,
    Unanswered,
}

#[derive(Default)]
pub(in crate::source) struct BackOff {
    moves: FutileMoves,
    troubled_at: [Time; 3],
    since: Time,
}

impl BackOff {
    /// For a source that takes over `now`, after these `moves`.
    pub fn new(now: Time, moves: FutileMoves) -> Self {
        Self { moves: FutileMoves(moves.0.map(|it| it.min(MOST_MOVES))), troubled_at: [now; 3], since: now }
    }

    pub fn observe(&mut self, now: Time, trouble: Trouble, is_present: bool) {
        let at = trouble as usize;
        if is_present {
            self.troubled_at[at] = now;
        } else if now.since(self.troubled_at[at]) >= self.forgotten_after(trouble) {
            self.moves.0[at] = 0;
        }
    }

    /// An outage that comes after so long without trouble is new, and no earlier move counts against it.
    pub fn calm(&self, trouble: Trouble) -> Duration {
        self.doubled(trouble, FIRST_CALM)
    }

    /// The same for service that is only poor.
    pub fn forgotten_after(&self, trouble: Trouble) -> Duration {
        let comes_in_bursts = trouble == Trouble::Unheard && self.moves.0[trouble as usize] >= PROVED_FUTILE;
        self.doubled(trouble, if comes_in_bursts { FIRST_STAY } else { FIRST_CALM })
    }

    /// This source has the trouble too, so if the session came here because of it, that was futile.
    pub fn confirm(&mut self, trouble: Trouble) {
        let moves = &mut self.moves.0[trouble as usize];
        *moves = if *moves == 0 { 0 } else { PROVED_FUTILE.max(*moves) };
    }

    /// The trouble was there before this source could serve, so its arrival has been a futile move.
    pub fn inherit(&mut self, trouble: Trouble) {
        let moves = &mut self.moves.0[trouble as usize];
        *moves = 1.max(*moves);
    }

    /// Nothing before any futile move, `first` after one, and twice as long after each further one.
    pub fn doubled(&self, trouble: Trouble, first: Duration) -> Duration {
        first * ((1 << self.moves.0[trouble as usize]) / 2)
    }

    pub fn allows_move(&self, now: Time, trouble: Trouble) -> bool {
        now.since(self.since) >= self.doubled(trouble, FIRST_STAY)
    }

    /// The counts for a successor, if this source leaves because of `trouble`.
    pub fn after_move(&self, trouble: Option<Trouble>) -> FutileMoves {
        let mut moves = self.moves;
        trouble.into_iter().for_each(|it| moves.0[it as usize] += 1);
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::Trouble::{Slow, Unheard};
    use super::*;
    use crate::fixtures::ms;

    fn after_futile_moves(count: usize) -> BackOff {
        (0..count).fold(BackOff::default(), |last, _| BackOff::new(ms(0), last.after_move(Some(Slow))))
    }

    #[test]
    fn each_futile_move_doubles_the_stay_up_to_a_limit_and_only_for_its_own_trouble() {
        let stay =
            |moves, trouble| (0..).find(|s| after_futile_moves(moves).allows_move(ms(1000 * s), trouble));
        assert_eq!([0, 1, 2, 3, 4, 300].map(|it| stay(it, Slow).unwrap()), [0, 30, 60, 120, 240, 240]);
        assert_eq!(stay(3, Unheard), Some(0));
    }

    #[test]
    fn moves_are_forgotten_only_after_an_unbroken_calm() {
        let mut back_off = after_futile_moves(2);
        for (now, is_present, is_free) in [(5000, true, false), (10_900, false, false), (11_000, false, true)]
        {
            back_off.observe(ms(now), Slow, is_present);
            assert_eq!(back_off.allows_move(ms(now), Slow), is_free, "at {now} ms");
        }
    }
}
