//! A record, on the operator's machine, of how far a session had got when `resume` last showed what it would lose.
//!
//! One command shows the loss and the next accepts it. What another crew has committed in between is not covered by that.

use std::path::Path;

use statite_protocol::{Rank, SessionId};

use super::unlogged_save::UnloggedSave;

pub struct ShownLoss {
    any: UnloggedSave,
    this: UnloggedSave,
}

impl ShownLoss {
    /// `mark` is the stations' highest.
    pub fn of(session: SessionId, mark: Rank, cluster_file: &Path) -> Self {
        let file = |suffix: &str| UnloggedSave::named(&format!("{session}.shown{suffix}"), cluster_file);
        let Rank { generation, end } = mark;
        Self { any: file(""), this: file(&format!("-{}-{}-{}", generation.0, end.term.0, end.index.0)) }
    }

    /// Whether the operator has been shown a loss, but not this one.
    pub fn has_changed(&self) -> bool {
        self.any.exists() && !self.this.exists()
    }

    /// A machine that can store nothing must still be able to resume a session.
    pub fn record(&self) {
        let _ = self.this.record().and_then(|()| self.any.record());
    }

    pub fn forget(&self) {
        self.any.forget();
        self.this.forget();
    }
}
