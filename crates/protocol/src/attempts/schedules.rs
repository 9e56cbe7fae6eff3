//! Seeded schedules of three hosts, a gateway and a service that keeps its answers by key. Requests and answers are
//! delayed, lost and broken, the gateway repeats requests and gives up on them, and the source moves and is killed.
//!
//! The app must get each effect's real answer, and only once the service has finished that effect.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Effect;

const TICK_MS: u64 = 50;
const EFFECTS: u64 = 6;
const PATIENCE_MS: u64 = 5_000;
const FAULTS_END_MS: u64 = 600_000;
const DEADLINE_MS: u64 = 3_600_000;

#[derive(Clone, Copy)]
struct Sent {
    id: RequestId,
    host: usize,
    term: Term,
    effect: Seq,
}

enum Step {
    Arrives(Sent),
    Ends(Sent, ServiceAnswer),
    PatienceEnds(Sent),
    Reported { from: usize, to: usize, state: Box<CallState> },
    Asked { by: usize, of: usize, effect: Seq },
}

#[derive(Default)]
struct Host {
    attempts: Attempts,
    current: Option<Sent>,
}

struct World {
    seed: u64,
    random: SmallRng,
    ms: u64,
    steps: BTreeMap<u64, Vec<Step>>,
    hosts: [Host; 3],
    source: usize,
    term: Term,
    requests: u64,
    answered: Seq,
    /// When the service finishes each effect that it has begun, and with which status.
    work: BTreeMap<Seq, (u64, u16)>,
    /// How the service answers a running key. Each seed has one kind of service.
    says_running: bool,
    retry_after: Option<Duration>,
    /// The share of requests that meet a fault.
    faults: f64,
    /// The share of conflicts whose body breaks off before its words.
    broken_conflicts: f64,
    /// Otherwise no host can fetch another's answer.
    fetches: bool,
    /// The gateway repeats requests whatever the service says to a running key. Otherwise hosts are told if it does not.
    always_repeats: bool,
}

fn told(
    number: Seq,
    status: u16,
    says_running: bool,
    is_direct: bool,
    retry_after: Option<Duration>,
) -> ServiceAnswer {
    let answer = ServiceAnswer::Effect { number, status, body: Bytes::new() };
    match status {
        409 => {
            ServiceAnswer::Conflict { answer: answer.into(), status, says_running, is_direct, retry_after }
        }
        _ => answer,
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            seed,
            random: SmallRng::seed_from_u64(seed),
            ms: 0,
            steps: BTreeMap::new(),
            hosts: Default::default(),
            source: 0,
            term: Term(1),
            requests: 0,
            answered: Seq(0),
            work: BTreeMap::new(),
            says_running: seed % 3 < 2,
            retry_after: (seed % 3 == 1).then_some(Duration::from_secs(1)),
            faults: [0.0, 0.05, 0.3, 0.6][seed as usize % 4],
            broken_conflicts: 0.0,
            fetches: false,
            always_repeats: false,
        };
        world.hosts[0].attempts.begin_term(Time::ZERO, Term(1), || Seq(0));
        world
    }

    fn now(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.ms)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(..choices.len())]
    }

    fn delay(&mut self) -> u64 {
        let longest = self.pick(&[50, 50, 50, 500, 500, 3_000, 12_000]);
        self.random.random_range(0..longest)
    }

    fn plan(&mut self, ms: u64, step: Step) {
        self.steps.entry(ms / TICK_MS + 1).or_default().push(step);
    }

    fn call(&mut self) {
        let (now, number) = (self.now(), self.answered.next());
        self.requests += 1;
        let sent = Sent { id: RequestId(self.requests), host: self.source, term: self.term, effect: number };
        let call =
            Call::Effect { number, suffix: None, effect: Effect { path: "/".into(), body: Bytes::new() } };
        self.hosts[self.source].attempts.on_call(now, self.term, &call);
        self.hosts[self.source].current = Some(sent);
        let arrival = self.ms + self.delay();
        self.plan(arrival, Step::Arrives(sent));
        self.plan(self.ms + PATIENCE_MS, Step::PatienceEnds(sent));
    }

    /// Returns when the service answers, and how.
    fn serve(&mut self, effect: Seq) -> (u64, ServiceAnswer) {
        if self.work.get(&effect).is_some_and(|&(done, _)| done > self.ms) {
            return (self.ms, told(effect, 409, self.says_running, !self.always_repeats, self.retry_after));
        }
        let takes = self.pick(&[0, 2_000, 5_000, 7_000, 40_000, 200_000]) + self.delay();
        let new = (self.ms + takes, self.pick(&[201, 201, 202, 303, 409, 422]));
        let (done, status) = *self.work.entry(effect).or_insert(new);
        (done.max(self.ms), told(effect, status, false, !self.always_repeats, None))
    }

    fn pass_gateway(&mut self, effect: Seq) -> (u64, ServiceAnswer) {
        if self.ms > FAULTS_END_MS || !self.random.random_bool(self.faults) {
            return self.serve(effect);
        }
        let postponed = |status| ServiceAnswer::Postponed { status, retry_after: None };
        match self.random.random_range(0..8) {
            0 => return (self.ms, ServiceAnswer::Unhandled),
            1 => return (self.ms, postponed(429)),
            _ => {}
        }
        let (done, answer) = self.serve(effect);
        match (self.random.random_range(0..5), answer) {
            (0, _) if self.says_running || self.always_repeats => self.serve(effect),
            (1, _) => (self.ms, postponed(self.pick(&[502, 503, 504]))),
            (2, ServiceAnswer::Effect { number, status, body }) => {
                (self.ms, ServiceAnswer::Broken(ServiceAnswer::Cut { number, status, body }.into()))
            }
            _ => (self.pick(&[self.ms, done]), ServiceAnswer::Failed),
        }
    }

    fn break_conflict(&mut self, whole: ServiceAnswer, number: Seq) -> ServiceAnswer {
        match whole {
            ServiceAnswer::Conflict { status, is_direct, retry_after, .. }
                if self.broken_conflicts > 0.0 && self.random.random_bool(self.broken_conflicts) =>
            {
                let answer = ServiceAnswer::Cut { number, status, body: Bytes::new() }.into();
                ServiceAnswer::Broken(
                    ServiceAnswer::Conflict { answer, status, says_running: false, is_direct, retry_after }
                        .into(),
                )
            }
            _ => whole,
        }
    }

    /// Reports a request's end as the host's `Requests` does.
    fn end(&mut self, sent: Sent, answer: ServiceAnswer) {
        match self.hosts[sent.host].current.take_if(|it| (it.term, it.effect) == (sent.term, sent.effect)) {
            Some(current) if current.id == sent.id => self.tell(sent, answer),
            current => {
                current.into_iter().for_each(|it| self.tell(it, ServiceAnswer::Awaited(it.id)));
                self.tell(sent, ServiceAnswer::Late(sent.id, answer.into()));
            }
        }
    }

    fn tell(&mut self, sent: Sent, answer: ServiceAnswer) {
        let now = self.now();
        let told = self.hosts[sent.host].attempts.on_answer(now, sent.term, answer);
        if let Some(ServiceAnswer::Effect { number, status, .. } | ServiceAnswer::Cut { number, status, .. }) =
            told
            && sent.term == self.term
        {
            self.give_to_app(number, status);
        }
    }

    fn give_to_app(&mut self, number: Seq, status: u16) {
        let (seed, (done, real)) = (self.seed, self.work[&number]);
        assert_eq!((number, status), (self.answered.next(), real), "seed {seed}: a false answer");
        assert!(done <= self.ms, "seed {seed}: the next effect may overtake {number}");
        self.answered = number;
    }

    fn fetch(&mut self) {
        let (now, by, mut questions) = (self.now(), self.source, Vec::new());
        let Host { attempts, current } = &mut self.hosts[by];
        attempts.kept.fetch(now, self.answered, |host, effect| questions.push((host.0 as usize, effect)));
        let is_calling = current.is_some_and(|it| it.term == self.term);
        if !is_calling && let Some(answer) = attempts.take_kept(self.answered.next(), || None) {
            self.give_to_app(self.answered.next(), answer.status);
        }
        for (of, effect) in questions {
            let arrival = self.ms + self.delay();
            self.plan(arrival, Step::Asked { by, of, effect });
        }
    }

    fn change_source(&mut self, is_killed: bool) {
        let (now, from, to) = (self.now(), self.source, (self.source + self.pick(&[1, 2])) % 3);
        if is_killed {
            self.hosts[from] = Host::default();
        } else {
            let state = self.hosts[from].attempts.state(now, HostId(from as _)).unwrap();
            self.hosts[to].attempts.on_fence(now, HostId(to as _), self.term, &state);
        }
        (self.source, self.term) = (to, self.term.next());
        self.hosts[to].attempts.begin_term(now, self.term, || self.answered.next());
    }

    fn tick(&mut self, moves: f64) {
        self.ms += TICK_MS;
        let (now, source) = (self.now(), self.source);
        for step in self.steps.remove(&(self.ms / TICK_MS)).unwrap_or_default() {
            match step {
                Step::Arrives(sent) => {
                    let (leaves, answer) = self.pass_gateway(sent.effect);
                    let answer = self.break_conflict(answer, sent.effect);
                    let arrival = leaves + self.delay();
                    self.plan(arrival, Step::Ends(sent, answer));
                }
                Step::Ends(sent, answer) => self.end(sent, answer),
                Step::PatienceEnds(sent) => {
                    if self.hosts[sent.host].current.take_if(|it| it.id == sent.id).is_some() {
                        self.tell(sent, ServiceAnswer::Awaited(sent.id));
                    }
                }
                Step::Reported { from, to, state } if to == source => {
                    self.hosts[to].attempts.on_report(now, HostId(from as _), &state)
                }
                Step::Reported { .. } => {}
                Step::Asked { by, of, effect } => {
                    let answer = self.hosts[of].attempts.kept.first_from(effect).cloned();
                    self.hosts[by].attempts.kept.on_reply(HostId(of as _), effect, answer);
                }
            }
        }
        let from = self.random.random_range(..12usize);
        if from != source
            && let Some(state) = self.hosts.get(from).and_then(|it| it.attempts.state(now, HostId(from as _)))
        {
            let arrival = self.ms + self.random.random_range(0..300);
            self.plan(arrival, Step::Reported { from, to: source, state });
        }
        if self.random.random_bool(moves) {
            let is_killed = self.ms < FAULTS_END_MS && self.random.random_bool(self.faults);
            self.change_source(is_killed);
        }
        if self.fetches {
            self.fetch();
        }
        let (attempts, next) = (&self.hosts[self.source].attempts, self.answered.next());
        if now >= if self.fetches { attempts.due_at(next) } else { attempts.next_at(next) } {
            self.call();
        }
    }
}

#[test]
fn the_app_gets_each_real_answer_in_order() {
    run_schedules(0.0, false, false);
}

#[test]
fn the_app_gets_each_real_answer_although_conflicts_break_off() {
    run_schedules(0.5, false, false);
}

#[test]
fn the_app_gets_each_real_answer_when_sources_fetch_them_from_each_other() {
    run_schedules(0.2, true, false);
}

/// O924.
#[test]
fn the_app_gets_each_real_answer_behind_a_gateway_that_repeats_before_a_bare_409() {
    run_schedules(0.0, true, true);
}

fn run_schedules(broken_conflicts: f64, fetches: bool, always_repeats: bool) {
    for seed in 0..3_000 {
        let mut world = World { broken_conflicts, fetches, always_repeats, ..World::new(seed) };
        let moves = world.pick(&[0.0, 0.001, 0.005, 0.02]);
        while world.answered < Seq(EFFECTS) {
            world.tick(if world.ms < FAULTS_END_MS { moves } else { 0.0 });
            assert!(
                world.ms < DEADLINE_MS,
                "seed {seed}: effect {} is never answered",
                world.answered.next()
            );
        }
    }
}
