//! Keeps sessions from being founded on what a change of layout removes.
//!
//! Hosts are told of the removal, and then asked for their sessions. So a session is either refused or seen.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_cluster::Configuration;
use statite_net::{CellId, ProcessId};
use statite_protocol::SessionSpec;
use statite_sky::SiteName;

use super::{Call, Operator, OperatorError, Survey};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    /// These would be removed, or have no host in range.
    pub sites: BTreeSet<SiteName>,
    pub processes: BTreeSet<ProcessId>,
}

impl Removal {
    /// Names the part of this that a new session would need, if any.
    pub fn needed_by(&self, spec: &SessionSpec, cell: CellId) -> Option<String> {
        let founder = spec.founders.iter().find(|it| self.processes.contains(&it.host().in_cell(cell)));
        let site = self.sites.get(&spec.site).map(|site| format!("site {site:?}"));
        site.or(founder.map(|it| format!("host {}", it.host().in_cell(cell).number())))
    }
}

impl Operator {
    /// Tells `hosts` what the layout of `configuration` removes, and returns those that have it on disk. An empty
    /// removal withdraws the earlier one.
    pub fn announce_removal(
        &mut self,
        hosts: &[ProcessId],
        configuration: &Configuration,
        removal: Removal,
    ) -> Vec<ProcessId> {
        self.tell_each(hosts, &Call::AnnounceRemoval { offer: configuration.offer(), removal })
    }

    /// A survey of `all`, in which those that have not been `told` count as silent, since they may yet found a session.
    pub fn survey_after_announcing(&mut self, all: &[ProcessId], told: &[ProcessId]) -> Survey {
        let mut survey = self.survey_of(told);
        let others = all.iter().filter(|it| !told.contains(it));
        survey.hosts.extend(others.map(|&it| (it, Err(OperatorError::Unreachable(it)))));
        survey
    }
}
