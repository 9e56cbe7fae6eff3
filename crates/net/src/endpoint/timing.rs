//! The timeouts for making and admitting a connection, and how they depend on each other.

use std::time::Duration;

use crate::clocks::TOLERANCE;

/// How often a host that does not answer is dialled again.
pub(super) const DIAL_INTERVAL: Duration = Duration::from_millis(150);
/// How long an attempt waits for its first answer, unless answers have been coming later than that.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_millis(600);
/// A connection that has not been admitted after this long is closed.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A handshake that has taken this long gives way to a new caller, if there is no other room.
pub(super) const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A handshake that has taken this long may give way even to a caller at its own address.
pub(super) const SLOW_AFTER: Duration = Duration::from_millis(300);
/// How long dialling continues after the owner last asked for a host.
pub(super) const KEEP_DIALLING_FOR: Duration = Duration::from_secs(1);
/// How long one host's live messages wait for a connection to another. The protocol repeats what it still needs.
pub(super) const KEEP_UNSENT_FOR: Duration = Duration::from_secs(2);
/// How long dialling stays slowed after an answer that came too late.
pub(super) const BACK_OFF_FOR: Duration = Duration::from_secs(10);
/// A host that dials us within this time of our connecting to it was dialling simultaneously. One that dials
/// later has lost the connection that we still hold.
pub(super) const SIMULTANEOUS_DIAL_TIME: Duration = Duration::from_secs(1);
/// A host that has called from elsewhere is refused if its address in the book has not answered after this long.
pub(super) const ADDRESS_TIMEOUT: Duration = Duration::from_millis(2500);
/// How often a host's address in the book is tried, while it is connected from elsewhere and that has not answered.
pub(super) const RECHECK_ADDRESS_EVERY: Duration = Duration::from_secs(5);

/// How often an unanswered request for the time, or an unconfirmed renewal, is repeated.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How often this machine's clock is compared with the agreed time, and others are asked while that is in doubt.
pub(super) const RECHECK_TIME_EVERY: Duration = Duration::from_secs(1);
/// How long admission waits for clocks to agree. After that a host assumes that it is alone, and uses its own estimate.
pub(super) const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A reading of the time that took longer may have waited in a frozen process, and says too little about the time.
pub(super) const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A renewal takes two signature checks on the owner's thread, so each peer is rate-limited.
pub(super) const LEAST_RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
/// A station proves one token this often on a connection that its clients share. A host takes twice as many.
pub(super) const PROOF_INTERVAL: Duration = Duration::from_millis(2);
/// How far proofs may run ahead of that rate, as they do when they have waited in a queue.
pub(super) const PROOF_BURST: Duration = Duration::from_millis(16);

// Attempts overlap, so that a path whose round trip exceeds the interval still connects.
const _: () = assert!(DIAL_INTERVAL.as_micros() < ANSWER_TIMEOUT.as_micros());
// A handshake takes more than the one round trip that its first answer does.
const _: () = assert!(ANSWER_TIMEOUT.as_micros() < HANDSHAKE_TIMEOUT.as_micros());
// A connection that is waiting for clocks to agree must be judged before it is closed as unfinished.
const _: () = assert!(AGREEMENT_TIMEOUT.as_micros() < HANDSHAKE_TIMEOUT.as_micros());
// Such a caller must be told why, before its connection is closed as unfinished.
const _: () =
    assert!(ADDRESS_TIMEOUT.as_micros() + ASK_AGAIN_AFTER.as_micros() < HANDSHAKE_TIMEOUT.as_micros());
// A lost request for the time must be repeated while admission is still waiting for it.
const _: () = assert!(ASK_AGAIN_AFTER.as_micros() < AGREEMENT_TIMEOUT.as_micros());
// Otherwise the peer's rate limit would drop repeated renewals.
const _: () = assert!(LEAST_RENEWAL_INTERVAL.as_micros() < ASK_AGAIN_AFTER.as_micros());
// A reading is as old as its round trip at most, which must not make a correct clock disagree.
const _: () = assert!(LONGEST_ROUND_TRIP.as_micros() < TOLERANCE.as_micros());
