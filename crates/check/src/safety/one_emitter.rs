//! Promise 1: each term has one host, and no host sends once a later term has.
//!
//! Packets are judged by when they left their hosts, so network delay can neither cause a violation nor hide one. Any
//! uncertainty in those times counts against the older term. A late packet is excused during a fault that delays
//! packets. Its contents are still checked against the other promises, so it can only repeat what was committed.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::{HostId, Term};
use statite_sky::SkyTime;

use crate::Departure;
use crate::faults::Faults;
use crate::violation::{Check, require};

/// A packet from a term older than these would fail the check of its departure time anyway.
const TERMS_KEPT: usize = 1024;

pub(super) struct OneEmitter {
    allowance: Duration,
    terms: BTreeMap<Term, Emitter>,
}

struct Emitter {
    host: HostId,
    /// The earliest time at which the term's first packet can have left.
    began: SkyTime,
    /// The latest time at which the term's last packet can have left, ignoring packets that a fault excuses.
    ended: SkyTime,
}

impl OneEmitter {
    pub fn new(allowance: Duration) -> Self {
        Self { allowance, terms: BTreeMap::new() }
    }

    pub fn arrived(
        &mut self,
        at: SkyTime,
        sent: Option<Departure>,
        host: HostId,
        term: Term,
        faults: &Faults,
    ) -> Check {
        let Departure { earliest, latest } = sent.unwrap_or(Departure { earliest: at, latest: at });
        let is_excused = faults.delay_packets(at);
        let emitter =
            self.terms.entry(term).or_insert(Emitter { host, began: SkyTime::MAX, ended: SkyTime::ZERO });
        let (owner, is_first) = (emitter.host, earliest < emitter.began);
        emitter.began = emitter.began.min(earliest);
        if !is_excused {
            emitter.ended = emitter.ended.max(latest);
        }
        if self.terms.len() > TERMS_KEPT {
            self.terms.pop_first();
        }
        require!(owner == host, "hosts {} and {} both emitted in term {term}", owner.0, host.0);
        if is_excused {
            return Ok(());
        }
        if let Some((&later, new)) = self.terms.range(term.next()..).min_by_key(|(_, new)| new.began) {
            self.judge((host, term, latest), (later, new.began))?;
        }
        // The network may have delayed this term's first packet until after the older term's last, so check that order
        // too.
        match self.terms.range(..term).take_while(|_| is_first).max_by_key(|(_, old)| old.ended) {
            Some((&older, old)) => self.judge((old.host, older, old.ended), (term, earliest)),
            None => Ok(()),
        }
    }

    fn judge(&self, (host, term, sent): (HostId, Term, SkyTime), (later, since): (Term, SkyTime)) -> Check {
        let behind = sent.saturating_sub(since);
        require!(
            behind <= self.allowance,
            "host {} emitted in term {term}, {behind:.1?} after term {later} had",
            host.0
        );
        Ok(())
    }
}
