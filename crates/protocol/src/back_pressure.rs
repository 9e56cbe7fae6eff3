//! The limits on what a session holds for its clients, in bytes, and the order in which they must take effect.

/// With this much input received and not yet run, a client is asked to wait.
pub(crate) const CONGESTED_INPUT_BYTES: usize = 1 << 20;
/// The most that a stream has on its way, each way.
pub(crate) const MOST_IN_FLIGHT_BYTES: usize = 2 << 20;
/// With this much, its further inputs are dropped. It is not told that they arrived, so it sends them again.
pub(crate) const FULL_INPUT_BYTES: usize = CONGESTED_INPUT_BYTES + MOST_IN_FLIGHT_BYTES;

/// A client with more unconfirmed output than this takes congestion to be its own doing, and not an outage.
pub(crate) const OWN_CONGESTION_BYTES: usize = 1 << 20;
/// With this much, the source runs no more of that client's inputs.
pub(crate) const HOLD_CLIENT_BYTES: usize = 4 << 20;
/// With this much, the source runs no turns at all, provided that the client is confirming promptly. Broadcasts
/// caused by other clients could otherwise get it removed. Any confirming will do if no other client keeps up.
pub(crate) const HOLD_SESSION_BYTES: usize = 16 << 20;
/// With this much, the client is removed, since timers and other clients can go on producing output for it.
pub(crate) const CLIENT_LIMIT: usize = 32 << 20;
/// With this much for all clients together, the source runs no turns while any client that is still confirming, at
/// whatever speed, has more than [`OWN_CONGESTION_BYTES`]. So such a client is never the largest at the limit.
pub(crate) const HOLD_TOTAL_BYTES: usize = 112 << 20;
/// The limit for all clients together, so that a base always has room for its ledger.
pub(crate) const TOTAL_LIMIT: usize = 128 << 20;

const _: () = {
    assert!(
        OWN_CONGESTION_BYTES < HOLD_CLIENT_BYTES,
        "a client whose inputs are held must not see an outage"
    );
    assert!(
        HOLD_CLIENT_BYTES < HOLD_SESSION_BYTES,
        "a client's own inputs must be held before anyone else's"
    );
    // Up to `HOLD_CLIENT_BYTES` of output may still be uncommitted when turns stop.
    assert!(HOLD_SESSION_BYTES + HOLD_CLIENT_BYTES < CLIENT_LIMIT, "a prompt client must not be removed");
    assert!(HOLD_TOTAL_BYTES + HOLD_CLIENT_BYTES < TOTAL_LIMIT, "a client that confirms must not be removed");
    assert!(CLIENT_LIMIT < TOTAL_LIMIT, "the total is checked only once it exceeds one client's limit");
};
