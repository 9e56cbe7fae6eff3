//! How far other copies have got, which is gathered only while some member's replay disagrees with the log.

use std::collections::BTreeMap;

use crate::HostId;
use crate::wire::Replay;

#[derive(Clone, Default)]
pub(crate) struct Witnesses(BTreeMap<HostId, Replay>);

impl Witnesses {
    pub fn note(&mut self, host: HostId, replay: Replay) {
        self.0.insert(host, replay);
    }

    /// Whether two have got past the entry on which this replay failed, and cannot owe that to one fault.
    pub fn outvote(&self, failed: &Replay) -> bool {
        let past = || self.0.iter().filter(|(_, it)| it.at >= failed.at && it.at.index >= failed.at.index);
        past().any(|(host, one)| {
            let mut others = past().filter(|&(other, _)| other > host);
            others.any(|(_, other)| failed.provenance.is_outvoted_by(&one.provenance, &other.provenance))
        })
    }
}
