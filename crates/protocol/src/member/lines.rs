//! When a copy should skip its backlog by fetching the lines that have changed since its donor's cut.
//!
//! A copy that needs a share `load` of a core gains on the log only with the rest of that core. Lines take the same time
//! whatever the app computes. They must be asked for before the copy runs anything, so its load is mostly an estimate.
//!
//! There are two kinds of delta sync.
//!
//! **By lines.** The donor keeps the cut that it sent. When asked, it compares its memory with that, and sends the 16-byte
//! lines that differ, the ledger and the header. That takes the same time whatever the app computes.
//!
//! - A learner asks for the cut to be kept if its host's speed trial says that replay would take over half a second. It asks
//!   for lines before it has run anything, and again while each round halves its backlog.
//! - If its base came over a full link, it takes lines only if it needs 60% of a core or more. They would hold up other
//!   sessions' bases.
//! - A donor keeps such cuts for 10 s, if its copies leave memory for them. Without the cut, the learner replays. If a round
//!   breaks off, it loads its base again.
//!
//! **By pages.** This is for a copy that no donor has a cut of: one that was built from its own disk, or has fallen behind.
//! Its speed is measured as it replays. If replay would take too long, it sends its page hashes and gets the pages that
//! differ. Lines can follow. If the transfer breaks off, it loads its own base again.
//!
//! - Too long means 1.5 s for a copy that needs at least 60% of a core. It means 2.5 s for any other copy, or after a delta
//!   sync that gained nothing. The limit is higher where a delta sync would be slow too: over a link of low capacity, and
//!   just after an outage.
//! - No copy makes a delta sync while its source works through a backlog. A copy that has been hot before always replays if
//!   it is under 0.8 s behind.
//! - A host whose copy needs 97% of a core or more is excluded, unless the source is already out of range. A source that
//!   cannot keep up with its inputs hands over. The only possible standby is first given 15 s to recover. A learner that is
//!   too slow still takes the place of a voter that drains, if no other host in range can.

use std::time::Duration;

use crate::{CatchUp, HOT, HostId, Index, Time};

/// Bytes a second: for a base that is early, and for a donor that hashes a cut and compares its memory with it.
const BASE_RATE: f32 = 50e6;
const COMPARING_RATE: f32 = 4e9;
/// A round trip, two waits for the donor's copy, and a new instance.
const LEAST_ROUND_S: f32 = 0.05;
/// A kept cut takes as much memory as a copy, so it is not asked for to save less replay than this.
const WORTH_KEEPING_S: f32 = 0.5;
/// A base that is early is paced to take 5 s. One that took longer, at less than this rate, came over a full link.
const PACED_BASE_S: f32 = 6.5;
const FULL_LINK_RATE: f32 = 20e6;
/// A copy that needs this much of a thread to keep up would never catch up if it had to share one.
pub(super) const STRAINED: f32 = 0.6;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub catch_up: CatchUp,
    pub load: f32,
    pub state_bytes: u64,
}

impl Pace {
    pub fn wants_cut_kept(self) -> bool {
        self.replays_for_over(WORTH_KEEPING_S, (self.state_bytes as f32 / BASE_RATE).max(1.0))
    }

    fn wants_lines(self, behind: Duration) -> bool {
        let round = LEAST_ROUND_S + self.state_bytes as f32 / COMPARING_RATE;
        behind > HOT && self.replays_for_over(2.0 * round, (behind - HOT).as_secs_f32())
    }

    fn replays_for_over(self, seconds: f32, behind: f32) -> bool {
        match self.catch_up {
            CatchUp::Replay => false,
            // A copy that cannot keep up would look hot for a moment, and fall behind again.
            _ if self.load >= 1.0 => false,
            CatchUp::Pages => true,
            CatchUp::Either => behind * self.load > seconds * (1.0 - self.load),
        }
    }
}

/// A request after which the donor keeps its cut.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub donor: HostId,
    began: Time,
    /// The log's end at that time.
    end: Index,
    /// How far behind the copy was, if it asked for lines.
    pub behind: Option<Duration>,
}

impl Round {
    pub fn first(donor: HostId, began: Time, end: Index) -> Self {
        Self { donor, began, end, behind: None }
    }

    /// This round has brought the copy to `reached`. Rounds go on while each halves the backlog.
    pub fn next(self, now: Time, reached: Index, end: Index, pace: Pace) -> Option<Self> {
        let share = end.beyond(reached) as f32 / end.beyond(self.end) as f32;
        let took = now.since(self.began).as_secs_f32();
        // Lines there would hold up other sessions' bases, and replay holds up nothing.
        if pace.load < STRAINED && took > PACED_BASE_S.max(pace.state_bytes as f32 / FULL_LINK_RATE) {
            return None;
        }
        let behind = Duration::try_from_secs_f32(took * share).ok()?;
        let gains = self.behind.is_none_or(|before| behind < before / 2);
        (gains && pace.wants_lines(behind)).then_some(Self { began: now, end, behind: Some(behind), ..self })
    }
}
