//! Calls to outside services. A session has a thread and a connection for each of its own, so one slow
//! service holds up nobody else.

mod answer;
mod caller;
mod gate;
mod http;
mod requests;
mod resolver;
mod secret;
mod trim;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use statite_protocol::{BundleHash, Call, Input, ServiceAnswer, ServiceName, SessionId, SessionSpec, Term};
use statite_sys::Worker;

use self::caller::Caller;
pub(crate) use self::caller::ServiceSources;
use self::gate::Permit;
use self::http::Sender;
use self::requests::Requests;
use crate::mail::Mailbox;
use crate::telemetry::Telemetry;

pub(crate) struct ServiceCallers {
    sessions: HashMap<SessionId, SessionCallers>,
    sources: Arc<ServiceSources>,
    telemetry: Arc<Telemetry>,
    mailbox: Mailbox,
}

struct SessionCallers {
    sender: Arc<Sender>,
    by_service: HashMap<ServiceName, CallerThread>,
}

struct CallerThread {
    /// Only the worker locks it.
    caller: Arc<Mutex<Caller>>,
    worker: Worker,
    /// That of the latest call.
    permit: Option<Permit>,
}

impl ServiceCallers {
    pub fn new(sources: ServiceSources, telemetry: Arc<Telemetry>, mailbox: Mailbox) -> Self {
        Self { sessions: HashMap::new(), sources: sources.into(), telemetry, mailbox }
    }

    pub fn add(&mut self, session: SessionId, spec: &SessionSpec) {
        let sender = || Sender::new(session, &spec.ancestors);
        self.sessions
            .entry(session)
            .or_insert_with(|| SessionCallers { sender: sender(), by_service: HashMap::new() });
    }

    pub fn forget(&mut self, session: SessionId) {
        self.end_lease(session);
        self.sessions.remove(&session);
    }

    /// This host is no longer the source, so no more of any request may leave. One that has
    /// left is followed to its end, so that the next source does not take a conflict for its answer.
    pub fn end_lease(&mut self, session: SessionId) {
        for (service, thread) in self.sessions.get_mut(&session).into_iter().flat_map(|it| &mut it.by_service)
        {
            let Some(permit) = thread.permit.take() else { continue };
            permit.revoke();
            let (caller, report) = (thread.caller.clone(), reporter(&self.mailbox, session, service));
            thread.worker.run(move || {
                if let Some(requests) = caller.lock().requests.take().filter(Requests::needs_report) {
                    statite_sys::spawn("requests", move || requests.outlast(report));
                }
            });
        }
    }

    pub fn note_term(&self, session: SessionId, ancestor: SessionId, term: Term) {
        self.sessions.get(&session).into_iter().for_each(|it| it.sender.note_term(ancestor, term));
    }

    pub fn renew(&self, session: SessionId, service: &ServiceName, not_after: Instant) {
        self.permit(session, service).into_iter().for_each(|permit| permit.renew(not_after));
    }

    pub fn abandon(&self, session: SessionId, service: &ServiceName) {
        self.permit(session, service).into_iter().for_each(Permit::abandon);
    }

    fn permit(&self, session: SessionId, service: &ServiceName) -> Option<&Permit> {
        self.sessions.get(&session)?.by_service.get(service)?.permit.as_ref()
    }

    /// The protocol makes one call at a time to a service in each term, which bounds the queue.
    pub fn call(
        &mut self,
        (session, service): (SessionId, ServiceName),
        bundle: Option<BundleHash>,
        term: Term,
        call: Call,
        not_after: Instant,
    ) {
        let (telemetry, report) = (self.telemetry.clone(), reporter(&self.mailbox, session, &service));
        let Some((callers, bundle)) = self.sessions.get_mut(&session).zip(bundle) else {
            return report(term, ServiceAnswer::Failed);
        };
        let thread = callers.by_service.entry(service).or_insert_with_key(|service| {
            let caller = Caller::new(service.clone(), callers.sender.clone(), self.sources.clone());
            CallerThread { caller: Arc::new(caller.into()), worker: Worker::new("service"), permit: None }
        });
        let (caller, permit) = (thread.caller.clone(), thread.permit.insert(not_after.into()).clone());
        thread.worker.run(move || {
            let (answer, has_failed) = caller.lock().call(bundle, term, call, permit);
            telemetry.metrics.failed_calls.inc_by(has_failed.into());
            telemetry.metrics.calls.inc();
            report(term, answer);
        });
    }
}

fn reporter(
    mailbox: &Mailbox,
    session: SessionId,
    service: &ServiceName,
) -> impl Fn(Term, ServiceAnswer) + use<> {
    let (mailbox, service) = (mailbox.clone(), service.clone());
    move |term, answer| mailbox.input(Input::Service { session, service: service.clone(), term, answer })
}
