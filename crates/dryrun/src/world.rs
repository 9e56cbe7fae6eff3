//! The event loop. It goes in rounds: the shards handle their events side by side, and then one thread carries out what
//! they did to the links and to each other, in order of time.
//!
//! A round is as long as the shortest light time, so nothing that is sent over a link in it can arrive in it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use statite_check::Distribution;
use statite_protocol::wire::Request;
use statite_sky::ProcessId;

use crate::client::Terminal;
use crate::containment::Containment;
use crate::environment::{Environment, Shared};
use crate::event::{Event, WorldEvent};
use crate::host::Process;
use crate::load::Load;
use crate::recorder::{Recorder, Trace};
use crate::report::Report;
use crate::schedule::{Effect, Letter};
use crate::setup::{Change, Error, Setup};
use crate::shard::{Shard, run_side_by_side};

/// How often the hosts in range of each site are looked up.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How often recordings that no log refers to are freed.
const FORGET_EVERY: Duration = Duration::from_secs(5);
/// After the last input, a refused session has this long to reopen.
const REOPEN_WITHIN: Duration = Duration::from_secs(60);
/// What takes no light time, such as a fault or a word between cells, is at most this late.
const LONGEST_ROUND: Duration = Duration::from_millis(2);

pub(crate) struct World<'a> {
    pub setup: &'a Setup,
    /// The end of the last round.
    pub now: Duration,
    pub shared: Shared<'a>,
    pub shards: Vec<Shard>,
    pub recorder: Recorder<'a>,
    /// The shortest light time between any site and a host.
    least_ground_delay: Duration,
    /// What is still to be carried out of this round, latest first.
    effects: Vec<(Duration, Effect)>,
}

impl<'a> World<'a> {
    pub fn new(setup: &'a Setup, trace: Option<Trace<'a>>) -> Self {
        Self {
            setup,
            now: Duration::ZERO,
            shared: Shared::new(setup),
            shards: (0..setup.shard_count()).map(|number| Shard::new(number, setup.scenario.seed)).collect(),
            recorder: Recorder::new(setup, trace),
            least_ground_delay: LONGEST_ROUND,
            effects: Vec::new(),
        }
    }

    pub fn run(mut self) -> Result<Report, Error> {
        let (setup, sessions) = (self.setup, 0..self.setup.sessions.len());
        self.handle(self.now, WorldEvent::Look);
        self.create_sessions()?;
        self.carry_out_effects();
        setup.changes.iter().for_each(|&(at, change)| self.plan(at, WorldEvent::Change(change)));
        self.plan(FORGET_EVERY, WorldEvent::Forget);
        while self.now < setup.end() {
            self.round();
        }
        let (links, [live_bytes, bulk_bytes]) = (self.shared.network.carried(), self.shared.network.sent);
        let expect = &setup.scenario.expect;
        let awaits_all = expect.limits_latency();
        while self.now < setup.end() + REOPEN_WITHIN
            && sessions
                .clone()
                .any(|it| self.terminal(it).is_refused() || (awaits_all && !self.terminal(it).is_served()))
        {
            self.round();
        }
        let mut latencies = Distribution::default();
        sessions.clone().for_each(|it| latencies.merge(&self.terminal(it).latencies));
        let unserved = sessions.clone().map(|it| self.terminal(it).unserved()).sum();
        let latency_ms = latencies.spread_ms();
        sessions.for_each(|session| self.note_ending(session));
        let sessions = self.recorder.into_reports();
        Ok(Report {
            load: Load::of(setup),
            containment: Containment::of(setup, &sessions),
            latency_ms,
            missed_latencies: expect.missed_latencies(&latency_ms, unserved),
            sessions,
            links,
            live_bytes,
            bulk_bytes,
        })
    }

    fn round(&mut self) {
        let shared = &self.shared;
        if let [only] = &mut self.shards[..] {
            // No other thread waits for it, so nothing needs to be late.
            self.now = only.run(shared, |schedule| schedule.effects.is_empty());
        } else {
            let start = self.shards.iter().map(|shard| shard.next).fold(Duration::MAX, Duration::min);
            let length = self.least_ground_delay.min(shared.network.least_delay);
            // Agendas count in microseconds.
            let end = Duration::from_micros(((start + length).as_micros().max(start.as_micros() + 2)) as u64);
            run_side_by_side(&mut self.shards, shared, end);
            self.now = end;
        }
        self.carry_out_effects();
    }

    fn carry_out_effects(&mut self) {
        loop {
            self.shards.iter_mut().for_each(|shard| self.effects.extend(shard.effects.drain(..).rev()));
            if self.effects.is_empty() {
                return;
            }
            self.effects.sort_by_key(|&(at, _)| Reverse(at));
            while let Some((at, effect)) = self.effects.pop() {
                match effect {
                    Effect::Post { at, letter } => self.post(at, letter),
                    Effect::Send { stream, bytes, spread, letter } => {
                        self.shared.network.send(at, stream, bytes, spread, letter)
                    }
                    Effect::Other(act) => act(self, at),
                }
                self.collect_from_network();
            }
        }
    }

    fn collect_from_network(&mut self) {
        for (at, Letter { shard, event }) in self.shared.network.arrivals.drain(..) {
            self.shards[shard].receive(at.max(self.now), event);
        }
        match self.shared.network.next_retry.take() {
            Some((at, stream)) if at < self.now => {
                let retry = Effect::Other(Box::new(move |world, at| world.shared.network.retry(at, stream)));
                self.effects.insert(self.effects.partition_point(|&(other, _)| other > at), (at, retry));
            }
            Some((at, stream)) => self.plan(at, WorldEvent::Retry(stream)),
            None => {}
        }
    }

    fn post(&mut self, at: Duration, Letter { shard, event }: Letter) {
        self.shards[shard].receive(at.max(self.now), event);
    }

    pub fn plan(&mut self, at: Duration, event: WorldEvent) {
        self.post(at, self.shared.address(Event::World(event)));
    }

    pub fn handle(&mut self, due: Duration, event: WorldEvent) {
        match event {
            WorldEvent::Open(session) => self.open(session),
            WorldEvent::Close(session) => self.close(session),
            WorldEvent::Retry(stream) => self.shared.network.retry(due, stream),
            WorldEvent::Change(change) => self.change(change),
            WorldEvent::Look => {
                self.look();
                self.plan(due + LOOK_EVERY, event);
            }
            WorldEvent::Forget => {
                self.forget_recordings();
                self.plan(due + FORGET_EVERY, event);
            }
        }
    }

    pub fn terminal(&self, session: usize) -> &Terminal {
        &self.shards[self.setup.shard_of_client(session)].ground.terminals[&session]
    }

    pub fn process(&self, id: ProcessId) -> Option<&Process> {
        self.shards[self.setup.shard_of_process(id)].processes.0.get(&id).map(|it| &**it)
    }

    /// `None` if the host is down.
    pub fn with_process<T>(
        &mut self,
        id: ProcessId,
        act: impl FnOnce(&mut Process, &mut Environment) -> T,
    ) -> Option<T> {
        let shard = &mut self.shards[self.setup.shard_of_process(id)];
        shard.act(&self.shared, self.now, |processes, _, env| Some(act(processes.started(id, env)?, env)))
    }

    fn look(&mut self) {
        let (sky, now) = (&self.setup.sky, self.now);
        let windows: Vec<_> = sky.sites().map(|site| sky.in_range(site, now)).collect();
        let overhead = sky.sites().zip(&windows).map(|(site, windows)| {
            windows.iter().filter_map(|it| Some((it.host, sky.ground_delay(it.host, site, now)?))).collect()
        });
        self.shared.overhead = overhead.collect();
        self.least_ground_delay =
            self.shared.overhead.iter().flatten().map(|&(_, delay)| delay).fold(LONGEST_ROUND, Duration::min);
        let terminals = self.shards.iter_mut().flat_map(|shard| shard.ground.terminals.values_mut());
        terminals.for_each(|terminal| terminal.look(&self.shared));
        self.recorder.look(now, &windows);
    }

    fn forget_recordings(&self) {
        let mut oldest = BTreeMap::new();
        let processes = self.shards.iter().flat_map(|shard| shard.processes.0.values());
        for (session, start) in processes.flat_map(|process| process.log_starts()) {
            oldest.entry(session).and_modify(|oldest| *oldest = start.min(*oldest)).or_insert(start);
        }
        for (session, start) in oldest {
            self.shared.recordings[self.shared.numbers[&session]].forget_before(start);
        }
    }

    fn change(&mut self, change: Change) {
        let (setup, now) = (self.setup, self.now);
        let cells = setup.scenario.hosts.cells;
        self.recorder.on_change(now, change);
        match change {
            Change::Kill(host) => {
                self.shared.is_down[host.0 as usize] = true;
                host.processes(cells)
                    .for_each(|id| _ = self.shards[setup.shard_of_process(id)].processes.0.remove(&id));
            }
            Change::Restart(host) => self.shared.is_down[host.0 as usize] = false,
            // Each job asks the setup for its host's speed.
            Change::Speed(..) => {}
            Change::Limp(number) => self.aim(number),
            Change::Drain(host, drains) => {
                for id in host.processes(cells) {
                    self.with_process(id, |process, env| process.operate(env, Request::Drain(drains)));
                }
            }
            Change::DrainPlane(session, lasts) => {
                let plane = self.recorder.source(session).and_then(|source| setup.sky.plane(source));
                for host in setup.sky.hosts().filter(|&host| setup.sky.plane(host) == plane) {
                    self.change(Change::Drain(host, true));
                    let heal = |lasts| self.plan(now + lasts, WorldEvent::Change(Change::Drain(host, false)));
                    lasts.into_iter().for_each(heal);
                }
            }
        }
    }
}
