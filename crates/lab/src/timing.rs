//! The lab's timeouts that depend on one another.

use std::time::Duration;

/// How often the fault runner looks at the other machines' silence, and at crews while a fault lasts.
pub(crate) const WATCH_EVERY: Duration = Duration::from_millis(50);
/// After this much silence from a machine, it is suspected.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// This much silence is an outage. Anything shorter excuses nothing.
pub(crate) const OUTAGE_AFTER: Duration = Duration::from_secs(1);
/// A live lab reports every second. After this long without a report it counts as dead, and another may rejoin as its
/// machine. By then the link emulators have also forgotten the old lab's clock.
pub(crate) const DEAD_AFTER: Duration = Duration::from_secs(4);

// A silent machine is suspected at one look and declared down at a later one.
const _: () = assert!(SUSPECT_AFTER.as_millis() + WATCH_EVERY.as_millis() < OUTAGE_AFTER.as_millis());
// The ground machines must have recorded an outage before its machine can rejoin.
const _: () = assert!(OUTAGE_AFTER.as_millis() + WATCH_EVERY.as_millis() < DEAD_AFTER.as_millis());

/// How long hosts may take to start listening.
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How long past the time allowed for setting up a session may take to answer.
pub(crate) const WARM_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long clients wait for an answer after the load. It is enough to recover a crew from its disks.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(45);
/// How long a machine waits at a milestone for the others.
pub(crate) const MILESTONE_TIMEOUT: Duration = Duration::from_secs(150);

// A machine that is stuck must time out first, because only it knows the reason.
const _: () = assert!(START_TIMEOUT.as_millis() < MILESTONE_TIMEOUT.as_millis());
const _: () = assert!(WARM_UP_TIMEOUT.as_millis() < MILESTONE_TIMEOUT.as_millis());
const _: () = assert!(DRAIN_TIMEOUT.as_millis() < MILESTONE_TIMEOUT.as_millis());
