//! Measures this host's speed with a short benchmark, which is timed and slowed down exactly as copies are.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use statite_membrane::{Engine, Trial};
use statite_protocol::{Cores, Input, Speed};
use statite_sys::Worker;

use super::speed::{Governor, Stopwatch};
use crate::dependencies::Dependencies;
use crate::environment::Environment;
use crate::machine::CoreCounter;

const EMPTY_TURNS: u32 = 16;
const LONG_TURNS: u32 = 4;
/// The trial ends early if a long turn takes more than this.
const LONGEST_TRIAL_TURN: Duration = Duration::from_millis(5);
/// An instance keeps a timer thread running, so an idle host drops it after this long.
const KEEP_INSTANCE: Duration = Duration::from_secs(10);

pub(super) struct Trials {
    dependencies: Arc<Dependencies>,
    worker: Worker,
    counter: Arc<Mutex<CoreCounter>>,
    /// Each trial keeps it alive for [`KEEP_INSTANCE`].
    instance: Arc<Mutex<Weak<Mutex<Trial>>>>,
}

impl Trials {
    pub fn new(dependencies: Arc<Dependencies>) -> Self {
        let counter = Arc::new(CoreCounter::new().into());
        Self { dependencies, worker: Worker::new("trials"), counter, instance: Arc::default() }
    }

    /// The driver waits for each answer before it asks again.
    pub fn start(&mut self) {
        let (dependencies, counter, kept) =
            (self.dependencies.clone(), self.counter.clone(), self.instance.clone());
        self.worker.run(move || {
            let mut kept = kept.lock();
            let trial = kept.upgrade().unwrap_or_else(|| Arc::new(new_trial(dependencies.engine).into()));
            *kept = Arc::downgrade(&trial);
            let cores = count_cores(&*dependencies.environment, &mut counter.lock());
            dependencies.mailbox.input(Input::Trial(measure(&dependencies, &mut trial.lock()), cores));
            statite_sys::spawn_after(KEEP_INSTANCE, "trials", move || drop(trial));
        });
    }
}

fn new_trial(engine: Engine) -> Trial {
    loop {
        match Trial::new(engine) {
            Ok(trial) => return trial,
            Err(error) => tracing::error!(%error, "cannot measure this host's speed; is it out of memory?"),
        }
        std::thread::sleep(KEEP_INSTANCE);
    }
}

fn count_cores(environment: &dyn Environment, counter: &mut CoreCounter) -> Cores {
    let cores = counter.count();
    // A copy that is slowed by sleeping takes no core meanwhile.
    let least = environment.least_turn_time().max(environment.least_time(Trial::REFERENCE_TIME));
    let sleeps = environment.speed() < 1.0 || !least.is_zero();
    match environment.cores() {
        Some(total) => Cores { total: total as f32, ..cores },
        None if sleeps => Cores { total: f32::INFINITY, ..cores },
        None => cores,
    }
}

fn measure(Dependencies { environment, engine, .. }: &Dependencies, trial: &mut Trial) -> Speed {
    let mut governor = Governor::default();
    // The first turn after a sleep finds the caches cold.
    trial.empty_turn();
    let work = Stopwatch::start();
    (0..EMPTY_TURNS).for_each(|_| trial.empty_turn());
    let empty = governor.stretch(work, environment.speed(), environment.least_turn_time() * EMPTY_TURNS);

    // The shortest run is the one least disturbed by interrupts. `empty` already includes any minimum time per turn.
    let (mut long, least) = (Duration::MAX, environment.least_time(Trial::REFERENCE_TIME));
    for _ in 0..LONG_TURNS {
        let work = Stopwatch::start();
        trial.long_turn();
        statite_sys::give_way();
        long = long.min(governor.stretch(work, environment.speed(), least));
        if long > LONGEST_TRIAL_TURN {
            break;
        }
    }
    let engine = match engine {
        Engine::Cranelift => statite_sky::Engine::Cranelift,
        Engine::Winch => statite_sky::Engine::Winch,
        Engine::Pulley => statite_sky::Engine::Pulley,
    };
    Speed { engine, slowness: long.div_duration_f32(Trial::REFERENCE_TIME), empty_turn: empty / EMPTY_TURNS }
}
