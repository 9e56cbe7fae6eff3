//! What hosts and stations tell each other of sessions that are parked.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Position, Term, Time};

/// How often a parked session's source reads its stations' records. It is less than the life of an idle connection.
pub(crate) const PARKED_REPORT_EVERY: Duration = Duration::from_secs(15);

/// At least `span` has passed since `entry` parked the session. Members count it on their monotonic clocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParkedTime {
    pub entry: Position,
    pub span: Duration,
}

/// What the source tells a follower about parking, so that the next source can carry on with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ParkingPlan {
    /// The session is not to be parked for so many more milliseconds.
    pub awake_millis: u64,
    /// The follower should save a base of the parked state.
    pub is_settling: bool,
    pub time: Option<Box<ParkedTime>>,
}

/// From the source of a parked session. A follower that has nothing else to do parks, and sends it back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    pub term: Term,
    /// The source's clock.
    pub stamp: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WakeCause {
    Client,
    Timer,
    Operator,
    /// A member is silent, has restarted, drains or has lost something.
    Crew,
    /// A station knows more or less than it did, or none answers.
    Stations,
    /// A member will fly out of reach.
    Sky,
}
