//! Tells hosts in range that the key of their credentials has been retired.
//!
//! The station refuses such a host during the handshake, before it has shown who it is, so the host cannot believe that.
//! It therefore calls again from a second endpoint, which accepts whoever claims a retired key. A station whose disk is newer
//! than the retirement has only that key's fingerprint, and so could not check more. That endpoint sends the stamp of the
//! configuration and the keys' endorsements, by which a host that has missed the new key recognises it. It takes nothing
//! from the host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use statite_cluster::gossip::{LANE, Message};
use statite_cluster::{Cluster, Stamp};
use statite_net::{Config, Credential, Endorsement, Endpoint, Event, ProcessId, Trust};

const CALL_TIME: Duration = Duration::from_secs(3);
/// Between two calls to one host. It is less than a host that restarts, and so forgets, waits for its neighbours.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct RetirementNotices {
    calls: BTreeMap<ProcessId, JoinHandle<()>>,
}

impl RetirementNotices {
    /// A notice that is lost is sent again when the host is next refused.
    pub fn send(
        &mut self,
        to: ProcessId,
        cluster: &Cluster,
        credential: &Credential,
        bind: Option<SocketAddr>,
    ) {
        self.calls.retain(|_, call| !call.is_finished());
        if self.calls.contains_key(&to) {
            return;
        }
        let issuer =
            credential.issuer().filter(|it| !cluster.file.revoked.authorities.contains(&it.fingerprint()));
        let newest_key = issuer.unwrap_or(&cluster.file.authority);
        let config = Config {
            trust: Trust { dials_only_retired: true, ..cluster.file.trust() }.into(),
            endorsements: Endorsement::chain_to(newest_key, &cluster.file.endorsements),
            cell: to.cell,
            ..cluster.caller(bind.map(|it| SocketAddr::new(it.ip(), 0)), credential.clone())
        };
        let stamp = cluster.configuration.stamp;
        match thread::Builder::new().name("station-notice".into()).spawn(move || call(to, config, stamp)) {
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
    let _ = endpoint.send(to.host, LANE, notice.encode());
    let (end, mut events) = (Instant::now() + CALL_TIME, Vec::new());
    // A host that has read the stamp asks for its version.
    let is_receipt = |event: &Event| matches!(event, Event::Message { bytes, .. } if Message::decode(bytes) == Some(Message::Want));
    while Instant::now() < end && !events.iter().any(is_receipt) {
        events.clear();
        endpoint.flush();
        endpoint.wait(Some(end));
        endpoint.receive(&mut events);
    }
    // A host that is renewed meanwhile would take this connection for a second process of the station.
    drop(endpoint);
    thread::sleep(PAUSE);
}
