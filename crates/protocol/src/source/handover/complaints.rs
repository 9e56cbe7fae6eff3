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
use crate::timing::{COMPLAIN_AFTER, HAND_OVER_AFTER_COMPLAINT, REPORT_LIFE};
use crate::{ClientId, Seq, Term, Time};

/// The term, acknowledgement and output that a client's hello names. `None` if its hellos do not get here.
type Progress = Option<(Term, Seq, Seq)>;

#[derive(Default)]
pub(super) struct Complaints {
    /// Since when the source has been in range and free to emit.
    able_since: Option<Time>,
    /// When the oldest complaint that stands was first reported.
    oldest: Option<Time>,
    /// Those of the clients that may be complaining.
    clients: BTreeMap<ClientId, Complaint>,
    /// How long each client had gone without a complaint, when it last showed that this source was serving it.
    calm: BTreeMap<ClientId, Duration>,
}

#[derive(Clone, Copy)]
struct Complaint {
    began: Time,
    /// How far the client has got, and since when.
    progress: Progress,
    stuck_since: Time,
    /// Since when it has lacked something. One that lacks nothing gets no further on the best of links.
    owed_since: Option<Time>,
}

/// Whether the client may be waiting for word of this `term`, for an acknowledgement or for an output.
fn is_owed(member: &Member, term: Term, client: ClientId) -> bool {
    let produced = member.ledger().and_then(|it| Some(it.clients.outputs(it.clients.get(client)?).last()));
    member.local_clients().get(&client).zip(produced).is_none_or(|(it, produced)| {
        it.hello.term != term || it.hello.waiting > 0 || it.hello.outputs < produced
    })
}

impl Complaints {
    pub fn observe(&mut self, ctx: &Context, member: &Member, source: &Source) {
        let (now, tracker) = (ctx.now, &source.tracker);
        let serving_since = source.pipeline.as_ref().and_then(|it| it.serving_since());
        let serving_since = serving_since.filter(|_| !source.is_out_of_range(ctx));
        self.able_since = serving_since.map(|since| since.max(self.able_since.unwrap_or(now)));
        self.oldest = tracker.iter().filter_map(|(_, it)| it.current(now).and(it.unserved_since)).min();

        let reports = || tracker.iter().filter_map(|(_, it)| it.current(now));
        self.calm.retain(|client, _| reports().any(|it| it.hears(client)));
        let served = member.local_clients().iter();
        let served = served.filter(|(_, it)| it.complaint.is_none() && it.hello.term == source.term);
        self.calm.extend(served.map(|(&client, it)| (client, it.at.since(it.calm_since))));

        let complaining =
            reports().filter(|it| it.unserved).flat_map(|it| &it.clients).filter_map(|&client| {
                let progress = match member.local_clients().get(&client) {
                    // A follower whose own link is late hears complaints long after they were withdrawn.
                    Some(it) if it.complaint.is_none() => return None,
                    heard => heard.map(|it| (it.hello.term, it.hello.acknowledged, it.hello.outputs)),
                };
                let earlier = self.clients.get(&client);
                let stuck_since =
                    earlier.filter(|it| it.progress == progress).map_or(now, |it| it.stuck_since);
                let owed_since = is_owed(member, source.term, client)
                    .then(|| earlier.and_then(|it| it.owed_since).unwrap_or(now));
                let began = earlier.map_or(now, |it| it.began);
                Some((client, Complaint { began, progress, stuck_since, owed_since }))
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

    /// Whether a client complains to this source itself, although that has had the time to serve it.
    pub fn any_own(&self, now: Time) -> bool {
        self.clients.values().any(|it| it.progress.is_some()) && self.age(now, Time::ZERO) > COMPLAIN_AFTER
    }

    /// Whether this follower has heard one for long enough.
    pub fn have_lasted_at(&self, now: Time, follower: &Follower) -> bool {
        follower.unserved_since.is_some_and(|since| self.age(now, since) > HAND_OVER_AFTER_COMPLAINT)
    }

    /// The longest that a client has got no further, among those that complain after so long a `calm`.
    pub fn stuck_for(&self, now: Time, calm: Duration) -> Duration {
        self.after(calm).map(|it| self.age(now, it.stuck_since)).max().unwrap_or_default()
    }

    /// The longest that any client has got none of what it lacks.
    pub fn starved_for(&self, now: Time) -> Duration {
        let since = self.clients.values().filter_map(|it| Some(it.owed_since?.max(it.stuck_since)));
        since.map(|it| self.age(now, it)).max().unwrap_or_default()
    }

    /// Whether one that came after so long a `calm` has lasted long enough.
    pub fn any_new(&self, now: Time, calm: Duration) -> bool {
        self.after(calm).any(|it| self.age(now, it.began) > HAND_OVER_AFTER_COMPLAINT)
    }

    fn after(&self, calm: Duration) -> impl Iterator<Item = &Complaint> {
        let was_calm = move |client| self.calm.get(client).copied().unwrap_or_default() >= calm;
        self.clients.iter().filter(move |(client, _)| was_calm(*client)).map(|(_, it)| it)
    }

    fn age(&self, now: Time, since: Time) -> Duration {
        self.able_since.map_or(Duration::ZERO, |able| now.since(since.max(able)))
    }
}
