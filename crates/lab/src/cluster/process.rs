//! One host's process, across kills and restarts.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use parking_lot::{Condvar, Mutex};
use statite_protocol::{Notice, SessionId};
use statite_sky::ProcessId;

use super::BookingRelay;
use super::scratch::HostDisk;
use super::usage::{self, Usage};
use crate::fault_injector::wire::{self, Conditions, Order, Report, Setup};
use crate::fleet::Secret;
use crate::host_reports::Watcher;

pub(crate) struct Launch {
    pub program: PathBuf,
    pub config: PathBuf,
    /// Receives what the process prints.
    pub output: PathBuf,
    pub process_group: i32,
    pub volatile: bool,
    pub watcher: Arc<dyn Watcher>,
    pub bookings: Option<Arc<BookingRelay>>,
}

pub(crate) struct HostProcess {
    pub id: ProcessId,
    pub disk: HostDisk,
    launch: Launch,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// Cleared before the process is reaped, so that a signal never reaches a reused pid.
    running: Option<RunningChild>,
    conditions: Conditions,
    /// The processor time of earlier processes, which have been killed.
    spent: Duration,
    disk_fault_hits: u64,
}

struct RunningChild {
    pid: Pid,
    orders: UnixStream,
    listening: bool,
    killed: bool,
    /// The sessions of which the host reports that it has a copy.
    copies: BTreeSet<SessionId>,
}

impl RunningChild {
    fn note(&mut self, session: SessionId, notice: &Notice) {
        match notice {
            Notice::Seeding { .. } | Notice::Duty(_) | Notice::Hot { .. } | Notice::TookOver { .. } => {
                _ = self.copies.insert(session)
            }
            Notice::Retired => _ = self.copies.remove(&session),
            _ => {}
        }
    }
}

impl HostProcess {
    pub fn new(id: ProcessId, disk: HostDisk, conditions: Conditions, launch: Launch) -> Arc<Self> {
        let state =
            Mutex::new(State { running: None, conditions, spent: Duration::ZERO, disk_fault_hits: 0 });
        Arc::new(Self { id, disk, launch, state, changed: Condvar::new() })
    }

    /// Does nothing if it runs already.
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        let Launch { program, config, output, process_group, volatile, watcher, bookings } = &self.launch;
        let mut state = self.state.lock();
        if state.running.is_some() {
            return Ok(());
        }
        let (orders, theirs) = UnixStream::pair()?;
        // A frozen host reads nothing, and must not block the lab.
        orders.set_write_timeout(Some(Duration::from_millis(100)))?;
        wire::send(
            &orders,
            &Setup {
                volatile: *volatile,
                conditions: state.conditions,
                traps: watcher.traps(),
                relays_bookings: bookings.is_some(),
            },
        )?;
        let reports = BufReader::new(orders.try_clone()?);
        let output = File::options().create(true).append(true).open(output)?;
        let child = Command::new(program)
            .args(["host", "--fault-injector"])
            .arg(config)
            .env_remove(Secret::VARIABLE)
            .stdin(OwnedFd::from(theirs))
            .stdout(output.try_clone()?)
            .stderr(output)
            .process_group(*process_group)
            .spawn()?;
        state.running = Some(RunningChild {
            pid: Pid::from_raw(child.id() as i32),
            orders,
            listening: false,
            killed: false,
            copies: BTreeSet::new(),
        });
        let this = self.clone();
        thread::Builder::new()
            .name(format!("watch-{}", self.id.number()))
            .spawn(move || this.watch(child, reports))?;
        Ok(())
    }

    fn watch(self: &Arc<Self>, mut child: Child, mut reports: BufReader<UnixStream>) {
        while let Some(report) = wire::receive(&mut reports) {
            match report {
                Report::Listening => {
                    self.state.lock().running.iter_mut().for_each(|running| running.listening = true);
                    self.changed.notify_all();
                }
                Report::DiskFelt => self.state.lock().disk_fault_hits += 1,
                Report::Notice(session, ref notice) => {
                    self.state.lock().running.iter_mut().for_each(|running| running.note(session, notice));
                }
                Report::Bookings(ref bookings) => {
                    self.launch.bookings.iter().for_each(|it| it.tell(self, bookings))
                }
                Report::BookingsTaken => self.launch.bookings.iter().for_each(|it| it.taken_by(self.id.host)),
                _ => {}
            }
            self.launch.watcher.report(self.id, report);
        }
        let pid = Pid::from_raw(child.id() as i32);
        let _ = waitid(Id::Pid(pid), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT);
        let mut state = self.state.lock();
        state.spent += usage::cpu(pid);
        let killed = state.running.take().is_some_and(|running| running.killed);
        let status = child.wait();
        drop(state);
        if !killed {
            let how = status.map_or_else(|error| error.to_string(), |status| status.to_string());
            self.launch.watcher.crashed(self.id, format!("{how}; {}", self.log_tail()));
        }
        self.changed.notify_all();
    }

    /// The last lines of the host's log, for an error message.
    pub fn log_tail(&self) -> String {
        let output = std::fs::read_to_string(&self.launch.output).unwrap_or_default();
        let lines: Vec<_> = output.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
        // Show a panic's message rather than the end of its backtrace.
        let panic = lines.iter().rposition(|line| line.contains("panicked at"));
        let from = panic.unwrap_or(lines.len().saturating_sub(3));
        let words = lines[from..lines.len().min(from + 3)].join(" / ");
        format!("{} says: {words}", self.launch.output.display())
    }

    /// Returns false if the process ended first, or the deadline passed.
    pub fn await_listening(&self, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        let starting = |state: &mut State| state.running.as_ref().is_some_and(|running| !running.listening);
        self.changed.wait_while_until(&mut state, starting, deadline);
        state.running.as_ref().is_some_and(|running| running.listening)
    }

    pub fn is_up(&self) -> bool {
        self.state.lock().running.as_ref().is_some_and(|running| !running.killed)
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(running) = &mut self.state.lock().running {
            running.killed |= signal == Signal::SIGKILL;
            let _ = kill(running.pid, signal);
        }
    }

    pub fn order(&self, order: &Order) {
        if let Some(running) = &mut self.state.lock().running {
            running.killed |= matches!(order, Order::LosePower);
            let _ = wire::send(&running.orders, order);
        }
    }

    /// Returns whether the process is gone.
    pub fn await_death(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(
            &mut state,
            |state| state.running.as_ref().is_some_and(|l| l.killed),
            timeout,
        );
        state.running.is_none()
    }

    pub fn change_conditions(&self, change: impl FnOnce(&mut Conditions)) {
        let mut state = self.state.lock();
        change(&mut state.conditions);
        if let Some(running) = &state.running {
            let _ = wire::send(&running.orders, &Order::Conditions(state.conditions));
        }
    }

    /// How many full-disk or slow-disk faults have affected one of its disk operations.
    pub fn disk_fault_hits(&self) -> u64 {
        self.state.lock().disk_fault_hits
    }

    pub fn copies(&self) -> usize {
        self.state.lock().running.as_ref().map_or(0, |running| running.copies.len())
    }

    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        let pid = state.running.as_ref().map(|running| running.pid);
        let cpu = state.spent + pid.map_or(Duration::ZERO, usage::cpu);
        drop(state);
        Usage {
            cpu_s: cpu.as_secs_f64(),
            memory_bytes: pid.and_then(usage::resident_bytes).unwrap_or(0),
            disk_bytes: self.disk.bytes(),
            file_pool_bytes: 0,
            open_files: pid.and_then(usage::open_files).unwrap_or(0),
        }
    }
}
