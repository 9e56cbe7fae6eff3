//! Which sessions a fault hits, and what it is allowed to do to them. The checkers excuse nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_check::Severity;
use statite_protocol::HostId;
use statite_sky::{CellId, SiteId, StationId};

use crate::resolved_fault::Victim;
use crate::roles::Roles;
use crate::scenario::{DiskAfterKill, Kind, Peers};

/// One session's crew and hosts in range, at the time that a fault hits it.
pub(super) struct Exposure {
    pub session: usize,
    pub site: SiteId,
    pub cell: CellId,
    pub roles: Roles,
    pub in_range: BTreeSet<HostId>,
    /// It needs at least one of these.
    pub stations: BTreeSet<StationId>,
}

impl Exposure {
    /// `None` if the fault is on none of this session's hosts, links or clients.
    pub fn severity(&self, kind: Kind, victim: &Victim) -> Option<Severity> {
        match victim {
            _ if kind.is_planned() => None,
            Victim::Sink => Some(Severity::Single),
            Victim::SiteLink(site) => (*site == self.site).then_some(Severity::Single),
            Victim::Stations(site, stations) => {
                let is_cut_off = disables(kind) && self.stations.is_subset(stations);
                (*site == self.site).then_some(if is_cut_off { Severity::Outage } else { Severity::Single })
            }
            &Victim::Client(session) => (session == self.session).then_some(match kind {
                Kind::ClientDropout {} | Kind::ClientSilence {} => Severity::Absence,
                Kind::Partition { from: Peers::Source, .. } => Severity::Single,
                _ if disables(kind) => Severity::Outage,
                _ => Severity::Single,
            }),
            Victim::Hosts(processes) => {
                let hosts = &processes.iter().filter(|it| it.cell == self.cell).map(|it| it.host).collect();
                if self.roles.members().is_disjoint(hosts) {
                    return None;
                }
                let (majority, sky) = (self.roles.needs_some_of(hosts), self.in_range.is_subset(hosts));
                Some(match kind {
                    Kind::Kill { disk } if disk != DiskAfterKill::Kept && majority => Severity::Fatal,
                    _ if disables(kind) && (majority || sky) => Severity::Outage,
                    _ => Severity::Single,
                })
            }
        }
    }
}

/// Whether the fault can make its victim completely unavailable.
fn disables(kind: Kind) -> bool {
    match kind {
        Kind::Partition { from, .. } => from != Peers::Sink,
        Kind::Lose { chance } | Kind::Hold { chance, .. } => chance >= 0.5,
        Kind::ClockJump { .. } | Kind::Duplicate { .. } | Kind::Reorder { .. } | Kind::ClientMove {} => false,
        _ => true,
    }
}

/// How long a fault affects a session, if it is healed after `left`.
pub(super) fn acts_for(kind: Kind, severity: Severity, left: Duration) -> Duration {
    match kind {
        Kind::Kill { .. } | Kind::PowerLoss {} if severity == Severity::Single => Duration::ZERO,
        Kind::ClientMove {} => Duration::ZERO,
        Kind::Hold { delay_s, .. } => left + Duration::from_secs_f64(delay_s),
        _ => left,
    }
}

/// Whether the fault also hits a session that adds the victim to its crew while the fault lasts.
pub(super) fn spreads_to_new_members(kind: Kind) -> bool {
    !matches!(kind, Kind::Kill { .. } | Kind::PowerLoss {})
}

pub(super) fn delays_packets(kind: Kind) -> bool {
    matches!(
        kind,
        Kind::Freeze {}
            | Kind::Stutter { .. }
            | Kind::Duplicate { .. }
            | Kind::Reorder { .. }
            | Kind::Hold { .. }
    )
}

#[cfg(test)]
mod tests {
    use statite_protocol::MemberId;

    use super::*;

    #[test]
    fn a_fault_excuses_only_what_it_could_cause() {
        let mut roles = Roles::default();
        roles.founded([0, 1, 2].map(|host| MemberId::new(HostId(host), 0)));
        let exposure = Exposure {
            session: 0,
            site: SiteId(0),
            cell: CellId(1),
            roles,
            in_range: [HostId(0), HostId(1)].into(),
            stations: ["a/1", "a/2"].map(|name| name.parse().unwrap()).into(),
        };
        let on = |kind, hosts: &[u32]| {
            exposure.severity(
                kind,
                &Victim::Hosts(hosts.iter().flat_map(|&host| HostId(host).processes(2)).collect()),
            )
        };
        let on_processes = |kind, names: [&str; 2]| {
            exposure.severity(kind, &Victim::Hosts(names.map(|name| name.parse().unwrap()).into()))
        };
        let [kill, wipe] = [DiskAfterKill::Kept, DiskAfterKill::Emptied].map(|disk| Kind::Kill { disk });

        assert_eq!(on(wipe, &[7]), None);
        assert_eq!(on_processes(wipe, ["0", "2"]), None);
        assert_eq!(on_processes(wipe, ["0", "2.1"]), Some(Severity::Single));
        assert_eq!(on(Kind::Drain {}, &[0]), None);
        assert_eq!(on(wipe, &[0, 7]), Some(Severity::Single));
        assert_eq!(on(Kind::ClockJump { by_s: 9.0 }, &[0, 1, 2]), Some(Severity::Single));
        assert_eq!(on(kill, &[0, 2]), Some(Severity::Outage));
        assert_eq!(on(Kind::PowerLoss {}, &[0, 1, 2]), Some(Severity::Outage));
        assert_eq!(on(wipe, &[0, 2]), Some(Severity::Fatal));
        let stations =
            |count| Victim::Stations(SiteId(0), exposure.stations.iter().copied().take(count).collect());
        assert_eq!(exposure.severity(wipe, &stations(1)), Some(Severity::Single));
        assert_eq!(exposure.severity(wipe, &stations(2)), Some(Severity::Outage));
        assert_eq!(exposure.severity(Kind::ClientDropout {}, &Victim::Client(1)), None);
    }
}
