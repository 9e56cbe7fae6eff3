//! One session as the simulator knows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_protocol::{Charter, ClientId, HostId, MemberId, SessionId};

use crate::dice::ms;
use crate::incidents::Armed;
use crate::oracle::Oracle;
use crate::plan::{Finale, Plan};
use crate::sink::Sink;

/// Uptime is logged in steps of up to a second, by a clock that may be fast.
const EXPIRY_SLACK: Duration = ms(1_200);

pub(crate) struct Session {
    pub id: SessionId,
    pub founders: [HostId; 3],
    pub first_terminal: usize,
    pub oracle: Oracle,
    pub sink: Sink,
    /// Set once the session has been asked to end, or is about to be.
    pub finale: Option<Finale>,
    /// From when the operator asks for a close, and whether by force.
    pub closes: Option<(Duration, bool)>,
    /// Since when the operator has seen it wait for a recovery to be confirmed.
    pub unconfirmed_since: Option<Duration>,
    pub armed: Option<Armed>,
    pub shared_tokens: BTreeSet<ClientId>,
    /// An incident has excused it from serving every input within two seconds.
    pub is_upset: bool,
    pub has_burst: bool,
    pub has_failed: bool,
    pub was_suspended: bool,
    /// When a source last sent each client anything, and the longest that it had gone without before.
    served: BTreeMap<ClientId, (Duration, Duration)>,
}

impl Session {
    pub fn new(charter: &Charter, first_terminal: usize, plan: &Plan) -> Self {
        Self {
            id: charter.id(),
            founders: charter.founders.map(MemberId::host),
            first_terminal,
            oracle: Oracle::new(plan.incidents.policy, plan.forgets),
            sink: Sink::default(),
            finale: None,
            closes: None,
            unconfirmed_since: None,
            armed: None,
            shared_tokens: BTreeSet::new(),
            is_upset: false,
            has_burst: false,
            has_failed: false,
            was_suspended: false,
            served: BTreeMap::new(),
        }
    }

    pub fn note_service(&mut self, client: ClientId, now: Duration) {
        let (last, longest_gap) = self.served.entry(client).or_insert((now, Duration::ZERO));
        (*last, *longest_gap) = (now, (now - *last).max(*longest_gap));
    }

    /// Whether the client has ever gone without service for as long as an expiry takes.
    pub fn may_have_expired(&self, client: ClientId, plan: &Plan, now: Duration) -> bool {
        let (last, longest_gap) = self.served.get(&client).copied().unwrap_or_default();
        longest_gap.max(now - last) + EXPIRY_SLACK >= plan.incidents.policy.client_expiry
    }
}
