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
    /// The links that its log crosses, each as often as it does.
    pub log_links: Vec<LinkId>,
    pub bases: Vec<BookedBase>,
    /// Its source and its successor.
    pub claims: Vec<Claim>,
    /// Hosts outside its crew whose sessions may want the same links.
    #[serde(skip)]
    pub also_tell: Vec<HostId>,
}

/// A host that leads a session, or is to lead it next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub host: HostId,
    /// What the session adds to the host's traffic: its log, and its bases on average.
    pub bytes_per_second: u64,
    /// The host is a member already, so the session will not give way to others.
    pub is_firm: bool,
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

/// By session.
type Booked = BTreeMap<u64, Arc<Booking>>;

/// The bookings of many sessions, by link and by host.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bookings {
    by_session: Booked,
    /// Each session's bytes per second.
    logs: BTreeMap<LinkId, Vec<(u64, u64)>>,
    bases: BTreeMap<LinkId, Booked>,
    claims: BTreeMap<HostId, Vec<(u64, Claim)>>,
}

impl Bookings {
    /// Replaces the session's earlier booking.
    pub fn insert(&mut self, booking: Arc<Booking>) {
        let session = booking.session;
        if let Some(earlier) = self.by_session.insert(session, booking.clone()) {
            for &link in &earlier.log_links {
                self.logs.entry(link).or_default().retain(|&(other, _)| other != session);
            }
            for &link in earlier.bases.iter().flat_map(|base| &base.links) {
                self.bases.entry(link).or_default().remove(&session);
            }
            for claim in &earlier.claims {
                self.claims.entry(claim.host).or_default().retain(|&(other, _)| other != session);
            }
        }
        for &link in &booking.log_links {
            self.logs.entry(link).or_default().push((session, booking.log_bytes_per_second));
        }
        for &link in booking.bases.iter().flat_map(|base| &base.links) {
            self.bases.entry(link).or_default().insert(session, booking.clone());
        }
        for &claim in &booking.claims {
            self.claims.entry(claim.host).or_default().push((session, claim));
        }
    }

    pub fn of(&self, session: u64) -> Option<&Booking> {
        self.by_session.get(&session).map(|booking| &**booking)
    }

    /// How many other sessions have bookings.
    pub(crate) fn others_than(&self, session: u64) -> usize {
        self.by_session.len() - usize::from(self.by_session.contains_key(&session))
    }

    /// Each session whose log crosses `link`, and its bytes per second.
    pub(crate) fn logs_on(&self, link: LinkId) -> &[(u64, u64)] {
        self.logs.get(&link).map_or(&[], Vec::as_slice)
    }

    /// Each base that crosses `link`, after its session.
    pub(crate) fn bases_on(&self, link: LinkId) -> impl Iterator<Item = (u64, &BookedBase)> {
        let bookings = self.bases.get(&link).into_iter().flatten();
        let bases =
            bookings.flat_map(|(&session, booking)| booking.bases.iter().map(move |base| (session, base)));
        bases.filter(move |(_, base)| base.links.contains(&link))
    }

    pub(crate) fn claims_on(&self, host: HostId) -> &[(u64, Claim)] {
        self.claims.get(&host).map_or(&[], Vec::as_slice)
    }
}

impl FromIterator<Arc<Booking>> for Bookings {
    fn from_iter<I: IntoIterator<Item = Arc<Booking>>>(bookings: I) -> Self {
        let mut all = Self::default();
        bookings.into_iter().for_each(|booking| all.insert(booking));
        all
    }
}
