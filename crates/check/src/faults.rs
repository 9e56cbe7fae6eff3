//! The faults that have hit one session, and which times they account for.

use statite_sky::SkyTime;

use crate::limits::AFTERMATH;
use crate::{Fault, Severity};

pub(crate) struct Hit {
    pub began: SkyTime,
    pub ended: SkyTime,
    pub fault: Fault,
}

impl Hit {
    pub fn new(began: SkyTime, fault: &Fault) -> Self {
        Self { began, ended: began.saturating_add(fault.lasts), fault: fault.clone() }
    }

    /// Whether `from..=until` overlaps the fault or the [`AFTERMATH`] that follows it.
    pub fn touches(&self, from: SkyTime, until: SkyTime) -> bool {
        self.began <= until && from <= self.ended.saturating_add(AFTERMATH)
    }
}

#[derive(Default)]
pub(crate) struct Faults(Vec<Hit>);

impl Faults {
    pub fn add(&mut self, at: SkyTime, fault: &Fault) {
        self.0.push(Hit::new(at, fault));
    }

    pub fn touching(&self, from: SkyTime, until: SkyTime) -> impl Iterator<Item = &Hit> {
        self.0.iter().filter(move |hit| hit.touches(from, until))
    }

    pub fn touch(&self, from: SkyTime, until: SkyTime) -> bool {
        self.touching(from, until).next().is_some()
    }

    pub fn delay_packets(&self, at: SkyTime) -> bool {
        self.touching(at, at).any(|hit| hit.fault.delays_packets || hit.fault.severity == Severity::Absence)
    }

    /// An input that was due at `due` has been served, so the faults that had ended by then destroyed no data.
    pub fn survived(&mut self, due: SkyTime) {
        for hit in self.0.iter_mut().filter(|hit| hit.fault.severity == Severity::Fatal && hit.ended < due) {
            hit.fault.severity = Severity::Outage;
        }
    }

    pub fn fatal_by(&self, at: SkyTime) -> bool {
        self.0.iter().any(|hit| hit.began <= at && hit.fault.severity == Severity::Fatal)
    }
}
