//! Several processes with one station's credential.
//!
//! A new connection of a station usually means that it has restarted. But its credential may have been copied, and then
//! each process can have noted what the other has not. So earlier connections stay open for as long as they answer, and
//! are sent every datagram too. Only the latest is sent lanes.

use super::Endpoint;
use crate::event::{Peer, Slot};

/// An earlier connection that has answered none of this many probes, which take half a second, is of a process that ended.
const PROBES_OF_A_RESTART: u32 = 10;

/// Whether a second process has a station's credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duplicate {
    None,
    /// The station has just connected again, and its earlier connection has not been heard since.
    Possible,
    Heard,
}

impl Endpoint {
    pub fn duplicate_of(&self, station: Peer) -> Duplicate {
        let earlier = self.routes.get(&station).into_iter().flat_map(|route| route.open.iter().skip(1));
        earlier
            .map(|&handle| self.links.get(handle))
            .filter(|link| link.unanswered_probes() < PROBES_OF_A_RESTART)
            .map(|link| if link.has_outlived_replacement { Duplicate::Heard } else { Duplicate::Possible })
            .max()
            .unwrap_or(Duplicate::None)
    }

    pub(super) fn send_to_duplicates(&mut self, to: Peer, bytes: &[u8]) {
        if let (Peer::Station(_), Some(route), false) = (to, self.routes.get(&to), self.config.is_site_link) {
            route
                .open
                .iter()
                .skip(1)
                .for_each(|&handle| _ = self.links.touch(handle).send_datagram_as(Slot::OWN, bytes));
        }
    }
}
