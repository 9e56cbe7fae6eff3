//! One call to many hosts at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_net::{Endpoint, Event, ProcessId};

use statite_protocol::wire::{self, Response};

use super::{Call, Callee, LANE, Operator, OperatorError, Reply};

/// Calls to hosts that are connected, on one socket.
const MAX_OUTSTANDING: usize = 128;
/// With more handshakes at once, the caller is so slow to read their answers that it dials those hosts again.
const MAX_DIALLING: usize = 32;
/// A host that has not answered by then is probably dead, and no longer counts towards that.
const DIALLING_FOR: Duration = Duration::from_millis(100);
/// How long a host is dialled for, if it is likely to be dead or others will do as well.
pub(super) const BRIEF_DIAL: Duration = Duration::from_millis(400);
/// The same for any other host of a large cluster. Four attempts have had the longest round trip by then.
const FULL_DIAL: Duration = Duration::from_millis(1050);
/// A caller that has not run for this long may have missed answers, and dials again.
const STALLED_AFTER: Duration = Duration::from_millis(400);
/// More calls than this are shared among threads, since each handshake costs the caller a third of a millisecond.
const MOST_ON_ONE_THREAD: usize = 256;
const THREADS: usize = 8;

type Answer = Result<Reply, OperatorError>;

struct Limits {
    timeout: Duration,
    deadline: Option<Instant>,
    /// `None` in a small cluster, whose hosts are dialled for as long as any peer would dial them.
    lately_silent: Option<BTreeSet<ProcessId>>,
    was_any_slow: AtomicBool,
}

impl Limits {
    fn dialling_time(&self, host: ProcessId) -> Option<Duration> {
        Some(if self.lately_silent.as_ref()?.contains(&host) { BRIEF_DIAL } else { FULL_DIAL })
    }
}

struct Outstanding {
    /// Where the answer goes.
    at: usize,
    sent: Instant,
    deadline: Instant,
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

    /// If some of a large cluster's hosts were slow, those that seemed silent may only have been slower. They are called again
    /// for as long as that reaches more of them.
    fn exchange(&mut self, calls: &[(ProcessId, Bytes)]) -> Vec<Answer> {
        let is_silent = |answer: &Answer| matches!(answer, Err(OperatorError::Unreachable(_)));
        let limits = self.limits();
        let mut answers = self.exchange_once(calls, &limits);
        let mut is_worth_repeating = limits.lately_silent.is_some() && limits.was_any_slow.load(Relaxed);
        while std::mem::take(&mut is_worth_repeating) {
            let silent = calls.iter().cloned().zip(&mut answers).filter(|(_, answer)| is_silent(answer));
            let (again, places): (Vec<_>, Vec<_>) = silent.unzip();
            for (place, answer) in places.into_iter().zip(self.exchange_once(&again, &limits)) {
                is_worth_repeating |= !is_silent(&answer);
                *place = answer;
            }
        }
        answers
    }

    fn exchange_once(&mut self, calls: &[(ProcessId, Bytes)], limits: &Limits) -> Vec<Answer> {
        if calls.len() > MOST_ON_ONE_THREAD && self.more_endpoints.is_empty() {
            self.more_endpoints = (0..THREADS).filter_map(|_| self.bind_another(&self.net).ok()).collect();
        }
        let memory = &self.memory;
        let note = |host, answer: &Answer| {
            memory.note_answer(host, answer);
            false
        };
        if calls.len() <= MOST_ON_ONE_THREAD || self.more_endpoints.is_empty() {
            return exchange_on(&mut self.endpoint, calls, limits, note);
        }
        // A host always gets the same socket, so that its connection is used again.
        let count = self.more_endpoints.len();
        let share_of = |process: &ProcessId| process.host.0 as usize % count;
        thread::scope(|scope| {
            let spawn = |(share, endpoint)| {
                let calls = Vec::from_iter(calls.iter().filter(|(it, _)| share_of(it) == share).cloned());
                scope.spawn(move || exchange_on(endpoint, &calls, limits, note))
            };
            let threads = Vec::from_iter(self.more_endpoints.iter_mut().enumerate().map(spawn));
            let shares = threads.into_iter().map(|it| it.join().expect("a call does not panic").into_iter());
            let mut shares = Vec::from_iter(shares);
            calls.iter().filter_map(|(process, _)| shares[share_of(process)].next()).collect()
        })
    }

    /// `is_enough` is shown each answer. Once it says so, the hosts that have not answered count as unreachable.
    pub(super) fn exchange_until(
        &mut self,
        calls: &[(ProcessId, Bytes)],
        mut is_enough: impl FnMut(ProcessId, &Answer) -> bool,
    ) -> Vec<Answer> {
        let limits = self.limits();
        exchange_on(&mut self.endpoint, calls, &limits, |host, answer| {
            self.memory.note_answer(host, answer);
            is_enough(host, answer)
        })
    }

    /// The first `count` of `hosts` whose replies are wanted. The others are not waited for.
    pub(super) fn first_to_reply(
        &mut self,
        hosts: &[ProcessId],
        call: &Call,
        count: usize,
        is_wanted: fn(&Reply) -> bool,
    ) -> Vec<ProcessId> {
        let (call, mut found) = (wire::encode(call), Vec::new());
        self.exchange_until(&Vec::from_iter(hosts.iter().map(|&it| (it, call.clone()))), |host, answer| {
            found.extend(answer.as_ref().is_ok_and(is_wanted).then_some(host));
            found.len() >= count
        });
        found
    }

    pub(super) fn is_connected(&self, process: ProcessId) -> bool {
        is_connected(&self.endpoint, process)
    }

    fn limits(&self) -> Limits {
        let lately_silent = (!self.asks_everybody()).then(|| self.memory.lately_silent());
        Limits { timeout: self.timeout, deadline: self.deadline(), lately_silent, was_any_slow: false.into() }
    }
}

fn exchange_on(
    endpoint: &mut Endpoint,
    calls: &[(ProcessId, Bytes)],
    limits: &Limits,
    mut is_enough: impl FnMut(ProcessId, &Answer) -> bool,
) -> Vec<Answer> {
    let hosts = calls.iter().map(|(host, _)| *host);
    let mut answers: Vec<Answer> = hosts.clone().map(|host| Err(OperatorError::Unreachable(host))).collect();
    let mut waiting = Vec::from_iter(hosts.enumerate());
    let mut outstanding = BTreeMap::<ProcessId, Outstanding>::new();
    let (mut events, mut has_enough) = (Vec::new(), false);
    let send = |endpoint: &mut Endpoint, at: usize| {
        endpoint.send(endpoint.peer_for(calls[at].0), LANE, calls[at].1.clone())
    };
    let deadline_of = |endpoint: &Endpoint, host: ProcessId, call: &Outstanding| {
        let dialling_time = limits.dialling_time(host).filter(|_| !endpoint.has_heard(host));
        dialling_time.map_or(call.deadline, |time| call.deadline.min(call.sent + time))
    };

    // Whatever happened since the last call must not be taken for an answer to this one.
    endpoint.receive(&mut events);
    endpoint.flush();
    endpoint.receive(&mut events);
    events.clear();

    loop {
        let now = Instant::now();
        let (connected, dialled): (Vec<_>, Vec<_>) =
            outstanding.iter().partition(|(host, _)| is_connected(endpoint, **host));
        let mut dialling = dialled.iter().filter(|(_, call)| now < call.sent + DIALLING_FOR).count();
        let mut busy = connected.len() + dialling;
        waiting.retain(|&(at, host)| {
            if dialling >= MAX_DIALLING || busy >= MAX_OUTSTANDING || outstanding.contains_key(&host) {
                return true;
            }
            let (may_repeat, deadline) = (is_connected(endpoint, host), now + limits.timeout);
            let deadline = limits.deadline.map_or(deadline, |latest| latest.min(deadline));
            match send(endpoint, at) {
                Ok(()) => {
                    (dialling, busy) = (dialling + usize::from(!may_repeat), busy + 1);
                    outstanding.insert(host, Outstanding { at, sent: now, deadline, may_repeat });
                }
                Err(cause) => answers[at] = Err(OperatorError::Unsendable { host, cause }),
            }
            false
        });
        endpoint.flush();
        let deadlines = outstanding.iter().map(|(&host, call)| deadline_of(endpoint, host, call));
        let Some(deadline) = deadlines.min() else { return answers };
        endpoint.wait(Some(deadline.min(now + DIALLING_FOR)));
        endpoint.receive(&mut events);
        if now.elapsed() > STALLED_AFTER {
            outstanding.values_mut().for_each(|call| (call.sent, call.may_repeat) = (Instant::now(), true));
        }
        let mut silent = BTreeSet::new();
        for event in events.drain(..) {
            let Some((host, answer)) = answer_in(event, endpoint) else { continue };
            let Some(mut pending) = outstanding.remove(&host) else { continue };
            if matches!(answer, Err(OperatorError::Rejected { .. })) {
                // The call is still queued. A later connection would carry it, and its reply would pass for the next.
                endpoint.disconnect(endpoint.peer_for(host));
            }
            let lost = matches!(answer, Err(OperatorError::Unreachable(_)));
            if lost && std::mem::take(&mut pending.may_repeat) && send(endpoint, pending.at).is_ok() {
                outstanding.insert(host, Outstanding { sent: Instant::now(), ..pending });
            } else {
                silent.extend(lost.then_some(host));
                limits.was_any_slow.fetch_or(!lost && pending.sent.elapsed() > BRIEF_DIAL, Relaxed);
                has_enough |= is_enough(host, &answer);
                answers[pending.at] = answer;
            }
        }
        let now = Instant::now();
        let is_over = |&host: &_, call: &mut _| has_enough || deadline_of(endpoint, host, call) <= now;
        for (host, call) in Vec::from_iter(outstanding.extract_if(.., is_over)) {
            if call.sent + FULL_DIAL <= now {
                is_enough(host, &answers[call.at]);
            }
            // Otherwise a late reply would be mistaken for the reply to the next call.
            endpoint.disconnect(endpoint.peer_for(host));
            silent.insert(host);
        }
        // One host may have dozens of calls, and is waited for only once.
        waiting.retain(|(_, host)| !has_enough && !silent.contains(host));
    }
}

fn is_connected(endpoint: &Endpoint, process: ProcessId) -> bool {
    endpoint.is_connected(endpoint.peer_for(process))
}

fn answer_in(event: Event, endpoint: &Endpoint) -> Option<(ProcessId, Answer)> {
    match event {
        Event::Message { from, bytes, .. } => {
            endpoint.process_of(from).map(|host| match wire::decode(&bytes) {
                Ok(Reply::OutOfTouch) => (host, Err(OperatorError::OutOfTouch(host))),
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
