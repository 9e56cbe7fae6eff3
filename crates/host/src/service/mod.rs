//! Calls to outside services. Each request has its own thread and connection, so one slow service holds up nobody else.

mod answer;
mod budget;
mod connection;
mod echoes;
mod gate;
mod http;
mod named;
mod position_paths;
mod requests;
mod resolver;
mod secret;
mod socket;
mod trim;

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_cluster::{ClusterFile, service_for};
use statite_membrane::{Bundle, Engine, Program};
use statite_protocol::wire::Response;
use statite_protocol::{
    BundleHash, Call, CallRequest, Input, LONGEST_REQUEST, RequestEnd, RequestId, ServiceAnswer, SessionId,
    SessionSpec, Term, Time,
};
use statite_store::Bundles;
use statite_sys::Worker;

use self::budget::{RequestBudget, TOO_MANY_REQUESTS};
pub(crate) use self::gate::LeaseEnd;
use self::http::ServiceClient;
use self::requests::Requests;
use crate::mail::Mailbox;
use crate::telemetry::Telemetry;
use crate::{bundles, machine};

/// How long an attempt lasts at least, besides the time to connect.
const FIRST_WAIT: Duration = Duration::from_secs(3);
const READ_TIME: Duration = Duration::from_secs(2);
const SLOW_DISK: &str = "this host's disk is too slow to give the service's secret";

pub(crate) struct ServiceCallers {
    sessions: HashMap<SessionId, (Arc<SessionCaller>, Worker)>,
    /// Of each session's latest call.
    leases: HashMap<SessionId, LeaseEnd>,
    last_request: RequestId,
    budget: Arc<RequestBudget>,
    bundles: Bundles,
    engine: Engine,
    telemetry: Arc<Telemetry>,
    mailbox: Mailbox,
    /// The directory of named services' secrets.
    secrets: Arc<Path>,
    /// Reads them, so that a request still ends if their disk hangs. Later sources wait for it to end.
    reader: Worker,
}

struct SessionCaller {
    spec: Arc<SessionSpec>,
    bundles: Bundles,
    engine: Engine,
    /// Holds `None` if the manifest grants no service.
    service: OnceLock<Option<Arc<ServiceClient>>>,
    /// Those of the latest call.
    requests: Mutex<Option<Arc<Requests>>>,
    budget: Arc<RequestBudget>,
    telemetry: Arc<Telemetry>,
    /// Why the last attempt failed, if it did. Only the first of a run of failures is logged.
    failure: Mutex<Option<String>>,
}

impl ServiceCallers {
    pub fn new(
        bundles: Bundles,
        engine: Engine,
        telemetry: Arc<Telemetry>,
        mailbox: Mailbox,
        secrets: &Path,
    ) -> Self {
        let (sessions, leases, last_request) = Default::default();
        let budget = RequestBudget::new(machine::open_file_limit());
        Self {
            sessions,
            leases,
            last_request,
            budget,
            bundles,
            engine,
            telemetry,
            mailbox,
            secrets: secrets.into(),
            reader: Worker::new("secrets"),
        }
    }

    pub fn add(&mut self, session: SessionId, spec: &Arc<SessionSpec>) {
        self.sessions.entry(session).or_insert_with(|| {
            let (spec, bundles) = (spec.clone(), self.bundles.clone());
            let caller = SessionCaller {
                spec,
                bundles,
                engine: self.engine,
                service: OnceLock::new(),
                requests: None.into(),
                budget: self.budget.clone(),
                telemetry: self.telemetry.clone(),
                failure: None.into(),
            };
            (caller.into(), Worker::new("service"))
        });
    }

    pub fn forget(&mut self, session: SessionId) {
        self.end_lease(session);
        self.sessions.remove(&session);
    }

    /// This host is no longer the source, so a request that is still waiting for its connection must not leave. One that has
    /// left is followed to its end, so that the next source does not take a conflict for its answer.
    pub fn end_lease(&mut self, session: SessionId) {
        self.leases.remove(&session).inspect(LeaseEnd::make_now);
    }

    pub fn renew(&self, session: SessionId, not_after: Time) {
        self.leases.get(&session).inspect(|lease| lease.move_to(not_after));
    }

    pub fn note_term(&self, session: SessionId, ancestor: SessionId, term: Term) {
        if let Some(Some(service)) = self.sessions.get(&session).and_then(|(caller, _)| caller.service.get())
        {
            service.note_term(ancestor, term);
        }
    }

    /// Adds to each stuck effect in a status why its last attempt failed.
    pub fn explain(&self, mut response: Response) -> Response {
        if let Response::Status(status) = &mut response {
            for held in &mut status.sessions {
                if let Some((stuck, (caller, _))) =
                    held.stuck_call.as_mut().zip(self.sessions.get(&held.session))
                {
                    stuck.error = caller.failure.lock().clone();
                }
            }
        }
        response
    }

    /// Makes one request to a named service, and reports its end. `file` is `None` if this host must not call.
    pub fn request(&self, request: Box<CallRequest>, file: Option<Arc<ClusterFile>>) {
        let (&CallRequest { session, id, number, .. }, until) = (&*request, Instant::now() + request.within);
        let (mailbox, telemetry) = (self.mailbox.clone(), self.telemetry.clone());
        telemetry.metrics.calls.inc();
        let report = move |end| {
            if !matches!(end, RequestEnd::Answered { .. }) {
                telemetry.metrics.failed_calls.inc();
            }
            mailbox.input(Input::RequestEnded { session, id, end })
        };
        let Some(file) = file else {
            return report(RequestEnd::Unsent("this host has left the cluster".into()));
        };
        let Some(permit) = self.budget.permit(((session, Some(request.call.service.clone())), Some(number)))
        else {
            return report(RequestEnd::Unsent(TOO_MANY_REQUESTS.into()));
        };
        let (bundles, engine, secrets) = (self.bundles.clone(), self.engine, self.secrets.clone());
        let (name, hash, maker) = (request.call.service.clone(), request.bundle, request.maker.clone());
        let look_up = move || -> Result<_, RequestEnd> {
            let service = match maker {
                // No upgrade can put this right any more, and later calls would wait for good.
                Some(it) => {
                    service_for(&file.services, &name, &it.name, it.bundle).map_err(RequestEnd::Invalid)?
                }
                None => {
                    let bundle =
                        find_bundle(&bundles, engine, &hash).map_err(|why| RequestEnd::Unsent(why.into()))?;
                    service_for(&file.services, &name, &bundle.manifest().name, hash)
                        .map_err(RequestEnd::Unsent)?
                }
            };
            Ok((service.clone(), named::read_secret_of(service, &secrets).map_err(RequestEnd::Unsent)?))
        };
        let (found, finding) = crossbeam_channel::bounded(1);
        self.reader.run(move || _ = found.send(look_up()));
        let mailbox = self.mailbox.clone();
        let send = move || -> Result<RequestEnd, RequestEnd> {
            let found = finding.recv_timeout(READ_TIME.min(request.within));
            let (service, secret) = found.or(Err(RequestEnd::Unsent(SLOW_DISK.into())))??;
            connection::watch(&permit, move || mailbox.input(Input::RequestMoved { session, id }));
            Ok(named::send(&service, secret.as_ref(), &request, until))
        };
        let report_end = report.clone();
        let run = move || report_end(send().unwrap_or_else(|end| end));
        if let Err(error) = thread::Builder::new().name("request".into()).spawn(run) {
            report(RequestEnd::Unsent(error.to_string()));
        }
    }

    /// The protocol makes one call at a time in each term, which bounds the queue.
    pub fn call(
        &mut self,
        session: SessionId,
        setting: Option<(BundleHash, Arc<ClusterFile>)>,
        term: Term,
        call: Call,
        not_after: LeaseEnd,
    ) {
        let mailbox = self.mailbox.clone();
        let report = move |answer| mailbox.input(Input::Service { session, term, answer });
        let Some(((caller, worker), (bundle, file))) = self.sessions.get_mut(&session).zip(setting) else {
            return report(ServiceAnswer::Failed);
        };
        let caller = caller.clone();
        self.leases.insert(session, not_after.clone());
        self.last_request.0 += 1;
        let id = self.last_request;
        worker.run(move || {
            caller.telemetry.metrics.calls.inc();
            let outcome = match (caller.service(&bundle), &call) {
                (Ok(Some(service)), _) => {
                    service.configure(&file.services);
                    caller.attempt(service, id, term, call, not_after, report.clone())
                }
                (Ok(None), Call::Effect { .. }) => Err("the manifest grants no service".into()),
                (Ok(None), _) => return report(ServiceAnswer::Position(None)),
                (Err(why), _) => Err(why),
            };
            if let Err(why) = outcome {
                caller.note_outcome(term, Some(why));
                report(ServiceAnswer::Unhandled);
            }
        });
    }
}

impl SessionCaller {
    /// Fails only if no request was made, and has then reported nothing.
    fn attempt(
        self: &Arc<Self>,
        service: &Arc<ServiceClient>,
        id: RequestId,
        term: Term,
        call: Call,
        not_after: LeaseEnd,
        report: impl Fn(ServiceAnswer) + Send + Sync + 'static,
    ) -> Result<(), String> {
        let permit =
            self.budget.permit(((self.spec.id(), None), call.effect_number())).ok_or(TOO_MANY_REQUESTS)?;
        let mut latest = self.requests.lock();
        latest.take_if(|requests| !requests.are_for(term, &call));
        let requests = latest.get_or_insert_with(|| Requests::new(term, call.clone(), report));
        // The wait grows with the silence, which bounds the number of requests that are open.
        let patience = (requests.open_for() / 2).clamp(service.connect_time() + FIRST_WAIT, LONGEST_REQUEST);
        let (caller, service, watched) = (self.clone(), service.clone(), requests.clone());
        let request = move || {
            connection::watch(&permit, move || watched.note_progress());
            caller.request(&service, term, &call, not_after)
        };
        if !requests.attempt(id, patience, request).map_err(|error| error.to_string())? {
            self.note_outcome(term, Some("the service has not answered yet".into()));
        }
        Ok(())
    }

    fn request(
        &self,
        service: &ServiceClient,
        term: Term,
        call: &Call,
        not_after: LeaseEnd,
    ) -> ServiceAnswer {
        let outcome = service.call(term, call, not_after);
        let failure = match &outcome {
            Ok(ServiceAnswer::Postponed { status, .. }) => Some(format!("the service answered {status}")),
            Ok(ServiceAnswer::Broken(_)) => Some("the answer's body broke off or is malformed".into()),
            other => other.as_ref().err().map(ToString::to_string),
        };
        self.note_outcome(term, failure);
        outcome.unwrap_or(if gate::awaits_answer() {
            ServiceAnswer::Failed
        } else {
            ServiceAnswer::Unhandled
        })
    }

    fn note_outcome(&self, term: Term, failure: Option<String>) {
        let was_failing = std::mem::replace(&mut *self.failure.lock(), failure.clone()).is_some();
        let Some(why) = failure else { return };
        if !was_failing {
            let session = self.spec.id();
            tracing::warn!(%session, %term, why, "a call to the app's service failed, and is retried until it is answered");
        }
        self.telemetry.metrics.failed_calls.inc();
    }

    /// No upgrade changes the service, so whichever version is current will do.
    fn service(&self, bundle: &BundleHash) -> Result<Option<&Arc<ServiceClient>>, String> {
        if let Some(known) = self.service.get() {
            return Ok(known.as_ref());
        }
        let bundle = find_bundle(&self.bundles, self.engine, bundle)?;
        let address = bundle.manifest().capabilities.service.as_deref();
        let connect =
            |address| ServiceClient::new(self.spec.id(), address).restored_from(&self.spec.ancestors);
        Ok(self.service.get_or_init(|| address.map(connect).map(Arc::new)).as_ref())
    }
}

/// Later sources wait for a call to end, so it must not wait for a disk that may hang.
fn find_bundle(bundles: &Bundles, engine: Engine, hash: &BundleHash) -> Result<Bundle, &'static str> {
    let running = Program::in_memory(*hash, engine).map(|it| it.bundle().clone());
    running.or_else(|| bundles::read(bundles, hash)).ok_or("the app's bundle is not on this host")
}

pub(crate) fn keyed_services(file: &ClusterFile) -> Input {
    let keyed = file.services.iter().filter(|(_, service)| service.honours_keys());
    Input::KeyedServices(keyed.map(|(name, _)| name.clone()).collect())
}
