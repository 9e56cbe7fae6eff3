//! After every start, a station copies what its site's other stations know.
//!
//! A session that was closed by force or has lost its state to a copy may have no source to repeat that. Without this, a
//! station with a new, empty or old disk would never hear of it. Stations may have no link, so hosts carry the messages.

use std::collections::{BTreeMap, BTreeSet};

use super::{Station, StationAction};
use crate::wire::{self, FromStation, PageCoverage, PeerStationMessage, StartId};
use crate::{SessionId, Ticket, Time};

/// A page must fit a datagram.
const PAGE_BYTES: usize = 900;

#[derive(Default)]
pub(super) struct Site {
    pub own: Option<u32>,
    /// The numbers of its stations.
    pub listed: BTreeSet<u32>,
    pub revoked: BTreeSet<u32>,
    /// By the other station's number. `None` once that copying has ended.
    copyings: BTreeMap<u32, Option<Copying>>,
    /// The stations whose records this one has copied since it started, from them or from one that had copied them.
    copied: BTreeSet<u32>,
    /// The same for sessions that are new, or whose records have been copied ahead of their turn.
    copied_for: BTreeMap<SessionId, BTreeSet<u32>>,
    /// The starts in which other stations have last asked this one.
    starts: BTreeMap<u32, StartId>,
    /// The write that has the last page which was copied.
    last_write: Option<Ticket>,
    /// Some station that it has copied had lost no records.
    has_copied_all_sessions: bool,
}

#[derive(Default)]
struct Copying {
    next: SessionId,
    /// The stations that all of its pages so far have included.
    includes: Option<BTreeSet<u32>>,
    /// Some page so far came from a station that had lost records.
    is_partial: bool,
    /// The first page's, while all pages are from one start.
    coverage: Option<PageCoverage>,
}

impl Site {
    pub fn follow_list(&mut self, own: u32, listed: BTreeSet<u32>, revoked: BTreeSet<u32>) {
        // Another station may have copied the revoked one only since it was copied itself.
        if self.lacking(&revoked).next().is_some() {
            (self.copyings, self.copied, self.copied_for) = Default::default();
        }
        self.copyings.retain(|other, _| !revoked.contains(other));
        (self.own, self.revoked) = (Some(own), revoked);
        listed.iter().for_each(|&other| self.begin_copying(other));
        self.listed = listed;
    }

    pub fn begin_copying(&mut self, other: u32) {
        if self.is_other(other) {
            self.copyings.entry(other).or_insert_with(|| Some(Copying::default()));
        }
    }

    /// Nothing can have been forgotten of a session that is only now being founded.
    pub fn begin(&mut self, session: SessionId) {
        if !self.is_current() {
            self.copied_for.insert(session, self.listed.clone());
        }
    }

    /// A station cannot tell that its disk has not been put back to before a close, or to before another station was
    /// added. So it notes nothing unless it has copied the records of every station that it has heard of.
    pub fn is_current(&self) -> bool {
        self.lacking(&self.listed).next().is_none()
    }

    /// The same for one session, whose source knows of these stations.
    pub fn is_current_for(&self, session: SessionId, known: &BTreeSet<u32>) -> bool {
        let mut lacking = self.lacking(&self.listed).chain(self.lacking(known));
        lacking.all(|other| self.copied_for.get(&session).is_some_and(|it| it.contains(&other)))
    }

    fn lacking(&self, stations: &BTreeSet<u32>) -> impl Iterator<Item = u32> {
        stations.iter().copied().filter(|&it| self.is_other(it) && !self.copied.contains(&it))
    }

    pub fn is_other(&self, number: u32) -> bool {
        self.own.is_some_and(|own| own != number) && !self.revoked.contains(&number)
    }

    /// Whether a station with a lower number is listed or revoked.
    pub fn has_earlier_station(&self) -> bool {
        self.listed.union(&self.revoked).next().is_some_and(|&first| Some(first) < self.own)
    }

    fn is_listed(&self) -> bool {
        self.own.is_some_and(|own| self.listed.contains(&own))
    }
}

impl<P: Clone> Station<P> {
    /// Whether its disk has all that the station with this number has had to record.
    pub fn has_copied(&self, other: u32) -> bool {
        // A new site's stations are initialised only by its first session.
        let is_on_its_disk = self.is_initialized() || self.has_missed_no_founding();
        self.site.copied.contains(&other) && self.are_copies_synced() && is_on_its_disk
    }

    pub(super) fn has_copied_all_sessions(&self) -> bool {
        self.site.has_copied_all_sessions && self.are_copies_synced()
    }

    fn are_copies_synced(&self) -> bool {
        let is_written = self.changed.is_empty() || self.site.last_write != Some(self.ticket);
        is_written && self.unsynced.front().is_none_or(|&(ticket, _)| Some(ticket) > self.site.last_write)
    }

    /// Any host may be cut off from the other station, so all are tried. The copying goes on through the fastest.
    pub(super) fn ask_other_stations(&mut self, through: &P) {
        for other in Vec::from_iter(self.site.copyings.keys().copied()) {
            self.ask_for_next_page(through.clone(), other);
        }
    }

    /// A host waits for this session's record, and copying all that come before it could take minutes.
    pub(super) fn ask_other_stations_about(&mut self, session: SessionId, through: &P) {
        for other in Vec::from_iter(self.site.copyings.keys().copied()) {
            self.tell(through.clone(), other, PeerStationMessage::Ask(session, self.start));
        }
    }

    fn ask_for_next_page(&mut self, through: P, other: u32) {
        if let Some(Some(copying)) = self.site.copyings.get(&other) {
            self.tell(through, other, PeerStationMessage::Ask(copying.next, self.start));
        }
    }

    pub(super) fn on_catch_up(&mut self, now: Time, through: P, other: u32, message: PeerStationMessage) {
        let (includes, from, records, next, is_partial, coverage) = match message {
            PeerStationMessage::Ask(from, start) => {
                // A new station runs before it is listed. Copying it now keeps this one current once it is.
                self.site.begin_copying(other);
                if self.site.starts.insert(other, start) != Some(start) {
                    self.ask_for_next_page(through.clone(), other);
                }
                return self.tell(through, other, self.page(now, from, start));
            }
            // Until it is listed, a station is told of no close, so what it copied would not stay complete.
            PeerStationMessage::Page { start, .. } if start != self.start || !self.site.is_listed() => return,
            // A new site's stations, and one that is being added, have had no other disk.
            PeerStationMessage::Page { is_initialized: false, .. }
                if self.is_initialized() && self.site.listed.contains(&other) =>
            {
                return;
            }
            PeerStationMessage::Page {
                includes,
                from,
                records,
                checked,
                next,
                is_initialized,
                may_lack_sessions,
                coverage,
                ..
            } => {
                self.checked.extend(checked);
                (includes, from, records, next, may_lack_sessions || !is_initialized, coverage)
            }
        };
        for (session, copied) in records {
            self.update(session, |record| record.merge(session, copied));
        }
        let site = &mut self.site;
        let has_more = site.lacking(&includes).next().is_some();
        if has_more {
            site.copied_for.entry(from).or_default().extend(&includes);
        }
        let Some(copying) = site.copyings.get_mut(&other) else { return };
        if let Some(earlier) = copying.take_if(|it| it.next == from) {
            let includes = earlier.includes.map(|it| &it & &includes).unwrap_or(includes);
            let is_partial = is_partial || earlier.is_partial;
            let coverage = match from == SessionId::default() {
                true => coverage,
                false => earlier.coverage.filter(|first| coverage.is_some_and(|it| it.start == first.start)),
            };
            site.last_write = Some(self.ticket);
            site.has_copied_all_sessions |= next.is_none() && !is_partial;
            match next {
                Some(next) => {
                    *copying = Some(Copying { next, includes: Some(includes), is_partial, coverage })
                }
                None => {
                    site.copied.extend(includes);
                    coverage.into_iter().for_each(|it| self.taken_over.add(it));
                }
            }
            if site.is_current() {
                site.copied_for.clear();
            }
            self.ask_for_next_page(through, other);
        } else if has_more {
            // The other station has caught up with a third since it was copied.
            copying.get_or_insert_default();
        }
    }

    fn page(&self, now: Time, from: SessionId, start: StartId) -> PeerStationMessage {
        let (mut records, mut bytes, mut next) = (Vec::new(), 0, None);
        for (&session, record) in self.records.range(from..) {
            bytes += wire::encode(&(session, record, session)).len();
            if bytes > PAGE_BYTES && !records.is_empty() {
                next = Some(session);
                break;
            }
            records.push((session, record.clone()));
        }
        let includes = self.site.copied.iter().copied().chain(self.site.own).collect();
        PeerStationMessage::Page {
            start,
            includes,
            is_initialized: self.is_initialized(),
            may_lack_sessions: self.may_lack_sessions(now) || self.may_lack_earlier_records(now),
            from,
            checked: records.iter().map(|&(session, _)| session).filter(|it| !self.is_in_doubt(it)).collect(),
            records,
            next,
            coverage: self.coverage_for_page(from),
        }
    }

    fn tell(&mut self, through: P, other: u32, message: PeerStationMessage) {
        let message = FromStation::ForStation(other, message.into());
        self.answers.push((None, StationAction::Send { to: through, message }));
    }
}
