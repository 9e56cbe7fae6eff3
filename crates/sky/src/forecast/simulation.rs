//! Sessions that do exactly as they are advised, stepped through time together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::links::{Flow, Links};
use super::load::Load;
use super::{Demand, Drained, Forecast, GroundUse, Hop, Placement, SessionDemand, SiteOutlook, Stay};
use crate::advice::{Advice, Fetching, LogPath, Situation};
use crate::booking::Bookings;
use crate::ids::{HostId, SiteId, SkyTime};
use crate::sky::Sky;

/// In orbit time. Fences fall between steps, at their advised instants.
const STEP_S: f64 = 2.0;
/// How long a session stays away from a host that declined it, in orbit time.
const EXCLUDE_FOR_S: f64 = 30.0;
const MBIT_PER_MIB: f64 = 8.388_608;
/// As promised, in real time.
const HOT_BEFORE_SET: Duration = Duration::from_secs(4);

pub(super) fn run(sky: &Sky, demand: &Demand) -> Forecast {
    let step = sky.timing.real(STEP_S);
    let mut shared = Shared {
        sky,
        step,
        now: Duration::ZERO,
        load: Load::new(sky, demand),
        links: Links::new(sky),
        bookings: Arc::default(),
        duration: demand.duration,
        placed: BTreeMap::new(),
        forecast: Forecast::default(),
    };
    let mut sites: Vec<_> = sky.sites().map(|site| SiteOutlook { site, ..SiteOutlook::default() }).collect();
    let known =
        demand.sessions.iter().enumerate().filter(|(_, session)| sky.site_name(session.site).is_some());
    let mut sessions: Vec<_> = known.map(|(index, demand)| Session::new(index, demand)).collect();

    while shared.now < demand.duration {
        shared.links.begin_step(shared.now);
        for drain in
            demand.drains.iter().filter(|it| (shared.now..shared.now + step).contains(&it.during.start))
        {
            let hosts = drained_hosts(sky, &drain.hosts, &sessions);
            for session in &mut sessions {
                session.excluded.extend(hosts.iter().map(|&host| (host, drain.during.end)));
            }
        }
        let advice: Vec<_> = sessions.iter_mut().map(|session| session.plan(&mut shared)).collect();
        shared.carry(&mut sessions);
        for (session, advice) in sessions.iter_mut().zip(advice) {
            let outlook = &mut sites[session.demand.site.0 as usize];
            outlook.session_s += step.as_secs_f64();
            if let Some((mut crew, advice)) = session.crew.take().zip(advice) {
                session.promote(&mut crew, &advice, &mut shared);
                crew.account(&advice, &shared, outlook);
                session.fence(&mut crew, &advice, &mut shared);
                session.crew = Some(crew);
            } else if !session.excluded.is_empty()
                && !sky.in_range(session.demand.site, shared.now).is_empty()
            {
                // Otherwise a few sessions that no host takes would go unnoticed among many.
                outlook.covered_s += step.as_secs_f64();
            }
        }
        shared.load.note_hosts(
            shared.now,
            sessions.iter().filter_map(|session| Some(session.crew.as_ref()?.source)),
        );

        shared.now += step;
    }

    for session in &sessions {
        sites[session.demand.site.0 as usize].sessions += 1;
        shared
            .forecast
            .stays
            .extend(session.crew.as_ref().map(|crew| session.stay(crew, demand.duration, None)));
    }
    sites.retain(|outlook| outlook.sessions > 0);
    sites.iter_mut().for_each(|outlook| outlook.gaps = gaps(sky, outlook.site, demand.duration));
    shared.forecast.stays.sort_by_key(|stay| (stay.session, stay.from));
    let (hosts, fleet_peak) = shared.load.peaks();
    Forecast {
        duration: demand.duration,
        speedup: sky.speedup(),
        sites,
        hosts,
        links: shared.links.peaks(),
        fleet_peak,
        ground: GroundUse::of(sky, demand, &shared.forecast.stays),
        ..shared.forecast
    }
}

fn drained_hosts(sky: &Sky, drained: &Drained, sessions: &[Session]) -> Vec<HostId> {
    match drained {
        Drained::Hosts(hosts) => hosts.clone(),
        Drained::PlaneOf(index) => {
            let crew = sessions.iter().find(|it| it.index == *index).and_then(|it| it.crew.as_ref());
            let plane = crew.and_then(|crew| sky.plane(crew.source));
            sky.hosts().filter(|&host| sky.plane(host) == plane).collect()
        }
    }
}

fn gaps(sky: &Sky, site: SiteId, duration: Duration) -> Vec<(SkyTime, SkyTime)> {
    let mut windows = sky.windows(site, Duration::ZERO, duration);
    windows.sort_by_key(|window| window.rise);
    let (mut gaps, mut covered) = (Vec::new(), Duration::ZERO);
    for (rise, set) in windows.iter().map(|window| (window.rise, window.set)).chain([(duration, duration)]) {
        if rise > covered {
            gaps.push((covered, rise));
        }
        covered = covered.max(set);
    }
    gaps
}

/// What all sessions share.
struct Shared<'a> {
    sky: &'a Sky,
    step: Duration,
    now: SkyTime,
    load: Load<'a>,
    links: Links<'a>,
    /// Each session's latest booking. In a forecast, every session sees the others' at once.
    bookings: Arc<Bookings>,
    forecast: Forecast,
    duration: Duration,
    /// Where in the forecast each session's present placement on each host is.
    placed: BTreeMap<(usize, HostId), usize>,
}

impl Shared<'_> {
    fn hold(&mut self, host: HostId, session: &Session, seeded: SkyTime) {
        self.load.hold(host, session.index);
        self.placed.insert((session.index, host), self.forecast.placements.len());
        let (from, until) = (self.now, self.duration);
        self.forecast.placements.push(Placement { session: session.index, host, from, seeded, until });
    }

    /// Sends one step's worth of every log and base.
    fn carry(&mut self, sessions: &mut [Session]) {
        sessions.iter().flat_map(Session::logs).for_each(|log| self.links.carry_log(log));
        let crews = sessions.iter_mut().filter_map(|session| Some((session.index, session.crew.as_mut()?)));
        let learners: Vec<_> =
            crews.flat_map(|(index, crew)| crew.learners.iter_mut().map(move |it| (index, it))).collect();
        let bases: Vec<_> =
            learners.iter().map(|(_, it)| Flow { from: it.donor, to: it.host, mbit: it.rate_mbit }).collect();
        for ((index, learner), mbit) in learners.into_iter().zip(self.links.carry_bases(&bases, self.step)) {
            learner.missing_mbit -= mbit * self.step.as_secs_f64();
            if learner.missing_mbit < 1e-6 {
                let placement = &mut self.forecast.placements[self.placed[&(index, learner.host)]];
                placement.seeded = placement.seeded.min(self.now + self.step);
            }
        }
        self.links.end_step();
    }

    fn release(&mut self, host: HostId, session: &Session) {
        self.load.release(host, session.index);
        if let Some(at) = self.placed.remove(&(session.index, host)) {
            self.forecast.placements[at].until = self.now;
        }
    }
}

struct Session<'a> {
    index: usize,
    demand: &'a SessionDemand,
    /// There is none until hosts have been found to create it on.
    crew: Option<Crew>,
    excluded: Vec<(HostId, SkyTime)>,
}

struct Crew {
    source: HostId,
    since: SkyTime,
    voters: Vec<HostId>,
    learners: Vec<Learner>,
    successor: Option<HostId>,
    log_paths: Vec<(HostId, LogPath)>,
}

struct Learner {
    host: HostId,
    donor: HostId,
    /// A deadline can be brought forward, and is never put off.
    due: SkyTime,
    missing_mbit: f64,
    rate_mbit: f64,
}

impl<'a> Session<'a> {
    fn new(index: usize, demand: &'a SessionDemand) -> Self {
        Self { index, demand, crew: None, excluded: Vec::new() }
    }

    fn plan(&mut self, shared: &mut Shared) -> Option<Advice> {
        self.excluded.retain(|&(_, until)| until > shared.now);
        let mut crew = self.crew.take().or_else(|| self.create(shared))?;
        let advice = loop {
            let advice = shared.sky.advise(&self.situation(&crew, shared), shared.now);
            let mut joining = advice
                .crew
                .iter()
                .chain(&advice.upcoming)
                .filter(|&&host| !crew.members().any(|member| member == host));
            match joining.find(|&&host| !shared.load.has_room(host, self.index)) {
                Some(&full) => self.exclude(full, shared),
                None => break advice,
            }
        };
        crew.successor = advice.next.map(|next| next.to);
        crew.log_paths.clone_from(&advice.log_paths);
        Arc::make_mut(&mut shared.bookings).insert(Arc::new(advice.booking.clone()));
        self.seed(&mut crew, &advice, shared);
        self.crew = Some(crew);
        Some(advice)
    }

    fn create(&mut self, shared: &mut Shared) -> Option<Crew> {
        loop {
            let hosts =
                shared.sky.first_crew(self.demand.site, self.demand.salt, &self.avoid(), shared.now)?;
            if let Some(&full) = hosts.iter().find(|&&host| !shared.load.has_room(host, self.index)) {
                self.exclude(full, shared);
                continue;
            }
            hosts.iter().for_each(|&host| shared.hold(host, self, shared.now));
            let [source, voters @ ..] = hosts;
            return Some(Crew {
                source,
                since: shared.now,
                voters: voters.into(),
                learners: Vec::new(),
                successor: None,
                log_paths: Vec::new(),
            });
        }
    }

    /// Adds and drops learners as advised, and sets the pace of their bases.
    fn seed(&self, crew: &mut Crew, advice: &Advice, shared: &mut Shared) {
        let expected = |host| advice.crew.contains(&host) || advice.upcoming.contains(&host);
        for dropped in crew.learners.extract_if(.., |learner| !expected(learner.host)) {
            shared.release(dropped.host, self);
        }
        let step_s = shared.step.as_secs_f64();
        for &(host, within) in &advice.seed_within {
            if !crew.members().any(|member| member == host) && !advice.waiting.contains(&host) {
                let donors =
                    advice.donors.iter().filter(|(to, _)| *to == host).flat_map(|(_, donors)| donors);
                let donor = donors
                    .copied()
                    .find(|&it| it == crew.source || crew.is_seeded(it))
                    .unwrap_or(crew.source);
                crew.learners.push(Learner {
                    host,
                    donor,
                    due: SkyTime::MAX,
                    missing_mbit: self.demand.base_mib * MBIT_PER_MIB,
                    rate_mbit: 0.0,
                });
                shared.hold(host, self, shared.duration);
                shared.forecast.bases += 1;
            }
            if let Some(learner) = crew.learners.iter_mut().find(|learner| learner.host == host) {
                learner.due = learner.due.min(shared.now + within);
                learner.rate_mbit = learner.missing_mbit.max(0.0)
                    / learner.due.saturating_sub(shared.now).as_secs_f64().max(step_s);
            }
        }
    }

    /// A voter leaves only when a learner can take its slot.
    fn promote(&self, crew: &mut Crew, advice: &Advice, shared: &mut Shared) {
        for seeded in crew
            .learners
            .extract_if(.., |learner| learner.missing_mbit < 1e-6 && advice.crew.contains(&learner.host))
        {
            let source_sets = advice.in_range.iter().find(|&&(host, _)| host == crew.source);
            if crew.successor == Some(seeded.host)
                && source_sets.is_none_or(|&(_, left)| left < HOT_BEFORE_SET)
            {
                shared.forecast.late_successors += 1;
            }
            // Of two voters that are to be removed, one that is still in range is removed last.
            let leaving = crew.voters.iter_mut().filter(|voter| !advice.crew.contains(voter));
            let slot = leaving.min_by_key(|voter| advice.in_range.iter().any(|(host, _)| host == *voter));
            let retired = slot.map_or(seeded.host, |slot| std::mem::replace(slot, seeded.host));
            shared.release(retired, self);
        }
    }

    fn fence(&self, crew: &mut Crew, advice: &Advice, shared: &mut Shared) {
        let Some(next) = advice.next.filter(|next| next.after < shared.step) else { return };
        let (sky, source, at) = (shared.sky, crew.source, shared.now + next.after);
        let Some(route) = sky.route(source, next.to, at) else { return };
        let mesh = |from, to| Some(sky.route(from, to, at)?.delay);
        let Some(slot) = crew.voters.iter().position(|&voter| voter == next.to) else { return };
        let old_third = crew.voters[1 - slot];
        let is_ready = |it: &Learner| {
            it.missing_mbit < 1e-6 && advice.crossing.is_some_and(|plan| plan.voter == Some(it.host))
        };
        if let Some(learner) = crew.learners.iter().position(is_ready) {
            shared.release(old_third, self);
            crew.voters[1 - slot] = crew.learners.remove(learner).host;
        }

        let ground = |host| sky.ground_delay(host, self.demand.site, at);
        let legs = ground(source).zip(ground(next.to));
        let forwarded = advice.crossing.filter(|crossing| crossing.via_site);
        let across = forwarded.and(legs).map_or(route.delay, |(down, up)| route.delay.min(down + up));
        let commit = |host, third| 2 * mesh(host, third).map_or(across, |far| far.min(across));
        let usual = 2 * mesh(source, old_third).map_or(route.delay, |far| far.min(route.delay));
        // The worst-served input reaches the old source just after the fence, and is passed on. In a crossing it may
        // be the first that the old source leaves to its successor to release.
        let slowest =
            commit(next.to, crew.voters[1 - slot]).max(advice.crossing.map_or(Duration::ZERO, |_| usual));
        let pause = legs.map(|(old, new)| (across + slowest + new).saturating_sub(usual + old));
        let copies = forwarded.map_or(0.0, |crossing| if crossing.voter.is_some() { 2.0 } else { 1.0 });
        let forwarded_mbit = copies * self.demand.log_mbit;
        let hop = Hop { to: next.to, delay: route.delay, links: route.links.len(), pause, forwarded_mbit };
        shared.forecast.stays.push(self.stay(crew, at, Some(hop)));
        std::mem::swap(&mut crew.voters[slot], &mut crew.source);
        (crew.since, crew.successor, crew.log_paths) = (at, None, Vec::new());
    }

    fn situation(&self, crew: &Crew, shared: &Shared) -> Situation {
        let bytes = |mbit: f64| (mbit * 1e6 / 8.0) as u64;
        let fetching = crew.learners.iter().filter(|learner| !crew.is_seeded(learner.host));
        let fetching = fetching.map(|&Learner { host, donor, missing_mbit, .. }| Fetching {
            host,
            donor: Some(donor),
            bytes_left: Some(bytes(missing_mbit)),
        });
        let site = shared.sky.stable_name(self.demand.site).expect("sessions at other sites are left out");
        Situation {
            tenure: shared.now.saturating_sub(crew.since),
            members: crew.members().collect(),
            successor: crew.successor,
            hot: crew.members().filter(|&host| crew.is_seeded(host)).collect(),
            fetching: fetching.collect(),
            state_bytes: bytes(self.demand.base_mib * MBIT_PER_MIB),
            log_bytes_per_second: bytes(self.demand.log_mbit),
            bookings: shared.bookings.clone(),
            avoid: self.avoid(),
            ..Situation::new(site, self.demand.salt, crew.source)
        }
    }

    fn avoid(&self) -> Vec<HostId> {
        self.excluded.iter().map(|&(host, _)| host).collect()
    }

    fn exclude(&mut self, host: HostId, shared: &mut Shared) {
        self.excluded.push((host, shared.now + shared.sky.timing.real(EXCLUDE_FOR_S)));
        shared.forecast.declined += 1;
    }

    fn stay(&self, crew: &Crew, until: SkyTime, hop: Option<Hop>) -> Stay {
        let (session, site) = (self.index, self.demand.site);
        Stay { session, site, host: crew.source, from: crew.since, until: until.max(crew.since), hop }
    }

    fn logs(&self) -> impl Iterator<Item = Flow> {
        self.crew.iter().flat_map(|crew| {
            crew.members().flat_map(|to| {
                let (from, (near, far)) = match crew.log_paths.iter().find(|(host, _)| *host == to) {
                    Some(&(_, LogPath::From(member))) => (member, (to, to)),
                    Some(&(_, LogPath::Over(link))) => (crew.source, link),
                    None => (crew.source, (to, to)),
                };
                let legs = [(from, near), (near, far), (far, to)].into_iter().filter(|(from, to)| from != to);
                legs.map(|(from, to)| Flow { from, to, mbit: self.demand.log_mbit })
            })
        })
    }
}

impl Crew {
    fn members(&self) -> impl Iterator<Item = HostId> {
        self.voters.iter().copied().chain(self.learners.iter().map(|learner| learner.host))
    }

    fn is_seeded(&self, host: HostId) -> bool {
        self.voters.contains(&host)
            || self.learners.iter().any(|it| it.host == host && it.missing_mbit < 1e-6)
    }

    fn account(&self, advice: &Advice, shared: &Shared, outlook: &mut SiteOutlook) {
        let in_range = |host: &HostId| advice.in_range.iter().any(|(seen, _)| seen == host);
        let step_if = |condition: bool| if condition { shared.step.as_secs_f64() } else { 0.0 };
        outlook.covered_s += step_if(!advice.in_range.is_empty());
        outlook.served_s += step_if(in_range(&self.source));
        outlook.standby_s += step_if(in_range(&self.source) && self.voters.iter().any(in_range));
        outlook.standby_offered_s += step_if(advice.in_range.len() >= 2);

        let planes = || self.voters.iter().chain([&self.source]).map(|&host| shared.sky.plane(host));
        let together =
            planes().map(|plane| planes().filter(|&other| other == plane).count()).max().unwrap_or(1);
        outlook.plane_s[together - 1] += shared.step.as_secs_f64();
    }
}
