//! Asks the hosts outside a crew what they know of its session.
//!
//! A crew's own disks cannot tell a power cut from a crew that the session left long ago. The hosts that it moved
//! to can, since each keeps its log or a tombstone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::SkyTime;

use crate::context::Context;
use crate::wire::PeerBody;
use crate::{Action, Crew, Evidence, HostId, MemberId, SiteName, Time};

/// How often a host is asked that has not answered yet, at first and later.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
const ASK_OFTEN_FOR: Duration = Duration::from_secs(5);
const SLOW_INTERVAL: Duration = Duration::from_millis(500);
/// The list of hosts, and each one's answer, is asked for again after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(1);
const ANSWER_LIFE: Duration = Duration::from_secs(3);

pub(crate) struct Census {
    site: SiteName,
    stopped_at: SkyTime,
    /// `None` until the sky has said which hosts could hold the session.
    hosts: Option<Vec<HostId>>,
    asks_crew: bool,
    /// Rounds are readings of the clock plus this, which no earlier census will have used.
    nonce: u64,
    since: Time,
    list_at: Time,
    ask_at: Time,
    /// With when each was asked for.
    answers: BTreeMap<HostId, (Option<Evidence>, Time)>,
}

impl Census {
    pub fn new(ctx: &mut Context, site: SiteName, stopped_at: SkyTime) -> Self {
        let (nonce, now) = (ctx.host.random(), ctx.now);
        Self {
            site,
            stopped_at,
            hosts: None,
            asks_crew: false,
            nonce,
            since: now,
            list_at: now,
            ask_at: now,
            answers: BTreeMap::new(),
        }
    }

    /// Asks the crew's own voters too. A recovery has their answers already, but a source does not.
    pub fn with_crew(self) -> Self {
        Self { asks_crew: true, ..self }
    }

    pub fn on_hosts(&mut self, now: Time, hosts: Vec<HostId>) {
        if self.hosts.replace(hosts).is_none() {
            self.ask_at = now;
        }
    }

    pub fn on_reply(&mut self, now: Time, from: HostId, round: u64, evidence: Option<Evidence>) {
        let asked_at = Time::at(Duration::from_micros(round.wrapping_sub(self.nonce)));
        let is_latest = self.answers.get(&from).is_none_or(|&(_, earlier)| earlier <= asked_at);
        if (self.since..=now).contains(&asked_at) && is_latest {
            self.answers.insert(from, (evidence, asked_at));
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, crew: &Crew) {
        if ctx.now >= self.list_at {
            self.list_at = ctx.now + REFRESH_AFTER;
            let (session, site, stopped_at) = (ctx.session, self.site, self.stopped_at);
            ctx.act(Action::ListHosts { session, site, crew: crew.hosts(), stopped_at });
        }
        if !ctx.is_due(self.ask_at) {
            return;
        }
        self.ask_at =
            ctx.now + if ctx.now < self.since + ASK_OFTEN_FOR { ASK_INTERVAL } else { SLOW_INTERVAL };
        ctx.wake_at(self.ask_at);
        let round = self.nonce.wrapping_add(ctx.now.since(Time::ZERO).as_micros() as u64);
        for host in self.unanswered_within(ctx, crew, REFRESH_AFTER).unwrap_or_default() {
            ctx.send(host, PeerBody::Census { round });
        }
    }

    /// Whether hosts have had this long to answer.
    pub fn has_lasted(&self, ctx: &mut Context, span: Duration) -> bool {
        ctx.is_due(self.since + span)
    }

    /// The hosts that are asked and have not answered lately. `None` while it is not known whom to ask.
    pub fn silent(&self, ctx: &Context, crew: &Crew) -> Option<Vec<HostId>> {
        self.unanswered_within(ctx, crew, ANSWER_LIFE)
    }

    /// What each host has shown last. That stays true when the host falls silent or leaves the site.
    pub fn evidence(&self) -> impl Iterator<Item = (HostId, &Evidence)> {
        self.answers.iter().filter_map(|(&host, (evidence, _))| Some((host, evidence.as_ref()?)))
    }

    pub fn has_answered_lately(&self, now: Time, host: HostId) -> bool {
        self.answers.get(&host).is_some_and(|&(_, asked_at)| now < asked_at + ANSWER_LIFE)
    }

    fn unanswered_within(&self, ctx: &Context, crew: &Crew, span: Duration) -> Option<Vec<HostId>> {
        let voters = || crew.electors().map(MemberId::host);
        let outside =
            self.hosts.as_ref()?.iter().copied().filter(|&host| voters().all(|voter| voter != host));
        let asked: BTreeSet<_> = outside.chain(voters().filter(|_| self.asks_crew)).collect();
        let is_due = |host| self.answers.get(&host).is_none_or(|&(_, asked_at)| ctx.now >= asked_at + span);
        Some(asked.into_iter().filter(|&host| host != ctx.host.id && is_due(host)).collect())
    }
}
