//! How a scenario is shared between machines. See `docs/fleet.md`.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What matters only when a run is given a list of machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FleetSettings {
    pub layout: FleetLayout,
    /// How many machines, from the start of the list, run clients, checkers and sinks instead of
    /// hosts. The default is a quarter of them, rounded up.
    pub ground_machines: Option<usize>,
    /// The most UDP payload that one machine sends another at once. Keep it under the real network's MTU.
    pub datagram_bytes: usize,
    /// How long a packet may wait for others to share its datagram. It counts towards the packet's delay.
    pub linger_ms: f64,
    /// What one machine can send to one other before a queue forms. Base transfers get the capacity that live packets
    /// do not use.
    pub pair_mbit: f64,
    /// How many datagrams a machine can send and receive in a second. The report says when one had more.
    pub datagrams_per_s: u32,
    /// How long the bare path runs by itself, before any host starts. Its published figure needs a minute.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub bare_path_lead: Duration,
    /// Outages of whole machines, which are caused from outside the lab. Each must happen, and any other fails the run.
    pub outages: Vec<Outage>,
}

/// Who runs on which machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FleetLayout {
    /// Some machines run the clients, and the hosts' processes are spread over the others.
    #[default]
    Spread,
    // The real network then adds nothing to the pause. It is not the default, because it shows neither contention within
    // a satellite nor a machine's loss. Choose it to measure handovers at full scale. See journal/cell-per-machine.md.
    /// Each machine has a cell of its own, with a few sessions and their clients, stations and hosts. Machines share only
    /// the links and their bookings.
    CellPerMachine,
}

impl Default for FleetSettings {
    fn default() -> Self {
        Self {
            layout: FleetLayout::default(),
            ground_machines: None,
            datagram_bytes: 59_000,
            linger_ms: 0.5,
            pair_mbit: 900.0,
            datagrams_per_s: 30_000,
            bare_path_lead: Duration::from_secs(60),
            outages: Vec::new(),
        }
    }
}

impl FleetSettings {
    pub(crate) fn ground_among(&self, machines: usize) -> usize {
        match self.layout {
            FleetLayout::Spread => self.ground_machines.unwrap_or(machines.div_ceil(4)),
            FleetLayout::CellPerMachine => machines,
        }
    }
}

/// A machine with hosts falls silent for a second or more while load is offered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// What will be done to it, such as "power cut", for the report.
    pub what: String,
    /// Its index in the list of machines. The default is whichever falls silent next.
    #[serde(default)]
    pub machine: Option<usize>,
}
