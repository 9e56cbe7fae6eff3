//! The work that is left behind when a state is taken back to a save, or to a session that had given it up.

use std::fmt;

use serde_json::{Value, json};
use statite_admin::{Liveness, Operator, Survey};
use statite_protocol::{Beyond, Owner, SessionId, Term};

use super::shortfall::{MAY_REPEAT, describe, risk};

/// Another session that has had the state since, and may have done something with it.
pub struct LaterOwner {
    id: SessionId,
    /// See [`Progress::in_all`](statite_protocol::Progress::in_all). `None` if that cannot be known.
    done: Option<Beyond>,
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
        let find = |id: SessionId| {
            let done = match operator.liveness(survey, id) {
                Liveness::Stopped(reached) => {
                    reached.filter(|it| !it.1.has_loss_after(Term(0))).map(|it| it.0.in_all())
                }
                Liveness::Alive(_) | Liveness::Unknown => None,
            };
            (!done.as_ref().is_some_and(Beyond::is_nothing)).then_some(Self { id, done })
        };
        sessions.into_iter().filter_map(find).collect()
    }

    pub fn json(&self) -> Value {
        let unknown = json!({ "inputs": null, "effects": null, "calls": null });
        let mut json = self.done.as_ref().map_or(unknown, |it| json!(it));
        json["id"] = self.id.to_string().into();
        json
    }
}

impl fmt::Display for LaterOwner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (done, risk) = match &self.done {
            Some(done) => (format!("has {}", describe(done, " in all")), risk(done)),
            None => {
                ("may have acknowledged inputs, or made effects or calls".into(), format!(" {MAY_REPEAT}"))
            }
        };
        write!(
            f,
            "Session {} has had this state since, and {done}. This session lacks what it did.{risk}",
            self.id
        )
    }
}
