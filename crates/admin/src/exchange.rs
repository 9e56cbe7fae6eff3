//! One call to many hosts at once.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use statite_net::{Endpoint, Event, ProcessId};

use statite_protocol::wire::{self, Response};

use super::{Call, Callee, LANE, Operator, OperatorError, Reply};

/// Enough to ask 1,600 hosts in a few seconds without a storm of handshakes.
const MAX_OUTSTANDING: usize = 128;
/// A call that moves this many frames within its time gets that time again. Resending a short call to a silent host
/// takes fewer.
const LEAST_PROGRESS: u64 = 64;

type Answer = Result<Reply, OperatorError>;

struct Outstanding {
    /// Where the answer goes.
    at: usize,
    deadline: Instant,
    /// How many frames its connection had carried when the deadline was set.
    frames: u64,
    /// The call went on a connection left from an earlier one, which may have died since.
    may_repeat: bool,
}

impl Operator {
    /// Makes the same call to each host. The answers are in the order of `hosts`, and a refusal is an error.
    pub fn call_each(&mut self, hosts: &[impl Callee], call: &Call) -> Vec<Answer> {
        let call = wire::encode(call);
        self.exchange(&hosts.iter().map(|&host| (self.process(host), call.clone())).collect::<Vec<_>>())
    }

    /// Like [`call_each`](Self::call_each), with each host's own call.
    pub fn call_all(&mut self, calls: impl IntoIterator<Item = (impl Callee, Call)>) -> Vec<Answer> {
        self.exchange(
            &calls
                .into_iter()
                .map(|(host, call)| (self.process(host), wire::encode(&call)))
                .collect::<Vec<_>>(),
        )
    }

    fn exchange(&mut self, calls: &[(ProcessId, Bytes)]) -> Vec<Answer> {
        self.exchange_until(calls, |_, _| false)
    }

    /// `is_enough` is shown each answer. Once it says so, the hosts that have not answered count as unreachable.
    pub(super) fn exchange_until(
        &mut self,
        calls: &[(ProcessId, Bytes)],
        mut is_enough: impl FnMut(ProcessId, &Answer) -> bool,
    ) -> Vec<Answer> {
        let hosts = calls.iter().map(|(host, _)| *host);
        let mut answers: Vec<Answer> =
            hosts.clone().map(|host| Err(OperatorError::Unreachable(host))).collect();
        let mut waiting = hosts.enumerate().peekable();
        let mut outstanding = BTreeMap::<ProcessId, Outstanding>::new();
        let (mut events, mut has_enough) = (Vec::new(), false);

        // Whatever happened since the last call must not be taken for an answer to this one.
        self.endpoint.receive(&mut events);
        self.endpoint.flush();
        self.endpoint.receive(&mut events);
        events.clear();

        loop {
            while !has_enough
                && outstanding.len() < MAX_OUTSTANDING
                && let Some((at, host)) = waiting.next_if(|(_, host)| !outstanding.contains_key(host))
            {
                let peer = self.endpoint.peer_for(host);
                let may_repeat = self.endpoint.is_connected(peer);
                let (deadline, frames) = (self.call_deadline(), self.frames(host));
                match self.endpoint.send(peer, LANE, calls[at].1.clone()) {
                    Ok(()) => {
                        outstanding.insert(host, Outstanding { at, deadline, frames, may_repeat });
                    }
                    Err(cause) => answers[at] = Err(OperatorError::Unsendable { host, cause }),
                }
            }
            self.endpoint.flush();
            let Some(deadline) = outstanding.values().map(|call| call.deadline).min() else { return answers };
            self.endpoint.wait(Some(deadline));
            self.endpoint.receive(&mut events);
            for event in events.drain(..) {
                let Some((host, answer)) = answer_in(event, &self.endpoint) else { continue };
                let Some(mut pending) = outstanding.remove(&host) else { continue };
                if matches!(answer, Err(OperatorError::Rejected { .. })) {
                    // The call is still queued. A later connection would carry it, and its reply would pass for the next.
                    self.endpoint.disconnect(self.endpoint.peer_for(host));
                }
                let lost = matches!(answer, Err(OperatorError::Unreachable(_)));
                if lost && std::mem::take(&mut pending.may_repeat) && self.repeat(host, &calls[pending.at].1)
                {
                    outstanding.insert(host, pending);
                } else {
                    has_enough |= is_enough(host, &answer);
                    answers[pending.at] = answer;
                }
            }
            let now = Instant::now();
            for (&host, call) in outstanding.iter_mut().filter(|(_, call)| call.deadline <= now) {
                if self.frames(host) >= call.frames + LEAST_PROGRESS {
                    (call.deadline, call.frames) = (self.call_deadline(), self.frames(host));
                }
            }
            for (host, _) in outstanding.extract_if(.., |_, call| has_enough || call.deadline <= now) {
                // Otherwise a late reply would be mistaken for the reply to the next call.
                self.endpoint.disconnect(self.endpoint.peer_for(host));
            }
        }
    }

    fn call_deadline(&self) -> Instant {
        let own = Instant::now() + self.timeout;
        self.deadline().map_or(own, |latest| latest.min(own))
    }

    fn frames(&self, host: ProcessId) -> u64 {
        self.endpoint.path(self.endpoint.peer_for(host)).map_or(0, |it| it.stream_frames)
    }

    fn repeat(&mut self, host: ProcessId, call: &Bytes) -> bool {
        self.endpoint.send(self.endpoint.peer_for(host), LANE, call.clone()).is_ok()
    }
}

fn answer_in(event: Event, endpoint: &Endpoint) -> Option<(ProcessId, Answer)> {
    match event {
        Event::Message { from, bytes, .. } => {
            endpoint.process_of(from).map(|host| match wire::decode(&bytes) {
                Ok(Reply::OutOfTouch) => (host, Err(OperatorError::OutOfTouch(host))),
                Ok(Reply::NotStored(reason)) => (host, Err(OperatorError::NotStored { host, reason })),
                Ok(Reply::Refused(reason) | Reply::Node(Response::Refused(reason))) => {
                    (host, Err(OperatorError::Refused { host, reason }))
                }
                reply => (host, reply.map_err(|_| OperatorError::Garbled(host.host))),
            })
        }
        Event::Rejected { host, reason } => Some((host, Err(OperatorError::Rejected { host, reason }))),
        Event::Disconnected(peer) => {
            endpoint.process_of(peer).map(|host| (host, Err(OperatorError::Unreachable(host))))
        }
        _ => None,
    }
}
