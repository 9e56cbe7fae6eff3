//! What all of a host's sessions share: its settings, and the actions waiting to be taken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::attempts::Attempts;
use crate::bookings::KnownBookings;
use crate::delays::Delays;
use crate::member::Unsteadiness;
use crate::memory::LedgerRoom;
use crate::peer_speeds::PeerSpeeds;
use crate::senders::Senders;
use crate::sync_times::SyncTimes;
use crate::wire::{HostMessage, Layout, MemberMessage, PeerBody, PeerMessage, Shown};
use crate::{
    Action, BundleHash, ClientId, CopyId, CopySpec, Fetch, HostId, MemberId, Needs, Notice, Order, Position,
    Priority, SessionId, Settings, SiteName, SiteRoute, SpeedReport, StationList, Ticket, Time, Write,
};

/// A route through a site closes this long after it was last requested. That keeps it open after a fence for the
/// inputs that the old source forwards.
const FORWARDING_LIFE: Duration = Duration::from_millis(250);

/// How long the sync may be delayed for a write that no commit depends on.
const LONGEST_SYNC_DELAY: Duration = Duration::from_millis(20);

/// What a session needs of its copy and its bases. The driver turns these into actions.
pub(crate) enum Need {
    /// A live copy, in place of any that the session has here. It reports `Ready` or `Failed`.
    Build(CopySpec),
    Order {
        session: SessionId,
        copy: CopyId,
        order: Order,
    },
    DropCopy(SessionId),
    FetchBase(Fetch),
    SaveBase(SessionId, Priority),
    DropBase(SessionId, Position),
    /// The session has left, so its copy, its transfers and its bases go.
    Forget(SessionId),
}

pub(crate) struct Host {
    pub id: HostId,
    pub settings: Settings,
    pub draining: bool,
    /// One of its disks is full, nearly full or failing.
    pub disk_failing: bool,
    /// They were on its disk, and can no longer be read from there.
    pub missing_bundles: BTreeSet<BundleHash>,
    /// As of the last poll. It only widens the choice of hosts that a recovery asks.
    pub sky_time: statite_sky::SkyTime,
    /// See [`ProbeReply::lacks_a_disk`](crate::wire::ProbeReply::lacks_a_disk).
    pub lacks_a_disk: bool,
    /// Its configuration, from which the hosts that a recovery asks are listed.
    pub configuration: Layout,
    /// The hosts that it has revoked. They will never answer again.
    pub revoked: BTreeSet<HostId>,
    pub stations: StationList,
    /// The newest that its build speaks.
    pub build_version: crate::ProtocolVersion,
    pub cluster_version: crate::ProtocolVersion,
    /// How many sessions it is a member of, as of the last poll.
    pub replicas: usize,
    pub ledger_room: LedgerRoom,
    pub sync_times: SyncTimes,
    pub delays: Delays,
    pub unsteadiness: Unsteadiness,
    /// One of its sources has left to make room for the others, so no other does until then.
    pub makes_room_until: Time,
    /// This host's speed, once it has run a trial.
    pub speed: Option<SpeedReport>,
    pub peer_speeds: PeerSpeeds,
    pub bookings: KnownBookings,
    /// These are the host's, since a call can outlast the term in which it was made.
    pub attempts: BTreeMap<SessionId, Attempts>,
    pub senders: BTreeMap<SessionId, Senders>,
    /// The named services that honour keys.
    pub keyed_services: BTreeSet<String>,
    last_request: crate::RequestId,
    /// By session and receiver, with when each closes.
    forwarding: BTreeMap<(SessionId, HostId), (SiteRoute, Time)>,
    /// When the last booked slot for sending old entries to a follower ends.
    old_log_booked: Time,
    random: u64,
    copies: u64,
    actions: Vec<Action>,
    pub needs: Vec<Need>,
    writes: Vec<(SessionId, Write)>,
    /// The shortest `longest_delay` of any write in the open batch; `None` while there is nothing to submit.
    longest_delay: Option<Duration>,
    ticket: Ticket,
}

impl Host {
    pub fn new(id: HostId, settings: Settings, seed: u64) -> Self {
        let (actions, writes) = Default::default();
        Self {
            id,
            settings,
            draining: false,
            disk_failing: false,
            missing_bundles: BTreeSet::new(),
            sky_time: Duration::ZERO,
            lacks_a_disk: false,
            configuration: Layout::default(),
            revoked: BTreeSet::new(),
            stations: StationList::default(),
            build_version: crate::ProtocolVersion::newest(),
            cluster_version: crate::ProtocolVersion::FIRST,
            replicas: 0,
            ledger_room: LedgerRoom::UNLIMITED,
            sync_times: SyncTimes::default(),
            delays: Delays::default(),
            unsteadiness: Unsteadiness::default(),
            makes_room_until: Time::ZERO,
            speed: None,
            peer_speeds: PeerSpeeds::default(),
            bookings: KnownBookings::default(),
            attempts: BTreeMap::new(),
            senders: BTreeMap::new(),
            keyed_services: BTreeSet::new(),
            last_request: crate::RequestId::default(),
            forwarding: BTreeMap::new(),
            old_log_booked: Time::ZERO,
            random: seed,
            copies: 0,
            actions,
            needs: Vec::new(),
            writes,
            longest_delay: None,
            ticket: Ticket(1),
        }
    }

    pub fn next_request(&mut self) -> crate::RequestId {
        self.last_request.0 += 1;
        self.last_request
    }

    pub fn at(&mut self, now: Time, session: SessionId) -> Context<'_> {
        Context { now, session, host: self, wake: Time::NEVER, lease: Time::NEVER, shown: Vec::new() }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    /// The share of a core that a copy needs here.
    pub fn busy_share(&self, needs: &Needs) -> f32 {
        self.speed.as_ref().map_or(needs.cores, |speed| speed.busy_share(needs))
    }

    pub fn random(&mut self) -> u64 {
        self.random = self.random.wrapping_add(1);
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.random.to_le_bytes(), u64::from(self.id.0))
    }

    /// Call it just before [`drain`](Self::drain).
    pub fn time_writes(&mut self, now: Time) {
        if !self.writes.is_empty() {
            let bytes = self.writes.iter().map(|(_, write)| size_on_disk(write)).sum();
            self.sync_times.submitted(now, self.ticket, bytes);
        }
    }

    /// Moves all pending actions to `out`, with the writes of all sessions as one batch.
    pub fn drain(&mut self, out: &mut Vec<Action>) {
        if let Some(longest_delay) = self.longest_delay.take() {
            out.push(Action::Write {
                longest_delay,
                ticket: self.ticket,
                writes: std::mem::take(&mut self.writes),
            });
            self.ticket.0 += 1;
        }
        out.append(&mut self.actions);
    }
}

fn size_on_disk(write: &Write) -> usize {
    const RECORD_BYTES: usize = 64;
    match write {
        Write::Metadata(bytes) | Write::Retire(bytes) => RECORD_BYTES + bytes.len(),
        Write::Append(entries) => entries.iter().map(|entry| RECORD_BYTES + entry.data.len()).sum(),
        Write::Restart(_) | Write::Skip(_) | Write::Trim(_) => RECORD_BYTES,
    }
}

/// One session's view of its host, at one instant.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub session: SessionId,
    pub host: &'a mut Host,
    /// The earliest time at which the session has asked to be polled again.
    pub wake: Time,
    /// The end of the lease under which replies are being made, if they need one.
    pub lease: Time,
    /// What a source has for its clients, which none may see before a station has noted the commit.
    pub shown: Vec<(ClientId, Shown)>,
}

impl Context<'_> {
    pub fn attempts(&mut self) -> &mut Attempts {
        self.host.attempts.entry(self.session).or_default()
    }

    pub fn senders(&mut self) -> &mut Senders {
        self.host.senders.entry(self.session).or_default()
    }

    pub fn call_state(&self) -> Option<Box<crate::wire::CallState>> {
        let mut state = self.host.attempts.get(&self.session)?.state(self.now, self.host.id)?;
        state.has_claims = self.host.senders.get(&self.session).is_some_and(|it| !it.is_empty());
        Some(state)
    }

    /// Whether the log's disk is full or failing, and has stopped syncing. Its members can acknowledge nothing.
    pub fn cannot_write(&self) -> bool {
        self.host.draining && self.host.sync_times.is_stalled(self.now)
    }

    pub fn act(&mut self, action: Action) {
        self.host.actions.push(action);
    }

    pub fn need(&mut self, need: Need) {
        self.host.needs.push(need);
    }

    pub fn notice(&mut self, notice: Notice) {
        self.act(Action::Notice { session: self.session, notice });
    }

    pub fn send(&mut self, to: HostId, body: PeerBody) {
        let message = PeerMessage { session: self.session, body };
        self.act(match self.site_route_to(to) {
            Some(route) => Action::SendViaSite { to, message, route },
            None => Action::Send { to, message },
        });
    }

    /// For a while, duplicates of this session's messages to `to` go through `site` and then `via`.
    pub fn route_via_site(&mut self, site: SiteName, to: HostId, via: HostId) {
        let open = self.site_route_to(to);
        let route = SiteRoute { site, via, opened: open.map_or(self.now, |route| route.opened) };
        if open.is_none() {
            self.host.forwarding.retain(|_, &mut (_, until)| self.now < until);
        }
        self.host.forwarding.insert((self.session, to), (route, self.now + FORWARDING_LIFE));
    }

    pub fn site_route_to(&self, to: HostId) -> Option<SiteRoute> {
        let &(route, until) = self.host.forwarding.get(&(self.session, to))?;
        (self.now < until).then_some(route)
    }

    pub fn tell(&mut self, from: MemberId, to: MemberId, message: MemberMessage) {
        self.send(to.host(), PeerBody::Member { from, to, message });
    }

    pub fn reply(&mut self, client: ClientId, message: HostMessage) {
        self.act(Action::Reply { session: self.session, client, message, not_after: self.lease });
    }

    /// Returns the ticket that will say when the write is on disk.
    pub fn write(&mut self, write: Write) -> Ticket {
        self.host.writes.push((self.session, write));
        self.sync_within(LONGEST_SYNC_DELAY);
        self.host.ticket
    }

    /// Whether the batch with this ticket has yet to be handed to the disk.
    pub fn is_open(&self, ticket: Ticket) -> bool {
        ticket == self.host.ticket
    }

    pub fn sync_within(&mut self, longest_delay: Duration) {
        self.host.longest_delay =
            Some(self.host.longest_delay.map_or(longest_delay, |earlier| earlier.min(longest_delay)));
    }

    /// Books the next `span` for sending old log to a follower, and returns when it begins.
    pub fn book_old_log(&mut self, span: Duration) -> Time {
        let begins = self.now.max(self.host.old_log_booked);
        self.host.old_log_booked = begins + span;
        begins
    }

    pub fn new_copy(&mut self) -> CopyId {
        self.host.copies += 1;
        CopyId(self.host.copies)
    }

    /// Whether `time` has come. If not, the session is polled again when it does.
    pub fn is_due(&mut self, time: Time) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    pub fn wake_at(&mut self, time: Time) {
        self.wake = self.wake.min(time);
    }
}
