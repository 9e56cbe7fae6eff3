//! Finds the peers that have a newer configuration, and fetches it.
//!
//! Each peer is asked by itself, and has at most one offer in the worker's queue. So a peer that claims a version and
//! never sends it, or sends nonsense, does not keep another's from being taken.

mod retirement;
mod standing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_cluster::gossip::{LANE, Message};
use statite_cluster::{Cluster, ClusterFile, RetirementNotices, Signed, Stamp};
use statite_net::{Authority, CellId, Endorsement, Endpoint, HostId, Invalid, Peer, ProcessId, Rejection};
use statite_sys::Worker;

use super::Configurator;
use super::admission::{Admission, Admits};
use super::catch_up::CatchUp;
use super::challenges::{Search, challenge, challenge_everybody};
use super::contact::Contact;
use crate::mail::{Mail, Mailbox};

/// A second peer with the same stamp is asked after this long. Every peer reports a change at once, and one copy of the
/// file is enough.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(100);
const SHORTEST_BACKOFF: Duration = Duration::from_secs(2);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30);
const CHECK_TIME_EVERY: Duration = Duration::from_secs(1);
/// A host that was cut off or frozen while the key was replaced cannot believe those who dial it, and has to ask.
const CALL_NEIGHBOURS_EVERY: Duration = Duration::from_secs(5);
/// A neighbour that starts from an old disk may not know of this host. Its recoveries wait only a second for a call.
const REMIND_NEIGHBOURS_EVERY: Duration = Duration::from_millis(250);
/// A host that is refused as a duplicate calls its neighbours again within this time.
const DUPLICATE_FOR: Duration = CALL_NEIGHBOURS_EVERY.saturating_mul(2);
const STORE_TIME_EVERY: Duration = Duration::from_secs(3600);
const NEEDS_FILE: &str = "this host's credential is from a key that its configuration lacks, so it serves nobody until a \
                          peer has sent that; if none does, give it the current cluster file and send SIGHUP";
const NEEDS_CREDENTIAL: &str = "other hosts use a key that this one lacks, or have revoked its credential or retired its \
                                key, so it serves nobody; give it a credential of the current key (`statite keys host`) \
                                and the current cluster file, and send SIGHUP";
const IS_DUPLICATE: &str = "another process, or nobody, answers at this host's address in the cluster file, so other hosts \
                            refuse this one; if it is a copy, stop it or give it a number and a credential of its own, and \
                            otherwise make that address reach it";
const NEEDS_CELL: &str = "this process's cell has been removed, so it keeps its sessions and serves no client; stop it, or \
                          add the cell again with `statite cluster apply`";

pub(crate) struct Gossip {
    /// The version that the live thread uses.
    pub cluster: Cluster,
    pub own: ProcessId,
    configurator: Arc<Configurator>,
    mailbox: Mailbox,
    worker: Worker,
    admission: Admission,
    catch_up: CatchUp,
    contact: Contact,
    needs_contact: bool,
    /// How many are in the book.
    hosts: usize,
    /// These two take a pass over the book to find.
    cells: u16,
    neighbours: Vec<ProcessId>,
    search: Search,
    /// Offers that came while this host was out of touch, from peers that have not shown who they are.
    unproven_offers: BTreeMap<Peer, Vec<Signed>>,
    /// What is wrong with this host's credential by its own configuration.
    credential_problem: Option<Invalid>,
    /// The key that a station or a renewed host has said is retired, while this host's configuration still has it.
    reported_retired: Option<Authority>,
    retirement_notices: RetirementNotices,
    refused_as_duplicate_at: Option<Instant>,
    holds_bulk: bool,
    /// What it last said that it needs.
    logged_need: Option<&'static str>,
    /// Hosts that may have a newer configuration.
    ahead: BTreeMap<Peer, Claim>,
    /// Hosts whose offer is being checked, each with the latest that it has sent since.
    checking: BTreeMap<Peer, Option<Vec<Signed>>>,
    /// Peers that have been sent this version on their current connection. It is sent only once.
    offered: BTreeSet<Peer>,
    /// The hosts that have not been told of this version or that refuse this one, and when they are next dialled.
    to_notify: Vec<ProcessId>,
    dial_at: Instant,
    backoff: Duration,
    store_time_at: Instant,
    check_time_at: Instant,
    call_neighbours_at: Instant,
    remind_neighbours_at: Instant,
}

struct Claim {
    process: ProcessId,
    stamp: Stamp,
    /// `None` once the host has been asked.
    ask_at: Option<Instant>,
}

impl Gossip {
    pub fn new(own: ProcessId, configurator: Arc<Configurator>, mailbox: Mailbox) -> Self {
        let (cluster, now) = (configurator.cluster(), Instant::now());
        let neighbours = cluster.configuration.stamp.is_versioned().then(|| neighbours(&cluster.file, own));
        let mut catch_up = CatchUp::new(own.host, configurator.disk_ids(), &cluster.file, now);
        if neighbours.is_none() {
            configurator.finish_starting();
            catch_up.count_at_once();
        }
        configurator.set_standing(catch_up.disks());
        Self {
            catch_up,
            admission: Admission::new(neighbours.clone(), now),
            contact: Contact::new(own.host, configurator.lasting_key(), configurator.known_peers(), now),
            search: Search::new(now),
            unproven_offers: BTreeMap::new(),
            hosts: cluster.file.book.host_ids().len(),
            cells: cluster.file.book.cells(),
            neighbours: neighbours.clone().unwrap_or_default(),
            needs_contact: needs_contact(&cluster, own),
            credential_problem: configurator.own_credential_problem(),
            reported_retired: Some(cluster.file.authority.clone())
                .filter(|it| configurator.was_reported_retired(it)),
            retirement_notices: RetirementNotices::default(),
            refused_as_duplicate_at: None,
            holds_bulk: true,
            logged_need: None,
            to_notify: neighbours.unwrap_or_default(),
            cluster,
            own,
            configurator,
            mailbox,
            worker: Worker::new("configuration"),
            ahead: BTreeMap::new(),
            checking: BTreeMap::new(),
            offered: BTreeSet::new(),
            dial_at: now,
            backoff: SHORTEST_BACKOFF,
            store_time_at: now + SHORTEST_BACKOFF,
            check_time_at: now,
            call_neighbours_at: now + CALL_NEIGHBOURS_EVERY,
            remind_neighbours_at: now,
        }
    }

    /// Otherwise its key may have been retired, so it serves no operator, and takes offers only from proven peers.
    pub fn is_in_touch(&self) -> bool {
        !self.needs_contact || self.contact.is_in_touch(Instant::now())
    }

    /// A host knows the keys of its crews' members, so nobody can pass for one while it is out of touch.
    pub fn awaits_proof_from(&self, host: HostId) -> bool {
        self.needs_contact && self.contact.awaits_proof_from(host, Instant::now())
    }

    /// The same goes for operators.
    pub fn admits_clients(&self) -> bool {
        self.admission.admits() == Admits::Everybody
    }

    /// No command looks for sessions in a cell that has been removed, so none may be served there.
    pub fn serves_clients(&self) -> bool {
        self.admits_clients() && self.has_own_cell()
    }

    pub fn has_own_cell(&self) -> bool {
        self.own.cell.0 < self.cells
    }

    pub fn admits_hosts(&self) -> bool {
        self.admission.admits() != Admits::Nobody
    }

    /// What an operator must do before this host can rejoin the others, if anything.
    pub fn need(&self) -> Option<&'static str> {
        match self.credential_problem {
            _ if self.lacks_own_issuer() => Some(NEEDS_FILE),
            Some(Invalid::Retired | Invalid::Revoked) => Some(NEEDS_CREDENTIAL),
            _ if self.admission.is_shut_out() => Some(NEEDS_CREDENTIAL),
            _ if self.refused_as_duplicate_at.is_some_and(|at| at.elapsed() < DUPLICATE_FOR) => Some(IS_DUPLICATE),
            _ if !self.has_own_cell() => Some(NEEDS_CELL),
            _ => (!self.admits_hosts()).then_some(
                "other hosts have a configuration that this one cannot take, so it serves nobody; give it the current \
                 cluster file and send SIGHUP, or upgrade it",
            ),
        }
    }

    fn lacks_own_issuer(&self) -> bool {
        self.credential_problem == Some(Invalid::UnknownAuthority) && self.admission.is_starting()
    }

    pub fn on_connected(&mut self, peer: Peer, endpoint: &mut Endpoint) {
        self.offered.remove(&peer);
        self.tell(peer, endpoint);
        if let Peer::Host(host) = peer {
            self.admission.on_connected(Instant::now());
            self.contact.forget_proof_of(host);
            self.unproven_offers.remove(&peer);
            challenge(&self.contact, peer, endpoint);
            self.name_disk_to(host, endpoint);
        }
        // This host's disk may be from before the station was added.
        if matches!(peer, Peer::Station(station) if !self.cluster.file.book.stations.contains(&station)) {
            let _ = endpoint.send(peer, LANE, Message::Want.encode());
        }
    }

    pub fn on_disconnected(&mut self, peer: Peer, endpoint: &mut Endpoint) {
        self.offered.remove(&peer);
        self.unproven_offers.remove(&peer);
        if let Peer::Host(host) = peer {
            self.contact.forget_proof_of(host);
        }
        if endpoint.is_connected(peer) {
            // The peer had two connections, and whatever was queued on the closed one is lost.
            self.tell(peer, endpoint);
            challenge(&self.contact, peer, endpoint);
            self.ahead.entry(peer).and_modify(|claim| claim.ask_at = Some(Instant::now()));
        } else if let Some(claim) = self.ahead.remove(&peer) {
            self.admission.on_caught_up_with(claim.process);
        }
    }

    pub fn on_rejected(&mut self, host: ProcessId, reason: &Rejection, endpoint: &Endpoint) {
        if *reason == Rejection::PeerCredential(Invalid::Retired) {
            self.tell_of_retirement(host, endpoint);
        }
        if *reason == Rejection::Duplicate {
            self.refused_as_duplicate_at = Some(Instant::now());
        }
        // While two keys are known, one that is not trusted may be the older, which is not trusted at the start.
        let has_one_key = self.cluster.file.next_authority.is_none() && !self.lacks_own_issuer();
        let is_out_of_date = match reason {
            Rejection::OwnCredentialRevoked(_) => true,
            Rejection::PeerCredential(Invalid::UnknownAuthority) => has_one_key,
            _ => false,
        };
        if is_out_of_date && self.stamp().is_versioned() && self.cluster.file.is_usable(host) {
            self.admission.on_refused(host, Instant::now());
            if !self.to_notify.contains(&host) {
                self.to_notify.push(host);
            }
        }
    }

    pub fn on_message(&mut self, from: Peer, message: Message, endpoint: &mut Endpoint) {
        let is_station = matches!(from, Peer::Station(_));
        match (message, endpoint.process_of(from)) {
            (Message::Have(stamp), Some(process)) => self.on_report(from, process, stamp, endpoint),
            (Message::Want, _) if self.offered.insert(from) => {
                let (configuration, mailbox) = (self.cluster.configuration.clone(), self.mailbox.clone());
                self.worker.run(move || {
                    mailbox
                        .post(Mail::Offer { to: from, offer: Message::Offer(configuration.offer()).encode() })
                });
            }
            (Message::Have(stamp), _) if is_station => self.on_notice(from, stamp, &[], endpoint),
            (Message::Retirement(stamp, chain), process)
                if is_station || process.is_some_and(|it| self.is_renewed(it, endpoint)) =>
            {
                self.on_notice(from, stamp, &chain, endpoint)
            }
            (Message::Offer(offer), process) if is_station || process.is_some() => self.on_offer(from, offer),
            (Message::Challenge(asked), _) if from == Peer::Host(asked.from) => {
                let _ = endpoint.send(from, LANE, Message::Proof(self.contact.answer(&asked)).encode());
            }
            (Message::Disk(disk), _) if let Peer::Host(host) = from => self.on_disk(host, disk),
            (Message::Standing(answer), _) if let Peer::Host(host) = from => {
                self.on_standing(host, *answer, endpoint)
            }
            (Message::NothingToPassOn, _) if let Peer::Station(station) = from => {
                self.on_nothing_to_pass_on(station, endpoint)
            }
            (Message::FirstDisk(first), _) if is_station => self.on_first_disk(first, endpoint),
            (Message::Proof(proof), _) if let Peer::Host(host) = from => {
                self.contact.on_proof(host, proof, Instant::now())
            }
            _ => {}
        }
    }

    /// Its sender is not waited for, as a host that reports its version is.
    fn on_notice(&mut self, from: Peer, stamp: Stamp, chain: &[Endorsement], endpoint: &mut Endpoint) {
        if !self.stamp().may_lack(&stamp) {
            return;
        }
        if self.cluster.configuration.is_retired_at(&stamp, chain) {
            let (configurator, key) = (self.configurator.clone(), self.cluster.file.authority.clone());
            self.reported_retired = Some(key.clone());
            self.worker.run(move || configurator.store_reported_retirement(&key));
        }
        let _ = endpoint.send(from, LANE, Message::Want.encode());
    }

    fn on_offer(&mut self, from: Peer, offer: Vec<Signed>) {
        let is_proven = matches!(from, Peer::Host(host) if self.contact.is_proven(host, Instant::now()));
        if !is_proven && !self.is_in_touch() {
            self.unproven_offers.insert(from, offer);
        } else if let Some(next) = self.checking.get_mut(&from) {
            *next = Some(offer);
        } else {
            self.check(from, offer);
        }
    }

    pub fn on_reloaded(&mut self, endpoint: &mut Endpoint) {
        self.contact.on_reloaded(self.configurator.lasting_key(), Instant::now());
        challenge_everybody(&self.contact, endpoint);
    }

    fn on_report(&mut self, from: Peer, process: ProcessId, stamp: Stamp, endpoint: &mut Endpoint) {
        // The holder of a retired key can call in any host's name, so only the host at its own address takes a refusal back.
        if self.admission.is_refused_by(process) && !endpoint.has_dialled(from) {
            endpoint.disconnect(from);
            let _ = endpoint.send_datagram(from, &[]);
            return self.on_disconnected(from, endpoint);
        }
        self.admission.retain_refusals(|it| it != process);
        self.to_notify.retain(|&it| it != process);

        let now = Instant::now();
        let is_ahead = self.cluster.configuration.may_trust_more_than(&stamp);
        self.admission.on_report(process, is_ahead, matches!(from, Peer::Host(_)), now);
        self.ahead.remove(&from);
        if self.stamp().may_lack(&stamp) {
            let earlier = self.ahead.values().filter(|claim| claim.stamp == stamp).count() as u32;
            self.ahead
                .insert(from, Claim { process, stamp, ask_at: Some(now + earlier * ASK_ANOTHER_AFTER) });
        }
    }

    fn check(&mut self, from: Peer, offer: Vec<Signed>) {
        let (configurator, mailbox) = (self.configurator.clone(), self.mailbox.clone());
        let claimed = self.ahead.get(&from).filter(|claim| claim.ask_at.is_none()).map(|claim| claim.stamp);
        self.checking.insert(from, None);
        self.worker.run(move || {
            let taken = configurator.learn(&offer);
            if let Err(error) = &taken {
                tracing::error!(?from, %error, "cannot take a peer's configuration");
            }
            mailbox.post(Mail::OfferHandled { from, settled: claimed.filter(|_| taken.is_ok()) });
        });
    }

    /// `settled` is the stamp that the peer had reported, if this host now has all that the peer had then.
    pub fn on_offer_handled(&mut self, from: Peer, settled: Option<Stamp>) {
        if let Some(Some(next)) = self.checking.remove(&from) {
            self.check(from, next);
        }
        if let Some(claim) = self.ahead.get(&from).filter(|claim| Some(claim.stamp) == settled) {
            self.admission.on_caught_up_with(claim.process);
            self.ahead.remove(&from);
        }
    }

    /// Takes the newest version into use, and tells everybody who is connected.
    pub fn on_reconfigured(&mut self, endpoint: &mut Endpoint) {
        if !self.needs_contact {
            self.contact.assume_in_touch(Instant::now());
        }
        self.cluster = self.cluster.newest();
        self.hosts = self.cluster.file.book.host_ids().len();
        self.cells = self.cluster.file.book.cells();
        self.neighbours = neighbours(&self.cluster.file, self.own);
        self.needs_contact = needs_contact(&self.cluster, self.own);
        self.credential_problem = self.configurator.own_credential_problem();
        self.offered.clear();
        let configuration = &self.cluster.configuration;
        for claim in self.ahead.values().filter(|claim| !configuration.may_trust_more_than(&claim.stamp)) {
            self.admission.on_caught_up_with(claim.process);
        }
        self.ahead.retain(|_, claim| configuration.stamp.may_lack(&claim.stamp));
        self.admission.on_new_version();
        self.admission.retain_refusals(|it| configuration.file.is_usable(it));
        endpoint.peers().collect::<Vec<_>>().into_iter().for_each(|peer| self.tell(peer, endpoint));
        self.own_neighbours().into_iter().for_each(|host| self.name_disk_to(host, endpoint));
        self.notify_neighbours(endpoint);
    }

    fn notify_neighbours(&mut self, endpoint: &Endpoint) {
        self.to_notify.retain(|&it| self.admission.is_refused_by(it));
        let mut neighbours = neighbours(&self.cluster.file, self.own);
        neighbours
            .retain(|&it| !endpoint.is_connected(endpoint.peer_for(it)) && !self.to_notify.contains(&it));
        self.to_notify.extend(neighbours);
        (self.dial_at, self.backoff) = (Instant::now(), SHORTEST_BACKOFF);
    }

    pub fn poll(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.follow_time(now, endpoint);
        self.keep_in_touch(now, endpoint);
        self.poll_catch_up(now, endpoint);
        for host in endpoint.take_failed_callers() {
            self.tell_of_retirement(host, endpoint);
        }
        for (&peer, claim) in &mut self.ahead {
            if claim.ask_at.take_if(|at| *at <= now).is_some() {
                let _ = endpoint.send(peer, LANE, Message::Want.encode());
            }
        }
        self.update_admission(now, endpoint);

        if !self.to_notify.is_empty() && self.dial_at <= now {
            // Sending a datagram, even an empty one, dials a host that is not connected.
            self.to_notify.iter().for_each(|&it| _ = endpoint.send_datagram(endpoint.peer_for(it), &[]));
            (self.dial_at, self.backoff) = (now + self.backoff, (2 * self.backoff).min(LONGEST_BACKOFF));
        }
        if self.reminder_at().is_some_and(|at| at <= now) {
            self.remind_neighbours_at = now + REMIND_NEIGHBOURS_EVERY;
            for &neighbour in &self.neighbours {
                let _ = endpoint.send_datagram(endpoint.peer_for(neighbour), &[]);
            }
        }
    }

    fn keep_in_touch(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let before = (self.contact.is_in_touch(now), self.contact.challenge().nonce);
        self.contact.poll(now, |host| !self.admission.is_behind(host.in_cell(self.own.cell)));
        // A host that was frozen needs new answers, and one that is back in touch can store the keys that it had ignored.
        if self.needs_contact && before != (self.contact.is_in_touch(now), self.contact.challenge().nonce) {
            challenge_everybody(&self.contact, endpoint);
        }
        if self.needs_contact {
            self.search.poll(now, &self.contact, &self.cluster.file, self.own, endpoint);
        }
        std::mem::take(&mut self.unproven_offers)
            .into_iter()
            .for_each(|(from, offer)| self.on_offer(from, offer));
        if let Some(peers) = self.contact.take_unstored(now, self.hosts.saturating_sub(1)) {
            let configurator = self.configurator.clone();
            self.worker.run(move || configurator.store_known_peers(&peers));
        }
    }

    /// No disk has an older version than the first.
    fn reminder_at(&self) -> Option<Instant> {
        (self.stamp().version > 1).then_some(self.remind_neighbours_at)
    }

    fn follow_time(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if self.configurator.check_clock() {
            self.store_time_at = now;
        }
        if self.check_time_at <= now {
            let was_frozen = self.check_time_at + CHECK_TIME_EVERY <= now;
            self.check_time_at = now + CHECK_TIME_EVERY;
            // A host without sessions has nobody to ask. Nor has one that takes everybody for expired.
            let is_due = was_frozen || self.call_neighbours_at <= now || self.configurator.doubts_time();
            if self.stamp().is_versioned() && is_due {
                self.call_neighbours_at = now + CALL_NEIGHBOURS_EVERY;
                self.contact.renew_challenge(now);
                for &neighbour in &self.neighbours {
                    let _ = endpoint.send_datagram(endpoint.peer_for(neighbour), &[]);
                    endpoint.check_address(neighbour);
                    challenge(&self.contact, endpoint.peer_for(neighbour), endpoint);
                }
            }
        }
        if self.stamp().is_versioned() && self.store_time_at <= now {
            let is_agreed = self.configurator.agreed_time().is_some();
            self.store_time_at = now + if is_agreed { STORE_TIME_EVERY } else { LONGEST_BACKOFF };
            let configurator = self.configurator.clone();
            self.worker.run(move || configurator.store_time());
        }
    }

    fn update_admission(&mut self, now: Instant, endpoint: &Endpoint) {
        let was_starting = self.admission.is_starting();
        self.reported_retired
            .take_if(|key| *key != self.cluster.file.authority || !self.configurator.has_credential_of(key));
        self.admission.set_key_retired(self.reported_retired.is_some());
        self.admission.poll(now, self.lacks_own_issuer());
        self.configurator.set_shut_out(self.admission.is_shut_out());
        if was_starting && !self.admission.is_starting() {
            self.configurator.finish_starting();
            if self.cluster.file.next_authority.is_some() {
                self.notify_neighbours(endpoint);
            }
        }
        let holds_bulk = self.admission.is_starting() || !self.admits_hosts() || !self.is_in_touch();
        if std::mem::replace(&mut self.holds_bulk, holds_bulk) != holds_bulk {
            self.configurator.hold_bulk(holds_bulk);
        }
        let need = self.need();
        match (std::mem::replace(&mut self.logged_need, need), need) {
            (before, Some(need)) if before != Some(need) => tracing::error!("{need}"),
            (Some(_), None) => tracing::info!("this host has what it needed"),
            _ => {}
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let ask = self.ahead.values().filter_map(|claim| claim.ask_at).min();
        let dial = (!self.to_notify.is_empty()).then_some(self.dial_at);
        let store = self.stamp().is_versioned().then_some(self.store_time_at.min(self.check_time_at));
        let search = self.search.deadline(&self.contact).filter(|_| self.needs_contact);
        [ask, dial, store, self.reminder_at(), self.admission.deadline(), search]
            .into_iter()
            .flatten()
            .chain(self.catch_up_at())
            .min()
    }

    /// Sends this host's stamp. Hosts of this cell always get it, because a host that is starting waits for it.
    fn tell(&self, peer: Peer, endpoint: &mut Endpoint) {
        let is_concerned = match peer {
            Peer::Host(_) => true,
            Peer::OtherCell(_)
            | Peer::Client(_)
            | Peer::Shared(_)
            | Peer::Forwarder(_)
            | Peer::Station(_) => self.stamp().is_versioned(),
            Peer::Operator(_) | Peer::Api(_) => false,
        };
        if let Peer::Station(station) = peer {
            self.name_disk_to_station(station, endpoint);
            self.tell_doubt(station, endpoint);
        }
        if is_concerned && endpoint.is_connected(peer) {
            let _ = endpoint.send(peer, LANE, Message::Have(self.stamp()).encode());
        }
    }

    fn stamp(&self) -> Stamp {
        self.cluster.configuration.stamp
    }
}

/// A cluster whose file has never been signed has no gossip, and the only host of a cell has nobody to ask.
fn needs_contact(Cluster { configuration, file, .. }: &Cluster, own: ProcessId) -> bool {
    configuration.stamp.is_versioned() && neighbours(file, own).iter().any(|it| it.cell == own.cell)
}

/// The processes that this one compares stamps with, from its start and after each change: the previous host, the
/// next two hosts, and this host's next cell. Updates thus reach hosts that have no session, and so no other
/// connection.
pub(crate) fn neighbours(file: &ClusterFile, own: ProcessId) -> Vec<ProcessId> {
    let mut ring = file.book.host_ids();
    let after_own = ring.partition_point(|&host| host <= own.host);
    ring.rotate_left(after_own);
    let others =
        || ring.iter().map(|host| host.in_cell(own.cell)).filter(|&it| it != own && file.is_usable(it));
    let next_cell = own.host.in_cell(CellId((own.cell.0 + 1) % file.book.cells()));
    let all: BTreeSet<_> = others().take(2).chain(others().next_back()).chain([next_cell]).collect();
    all.into_iter().filter(|&it| it != own && file.is_usable(it)).collect()
}
