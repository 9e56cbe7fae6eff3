//! Some of the processes, stations and clients, with an agenda of their own. Shards run side by side.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use statite_simhost::Agenda;
use statite_sky::{ProcessId, SiteId};

use crate::environment::{Environment, Shared};
use crate::event::Event;
use crate::host::Process;
use crate::schedule::{Effect, Letter, Schedule};
use crate::setup::Setup;
use crate::station::Ground;

/// With fewer sessions, a round has too little work to be worth waking threads for.
const SESSIONS_TO_SPLIT: usize = 100;
const SHARDS: usize = 48;

impl Setup {
    /// It does not depend on the machine, so neither does the result.
    pub(crate) fn shard_count(&self) -> usize {
        if self.sessions.len() < SESSIONS_TO_SPLIT { 1 } else { SHARDS }
    }

    pub(crate) fn shard_of_process(&self, id: ProcessId) -> usize {
        (id.host.0 as usize * usize::from(self.scenario.hosts.cells) + usize::from(id.cell.0))
            % self.shard_count()
    }

    /// A client is in the shard of its station.
    pub(crate) fn shard_of_client(&self, session: usize) -> usize {
        self.shard_of_station(self.sessions[session].site, self.station_of_client(session).number as usize)
    }

    fn shard_of_station(&self, site: SiteId, number: usize) -> usize {
        (2 * site.0 as usize + number) % self.shard_count()
    }
}

impl Shared<'_> {
    pub fn address(&self, event: Event) -> Letter {
        Letter { shard: self.shard_of(&event), event: Box::new(event) }
    }

    fn shard_of(&self, event: &Event) -> usize {
        match *event {
            Event::Delayed(ref event) => self.shard_of(event),
            Event::Host { to, .. } => self.setup.shard_of_process(to),
            Event::Reply { session, .. } | Event::Offer(session) | Event::WakeClient(session) => {
                self.setup.shard_of_client(session)
            }
            Event::ToStation { to, .. } | Event::SyncStation(to) => {
                self.site_of(to).map_or(0, |site| self.setup.shard_of_station(site, to.number as usize))
            }
            Event::World(_) => 0,
        }
    }
}

/// A process is started when it is first needed.
#[derive(Default)]
pub(crate) struct Processes(pub FxHashMap<ProcessId, Box<Process>>);

impl Processes {
    /// `None` if the host is down.
    pub fn started(&mut self, id: ProcessId, env: &mut Environment) -> Option<&mut Process> {
        let is_up = !env.is_down[id.host.0 as usize];
        is_up.then(|| &mut **self.0.entry(id).or_insert_with(|| Box::new(Process::new(id, env))))
    }
}

/// Aligned, so that two threads never write one cache line.
#[repr(align(128))]
pub(crate) struct Shard {
    number: usize,
    agenda: Agenda<Box<Event>>,
    /// From other shards. They are put on the agenda by the shard's own thread.
    inbox: Vec<(Duration, Box<Event>)>,
    /// When its next event is due.
    pub next: Duration,
    pub effects: Vec<(Duration, Effect)>,
    random: fastrand::Rng,
    pub processes: Processes,
    pub ground: Ground,
}

impl Shard {
    pub fn new(number: usize, seed: u64) -> Self {
        Self {
            number,
            agenda: Agenda::new(),
            inbox: Vec::new(),
            next: Duration::MAX,
            effects: Vec::new(),
            random: fastrand::Rng::with_seed(seed ^ ((number as u64) << 48)),
            processes: Processes::default(),
            ground: Ground { terminals: BTreeMap::new(), stations: BTreeMap::new() },
        }
    }

    pub fn receive(&mut self, at: Duration, event: Box<Event>) {
        self.inbox.push((at, event));
        self.next = self.next.min(at);
    }

    /// Acts at `now`, which is no earlier than any event that it has handled.
    pub fn act<T>(
        &mut self,
        shared: &Shared,
        now: Duration,
        act: impl FnOnce(&mut Processes, &mut Ground, &mut Environment) -> T,
    ) -> T {
        self.inbox.drain(..).for_each(|(at, event)| self.agenda.at(at, event));
        let agenda =
            Schedule { now, shard: self.number, shared, own: &mut self.agenda, effects: &mut self.effects };
        let result = act(
            &mut self.processes,
            &mut self.ground,
            &mut Environment { shared, agenda, random: &mut self.random },
        );
        self.next = self.agenda.next_due().unwrap_or(Duration::MAX);
        result
    }

    /// Handles the next event, and then others for as long as `goes_on`. Returns the time of the last.
    pub fn run(&mut self, shared: &Shared, goes_on: impl Fn(&Schedule) -> bool) -> Duration {
        self.act(shared, self.next, |processes, ground, env| {
            while let Some(event) = env.agenda.own.advance() {
                env.agenda.now = env.agenda.own.now();
                handle(processes, ground, env, *event);
                if !goes_on(&env.agenda) {
                    break;
                }
            }
            env.now()
        })
    }
}

/// Handles every event that is due before `end`. Each thread begins with the same shards in every round, since those are
/// in its core's cache, and then helps with the rest.
pub(crate) fn run_side_by_side(shards: &mut [Shard], shared: &Shared, end: Duration) {
    let waiting: Vec<_> = shards.iter_mut().map(|it| Mutex::new((it.next < end).then_some(it))).collect();
    let threads = rayon::current_num_threads();
    (0..threads).into_par_iter().with_max_len(1).for_each(|_| {
        let own = waiting.iter().skip(rayon::current_thread_index().unwrap_or(0)).step_by(threads);
        for shard in own.chain(waiting.iter().rev()).filter_map(|it| it.try_lock().ok()?.take()) {
            shard.run(shared, |schedule| schedule.own.next_due().is_some_and(|due| due < end));
        }
    });
}

fn handle(processes: &mut Processes, ground: &mut Ground, env: &mut Environment, event: Event) {
    let Some(event) = env.let_pass(event) else { return };
    match event {
        Event::Host { to, life, event } => {
            let process = match life {
                Some(life) => processes.0.get_mut(&to).map(|it| &mut **it).filter(|it| it.life == life),
                None => processes.started(to, env),
            };
            if let Some(process) = process {
                process.handle(env, event);
            }
        }
        Event::Reply { session, from, message } => ground.pass(env, session, from, message),
        Event::ToStation { to, from, message } => ground.tell_station(env, to, from, *message),
        Event::SyncStation(station) => ground.sync_station(env, station),
        Event::Offer(session) => ground.terminal(session).offer(env),
        Event::WakeClient(session) => ground.terminal(session).wake(env),
        Event::Delayed(event) => handle(processes, ground, env, *event),
        Event::World(event) => env.agenda.defer(move |world, at| world.handle(at, event)),
    }
}
