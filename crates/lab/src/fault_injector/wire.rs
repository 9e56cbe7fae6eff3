//! Messages between the lab and a fault injector: one line of JSON each, over a socket pair.

use std::io::{self, BufRead, BufReader, Write};
use std::num::NonZeroU32;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use statite_admin::FeedEvent;
use statite_protocol::{Notice, SessionId};
use statite_sky::Booking;

use crate::scenario::Phase;

/// The lab's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Setup {
    /// Keep writes in memory until they are synced, so that a power loss can drop them.
    pub volatile: bool,
    pub conditions: Conditions,
    pub traps: Vec<Trap>,
    /// The lab carries bookings to and from the host's cells on other machines.
    pub relays_bookings: bool,
}

/// The emulated machine's condition. It persists across the host's restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Conditions {
    pub speed: f64,
    /// `speed` is relative to the reference processor, if this machine's is faster.
    pub calibrated: bool,
    pub least_turn_time: Duration,
    pub cores: Option<NonZeroU32>,
    pub clock_offset_s: f64,
    pub disk_full: bool,
    pub sync_delay: Duration,
}

/// A breakpoint: blocks a host when a session enters a phase, so that a fault can be injected exactly there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Trap {
    pub id: TrapId,
    /// `None` is any session.
    pub session: Option<SessionId>,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrapId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    Conditions(Conditions),
    Arm(Trap),
    /// Also releases a host that the trap is blocking.
    Disarm(TrapId),
    LosePower,
    /// What the host's other cells have booked.
    Bookings(Vec<Booking>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    /// The host has read its disk and bound its sockets.
    Listening,
    Notice(SessionId, Notice),
    Sprung(TrapId, SessionId, Notice),
    /// A full or slow disk has affected an operation, for the first time since the conditions changed.
    DiskFelt,
    Explained(SessionId, FeedEvent),
    AppLog(SessionId, String),
    /// For the host's other cells.
    Bookings(Vec<Booking>),
    /// The answer to [`Order::Bookings`].
    BookingsTaken,
}

pub(crate) fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    socket.write_all(&line)
}

/// `None` once the other side has gone.
pub(crate) fn receive<T: DeserializeOwned>(socket: &mut BufReader<UnixStream>) -> Option<T> {
    let mut line = String::new();
    socket.read_line(&mut line).ok()?;
    serde_json::from_str(&line).ok()
}
