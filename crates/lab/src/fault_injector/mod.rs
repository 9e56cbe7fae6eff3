//! The fault injector, which runs inside a host's process as its [`Environment`]: disk, clock and processor.
//!
//! The host is the production one, and cannot tell a fault injector from a real machine. The injector's reports are
//! used to aim faults and to explain results. No promise is judged by them.

mod disk;
mod processor;
pub(crate) mod wire;

use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::{Signal, raise};
use parking_lot::{Condvar, Mutex};
use statite_admin::FeedEvent;
use statite_host::{BookingSink, Environment};
use statite_protocol::{Notice, SessionId};
use statite_store::Disk;

use self::disk::FaultyDisk;
pub use self::processor::Processor;
use self::processor::SharedProcessor;
use self::wire::{Conditions, Order, Report, Setup, Trap};
use crate::scenario::Phase;

/// The longest that a trap blocks a host. The lab normally releases it within a millisecond; this guards against a
/// stuck lab.
const LONGEST_HOLD: Duration = Duration::from_millis(250);

pub struct FaultInjector {
    line: Arc<LabSocket>,
    disk: Arc<FaultyDisk>,
    conditions: Mutex<Conditions>,
    processor: Option<SharedProcessor>,
    traps: Mutex<Vec<Trap>>,
    disarmed: Condvar,
    relays_bookings: bool,
    hear_bookings: OnceLock<BookingSink>,
}

/// The socket on which the injector reports to the lab.
struct LabSocket(Mutex<UnixStream>);

impl LabSocket {
    fn report(&self, report: &Report) {
        // If the lab has gone, the thread that reads orders ends the process.
        let _ = wire::send(&self.0.lock(), report);
    }
}

impl FaultInjector {
    /// Connects to the lab that started this process, over the socket that is standard input. From now on the process
    /// exits when the lab does.
    pub fn attach() -> io::Result<Arc<Self>> {
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let mut orders = BufReader::new(socket.try_clone()?);
        let Setup { volatile, conditions, traps, relays_bookings } =
            wire::receive(&mut orders).ok_or_else(|| io::Error::other("no lab is at standard input"))?;
        let line = Arc::new(LabSocket(Mutex::new(socket)));
        let reporter = line.clone();
        let disk = Arc::new(FaultyDisk::new(volatile, move || reporter.report(&Report::DiskFelt)));
        disk.set(&conditions);
        let processor = conditions.cores.map(SharedProcessor::new);
        let (conditions, traps) = (Mutex::new(conditions), Mutex::new(traps));
        let fault_injector = Arc::new(Self {
            line,
            disk,
            conditions,
            processor,
            traps,
            disarmed: Condvar::new(),
            relays_bookings,
            hear_bookings: OnceLock::new(),
        });

        let injector = fault_injector.clone();
        thread::Builder::new().name("fault-injector".into()).spawn(move || {
            while let Some(order) = wire::receive(&mut orders) {
                injector.execute(order);
            }
            die();
        })?;
        Ok(fault_injector)
    }

    /// To be called once the host has started.
    pub fn listening(&self) {
        self.line.report(&Report::Listening);
    }

    fn execute(&self, order: Order) {
        match order {
            Order::Conditions(conditions) => {
                self.disk.set(&conditions);
                *self.conditions.lock() = conditions;
            }
            Order::Arm(trap) => self.traps.lock().push(trap),
            Order::Disarm(id) => {
                self.traps.lock().retain(|trap| trap.id != id);
                self.disarmed.notify_all();
            }
            Order::LosePower => self.disk.lose_power(die),
            Order::Bookings(bookings) => {
                if let Some(hear) = self.hear_bookings.get() {
                    hear(bookings);
                }
                self.line.report(&Report::BookingsTaken);
            }
        }
    }
}

fn die() {
    let _ = raise(Signal::SIGKILL);
}

fn phase_of(notice: &Notice) -> Option<Phase> {
    match notice {
        Notice::Seeding { .. } => Some(Phase::Seeding),
        Notice::CrewChanged(crew) if crew.is_joint() => Some(Phase::CrewChange),
        Notice::Fencing { .. } => Some(Phase::Fence),
        Notice::TookOver { fenced_from: Some(_), .. } => Some(Phase::AfterFence),
        _ => None,
    }
}

impl Environment for FaultInjector {
    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn wall_clock(&self) -> SystemTime {
        let offset_s = self.conditions.lock().clock_offset_s;
        let (now, offset) = (SystemTime::now(), Duration::from_secs_f64(offset_s.abs()));
        if offset_s < 0.0 { now - offset } else { now + offset }
    }

    fn speed(&self) -> f64 {
        self.conditions.lock().speed
    }

    fn least_turn_time(&self) -> Duration {
        self.conditions.lock().least_turn_time
    }

    fn least_turn_time_of(&self, args: &[u8]) -> Duration {
        let compute = statite_reference::Settings::compute_of(args).unwrap_or_default();
        self.least_time(compute.mul_f64(crate::sizing::TURN_TIME)).max(self.least_turn_time())
    }

    fn least_time(&self, on_reference: Duration) -> Duration {
        let Conditions { speed, calibrated, .. } = *self.conditions.lock();
        if calibrated { on_reference.div_f64(speed.clamp(1e-3, 1.0)) } else { Duration::ZERO }
    }

    fn cores(&self) -> Option<u32> {
        self.conditions.lock().cores.map(u32::from)
    }

    fn wait_for_core(&self, began: Instant, work: Duration) {
        self.processor.iter().for_each(|processor| processor.wait(began, work));
    }

    fn observe(&self, session: SessionId, notice: &Notice) {
        self.line.report(&Report::Notice(session, notice.clone()));
        let mut traps = self.traps.lock();
        let triggers =
            |trap: &&Trap| Some(trap.phase) == phase_of(notice) && trap.session.is_none_or(|s| s == session);
        if let Some(&Trap { id, .. }) = traps.iter().find(triggers) {
            self.line.report(&Report::Sprung(id, session, notice.clone()));
            self.disarmed.wait_while_for(&mut traps, |traps| traps.iter().any(|t| t.id == id), LONGEST_HOLD);
        }
    }

    fn explain(&self, session: SessionId, what: &FeedEvent) {
        self.line.report(&Report::Explained(session, what.clone()));
    }

    fn join_other_cells(&self, hear: BookingSink) -> Option<BookingSink> {
        let line = self.relays_bookings.then(|| self.line.clone())?;
        self.hear_bookings.get_or_init(|| hear);
        Some(Box::new(move |bookings| line.report(&Report::Bookings(bookings))))
    }

    fn app_log(&self, session: SessionId, line: &str) {
        self.line.report(&Report::AppLog(session, line.to_owned()));
    }
}
