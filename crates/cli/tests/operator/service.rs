//! An outside service that holds sessions to every rule of docs/outside-service.md, and can be made to fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use serde_json::json;
use statite_protocol::Digest;
use tiny_http::{Header, Request, Response, Server};

pub struct Service {
    pub address: String,
    server: Arc<Server>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    failure: Option<u16>,
    hides_positions: bool,
    sessions: HashMap<String, Account>,
    violations: Vec<String>,
}

#[derive(Default)]
struct Account {
    term: u64,
    bodies: Vec<Vec<u8>>,
    keys: Vec<String>,
}

impl Service {
    pub fn start() -> Self {
        let (server, state) =
            (Arc::new(Server::http("127.0.0.1:0").unwrap()), Arc::<Mutex<State>>::default());
        let service = Self { address: format!("http://{}", server.server_addr()), server, state };
        let (server, state) = (service.server.clone(), service.state.clone());
        thread::spawn(move || {
            for mut request in server.incoming_requests() {
                let (status, body) = state.lock().answer(&mut request);
                let mut response = Response::from_string(body).with_status_code(status);
                if status == 409 {
                    response.add_header(Header::from_bytes("Statite-Stale-Term", "1").unwrap());
                }
                let _ = request.respond(response);
            }
        });
        service
    }

    /// Answers every request with this status and does nothing, or with `None` works again.
    pub fn fail_with(&self, status: Option<u16>) {
        self.state.lock().failure = status;
    }

    pub fn hide_positions(&self) {
        self.state.lock().hides_positions = true;
    }

    /// Applies an effect that no log holds, as if the disks that had it were lost.
    pub fn apply_unlogged(&self, session: &str) {
        let mut state = self.state.lock();
        let account = state.sessions.get_mut(session).unwrap();
        account.bodies.push(vec![0; 8]);
        account.keys.push(String::new());
    }

    pub fn raise_term(&self, session: &str, term: u64) {
        self.state.lock().sessions.get_mut(session).unwrap().term = term;
    }

    pub fn term(&self, session: &str) -> u64 {
        self.state.lock().sessions[session].term
    }

    /// The counts that the probe sent under this session's keys, from number 1 on.
    #[track_caller]
    pub fn applied(&self, session: &str) -> Vec<u64> {
        let state = self.state.lock();
        assert_eq!(state.violations, [""; 0]);
        let bodies = state.sessions.get(session).into_iter().flat_map(|account| &account.bodies);
        bodies.map(|body| u64::from_le_bytes(body[..].try_into().unwrap())).collect()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.server.unblock();
    }
}

impl State {
    fn answer(&mut self, request: &mut Request) -> (u16, String) {
        if self.hides_positions && request.url().ends_with("/position") {
            return (404, String::new());
        }
        let mut body = Vec::new();
        if let Some(status) = request.as_reader().read_to_end(&mut body).map_or(Some(503), |_| self.failure) {
            return (status, String::new());
        }
        let header =
            |name| request.headers().iter().find(|it| it.field.equiv(name)).map(|it| it.value.as_str());
        let (session, term) =
            (header("Statite-Session").unwrap(), header("Statite-Term").unwrap().parse().unwrap());
        let account = self.sessions.entry(session.into()).or_default();
        account.term = account.term.max(term);
        let Some(number) = header("Statite-Effect").map(|number| number.parse::<usize>().unwrap()) else {
            let digest = account.bodies.iter().fold(Digest::default(), |digest, body| digest.chain(body));
            let position = json!({ "effects": account.bodies.len(), "digest": digest.to_string(), "term": account.term });
            return (200, position.to_string());
        };
        if term < account.term {
            return (409, String::new());
        }
        let key = header("Idempotency-Key").unwrap().to_owned();
        let is_suffix = |rest: &str| rest.strip_prefix('/').is_some_and(|it| it.parse::<u64>().is_ok());
        let rest = key.strip_prefix(&format!("{session}/{number}"));
        if number == account.bodies.len() + 1 {
            account.bodies.push(body.clone());
            account.keys.push(key.clone());
        }
        if !rest.is_some_and(|rest| rest.is_empty() || is_suffix(rest))
            || account.keys.get(number.wrapping_sub(1)) != Some(&key)
            || account.bodies.get(number.wrapping_sub(1)) != Some(&body)
        {
            self.violations.push(format!("{key} follows a gap, or has another key or body"));
        }
        (200, key)
    }
}
