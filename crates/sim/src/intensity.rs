//! How severe the faults of a run are.

/// How severe a run's faults are, which decides what is required of the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Intensity {
    /// Handovers and operator's moves only.
    Calm,
    /// One fault at a time. Service must resume within two seconds, and the crew must be repaired.
    Single,
    /// Overlapping faults, of which at most one damages a disk. Nothing may be lost.
    Storm,
    /// Any number of disks are damaged. The session may be lost, but only if its clients are told.
    Disaster,
}
