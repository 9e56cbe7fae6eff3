//! The outside service that the reference app's effects reach. It honours keys and terms, and puts
//! every request that it gets into the session's record.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::str::FromStr;
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_check::Event;
use statite_http::{Request, Response, Server, StatusCode, Stopper};
use statite_protocol::{Digest, MAX_PAYLOAD, Seq, SessionId, Term};
use statite_sky::ProcessId;

use crate::clock::Clock;
use crate::host_reports::HostReports;
use crate::journal::Journal;

const MAX_CONNECTIONS: usize = 8192;

pub(crate) struct Sink {
    state: Arc<SinkState>,
    port: u16,
    stopper: Stopper,
}

struct SinkState {
    clock: Clock,
    host_reports: Arc<HostReports>,
    sessions: Mutex<BTreeMap<SessionId, SessionEffects>>,
    /// The active partitions by fault number, each with the number of requests that it has affected.
    cuts: Mutex<BTreeMap<usize, (Cut, u64)>>,
}

struct SessionEffects {
    journal: Arc<Journal>,
    /// The number and suffix in each key that has been applied.
    keys: BTreeSet<(Seq, u64)>,
    applied: Seq,
    digest: Digest,
    term: Term,
}

/// A partition between hosts and the sink, whose TCP does not pass through the link emulator.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    /// `None` is every host.
    pub hosts: Option<BTreeSet<ProcessId>>,
    /// Requests still arrive and are applied, and only their answers are lost.
    pub answers_only: bool,
}

impl Sink {
    pub fn start(address: SocketAddr, clock: Clock, host_reports: Arc<HostReports>) -> io::Result<Self> {
        let state =
            Arc::new(SinkState { clock, host_reports, sessions: Mutex::default(), cuts: Mutex::default() });
        let server = Server::new(TcpListener::bind(address)?, MAX_CONNECTIONS)?;
        let sink = Self { state: state.clone(), port: server.address().port(), stopper: server.stopper() };
        thread::Builder::new()
            .name("sink".into())
            .spawn(move || server.serve(move |first| state.serve_connection(first)))?;
        Ok(sink)
    }

    /// Its URL, for hosts that know this machine as `ip`.
    pub fn url(&self, ip: IpAddr) -> String {
        format!("http://{}", SocketAddr::new(ip, self.port))
    }

    pub fn register(&self, session: SessionId, journal: Arc<Journal>) {
        let effects = SessionEffects {
            journal,
            keys: BTreeSet::new(),
            applied: Seq(0),
            digest: Digest::default(),
            term: Term(0),
        };
        self.state.sessions.lock().insert(session, effects);
    }

    pub fn cut(&self, fault: usize, cut: Cut) {
        self.state.cuts.lock().insert(fault, (cut, 0));
    }

    /// Heals the partition, and returns how many requests it affected.
    pub fn heal(&self, fault: usize) -> u64 {
        self.state.cuts.lock().remove(&fault).map_or(0, |(_, harmed)| harmed)
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.stopper.stop();
    }
}

impl SinkState {
    fn serve_connection(&self, first: Request) -> io::Result<()> {
        let mut next = Some(first);
        while let Some(request) = next.take() {
            let (request, body) = request.read_body(MAX_PAYLOAD)?;
            match self.serve(&request, body.into()) {
                Some(response) => next = request.respond_and_read_next(response)?,
                None => request.ignore(),
            }
        }
        Ok(())
    }

    /// `None` means that no response is sent, and the caller times out.
    fn serve(&self, request: &Request, body: Bytes) -> Option<Response> {
        let Some(session) = header::<SessionId>(request, "statite-session") else {
            return Some(Response::text(StatusCode::BAD_REQUEST, "the header Statite-Session is missing"));
        };
        let term = header(request, "statite-term").map(Term);
        // Every host calls from the same address, but a term has only one source.
        let caller = self.host_reports.history(session, |history| {
            let source = term.and_then(|term| history.sources.get(&term).copied()).or(history.roles.source);
            source.map(|host| host.in_cell(history.cell))
        });
        let (mut arrives, mut answered) = (true, true);
        for (cut, harmed) in self.cuts.lock().values_mut() {
            if cut.hosts.as_ref().is_none_or(|hosts| caller.is_some_and(|host| hosts.contains(&host))) {
                (arrives, answered) = (arrives && cut.answers_only, false);
                *harmed += 1;
            }
        }
        arrives.then(|| self.answer(session, term, request, body)).filter(|_| answered)
    }

    fn answer(&self, session: SessionId, term: Option<Term>, request: &Request, body: Bytes) -> Response {
        let mut sessions = self.sessions.lock();
        let Some(effects) = sessions.get_mut(&session) else {
            return Response::text(StatusCode::SERVICE_UNAVAILABLE, "the lab has no such session");
        };
        if request.path() == "/.statite/position" {
            effects.term = effects.term.max(term.unwrap_or_default());
            let SessionEffects { applied, digest, term, .. } = effects;
            return Response::text(
                StatusCode::OK,
                format!(r#"{{"effects":{applied},"digest":"{digest}","term":{term}}}"#),
            );
        }
        let key = request.header("idempotency-key").and_then(|key| parse_key(session, key));
        let (Some((effect, suffix)), Some(term)) = (key, term) else {
            return Response::text(
                StatusCode::BAD_REQUEST,
                "an effect needs the headers Idempotency-Key and Statite-Term",
            );
        };
        let (applied, response) = effects.take(effect, suffix, term, &body);
        effects.journal.add(self.clock.now(), Event::Effect { term, effect, body, applied });
        response
    }
}

impl SessionEffects {
    /// Returns whether the effect was applied. Every new key is, so that the checker sees an effect that skips a number
    /// or comes again with another key.
    fn take(&mut self, effect: Seq, suffix: u64, term: Term, body: &Bytes) -> (bool, Response) {
        if term < self.term {
            return (
                false,
                Response::text(StatusCode::CONFLICT, "")
                    .with_headers(&[("Statite-Stale-Term", &self.term.to_string())]),
            );
        }
        self.term = term;
        let new = self.keys.insert((effect, suffix));
        if new {
            (self.applied, self.digest) = (effect, self.digest.chain(body));
        }
        let (status, answer) = answer_to(effect);
        (new, Response::text(StatusCode::from_u16(status).expect("it is a constant"), answer))
    }
}

/// The suffix is zero if the key has none.
fn parse_key(session: SessionId, key: &str) -> Option<(Seq, u64)> {
    let rest = key.strip_prefix(&format!("{session}/"))?;
    let (number, suffix) = match rest.split_once('/') {
        Some((number, suffix)) => (number, suffix.parse().ok().filter(|&it| it > 0)?),
        None => (rest, 0),
    };
    Some((Seq(number.parse().ok()?), suffix))
}

fn header<T: FromStr>(request: &Request, name: &str) -> Option<T> {
    request.header(name)?.parse().ok()
}

/// The answer follows from the key, so repeating it needs nothing stored.
pub(crate) fn answer_to(effect: Seq) -> (u16, String) {
    (200, effect.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_effect_that_comes_with_another_key_is_applied_again() {
        let (journal, keys, applied, digest, term) = Default::default();
        let mut effects = SessionEffects { journal, keys, applied, digest, term };
        let is_applied = [7, 7, 0, 8].map(|it| effects.take(Seq(1), it, Term(9), &Bytes::new()).0);
        assert_eq!(is_applied, [true, false, true, true]);
    }
}
