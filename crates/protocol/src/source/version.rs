//! Raises a session's [version](crate::Crew::version) to the cluster's.
//!
//! Hosts hear of the cluster's version at different times, and an old disk may forget it. So the source goes by what each member
//! and station says of itself. All must agree, since the commit would shut out a member that cannot read what follows it.

use std::collections::BTreeMap;

use super::Source;
use crate::context::Context;
use crate::member::Member;
use crate::{Crew, MemberId, ProtocolVersion, StationId};

/// The cluster's version in each station's last answer.
pub(super) type StationVersions = BTreeMap<StationId, ProtocolVersion>;

impl Source {
    /// No batch may be running.
    pub(super) fn raise_version(&self, ctx: &mut Context, member: &mut Member) {
        let (consensus, version) = (&member.consensus, ctx.host.cluster_version);
        let crew = consensus.crew();
        if version <= crew.version {
            return;
        }
        let reported = |it: MemberId| Some(self.tracker.get(it)?.current(ctx.now)?.version);
        let members_agree = crew.members().all(|it| it == consensus.me || reported(it) >= Some(version));
        let stations_agree =
            self.stations.records().all(|(it, _)| self.station_versions.get(&it) >= Some(&version));
        if members_agree
            && stations_agree
            && crew.is_confirmed()
            && !crew.is_joint()
            && consensus.can_change_crew(ctx.now)
        {
            let raised = Crew { version, ..crew.clone() };
            member.consensus.propose_crew(ctx, raised);
            member.advance(ctx, true);
        }
    }
}
