//! The client side of a session: a load thread offers its inputs on time, and another thread checks all that comes
//! back. A [`Journal`](crate::journal::Journal) queues events between the two, so that checking never delays an input.

mod checker;
mod client;
mod headsets;
mod oracle;
mod schedule;
mod shift;

pub(crate) use self::checker::{SharedChecker, check, check_on_disk_core};
pub(crate) use self::shift::{offer, share_out};
