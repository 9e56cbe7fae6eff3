//! Opens one load thread's clients in a [`Hub`], as a station's own event loop does.

use std::collections::BTreeMap;

use statite_client::{CellId, Credential, Driver, Hub, OpenError, Options};
use statite_emulator::TerminalId;
use statite_protocol::ClientId;
use statite_sky::SiteId;

use crate::scenario::{ClientPath, millis};
use crate::world::{Session, World};

pub(super) struct Connector<'a> {
    pub hub: Hub,
    world: &'a World,
    thread: usize,
    /// The emulator's terminal for each socket that clients share. It is that of the first client to open.
    shared: BTreeMap<(SiteId, CellId), TerminalId>,
}

impl<'a> Connector<'a> {
    pub fn new(world: &'a World, thread: usize) -> Self {
        let hub = Hub::new(world.testbed.cluster.clone(), millis(world.scenario.clients.batch_ms));
        Self { hub, world, thread, shared: BTreeMap::new() }
    }

    /// Also returns the terminal from which it calls.
    pub fn open(
        &mut self,
        (session, client, cell): (&Session, ClientId, CellId),
        token: Credential,
        options: Options,
    ) -> Result<(Driver, TerminalId), OpenError> {
        let (World { scenario, testbed, .. }, site) = (self.world, session.plan.site);
        let is_inside = scenario.stations.path_of(session.number) == ClientPath::InStation;
        let station = testbed.ground.for_load_thread(self.thread, site).filter(|_| is_inside);
        let mut terminal = session.terminals[client.0 as usize];
        if station.is_some() && !scenario.harms_one_clients_packets() {
            terminal = *self.shared.entry((site, cell)).or_insert(terminal);
        }
        let bind = Some(testbed.emulator.addresses().bind_terminal(terminal));
        Ok((self.hub.open(token, Options { bind, ..options }, station)?, terminal))
    }
}
