//! Tells hosts that the key of their credentials has been retired.
//!
//! A station or a host refuses such a host during the handshake, before it has shown who it is, so the host cannot believe that.
//! It therefore calls again from a second endpoint, which accepts whoever claims a retired key. A process whose disk is newer
//! than the retirement has only that key's fingerprint, and so could not check more. That endpoint sends the stamp of the
//! configuration and the keys' endorsements, by which a host that has missed the new key recognises it. It takes nothing
//! from the host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use statite_net::{Config, Credential, Endorsement, Endpoint, Event, Instance, ProcessId, Trust};

use crate::gossip::{LANE, Message};
use crate::{Cluster, Stamp};

const CALL_TIME: Duration = Duration::from_secs(3);
/// Between two calls to one host. It is less than a host that restarts, and so forgets, waits for its neighbours.
const PAUSE: Duration = Duration::from_millis(500);
/// Each has a thread, and anybody can claim a retired key.
const MOST_CALLS: usize = 64;

#[derive(Default)]
pub struct RetirementNotices {
    calls: BTreeMap<ProcessId, JoinHandle<()>>,
}

impl RetirementNotices {
    /// A notice that is lost is sent again when the host is next refused. A host gives the `instance` of its own
    /// endpoint, or it would be taken for a second process with its credential.
    pub fn send(
        &mut self,
        to: ProcessId,
        cluster: &Cluster,
        credential: &Credential,
        bind: Option<SocketAddr>,
        instance: Option<Instance>,
    ) {
        self.calls.retain(|_, call| !call.is_finished());
        if self.calls.contains_key(&to) || self.calls.len() >= MOST_CALLS {
            return;
        }
        let issuer =
            credential.issuer().filter(|it| !cluster.file.revoked.authorities.contains(&it.fingerprint()));
        let newest_key = issuer.unwrap_or(&cluster.file.authority);
        let config = Config {
            trust: Trust { dials_only_retired: true, ..cluster.file.trust() }.into(),
            endorsements: Endorsement::chain_to(newest_key, &cluster.file.endorsements),
            cell: to.cell,
            instance,
            ..cluster.caller(bind.map(|it| SocketAddr::new(it.ip(), 0)), credential.clone())
        };
        let stamp = cluster.configuration.stamp;
        match thread::Builder::new().name("retirement".into()).spawn(move || call(to, config, stamp)) {
            Ok(call) => _ = self.calls.insert(to, call),
            Err(error) => tracing::warn!(%error, "cannot start a thread to tell a host of a retirement"),
        }
    }
}

fn call(to: ProcessId, config: Config, stamp: Stamp) {
    let notice = Message::Retirement(stamp, config.endorsements.clone());
    let mut endpoint = match Endpoint::bind(config) {
        Ok(endpoint) => endpoint,
        Err(error) => return tracing::warn!(%error, "cannot tell a host of a retirement"),
    };
    let _ = endpoint.send(endpoint.peer_for(to), LANE, notice.encode());
    let (end, mut events) = (Instant::now() + CALL_TIME, Vec::new());
    // A host that has read the stamp asks for its version.
    let is_receipt = |event: &Event| matches!(event, Event::Message { bytes, .. } if Message::decode(bytes) == Some(Message::Want));
    while Instant::now() < end && !events.iter().any(is_receipt) {
        events.clear();
        endpoint.flush();
        endpoint.wait(Some(end));
        endpoint.receive(&mut events);
    }
    // A host that is renewed meanwhile would take this connection for a second process.
    drop(endpoint);
    thread::sleep(PAUSE);
}
