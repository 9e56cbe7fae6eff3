//! The file that marks a save as made while the session's copies disagreed.
//!
//! Replay cannot show that: a base that has the source's damage agrees with the source's log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, wire};

use super::{Archive, ArchiveError, DISAGREEMENT};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disagreement {
    /// The voters whose replay differed from the log, and that had not been outvoted. Never empty.
    pub objectors: BTreeSet<HostId>,
    /// Whose base the save has.
    pub base_host: HostId,
}

impl Archive {
    /// `None` if no copy was known to disagree. The summary lists the file, so a save that has lost it is damaged.
    pub fn disagreement(&self) -> Result<Option<Disagreement>, ArchiveError> {
        if !self.directory.join(DISAGREEMENT).try_exists().map_err(self.failed(DISAGREEMENT))? {
            return Ok(None);
        }
        wire::decode(&self.read(DISAGREEMENT)?).map(Some).map_err(|it| self.damaged(DISAGREEMENT, it))
    }
}
