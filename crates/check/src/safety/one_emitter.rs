//! Promise 1: each term has one host, and no host sends once a later term has.
//!
//! Clients see arrivals, not departures, so an older term may trail a newer one by the difference
//! in their flight times. A fault that delays packets excuses more; what such a packet says is
//! still held to the other promises, so it can only repeat what was committed.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::{HostId, Term};
use statite_sky::SkyTime;

use crate::faults::Faults;
use crate::violation::{Check, require};

/// Anything from a term that has been forgotten is far too late anyway.
const TERMS_KEPT: usize = 1024;

pub(super) struct OneEmitter {
    flight_spread: Duration,
    /// Each term's host, and when it was first heard.
    terms: BTreeMap<Term, (HostId, SkyTime)>,
}

impl OneEmitter {
    pub fn new(flight_spread: Duration) -> Self {
        Self { flight_spread, terms: BTreeMap::new() }
    }

    pub fn arrived(&mut self, at: SkyTime, host: HostId, term: Term, faults: &Faults) -> Check {
        let (owner, _) = *self.terms.entry(term).or_insert((host, at));
        if self.terms.len() > TERMS_KEPT {
            self.terms.pop_first();
        }
        require!(owner == host, "hosts {} and {} both emitted in term {term}", owner.0, host.0);
        if let Some((later, &(_, since))) =
            self.terms.range(term.next()..).min_by_key(|(_, (_, since))| *since)
        {
            let behind = at.saturating_sub(since);
            require!(
                behind <= self.flight_spread || faults.delay_packets(at),
                "host {} emitted in term {term}, {behind:.1?} after term {later} had",
                host.0
            );
        }
        Ok(())
    }
}
