//! A fleet of several "machines" on loopback, each a `statite run` of its own.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;

pub const MACHINES: usize = 6;

/// Kills the machine when the test ends, even by a panic.
pub struct Machine(pub Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
        if let Some(mut stderr) = self.0.stderr.take().filter(|_| std::thread::panicking()) {
            // Its hosts may hold the pipe open, so only what is there already is read.
            let (sender, said) = std::sync::mpsc::channel();
            std::thread::spawn(move || {
                let mut text = vec![0; 1 << 16];
                let length = stderr.read(&mut text).unwrap_or(0);
                sender.send(String::from_utf8_lossy(&text[..length]).into_owned())
            });
            eprintln!("{}", said.recv_timeout(std::time::Duration::from_secs(1)).unwrap_or_default());
        }
    }
}

fn statite() -> Command {
    Command::new(env!("CARGO_BIN_EXE_statite"))
}

pub fn start(port: u16, machine: usize, out: &Path, more: &[&str]) -> Machine {
    start_among(MACHINES, port, machine, out, more)
}

/// The addresses differ between tests, and between runs of the suite.
pub fn start_among(machines: usize, port: u16, machine: usize, out: &Path, more: &[&str]) -> Machine {
    let [.., high, low] = std::process::id().to_be_bytes();
    let list: Vec<_> = (1..=machines).map(|n| format!("127.{}.{low}.{n}:{port}", 248 + high % 7)).collect();
    let mut command = statite();
    command.args([
        "run",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet.toml"),
        "--machines",
        &list.join(","),
    ]);
    command.args(["--machine", &machine.to_string(), "--out"]).arg(out.join(machine.to_string())).args(more);
    // Errors are not wrapped, so that a phrase stays on one line.
    command.env("NO_GRAPHICS", "1");
    command.env("STATITE_FLEET_SECRET", "what the machines of these tests know each other by");
    // The merged report says all that a machine prints of its own results.
    Machine(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap())
}

pub fn await_line(machine: &mut Machine, wanted: &str) {
    let mut lines = BufReader::new(machine.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(
        lines.any(|line| {
            eprintln!("{line}");
            line.contains(wanted)
        }),
        "it never said \"{wanted}\""
    );
}

pub fn report(out: &Path, machines: impl Iterator<Item = usize>) -> (Option<i32>, Value) {
    let directories = machines.map(|machine| out.join(machine.to_string()));
    let Output { status, stdout, stderr } =
        statite().arg("report").args(directories).arg("--out").arg(out).output().unwrap();
    // Captures the output, because some reports are meant to fail. It is shown only if the test fails.
    println!("{}", String::from_utf8_lossy(&[stderr, stdout].concat()));
    (status.code(), serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap())
}
