//! The fleet as hosts and stations described it in one round of questions, judged, and sorted with the worst first.
//!
//! `console/fleet/globals.d.ts` has the same types.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

use serde::Serialize;
use statite_admin::{Operator, OperatorError, SessionSurvey, Unheld};
use statite_protocol::wire::{State, Wanted};
use statite_protocol::{HostId, ProtocolVersion, SiteName};
use statite_sky::{Location, Sky, SkyTime};

use crate::commands::cluster::versions::{BuildColumns, Versions};
use crate::commands::session::condition::{advice, waits_for};
use crate::commands::status::{self, stations};
use crate::output::list;

/// A host has the first of these that any of its cells has.
const HOST_STATES: [&str; 7] = ["silent", "faulty", "outdated", "disk-failing", "draining", "away", "up"];

#[derive(Serialize)]
pub struct Snapshot {
    /// Why it is not whole, if it is not.
    gaps: Vec<String>,
    /// What `status` says of stations, credentials, configurations and orbits, line by line.
    warnings: Vec<String>,
    sessions: Vec<Session>,
    sites: Vec<Site>,
    hosts: Vec<Host>,
    protocol: ProtocolVersion,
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
    /// The hash of the version that it runs.
    app: Option<String>,
    protocol: Option<ProtocolVersion>,
}

#[derive(Serialize)]
struct Site {
    name: SiteName,
    tone: Tone,
    place: Option<Location>,
    is_whole: bool,
    stations: Vec<stations::Row>,
}

#[derive(Serialize)]
struct Host {
    host: HostId,
    state: &'static str,
    is_source: bool,
    /// That of its oldest cell.
    #[serde(flatten)]
    build: BuildColumns,
    place: Option<Location>,
}

impl Snapshot {
    pub fn ask(operator: &mut Operator) -> Result<Self, OperatorError> {
        operator.reset();
        let mut survey = operator.survey()?;
        operator.consult_stations(&mut survey, &Wanted::Open);
        let versions = Versions::ask(operator, &survey.answering_in(None));
        let stations = stations::Stations::ask(operator);
        let (sky, now) = (&operator.cluster().sky, operator.cluster().sky_time(Instant::now()));
        let texts = [stations.warnings(versions.newest), versions.summary()]
            .into_iter()
            .chain(sky.stale_elements(SystemTime::now()));
        let warnings = Vec::from_iter(
            texts.flat_map(|it| Vec::from_iter(it.lines().filter(|it| !it.is_empty()).map(String::from))),
        );
        let mut stations = stations.rows;
        let hosts = Host::all(status::Row::all(sky, now, &survey, &versions), sky, now);

        let held = survey.sessions().into_iter().filter(SessionSurvey::is_open);
        let unheld = survey.unheld().into_iter().filter(|it| !it.is_unstarted);
        let mut sessions =
            Vec::from_iter(held.map(|it| Session::held(&it, &hosts)).chain(unheld.map(Session::unheld)));
        sessions.sort_by_cached_key(|it| (Reverse(it.tone), it.name.clone()));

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
        let protocol = operator.cluster().file.protocol;
        Ok(Self { gaps, warnings, sessions, sites, hosts: hosts.into_values().collect(), protocol })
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
        let waiting = waits_for(session).map(|what| format!("Waits for {what}"));
        let problem = waiting
            .or_else(|| (!dead.is_empty()).then(|| format!("Its crew has yet to replace {}", list(dead))));
        let is_usual = |it: &State| {
            matches!(it, State::Serving | State::Finishing | State::Closing { .. } | State::Restoring)
        };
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
            app: Some(blake3::Hash::from(status.bundle).to_string()),
            protocol: Some(status.crew.version),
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
            app: None,
            protocol: None,
        }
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
        Self { name, tone, place, is_whole, stations }
    }
}

impl Host {
    fn all(processes: Vec<status::Row>, sky: &Sky, now: SkyTime) -> BTreeMap<HostId, Self> {
        let mut hosts = BTreeMap::new();
        for status::Row { host, state, source_of, disk_failing, build, .. } in processes {
            let state = if disk_failing { "disk-failing" } else { state };
            let whole = hosts.entry(host).or_insert_with(|| Self {
                host,
                state,
                is_source: false,
                build: build.clone(),
                place: sky.host_location(host, now),
            });
            whole.state = std::cmp::min_by_key(whole.state, state, |state| {
                HOST_STATES.iter().position(|it| it == state)
            });
            whole.build = std::cmp::min_by_key(whole.build.clone(), build, |it| {
                it.0.as_ref().map_or(u16::MAX, |build| build.protocol.newest)
            });
            whole.is_source |= source_of > 0;
        }
        hosts
    }
}
