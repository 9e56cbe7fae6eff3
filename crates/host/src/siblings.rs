//! Schedules a process's reports to its siblings, which are the same host's processes in other cells. They
//! share the host's links, so each tells the others of the bookings that it knows.

use std::time::{Duration, Instant};

use statite_sky::{Booking, ProcessId};

const LEAST_REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Takes the bookings that one process knows.
pub type BookingSink = Box<dyn Fn(Vec<Booking>) + Send + Sync>;

pub struct Siblings {
    process: ProcessId,
    pub processes: Vec<ProcessId>,
    /// See [`Environment::join_other_cells`](crate::Environment::join_other_cells).
    pub(crate) elsewhere: Option<BookingSink>,
    reported: Option<Instant>,
}

impl Siblings {
    pub fn new(own: ProcessId, cells: u16) -> Self {
        let processes = own.host.processes(cells).filter(|&other| other != own).collect();
        Self { process: own, processes, elsewhere: None, reported: None }
    }

    pub(crate) fn and_elsewhere(self, elsewhere: Option<BookingSink>) -> Self {
        Self { elsewhere, ..self }
    }

    pub fn set_cells(&mut self, cells: u16) {
        self.processes = Self::new(self.process, cells).processes;
    }

    /// Whether to report now. An empty report keeps the connection ready.
    pub fn is_due(&mut self, now: Instant) -> bool {
        let has_any = !self.processes.is_empty() || self.elsewhere.is_some();
        let is_due = has_any && self.reported.is_none_or(|at| now >= at + LEAST_REPORT_INTERVAL);
        if is_due {
            self.reported = Some(now);
        }
        is_due
    }
}
