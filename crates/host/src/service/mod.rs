//! Calls to the outside service. Each session has its own thread and connection, so one slow
//! service holds up nobody else.

mod gate;
mod http;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use statite_protocol::{Ancestor, Call, Charter, Input, ServiceAnswer, SessionId, Term};

use self::http::Service;
use crate::context::Context;
use crate::threads::Worker;

pub(crate) struct Caller {
    line: Arc<Line>,
    worker: Worker,
}

struct Line {
    context: Arc<Context>,
    session: SessionId,
    bundle: [u8; 32],
    ancestors: Vec<Ancestor>,
    /// Holds `None` if the manifest grants no service.
    service: OnceLock<Option<Service>>,
    /// Only the first of a run of failures is logged.
    failing: AtomicBool,
}

impl Caller {
    pub fn new(context: &Arc<Context>, session: SessionId, charter: &Charter) -> Self {
        let line = Line {
            context: context.clone(),
            session,
            bundle: charter.bundle,
            ancestors: charter.ancestors.clone(),
            service: OnceLock::new(),
            failing: false.into(),
        };
        Self { line: line.into(), worker: Worker::new("service", &context.spawner) }
    }

    /// The protocol makes one call at a time in each term, which bounds the queue.
    pub fn call(&mut self, term: Term, call: Call, not_after: Instant) {
        let line = self.line.clone();
        self.worker.run(move || {
            let Line { context, session, .. } = &*line;
            let outcome = line.call(term, &call, not_after);
            let was_failing = line.failing.swap(outcome.is_err(), Ordering::Relaxed);
            let answer = outcome.unwrap_or_else(|why| {
                if !was_failing {
                    tracing::warn!(%session, %term, why, "calling the app's service until it answers");
                }
                context.metrics.failed_calls.inc();
                ServiceAnswer::Failed
            });
            context.metrics.calls.inc();
            context.mailbox.input(Input::Service { session: *session, term, answer });
        });
    }
}

impl Line {
    fn call(&self, term: Term, call: &Call, not_after: Instant) -> Result<ServiceAnswer, String> {
        match (self.service()?, call) {
            (Some(service), _) => service.call(term, call, not_after).map_err(|why| why.to_string()),
            (None, Call::Position) => Ok(ServiceAnswer::Position(None)),
            (None, Call::Effect { .. }) => Err("the manifest grants no service".into()),
        }
    }

    fn service(&self) -> Result<Option<&Service>, String> {
        if let Some(known) = self.service.get() {
            return Ok(known.as_ref());
        }
        let bundle =
            self.context.stored_bundle(&self.bundle).ok_or("the app's bundle is not on this host")?;
        let address = bundle.manifest().capabilities.service.as_deref();
        let connect = |address| Service::new(self.session, address).restored_from(&self.ancestors);
        Ok(self.service.get_or_init(|| address.map(connect)).as_ref())
    }
}
