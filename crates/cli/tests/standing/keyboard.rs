//! A shell in an empty directory, with `statite` on its path and the repository's examples at hand.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use tempfile::TempDir;

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Only a test that is going to fail waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Keyboard {
    directory: TempDir,
    exports: String,
}

/// A command that runs until it is interrupted. Dropping it kills it.
pub struct Running {
    child: Child,
    lines: Receiver<String>,
}

impl Keyboard {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        for examples in ["scenarios", "apps"] {
            symlink(Path::new(REPOSITORY).join(examples), directory.path().join(examples)).unwrap();
        }
        Self { directory, exports: String::new() }
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Runs a line that must succeed, and returns its standard output.
    pub fn run(&mut self, line: &str) -> String {
        if line.trim_start().starts_with("export ") {
            self.exports += &format!("{line}\n");
            return String::new();
        }
        let output = self.shell(line).output().unwrap();
        assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn start(&self, line: &str) -> Running {
        let ((reader, writer), (sender, lines)) = (io::pipe().unwrap(), channel());
        let mut shell = self.shell(line);
        let child = shell.stdin(Stdio::piped()).stdout(writer.try_clone().unwrap()).stderr(writer).spawn();
        let printed = BufReader::new(reader).lines().map_while(Result::ok);
        thread::spawn(move || printed.for_each(|line| _ = sender.send(line)));
        Running { child: child.unwrap(), lines }
    }

    fn shell(&self, line: &str) -> Command {
        let programs = Path::new(env!("CARGO_BIN_EXE_statite")).parent().unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{}exec {line}", self.exports)]).current_dir(self.directory());
        shell.env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()));
        shell
    }
}

impl Running {
    /// The next line that contains `text`.
    pub fn await_line(&mut self, text: &str) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let line = self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let line = line.unwrap_or_else(|_| panic!("`{text}` was never printed"));
            println!("{line}");
            if line.contains(text) {
                return line;
            }
        }
    }

    pub fn type_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    pub fn freeze_hosts(&self) {
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.child.id())).unwrap();
        let is_host = |pid: &&str| fs::read_to_string(format!("/proc/{pid}/comm")).unwrap() == "statite\n";
        let hosts: Vec<_> = children.split_whitespace().filter(is_host).collect();
        let stop = Command::new("sh").args(["-c", &format!("kill -STOP {}", hosts.join(" "))]).status();
        assert!(stop.unwrap().success());
    }

    /// Presses Ctrl-C, and returns the exit status.
    pub fn interrupt(self) -> Option<i32> {
        self.interrupt_and_read().0
    }

    /// Also returns the lines that nobody has read.
    pub fn interrupt_and_read(self) -> (Option<i32>, String) {
        Command::new("sh").args(["-c", &format!("kill -INT {}", self.child.id())]).status().unwrap();
        self.wait_and_read()
    }

    pub fn wait(self) -> Option<i32> {
        self.wait_and_read().0
    }

    fn wait_and_read(mut self) -> (Option<i32>, String) {
        let status = self.child.wait().unwrap();
        let lines = std::iter::from_fn(|| self.lines.recv_timeout(Duration::from_secs(1)).ok());
        let rest = lines.collect::<Vec<_>>().join("\n");
        println!("{rest}");
        (status.code(), rest)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
