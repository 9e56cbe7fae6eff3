//! Everything that the threads of a run share.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use statite_admin::{NewSession, Operator};
use statite_emulator::TerminalId;
use statite_membrane::Bundle;
use statite_protocol::wire::OVERLOADED;
use statite_protocol::{Needs, SessionId};
use statite_sky::CellId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::Testbed;
use crate::error::{Doing, Error};
use crate::feed::{Event, Feed};
use crate::fleet::Fleet;
use crate::gauges::Gauges;
use crate::host_reports::HostReports;
use crate::journal::Journal;
use crate::period::Period;
use crate::scenario::app_settings;
use crate::scenario::{Scenario, SessionPlan};
use crate::sink::Sink;

const ROOM_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct World {
    pub scenario: Scenario,
    pub limits: statite_check::Limits,
    pub testbed: Testbed,
    pub sink: Sink,
    pub operator: Mutex<Operator>,
    /// The reference app.
    pub bundle: Bundle,
    pub fleet: Arc<Fleet>,
    /// Those whose clients are on this machine.
    pub sessions: Vec<Session>,
    pub period: Arc<Period>,
    pub host_reports: Arc<HostReports>,
    pub feed: Arc<Feed>,
    /// The directory for raw records, if they are wanted.
    pub records: Option<PathBuf>,
}

pub(crate) struct Session {
    pub number: u32,
    home: OnceLock<(SessionId, CellId)>,
    pub plan: SessionPlan,
    /// The seed of the session's state and inputs.
    pub seed: u64,
    /// One for each client.
    pub terminals: Vec<TerminalId>,
    pub presence: AtomicCell<Presence>,
    pub journal: Arc<Journal>,
    pub gauges: Gauges,
}

impl Session {
    /// Its identity and its cell, once it has been created.
    pub fn home(&self) -> Option<(SessionId, CellId)> {
        self.home.get().copied()
    }
}

impl World {
    /// Creates the session too, unless it opens later.
    pub fn add(&mut self, number: u32, plan: SessionPlan, terminals: Vec<TerminalId>) -> Result<(), Error> {
        let seed = xxh3_64_with_seed(&number.to_le_bytes(), self.scenario.seed);
        let (presence, (home, journal, gauges)) = (AtomicCell::new(Presence::Here), Default::default());
        let session = Session { number, home, plan, seed, terminals, presence, journal, gauges };
        if session.plan.lifetime.opens.is_none() {
            self.create_once_there_is_room(&session)?;
        }
        self.sessions.push(session);
        Ok(())
    }

    /// Retries while hosts decline as overloaded. Earlier sessions build their whole state in their first turn, which
    /// can keep hosts busy for a while.
    fn create_once_there_is_room(&self, session: &Session) -> Result<(), Error> {
        let give_up = Instant::now() + ROOM_WITHIN;
        loop {
            match self.create(session) {
                Err(error) if error.to_string().ends_with(OVERLOADED) && Instant::now() < give_up => {
                    session.gauges.declined_at_first.store(true, Relaxed);
                    thread::sleep(ROOM_WITHIN / 40)
                }
                outcome => return outcome,
            }
        }
    }

    /// Creates a session, as an operator would.
    pub fn create(&self, session: &Session) -> Result<(), Error> {
        let &Session { number, seed, ref plan, .. } = session;
        let load = &plan.load;
        let cores = (load.input_rate() * load.compute_us / 1e6) as f32;
        let new = NewSession {
            args: app_settings(load, seed).encode(),
            needs: Needs {
                state_bytes: load.state_bytes(),
                cores,
                turn_rate: load.input_rate() as f32,
                ..Needs::default()
            },
            salt: seed,
            cell: self.fleet.cell_for(number as usize),
            ..NewSession::new(&plan.name, plan.site, self.bundle.bytes().clone())
        };
        let mut operator = self.operator.lock();
        // Sessions start side by side, and faults begin only after the warm-up.
        let spec = operator.begin_creating(&new).doing(format_args!("create session {}", plan.name))?;

        let (id, cell) = (spec.id(), operator.cell());
        self.fleet.created(number, id, cell, spec.founders);
        self.sink.register(id, session.journal.clone());
        self.feed.publish(Event::Created { session: number, name: plan.name.clone(), id });
        session.home.get_or_init(|| (id, cell));
        Ok(())
    }

    /// `None` if its clients are on another machine.
    pub fn session(&self, number: usize) -> Option<&Session> {
        self.sessions.iter().find(|session| session.number as usize == number)
    }

    pub fn record_path(&self, session: &Session) -> Option<PathBuf> {
        Some(self.records.as_ref()?.join(format!("session-{}.jsonl", session.number)))
    }
}

/// Whether a session's first client is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Here,
    /// Its process has ended. Inputs still fall due.
    Gone,
    /// No input falls due.
    Silent,
}
