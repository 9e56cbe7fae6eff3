//! The work that is left behind when a state is taken back to a save, or to a session that had given it up.

use std::fmt;

use serde::Serialize;
use statite_admin::{Liveness, Operator, Survey};
use statite_protocol::{Owner, SessionId};

/// Another session that has had the state since, and may have acknowledged inputs or made effects.
#[derive(Serialize)]
pub struct LaterOwner {
    id: String,
    /// All that it has acknowledged, if that can be known.
    inputs: Option<u64>,
    /// The effects that its app has made, with those from before it was restored.
    effects: Option<u64>,
}

impl LaterOwner {
    /// Those since the last session of `lineage` had `recorded` an owner, but for `new_owner`.
    pub fn all(
        operator: &mut Operator,
        survey: &Survey,
        lineage: &[SessionId],
        recorded: Option<Owner>,
        new_owner: SessionId,
    ) -> Vec<Self> {
        let own = lineage[lineage.len() - 1];
        let epoch = recorded.map_or(0, |it| it.epoch.saturating_sub((it.session != own).into()));
        let mut sessions = operator.callers(survey, lineage[0]).owners_after(epoch);
        sessions.retain(|it| ![own, new_owner].contains(it));
        let describe = |session: SessionId| {
            let (inputs, effects) = match operator.liveness(survey, session) {
                Liveness::Stopped(progress) => progress.map(|it| (it.inputs, it.effects.0)).unzip(),
                Liveness::Alive(_) | Liveness::Unknown => (None, None),
            };
            ((inputs, effects) != (Some(0), Some(0))).then(|| Self {
                id: session.to_string(),
                inputs,
                effects,
            })
        };
        sessions.into_iter().filter_map(describe).collect()
    }
}

impl fmt::Display for LaterOwner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Session {} has had this state since, and ", self.id)?;
        match self.inputs {
            Some(inputs) => write!(f, "has acknowledged {} in all", crate::output::count(inputs, "input"))?,
            None => write!(f, "may have acknowledged inputs")?,
        }
        write!(f, ". This session lacks what it did")?;
        f.write_str(if self.effects == Some(0) {
            "."
        } else {
            ", and may repeat its effects under new keys."
        })
    }
}
