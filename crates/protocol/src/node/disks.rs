//! What this host does about trouble with its disks.

use super::Node;
use crate::DiskReport;

#[derive(Default)]
pub(crate) struct DiskState {
    is_log_failing: bool,
    is_log_nearly_full: bool,
    pub are_bases_unfit: bool,
}

impl DiskState {
    pub fn is_any_unfit(&self) -> bool {
        self.is_log_failing || self.is_log_nearly_full || self.are_bases_unfit
    }
}

impl Node {
    pub(super) fn on_disk(&mut self, report: DiskReport) {
        match report {
            DiskReport::LogFailing(is) => self.disks.is_log_failing = is,
            DiskReport::LogNearlyFull(is) => self.disks.is_log_nearly_full = is,
            DiskReport::BasesUnfit(are) => self.disks.are_bases_unfit = are,
            DiskReport::Hung(disk, is) => return self.set_disk_hung(disk, is),
            DiskReport::Lacking => return self.host.lacks_a_disk = true,
            DiskReport::MissingBundles(bundles) => return self.host.missing_bundles = bundles,
            DiskReport::BaseDamaged(session, base) => {
                return self.replicas.get_mut(&session).map_or((), |it| it.member.distrust_base(base));
            }
        }
        self.set_disk_failing(self.disks.is_any_unfit());
    }
}
