//! Asks the hosts outside a crew what they know of its session.
//!
//! A crew's own disks cannot tell a power cut from a crew that the session left long ago. The hosts that it moved
//! to can, since each keeps its log or a tombstone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::SkyTime;

use crate::context::Context;
use crate::wire::{CensusAnswer, Hello, Layout, PeerBody};
use crate::{Action, ClientId, Crew, Evidence, HostId, MemberId, SiteName, Term, Time};

/// How often a host is asked that has not answered yet, at first and later.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
const ASK_OFTEN_FOR: Duration = Duration::from_secs(5);
const SLOW_INTERVAL: Duration = Duration::from_millis(500);
/// The list of hosts, and each one's answer, is asked for again after this long.
const REFRESH_AFTER: Duration = Duration::from_secs(1);
/// How often a confirmed crew looks for hosts that it has not heard from.
const LATE_INTERVAL: Duration = Duration::from_secs(5);
const ANSWER_LIFE: Duration = Duration::from_secs(3);
/// A host that has been added calls its neighbours four times a second, and so brings the configuration that lists it.
const CALLED_WITHIN: Duration = Duration::from_secs(1);
const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(1);
/// The hosts that a session moves to first have all risen long before this.
const SLOWEST_CLOCK: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Census {
    /// If it is not known, every host in reach is asked.
    site: Option<SiteName>,
    stopped_at: SkyTime,
    /// `None` until the sky has said which hosts could hold the session.
    hosts: Option<Vec<HostId>>,
    asks_crew: bool,
    /// The most by which a client's clock is ahead of this host's, and the clients that have been compared.
    slow_by: Duration,
    compared: BTreeSet<ClientId>,
    /// The configuration that `hosts` is from, and the newest that one of those clients has.
    listed_from: Layout,
    newest_configuration: Layout,
    /// How many lists have been asked for and have yet to come, and how many of those predate `slow_by` or that version.
    lists_awaited: u32,
    lists_outdated: u32,
    /// Rounds are readings of the clock plus this, which no earlier census will have used.
    nonce: u64,
    since: Time,
    list_at: Time,
    ask_at: Time,
    /// With when each was asked for.
    answers: BTreeMap<HostId, (CensusAnswer, Time)>,
    /// What the asker would answer itself.
    own: Option<CensusAnswer>,
    /// The latest first answer from a host that had just started.
    start_heard_at: Option<Time>,
    /// The hosts that have proved to this source or an earlier one that the session went on. None is ever withdrawn.
    pub proven_ahead: BTreeSet<HostId>,
}

impl Census {
    pub fn new(ctx: &mut Context, site: impl Into<Option<SiteName>>, stopped_at: SkyTime) -> Self {
        let (nonce, now) = (ctx.host.random(), ctx.now);
        Self {
            site: site.into(),
            stopped_at,
            hosts: None,
            asks_crew: false,
            slow_by: Duration::ZERO,
            compared: BTreeSet::new(),
            listed_from: ctx.host.configuration,
            newest_configuration: Layout::default(),
            lists_awaited: 0,
            lists_outdated: 0,
            nonce,
            since: now,
            list_at: now,
            ask_at: now,
            answers: BTreeMap::new(),
            own: None,
            start_heard_at: None,
            proven_ahead: BTreeSet::new(),
        }
    }

    /// Asks the crew's own voters too. A recovery has their answers already, but a source does not.
    pub fn with_crew(self) -> Self {
        Self { asks_crew: true, ..self }
    }

    /// If this host's clock is slow, hosts may have risen that it does not list. If its configuration is old, hosts may
    /// have been added. Only a client's first word counts, so that none can keep the census from ending.
    pub fn compare_with(&mut self, ctx: &Context, client: ClientId, hello: &Hello) {
        if !self.compared.insert(client) {
            return;
        }
        if hello.configuration.version > self.newest_configuration.version {
            self.newest_configuration = hello.configuration;
        }
        let theirs = Duration::from_secs(hello.sky_seconds.into());
        let slow_by = theirs.saturating_sub(ctx.host.sky_time).min(SLOWEST_CLOCK);
        if slow_by > self.slow_by + CLOCKS_AGREE_WITHIN {
            self.slow_by = slow_by;
            self.discard_list(ctx.now);
        }
    }

    pub fn lacks_configuration(&self) -> bool {
        let (own, newest) = (self.listed_from, self.newest_configuration);
        own.version < newest.version && own.hash != newest.hash
    }

    /// Whether hosts that the configuration lacks may be about to call. Only a signed one is passed on.
    pub fn awaits_callers(&self, ctx: &mut Context) -> bool {
        self.listed_from.version > 0 && self.start_heard_at.is_some_and(|at| !ctx.is_due(at + CALLED_WITHIN))
    }

    fn discard_list(&mut self, now: Time) {
        (self.hosts, self.list_at, self.lists_outdated) = (None, now, self.lists_awaited);
    }

    pub fn on_hosts(&mut self, now: Time, hosts: Vec<HostId>, own: CensusAnswer) {
        if own.has_just_started && self.own.is_none() {
            self.start_heard_at = Some(now);
        }
        self.own = Some(own);
        self.lists_awaited = self.lists_awaited.saturating_sub(1);
        if let Some(left) = self.lists_outdated.checked_sub(1) {
            self.lists_outdated = left;
            return;
        }
        if self.hosts.as_ref() != Some(&hosts) {
            (self.hosts, self.ask_at) = (Some(hosts), now);
        }
    }

    pub fn on_reply(&mut self, now: Time, from: HostId, round: u64, answer: CensusAnswer) {
        let asked_at = Time::at(Duration::from_micros(round.wrapping_sub(self.nonce)));
        let is_latest = self.answers.get(&from).is_none_or(|&(_, earlier)| earlier <= asked_at);
        if (self.since..=now).contains(&asked_at) && is_latest {
            if answer.has_just_started && !self.answers.contains_key(&from) {
                self.start_heard_at = Some(now);
            }
            self.answers.insert(from, (answer, asked_at));
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, crew: &Crew) {
        self.list_hosts(ctx, crew, REFRESH_AFTER);
        if !ctx.is_due(self.ask_at) {
            return;
        }
        self.ask_at =
            ctx.now + if ctx.now < self.since + ASK_OFTEN_FOR { ASK_INTERVAL } else { SLOW_INTERVAL };
        ctx.wake_at(self.ask_at);
        self.ask(ctx, self.unanswered_within(ctx, crew, REFRESH_AFTER).unwrap_or_default());
    }

    /// For a crew that has been confirmed. A newer configuration or a corrected clock may yet name other hosts. One that
    /// runs in another crew is asked until it has stopped, since each of its answers has that crew contradicted.
    ///
    /// A crew that has accepted a loss asks them all, since any may know of a later owner of its state.
    pub fn poll_late(&mut self, ctx: &mut Context, crew: &Crew) {
        self.list_hosts(ctx, crew, LATE_INTERVAL);
        if ctx.now >= self.ask_at {
            self.ask_at = ctx.now + LATE_INTERVAL;
            let is_rival = |it: &Evidence| it.is_running && it.crew.reformed != crew.reformed;
            let is_open = |host: &HostId| {
                crew.loss_accepted > Term(0)
                    || self
                        .answers
                        .get(host)
                        .is_none_or(|(answer, _)| answer.evidence.as_ref().is_some_and(is_rival))
            };
            let hosts = self.hosts.iter().flatten().copied().filter(is_open);
            self.ask(ctx, hosts.filter(|&host| host != ctx.host.id).collect());
        }
    }

    fn list_hosts(&mut self, ctx: &mut Context, crew: &Crew, interval: Duration) {
        if self.listed_from != ctx.host.configuration {
            self.listed_from = ctx.host.configuration;
            self.discard_list(ctx.now);
        }
        if ctx.now >= self.list_at {
            self.list_at = ctx.now + interval;
            let (session, site, stopped_at) = (ctx.session, self.site, self.stopped_at);
            ctx.act(Action::ListHosts {
                session,
                site,
                crew: crew.hosts(),
                stopped_at,
                slow_by: self.slow_by,
            });
            self.lists_awaited += 1;
        }
    }

    fn ask(&self, ctx: &mut Context, hosts: Vec<HostId>) {
        let round = self.nonce.wrapping_add(ctx.now.since(Time::ZERO).as_micros() as u64);
        hosts.into_iter().for_each(|host| ctx.send(host, PeerBody::Census { round }));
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
        self.answers.iter().filter_map(|(&host, (answer, _))| Some((host, answer.evidence.as_ref()?)))
    }

    /// Every host's last answer, with that of the asker, `me`.
    pub fn answers(&self, me: HostId) -> impl Iterator<Item = (HostId, &CensusAnswer)> {
        let others = self.answers.iter().map(|(&host, (answer, _))| (host, answer));
        self.own.iter().map(move |own| (me, own)).chain(others)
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
        let can_answer = |host| host != ctx.host.id && !ctx.host.revoked.contains(&host);
        Some(asked.into_iter().filter(|&host| can_answer(host) && is_due(host)).collect())
    }
}

#[cfg(test)]
mod tests;
