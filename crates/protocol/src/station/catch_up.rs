//! After every start, a station copies what its site's other stations know.
//!
//! A session that was closed by force or has lost its state to a copy may have no source to repeat that. Without this, a
//! station with a new, empty or old disk would never hear of it. Stations have no open port, so hosts carry the messages.

use std::collections::{BTreeMap, BTreeSet};

use super::{Station, StationAction};
use crate::wire::{self, FromStation, PeerStationMessage};
use crate::{SessionId, Ticket};

/// A page must fit a datagram.
const PAGE_BYTES: usize = 900;

#[derive(Default)]
pub(super) struct Site {
    /// The numbers of its stations.
    pub listed: BTreeSet<u32>,
    /// Where the copying of each other station's records goes on. `None` once it has ended.
    next: BTreeMap<u32, Option<SessionId>>,
    /// It has copied all the records of some station, or has been its site's only one.
    is_current: bool,
    /// Until then, the sessions that are new, or whose records have been copied ahead of their turn.
    current: BTreeSet<SessionId>,
    is_listed: bool,
    /// The write that has the last page which was copied.
    last_write: Option<Ticket>,
}

impl Site {
    /// The copying begins again at any change. A new station runs before it is listed, and is told nothing meanwhile.
    pub fn follow_list(&mut self, own: u32, listed: BTreeSet<u32>) {
        if listed != self.listed {
            let others = listed.iter().filter(|&&number| number != own);
            self.next = others.map(|&number| (number, Some(SessionId::default()))).collect();
            self.is_listed = listed.contains(&own);
            self.is_current |= self.is_listed && self.next.is_empty();
            self.listed = listed;
        }
    }

    /// Nothing can have been forgotten of a session that is only now being founded.
    pub fn begin(&mut self, session: SessionId) {
        self.current.extend((!self.is_current).then_some(session));
    }

    /// A station cannot tell that its disk has not been put back to before a close. So it notes nothing of a session
    /// until it has another station's record too.
    pub fn is_current(&self, session: SessionId) -> bool {
        self.is_current || self.next.is_empty() || self.current.contains(&session)
    }
}

impl<P: Clone> Station<P> {
    /// Whether this station is listed, and has since copied all the records of the one with this number.
    pub fn has_copied(&self, other: u32) -> bool {
        let is_synced = self.awaited.values().all(|&ticket| Some(ticket) > self.site.last_write);
        self.site.is_listed && self.site.next.get(&other) == Some(&None) && is_synced
    }

    /// Any host may be cut off from the other station, so all are tried. The copying goes on through the fastest.
    pub(super) fn ask_other_stations(&mut self, through: &P) {
        for (other, next) in self.site.next.clone() {
            next.into_iter()
                .for_each(|from| self.tell(through.clone(), other, PeerStationMessage::Ask(from)));
        }
    }

    /// A host waits for this session's record, and copying all that come before it could take minutes.
    pub(super) fn ask_other_stations_about(&mut self, session: SessionId, through: &P) {
        for other in Vec::from_iter(self.site.next.keys().copied()) {
            self.tell(through.clone(), other, PeerStationMessage::Ask(session));
        }
    }

    pub(super) fn on_catch_up(&mut self, through: P, other: u32, message: PeerStationMessage) {
        let (from, records, next) = match message {
            PeerStationMessage::Ask(from) => return self.tell(through, other, self.page(from)),
            PeerStationMessage::Page { from, records, next } => (from, records, next),
        };
        let is_in_turn = self.site.next.get(&other) == Some(&Some(from));
        if is_in_turn || (!self.site.is_current && self.site.current.insert(from)) {
            for (session, copied) in records {
                self.update(session, |record| record.merge(session, copied));
            }
        }
        if is_in_turn {
            self.site.next.insert(other, next);
            self.site.last_write = Some(self.ticket);
            match next {
                Some(next) => self.tell(through, other, PeerStationMessage::Ask(next)),
                None => (self.site.is_current, self.site.current) = (true, BTreeSet::new()),
            }
        }
    }

    fn page(&self, from: SessionId) -> PeerStationMessage {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for (&session, record) in self.records.range(from..) {
            bytes += wire::encode(&(session, record)).len();
            if bytes > PAGE_BYTES && !records.is_empty() {
                return PeerStationMessage::Page { from, records, next: Some(session) };
            }
            records.push((session, record.clone()));
        }
        PeerStationMessage::Page { from, records, next: None }
    }

    fn tell(&mut self, through: P, other: u32, message: PeerStationMessage) {
        let message = FromStation::ForStation(other, message.into());
        self.answers.push((None, StationAction::Send { to: through, message }));
    }
}
