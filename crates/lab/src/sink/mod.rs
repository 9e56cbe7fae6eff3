//! The outside service that the reference app's effects reach. It honours keys and terms, and puts
//! every request that it gets into the session's record.

mod http;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_check::Event;
use statite_protocol::{Digest, Seq, SessionId, Term};
use statite_sky::ProcessId;

use self::http::{Request, Response, Server};
use crate::clock::Clock;
use crate::hearsay::Hearsay;
use crate::load::Journal;

pub(crate) struct Sink {
    books: Arc<Books>,
    server: Server,
}

struct Books {
    clock: Clock,
    hearsay: Arc<Hearsay>,
    accounts: Mutex<BTreeMap<SessionId, Account>>,
    /// Each with the number of requests that it has harmed.
    cuts: Mutex<BTreeMap<usize, (Cut, u64)>>,
}

struct Account {
    journal: Arc<Journal>,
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
    pub fn start(address: SocketAddr, clock: Clock, hearsay: Arc<Hearsay>) -> io::Result<Self> {
        let books = Arc::new(Books { clock, hearsay, accounts: Mutex::default(), cuts: Mutex::default() });
        let serving = books.clone();
        let server = Server::start(TcpListener::bind(address)?, move |request| serving.serve(request))?;
        Ok(Self { books, server })
    }

    /// Its URL, for hosts that know this machine as `ip`.
    pub fn url(&self, ip: IpAddr) -> String {
        format!("http://{}", SocketAddr::new(ip, self.server.address.port()))
    }

    pub fn open_account(&self, session: SessionId, journal: Arc<Journal>) {
        let account = Account { journal, applied: Seq(0), digest: Digest::default(), term: Term(0) };
        self.books.accounts.lock().insert(session, account);
    }

    pub fn cut(&self, fault: usize, cut: Cut) {
        self.books.cuts.lock().insert(fault, (cut, 0));
    }

    /// Returns how many requests the cut harmed.
    pub fn mend(&self, fault: usize) -> u64 {
        self.books.cuts.lock().remove(&fault).map_or(0, |(_, harmed)| harmed)
    }
}

impl Books {
    /// `None` leaves the caller waiting in vain.
    fn serve(&self, request: &Request) -> Option<Response> {
        let Some(session) = request.header::<SessionId>("statite-session") else {
            return Some(Response::new(400, "the header Statite-Session is missing"));
        };
        let term = request.header("statite-term").map(Term);
        // Every host calls from the same address, but a term has only one source.
        let caller = self.hearsay.story(session, |story| {
            let source = term.and_then(|term| story.sources.get(&term).copied()).or(story.roles.source);
            source.map(|host| host.in_cell(story.cell))
        });
        let (mut arrives, mut answered) = (true, true);
        for (cut, harmed) in self.cuts.lock().values_mut() {
            if cut.hosts.as_ref().is_none_or(|hosts| caller.is_some_and(|host| hosts.contains(&host))) {
                (arrives, answered) = (arrives && cut.answers_only, false);
                *harmed += 1;
            }
        }
        arrives.then(|| self.answer(session, term, request)).filter(|_| answered)
    }

    fn answer(&self, session: SessionId, term: Option<Term>, request: &Request) -> Response {
        let mut accounts = self.accounts.lock();
        let Some(account) = accounts.get_mut(&session) else {
            return Response::new(503, "the lab has no such session");
        };
        if request.path == "/.statite/position" {
            account.term = account.term.max(term.unwrap_or_default());
            let Account { applied, digest, term, .. } = account;
            return Response::new(
                200,
                format!(r#"{{"effects":{applied},"digest":"{digest}","term":{term}}}"#),
            );
        }
        let key: Option<String> = request.header("idempotency-key");
        let number = key.and_then(|key| key.strip_prefix(&format!("{session}/"))?.parse().ok()).map(Seq);
        let (Some(effect), Some(term)) = (number, term) else {
            return Response::new(400, "an effect needs the headers Idempotency-Key and Statite-Term");
        };
        let (applied, response) = account.take(effect, term, &request.body);
        account
            .journal
            .add(self.clock.now(), Event::Effect { term, effect, body: request.body.clone(), applied });
        response
    }
}

impl Account {
    /// Returns whether the effect was applied. One that skips a number is, so that the checker sees it.
    fn take(&mut self, effect: Seq, term: Term, body: &Bytes) -> (bool, Response) {
        if term < self.term {
            return (false, Response::new(409, "").with_header("Statite-Stale-Term", self.term));
        }
        self.term = term;
        let new = effect > self.applied;
        if new {
            (self.applied, self.digest) = (effect, self.digest.chain(body));
        }
        let (status, answer) = answer_to(effect);
        (new, Response::new(status, answer))
    }
}

/// The answer follows from the key, so repeating it needs nothing stored.
pub(crate) fn answer_to(effect: Seq) -> (u16, String) {
    (200, effect.to_string())
}
