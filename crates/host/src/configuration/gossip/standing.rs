//! The messages by which a host with an empty disk [catches up](crate::configuration::catch_up).

use std::time::Instant;

use statite_cluster::gossip::{DiskId, LANE, Message, Standing};
use statite_net::{Endpoint, HostId, Peer, StationId};

use super::{Gossip, neighbours};
use crate::mail::Mail;

impl Gossip {
    /// A host counts by its first cell.
    fn may_count(&self) -> bool {
        self.own.cell.is_first() && self.stamp().is_versioned()
    }

    pub(super) fn own_neighbours(&self) -> Vec<HostId> {
        let all = neighbours(&self.cluster.file, self.own).into_iter();
        all.filter(|it| it.cell == self.own.cell).map(|it| it.host).collect()
    }

    /// A host that counts still names its disk, for a neighbour that is new or has lost its own.
    pub(super) fn name_disk_to(&self, host: HostId, endpoint: &mut Endpoint) {
        if self.may_count() && self.own_neighbours().contains(&host) {
            let _ = endpoint.send(host, LANE, Message::Disk(self.catch_up.disk()).encode());
        }
    }

    /// The peer's disk is stored before it is answered.
    pub(super) fn on_disk(&mut self, host: HostId, disk: DiskId) {
        let first_disk = self.catch_up.first_disk_of(host, disk);
        let (counts, is_in_doubt) = (self.catch_up.counts(), self.catch_up.is_in_doubt());
        self.store_disk_ids();
        let (configurator, mailbox) = (self.configurator.clone(), self.mailbox.clone());
        self.worker.run(move || {
            let answer = Message::Standing(configurator.standing(first_disk, counts, is_in_doubt).into());
            mailbox.post(Mail::Offer { to: host.into(), offer: answer.encode() });
        });
    }

    pub(super) fn on_standing(&mut self, host: HostId, answer: Standing, endpoint: &mut Endpoint) {
        // Signed configurations become equal by gossip. An unsigned one never spreads.
        let (own, theirs) = (self.stamp(), answer.stamp);
        let has_all = own == theirs || own.is_unsigned != theirs.is_unsigned && own.version == theirs.version;
        let was_in_doubt = self.catch_up.is_in_doubt();
        self.catch_up.on_answer(host, &answer, has_all, Instant::now());
        if self.catch_up.disks().is_regaining() {
            let configurator = self.configurator.clone();
            self.worker.run(move || configurator.take_promises(&answer));
        }
        if self.catch_up.is_in_doubt() {
            self.decide(was_in_doubt, endpoint);
        }
    }

    pub fn end_doubt(&mut self, endpoint: &mut Endpoint) {
        let was_in_doubt = self.catch_up.is_in_doubt();
        self.catch_up.end_doubt();
        self.decide(was_in_doubt, endpoint);
    }

    pub(super) fn name_disk_to_station(&self, station: StationId, endpoint: &mut Endpoint) {
        let peer = Peer::Station(station);
        if self.may_count() && endpoint.is_connected(peer) {
            let _ = endpoint.send(peer, LANE, Message::Disk(self.catch_up.disk()).encode());
        }
    }

    pub(super) fn on_first_disk(&mut self, first: DiskId, endpoint: &mut Endpoint) {
        let was_in_doubt = self.catch_up.is_in_doubt();
        self.catch_up.on_first_disk(first, &self.cluster.file);
        if self.catch_up.is_in_doubt() {
            self.decide(was_in_doubt, endpoint);
        }
    }

    pub(super) fn on_nothing_to_pass_on(&mut self, station: StationId, endpoint: &mut Endpoint) {
        self.catch_up.on_nothing_to_pass_on(station);
        if self.catch_up.is_in_doubt() {
            self.decide(true, endpoint);
        }
    }

    fn decide(&mut self, was_in_doubt: bool, endpoint: &mut Endpoint) {
        self.catch_up.decide(&self.own_neighbours(), &self.configurator.quorum(), &self.cluster.file);
        if self.catch_up.is_in_doubt() != was_in_doubt {
            self.cluster.file.stations().for_each(|it| self.tell_doubt(it, endpoint));
        }
    }

    pub(super) fn tell_doubt(&self, station: StationId, endpoint: &mut Endpoint) {
        let peer = Peer::Station(station);
        if self.may_count() && endpoint.is_connected(peer) {
            let _ = endpoint.send(peer, LANE, Message::InDoubt(self.catch_up.is_in_doubt()).encode());
        }
    }

    pub(super) fn catch_up_at(&self) -> Option<Instant> {
        self.catch_up.deadline().filter(|_| self.may_count())
    }

    pub(super) fn poll_catch_up(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if self.catch_up_at().is_some_and(|at| at <= now) {
            let mut hosts = self.cluster.file.book.host_ids();
            hosts.retain(|&it| self.cluster.file.is_usable(it.into()));
            for host in self.catch_up.next_to_ask(hosts, now) {
                let _ = endpoint.send(host, LANE, Message::Disk(self.catch_up.disk()).encode());
            }
            let stations = self.cluster.file.stations().filter(|it| !self.catch_up.has_heard(*it));
            stations.for_each(|it| self.tell_doubt(it, endpoint));
            // The last station or host that it was waiting for may have been revoked.
            self.decide(true, endpoint);
        }
        if self.may_count() {
            self.store_disk_ids();
        }
    }

    /// The worker runs in order, so operators hear that the host counts only once it has stored what it has learnt.
    fn store_disk_ids(&mut self) {
        if let Some(disks) = self.catch_up.take_unstored() {
            let configurator = self.configurator.clone();
            self.worker.run(move || {
                configurator.store_disk_ids(&disks);
                configurator.set_standing(&disks);
            });
        }
    }
}
