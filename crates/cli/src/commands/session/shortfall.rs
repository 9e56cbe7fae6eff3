//! What has been acknowledged since a save, and so is not in a session that is restored from it.

use std::collections::BTreeMap;

use serde::Serialize;
use statite_admin::{Liveness, Operator, Survey};
use statite_host::archive::SavedState;
use statite_protocol::{ClientId, Progress, Seq, SessionId};

use super::later_owners::LaterOwner;
use crate::output::count;

pub struct Shortfall {
    /// `None` if it cannot be known.
    pub missing: Option<Missing>,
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
            Liveness::Stopped(progress) => progress,
            Liveness::Alive(_) | Liveness::Unknown => None,
        };
        // What the save has and the original never committed would hide as much that the original did commit.
        let is_committed = state.saved.confirmed || state.saved.committed >= state.saved.through.index;
        let saved = Progress::of(&state.ledger);
        Self {
            missing: reached.filter(|_| is_committed).map(|reached| Missing::between(&saved, &reached)),
            later_owners: LaterOwner::all(operator, survey, lineage, state.ledger.ownership.recorded, copy),
        }
    }

    /// A line for each session that may have done more than the save has.
    pub fn warnings(&self) -> Vec<String> {
        let is_whole = matches!(self.missing, Some(Missing { inputs: 0, effects: 0, .. }));
        self.later_owners
            .iter()
            .map(LaterOwner::to_string)
            .chain((!is_whole).then(|| self.of_original()))
            .collect()
    }

    pub fn of_original(&self) -> String {
        match &self.missing {
            None => "What the original acknowledged after the save cannot be known.".into(),
            Some(Missing { inputs: 0, effects: 0, .. }) => {
                "The original acknowledged nothing after the save.".into()
            }
            Some(Missing { inputs, effects, .. }) => format!(
                "After the save, the original acknowledged {} and made {}. This session lacks them.",
                count(*inputs, "input"),
                count(*effects, "effect")
            ),
        }
    }
}

/// What the original committed after it was saved.
#[derive(Serialize)]
pub struct Missing {
    inputs: u64,
    effects: u64,
    /// Each client's first and last such input, where the original still tells clients apart.
    pub clients: BTreeMap<ClientId, (Seq, Seq)>,
}

impl Missing {
    fn between(saved: &Progress, reached: &Progress) -> Self {
        let saved_inputs: BTreeMap<_, _> = saved.clients.iter().copied().collect();
        let range = |&(client, last): &(ClientId, Seq)| {
            let first = saved_inputs.get(&client).copied().unwrap_or_default().next();
            (first <= last).then_some((client, (first, last)))
        };
        Self {
            inputs: reached.inputs.saturating_sub(saved.inputs),
            effects: reached.effects.beyond(saved.effects),
            clients: reached.clients.iter().filter_map(range).collect(),
        }
    }
}
