//! Calls to the outside service. Each session has its own thread and connection, so one slow
//! service holds up nobody else.

mod answer;
mod gate;
mod http;
mod requests;
mod resolver;
mod trim;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use statite_protocol::{BundleHash, Call, Input, ServiceAnswer, SessionId, SessionSpec, Term};
use statite_store::Bundles;
use statite_sys::Worker;

use self::gate::LeaseEnd;
use self::http::ServiceClient;
use self::requests::Requests;
use crate::bundles;
use crate::mail::Mailbox;
use crate::telemetry::Telemetry;

pub(crate) struct ServiceCallers {
    sessions: HashMap<SessionId, (Arc<SessionCaller>, Worker)>,
    /// Of each session's latest call.
    leases: HashMap<SessionId, LeaseEnd>,
    bundles: Bundles,
    telemetry: Arc<Telemetry>,
    mailbox: Mailbox,
}

struct SessionCaller {
    spec: Arc<SessionSpec>,
    bundles: Bundles,
    /// Holds `None` if the manifest grants no service.
    service: OnceLock<Option<Arc<ServiceClient>>>,
    /// Those of the latest call.
    requests: Mutex<Option<Requests>>,
    /// Only the first of a run of failures is logged.
    failing: AtomicBool,
}

impl ServiceCallers {
    pub fn new(bundles: Bundles, telemetry: Arc<Telemetry>, mailbox: Mailbox) -> Self {
        let (sessions, leases) = Default::default();
        Self { sessions, leases, bundles, telemetry, mailbox }
    }

    pub fn add(&mut self, session: SessionId, spec: &Arc<SessionSpec>) {
        self.sessions.entry(session).or_insert_with(|| {
            let (spec, bundles) = (spec.clone(), self.bundles.clone());
            let caller = SessionCaller {
                spec,
                bundles,
                service: OnceLock::new(),
                requests: None.into(),
                failing: false.into(),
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
        let lease = self.leases.remove(&session).inspect(LeaseEnd::make_now);
        let Some((caller, worker)) = lease.and(self.sessions.get_mut(&session)) else { return };
        let (caller, mailbox) = (caller.clone(), self.mailbox.clone());
        let report = move |term, answer| mailbox.input(Input::Service { session, term, answer });
        worker.run(move || {
            if let Some(requests) = caller.requests.lock().take().filter(Requests::needs_report) {
                statite_sys::spawn("requests", move || requests.outlast(report));
            }
        });
    }

    pub fn note_term(&self, session: SessionId, ancestor: SessionId, term: Term) {
        if let Some(Some(service)) = self.sessions.get(&session).and_then(|(caller, _)| caller.service.get())
        {
            service.note_term(ancestor, term);
        }
    }

    /// The protocol makes one call at a time in each term, which bounds the queue.
    pub fn call(
        &mut self,
        session: SessionId,
        bundle: Option<BundleHash>,
        term: Term,
        call: Call,
        not_after: Instant,
    ) {
        let (telemetry, mailbox) = (self.telemetry.clone(), self.mailbox.clone());
        let report = move |answer| mailbox.input(Input::Service { session, term, answer });
        let Some(((caller, worker), bundle)) = self.sessions.get_mut(&session).zip(bundle) else {
            return report(ServiceAnswer::Failed);
        };
        let (caller, not_after) = (caller.clone(), LeaseEnd::from(not_after));
        self.leases.insert(session, not_after.clone());
        worker.run(move || {
            let outcome = caller.call(&bundle, term, &call, not_after);
            let failure = match &outcome {
                Ok(ServiceAnswer::Postponed { status, .. }) => Some(format!("the service answered {status}")),
                other => other.as_ref().err().cloned(),
            };
            let was_failing = caller.failing.swap(failure.is_some(), Ordering::Relaxed);
            if let Some(why) = failure {
                if !was_failing {
                    tracing::warn!(%session, %term, why, "a call to the app's service failed, and is retried until it is answered");
                }
                telemetry.metrics.failed_calls.inc();
            }
            telemetry.metrics.calls.inc();
            let account = |_| caller.requests.lock().as_mut().map_or(ServiceAnswer::NoneOpen, Requests::account);
            report(outcome.unwrap_or_else(account));
        });
    }
}

impl SessionCaller {
    fn call(
        &self,
        bundle: &BundleHash,
        term: Term,
        call: &Call,
        not_after: LeaseEnd,
    ) -> Result<ServiceAnswer, String> {
        match (self.service(bundle)?, call) {
            (Some(service), _) => {
                let mut latest = self.requests.lock();
                latest.take_if(|requests| !requests.are_for(term, call));
                let requests = latest.get_or_insert_with(|| Requests::new(term, call.clone()));
                requests.attempt(service, not_after).map_err(|why| why.to_string())
            }
            (None, Call::Position) => Ok(ServiceAnswer::Position(None)),
            (None, Call::Effect { .. }) => Err("the manifest grants no service".into()),
        }
    }

    /// No upgrade changes the service, so whichever version is current will do.
    fn service(&self, bundle: &BundleHash) -> Result<Option<&Arc<ServiceClient>>, String> {
        if let Some(known) = self.service.get() {
            return Ok(known.as_ref());
        }
        let bundle = bundles::read(&self.bundles, bundle).ok_or("the app's bundle is not on this host")?;
        let address = bundle.manifest().capabilities.service.as_deref();
        let connect =
            |address| ServiceClient::new(self.spec.id(), address).restored_from(&self.spec.ancestors);
        Ok(self.service.get_or_init(|| address.map(connect).map(Arc::new)).as_ref())
    }
}
