//! A lab that runs until it is stopped, with gateways through which other programs reach its hosts.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use miette::{IntoDiagnostic, Result, WrapErr};
use statite_admin::Operator;
use statite_client::ClusterKey;
use statite_cluster::{Cluster, ClusterFile, Services, read_secret, write_secret};
use statite_lab::report::Report;
use statite_lab::scenario::{Expect, Scenario};
use statite_lab::{Lab, Options, StationAccess};
use statite_net::{Authority, Credential, StationId};
use statite_terminal::{Settings, Terminal};

use crate::cluster_files::{CLUSTER_FILE, CREDENTIAL_FILE, KEY_FILE};
use crate::console::{self, Console};
use crate::progress::{self, Detail};
use crate::{exit, interrupts};

pub const UNTIL_STOPPED: Duration = Scenario::LONGEST;

const ANSWER_WITHIN: Duration = Duration::from_secs(30);
const ASK_EVERY: Duration = Duration::from_millis(50);

pub struct LocalCluster<'a> {
    pub lab: Lab,
    /// As the directory's cluster file describes it.
    pub cluster: Cluster,
    pub key: ClusterKey,
    pub console_url: String,
    directory: &'a Path,
    _lock: fs::File,
}

impl<'a> LocalCluster<'a> {
    /// Returns once the hosts and stations answer, and `directory` has all that commands need to reach them.
    pub fn start(
        mut scenario: Scenario,
        name: &str,
        directory: &'a Path,
        console: Console,
        (services, secrets): (Services, PathBuf),
    ) -> Result<Self> {
        let lock = lock(directory)?;
        make_room(directory)?;
        scenario.expect = Expect { timing: false, ..Expect::default() };
        let sky = scenario.sky.build().into_diagnostic()?;
        let gateways = [None].into_iter().chain(sky.sites().map(Some)).collect();
        let own_mark = Arc::new(OnceLock::<String>::new());
        let (path, known_mark) = (directory.to_owned(), own_mark.clone());
        let tidy = move || known_mark.get().into_iter().for_each(|mark| remove_files(&path, mark));
        let lab = interrupts::start_lab(
            scenario,
            Options { gateways, services, secrets, ..Options::new(name, directory)? },
            tidy,
        )?;

        let (inner, key) = lab.cluster();
        let site_binds = sky
            .sites()
            .filter_map(|site| Some((sky.stable_name(site)?, lab.gateway(site.0 as usize + 1))))
            .collect();
        let file = ClusterFile { bind: Some(lab.gateway(0)), site_binds, ..(*inner.file).clone() };
        // Starting the hosts took a while.
        make_room(directory)?;
        fs::write(directory.join(MARK_FILE), own_mark.get_or_init(|| mark(&key.authority())))
            .into_diagnostic()?;
        write_secret(&directory.join(KEY_FILE), key).into_diagnostic()?;
        write_secret(&directory.join(CREDENTIAL_FILE), &key.operator()).into_diagnostic()?;
        file.save(&directory.join(CLUSTER_FILE)).into_diagnostic()?;

        let (cluster, key) = (Cluster::new(file, inner.sky.clone()), key.clone());
        let local_cluster = Self { lab, cluster, key, console_url: console.url(), directory, _lock: lock };
        let mut operator = local_cluster.operator()?;
        await_answers(&mut operator, &local_cluster.cluster);
        console.serve(name, &local_cluster.lab, Some(operator))?;
        Ok(local_cluster)
    }

    /// Lets headsets use every station until the process ends, and returns the stations' addresses.
    pub fn serve_headsets(&self) -> Result<Vec<(StationId, SocketAddr)>> {
        let serve = |(id, access): (StationId, StationAccess)| match access {
            StationAccess::At(address) => Ok((id, address)),
            StationAccess::InLab(station) => {
                let (listen, bind) =
                    ((Ipv4Addr::LOCALHOST, 0).into(), self.cluster.file.site_binds.get(&id.site));
                let settings = Settings {
                    listen,
                    site: Some(id.site),
                    bind: bind.copied(),
                    origins: Vec::new(),
                    other_stations: Vec::new(),
                };
                let terminal = Terminal::bind(self.lab.cluster().0.clone(), settings).into_diagnostic()?;
                let address = terminal.address();
                thread::spawn(move || terminal.at_station(station).serve());
                Ok((id, address))
            }
        };
        self.lab.stations().into_iter().map(serve).collect()
    }

    pub fn operator(&self) -> Result<Operator> {
        Operator::new(&self.cluster, self.key.operator(), None).into_diagnostic()
    }

    /// Returns when it is stopped, by a signal or by its duration. That is its normal end, so it fails
    /// only if a checker has seen a safety promise broken.
    pub fn run(self) -> Result<ExitCode> {
        let report = progress::run(self.lab, Detail::OpenEnded);
        remove_files(self.directory, &mark(&self.key.authority()));
        let report = report?;
        console::write_report(self.directory, &[self.directory])?;
        Ok(exit::verdict(is_safe(&report)))
    }
}

/// New hosts all call each other at once. On a busy machine, an operator's call can wait behind those for longer than a
/// command keeps dialling.
fn await_answers(operator: &mut Operator, cluster: &Cluster) {
    let (mut hosts, mut stations) = (cluster.file.book.processes(), Vec::from_iter(cluster.file.stations()));
    let has_host_in_range = |station: &StationId| {
        let (sky, now) = (&cluster.sky, cluster.sky_time(Instant::now()));
        sky.site_named(&station.site).is_some_and(|site| !sky.in_range(site, now).is_empty())
    };
    let give_up = Instant::now() + ANSWER_WITHIN;
    while !(hosts.is_empty() && stations.is_empty()) {
        if Instant::now() >= give_up {
            return eprintln!(
                "warning: {} host processes and {} stations do not answer yet",
                hosts.len(),
                stations.len()
            );
        }
        thread::sleep(ASK_EVERY);
        let mut answers = operator.status_of(&hosts).into_iter();
        hosts.retain(|_| answers.next().is_some_and(|answer| answer.is_err()));
        let mut answers = operator.info_of_stations(&stations).into_iter();
        stations.retain(|station| {
            answers.next().is_some_and(|answer| answer.is_err()) && has_host_in_range(station)
        });
    }
}

fn is_safe(report: &Report) -> bool {
    report.violations.iter().all(|violation| violation.promise == statite_check::Promise::CompleteRecord)
}

const FILES: [&str; 3] = [CLUSTER_FILE, KEY_FILE, CREDENTIAL_FILE];
const MARK_FILE: &str = ".gitignore";
const MARK_START: &str = "# Made by statite for an emulated cluster, whose keys are here.\n*\n";

/// It names the key, since a real cluster's files can be put in the same directory later.
fn mark(authority: &Authority) -> String {
    format!("{MARK_START}# {}\n", authority.fingerprint())
}

/// Only this tells a running cluster's files from those that one has left behind.
fn lock(directory: &Path) -> Result<fs::File> {
    let cannot_use = || format!("cannot write the cluster's files in {}", directory.display());
    let opened = fs::create_dir_all(directory).and_then(|()| fs::File::open(directory));
    let lock = opened.into_diagnostic().wrap_err_with(cannot_use)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(fs::TryLockError::WouldBlock) => Err(miette::miette!(
            help = "stop it, or name another directory with --dir",
            "another emulated cluster is running there"
        )),
        Err(fs::TryLockError::Error(error)) => Err(error).into_diagnostic(),
    }
    .wrap_err_with(cannot_use)
}

/// Removes what an earlier emulated cluster has left, and fails if anything else is in the way.
fn make_room(directory: &Path) -> Result<()> {
    let mark = fs::read_to_string(directory.join(MARK_FILE)).unwrap_or_default();
    remove_files(directory, &mark);
    let foreign_mark = (!mark.starts_with(MARK_START)).then_some(MARK_FILE);
    match FILES.into_iter().chain(foreign_mark).map(|file| directory.join(file)).find(|file| file.exists()) {
        Some(file) => {
            Err(miette::miette!(help = "name another directory with --dir", "{} exists", file.display()))
                .wrap_err("cannot write the cluster's files")
        }
        None => Ok(()),
    }
}

/// A real cluster's key cannot be recreated, so only files of the cluster with this mark are removed.
fn remove_files(directory: &Path, own_mark: &str) {
    let [cluster_file, key, credential] = FILES.map(|file| directory.join(file));
    let authorities = [
        ClusterFile::load(&cluster_file).ok().map(|file| file.authority),
        read_secret::<ClusterKey>(&key).ok().map(|key| key.authority()),
        read_secret::<Credential>(&credential).ok().and_then(|credential| credential.issuer().cloned()),
    ];
    for (path, authority) in [cluster_file, key, credential].iter().zip(authorities) {
        if authority.is_some_and(|authority| mark(&authority) == own_mark) {
            // The cluster is gone, so a file that cannot be removed does no harm.
            let _ = fs::remove_file(path);
        }
    }
}
