//! What an operator and its forks have lately seen. It only says whom to ask first, and no answer is taken from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_net::ProcessId;
use statite_protocol::SessionId;

use super::{OperatorError, Reply};

/// After this long a session may have left all of its hosts, and a silent host may be back.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Memory {
    silent: Mutex<BTreeMap<ProcessId, Instant>>,
    sessions: Mutex<BTreeMap<SessionId, Sighting>>,
}

struct Sighting {
    name: String,
    holders: Vec<ProcessId>,
    at: Instant,
}

impl Memory {
    pub fn note_answer(&self, host: ProcessId, answer: &Result<Reply, OperatorError>) {
        match answer {
            Err(OperatorError::Unreachable(_)) => self.silent.lock().insert(host, Instant::now()),
            _ => self.silent.lock().remove(&host),
        };
    }

    /// Another operator has dialled these in vain.
    pub fn note_silent(&self, hosts: &BTreeSet<ProcessId>) {
        let mut silent = self.silent.lock();
        hosts.iter().for_each(|&host| _ = silent.entry(host).or_insert_with(Instant::now));
    }

    /// Those that were dialled for the full time in vain.
    pub fn lately_silent(&self) -> BTreeSet<ProcessId> {
        let mut silent = self.silent.lock();
        silent.retain(|_, at| at.elapsed() < KEPT_FOR);
        silent.keys().copied().collect()
    }

    pub fn note_session(&self, session: SessionId, name: &str, holders: Vec<ProcessId>) {
        self.sessions.lock().insert(session, Sighting { name: name.into(), holders, at: Instant::now() });
    }

    pub fn holders(&self, is_wanted: impl Fn(SessionId, &str) -> bool) -> Vec<ProcessId> {
        let (mut sessions, now) = (self.sessions.lock(), Instant::now());
        sessions.retain(|_, it| now < it.at + KEPT_FOR);
        let wanted = sessions.iter().filter(|(id, it)| is_wanted(**id, &it.name));
        wanted.flat_map(|(_, it)| it.holders.clone()).collect()
    }
}
