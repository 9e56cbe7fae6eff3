//! The fleet as hosts and stations described it in one round of questions, judged, and sorted with the worst first.
//!
//! `console/fleet/globals.d.ts` has the same types.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use statite_admin::{Operator, OperatorError, SessionHeadsets, SessionSurvey, Unheld};
use statite_check::Spread;
use statite_protocol::wire::{State, Wanted};
use statite_protocol::{HostId, SessionId, SiteName};
use statite_sky::{Location, Sky, SkyTime};

use crate::commands::session::condition::{advice, waits_for};
use crate::commands::status::{self, stations};
use crate::output::{count, list, millis, span};

/// A session is to resume within this time of a fault.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A host has the first of these that any of its cells has.
const HOST_STATES: [&str; 6] = ["silent", "faulty", "disk-failing", "draining", "away", "up"];

#[derive(Serialize)]
pub struct Snapshot {
    /// Why it is not whole, if it is not.
    gaps: Vec<String>,
    sessions: Vec<Session>,
    sites: Vec<Site>,
    hosts: Vec<Host>,
    pauses: Spread,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Tone {
    Good,
    Waiting,
    Bad,
}

#[derive(Serialize)]
struct Session {
    id: String,
    name: String,
    site: SiteName,
    state: &'static str,
    tone: Tone,
    problem: Option<String>,
    advice: Option<&'static str>,
    source: Option<HostId>,
    crew: Vec<HostId>,
    state_bytes: Option<u64>,
    /// `None` unless every station of its site has answered.
    headsets: Option<u32>,
    worst_pause_ms: Option<f64>,
}

#[derive(Serialize)]
struct Site {
    name: SiteName,
    tone: Tone,
    place: Option<Location>,
    is_whole: bool,
    stations: Vec<stations::Row>,
    pauses: Spread,
}

#[derive(Serialize)]
struct Host {
    host: HostId,
    state: &'static str,
    is_source: bool,
    place: Option<Location>,
}

impl Snapshot {
    pub fn ask(operator: &mut Operator) -> Result<Self, OperatorError> {
        operator.reset();
        let mut survey = operator.survey()?;
        operator.consult_stations(&mut survey, &Wanted::Open);
        let mut stations = stations::Stations::ask(operator).rows;
        let (sky, now) = (&operator.cluster().sky, operator.cluster().sky_time(Instant::now()));
        let hosts = Host::all(
            survey.hosts.iter().map(|(process, status)| status::Row::new(sky, now, *process, status)),
            sky,
            now,
        );

        let held = survey.sessions().into_iter().filter(SessionSurvey::is_open);
        let unheld = survey.unheld().into_iter().filter(|it| !it.is_unstarted);
        let all = held
            .map(|it| (it.id(), Session::held(&it, &hosts)))
            .chain(unheld.map(|it| (it.id, Session::unheld(it))));
        let mut sessions = Vec::from_iter(all.map(|(id, session)| session.with_headsets(id, &stations)));
        sessions.sort_by_cached_key(|it| {
            let affected = it.headsets.filter(|_| it.tone != Tone::Good).unwrap_or(0);
            (Reverse((it.tone, affected)), it.state == State::Parked.name(), it.name.clone())
        });

        let pauses = pauses_at(&stations);
        let mut sites = Vec::from_iter(sky.sites().filter_map(|site| {
            let name = sky.stable_name(site)?;
            let stations = Vec::from_iter(stations.extract_if(.., |it| it.id.site == name));
            let is_whole = survey.gaps.iter().all(|gap| gap.site != name);
            Some(Site::new(name, sky.site_location(site), is_whole, stations, &sessions))
        }));
        sites.sort_by_cached_key(|it| (Reverse(it.tone), it.name.to_string()));
        let gaps = survey
            .gaps
            .iter()
            .map(|gap| format!("Sessions of {} may be missing: {gap}.", gap.site))
            .collect();
        Ok(Self { gaps, sessions, sites, hosts: hosts.into_values().collect(), pauses })
    }
}

impl Session {
    fn held(session: &SessionSurvey, hosts: &BTreeMap<HostId, Host>) -> Self {
        let status = session.status();
        let crew = Vec::from_iter(status.crew.voters.iter().map(|voter| voter.host()));
        let dead = Vec::from_iter(
            crew.iter()
                .filter(|it| hosts.get(it).is_some_and(|it| it.state == "silent"))
                .filter(|it| session.holders.iter().all(|(holder, _)| holder != *it)),
        );
        let waiting = waits_for(session)
            .filter(|_| session.state() != Some(&State::Waking))
            .map(|what| format!("Waits for {what}"));
        let problem = waiting
            .or_else(|| (!dead.is_empty()).then(|| format!("Its crew has yet to replace {}", list(dead))));
        let is_usual = |it: &State| it.is_healthy() || matches!(it, State::Closing { .. } | State::Restoring);
        Self {
            id: session.id().to_string(),
            name: status.name.clone(),
            site: status.site,
            state: session.state_name(),
            tone: match problem {
                _ if !session.state().is_some_and(is_usual) => Tone::Bad,
                Some(_) => Tone::Waiting,
                None => Tone::Good,
            },
            problem,
            advice: advice(session),
            source: session.source(),
            crew,
            state_bytes: Some(status.needs.state_bytes),
            headsets: None,
            worst_pause_ms: None,
        }
    }

    fn unheld(session: Unheld) -> Self {
        Self {
            id: session.id.to_string(),
            site: session.site,
            state: session.state_name(),
            tone: Tone::Bad,
            problem: Some(format!("Waits for {}", session.waits_for())),
            advice: None,
            source: None,
            name: session.name,
            crew: session.silent,
            state_bytes: None,
            headsets: None,
            worst_pause_ms: None,
        }
    }

    /// Hosts can call a session healthy while its headsets get no service.
    fn with_headsets(mut self, id: SessionId, stations: &[stations::Row]) -> Self {
        let infos =
            Vec::from_iter(stations.iter().filter(|it| it.id.site == self.site).map(|it| it.info.as_ref()));
        let mut all = SessionHeadsets::default();
        infos.iter().flatten().filter_map(|it| it.headsets.sessions.get(&id)).for_each(|it| all.merge(it));
        self.headsets = (!infos.is_empty() && infos.iter().all(Option::is_some)).then_some(all.connected);
        self.worst_pause_ms = all.recent_pauses.into_iter().max().map(millis);
        let complaint = match all.refused {
            0 if all.longest_wait <= LONGEST_WAIT => return self,
            0 => format!("An input has waited for {}", span(all.longest_wait)),
            refused => format!("{} refused", count(refused.into(), "headset")),
        };
        self.problem = Some(self.problem.map_or(complaint.clone(), |it| format!("{complaint}. {it}")));
        Self { tone: Tone::Bad, ..self }
    }
}

impl Site {
    fn new(
        name: SiteName,
        place: Option<Location>,
        is_whole: bool,
        stations: Vec<stations::Row>,
        sessions: &[Session],
    ) -> Self {
        let own = match () {
            () if !is_whole => Tone::Bad,
            () if stations.is_empty() || stations.iter().any(|it| it.state != stations::State::Up) => {
                Tone::Waiting
            }
            () => Tone::Good,
        };
        let tone = sessions.iter().filter(|it| it.site == name).map(|it| it.tone).fold(own, Tone::max);
        Self { name, tone, place, is_whole, pauses: pauses_at(&stations), stations }
    }
}

impl Host {
    fn all<'a>(
        processes: impl Iterator<Item = status::Row<'a>>,
        sky: &Sky,
        now: SkyTime,
    ) -> BTreeMap<HostId, Self> {
        let mut hosts = BTreeMap::new();
        for status::Row { host, state, source_of, disk_failing, .. } in processes {
            let state = if disk_failing { "disk-failing" } else { state };
            let whole = hosts.entry(host).or_insert_with(|| Self {
                host,
                state,
                is_source: false,
                place: sky.host_location(host, now),
            });
            whole.state = std::cmp::min_by_key(whole.state, state, |state| {
                HOST_STATES.iter().position(|it| it == state)
            });
            whole.is_source |= source_of > 0;
        }
        hosts
    }
}

fn pauses_at(stations: &[stations::Row]) -> Spread {
    let sessions = stations.iter().flat_map(|it| &it.info).flat_map(|it| it.headsets.sessions.values());
    Spread::of(sessions.flat_map(|it| &it.recent_pauses).copied().map(millis))
}
