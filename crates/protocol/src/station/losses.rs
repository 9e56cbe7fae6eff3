//! Whether a site's stations still have all that any of them was told of a session.
//!
//! Any one station may have noted alone, so the others cannot speak for it until a source has told them more.

use std::collections::{BTreeMap, BTreeSet};

use super::StationRecord;

/// One session's records at the stations of its site, which are named by their numbers.
#[derive(Default)]
pub struct SiteRecords<'a> {
    /// Every station that the configuration names, revoked or not. An old record may list fewer.
    pub configured: BTreeSet<u32>,
    pub records: BTreeMap<u32, &'a StationRecord>,
    /// See [`Initialization::FirstDisk`](super::Initialization::FirstDisk).
    pub on_first_disks: BTreeSet<u32>,
}

impl SiteRecords<'_> {
    pub fn is_any_lost(&self) -> bool {
        self.is_any_lost_but(&BTreeSet::new())
    }

    /// The same, if the records of the `copied` stations count as whole.
    pub(crate) fn is_any_lost_but(&self, copied: &BTreeSet<u32>) -> bool {
        let is_kept = |number: &u32| {
            copied.contains(number)
                || self.records.get(number).is_some_and(|it| it.is_whole())
                || self.records.values().any(|it| it.makes_up_for(*number))
        };
        let mut listed = self.records.values().flat_map(|it| &it.stations);
        !((!copied.is_empty() || self.records.values().any(|it| it.is_whole()))
            && listed.all(is_kept)
            && self.configured.difference(&self.on_first_disks).all(is_kept))
    }
}
