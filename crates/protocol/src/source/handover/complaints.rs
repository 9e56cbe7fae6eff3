//! What clients' complaints to the followers say about this source.
//!
//! A client complains if it gets nothing, and also if it is served late. Only the time since the source has been able to
//! serve counts against it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::member::Member;
use crate::source::Source;
use crate::source::follower_tracker::Follower;
use crate::timing::{HAND_OVER_AFTER_COMPLAINT, REPORT_LIFE};
use crate::{ClientId, Seq, Term, Time};

/// The term, acknowledgement and output that a client's hello names. `None` if its hellos do not get here.
type Progress = Option<(Term, Seq, Seq)>;

#[derive(Default)]
pub(super) struct Complaints {
    /// Since when the source has been in range and free to emit.
    able_since: Option<Time>,
    /// When the oldest complaint that stands was first reported.
    oldest: Option<Time>,
    /// For each client that may be complaining, how far it has got, and since when.
    clients: BTreeMap<ClientId, (Progress, Time)>,
}

impl Complaints {
    pub fn observe(&mut self, ctx: &Context, member: &Member, source: &Source) {
        let (now, tracker) = (ctx.now, &source.tracker);
        let serving_since = source.pipeline.as_ref().and_then(|it| it.serving_since());
        let serving_since = serving_since.filter(|_| !source.is_out_of_range(ctx));
        self.able_since = serving_since.map(|since| since.max(self.able_since.unwrap_or(now)));
        self.oldest = tracker.iter().filter_map(|(_, it)| it.current(now).and(it.unserved_since)).min();

        let reports = tracker.iter().filter_map(|(_, it)| it.current(now)).filter(|it| it.unserved);
        let complaining = reports.flat_map(|it| &it.clients).filter_map(|&client| {
            let progress = match member.local_clients().get(&client) {
                // A follower whose own link is late hears complaints long after they were withdrawn.
                Some(it) if it.complaint.is_none() => return None,
                heard => heard.map(|it| (it.hello.term, it.hello.acknowledged, it.hello.outputs)),
            };
            let unchanged = self.clients.get(&client).copied().filter(|it| it.0 == progress);
            Some((client, unchanged.unwrap_or((progress, now))))
        });
        self.clients = complaining.collect();
    }

    pub fn any(&self) -> bool {
        self.oldest.is_some()
    }

    /// Whether one was standing when the source became able to serve.
    pub fn any_inherited(&self) -> bool {
        self.oldest.zip(self.able_since).is_some_and(|(oldest, able)| oldest < able + REPORT_LIFE)
    }

    /// Whether this follower has heard one for long enough.
    pub fn have_lasted_at(&self, now: Time, follower: &Follower) -> bool {
        follower.unserved_since.is_some_and(|since| self.age(now, since) > HAND_OVER_AFTER_COMPLAINT)
    }

    /// The longest that a client which complains has got no further.
    pub fn stuck_for(&self, now: Time) -> Duration {
        self.clients.values().map(|&(_, since)| self.age(now, since)).max().unwrap_or_default()
    }

    fn age(&self, now: Time, since: Time) -> Duration {
        self.able_since.map_or(Duration::ZERO, |able| now.since(since.max(able)))
    }
}
