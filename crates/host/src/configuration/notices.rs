//! What operators have told this host about changes that take several steps. It is stored before they are answered.
//! A peer's word that a key is retired is kept with it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_admin::Removal;
use statite_cluster::{Configuration, LayoutOrigin};
use statite_net::{Fingerprint, StationId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Notices {
    /// Of two stored copies, the later has the greater.
    pub serial: u64,
    /// The key whose retirement has begun.
    pub retiring: Option<Fingerprint>,
    /// A layout that is known to be confirmed, so that the hosts before it no longer count, and its new stations do.
    pub confirmed: Option<LayoutOrigin>,
    removals: Vec<AnnouncedRemoval>,
    /// The key that a station or a renewed host has said is retired.
    pub retired: Option<Fingerprint>,
    /// The stations that are being revoked, each with the number of a command's mark.
    #[serde(default)]
    pub departures: BTreeSet<(StationId, u64)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct AnnouncedRemoval {
    authority: Fingerprint,
    layout: LayoutOrigin,
    removal: Removal,
}

impl Notices {
    pub fn set_removal(&mut self, configuration: &Configuration, layout: LayoutOrigin, removal: Removal) {
        self.removals.retain(|it| it.layout != layout && it.is_pending(configuration));
        self.removals.push(AnnouncedRemoval {
            authority: configuration.file.authority.fingerprint(),
            layout,
            removal,
        });
    }

    pub fn pending_removals(&self, configuration: &Configuration) -> impl Iterator<Item = &Removal> {
        self.removals.iter().filter(|it| it.is_pending(configuration)).map(|it| &it.removal)
    }
}

impl AnnouncedRemoval {
    /// Whether its layout has neither come into force nor been overtaken.
    fn is_pending(&self, configuration: &Configuration) -> bool {
        let own = configuration.layout_origin().unwrap_or_default();
        own < self.layout
            && own.number() < self.layout.number()
            && self.authority == configuration.file.authority.fingerprint()
    }
}
