//! Everything that a ground station decides, free of I/O.
//!
//! Hosts alone cannot tell a power cut from disks that were put back. A station can: it notes how far each of its site's
//! sessions has got before anyone is shown that, and every recovery needs its grant. [`record`] has the rules. This file
//! makes sure that nothing is answered before the disk has what the answer promises.

mod catch_up;
#[cfg(test)]
mod facts_tests;
mod list;
mod operator;
mod record;
mod refill;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use statite_sky::ProcessId;

use self::catch_up::Site;
pub use self::list::StationList;
pub use self::record::StationRecord;
use self::refill::Refill;
use crate::wire::{FromStation, HostMessage, HostRequest, StationAnswer, StationRequest, ToStation};
use crate::{Rank, SessionId, Ticket, Time};

/// A mark is written before anyone sees what it covers, and synced within this time. A sync for each would be a pause.
const SYNC_WITHIN: Duration = Duration::from_millis(20);
/// A station whose sync is this late answers nothing, so that a power cut cannot make it forget more.
const LONGEST_SYNC_LAG: Duration = Duration::from_secs(1);

/// Something that happened. `P` is whatever the caller needs in order to answer a sender, which it has authenticated.
#[derive(Debug)]
pub enum StationInput<P> {
    Host {
        from: P,
        message: ToStation,
    },
    Operator {
        from: P,
        request: StationRequest,
    },
    /// The hosts' processes to which the station is connected. Give it once a second, and whenever one connects.
    InReach(Vec<(ProcessId, P)>),
    /// The station's own number, and those that the configuration lists for its site. Give it first, and at any change.
    Site {
        own: u32,
        listed: BTreeSet<u32>,
    },
    /// Every write up to this ticket is on disk.
    Synced(Ticket),
}

/// Something to do, in the order given.
#[derive(Debug, PartialEq)]
pub enum StationAction<P> {
    /// Replace these sessions' records. They must be with the operating system before any later action is taken, so
    /// that they outlast the process. Their sync may wait `longest_delay`.
    Write {
        ticket: Ticket,
        records: Vec<(SessionId, StationRecord)>,
        /// The other sessions that have changed, each only by [`StationRecord::raise_mark`].
        marks: Vec<(SessionId, Rank)>,
        longest_delay: Duration,
    },
    Send {
        to: P,
        message: FromStation,
    },
    /// For an operator. It can be too long for a datagram.
    Answer {
        to: P,
        answer: StationAnswer,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Mark,
    More,
}

/// It has no timers: call [`poll`](Self::poll) after any other call, and at no other time.
pub struct Station<P> {
    records: BTreeMap<SessionId, StationRecord>,
    /// The sessions that the next write is for, and its ticket.
    changed: BTreeMap<SessionId, Change>,
    ticket: Ticket,
    /// The writes that are not synced, with when each was made.
    unsynced: VecDeque<(Ticket, Time)>,
    /// For each session with a change that no answer may overtake, the write that has it.
    awaited: BTreeMap<SessionId, Ticket>,
    /// Likewise for the changes that no client's message may overtake.
    promised: BTreeMap<SessionId, Ticket>,
    /// With the write that each waits for, if any.
    answers: Vec<(Option<Ticket>, StationAction<P>)>,
    refill: Refill<P>,
    site: Site,
}

impl<P: Clone> Station<P> {
    /// `records` are those on its disk, which must have been synced. A later one replaces an earlier of its session.
    pub fn new(records: impl IntoIterator<Item = (SessionId, StationRecord)>) -> Self {
        let records = BTreeMap::from_iter(records);
        Self {
            refill: Refill::new(&records),
            site: Site::default(),
            records,
            changed: BTreeMap::new(),
            ticket: Ticket(1),
            unsynced: VecDeque::new(),
            awaited: BTreeMap::new(),
            promised: BTreeMap::new(),
            answers: Vec::new(),
        }
    }

    pub fn handle(&mut self, now: Time, input: StationInput<P>) {
        match input {
            StationInput::Synced(ticket) => {
                self.unsynced.retain(|&(written, _)| written > ticket);
                self.awaited.retain(|_, written| *written > ticket);
                self.promised.retain(|_, written| *written > ticket);
                self.answers.iter_mut().for_each(|(awaited, _)| _ = awaited.take_if(|it| *it <= ticket));
            }
            StationInput::Site { own, listed } => {
                if !listed.contains(&own) {
                    self.refill.allow_for_earlier_sessions();
                }
                self.site.follow_list(own, listed);
            }
            _ if self.is_disk_stalled(now) => {}
            StationInput::Host {
                message: ToStation { request: HostRequest::Holdings(holdings), .. },
                ..
            } => {
                self.on_holdings(now, *holdings);
            }
            StationInput::Host {
                from,
                message: ToStation { request: HostRequest::FromStation(other, message), .. },
            } => self.on_catch_up(from, other, *message),
            // A recovery hears from every station itself.
            StationInput::Host { from, message }
                if !self.site.is_current(message.session)
                    && !matches!(message.request, HostRequest::Read | HostRequest::Grant { .. }) =>
            {
                self.ask_other_stations_about(message.session, &from);
            }
            StationInput::Host { from, message: ToStation { session, request } } => {
                let record = self.update(session, |record| record.apply(session, request)).into();
                self.refill.hear_of(now, session);
                self.answer(
                    session,
                    StationAction::Send { to: from, message: FromStation::Record { session, record } },
                );
            }
            StationInput::Operator { from, request } => self.operate(now, from, request),
            StationInput::InReach(hosts) => {
                hosts.iter().for_each(|(_, host)| self.ask_other_stations(host));
                self.on_in_reach(now, hosts);
            }
        }
    }

    /// Takes every message that a host sends to a client at this station, and returns what that client may be given.
    /// Carry out the next poll's actions before giving it.
    pub fn pass(&mut self, now: Time, session: SessionId, message: HostMessage) -> Option<HostMessage> {
        let HostMessage::ToNote { rank, message } = message else { return Some(message) };
        if self.is_disk_stalled(now) || self.promised.contains_key(&session) || !self.site.is_current(session)
        {
            return None;
        }
        // A first mark comes from a source's own note, which it sends as soon as it hears the client.
        let record = self.records.get_mut(&session).filter(|record| record.mark.is_some())?;
        if record.mark < Some(rank) && record.note(session, rank) {
            self.changed.entry(session).or_insert(Change::Mark);
        }
        record.covers(rank).then(|| message.into())
    }

    /// Appends what must be done now.
    pub fn poll(&mut self, now: Time, actions: &mut Vec<StationAction<P>>) {
        if !self.changed.is_empty() {
            let is_awaited = self.awaited.values().any(|&ticket| ticket == self.ticket);
            let (mut records, mut marks) = (Vec::new(), Vec::new());
            for (session, change) in std::mem::take(&mut self.changed) {
                match (change, &self.records[&session]) {
                    (Change::Mark, StationRecord { mark: Some(mark), .. }) => marks.push((session, *mark)),
                    (_, record) => records.push((session, record.clone())),
                }
            }
            actions.push(StationAction::Write {
                ticket: self.ticket,
                records,
                marks,
                longest_delay: if is_awaited { Duration::ZERO } else { SYNC_WITHIN },
            });
            self.unsynced.push_back((self.ticket, now));
            self.ticket.0 += 1;
        }
        actions.extend(self.answers.extract_if(.., |(awaited, _)| awaited.is_none()).map(|(_, it)| it));
    }

    /// Every record, whether or not it is synced.
    pub fn records(&self) -> &BTreeMap<SessionId, StationRecord> {
        &self.records
    }

    /// While it is, the station answers and passes nothing.
    pub fn is_disk_stalled(&self, now: Time) -> bool {
        self.unsynced.front().is_some_and(|&(_, written_at)| now.since(written_at) > LONGEST_SYNC_LAG)
    }

    /// Changes a session's record, has it written, and returns it.
    fn update(&mut self, session: SessionId, change: impl FnOnce(&mut StationRecord)) -> StationRecord {
        let earlier = self.records.get(&session).cloned().unwrap_or_default();
        let mut record = earlier.clone();
        change(&mut record);
        if record != earlier {
            let change = if record.has_only_risen_from(&earlier) { Change::Mark } else { Change::More };
            self.changed.entry(session).and_modify(|it| *it = change.max(*it)).or_insert(change);
            if record.has_new_promise(&earlier) {
                self.promised.insert(session, self.ticket);
            }
            if record.has_new_promise(&earlier) || record.has_new_facts(&earlier) {
                self.awaited.insert(session, self.ticket);
                self.refill.track(session, &record);
            }
            self.records.insert(session, record.clone());
        }
        record
    }

    /// Takes the action once every change that has been made to the session's record may be told.
    fn answer(&mut self, session: SessionId, action: StationAction<P>) {
        self.answers.push((self.awaited.get(&session).copied(), action));
    }
}
