//! Promise 1: each term has one host, and no host sends once a later term has.
//!
//! Packets are judged by when they left their hosts, so the network can neither cause a breach nor hide
//! one. Whatever is uncertain about those times counts against the older term. A fault that delays packets
//! excuses more; what such a packet says is still held to the other promises, so it can only repeat what
//! was committed.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::{HostId, Term};
use statite_sky::SkyTime;

use crate::Departure;
use crate::faults::Faults;
use crate::violation::{Check, require};

/// Anything from a term that has been forgotten is far too late anyway.
const TERMS_KEPT: usize = 1024;

pub(super) struct OneEmitter {
    allowance: Duration,
    terms: BTreeMap<Term, Emitter>,
}

struct Emitter {
    host: HostId,
    /// The earliest that its first packet can have left.
    began: SkyTime,
    /// The latest that its last packet can have left, of those that no fault excuses.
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
        // If the network held up a term's first packet, the older term's have been here for some time.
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
