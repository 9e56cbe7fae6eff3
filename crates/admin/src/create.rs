//! Putting bundles on hosts, and founding sessions.

use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::wire::{HostStatus, Request, Response, Role, SessionStatus, State};
use statite_protocol::{
    HostId, Index, MemberId, Needs, Position, ProtocolVersion, RequestDigest, SessionSpec, SiteId, SiteName,
    SpeedReport,
};
use statite_sky::{BusyShares, CellId};

use super::{Call, Operator, OperatorError, Reply, Survey, done};

/// Long enough for a busy crew to elect a source and sync one entry.
const STARTING_TIME: Duration = Duration::from_secs(30);
/// Founders that are not busy have done that within this time. Other hosts, some of them dead, are asked only after it.
const USUAL_STARTING_TIME: Duration = Duration::from_secs(2);
/// How many crews are tried before the last one's failure is reported. Each failure rules out one
/// host, and over a crowded sea dozens of the nearest may be full.
const MAX_CREWS: usize = 48;
/// How many salts are tried. With this many, both of two equally good hosts are almost always considered.
const SALTS: u64 = 8;
/// How long a host may take over its first trial, and how often it is asked for the result.
const TRIAL_WITHIN: Duration = Duration::from_secs(2);
const TRIAL_POLL: Duration = Duration::from_millis(10);
/// If a session would keep each of its hosts busy for less than this share of the time, no faster hosts are sought.
const LOW_BUSY_SHARE: f32 = 0.2;

#[derive(Clone, Debug)]
pub struct NewSession {
    pub name: String,
    pub site: SiteId,
    /// The app's bundle, encoded.
    pub bundle: Bytes,
    /// Given to the app's first turn.
    pub args: Bytes,
    /// A first guess, by which hosts decide whether they have room.
    pub needs: Needs,
    /// Sessions with different salts spread over equally good hosts.
    pub salt: u64,
    /// By default it is chosen by the site, and by the load that hosts measure.
    pub cell: Option<CellId>,
    /// Record its name at every station of its site first, and fail if that is taken. Otherwise the caller makes sure
    /// that the name is free, and stations learn it from the session's source.
    pub claims_name: bool,
    /// Recorded with its name. See [`Operator::create_once`].
    pub request: Option<RequestDigest>,
}

impl NewSession {
    pub fn new(name: impl Into<String>, site: SiteId, bundle: Bytes) -> Self {
        let (args, needs) = <_>::default();
        Self {
            name: name.into(),
            site,
            bundle,
            args,
            needs,
            salt: rand::random(),
            cell: None,
            claims_name: false,
            request: None,
        }
    }

    fn spec(&self, site: SiteName, founders: [MemberId; 3], first_version: ProtocolVersion) -> SessionSpec {
        let (name, args, bundle) = (self.name.clone(), self.args.clone(), blake3::hash(&self.bundle).into());
        SessionSpec {
            name,
            site,
            bundle,
            args,
            founders,
            ancestors: Vec::new(),
            kept_id: None,
            first_version,
        }
    }
}

impl Operator {
    /// From now on the hosts that have not answered `survey` are chosen as founders only if there is no crew without them.
    /// Each would take as long to fail as a dead host is dialled.
    pub fn pass_over_silent_hosts(&mut self, survey: &Survey) {
        let silent = survey.hosts.iter().filter(|(_, it)| matches!(it, Err(OperatorError::Unreachable(_))));
        self.passed_over = silent.map(|&(process, _)| process).collect();
    }

    /// Founds a session on three hosts that the sky suggests, passing over any that fail or decline.
    /// Its cell becomes the current one. It is on two disks when this succeeds.
    pub fn create(&mut self, new: &NewSession) -> Result<SessionSpec, OperatorError> {
        let spec = self.begin_creating(new)?;
        let (session, founders) = (spec.id(), spec.founders.map(|it| it.host().in_cell(self.cell)));
        let began = Instant::now();
        let has_committed = |operator: &mut Self| {
            let source = match began.elapsed() < USUAL_STARTING_TIME {
                true => operator.source_among(&founders, session),
                false => operator.source_of(session).ok(),
            };
            let (_, source) = source?;
            (source.committed > Index(0) && source.is_noted && source.state != Some(State::ClosedSince))
                .then_some(())
        };
        // It is not deleted if this fails: it could start, and acknowledge an input, between any look and the deletion.
        let started = self.within(STARTING_TIME, has_committed);
        started.ok_or(OperatorError::Unstarted { session, founders })?;
        self.await_every_founders_disk(&spec);
        Ok(spec)
    }

    /// One that has synced nothing looks emptied after a power cut, and the session would then need an operator. It runs
    /// without that disk, so one that hangs is not waited for any longer.
    pub(super) fn await_every_founders_disk(&mut self, spec: &SessionSpec) {
        let mut unsynced = Vec::from(spec.founders.map(MemberId::host));
        self.within(USUAL_STARTING_TIME, |operator| {
            let mut replies =
                operator.call_each(&unsynced, &Call::Node(Request::AwaitTombstones)).into_iter();
            unsynced.retain(|_| matches!(replies.next(), Some(Ok(Reply::Node(Response::Pending)))));
            unsynced.is_empty().then_some(())
        });
    }

    /// The same without waiting. A founder answers before it has synced anything, so a restart may yet lose the session.
    pub fn begin_creating(&mut self, new: &NewSession) -> Result<SessionSpec, OperatorError> {
        if new.args.len() > statite_protocol::MAX_PAYLOAD {
            return Err(OperatorError::LongArguments(new.args.len()));
        }
        let spec = self.choose_founders(new, |_, _| Ok(()));
        let founded = spec.and_then(|spec| self.found(spec, |spec| Call::Node(Request::Found(spec))));
        self.end_choice(new);
        founded
    }

    /// Returns a session spec whose founders have reserved their identities, and have been `prepare`d.
    pub(super) fn choose_founders(
        &mut self,
        new: &NewSession,
        prepare: impl Fn(&mut Self, &mut SessionSpec) -> Result<(), (HostId, OperatorError)>,
    ) -> Result<SessionSpec, OperatorError> {
        let mut first_failure = None;
        for cell in new.cell.map_or_else(|| self.cells_for(new), |cell| vec![cell]) {
            self.cell = cell;
            match self.choose_in_cell(new, &prepare) {
                Ok(spec) => {
                    self.name_choice(new, spec.id());
                    let told = if new.claims_name {
                        self.claim_name(&spec, new.request)
                    } else {
                        self.announce(&spec)
                    };
                    return told.inspect_err(|_| self.cancel_reservations(spec.founders)).map(|()| spec);
                }
                Err(failure) => _ = first_failure.get_or_insert(failure),
            }
        }
        Err(first_failure.expect("there is at least one cell"))
    }

    fn choose_in_cell(
        &mut self,
        new: &NewSession,
        prepare: impl Fn(&mut Self, &mut SessionSpec) -> Result<(), (HostId, OperatorError)>,
    ) -> Result<SessionSpec, OperatorError> {
        let site = self.cluster.sky.stable_name(new.site);
        let site = site.ok_or_else(|| OperatorError::NoCrew(new.site.0.to_string()))?;
        let (mut avoid, mut error) = (Vec::new(), OperatorError::NoCrew(site.to_string()));
        let mut busy = BusyShares::default();
        let silent =
            Vec::from_iter(self.passed_over.iter().filter(|it| it.cell == self.cell).map(|it| it.host));
        for _ in 0..MAX_CREWS {
            let crew = self.capable_crew(new, &[&avoid[..], &silent].concat(), &mut busy);
            let Some(hosts) = crew.or_else(|| self.capable_crew(new, &avoid, &mut busy)) else { break };
            let mut made = Vec::new();
            let version = self.cluster().file.protocol;
            let reserved =
                self.reserve(new, hosts, &mut made).map(|founders| new.spec(site, founders, version));
            match reserved.and_then(|mut spec| prepare(self, &mut spec).map(|()| spec)) {
                Ok(spec) => return Ok(spec),
                Err((host, failure)) => {
                    self.cancel_reservations(made.into_iter().filter(|it| it.host() != host));
                    avoid.push(host);
                    error = failure;
                }
            }
        }
        Err(error)
    }

    /// They would take the room that the next crew, or the next command, asks those hosts for.
    fn cancel_reservations(&mut self, members: impl IntoIterator<Item = MemberId>) {
        self.call_all(members.into_iter().map(|it| (it.host(), Call::Node(Request::CancelReservation(it)))));
    }

    /// Chooses a crew and measures its hosts. Repeats while a newly measured host proves slow for the session's
    /// declared needs.
    fn capable_crew(
        &mut self,
        new: &NewSession,
        avoid: &[HostId],
        busy: &mut BusyShares,
    ) -> Option<[HostId; 3]> {
        loop {
            let crew = self.lightest_crew(new, avoid, busy)?;
            let unmeasured: Vec<_> = crew
                .into_iter()
                .filter(|host| new.needs.cores > 0.0 && !busy.by_host.contains_key(host))
                .collect();
            // A host that does not answer is found out when it is asked to reserve.
            let share = |speed: Option<SpeedReport>| speed.map_or(0.0, |it| it.busy_share(&new.needs));
            busy.by_host
                .extend(unmeasured.iter().copied().zip(self.speeds_of(&unmeasured).into_iter().map(share)));
            if unmeasured.iter().all(|&host| busy.of(host) < LOW_BUSY_SHARE) {
                return Some(crew);
            }
        }
    }

    fn speeds_of(&mut self, hosts: &[HostId]) -> Vec<Option<SpeedReport>> {
        let began = Instant::now();
        loop {
            let replies = self.call_each(hosts, &Call::Node(Request::Speed));
            let is_pending = replies.iter().any(|reply| matches!(reply, Ok(Reply::Node(Response::Pending))));
            if !is_pending || began.elapsed() > TRIAL_WITHIN {
                let speed =
                    |reply| if let Ok(Reply::Node(Response::Speed(it))) = reply { Some(it) } else { None };
                return replies.into_iter().map(speed).collect();
            }
            std::thread::sleep(TRIAL_POLL);
        }
    }

    /// Asks placement for a crew with each of a few salts, and takes the one whose source leads the least
    /// state. Sessions that start on one host tend to stay together, and a random salt alone spreads a few
    /// large sessions unevenly.
    fn lightest_crew(
        &mut self,
        new: &NewSession,
        avoid: &[HostId],
        busy: &BusyShares,
    ) -> Option<[HostId; 3]> {
        let (sky, now) = (self.cluster.sky.clone(), self.cluster.sky_time(Instant::now()));
        let mut crews: Vec<[HostId; 3]> = Vec::new();
        for salt in (0..SALTS).map(|number| new.salt.wrapping_add(number)) {
            let crew = sky.first_crew_given(busy, new.site, salt, avoid, now)?;
            if crews.iter().all(|other| other[0] != crew[0]) {
                crews.push(crew);
            }
        }
        if let [only] = crews[..] {
            return Some(only);
        }
        let sources: Vec<_> = crews.iter().map(|crew| crew[0]).collect();
        let loads = self
            .status_of(&sources)
            .into_iter()
            .map(|status| status.map_or(u64::MAX, |it| led_state_bytes(&it)));
        loads.zip(crews).min_by_key(|&(load, _)| load).map(|(_, crew)| crew)
    }

    /// `made` is given the reservations that succeed, even if another fails.
    fn reserve(
        &mut self,
        new: &NewSession,
        hosts: [HostId; 3],
        made: &mut Vec<MemberId>,
    ) -> Result<[MemberId; 3], (HostId, OperatorError)> {
        for (host, uploaded) in hosts.into_iter().zip(self.upload(&hosts, &new.bundle)) {
            uploaded.map_err(|error| (host, error))?;
        }
        // Each host adds the app's large assets, unless it has them in memory for another session.
        let mut needs = new.needs;
        needs.workload.app.copy_from_slice(&blake3::hash(&new.bundle).as_bytes()[..8]);
        let mut replies = self.call_each(&hosts, &Call::Node(Request::Reserve(needs))).into_iter();
        let [first, second, third] =
            hosts.map(|host| match replies.next().expect("one answer for each host") {
                Ok(Reply::Node(Response::Reserved(member))) if member.host() == host => Ok(member),
                Ok(_) => Err((host, OperatorError::Garbled(host))),
                Err(error) => Err((host, error)),
            });
        made.extend([&first, &second, &third].into_iter().flatten());
        Ok([first?, second?, third?])
    }

    /// Two founders are a majority: the session then exists, and replaces the third by itself.
    /// With fewer, no other crew is tried, since an answer may merely have been lost.
    pub(super) fn found(
        &mut self,
        spec: SessionSpec,
        call: fn(SessionSpec) -> Call,
    ) -> Result<SessionSpec, OperatorError> {
        let hosts = spec.founders.map(MemberId::host);
        let replies = self.call_each(&hosts, &call(spec.clone()));
        if replies.iter().all(|reply| matches!(reply, Err(OperatorError::Refused { .. }))) {
            self.withdraw_name(&spec);
        }
        let second_failure =
            hosts.into_iter().zip(replies).filter_map(|(h, reply)| done(h, reply).err()).nth(1);
        second_failure.map_or(Ok(spec), Err)
    }
}

/// The state of the sessions that a host leads, or has just founded and is about to lead.
fn led_state_bytes(status: &HostStatus) -> u64 {
    let leads = |held: &&SessionStatus| match held.role {
        Role::Source { .. } => true,
        Role::Follower(_) => {
            let first = held.crew.voters.first().map(|founder| founder.host());
            held.log_end <= Position::RESTORED && first == Some(status.host)
        }
        Role::Recovered => false,
    };
    status.sessions.iter().filter(leads).fold(0, |sum, held| sum.saturating_add(held.needs.state_bytes))
}
