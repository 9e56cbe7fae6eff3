//! What the live thread does about the cluster's configuration.

use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_admin::{Call, LANE, Reply};
use statite_cluster::RevokedClient;
use statite_net::{Grant, Peer};
use statite_protocol::wire::{self, ClientMessage, HostMessage, Reason, Refusal, Request};
use statite_protocol::{ClientId, Input, Removal, Seq, SessionId, Time};

use super::Live;
use super::receive::named_by;

const MOST_EARLY_CALLS: usize = 64;
const MOST_EARLY_MESSAGES: usize = 1024;
/// How long a call waits for the host to get in touch with another.
const REFUSE_AFTER: Duration = Duration::from_secs(1);

impl Live {
    pub(super) fn follow_configuration(&mut self, now: Instant) {
        self.gossip.poll(now, &mut self.endpoint);
        if !self.gossip.serves_clients() {
            // Any of these may have been revoked, or their cell removed.
            Vec::from_iter(self.clients.values().copied())
                .into_iter()
                .for_each(|it| self.drop_client(self.clock.now(), it));
        }
        if !self.gossip.is_in_touch() {
            for (operator, ..) in self.early_calls.extract_if(.., |(.., at)| *at + REFUSE_AFTER <= now) {
                let _ = self.endpoint.send(operator, LANE, wire::encode(&Reply::OutOfTouch));
            }
            return;
        }
        for (host, message) in std::mem::take(&mut self.early_messages) {
            self.on_message(self.clock.now(), host, &message);
        }
        if self.early_calls.iter().any(|(_, call, _)| !self.must_defer(call)) {
            // This closes the connections of those that are revoked.
            self.endpoint.flush();
            for (operator, call, _) in std::mem::take(&mut self.early_calls) {
                if self.endpoint.is_connected(operator) {
                    self.on_message(self.clock.now(), operator, &call);
                }
            }
        }
    }

    /// A configuration holds no secret and is checked by its signature, and may be just what this host waits for.
    pub(super) fn must_defer(&self, call: &[u8]) -> bool {
        if !self.gossip.is_in_touch() {
            return true;
        }
        !self.gossip.admits_clients()
            && !matches!(
                wire::decode(call),
                Ok(Call::HostInfo
                    | Call::GetConfiguration
                    | Call::PutConfiguration(_)
                    | Call::ChangeLayout { .. }
                    | Call::ReserveLayout { .. }
                    | Call::AnnounceRetirement)
            )
    }

    pub(super) fn defer_call(&mut self, operator: Peer, call: &Bytes) {
        self.early_calls.retain(|(earlier, ..)| self.endpoint.is_connected(*earlier));
        if self.early_calls.len() < MOST_EARLY_CALLS {
            self.early_calls.push((operator, call.clone(), Instant::now()));
        } else {
            self.endpoint.disconnect(operator);
        }
    }

    pub(super) fn defer_message(&mut self, host: Peer, message: &Bytes) {
        if self.early_messages.len() == MOST_EARLY_MESSAGES {
            self.early_messages.pop_front();
        }
        self.early_messages.push_back((host, message.clone()));
    }

    pub(super) fn reconfigure(&mut self, now: Time) {
        // Their senders' key may just have been retired.
        self.early_messages.clear();
        self.gossip.on_reconfigured(&mut self.endpoint);
        let cluster = self.gossip.cluster.clone();
        self.planner.reconfigure(&cluster);
        self.driver.handle(now, Input::Layout(crate::configuration::layout_of(&cluster)));
        self.driver.handle(now, Input::RevokedHosts(cluster.file.revoked.hosts.clone()));
        self.driver.handle(now, Input::ClusterVersion(cluster.file.protocol));
        self.driver.handle(now, crate::configuration::stations_of(&cluster));
        self.driver.handle(now, crate::service::keyed_services(&cluster.file));
        self.siblings.set_cells(cluster.file.book.cells());
        let revoked = self.clients.values().copied().filter(|&grant| cluster.file.revoked.has_client(grant));
        Vec::from_iter(revoked).into_iter().for_each(|grant| self.drop_client(now, grant));
        self.driver.status(now).sessions.iter().for_each(|held| self.log_revocations(now, held.session));
    }

    /// Asks the session's source to bar its revoked clients in the log. Their outputs are then freed, and every
    /// host refuses them.
    pub(super) fn log_revocations(&mut self, now: Time, session: SessionId) {
        let of = |client| RevokedClient { session: session.0, client };
        for revoked in self.gossip.cluster.file.revoked.clients.range(of(0)..=of(u32::MAX)) {
            self.driver.operate(now, Request::Bar { session, client: ClientId(revoked.client) });
        }
    }

    /// Any host may refuse a revoked client, because revocations are permanent. But only the source knows how far its
    /// inputs are saved: what the client says was acknowledged may have been lost since. So the others give the source
    /// time to answer, and then name no inputs.
    pub(super) fn refuse_revoked(&mut self, now: Time, grant: Grant, message: &[u8]) {
        let Ok(ClientMessage::Hello(hello)) = wire::decode(message) else { return };
        let (session, client) = named_by(grant);
        let saved = self.driver.saved_through(now, session, client, &hello);
        let has_waited = hello.unserved || hello.behind;
        if let Some(saved_through) = saved.or(has_waited.then_some(Seq(0))) {
            let refusal = Refusal { reason: Reason::Removed(Removal::Barred), saved_through };
            let answer =
                HostMessage::Refused { term: hello.term.max(hello.recovery), holder: hello.holder, refusal };
            let _ = self.endpoint.send_datagram(Peer::Client(grant), &wire::encode(&answer));
        }
    }
}
