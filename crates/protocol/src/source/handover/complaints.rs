//! Tells a client that gets nothing from this source from one that is served late. Both complain to the followers.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::member::Member;
use crate::source::follower_tracker::FollowerTracker;
use crate::{ClientId, Seq, Term, Time};

/// The term, acknowledgement and output that a client's hello names. `None` if its hellos do not get here.
type Progress = Option<(Term, Seq, Seq)>;

/// For each client that may be complaining, how far it has got, and since when.
#[derive(Default)]
pub(super) struct Complaints(BTreeMap<ClientId, (Progress, Time)>);

impl Complaints {
    pub fn observe(&mut self, now: Time, member: &Member, tracker: &FollowerTracker) {
        let reports = tracker.iter().filter_map(|(_, it)| it.current(now)).filter(|it| it.unserved);
        let complaining = reports.flat_map(|it| &it.clients).filter_map(|&client| {
            let progress = match member.local_clients().get(&client) {
                // A follower whose own link is late hears complaints long after they were withdrawn.
                Some(it) if it.complaint.is_none() => return None,
                heard => heard.map(|it| (it.hello.term, it.hello.acknowledged, it.hello.outputs)),
            };
            let unchanged = self.0.get(&client).copied().filter(|it| it.0 == progress);
            Some((client, unchanged.unwrap_or((progress, now))))
        });
        self.0 = complaining.collect();
    }

    /// The longest that any of them has got no further.
    pub fn stuck_for(&self, now: Time) -> Duration {
        self.0.values().map(|&(_, since)| now.since(since)).max().unwrap_or_default()
    }
}
