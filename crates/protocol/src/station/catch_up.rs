//! After every start, a station copies what its site's other stations know.
//!
//! A session that was closed by force or has lost its state to a copy may have no source to repeat that. Without this, a
//! station with a new, empty or old disk would never hear of it. Stations have no open port, so hosts carry the messages.

use std::collections::{BTreeMap, BTreeSet};

use super::{Station, StationAction};
use crate::SessionId;
use crate::wire::{self, FromStation, PeerStationMessage};

/// A page must fit a datagram.
const PAGE_BYTES: usize = 900;

#[derive(Default)]
pub(super) struct Site {
    /// The numbers of its stations.
    pub listed: BTreeSet<u32>,
    /// Where the copying of each other station's records goes on. `None` once it has ended.
    next: BTreeMap<u32, Option<SessionId>>,
}

impl Site {
    pub fn follow_list(&mut self, own: u32, listed: BTreeSet<u32>) {
        self.next.retain(|number, _| listed.contains(number));
        for &number in listed.iter().filter(|&&number| number != own) {
            self.next.entry(number).or_insert(Some(SessionId::default()));
        }
        self.listed = listed;
    }
}

impl<P: Clone> Station<P> {
    /// Any host may be cut off from the other station, so all are tried. The copying goes on through the fastest.
    pub(super) fn ask_other_stations(&mut self, through: &P) {
        for (other, next) in self.site.next.clone() {
            next.into_iter()
                .for_each(|from| self.tell(through.clone(), other, PeerStationMessage::Ask(from)));
        }
    }

    pub(super) fn on_catch_up(&mut self, through: P, other: u32, message: PeerStationMessage) {
        match message {
            PeerStationMessage::Ask(from) => self.tell(through, other, self.page(from)),
            PeerStationMessage::Page { from, records, next }
                if self.site.next.get(&other) == Some(&Some(from)) =>
            {
                for (session, copied) in records {
                    self.update(session, |record| record.merge(session, copied));
                }
                self.site.next.insert(other, next);
                if let Some(next) = next {
                    self.tell(through, other, PeerStationMessage::Ask(next));
                }
            }
            PeerStationMessage::Page { .. } => {}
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
