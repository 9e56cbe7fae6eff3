//! The operator's client. It keeps no state about the cluster: every answer comes from asking hosts.

mod bundles;
mod calls;
mod cells;
mod clients;
mod configuration;
mod create;
mod departure;
mod discard;
mod exchange;
mod feed;
mod forced_close;
mod history;
mod keepers;
mod names;
mod new_name;
mod owner;
mod records;
mod rejections;
mod removal;
mod repeats;
mod required_version;
mod restore;
mod rights;
mod shortcut;
mod stations;
mod stranding;
mod survey;
mod unstarted;
mod upgrade;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use statite_cluster::{Cluster, LayoutOrigin};
use statite_net::{
    BindError, CellId, Credential, Endpoint, Identity, ProcessId, Rejection, Shared, StationId,
};
use statite_protocol::wire::{HostStatus, Request, Response, Role, SessionStatus};
use statite_protocol::{BundleHash, HostId, SessionId};

pub use self::bundles::AssetSource;
pub use self::calls::*;
pub use self::cells::Callee;
pub use self::create::NewSession;
pub use self::departure::{Departure, MarksOnHosts, OtherStations};
pub use self::discard::Discarded;
pub use self::feed::*;
pub use self::forced_close::ForcedClose;
pub use self::history::{Handover, Phases, Reader, handovers};
pub use self::keepers::NamesCall;
pub use self::names::{Gap, Unheld};
pub use self::new_name::{LONGEST_NAME, check_form_of_name};
pub use self::owner::{OwnerError, Search};
pub use self::records::Records;
pub use self::rejections::{Awaited, CallError, Callers};
pub use self::removal::Removal;
pub use self::repeats::Created;
pub use self::required_version::operate_if_running;
pub use self::restore::{Liveness, WriteBase};
pub use self::rights::BEYOND_THE_API;
pub use self::stations::{LinkState, Relayed, StationCall, StationInfo, StationReply};
pub use self::stranding::{CREW, forgotten, removal, stranded};
pub use self::survey::{NameError, SessionSurvey, Survey};
pub use self::upgrade::Upgraded;

#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("this needs an operator's credential, and the one given is that of {0}")]
    NotAnOperator(Identity),
    #[error("the arguments have {0} bytes, but an app can be given at most {most}; put the rest in an asset", most = statite_protocol::MAX_PAYLOAD)]
    LongArguments(usize),
    #[error("host {} does not answer; check that it runs, and its address in the cluster file", .0.number())]
    Unreachable(ProcessId),
    #[error("station {0} does not answer; check that it runs, and that a host in range of its site does")]
    SilentStation(StationId),
    #[error(
        "host {} reaches no host that it knows, so it cannot tell whether this key has been retired. Start another host, \
         or give this one the current cluster file and send it SIGHUP", .0.number()
    )]
    OutOfTouch(ProcessId),
    #[error("no host answers; check that the cluster runs, and that this is its cluster file")]
    NoHostAnswers,
    #[error("host {} {reason}", host.number())]
    Rejected { host: ProcessId, reason: Rejection },
    #[error("host {} refused: {reason}", host.number())]
    Refused { host: ProcessId, reason: String },
    #[error("host {} has a change that another operator has applied meanwhile", .0.number())]
    RivalLayout(ProcessId),
    #[error("host {} cannot store it: {reason}", host.number())]
    NotStored { host: ProcessId, reason: String },
    #[error("cannot call host {}: {cause}", host.number())]
    Unsendable { host: ProcessId, cause: statite_net::SendError },
    #[error("host {} gave an answer that makes no sense here; is it another version?", .0.0)]
    Garbled(HostId),
    #[error(
        "station {0} does not answer, and a name or an owner must be recorded at every station of its site; start \
         it, or revoke it if it is gone for good"
    )]
    StationNeeded(StationId),
    #[error(
        "site {0} has no station, so its sessions are kept as they are; run `statite cluster add-stations`"
    )]
    NoStations(statite_net::SiteName),
    #[error(
        "host {} has a configuration without station {station}, which may know more of the session; run `statite \
         cluster apply` first",
        host.number()
    )]
    UnlistedStation { host: ProcessId, station: StationId },
    #[error("no host is the source of session {0}; list the sessions to see what holds it")]
    NoSource(SessionId),
    #[error("the sky offers no three hosts for a session at site {0} now; try again when a host has risen")]
    NoCrew(String),
    #[error("session {session} was not seen to reach two hosts' disks, and may yet start")]
    Unstarted { session: SessionId, founders: [ProcessId; 3] },
    #[error("no host that answers has all of the app's assets; run `statite deploy`")]
    NoAssets,
    #[error("cannot make a base of the saved state: {0}")]
    UnwritableBase(std::io::Error),
    #[error("other attempts to create `{0}` are under way")]
    Contended(String),
    #[error(transparent)]
    Name(#[from] NameError),
}

pub struct Operator {
    cluster: Cluster,
    credential: Credential,
    /// Never empty. See [`exchange`].
    endpoints: Vec<Endpoint>,
    net: Shared,
    cell: CellId,
    choices: cells::Choices,
    /// The host through which each station was last reached.
    relays: BTreeMap<StationId, ProcessId>,
    /// See [`look_first_at`](Self::look_first_at).
    last_seen: Option<SessionSurvey>,
    /// See [`require_version`](Self::require_version).
    required_version: Option<BundleHash>,
    /// How long a host that is connected may take over one call, while that makes no progress.
    pub timeout: Duration,
    /// Where the large assets are of the apps that it gives to hosts.
    pub assets: AssetSource,
    /// Who has read which bundle's assets. A command may offer them for hundreds of sessions, so this outlasts a reset.
    checked_assets: BTreeSet<(ProcessId, BundleHash)>,
    /// How long a host may take to give its status, if that is less.
    patience: Duration,
    /// When the present wait ends.
    give_up: Option<Instant>,
    /// Whether none of the hosts that last answered had this operator's configuration.
    is_ahead: Option<bool>,
    /// A layout that a host has recorded as confirmed.
    confirmed_layout: Option<LayoutOrigin>,
    /// For a command that is to deliver the operator's own version, or compare it with the hosts'.
    pub keeps_own_version: bool,
    /// See [`pass_over_silent_hosts`](Self::pass_over_silent_hosts).
    passed_over: BTreeSet<ProcessId>,
    /// The stations that have been waited for in vain.
    silent_stations: BTreeSet<StationId>,
    /// Hosts that have said so. What they answered then does not count, even if they have caught up since.
    catching_up: BTreeSet<HostId>,
    /// The same for [`HostInfo::is_in_doubt`].
    in_doubt: BTreeSet<HostId>,
    /// A host that has refused this build as too old, and what it said.
    outdated_at: Option<(ProcessId, Rejection)>,
}

impl Operator {
    /// `bind` overrides the cluster file's local address.
    pub fn new(
        cluster: &Cluster,
        credential: Credential,
        bind: Option<SocketAddr>,
    ) -> Result<Self, OperatorError> {
        Self::with_sockets(cluster, credential, bind, exchange::sockets_for(cluster))
    }

    /// With so many sockets, however large the cluster is.
    pub fn with_sockets(
        cluster: &Cluster,
        credential: Credential,
        bind: Option<SocketAddr>,
        sockets: usize,
    ) -> Result<Self, OperatorError> {
        if !matches!(credential.identity(), Identity::Operator | Identity::Api) {
            return Err(OperatorError::NotAnOperator(credential.identity()));
        }
        let mut config = cluster.caller(bind, credential.clone());
        config.trust = configuration::trust_of(cluster).into();
        let (net, mut endpoints) = (config.shared.clone(), Vec::new());
        for _ in 0..sockets {
            endpoints.push(Endpoint::bind(config.clone())?);
            config.bind.set_port(0);
        }
        Ok(Self {
            cluster: cluster.clone(),
            credential,
            endpoints,
            net,
            cell: CellId::FIRST,
            choices: cells::Choices::default(),
            relays: BTreeMap::new(),
            last_seen: None,
            required_version: None,
            timeout: Duration::from_secs(30),
            assets: AssetSource::None,
            checked_assets: BTreeSet::new(),
            patience: Duration::MAX,
            give_up: None,
            is_ahead: None,
            confirmed_layout: None,
            keeps_own_version: false,
            passed_over: BTreeSet::new(),
            silent_stations: BTreeSet::new(),
            catching_up: BTreeSet::new(),
            in_doubt: BTreeSet::new(),
            outdated_at: None,
        })
    }

    /// Another with a socket of its own, for another thread.
    pub fn fork(&self) -> Result<Self, OperatorError> {
        let bind = SocketAddr::new(self.endpoints[0].local_address().ip(), 0);
        let new = Self::with_sockets(&self.cluster, self.credential.clone(), Some(bind), 1)?;
        Ok(Self { relays: self.relays.clone(), choices: self.choices.clone(), timeout: self.timeout, ..new })
    }

    /// Forgets what holds for one command only. An operator that is kept calls this before each.
    pub fn reset(&mut self) {
        (self.patience, self.give_up, self.assets) = (Duration::MAX, None, AssetSource::None);
        (self.cell, self.last_seen, self.required_version) = (CellId::FIRST, None, None);
        self.passed_over.clear();
        self.silent_stations.clear();
        self.catching_up.clear();
        self.in_doubt.clear();
        self.outdated_at = None;
    }

    /// From now on [`source_of`](Self::source_of) asks this session's holders first. That avoids waiting for dead hosts over
    /// other sites.
    pub fn look_first_at(&mut self, session: &SessionSurvey) {
        self.last_seen = Some(session.clone());
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The time that hosts' clocks have been found to agree on, or else this machine's.
    pub fn time(&self) -> SystemTime {
        self.net.agreed_time().unwrap_or_else(SystemTime::now)
    }

    pub fn call(&mut self, host: impl Callee, call: &Call) -> Result<Reply, OperatorError> {
        self.call_each(&[host], call).pop().expect("one answer for each host")
    }

    /// Asks the hosts at once. The answers are in the order of `hosts`.
    pub fn status_of(&mut self, hosts: &[impl Callee]) -> Vec<Result<HostStatus, OperatorError>> {
        let usual = self.timeout;
        self.timeout = usual.min(self.patience);
        let replies = self.call_each(hosts, &Call::Node(Request::Status));
        self.timeout = usual;
        let status = |(host, reply): (HostId, Result<_, _>)| match reply? {
            Reply::Node(Response::Status(status)) => Ok(status),
            _ => Err(OperatorError::Garbled(host)),
        };
        hosts.iter().map(|&host| self.process(host).host).zip(replies).map(status).collect()
    }

    /// Finds a session's source, which is in range of some site unless the session is in trouble.
    /// Its cell becomes the current one.
    pub fn source_of(&mut self, session: SessionId) -> Result<(HostId, SessionStatus), OperatorError> {
        let holders = self.last_seen.as_ref().filter(|it| it.id() == session).map(SessionSurvey::processes);
        if let Some(served) = holders.and_then(|holders| self.served_on(&holders, session)) {
            return Ok(self.last_seen.insert(served).holders[0].clone());
        }
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        let overhead: Vec<_> = sky.sites().flat_map(|site| sky.hosts_over(site, now)).collect();
        let mut processes = self.cluster.file.book.processes();
        let current = self.cell;
        let search_order = |process: &ProcessId| (!overhead.contains(&process.host), process.cell != current);
        processes.sort_by_cached_key(search_order);
        let mut groups = processes.chunk_by(|a, b| search_order(a) == search_order(b));
        groups.find_map(|group| self.source_among(group, session)).ok_or(OperatorError::NoSource(session))
    }

    fn source_among(&mut self, hosts: &[ProcessId], session: SessionId) -> Option<(HostId, SessionStatus)> {
        let statuses = hosts.iter().zip(self.status_of(hosts));
        let sources: Vec<_> = statuses
            .flat_map(|(&process, status)| {
                status.into_iter().flat_map(|it| it.sessions).map(move |held| (process, held))
            })
            .filter(|(_, held)| held.session == session && matches!(held.role, Role::Source { .. }))
            .collect();
        let all = sources.iter().map(|(_, held)| held);
        let (process, held) =
            sources.iter().max_by_key(|(_, held)| (!held.is_stale_crew(all.clone()), held.term)).cloned()?;
        self.cell = process.cell;
        Some((process.host, held))
    }

    /// Starts a move to `to`, or to whichever host suits. Returns the source that agreed to it.
    pub fn move_session(&mut self, session: SessionId, to: Option<HostId>) -> Result<HostId, OperatorError> {
        self.tell_source(session, &Request::Move { session, to })
    }

    /// Starts closing a session, which first delivers its pending outputs and effects. Returns the source that
    /// agreed to it.
    pub fn close(&mut self, session: SessionId) -> Result<HostId, OperatorError> {
        self.tell_source(session, &Request::Close { session, force: false })
    }

    /// Makes a host hand its sessions on and decline new ones in every cell, or stop doing so.
    pub fn drain(&mut self, host: HostId, draining: bool) -> Result<(), OperatorError> {
        self.drain_each(&Vec::from_iter(host.processes(self.cluster.file.book.cells())), draining)
    }

    /// The same for some processes. All are told, even if one fails.
    pub fn drain_each(&mut self, processes: &[ProcessId], draining: bool) -> Result<(), OperatorError> {
        let replies = self.call_each(processes, &Call::Node(Request::Drain(draining)));
        processes.iter().zip(replies).try_for_each(|(process, reply)| done(process.host, reply))
    }

    /// The source can change between being found and being told, so a failure gets a few more tries.
    fn tell_source(&mut self, session: SessionId, request: &Request) -> Result<HostId, OperatorError> {
        let mut attempt = || {
            let (source, _) = self.source_of(session)?;
            done(source, self.call(source, &Call::Node(request.clone()))).map(|()| source)
        };
        attempt().or_else(|_| attempt()).or_else(|_| attempt())
    }
}

fn done(host: HostId, reply: Result<Reply, OperatorError>) -> Result<(), OperatorError> {
    match reply? {
        Reply::Done | Reply::Node(Response::Done) => Ok(()),
        _ => Err(OperatorError::Garbled(host)),
    }
}
