//! Measures this host's speed, with the clock and the governor that its copies have.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use statite_membrane::{Engine, Trial};
use statite_protocol::{Input, Speed};

use super::Supplies;
use super::speed::{Governor, Stopwatch};
use crate::threads::Spawner;

const EMPTY_TURNS: u32 = 16;
const LONG_TURNS: u32 = 4;
/// A host this slow is not made to run any more of a trial.
const ENOUGH: Duration = Duration::from_millis(5);
/// An instance keeps a thread ticking, so an idle host lets it go.
const KEEP_INSTANCE: Duration = Duration::from_secs(10);

pub(super) struct Trials {
    supplies: Arc<Supplies>,
    spawner: Spawner,
    /// The thread starts with the first request.
    requests: Option<Sender<()>>,
}

impl Trials {
    pub fn new(supplies: Arc<Supplies>, spawner: &Spawner) -> Self {
        Self { supplies, spawner: spawner.clone(), requests: None }
    }

    /// The driver waits for each answer before it asks again.
    pub fn start(&mut self) {
        let requests = self.requests.get_or_insert_with(|| {
            let ((requests, asked), supplies) = (crossbeam_channel::unbounded(), self.supplies.clone());
            self.spawner.spawn("trials", move || serve(&supplies, &asked));
            requests
        });
        requests.send(()).expect("the thread outlives its handle");
    }
}

fn serve(supplies: &Supplies, requests: &Receiver<()>) {
    while requests.recv().is_ok() {
        let mut trial = loop {
            match Trial::new(supplies.engine) {
                Ok(trial) => break trial,
                Err(error) => {
                    tracing::error!(%error, "cannot measure this host's speed; is it out of memory?")
                }
            }
            std::thread::sleep(KEEP_INSTANCE);
        };
        loop {
            supplies.mailbox.input(Input::Trial(measure(supplies, &mut trial)));
            if requests.recv_timeout(KEEP_INSTANCE).is_err() {
                break;
            }
        }
    }
}

fn measure(Supplies { environment, engine, .. }: &Supplies, trial: &mut Trial) -> Speed {
    let mut governor = Governor::default();
    // The first turn after a sleep finds the caches cold.
    trial.empty_turn();
    let work = Stopwatch::start();
    (0..EMPTY_TURNS).for_each(|_| trial.empty_turn());
    let empty = governor.stretch(work, environment.speed(), environment.least_turn_time() * EMPTY_TURNS);

    // The shortest is the one that no interrupt was charged to. A floor on each turn's time is in `empty` already.
    let mut long = Duration::MAX;
    for _ in 0..LONG_TURNS {
        let work = Stopwatch::start();
        trial.long_turn();
        statite_sys::give_way();
        long = long.min(governor.stretch(work, environment.speed(), Duration::ZERO));
        if long > ENOUGH {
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
