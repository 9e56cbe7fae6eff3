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
    life: Option<Life>,
    conditions: Conditions,
    /// The processor time of earlier processes, which have been killed.
    spent: Duration,
    disk_felt: u64,
}

struct Life {
    pid: Pid,
    orders: UnixStream,
    listening: bool,
    doomed: bool,
    /// The sessions of which the host reports that it has a copy.
    copies: BTreeSet<SessionId>,
}

impl Life {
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
        let state = Mutex::new(State { life: None, conditions, spent: Duration::ZERO, disk_felt: 0 });
        Arc::new(Self { id, disk, launch, state, changed: Condvar::new() })
    }

    /// Does nothing if it runs already.
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        let Launch { program, config, output, process_group, volatile, watcher } = &self.launch;
        let mut state = self.state.lock();
        if state.life.is_some() {
            return Ok(());
        }
        let (orders, theirs) = UnixStream::pair()?;
        // A frozen host reads nothing, and must not block the lab.
        orders.set_write_timeout(Some(Duration::from_millis(100)))?;
        wire::send(
            &orders,
            &Setup { volatile: *volatile, conditions: state.conditions, traps: watcher.traps() },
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
        state.life = Some(Life {
            pid: Pid::from_raw(child.id() as i32),
            orders,
            listening: false,
            doomed: false,
            copies: BTreeSet::new(),
        });
        let this = self.clone();
        thread::Builder::new()
            .name(format!("watch-{}", self.id.number()))
            .spawn(move || this.watch(child, reports))?;
        Ok(())
    }

    fn watch(&self, mut child: Child, mut reports: BufReader<UnixStream>) {
        while let Some(report) = wire::receive(&mut reports) {
            match report {
                Report::Listening => {
                    self.state.lock().life.iter_mut().for_each(|life| life.listening = true);
                    self.changed.notify_all();
                }
                Report::DiskFelt => self.state.lock().disk_felt += 1,
                Report::Notice(session, ref notice) => {
                    self.state.lock().life.iter_mut().for_each(|life| life.note(session, notice));
                }
                _ => {}
            }
            self.launch.watcher.report(self.id, report);
        }
        let pid = Pid::from_raw(child.id() as i32);
        let _ = waitid(Id::Pid(pid), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT);
        let mut state = self.state.lock();
        state.spent += usage::cpu(pid);
        let doomed = state.life.take().is_some_and(|life| life.doomed);
        let status = child.wait();
        drop(state);
        if !doomed {
            let how = status.map_or_else(|error| error.to_string(), |status| status.to_string());
            self.launch.watcher.crashed(self.id, format!("{how}; {}", self.last_words()));
        }
        self.changed.notify_all();
    }

    /// The last lines of the host's log, for an error message.
    pub fn last_words(&self) -> String {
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
        let starting = |state: &mut State| state.life.as_ref().is_some_and(|life| !life.listening);
        self.changed.wait_while_until(&mut state, starting, deadline);
        state.life.as_ref().is_some_and(|life| life.listening)
    }

    pub fn is_up(&self) -> bool {
        self.state.lock().life.as_ref().is_some_and(|life| !life.doomed)
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(life) = &mut self.state.lock().life {
            life.doomed |= signal == Signal::SIGKILL;
            let _ = kill(life.pid, signal);
        }
    }

    pub fn order(&self, order: &Order) {
        if let Some(life) = &mut self.state.lock().life {
            life.doomed |= matches!(order, Order::LosePower);
            let _ = wire::send(&life.orders, order);
        }
    }

    /// Returns whether the process is gone.
    pub fn await_death(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(
            &mut state,
            |state| state.life.as_ref().is_some_and(|l| l.doomed),
            timeout,
        );
        state.life.is_none()
    }

    pub fn change_conditions(&self, change: impl FnOnce(&mut Conditions)) {
        let mut state = self.state.lock();
        change(&mut state.conditions);
        if let Some(life) = &state.life {
            let _ = wire::send(&life.orders, &Order::Conditions(state.conditions));
        }
    }

    /// How many full-disk or slow-disk faults have affected one of its disk operations.
    pub fn disk_felt(&self) -> u64 {
        self.state.lock().disk_felt
    }

    pub fn copies(&self) -> usize {
        self.state.lock().life.as_ref().map_or(0, |life| life.copies.len())
    }

    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        let pid = state.life.as_ref().map(|life| life.pid);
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
