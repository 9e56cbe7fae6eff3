//! A station that is a process of its own, across kills and restarts.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use statite_cluster::write_secret;
use statite_station::LinkSettings;

use super::StationPlace;
use crate::cluster::{ClusterSpec, HostDisk, Testbed, usage};
use crate::error::{Doing, Error};
use crate::fleet::Secret;

/// On the station's own address. It is below the ephemeral range, so nothing takes it while the station is down. It is
/// not the usual 7300, which a terminal beside the lab may want on every address.
const HEADSET_PORT: u16 = 7402;

pub(crate) struct StationProcess {
    pub place: StationPlace,
    /// Where headsets connect.
    pub address: SocketAddr,
    /// Its records count as a log. It has no bases.
    pub disk: HostDisk,
    state: Mutex<State>,
}

struct State {
    command: Command,
    child: Option<Child>,
    /// The processor time of earlier processes, which have been killed.
    spent: Duration,
}

impl StationProcess {
    /// Starts it for the first time, as an operator would.
    pub(super) fn launch(
        place: StationPlace,
        directory: &Path,
        link: &LinkSettings,
        testbed: &Testbed,
        cluster_spec: &ClusterSpec,
    ) -> Result<Self, Error> {
        let doing = &format!("start station {}", place.id);
        let credential = directory.with_extension("credential");
        write_secret(&credential, &testbed.key.station(place.id)).doing(doing)?;
        let address = SocketAddr::new(place.bind(testbed).ip(), HEADSET_PORT);
        let name = format!("station-{}", place.id).replace('/', "-");
        let mut command = Command::new(cluster_spec.program);
        command
            .arg("station")
            .arg(credential)
            .arg("--cluster")
            .arg(testbed.scratch.directory().join("cluster.toml"))
            .arg("--directory")
            .arg(directory)
            .args(["--bind", &address.ip().to_string(), "--listen", &address.to_string()])
            .args(link.listen.map(|it| format!("--link={it}")))
            .args(link.addresses.iter().map(|(number, address)| format!("--link-to={number}={address}")))
            .env_remove(Secret::VARIABLE)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(cluster_spec.output.join(format!("{name}.log"))).doing(doing)?)
            .process_group(testbed.scratch.process_group());
        let state = Mutex::new(State { command, child: None, spent: Duration::ZERO });
        let disk =
            HostDisk { log: directory.to_owned(), bases: directory.with_file_name(format!("{name}-bases")) };
        let process = Self { place, address, disk, state };
        process.start().doing(doing).map(|()| process)
    }

    /// Does nothing if it runs already.
    pub fn start(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.child.is_none() {
            state.child = Some(state.command.spawn()?);
        }
        Ok(())
    }

    pub fn is_up(&self) -> bool {
        self.state.lock().child.is_some()
    }

    /// After SIGKILL, it returns once the process is gone.
    pub fn signal(&self, signal: Signal) {
        let mut state = self.state.lock();
        let Some(pid) = state.pid() else { return };
        let _ = kill(pid, signal);
        if signal == Signal::SIGKILL {
            state.spent += usage::cpu(pid);
            state.child.take().map(|mut child| child.wait());
        }
    }

    /// Call it while the process is down.
    pub fn drop_unsynced(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.disk.log)? {
            let path = entry?.path();
            if let Some(length) = statite_station::synced_length(&fs::read(&path)?) {
                File::options().write(true).open(path)?.set_len(length)?;
            }
        }
        Ok(())
    }

    /// How the process has ended, if no fault killed it.
    pub fn crash(&self) -> Option<ExitStatus> {
        let mut state = self.state.lock();
        let status = state.child.as_mut()?.try_wait().ok()??;
        state.child = None;
        Some(status)
    }

    pub fn cpu(&self) -> Duration {
        let state = self.state.lock();
        state.spent + state.pid().map_or(Duration::ZERO, usage::cpu)
    }
}

impl State {
    fn pid(&self) -> Option<Pid> {
        self.child.as_ref().map(|child| Pid::from_raw(child.id() as i32))
    }
}
