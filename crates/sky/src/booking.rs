//! What one session puts on the links between hosts, now and soon. Sources tell each other, so that each can plan around
//! the rest. It is only advice: a booking that is lost or stale costs time.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{HostId, SkyTime};

/// One direction of a link, by the hosts at its ends.
pub type LinkId = (HostId, HostId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    /// The session's salt.
    pub session: u64,
    pub log_bytes_per_second: u64,
    /// The links that its log crosses.
    pub log_links: Vec<LinkId>,
    pub bases: Vec<BookedBase>,
    /// Hosts outside its crew whose sessions may want the same links.
    #[serde(skip)]
    pub also_tell: Vec<HostId>,
}

/// A base that is on its way, or will be needed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BookedBase {
    pub to: HostId,
    pub links: Vec<LinkId>,
    /// What is left for each of those links to carry.
    pub bytes_per_link: u64,
    pub due: SkyTime,
    /// It is the successor's, so the session cannot go on without it.
    pub for_successor: bool,
    /// Its crew has lost a whole copy, so it waits only for others of its kind.
    pub is_repair: bool,
    pub status: BaseStatus,
    /// When it joined the queue, by leaving the status `Planned`.
    pub since: SkyTime,
}

/// Bases queue for a busy link in the order of these variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BaseStatus {
    /// It is crossing a busy link, and others wait for it.
    Started,
    /// It can arrive in time, behind those that are due sooner.
    Fits,
    /// It cannot arrive in time, so it waits until every base that can has started.
    Late,
    /// It is not a successor's, and successors need most of the link.
    Deferred,
    /// There is no room for its log.
    NoRoom,
    /// It is crossing a link with time to spare, only as fast as its deadline needs.
    Paced,
    /// It is not wanted yet. Others count it as load to come, and do not wait for it.
    Planned,
}

impl BookedBase {
    pub(crate) fn is_under_way(&self) -> bool {
        matches!(self.status, BaseStatus::Started | BaseStatus::Paced)
    }

    /// Whether it is under way, and will take its share of the link before `due`.
    pub(crate) fn crosses_before(&self, due: SkyTime) -> bool {
        self.status == BaseStatus::Started || (self.status == BaseStatus::Paced && self.due <= due)
    }
}

impl Booking {
    fn links(&self) -> impl Iterator<Item = LinkId> {
        self.log_links.iter().chain(self.bases.iter().flat_map(|base| &base.links)).copied()
    }
}

/// The bookings of many sessions, by link.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bookings {
    by_session: BTreeMap<u64, Arc<Booking>>,
    by_link: BTreeMap<LinkId, BTreeMap<u64, Arc<Booking>>>,
}

impl Bookings {
    /// Replaces the session's earlier booking.
    pub fn insert(&mut self, booking: Arc<Booking>) {
        let session = booking.session;
        for link in
            self.by_session.insert(session, booking.clone()).iter().flat_map(|earlier| earlier.links())
        {
            self.by_link.entry(link).or_default().remove(&session);
        }
        for link in booking.links() {
            self.by_link.entry(link).or_default().insert(session, booking.clone());
        }
    }

    pub fn of(&self, session: u64) -> Option<&Booking> {
        self.by_session.get(&session).map(|booking| &**booking)
    }

    /// Those whose log or any of whose bases crosses `link`.
    pub fn on(&self, link: LinkId) -> impl Iterator<Item = &Booking> {
        self.by_link.get(&link).into_iter().flat_map(BTreeMap::values).map(|booking| &**booking)
    }
}

impl FromIterator<Arc<Booking>> for Bookings {
    fn from_iter<I: IntoIterator<Item = Arc<Booking>>>(bookings: I) -> Self {
        let mut all = Self::default();
        bookings.into_iter().for_each(|booking| all.insert(booking));
        all
    }
}
