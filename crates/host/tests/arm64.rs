//! A session goes from x86-64 hosts to ARM64 ones and back. `cargo xtask arm64` builds those and runs this.

mod common;

use std::fs::{self, File};
use std::process::{Child, Command};

use common::{Fleet, Technician, still_sky};
use statite_host::HostConfig;
use statite_host::config::Engine;
use statite_protocol::HostId;

const NATIVE: [HostId; 3] = [HostId(0), HostId(1), HostId(2)];
const FOREIGN: [HostId; 3] = [HostId(3), HostId(4), HostId(5)];

/// An ARM64 host under qemu-user, which runs nothing built for another processor.
struct Emulated(Child);

impl Emulated {
    fn start(fleet: &Fleet, host: HostId) -> Self {
        let program = std::env::var("STATITE_ARM64").expect("run `cargo xtask arm64`");
        let path = fleet.directory.path().join(format!("{}.toml", host.0));
        let config = HostConfig { engine: Engine::Cranelift, ..fleet.configs[host.0 as usize].clone() };
        config.save(&path).unwrap();
        let mut command = Command::new("qemu-aarch64");
        command.args(["-L", "/usr/aarch64-linux-gnu", &program, "host"]).arg(&path);
        Self(command.stderr(File::create(path.with_extension("log")).unwrap()).spawn().unwrap())
    }

    fn drain(mut self, technician: &mut Technician) {
        assert!(Command::new("kill").arg(self.0.id().to_string()).status().unwrap().success());
        technician.work_until("an ARM64 host has drained", |_| self.0.try_wait().unwrap().is_some());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Emulated {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Each kind of host is in turn stopped altogether, so the state cannot come from anywhere but the other.
#[test]
#[ignore = "needs an ARM64 build and qemu-user"]
fn a_session_moves_to_arm64_and_back_and_equals_one_that_never_moved() {
    let mut fleet = Fleet::start_with(still_sky(6), |config| config.drain_time *= 10);
    let mut technician = {
        FOREIGN.into_iter().for_each(|host| drop(fleet.take(host)));
        fleet.open_session_with(|settings| settings.input_rate = 200.0)
    };
    let foreign = FOREIGN.map(|host| Emulated::start(&fleet, host));
    technician.served_by(|host| NATIVE.contains(&host));

    for host in NATIVE {
        let running = fleet.take(host);
        running.stopper().drain();
        let stopped = std::thread::spawn(|| running.wait());
        technician.work_until("an x86-64 host has drained", |_| stopped.is_finished());
        fleet.wipe(host);
    }
    technician.served_by(|host| FOREIGN.contains(&host));

    NATIVE.into_iter().for_each(|host| fleet.boot(host));
    foreign.into_iter().for_each(|host| host.drain(&mut technician));
    technician.served_by(|host| NATIVE.contains(&host));

    // A projection that diverges is rebuilt, and no client would know.
    for host in FOREIGN {
        let log = fs::read_to_string(fleet.directory.path().join(format!("{}.log", host.0))).unwrap();
        assert!(!log.to_lowercase().contains("diverged"), "{log}");
    }
    println!("{} outputs, from hosts {:?} in turn", technician.outputs.len(), technician.hosts);
    technician.finish();
}
