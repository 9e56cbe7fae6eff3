//! What has been acknowledged since a save, and so is not in a session that is restored from it.

use statite_admin::{Liveness, Operator, Survey};
use statite_host::archive::SavedState;
use statite_protocol::{Beyond, Progress, SessionId};

use super::later_owners::LaterOwner;
use crate::output::count;

pub const MAY_REPEAT: &str = "Its app may make such effects or calls again, under new keys.";

pub struct Shortfall {
    /// `None` if it cannot be known.
    pub missing: Option<Beyond>,
    pub later_owners: Vec<LaterOwner>,
}

impl Shortfall {
    /// `lineage` ends with the session that was saved.
    pub fn find(
        operator: &mut Operator,
        survey: &Survey,
        lineage: &[SessionId],
        state: &SavedState,
        copy: SessionId,
    ) -> Self {
        let reached = match operator.liveness(survey, lineage[lineage.len() - 1]) {
            // What was lost would hide as much that came later, and is missing itself.
            Liveness::Stopped(reached) => reached.filter(|it| !it.1.has_loss_after(state.saved.reformed)),
            Liveness::Alive(_) | Liveness::Unknown => None,
        };
        // What the save has and the original never committed would hide as much that the original did commit.
        let is_committed = state.saved.confirmed || state.saved.committed >= state.saved.through.index;
        let saved = Progress::of(&state.ledger);
        Self {
            missing: reached.filter(|_| is_committed).map(|reached| reached.0.beyond(&saved)),
            later_owners: LaterOwner::all(operator, survey, lineage, state.ledger.ownership.recorded, copy),
        }
    }

    /// A line for each session that may have done more than the save has.
    pub fn warnings(&self) -> Vec<String> {
        let original = (!self.missing.as_ref().is_some_and(Beyond::is_nothing)).then(|| self.of_original());
        self.later_owners.iter().map(LaterOwner::to_string).chain(original).collect()
    }

    pub fn of_original(&self) -> String {
        match &self.missing {
            None => format!("What the original acknowledged after the save cannot be known. {MAY_REPEAT}"),
            Some(missing) if missing.is_nothing() => {
                "The original acknowledged nothing after the save, and made no effect or call.".into()
            }
            Some(missing) => {
                format!(
                    "After the save, the original {}. This session lacks them.{}",
                    describe(missing, ""),
                    risk(missing)
                )
            }
        }
    }
}

/// `scope` follows the count of inputs.
pub fn describe(Beyond { inputs, effects, calls, clients: _ }: &Beyond, scope: &str) -> String {
    let calls = calls.map_or("an unknown number of calls".into(), |calls| count(calls, "call"));
    format!(
        "acknowledged {}{scope}, and made {} and {calls}",
        count(*inputs, "input"),
        count(*effects, "effect")
    )
}

/// A sentence to append, if a service may have had anything that the app has forgotten.
pub fn risk(Beyond { inputs: _, effects, calls, clients: _ }: &Beyond) -> String {
    if (*effects, *calls) == (0, Some(0)) { String::new() } else { format!(" {MAY_REPEAT}") }
}
