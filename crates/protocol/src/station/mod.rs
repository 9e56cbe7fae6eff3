//! Everything that a ground station decides, free of I/O.
//!
//! Hosts alone cannot tell a power cut from disks that were put back. A station can: it notes how far each of its site's
//! sessions has got before anyone is shown that, and every recovery needs its grant. [`record`] has the rules. This file
//! makes sure that nothing is answered before the disk has what the answer promises.

mod api;
mod catch_up;
mod coverage;
#[cfg(test)]
mod facts_tests;
mod held;
mod init;
mod list;
mod losses;
mod operator;
mod record;
mod refill;
#[cfg(test)]
mod tests;
mod vouching;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use statite_sky::{HostId, ProcessId};

use self::catch_up::Site;
pub use self::held::{HeldCounts, HeldMessages};
pub use self::init::{Initialization, StationReadiness};
pub use self::list::StationList;
pub use self::losses::SiteRecords;
pub use self::record::{FOUNDING_ENTRIES, StationRecord};
use self::refill::Refill;
use crate::wire::{
    FromStation, HostRequest, StartId, StationAnswer, StationReport, StationRequest, ToStation, Vouch,
};
use crate::{Rank, SessionId, Term, Ticket, Time};

/// A station whose sync is this late takes no requests, so that answers do not pile up.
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
    /// From a server of the HTTP API, which may change less than an operator.
    Api {
        from: P,
        request: StationRequest,
    },
    /// The hosts' processes to which the station is connected. Give it once a second, and whenever one connects.
    InReach(Vec<(ProcessId, P)>),
    /// The station's own number, and those that the configuration names for its site. Give it first, and at any change.
    Site {
        own: u32,
        listed: BTreeSet<u32>,
        revoked: BTreeSet<u32>,
    },
    /// The hosts that the configuration has revoked. Give it first, and at any change.
    RevokedHosts(BTreeSet<HostId>),
    /// The configuration's, which this build must speak. Give it first, and at any change.
    ClusterVersion(crate::ProtocolVersion),
    /// Give it first, unless it is [`Initialization::Done`], and when an operator has changed it.
    Initialization(Initialization),
    /// Its disk was empty or damaged. Each host that is to pass over the site will have done so within this time.
    RecordsLost {
        orbit: Duration,
    },
    /// Every write up to this ticket is on disk.
    Synced(Ticket),
    /// From the site's station with this number, over the link between them.
    Vouches {
        from: u32,
        vouches: Vec<Vouch>,
    },
}

/// Something to do, in the order given.
#[derive(Debug, PartialEq)]
pub enum StationAction<P> {
    /// Replace these sessions' records, and sync them at once.
    Write {
        ticket: Ticket,
        records: Vec<(SessionId, StationRecord)>,
        /// The other sessions that have changed, each only by [`StationRecord::raise_mark`].
        marks: Vec<(SessionId, Rank)>,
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
    start: StartId,
    cluster_version: crate::ProtocolVersion,
    initialization: Initialization,
    /// See [`Self::has_lost_records`].
    records_lost_until: Time,
    records: BTreeMap<SessionId, StationRecord>,
    /// The sessions that the next write is for, and its ticket.
    changed: BTreeMap<SessionId, Change>,
    ticket: Ticket,
    /// The writes that are not synced, with when each was made.
    unsynced: VecDeque<(Ticket, Time)>,
    /// For each session with a change that is not synced, the last write that has one. No answer may overtake that.
    awaited: BTreeMap<SessionId, Ticket>,
    /// With the write that each waits for, if any.
    answers: Vec<(Option<Ticket>, StationAction<P>)>,
    /// Likewise.
    unsynced_vouches: Vec<(Option<Ticket>, Vouch)>,
    /// For each session, the generation of its source's last note since this station started, if that was vouched for.
    vouched_generations: BTreeMap<SessionId, Term>,
    /// For the site's other stations.
    unsent_vouches: Vec<Vouch>,
    /// The highest mark for which each of the site's stations has vouched, this one included.
    vouched: BTreeMap<(SessionId, u32), Rank>,
    /// The sessions that are no longer [in doubt](StationReport::is_in_doubt).
    checked: BTreeSet<SessionId>,
    /// The sessions for which it is a [witness](StationReport::is_witness). That is never stored or copied.
    witnessed: BTreeSet<SessionId>,
    /// See [`StationRequest::DiscardLostRecords`].
    discards_lost_records: bool,
    refill: Refill<P>,
    site: Site,
    taken_over: coverage::TakenOver,
}

impl<P: Clone> Station<P> {
    /// `records` are those on its disk, which must have been synced. A later one replaces an earlier of its session.
    pub fn new(start: StartId, records: impl IntoIterator<Item = (SessionId, StationRecord)>) -> Self {
        let records = BTreeMap::from_iter(records);
        Self {
            start,
            cluster_version: crate::ProtocolVersion::FIRST,
            initialization: Initialization::Done,
            records_lost_until: Time::ZERO,
            refill: Refill::new(&records),
            site: Site::default(),
            taken_over: coverage::TakenOver::default(),
            records,
            changed: BTreeMap::new(),
            ticket: Ticket(1),
            unsynced: VecDeque::new(),
            awaited: BTreeMap::new(),
            answers: Vec::new(),
            unsynced_vouches: Vec::new(),
            unsent_vouches: Vec::new(),
            vouched_generations: BTreeMap::new(),
            vouched: BTreeMap::new(),
            checked: BTreeSet::new(),
            witnessed: BTreeSet::new(),
            discards_lost_records: false,
        }
    }

    pub fn handle(&mut self, now: Time, input: StationInput<P>) {
        match input {
            StationInput::Synced(ticket) => {
                self.unsynced.retain(|&(written, _)| written > ticket);
                self.awaited.retain(|_, written| *written > ticket);
                let (answers, vouches) = (self.answers.iter_mut(), self.unsynced_vouches.iter_mut());
                let awaited = answers.map(|it| &mut it.0).chain(vouches.map(|it| &mut it.0));
                awaited.for_each(|awaited| _ = awaited.take_if(|it| *it <= ticket));
            }
            StationInput::Vouches { from, vouches } if self.site.is_other(from) => {
                self.count_vouches(from, &vouches)
            }
            StationInput::Vouches { .. } => {}
            StationInput::Site { own, listed, revoked } => self.site.follow_list(own, listed, revoked),
            StationInput::RevokedHosts(hosts) => self.refill.revoked_hosts = hosts,
            StationInput::ClusterVersion(version) => self.cluster_version = version,
            StationInput::Initialization(it) => self.initialization = it,
            StationInput::RecordsLost { orbit } => self.records_lost_until = now + orbit,
            _ if self.is_disk_stalled(now) => {}
            StationInput::Host { from, message } => self.on_host(now, from, message),
            StationInput::Api { from, request } if !self.allows_api(now, &request) => {
                self.answer(now, from, None)
            }
            StationInput::Operator { from, request } | StationInput::Api { from, request } => {
                self.operate(now, from, request)
            }
            StationInput::InReach(hosts) => {
                hosts.iter().for_each(|(_, host)| self.ask_other_stations(host));
                self.on_in_reach(now, hosts);
            }
        }
        self.review_initialization();
    }

    fn on_host(&mut self, now: Time, from: P, ToStation { session, request }: ToStation) {
        let (mut check, mut is_refused) = (None, false);
        let may_act = match request {
            HostRequest::Holdings(holdings) => return self.on_holdings(now, *holdings),
            HostRequest::Mark(rank) => return self.on_mark(session, rank),
            HostRequest::FromStation(other, message) => return self.on_catch_up(now, from, other, *message),
            HostRequest::Ping => {
                let message = FromStation::Pong(session);
                return self.answers.push((None, StationAction::Send { to: from, message }));
            }
            HostRequest::Refill(ref refill) if refill.start != self.start => return,
            HostRequest::Refill(_) if !self.is_initialized() && !self.is_whole(&session) => {
                return;
            }
            HostRequest::Refill(ref refill) => self.site.is_current_for(session, &refill.known),
            HostRequest::Facts { .. } => self.site.is_current_for(session, &BTreeSet::new()),
            HostRequest::Note { rank, ref known, .. } => {
                is_refused =
                    self.records.get(&session).is_some_and(|it| it.shuts_out(session, rank.generation));
                self.refill.hear_note(now, session);
                known.iter().for_each(|&other| self.site.begin_copying(other));
                self.site.is_current_for(session, known)
            }
            // A recovery hears from every station itself.
            HostRequest::Read | HostRequest::Grant { .. } => true,
            HostRequest::Check(number) => {
                check = Some(number);
                true
            }
        };
        if may_act {
            // The session is older than the station, whatever the operator thought.
            let is_refill = matches!(request, HostRequest::Refill(_));
            if is_refill && !self.is_whole(&session) && self.initialization == Initialization::OfNewSite {
                self.initialization = Initialization::Done;
            }
            // A recovery asks for grants only if no record is lost, or on an operator's word.
            if is_refill || matches!(request, HostRequest::Grant { .. }) {
                self.checked.insert(session);
            }
            let known =
                if let HostRequest::Note { known, .. } = &request { Some(known.clone()) } else { None };
            let refilled_to = if let HostRequest::Refill(it) = &request { Some(it.rank) } else { None };
            self.update(session, |record| record.apply(session, request));
            if refilled_to.zip(self.records.get(&session)).is_some_and(|(rank, it)| it.has_noted(rank)) {
                self.witnessed.insert(session);
            }
            known.into_iter().for_each(|known| self.vouch_when_synced(session, &known));
            self.refill.hear_of(now, session);
        } else {
            self.ask_other_stations_about(session, &from);
        }
        // A source would take a silent refusal for a failure, and go on with the other station.
        if may_act || is_refused {
            self.send_record(from, session, check);
        }
    }

    /// Appends what must be done now.
    pub fn poll(&mut self, now: Time, actions: &mut Vec<StationAction<P>>) {
        if !self.changed.is_empty() {
            let (mut records, mut marks) = (Vec::new(), Vec::new());
            for (session, change) in std::mem::take(&mut self.changed) {
                match (change, &self.records[&session]) {
                    (Change::Mark, StationRecord { mark: Some(mark), .. }) => marks.push((session, *mark)),
                    (_, record) => records.push((session, record.clone())),
                }
            }
            actions.push(StationAction::Write { ticket: self.ticket, records, marks });
            self.unsynced.push_back((self.ticket, now));
            self.ticket.0 += 1;
        }
        self.count_own_vouches();
        actions.extend(self.answers.extract_if(.., |(awaited, _)| awaited.is_none()).map(|(_, it)| it));
    }

    /// Every record, whether or not it is synced.
    pub fn records(&self) -> &BTreeMap<SessionId, StationRecord> {
        &self.records
    }

    /// While it is, the station answers nothing.
    pub fn is_disk_stalled(&self, now: Time) -> bool {
        self.unsynced.front().is_some_and(|&(_, written_at)| now.since(written_at) > LONGEST_SYNC_LAG)
    }

    /// Changes a session's record, and has it written.
    fn update(&mut self, session: SessionId, change: impl FnOnce(&mut StationRecord)) {
        let earlier = self.records.get(&session).cloned().unwrap_or_default();
        let mut record = earlier.clone();
        change(&mut record);
        if record != earlier {
            let change = if record.has_only_risen_from(&earlier) { Change::Mark } else { Change::More };
            self.changed.entry(session).and_modify(|it| *it = change.max(*it)).or_insert(change);
            self.awaited.insert(session, self.ticket);
            if change == Change::More || earlier.mark.is_none() {
                self.refill.track(session, &record);
            }
            // The source may not know the new ones, which only its next note can show.
            if record.stations != earlier.stations {
                self.vouched_generations.remove(&session);
            }
            self.records.insert(session, record);
        }
    }

    /// It leaves once it is synced.
    fn send_record(&mut self, to: P, session: SessionId, check: Option<u64>) {
        let record = self.records.get(&session).cloned().unwrap_or_default();
        let report = Box::new(StationReport {
            record,
            start: self.start,
            refuses_refills: !self.is_initialized(),
            check,
            is_on_first_disk: self.initialization == Initialization::FirstDisk,
            is_in_doubt: self.is_in_doubt(&session),
            version: self.cluster_version,
            is_witness: self.cluster_version >= crate::ProtocolVersion::SEVEN
                && self.witnessed.contains(&session),
        });
        let message = FromStation::Record { session, report };
        self.answers.push((self.awaited.get(&session).copied(), StationAction::Send { to, message }));
    }
}
