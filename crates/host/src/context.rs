//! What all of a host's threads share.

use std::sync::Arc;

use statite_client::operator::Happening;
use statite_courier::Courier;
use statite_membrane::{Bundle, Engine};
use statite_protocol::{HostId, SessionId};
use statite_sky::CellId;
use statite_store::{Bases, Bundles, Log};

use crate::Environment;
use crate::clock::Clock;
use crate::copy::{Donors, Pools};
use crate::feed::Feed;
use crate::mail::Mailbox;
use crate::monitor::Metrics;
use crate::threads::Spawner;
use crate::upload::Uploads;

pub(crate) struct Context {
    pub id: HostId,
    pub cell: CellId,
    pub engine: Engine,
    pub environment: Arc<dyn Environment>,
    pub clock: Clock,
    pub mailbox: Mailbox,
    pub spawner: Spawner,
    pub pools: Pools,
    pub log: Log,
    pub bases: Bases,
    pub bundles: Bundles,
    pub uploads: Uploads,
    pub courier: Courier,
    pub donors: Arc<Donors>,
    pub feed: Feed,
    pub metrics: Metrics,
}

impl Context {
    pub fn explain(&self, session: SessionId, what: Happening) {
        self.environment.explain(session, &what);
        self.feed.push(self.clock.steady_wall(), session, what);
    }

    /// Reads a bundle from this host's disk. One that is damaged counts as missing.
    pub fn stored_bundle(&self, hash: &[u8; 32]) -> Option<Bundle> {
        let read = self.bundles.get(hash).inspect_err(|error| tracing::warn!(%error, "cannot read a bundle"));
        Bundle::decode(read.ok()??).ok()
    }
}
