//! Which of a session and its restored copies may run. Only one may, and that one is the *owner* of their state.
//!
//! Each session records the newest owner that it knows of: in its log, or in its tombstones once it is closed.
//! Ownership passes in two writes. The owner first records the next one, which it does only while it is stopped,
//! and only once for each epoch. Then the next one records itself. Between the two, nobody runs.

use serde::{Deserialize, Serialize};

use crate::SessionId;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    /// How many times ownership has passed.
    pub epoch: u64,
    pub session: SessionId,
}

impl Owner {
    /// Whether a session that has `recorded` an owner may record this one. A repeat is allowed.
    pub(crate) fn check_follows(self, recorded: Option<Self>) -> Result<(), String> {
        match recorded.filter(|recorded| *recorded != self && recorded.epoch >= self.epoch) {
            Some(rival) => Err(format!("session {} has taken the state over first", rival.session)),
            None => Ok(()),
        }
    }
}

/// One session's view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ownership {
    /// `None` until ownership passes to or from this session.
    pub recorded: Option<Owner>,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Tenure {
    /// It was restored and has never been the owner, so not even the effects that it inherited are its to send.
    Never,
    #[default]
    Current,
    /// It runs no turns. Its clients still get their outputs, and its effects wait until it is resumed or closed.
    Past,
}

impl Ownership {
    pub(crate) fn record(&mut self, owner: Owner, is_own: bool) {
        self.recorded = Some(owner);
        self.tenure = match self.tenure {
            _ if is_own => Tenure::Current,
            Tenure::Never => Tenure::Never,
            Tenure::Current | Tenure::Past => Tenure::Past,
        };
    }
}
