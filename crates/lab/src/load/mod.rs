//! The client side of a session: a load thread offers its inputs on time, and another thread checks all that comes
//! back. A [`Journal`](crate::journal::Journal) queues events between the two, so that checking never delays an input.

mod channel;
mod checker;
mod client;
mod connector;
mod cores_for_starts;
mod headset;
mod oracle;
mod schedule;
mod session_clients;
mod worker;

pub(crate) use self::checker::{SharedChecker, check, check_on_disk_core};
pub(crate) use self::cores_for_starts::CoresForStarts;
pub(crate) use self::worker::{divide_sessions, offer};
