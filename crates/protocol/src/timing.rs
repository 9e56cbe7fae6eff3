//! The timeouts that depend on one another, and the inequalities between them, which the compiler checks.
//!
//! After the abrupt loss of a source, they expire in this order by default. A leader that has measured its crew
//! asks for another election timeout, lease and promise, which are usually far shorter: see `member/timeouts.rs`.
//!
//! | After | What happens |
//! |---|---|
//! | 250 ms | Clients say hello to every host in range |
//! | 350 ms | The lost source's lease ends |
//! | 375 ms | The followers' promises end, so a new leader may emit |
//! | 425 ms | The standby stands for election, and the other voters do by 550 ms |
//! | 600 ms | Clients that still have no service complain to the other members |
//! | 1,800 ms | Those clients report a refusal |

use std::time::Duration;

use crate::Time;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Durations cannot be compared in a constant, so the checks use milliseconds.
const fn millis(span: Duration) -> usize {
    span.as_millis() as usize
}

// Elections.

/// Raft's clock. A tick that is missed is never made up.
pub(crate) const TICK: Duration = ms(25);
/// Ticks fall on multiples of this, so a host's sessions share wake-ups and packets. If all ticked at once, the round
/// would delay their inputs.
const TICK_GRID: Duration = ms(5);

/// About [`TICK`] later.
pub(crate) fn tick_after(now: Time) -> Time {
    (now + (TICK - TICK_GRID / 2)).round_up(TICK_GRID)
}

pub(crate) const HEARTBEAT_TICKS: usize = 2;
/// The election timeout that a leader asks for until it has measured its crew, and its bounds afterwards.
pub(crate) const ELECTION_TICKS: usize = 16;
pub(crate) const DEFAULT_TIMEOUT: Duration = ms((ELECTION_TICKS * millis(TICK)) as u64);
pub(crate) const SHORTEST_TIMEOUT: Duration = ms(40);
pub(crate) const LONGEST_TIMEOUT: Duration = ms(1000);
/// Between neighbours: three round trips, for the pre-vote, the vote and the first commit.
pub(crate) const ELECTION_TAKES: Duration = ms(22);
/// What the standby, any other voter and a voter that is being removed add to the default. The last two also add their
/// rank in the crew, so that no two members stand at once.
pub(crate) const STANDBY_DELAY_TICKS: usize = 1;
pub(crate) const VOTER_DELAY_TICKS: usize = 4;
pub(crate) const OUTGOING_DELAY_TICKS: usize = 8;
/// After a split vote, a candidate stands again after between one and two times this. It exceeds any round trip.
pub(crate) const SPLIT_VOTE_TICKS: usize = 10;
/// A member that has had no leader for this long asks the crew's hosts what has become of the session.
pub(crate) const PROBE_AFTER: Duration = ms(500);
/// How long hosts, clients and the service get to object to a recovered log that holds the stations' marks.
pub(crate) const OBJECTIONS_WITHIN: Duration = Duration::from_secs(2);

/// When the standby stands, and when the last of three voters does.
const FIRST_CANDIDATE_MS: usize = (ELECTION_TICKS + STANDBY_DELAY_TICKS) * millis(TICK);
const LAST_CANDIDATE_MS: usize = (ELECTION_TICKS + VOTER_DELAY_TICKS + 2) * millis(TICK);

const _: () = {
    assert!(
        STANDBY_DELAY_TICKS < VOTER_DELAY_TICKS,
        "the standby must stand first, since it can serve at once"
    );
    assert!(VOTER_DELAY_TICKS + 2 < OUTGOING_DELAY_TICKS, "a voter that is being removed must stand last");
    assert!(FIRST_CANDIDATE_MS < millis(PROBE_AFTER), "an election must be tried before a recovery is");
};

// Leases. `member/lease.rs` says why they are safe.

/// How long a source may emit after sending a message that a majority then answered.
pub const LEASE: Duration = ms(350);
/// How long a follower makes any later leader wait, after it has answered such a message.
pub(crate) const PROMISE: Duration = ms(375);

const _: () = {
    assert!(
        100 * millis(PROMISE) >= 105 * millis(LEASE),
        "a promise must outlast the lease if clocks differ by 5%"
    );
    assert!(
        millis(PROMISE) < ELECTION_TICKS * millis(TICK),
        "an ordinary election must not wait for a promise"
    );
    assert!(4 * HEARTBEAT_TICKS * millis(TICK) < millis(LEASE), "a lease must survive a few lost heartbeats");
};

// How a source detects a lost follower.

/// How often the source sends each follower a directive, which the follower answers with a report.
pub(crate) const DIRECTIVE_INTERVAL: Duration = ms(45);
/// A report counts as current for this long after it arrived.
pub(crate) const REPORT_LIFE: Duration = ms(150);
/// A follower that does not report, or whose log does not grow, for this long is replaced.
pub(crate) const LOST_AFTER: Duration = ms(1000);
/// The same just after an election. A voter has most likely failed, and clients may be waiting for its replacement.
pub(crate) const LOST_AFTER_ELECTION: Duration = ms(300);
/// A follower on an indirect path whose log has not grown for this long is sent its entries directly for a while.
pub(crate) const PATH_STALLED_AFTER: Duration = ms(400);
/// The same for a voter that gets its entries from the other voter. If that one has stalled, nothing is committed.
pub(crate) const BOTH_VOTERS_STALLED_AFTER: Duration = ms(45);
/// The same for a voter on a detour, if neither voter is sent its entries directly. It exceeds a busy link's queue.
pub(crate) const DETOUR_STALLED_AFTER: Duration = ms(100);
/// A projection that is no further than this behind the source is hot.
pub const HOT: Duration = ms(50);

const _: () = {
    assert!(3 * millis(DIRECTIVE_INTERVAL) < millis(REPORT_LIFE), "one lost report must not matter");
    assert!(
        millis(REPORT_LIFE) < millis(LOST_AFTER_ELECTION),
        "a follower must not be both current and lost"
    );
    assert!(millis(LOST_AFTER_ELECTION) < millis(LOST_AFTER), "an election must speed up detection");
    assert!(
        2 * millis(PATH_STALLED_AFTER) < millis(LOST_AFTER),
        "a bad path must not get its follower replaced"
    );
};

// Joining a crew.

/// How long a host holds the identity with which it has accepted an invitation.
pub(crate) const OFFER_HELD_FOR: Duration = ms(4000);
/// How long after inviting that host a source may still add the identity to the crew.
pub(crate) const OFFER_USED_WITHIN: Duration = ms(2000);

const _: () = assert!(
    millis(OFFER_USED_WITHIN) < millis(OFFER_HELD_FOR),
    "a source must not use an offer that has lapsed"
);

// Clients, and the promise that a session resumes or is refused within two seconds.

pub(crate) const RESUME_WITHIN: Duration = ms(2000);
pub(crate) const HELLO_INTERVAL: Duration = ms(100);
/// After this long without service, a client says hello to every host in range.
pub(crate) const SEARCH_AFTER: Duration = ms(250);
/// After this long, its hellos complain that the source is not serving it.
pub(crate) const COMPLAIN_AFTER: Duration = ms(600);
/// After this long, it reports a refusal to its application.
pub(crate) const REFUSE_AFTER: Duration = ms(1800);
/// A source answers for as long as its lease outlives its crew. So an outage is backdated, by at most this.
pub(crate) const LONGEST_BACKDATING: Duration = ms(400);
/// How long serving an input may take without any fault.
pub(crate) const USUAL_LATENCY: Duration = ms(50);
/// How long a member remembers a complaint, while another process with the same token says hello without one.
pub(crate) const COMPLAINT_LIFE: Duration = ms(250);
/// A member forgets a client that has not said hello for this long.
pub(crate) const HELLO_LIFE: Duration = ms(600);
/// A source logs a client as away once that client has been silent for this long while the session was served.
pub(crate) const AWAY_AFTER: Duration = ms(2000);

const _: () = {
    assert!(
        millis(REFUSE_AFTER) + millis(USUAL_LATENCY) < millis(RESUME_WITHIN),
        "a refusal must come in time"
    );
    assert!(millis(LEASE) < millis(LONGEST_BACKDATING), "a source without a crew must not put off a refusal");
    assert!(
        millis(LOST_AFTER) + 2 * millis(HELLO_INTERVAL) < millis(REFUSE_AFTER),
        "a client must hear of a lost member before its refusal is due"
    );
    assert!(2 * millis(HELLO_INTERVAL) < millis(SEARCH_AFTER), "one lost hello must not start a search");
    assert!(2 * millis(HELLO_INTERVAL) < millis(COMPLAINT_LIFE), "one lost hello must not end a complaint");
    assert!(
        2 * millis(HELLO_INTERVAL) < millis(HELLO_LIFE),
        "one lost hello must not get a client forgotten"
    );
    assert!(millis(HELLO_LIFE) < millis(AWAY_AFTER), "a client is logged as away only after it is forgotten");
    assert!(
        millis(SEARCH_AFTER) < FIRST_CANDIDATE_MS,
        "a client must have reached the next source before it leads"
    );
    assert!(
        LAST_CANDIDATE_MS < millis(COMPLAIN_AFTER),
        "every voter must have stood before a client complains"
    );
    assert!(
        LAST_CANDIDATE_MS + 2 * SPLIT_VOTE_TICKS * millis(TICK) < millis(REFUSE_AFTER),
        "one split vote must not get a client refused"
    );
};

// How long a source may keep its clients waiting.

/// A source that has stopped for a fence resumes if it could not send the fence within this.
pub(crate) const STOP_LIMIT: Duration = ms(250);
/// For how many ticks a fence is sent again. If all are lost, an election follows.
pub(crate) const FENCE_REPEATS: u32 = 8;
/// A source hands over once a client has complained for this long, while the source was able to emit.
pub(crate) const HAND_OVER_AFTER_COMPLAINT: Duration = ms(300);
/// A source whose host has paused it tells clients nothing for this long, if a follower may be about to take over.
pub(crate) const PAUSED_HANDOVER_WITHIN: Duration = ms(1200);
/// When a source first retries a turn that it could not finish, if no other host is ready. It then backs off.
pub(crate) const FIRST_TURN_RETRY: Duration = ms(500);
/// The longest gap between two inputs of a paced backlog, however large they are.
pub(crate) const LONGEST_PACING_GAP: Duration = ms(100);

const _: () = {
    assert!((FENCE_REPEATS as usize) < ELECTION_TICKS, "a fence is useless once an election has begun");
    assert!(
        millis(DETOUR_STALLED_AFTER) < millis(SEARCH_AFTER),
        "a failed detour must not look like an outage"
    );
    assert!(millis(STOP_LIMIT) < millis(COMPLAIN_AFTER), "an abandoned stop must not cause a complaint");
    assert!(
        millis(COMPLAIN_AFTER) + millis(HAND_OVER_AFTER_COMPLAINT) + millis(STOP_LIMIT)
            < millis(REFUSE_AFTER),
        "a complaint must lead to a fence before the client reports a refusal"
    );
    assert!(
        millis(PAUSED_HANDOVER_WITHIN) < millis(REFUSE_AFTER),
        "a client must learn why before it reports a refusal"
    );
    assert!(
        millis(FIRST_TURN_RETRY) < millis(REFUSE_AFTER),
        "a turn must be retried before clients report a refusal"
    );
    assert!(millis(LONGEST_PACING_GAP) < millis(SEARCH_AFTER), "a client must see pacing as steady progress");
};

/// A proxy that answers pings gets the time to pass on the unconfirmed outputs at 16 kbit/s, up to a limit.
const PROXY_TIME_PER_BYTE: Duration = Duration::from_micros(500);
const PROXY_DRAINS_WITHIN: Duration = Duration::from_secs(600);

/// For how long a proxy may still be passing on so many bytes.
pub fn time_to_drain(bytes: usize) -> Duration {
    PROXY_TIME_PER_BYTE.mul_f64(bytes as f64).min(PROXY_DRAINS_WITHIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_fall_on_common_times_and_a_little_lateness_does_not_add_up() {
        let after = |micros| tick_after(Time::at(Duration::from_micros(micros))).since(Time::ZERO);
        assert_eq!([0, 700, 2400, 2600, 4999].map(after), [25, 25, 25, 30, 30].map(ms));
    }
}
