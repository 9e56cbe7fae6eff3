//! One call to many hosts at once.
//!
//! A dead host is dialled for a second and a half, so a survey of a large sky is quick only if all dials begin together.
//! A handshake costs the caller a third of a millisecond. So hosts are shared among several sockets, each of which gets a
//! thread while it has many calls to make.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_cluster::Cluster;
use statite_net::{Endpoint, Event, ProcessId, Rejection, wait_any};

use statite_protocol::wire::{self, Response};

use super::{Call, Callee, LANE, Operator, OperatorError, Reply};

/// On all sockets together, the calls that are outstanding. With more, busy machines answer so late that hosts are dialled
/// again, which makes them busier still.
const MAX_OUTSTANDING: usize = 256;
/// A socket with more calls than this gets a thread.
const FEW_CALLS: usize = 32;
const PROCESSES_PER_SOCKET: usize = 128;
const MAX_SOCKETS: usize = 8;
/// A call that moves this many frames within its time gets that time again. Resending a short call to a silent host
/// takes fewer.
const LEAST_PROGRESS: u64 = 64;

pub(super) fn sockets_for(cluster: &Cluster) -> usize {
    cluster.file.book.processes().len().div_ceil(PROCESSES_PER_SOCKET).clamp(1, MAX_SOCKETS)
}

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
        let mut sockets = self.share_out(calls);
        thread::scope(|scope| {
            for socket in sockets.iter_mut().filter(|it| it.waiting.len() > FEW_CALLS) {
                scope.spawn(|| socket.make_all_calls());
            }
        });
        let answers = finish(sockets, |_, _| false);
        self.note_refusal_of_build(answers)
    }

    /// `is_enough` is shown each answer. Once it says so, the hosts that have not answered count as unreachable.
    pub(super) fn exchange_until(
        &mut self,
        calls: &[(ProcessId, Bytes)],
        is_enough: impl FnMut(ProcessId, &Answer) -> bool,
    ) -> Vec<Answer> {
        let answers = finish(self.share_out(calls), is_enough);
        self.note_refusal_of_build(answers)
    }

    fn note_refusal_of_build(&mut self, answers: Vec<Answer>) -> Vec<Answer> {
        for answer in &answers {
            if let Err(OperatorError::Rejected { host, reason: reason @ Rejection::OwnBuildOutdated(_) }) =
                answer
            {
                self.outdated_at = Some((*host, reason.clone()));
            }
        }
        answers
    }

    /// If hosts refuse this build, that is also why stations seem silent, since they are reached through hosts.
    pub fn refusal_of_build(&self) -> Option<OperatorError> {
        self.outdated_at.clone().map(|(host, reason)| OperatorError::Rejected { host, reason })
    }

    /// A host always gets the same socket, so that its connection is used again.
    fn share_out<'a>(&'a mut self, calls: &'a [(ProcessId, Bytes)]) -> Vec<Socket<'a>> {
        let (count, timeout, latest) = (self.endpoints.len(), self.timeout, self.deadline());
        let socket = |(number, endpoint): (usize, &'a mut Endpoint)| {
            // Whatever happened since the last call must not be taken for an answer to this one.
            endpoint.receive(&mut Vec::new());
            endpoint.flush();
            endpoint.receive(&mut Vec::new());
            Socket {
                endpoint,
                calls,
                waiting: (0..calls.len())
                    .filter(|&at| calls[at].0.host.0 as usize % count == number)
                    .collect(),
                outstanding: BTreeMap::new(),
                answers: Vec::new(),
                most_outstanding: MAX_OUTSTANDING / count,
                timeout,
                latest,
            }
        };
        self.endpoints.iter_mut().enumerate().map(socket).collect()
    }
}

/// Runs all the sockets on this thread. One that has its answers goes on acknowledging them, or hosts would repeat them.
fn finish(mut sockets: Vec<Socket>, mut is_enough: impl FnMut(ProcessId, &Answer) -> bool) -> Vec<Answer> {
    let calls = sockets[0].calls;
    let mut answers = Vec::from_iter(calls.iter().map(|&(host, _)| Err(OperatorError::Unreachable(host))));
    let mut has_enough = false;
    loop {
        let due = sockets.iter_mut().filter_map(Socket::make_calls).min();
        if due.is_some() {
            wait_any(&mut Vec::from_iter(sockets.iter_mut().map(|it| &mut *it.endpoint)), due);
            sockets.iter_mut().for_each(Socket::receive);
        }
        for (at, answer) in sockets.iter_mut().flat_map(|it| it.answers.drain(..)) {
            has_enough |= is_enough(calls[at].0, &answer);
            answers[at] = answer;
        }
        if due.is_none() {
            return answers;
        }
        if has_enough {
            sockets.iter_mut().for_each(|it| it.give_up(|_| true));
            sockets.iter_mut().for_each(|it| it.waiting.clear());
        }
    }
}

/// One socket's part of an exchange. Calls are known by their places in `calls`.
struct Socket<'a> {
    endpoint: &'a mut Endpoint,
    calls: &'a [(ProcessId, Bytes)],
    waiting: Vec<usize>,
    outstanding: BTreeMap<ProcessId, Outstanding>,
    answers: Vec<(usize, Answer)>,
    most_outstanding: usize,
    timeout: Duration,
    /// No call lasts beyond this.
    latest: Option<Instant>,
}

impl Socket<'_> {
    fn make_all_calls(&mut self) {
        while let Some(due) = self.make_calls().filter(|_| !self.waiting.is_empty()) {
            self.endpoint.wait(Some(due));
            self.receive();
        }
    }

    /// Makes the calls for which there is room. Returns when to call it again, unless all have ended.
    fn make_calls(&mut self) -> Option<Instant> {
        for at in std::mem::take(&mut self.waiting) {
            let host = self.calls[at].0;
            if self.outstanding.len() >= self.most_outstanding || self.outstanding.contains_key(&host) {
                self.waiting.push(at);
                continue;
            }
            let (may_repeat, deadline, frames) =
                (self.is_connected(host), self.deadline(), self.frames(host));
            match self.send(at) {
                Ok(()) => {
                    self.outstanding.insert(host, Outstanding { at, deadline, frames, may_repeat });
                }
                Err(cause) => self.answers.push((at, Err(OperatorError::Unsendable { host, cause }))),
            }
        }
        self.endpoint.flush();
        self.outstanding.values().map(|call| call.deadline).min()
    }

    fn receive(&mut self) {
        let mut events = Vec::new();
        self.endpoint.receive(&mut events);
        for event in events {
            let Some((host, answer)) = answer_in(event, self.endpoint) else { continue };
            let Some(mut pending) = self.outstanding.remove(&host) else { continue };
            if matches!(answer, Err(OperatorError::Rejected { .. })) {
                // The call is still queued. A later connection would carry it, and its reply would pass for the next.
                self.endpoint.disconnect(self.endpoint.peer_for(host));
            }
            if matches!(answer, Err(OperatorError::Unreachable(_))) {
                if std::mem::take(&mut pending.may_repeat) && self.send(pending.at).is_ok() {
                    self.outstanding.insert(host, pending);
                    continue;
                }
                // One host may have dozens of calls, and is dialled only once.
                self.waiting.retain(|&at| self.calls[at].0 != host);
            }
            self.answers.push((pending.at, answer));
        }
        let now = Instant::now();
        for (host, mut call) in Vec::from_iter(self.outstanding.extract_if(.., |_, it| it.deadline <= now)) {
            if self.frames(host) >= call.frames + LEAST_PROGRESS {
                (call.deadline, call.frames) = (self.deadline(), self.frames(host));
            }
            self.outstanding.insert(host, call);
        }
        self.give_up(|call| call.deadline <= now);
    }

    fn give_up(&mut self, is_over: impl Fn(&Outstanding) -> bool) {
        for (host, _) in self.outstanding.extract_if(.., |_, call| is_over(call)) {
            if !self.endpoint.is_connected(self.endpoint.peer_for(host)) {
                self.waiting.retain(|&at| self.calls[at].0 != host);
            }
            // Otherwise a late reply would be mistaken for the reply to the next call.
            self.endpoint.disconnect(self.endpoint.peer_for(host));
        }
    }

    fn deadline(&self) -> Instant {
        let own = Instant::now() + self.timeout;
        self.latest.map_or(own, |latest| latest.min(own))
    }

    fn is_connected(&self, host: ProcessId) -> bool {
        self.endpoint.is_connected(self.endpoint.peer_for(host))
    }

    fn frames(&self, host: ProcessId) -> u64 {
        self.endpoint.path(self.endpoint.peer_for(host)).map_or(0, |it| it.stream_frames)
    }

    fn send(&mut self, at: usize) -> Result<(), statite_net::SendError> {
        let (host, call) = &self.calls[at];
        self.endpoint.send(self.endpoint.peer_for(*host), LANE, call.clone())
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
