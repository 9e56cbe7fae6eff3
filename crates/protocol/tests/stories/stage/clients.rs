//! Client processes that do only what the story says. Several may share a token.

use bytes::Bytes;
use statite_protocol::wire::*;
use statite_protocol::*;
use statite_simhost::Release;

use super::Stage;
use super::app::Tally;
use super::packet::{HOP, Packet};
use super::radio::Radio;

/// One of [`Stage::processes`].
pub type Pid = usize;

pub struct Process {
    pub id: ClientId,
    /// It neither sends nor receives.
    pub cut_off: bool,
    /// The station that holds messages for it. Others reach it whatever becomes of that station.
    pub station: Option<usize>,
    /// It takes outputs and does not confirm them.
    pub hoards: bool,
    /// It stays connected, and every datagram with an output for it is lost.
    pub starves: bool,
    /// Nothing from this host reaches it.
    pub deaf_to: Option<usize>,
    pub uplink: Radio,
    pub downlink: Radio,
    /// These two include what it resumed from.
    pub inputs: Vec<Bytes>,
    pub outputs: Vec<Digest>,
    pub transients: Vec<TransientOutput>,
    /// Where it was told to carry on, if it started afresh: the last input and output, and what it missed.
    pub position: Option<(Seq, Seq, Option<Missed>)>,
    pub acknowledged: usize,
    pub failed: Vec<u64>,
    /// Those of `failed` that it was told had left no trace.
    pub undone: Vec<u64>,
    /// The inputs that it was told are pending, and has not since been told are settled.
    pub pending: Vec<u64>,
    pub refusals: Vec<Refusal>,
    pub congested: bool,
    /// Whether a source has ever answered it.
    pub admitted: bool,
    pub client: Client,
}

impl Process {
    /// The refusal that is in force.
    pub fn refusal(&self) -> Option<&Refusal> {
        self.client.refusal()
    }

    pub fn reason(&self) -> Option<&Reason> {
        self.refusal().map(|refusal| &refusal.reason)
    }

    pub fn is_saved(&self) -> bool {
        self.admitted && self.acknowledged == self.inputs.len()
    }

    /// What a process that carries on after this one's first `inputs` and `outputs` would say.
    pub fn point(&self, inputs: usize, outputs: usize) -> Start {
        let digest = Some(self.outputs[..outputs].last().copied().unwrap_or_default());
        Start::At { acknowledged: Seq(inputs as u64), outputs: Seq(outputs as u64), digest }
    }

    fn receive(&mut self, millisecond: u64, now: Time) {
        while let Some(Packet::To(_, from, message)) = self.downlink.receive(millisecond) {
            let is_lost = self.starves && matches!(&message, HostMessage::Emit(it) if !it.outputs.is_empty());
            if !self.cut_off && !is_lost && self.deaf_to != Some(from) {
                self.client.handle(now, HostId(from as u32), message);
            }
        }
    }

    fn step(&mut self, now: Time) -> Vec<(HostId, ClientMessage)> {
        while let Some(event) = self.client.next_event() {
            match event {
                ClientEvent::Moved { .. } => self.admitted = true,
                ClientEvent::Failed(failed) => {
                    self.failed.push(failed.number.0);
                    self.undone.extend(failed.undone.then_some(failed.number.0));
                }
                ClientEvent::Pending(number) => self.pending.push(number.0),
                ClientEvent::Settled(inputs) => self.pending.retain(|&it| !inputs.contains(&Seq(it))),
                ClientEvent::Acknowledged(through) => self.acknowledged = through.0 as usize,
                ClientEvent::Output { payload, .. } => {
                    self.outputs.push(self.outputs.last().copied().unwrap_or_default().chain(&payload))
                }
                ClientEvent::Congested(congested) => self.congested = congested,
                ClientEvent::Refused(refusal) => self.refusals.push(refusal),
                ClientEvent::Transient(output) => self.transients.push(output),
                ClientEvent::Position { acknowledged, outputs, digest, missed } => {
                    self.position = Some((acknowledged, outputs, missed));
                    self.acknowledged = acknowledged.0 as usize;
                    self.inputs = vec![Bytes::new(); self.acknowledged];
                    self.outputs = vec![digest; outputs.0 as usize];
                }
                ClientEvent::Reopened | ClientEvent::LiveSent { .. } | ClientEvent::LiveDropped { .. } => {}
            }
        }
        if !self.hoards {
            self.client.confirm(Seq(self.outputs.len() as u64));
        }
        let mut out = Vec::new();
        self.client.poll(now, &mut out);
        out
    }
}

impl Stage {
    /// Host 0 is serving, and no client has joined.
    pub fn without_clients() -> Self {
        let mut stage = Self::founded();
        stage.client_away = true;
        stage.run(1000);
        stage
    }

    /// Starts a process, and does not wait for it.
    pub fn open(&mut self, client: u32, start: Start) -> Pid {
        self.open_watching(client, start, Tracks::default())
    }

    pub fn open_watching(&mut self, client: u32, start: Start, tracks: Tracks) -> Pid {
        let pid = self.processes.len();
        let settings = ClientSettings { confirm_on_delivery: false, tracks, ..ClientSettings::default() };
        let mut library = Client::new(start, settings, pid as u64 + 1, self.time());
        library.set_hosts_in_range(&[0, 1, 2, 3, 4, 5].map(HostId));
        let (inputs, outputs, acknowledged, failed, refusals, congested, admitted) = Default::default();
        let (id, cut_off, hoards, starves) = (ClientId(client), false, false, false);
        self.processes.push(Process {
            id,
            cut_off,
            station: None,
            hoards,
            starves,
            deaf_to: None,
            uplink: Radio::default(),
            downlink: Radio::default(),
            inputs,
            outputs,
            acknowledged,
            failed,
            transients: Vec::new(),
            position: None,
            undone: Vec::new(),
            pending: Vec::new(),
            refusals,
            congested,
            admitted,
            client: library,
        });
        self.running.push(pid);
        pid
    }

    /// Starts a fresh process, and waits until it is served.
    #[track_caller]
    pub fn join(&mut self, client: u32) -> Pid {
        let pid = self.open(client, Start::Fresh);
        self.settle(pid);
        pid
    }

    /// Starts a process that carries on after `earlier`'s first `inputs` and `outputs`.
    pub fn reopen(&mut self, earlier: Pid, inputs: usize, outputs: usize) -> Pid {
        let earlier = &self.processes[earlier];
        let kept = (earlier.inputs[..inputs].to_vec(), earlier.outputs[..outputs].to_vec(), inputs);
        let pid = self.open(earlier.id.0, earlier.point(inputs, outputs));
        let process = &mut self.processes[pid];
        (process.inputs, process.outputs, process.acknowledged) = kept;
        pid
    }

    /// Ends a process, and lets the hosts know that its connections have closed.
    pub fn quit(&mut self, pid: Pid) {
        self.running.retain(|&other| other != pid);
        self.say_goodbye(pid);
    }

    pub fn say_goodbye(&mut self, pid: Pid) {
        let goodbye = |host| Packet::From(self.processes[pid].id, host, ClientMessage::Goodbye);
        self.in_flight.extend((0..6).map(|host| (self.now + HOP, goodbye(host))));
    }

    pub fn send(&mut self, pid: Pid, payload: impl Into<Bytes>) {
        let (process, payload) = (&mut self.processes[pid], payload.into());
        process.client.offer(payload.clone()).expect("the process takes inputs");
        process.inputs.push(payload);
    }

    pub fn confirm(&mut self, pid: Pid, through: u64) {
        self.processes[pid].client.confirm(Seq(through));
    }

    /// Sends `count` inputs that begin with `word`, and differ from each other.
    pub fn send_many(&mut self, pid: Pid, word: &str, count: usize) {
        (0..count).for_each(|_| self.send(pid, format!("{word} {}", self.processes[pid].inputs.len() + 1)));
    }

    /// Waits until every input of this process is acknowledged.
    #[track_caller]
    pub fn settle(&mut self, pid: Pid) {
        self.run_until("the process's inputs are saved", |stage| stage.processes[pid].is_saved());
    }

    /// Waits for a refusal that cannot reopen.
    #[track_caller]
    pub fn final_refusal(&mut self, pid: Pid) -> Refusal {
        let last = |stage: &Self| stage.processes[pid].refusal().filter(|it| !it.can_reopen()).cloned();
        self.run_until("the process is refused for good", |stage| last(stage).is_some());
        last(self).unwrap()
    }

    /// Waits until the process has all that it is owed, and checks that against a reference run of the app.
    #[track_caller]
    pub fn expect_exact_service(&mut self, pid: Pid) {
        self.settle(pid);
        let (process, history) = (self.processes[pid].id, self.history());
        let (mut app, mut has_joined) = (Tally::default(), false);
        let (mut inputs, mut failed, mut outputs) = (Vec::new(), Vec::new(), Vec::<Digest>::new());
        for (event, finished) in history {
            has_joined |= event == Event::Joined { client: process };
            if let Event::Input { client, payload } = &event
                && *client == process
            {
                inputs.push(payload.clone());
                failed.extend((!finished).then_some(inputs.len() as u64));
            }
            let mut emitted = Vec::new();
            if finished {
                app.replay(&event, &[], &mut emitted).unwrap();
            }
            for emission in emitted {
                if let Emission::Output { to, payload } = emission
                    && to.map_or(has_joined, |to| to == process)
                {
                    outputs.push(outputs.last().copied().unwrap_or_default().chain(&payload));
                }
            }
        }
        self.run_until("the outputs have come", |stage| stage.processes[pid].outputs.len() >= outputs.len());
        let process = &self.processes[pid];
        assert_eq!((&process.inputs, &process.failed), (&inputs, &failed));
        assert!(process.outputs.starts_with(&outputs), "the outputs are of another history");
    }

    /// Of the datagrams that are on their way to processes, only the first will arrive.
    pub fn lose_after_first_datagram(&mut self) {
        let mut is_first = true;
        self.in_flight.retain(|(_, it)| !matches!(it, Packet::To(..)) || std::mem::take(&mut is_first));
    }

    /// How many messages are on their way to a station that is to hold them.
    pub fn going_ahead(&self) -> usize {
        self.in_flight
            .iter()
            .filter(|(_, it)| matches!(it, Packet::To(.., HostMessage::Unreleased(_))))
            .count()
    }

    pub fn answers_from_stations(&self) -> usize {
        self.in_flight.iter().filter(|(_, it)| matches!(it, Packet::FromStation(..))).count()
    }

    /// How many messages are on their way from a source that has fenced to its successor.
    pub fn being_passed_on(&self) -> usize {
        let count = |(_, packet): &(u64, Packet)| match packet {
            Packet::Peer(
                ..,
                PeerMessage { body: PeerBody::Member { message: MemberMessage::Unnoted(held), .. }, .. },
            ) => held.len(),
            _ => 0,
        };
        self.in_flight.iter().map(count).sum()
    }

    /// A host knows only the token, so each process that holds it may hear what was meant for another.
    pub(super) fn deliver(&mut self, from: usize, client: ClientId, message: &HostMessage) {
        let now = self.time();
        for &pid in &self.running {
            let process = &mut self.processes[pid];
            if let (HostMessage::Unreleased(message), true) = (message, process.id == client) {
                if let Some(ground) = process.station.map(|it| &mut self.stations[it]) {
                    ground.process.hold(now, (self.spec.id(), pid), HostId(from as u32), *message.clone());
                }
            } else if process.id == client {
                process.downlink.send(self.now, Packet::To(client, from, message.clone()));
                process.receive(self.now, now);
            }
        }
    }

    pub(super) fn on_release(
        &mut self,
        Release { client: pid, from, message, addressee, word, .. }: Release,
    ) {
        let (client, from) = (self.processes[pid].id, from.0 as usize);
        self.released += 1;
        if self.running.contains(&pid) {
            let now = self.time();
            self.processes[pid].downlink.send(self.now, Packet::To(client, from, message));
            self.processes[pid].receive(self.now, now);
        }
        if addressee == self.processes[pid].client.nonce() {
            self.in_flight
                .push_back((self.now + HOP, Packet::From(client, from, ClientMessage::Released(word))));
        }
    }

    pub(super) fn step_processes(&mut self) {
        // Of two hellos for one token that arrive together a host reads the last, which must not always be the same.
        if self.now.is_multiple_of(100) {
            self.running.reverse();
        }
        let now = self.time();
        for &pid in &self.running {
            let process = &mut self.processes[pid];
            process.receive(self.now, now);
            let sent = if process.cut_off { Vec::new() } else { process.step(now) };
            let packet = |(to, message): (HostId, _)| Packet::From(process.id, to.0 as usize, message);
            sent.into_iter().for_each(|it| process.uplink.send(self.now, packet(it)));
            let crossed = std::iter::from_fn(|| process.uplink.receive(self.now));
            self.in_flight.extend(crossed.map(|it| (self.now + HOP, it)));
        }
    }
}
