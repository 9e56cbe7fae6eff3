//! What all hosts say they hold, gathered by session.

use std::collections::BTreeMap;

use statite_protocol::wire::{HostStatus, Role, SessionStatus};
use statite_protocol::{HostId, SessionId};

use super::{Operator, OperatorError};

/// Hosts are asked at slightly different instants, so a session in mid-move may show two sources.
/// The one with the later term counts.
#[derive(Debug)]
pub struct Survey {
    pub hosts: Vec<(HostId, Result<HostStatus, OperatorError>)>,
}

/// One session, as each host that holds it sees it.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// Never empty. The best informed comes first.
    pub holders: Vec<(HostId, SessionStatus)>,
}

#[derive(Debug, thiserror::Error)]
pub enum NameError {
    #[error("no host that answers holds a session `{0}`; see `statite session list`")]
    Unknown(String),
    #[error("`{name}` could be any of {}; give the start of one of these", .ids.join(", "))]
    Ambiguous { name: String, ids: Vec<String> },
}

impl Operator {
    /// Asks every host in the address book. Fails only if none answers.
    pub fn survey(&mut self) -> Result<Survey, OperatorError> {
        let ids = self.cluster.file.book.host_ids();
        let hosts: Vec<_> = ids.iter().copied().zip(self.status_of(&ids)).collect();
        if hosts.iter().any(|(_, status)| status.is_ok()) {
            return Ok(Survey { hosts });
        }
        // Any other error says more than silence does.
        let mut errors = hosts.into_iter().filter_map(|(_, status)| status.err());
        let telling = errors.find(|error| !matches!(error, OperatorError::Unreachable(_)));
        Err(telling.unwrap_or(OperatorError::NoHostAnswers))
    }
}

impl Survey {
    pub fn answering(&self) -> impl Iterator<Item = &HostStatus> {
        self.hosts.iter().filter_map(|(_, status)| status.as_ref().ok())
    }

    /// In order of name.
    pub fn sessions(&self) -> Vec<Sighting> {
        let mut by_session = BTreeMap::<(&str, SessionId), Vec<_>>::new();
        for status in self.answering() {
            for held in &status.sessions {
                by_session.entry((&held.name, held.session)).or_default().push((status.host, held.clone()));
            }
        }
        by_session.into_values().map(Sighting::new).collect()
    }

    /// Finds a session by its name or by the start of its id. A name that has been used again
    /// means the session that has not ended.
    pub fn find(&self, name: &str) -> Result<Sighting, NameError> {
        let mut found = self.sessions();
        let named = |sighting: &Sighting| sighting.status().name == name;
        if found.iter().any(named) {
            found.retain(named);
        } else {
            found.retain(|sighting| !name.is_empty() && sighting.id().to_string().starts_with(name));
        }
        if found.iter().any(Sighting::is_open) {
            found.retain(Sighting::is_open);
        }
        match found.len() {
            0 => Err(NameError::Unknown(name.into())),
            1 => Ok(found.remove(0)),
            _ => {
                let ids = found.iter().map(|sighting| sighting.id().to_string()).collect();
                Err(NameError::Ambiguous { name: name.into(), ids })
            }
        }
    }
}

impl Sighting {
    fn new(mut holders: Vec<(HostId, SessionStatus)>) -> Self {
        holders.sort_by_key(|(_, held)| std::cmp::Reverse((held.term, leads(held), held.log_end)));
        Self { holders }
    }

    pub fn id(&self) -> SessionId {
        self.status().session
    }

    pub fn status(&self) -> &SessionStatus {
        &self.holders[0].1
    }

    pub fn source(&self) -> Option<HostId> {
        leads(self.status()).then_some(self.holders[0].0)
    }

    pub fn is_open(&self) -> bool {
        self.holders.iter().all(|(_, held)| !held.is_closed())
    }
}

fn leads(held: &SessionStatus) -> bool {
    matches!(held.role, Role::Source { .. })
}
