//! The reference app: a technician's headset streams video and telemetry from a turbine, and gets back a
//! receipt for each packet and overlays to draw. Findings are reported to an outside service.
//!
//! It is an ordinary app with no code for moving. Everything that it is given feeds one running digest,
//! so a lost input, a repeated one or a wrong byte of state shows in the outputs that follow.

mod model;
mod vibration;

use std::{collections::BTreeMap, time::Duration};

use bytemuck::bytes_of;
use maintenance_format::{Args, FINAL_INPUT, Head, MOST_SHARED, OVERLAY_TIMER, Reading, SHARE_PREFIX};
use statite_sdk::{self as host, App, Client, Level};

use crate::{
    model::{Model, RECORD_BYTES},
    vibration::Filters,
};

/// Three kinds of call at this many each still fit in a head's count.
const MOST_CALLS_PER_INPUT: f64 = 80.0;

struct Maintenance {
    args: Args,
    model: Model,
    filters: Filters,
    inputs: BTreeMap<Client, u64>,
    turns: u64,
    overlays: u64,
    clock_reads: Rate,
    random_draws: Rate,
    probes: Rate,
    effects: Rate,
    records: Rate,
    /// This turn's host-call results.
    readings: Vec<Reading>,
    output: Vec<u8>,
}

/// Spreads a fractional number of calls per input evenly over the inputs.
struct Rate {
    per_input: f64,
    owed: f64,
}

impl Rate {
    fn new(per_input: f64) -> Self {
        Self { per_input: per_input.min(MOST_CALLS_PER_INPUT), owed: 0.0 }
    }

    fn due(&mut self) -> u32 {
        self.owed += self.per_input;
        let due = self.owed as u32;
        self.owed -= f64::from(due);
        due
    }
}

impl App for Maintenance {
    fn start(args: &[u8]) -> Self {
        let args = match args {
            [] => Args::STAND_ALONE,
            _ => bytemuck::try_pod_read_unaligned(args).expect("the start arguments are an `Args`"),
        };
        host::log(Level::Info, format!("started with {} MiB of state", args.state_bytes >> 20));
        Self {
            args,
            model: Model::new(&args),
            filters: Filters::default(),
            inputs: BTreeMap::new(),
            turns: 0,
            overlays: 0,
            clock_reads: Rate::new(args.clock_reads_per_input),
            random_draws: Rate::new(args.random_draws_per_input),
            probes: Rate::new(args.probes_per_input),
            effects: Rate::new(args.effects_per_input),
            records: Rate::new(args.growth_bytes_per_input / RECORD_BYTES as f64),
            readings: Vec::new(),
            output: Vec::new(),
        }
    }

    fn joined(&mut self, client: Client) {
        // Overlays wait for the first client, since a turn that nobody hears of could not be checked.
        if self.inputs.is_empty() {
            self.schedule_overlay();
        }
        self.inputs.insert(client, 0);
        self.model.absorb(client.0.into());
        self.begin_output(Head { kind: Head::WELCOME, client: client.0, ..Head::default() });
        self.send(Some(client));
    }

    fn input(&mut self, from: Client, payload: &[u8]) {
        let count = self.inputs.entry(from).or_default();
        *count += 1;
        let mut head = Head { kind: Head::RECEIPT, client: from.0, number: *count, ..Head::default() };
        if payload == FINAL_INPUT {
            head.kind = Head::FINAL;
            host::cancel_timer(OVERLAY_TIMER);
            self.model.absorb_everything();
        } else {
            self.work(from, payload);
        }
        if let Some(shared) = payload.strip_prefix(SHARE_PREFIX) {
            self.begin_output(Head { kind: Head::SHARED, ..head });
            self.output.extend_from_slice(&shared[..shared.len().min(MOST_SHARED)]);
            return self.send(None);
        }
        self.begin_output(head);
        self.send(Some(from));
    }

    fn timer(&mut self, _: u64) {
        self.overlays += 1;
        self.schedule_overlay();
        self.begin_output(Head { kind: Head::OVERLAY, number: self.overlays, ..Head::default() });
        let picture = (self.args.overlay_bytes as usize).saturating_sub(self.output.len());
        self.output.extend_from_slice(self.model.view(picture));
        self.send(None);
    }

    fn answer(&mut self, effect: u64, status: u16, body: &[u8]) {
        self.model.absorb(status.into());
        self.model.absorb_bytes(body);
        self.begin_output(Head { kind: Head::ANSWERED, number: effect, status, ..Head::default() });
        self.output.extend_from_slice(body);
        self.send(None);
    }
}

impl Maintenance {
    fn work(&mut self, from: Client, payload: &[u8]) {
        self.model.absorb(from.0.into());
        self.model.keep(payload);
        for _ in 0..self.clock_reads.due() {
            self.read_clock();
        }
        for _ in 0..self.random_draws.due() {
            let mut value = [0; 8];
            host::random(&mut value);
            self.note(Reading::RANDOM, u64::from_le_bytes(value));
        }
        for _ in 0..self.probes.due() {
            self.note(Reading::PROBE, host::probe());
        }
        if self.args.filter_steps > 0 {
            self.model.absorb(self.filters.run(payload, self.args.filter_steps).to_bits());
        }
        for _ in 0..self.records.due() {
            self.model.add_record();
        }
        self.model.update();
        for _ in 0..self.effects.due() {
            let finding = format!(r#"{{"turn":{},"digest":"{:016x}"}}"#, self.turns + 1, self.model.digest());
            // While the service is far behind, findings are declined; the app carries on without them.
            self.model.absorb(host::effect("/findings", finding).unwrap_or(0));
        }
    }

    /// Overlays that a pause has made late are skipped, not sent in a burst.
    fn schedule_overlay(&mut self) {
        let interval = self.args.overlay_interval_ns;
        if interval > 0 {
            let next = (self.read_clock() / interval + 1) * interval;
            host::set_timer(OVERLAY_TIMER, Duration::from_nanos(next)).expect("there is only one timer");
        }
    }

    fn read_clock(&mut self) -> u64 {
        let now = host::clock().as_nanos() as u64;
        self.note(Reading::CLOCK, now);
        now
    }

    fn note(&mut self, call: u8, value: u64) {
        self.model.absorb(value);
        self.readings.push(Reading { call, value: value.to_le_bytes() });
    }

    fn begin_output(&mut self, head: Head) {
        self.turns += 1;
        let head = Head {
            turn: self.turns,
            readings: self.readings.len() as u8,
            digest: self.model.digest(),
            ..head
        };
        self.output.clear();
        self.output.extend_from_slice(bytes_of(&head));
        for reading in self.readings.drain(..) {
            self.output.extend_from_slice(bytes_of(&reading));
        }
    }

    fn send(&self, to: Option<Client>) {
        let sent = match to {
            Some(client) => client.send(&self.output),
            None => host::broadcast(&self.output),
        };
        sent.expect("an output is at most 64 KiB");
    }
}

statite_sdk::app!(Maintenance);
