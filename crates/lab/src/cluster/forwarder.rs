//! The forwarders' processes: one for each cell at each site that has sessions.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use statite_cluster::write_secret;
use statite_emulator::{Terminal, TerminalId};
use statite_sky::{CellId, FarHandovers, SiteId};

use super::usage::{self, Usage};
use super::{ClusterSpec, Testbed};
use crate::error::{Doing, Error};
use crate::scenario::Scenario;

/// Every machine knows of every forwarder, and runs those that are beside its clients.
pub(crate) struct Forwarder {
    pub site: SiteId,
    pub cell: CellId,
    pub terminal: TerminalId,
    process: Option<Mutex<Process>>,
}

struct Process {
    command: Command,
    child: Option<Child>,
    /// The processor time of earlier processes, which have been killed.
    spent: Duration,
}

impl Forwarder {
    /// Creates the forwarders and appends their terminals to `terminals`. A site's forwarders run on the machine of its
    /// first client.
    pub(super) fn place(scenario: &Scenario, terminals: &mut Vec<Terminal>) -> Vec<Self> {
        let mut forwarders = Vec::<Self>::new();
        if scenario.sky.far_handovers != FarHandovers::Forwarded {
            return forwarders;
        }
        for client in terminals.clone() {
            let is_new = |&site: &SiteId| forwarders.iter().all(|it| it.site != site);
            let Some(site) = client.site.filter(is_new) else { continue };
            for cell in CellId::all(scenario.hosts.cells) {
                forwarders.push(Self {
                    site,
                    cell,
                    terminal: TerminalId(terminals.len() as u32),
                    process: None,
                });
                terminals.push(client);
            }
        }
        forwarders
    }

    /// Starts it for the first time, as an operator would.
    pub(super) fn launch(&mut self, testbed: &Testbed, cluster_spec: &ClusterSpec) -> Result<(), Error> {
        let (name, doing) = (format!("forwarder-{}.{}", self.site.0, self.cell), "start a forwarder");
        let (directory, site) = (testbed.scratch.directory(), cluster_spec.sky.stable_name(self.site));
        let credential = testbed.key.forwarder(site.expect("a client is at it"), self.cell);
        write_secret(&directory.join(&name), &credential).doing(doing)?;
        let mut command = Command::new(cluster_spec.program);
        command
            .arg("forwarder")
            .arg(directory.join(&name))
            .arg("--cluster")
            .arg(directory.join("cluster.toml"))
            .args(["--bind", &testbed.emulator.addresses().bind_terminal(self.terminal).ip().to_string()])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(cluster_spec.output.join(name + ".log")).doing(doing)?)
            .process_group(testbed.scratch.process_group());
        self.process = Some(Mutex::new(Process { command, child: None, spent: Duration::ZERO }));
        self.start().doing(doing)
    }

    /// Does nothing if it runs already, or on another machine.
    pub fn start(&self) -> io::Result<()> {
        if let Some(mut process) = self.process.as_ref().map(Mutex::lock).filter(|it| it.child.is_none()) {
            process.child = Some(process.command.spawn()?);
        }
        Ok(())
    }

    pub fn is_up(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.lock().child.is_some())
    }

    pub fn signal(&self, signal: Signal) {
        let Some(mut process) = self.process.as_ref().map(Mutex::lock) else { return };
        let Some(pid) = process.pid() else { return };
        let _ = kill(pid, signal);
        if signal == Signal::SIGKILL {
            process.spent += usage::cpu(pid);
            process.child.take().map(|mut child| child.wait());
        }
    }

    /// Describes the process's exit, if it has ended and no fault killed it.
    pub fn crash(&self) -> Option<String> {
        let mut process = self.process.as_ref()?.lock();
        let status = process.child.as_mut()?.try_wait().ok()??;
        process.child = None;
        Some(format!("the forwarder of cell {} at {} ended: {status}", self.cell, self.site))
    }

    pub fn usage(&self) -> Usage {
        let Some(process) = self.process.as_ref().map(Mutex::lock) else { return Usage::default() };
        let pid = process.pid();
        Usage {
            cpu_s: (process.spent + pid.map_or(Duration::ZERO, usage::cpu)).as_secs_f64(),
            memory_bytes: pid.and_then(usage::resident_bytes).unwrap_or(0),
            open_files: pid.and_then(usage::open_files).unwrap_or(0),
            ..Usage::default()
        }
    }
}

impl Process {
    fn pid(&self) -> Option<Pid> {
        self.child.as_ref().map(|child| Pid::from_raw(child.id() as i32))
    }
}
