//! A host's answers to the polls by which stations are refilled, and the refusals that it passes on for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::Node;
use crate::wire::{Holdings, HostRequest, NO_DATA, Poll, Reason, Remains, ToStation};
use crate::{
    Action, End, Ending, Facts, LastCrew, ProtocolVersion, SessionId, SiteName, StationId, Term, Time,
};

/// A few packets' worth, since the loss of one loses them all.
const LISTED_AT_ONCE: usize = 64;
/// A station polls every second.
const POLL_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Polls {
    latest: BTreeMap<StationId, (Time, Poll)>,
    /// See [`Poll::sample`].
    samples: BTreeMap<SiteName, SessionId>,
    /// The stations whose lists have lacked closes that were in doubt. They are asked to begin again.
    short_lists: BTreeSet<StationId>,
    /// The latest forced closes of each site that have reached no host of their crews. Only its stations store those, so one
    /// that has restarted, perhaps on an old disk, is told of them.
    discarded: BTreeMap<SiteName, VecDeque<SessionId>>,
}

impl Polls {
    fn remember_discarded(&mut self, site: SiteName, sessions: &[SessionId]) {
        for &session in sessions.iter().take(LISTED_AT_ONCE) {
            let known = self.discarded.entry(site).or_default();
            if !known.contains(&session) {
                known.push_front(session);
                known.truncate(LISTED_AT_ONCE);
            }
        }
    }

    /// What the stations of `site` have for the clients of a session that has no crew, and the term to tell it in.
    pub fn refusal(
        &self,
        now: Time,
        site: SiteName,
        session: SessionId,
        clients_term: Term,
    ) -> Option<(Term, Reason)> {
        let polls = || {
            self.latest
                .iter()
                .filter(|(from, (at, _))| from.site == site && now.since(*at) < POLL_LIFE)
                .map(|(_, (_, poll))| poll)
        };
        if polls().any(|poll| poll.discarded.contains(&session)) {
            return Some((clients_term.next(), Reason::Ended(Ending::Discarded)));
        }
        polls()
            .any(|poll| poll.missing.contains(&session))
            .then(|| (clients_term, Reason::Suspended(NO_DATA.into())))
    }
}

impl Node {
    pub(super) fn on_poll(&mut self, now: Time, station: StationId, poll: Poll) {
        let mut listed =
            poll.list_from.map_or_else(Vec::new, |first| self.sessions_from(first, station.site));
        let (short_lists, first) = (&mut self.polls.short_lists, SessionId::default());
        let has_doubts = !self.doubted_closes.is_empty();
        if has_doubts {
            short_lists.insert(station);
        } else if poll.list_from == Some(first) {
            short_lists.remove(&station);
        }
        let lists_again = !has_doubts && poll.list_from.is_none() && short_lists.contains(&station);
        let next = listed.get(LISTED_AT_ONCE).copied().or(lists_again.then_some(first));
        listed.truncate(LISTED_AT_ONCE);
        let asked = listed.iter().chain(&poll.unheard);
        let held = asked.filter_map(|&it| Some((it, self.remains(it, station.site)?)));
        let has_started =
            poll.list_from == Some(first) && self.host.cluster_version >= ProtocolVersion::SEVEN;
        let discarded = self.polls.discarded.get(&station.site).filter(|_| has_started).into_iter().flatten();
        let holdings = Holdings {
            from: poll.to,
            sessions: held.chain(discarded.map(|&it| (it, Remains::Discarded))).collect(),
            listed_from: poll.list_from,
            next,
            sample: self.polls.samples.get(&station.site).copied().filter(|_| poll.list_from.is_some()),
        };
        if poll.list_from.is_some() || lists_again || !holdings.sessions.is_empty() {
            let request = HostRequest::Holdings(holdings.into());
            let message = ToStation { session: SessionId::default(), request };
            self.host.act(Action::SendToStation { to: station, message });
        }
        if let Some(sample) = poll.sample {
            self.polls.samples.entry(station.site).or_insert(sample);
        }
        self.polls.remember_discarded(station.site, &poll.discarded);
        self.polls.latest.retain(|_, (at, _)| now.since(*at) < POLL_LIFE);
        self.polls.latest.insert(station, (now, poll));
    }

    /// In order, the site's next sessions of which this host has a log or the tombstone of a close. There are more than
    /// `LISTED_AT_ONCE`, unless these are the last.
    fn sessions_from(&self, first: SessionId, site: SiteName) -> Vec<SessionId> {
        let closed = self
            .tombstones
            .range(first..)
            .filter(|(_, it)| it.ending.is_some() && it.site.is_none_or(|own| own == site));
        let closed = closed.map(|(session, _)| session).take(LISTED_AT_ONCE + 1);
        let held = self
            .replicas
            .keys()
            .chain(self.recovered_replicas.keys())
            .filter(|&&it| it >= first && self.site_of(it) == Some(site));
        Vec::from_iter(BTreeSet::from_iter(closed.chain(held).copied()))
    }

    /// `None` if the session is another site's, has only moved on from here, or may have been reopened.
    fn remains(&self, session: SessionId, site: SiteName) -> Option<Remains> {
        let deleted = self.tombstones.get(&session).filter(|_| self.identity(session).is_none());
        if let Some(tombstone) = self.recorded_tombstone(session).or(deleted) {
            let (origin, owner) = (tombstone.origin, tombstone.owner);
            let may_be_here = tombstone.site.is_none_or(|it| it == site);
            return tombstone.ending.filter(|_| may_be_here && !tombstone.is_in_doubt()).map(|_| {
                Remains::Closed {
                    facts: Facts { origin, owner, end: End::Closed, has_tombstone: true, ..Facts::default() },
                    crew: LastCrew::of(&tombstone.crew),
                    is_committed: tombstone.progress.is_some(),
                }
            });
        }
        let joined = self.replicas.get(&session).map(|it| (&it.member.consensus.spec, it.member.ledger()));
        let recovered = || self.recovered_replicas.get(&session).map(|it| (&it.metadata.spec, None));
        let Some((spec, ledger)) = joined.or_else(recovered) else { return Some(Remains::Nothing) };
        let mut facts = ledger.map_or_else(|| Facts::of_spec(spec), |ledger| Facts::of_log(spec, ledger));
        facts.is_saved |= self.has_unlogged_save(session);
        let stopped = self.recovered_replicas.get(&session).and_then(|_| self.evidence(session));
        (spec.site == site).then(|| Remains::Log(facts, stopped.and_then(|it| it.least_mark())))
    }
}
