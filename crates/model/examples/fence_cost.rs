//! What a handover adds to the worst input's latency, on three real `raft` nodes in virtual time.
//!
//!     cargo run --release -p statite-model --example fence_cost
//!
//! There are 4,000 inputs a second, a sync takes 0.3 ms, and there is no app and no loss. Clients send
//! to the source until the successor leads; a source that has stopped forwards their inputs.

use std::collections::BTreeMap;

use raft::prelude::{Config, Message, MessageType, RawNode};
use raft::storage::MemStorage;
use raft::{CAMPAIGN_TRANSFER, StateRole};

type Micros = u64;

const SYNC: Micros = 300;
const INPUT_GAP: Micros = 250;
const FIRST_INPUT: Micros = 100_000;
const HANDOVER: Micros = 200_000;
const LAST_INPUT: Micros = 300_000;
const SOURCE: u64 = 1;
const SUCCESSOR: u64 = 2;

/// Each way of handing over includes the improvements of those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Way {
    StockTransfer,
    VoteWithFence,
    TailReleased,
    VotesUnsynced,
}

enum Event {
    Input { due: Micros },
    Forwarded { due: Micros },
    Message(Message),
    Synced { node: u64, ready: u64, held: Vec<Message> },
    Handover,
    Fence { vote: Message },
}

struct Run {
    way: Way,
    hop: Micros,
    now: Micros,
    events: BTreeMap<(Micros, u64), Event>,
    scheduled: u64,
    nodes: BTreeMap<u64, RawNode<MemStorage>>,
    /// When each node's last write will be on disk.
    synced_at: BTreeMap<u64, Micros>,
    successor_writes: u32,
    /// At the successor: inputs that came before it led, the fence, and the end of the fenced log.
    waiting: Vec<Micros>,
    fence: Option<Message>,
    tail_end: u64,
    /// When each input was due, by log index, until it is acknowledged.
    unreleased: BTreeMap<u64, Micros>,
    latencies: BTreeMap<Micros, Micros>,
}

impl Run {
    fn new(way: Way, hop: Micros) -> Self {
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = |id| {
            let config = Config { id, pre_vote: true, max_size_per_msg: u64::MAX, ..Config::default() };
            let storage = MemStorage::new_with_conf_state((vec![1, 2, 3], vec![]));
            (id, RawNode::new(&config, storage, &logger).expect("the configuration is valid"))
        };
        Self {
            way,
            hop,
            now: 0,
            events: BTreeMap::new(),
            scheduled: 0,
            nodes: (1..=3).map(node).collect(),
            synced_at: BTreeMap::new(),
            successor_writes: 0,
            waiting: Vec::new(),
            fence: None,
            tail_end: 0,
            unreleased: BTreeMap::new(),
            latencies: BTreeMap::new(),
        }
    }

    fn node(&mut self, id: u64) -> &mut RawNode<MemStorage> {
        self.nodes.get_mut(&id).expect("there are nodes 1 to 3")
    }

    fn at(&mut self, time: Micros, event: Event) {
        self.scheduled += 1;
        self.events.insert((time, self.scheduled), event);
    }

    /// The worst latency, less the steady one before the handover.
    fn added_latency(mut self, handover: Micros) -> raft::Result<Micros> {
        self.node(SOURCE).campaign()?;
        self.drive(SOURCE)?;
        let inputs = (FIRST_INPUT..LAST_INPUT).step_by(INPUT_GAP as usize);
        inputs.clone().for_each(|due| self.at(due, Event::Input { due }));
        self.at(handover, Event::Handover);
        while let Some(((now, _), event)) = self.events.pop_first() {
            self.now = now;
            self.handle(event)?;
            self.succeed()?;
            (1..=3).try_for_each(|id| self.drive(id))?;
        }
        assert_eq!(self.node(SUCCESSOR).raft.state, StateRole::Leader);
        assert_eq!(self.latencies.len(), inputs.count(), "every input is acknowledged");
        Ok(self.latencies.values().max().map_or(0, |worst| worst - self.latencies[&FIRST_INPUT]))
    }

    fn handle(&mut self, event: Event) -> raft::Result<()> {
        match event {
            Event::Input { due } if self.node(SUCCESSOR).raft.state == StateRole::Leader => {
                self.waiting.push(due)
            }
            Event::Input { due } => {
                let source = &self.node(SOURCE).raft;
                if source.state == StateRole::Leader && source.lead_transferee.is_none() {
                    self.propose(SOURCE, due)?;
                } else {
                    self.at(self.now + self.hop, Event::Forwarded { due });
                }
            }
            Event::Forwarded { due } => self.waiting.push(due),
            Event::Message(message) => self.node(message.to).step(message)?,
            Event::Synced { node, ready, held } => {
                self.node(node).on_persist_ready(ready);
                self.successor_writes -= u32::from(node == SUCCESSOR);
                held.into_iter().for_each(|message| self.send(message));
            }
            Event::Handover if self.way == Way::StockTransfer => self.node(SOURCE).transfer_leader(SUCCESSOR),
            Event::Handover => {
                let source = self.node(SOURCE);
                let mut request = Message { from: SUCCESSOR, to: SOURCE, ..Message::default() };
                request.set_msg_type(MessageType::MsgRequestVote);
                request.term = source.raft.term + 1;
                request.index = source.raft.raft_log.last_index();
                request.log_term = source.raft.raft_log.last_term();
                request.context = CAMPAIGN_TRANSFER.into();
                source.step(request)?;
            }
            Event::Fence { vote } => self.fence = Some(vote),
        }
        Ok(())
    }

    fn send(&mut self, message: Message) {
        let is_fence = self.way != Way::StockTransfer
            && (message.get_msg_type(), message.from) == (MessageType::MsgRequestVoteResponse, SOURCE);
        self.at(
            self.now + self.hop,
            if is_fence { Event::Fence { vote: message } } else { Event::Message(message) },
        );
    }

    fn propose(&mut self, id: u64, due: Micros) -> raft::Result<()> {
        self.node(id).propose(Vec::new(), vec![0])?;
        let index = self.node(id).raft.raft_log.last_index();
        self.unreleased.insert(index, due);
        Ok(())
    }

    fn release(&mut self, through: u64) {
        while let Some(input) = self.unreleased.first_entry().filter(|input| *input.key() <= through) {
            let due = input.remove();
            self.latencies.insert(due, self.now - due);
        }
    }

    /// The successor campaigns, waits for its disk, counts the enclosed vote, and runs what has waited.
    fn succeed(&mut self) -> raft::Result<()> {
        if self.fence.is_some() && self.node(SUCCESSOR).raft.state == StateRole::Follower {
            let successor = self.node(SUCCESSOR);
            let mut now =
                Message { from: SOURCE, to: SUCCESSOR, term: successor.raft.term, ..Message::default() };
            now.set_msg_type(MessageType::MsgTimeoutNow);
            successor.step(now)?;
            self.tail_end = self.node(SUCCESSOR).raft.raft_log.last_index();
            self.drive(SUCCESSOR)?;
        }
        // The library asserts that a new leader's whole log is on disk.
        if let Some(vote) = self.fence.take_if(|_| self.successor_writes == 0) {
            self.node(SUCCESSOR).step(vote)?;
            if self.way >= Way::TailReleased {
                self.release(self.tail_end);
                self.stream_without_probing();
            }
        }
        if self.node(SUCCESSOR).raft.state == StateRole::Leader {
            std::mem::take(&mut self.waiting).into_iter().try_for_each(|due| self.propose(SUCCESSOR, due))?;
        }
        Ok(())
    }

    fn stream_without_probing(&mut self) {
        let raft = &mut self.node(SUCCESSOR).raft;
        let next = raft.raft_log.last_index() + 1;
        for (_, progress) in raft.mut_prs().iter_mut().filter(|(id, _)| **id != SUCCESSOR) {
            progress.become_replicate();
            progress.next_idx = next;
        }
    }

    fn drive(&mut self, id: u64) -> raft::Result<()> {
        let (way, node) = (self.way, self.node(id));
        if !node.has_ready() {
            return Ok(());
        }
        let mut ready = node.ready();
        node.store().wl().append(ready.entries())?;
        let must_sync =
            if way == Way::VotesUnsynced { !ready.entries().is_empty() } else { ready.must_sync() };
        let (at_once, held, number) =
            (ready.take_messages(), ready.take_persisted_messages(), ready.number());
        node.advance_append_async(ready);
        node.advance_apply();
        let committed = (node.raft.state == StateRole::Leader).then_some(node.raft.raft_log.committed);

        self.release(committed.unwrap_or(0));
        at_once.into_iter().for_each(|message| self.send(message));
        let synced_at = self.synced_at.entry(id).or_default();
        *synced_at = (*synced_at).max(self.now + if must_sync { SYNC } else { 0 });
        let synced_at = *synced_at;
        self.successor_writes += u32::from(id == SUCCESSOR);
        self.at(synced_at, Event::Synced { node: id, ready: number, held });
        Ok(())
    }
}

fn main() -> raft::Result<()> {
    println!("| One-way hop, ms | 2.0 | 3.6 | 5.8 |\n|---|---|---|---|");
    for (way, name) in [
        (Way::StockTransfer, "Stock leader transfer"),
        (Way::VoteWithFence, "Vote sent with the fence"),
        (Way::TailReleased, "Also no probing, and the tail released on arrival"),
        (Way::VotesUnsynced, "Also votes never synced"),
    ] {
        print!("| {name} |");
        for hop in [2_000, 3_600, 5_800] {
            // The cost depends a little on where between two inputs the handover falls.
            let mut worst = 0;
            for offset in (0..INPUT_GAP).step_by(10) {
                worst = worst.max(Run::new(way, hop).added_latency(HANDOVER + offset)?);
            }
            print!(" {:.2} |", worst as f64 / 1e3);
        }
        println!();
    }
    Ok(())
}
