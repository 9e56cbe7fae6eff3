//! What a report says of a run in which each machine had a cell of its own.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};
use statite_sky::ProcessId;

use crate::cluster::BookingCounts;

const NOT_SHOWN: [&str; 4] = [
    "contention between sessions for a satellite's cores, memory and disk",
    "the loss of a machine",
    "stations that serve all of a site's sessions, since each cell has its own",
    "the cost to hosts of telling each other their bookings, which the labs carry",
];

/// `cell_per_machine` in the report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellPerMachine {
    pub does_not_show: Vec<String>,
    /// How many host processes were started.
    pub processes: usize,
    /// Those that were started under load, when a packet was sent to them, which had to be sent again.
    pub started_on_demand: Vec<ProcessId>,
    pub bookings: BookingCounts,
}

impl CellPerMachine {
    pub(crate) fn new(processes: usize, started_on_demand: Vec<ProcessId>, bookings: BookingCounts) -> Self {
        Self { does_not_show: NOT_SHOWN.map(String::from).into(), processes, started_on_demand, bookings }
    }

    pub(super) fn absorb(&mut self, other: Self) {
        self.processes += other.processes;
        self.started_on_demand.extend(other.started_on_demand);
        self.bookings.sent += other.bookings.sent;
        self.bookings.received += other.bookings.received;
        self.bookings.delivered += other.bookings.delivered;
    }
}

impl Display for CellPerMachine {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let BookingCounts { sent, received, .. } = self.bookings;
        writeln!(
            f,
            "one cell for each machine: {} processes, {} of them started on demand; {received} of {sent} reports of bookings arrived",
            self.processes,
            self.started_on_demand.len()
        )?;
        self.does_not_show.iter().try_for_each(|what| writeln!(f, "      this does not show {what}"))
    }
}
