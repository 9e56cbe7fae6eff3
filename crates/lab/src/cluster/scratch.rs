//! The directories and the process group of one run, and a cleaner process that removes them.
//!
//! A lab can be killed before it cleans up. So the cleaner is a separate process, which starts work when its standard
//! input closes. The kernel closes that however the lab ends.
//!
//! A power cut kills the cleaner too. The directories then remain, and a lab that rejoins the run finds them by name.

use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{fs, path};

use statite_sky::ProcessId;

use crate::error::{Doing, Error};
use crate::scenario::LabSettings;

/// A host that is being killed may still finish making a file, hence the second try.
const CLEANER: &str = r#"trap '' HUP INT TERM
read -r _
kill -9 "-$1"; shift
rm -rf -- "$@" || { sleep 1; rm -rf -- "$@"; }"#;

pub(crate) struct Scratch {
    logs: PathBuf,
    bases: PathBuf,
    /// Leads the hosts' process group, so that the group exists whichever hosts do.
    anchor: Child,
    cleaner: Child,
}

/// Where one host keeps its data.
#[derive(Clone, Debug)]
pub(crate) struct HostDisk {
    pub log: PathBuf,
    pub bases: PathBuf,
}

impl LabSettings {
    /// The parents of the run's directories for logs and for bases.
    pub(crate) fn data_parents(&self) -> [PathBuf; 2] {
        // Unlike /tmp, this is seldom kept in memory, where a sync would cost nothing.
        let usual = Some(PathBuf::from("/var/tmp")).filter(|directory| directory.is_dir());
        let named = std::env::var_os("TMPDIR").map(PathBuf::from);
        let logs = self.log_dir.clone().or(named).or(usual).unwrap_or_else(std::env::temp_dir);
        let bases = self.base_dir.clone().unwrap_or_else(|| logs.clone());
        [logs, bases].map(|directory| path::absolute(&directory).unwrap_or(directory))
    }
}

impl Scratch {
    pub fn new(settings: &LabSettings, run: u64, machine: usize) -> Result<Self, Error> {
        let name = format!("statite-lab-{run:016x}-{machine}");
        let [logs, bases] = settings.data_parents().map(|parent| parent.join(&name));
        // An earlier lab's cleaner holds this lock until it has finished.
        let lock = || fs::File::open(&logs).and_then(|directory| directory.lock().map(|()| directory));
        drop(lock());
        for directory in [&logs, &bases] {
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(directory);
            made.doing(format_args!("make {}; choose another `lab.log_dir`", directory.display()))?;
        }
        let lock = lock().doing(format_args!("lock {}", logs.display()))?;

        let shell = |script: &str| {
            let mut command = Command::new("sh");
            command.args(["-c", script, "statite-cleaner"]).process_group(0);
            command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let anchor = shell("read -r _").spawn().doing("start `sh`")?;
        let cleaner = shell(CLEANER).arg(anchor.id().to_string()).args([&logs, &bases]).stdout(lock).spawn();
        Ok(Self { cleaner: cleaner.doing("start `sh`")?, logs, bases, anchor })
    }

    pub fn process_group(&self) -> i32 {
        self.anchor.id() as i32
    }

    /// For keys and configuration files. Only its owner can enter it.
    pub fn directory(&self) -> &Path {
        &self.logs
    }

    pub fn disk(&self, process: ProcessId) -> HostDisk {
        let [log, bases] =
            ["log", "bases"].map(|what| format!("{what}-{}", process.number().replace('.', "-")));
        HostDisk { log: self.logs.join(log), bases: self.bases.join(bases) }
    }
}

impl Drop for Scratch {
    /// `Child::wait` closes the child's standard input first, which starts the cleaner.
    fn drop(&mut self) {
        let _ = self.cleaner.wait();
        let _ = self.anchor.wait();
    }
}
