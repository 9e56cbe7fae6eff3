//! Mutation testing of the protocol's safety code. journal/mutation.md explains each survivor.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};

use crate::{repository, shell};

const PACKAGE: &str = "statite-protocol";
const SOURCES: &str = "crates/protocol/src";
/// Consensus, lease and fence; recovery; the ledger, and emitting.
const SAFETY_CODE: [&str; 17] = [
    "crew.rs",
    "member/consensus.rs",
    "member/fence.rs",
    "member/lease.rs",
    "member/log.rs",
    "member/translate.rs",
    "node/admission.rs",
    "node/inquest.rs",
    "node/mod.rs",
    "node/offers.rs",
    "node/remnant.rs",
    "backlog.rs",
    "ledger.rs",
    "machine.rs",
    "source/effects.rs",
    "source/gate.rs",
    "source/service.rs",
];
const LEAST_CAUGHT_PERCENT: usize = 95;
/// A mutant may loop, and allocate as it goes.
const MEMORY_KIB: u64 = 6 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// Files under crates/protocol/src, such as member/lease.rs. The default is all of the safety code
    files: Vec<String>,
    /// How many mutants to test at once. Each takes one core and about 500 MB under target/mutants
    #[arg(long, short, default_value_t = 4)]
    jobs: usize,
    /// Only the mutants whose names match this regular expression
    #[arg(long)]
    only: Option<String>,
    /// Only the mutants that survived the last run. Use it after adding tests, not after changing the code
    #[arg(long, conflicts_with = "only")]
    again: bool,
}

pub fn run(Options { mut files, jobs, only, again }: Options) -> Result<()> {
    if files.is_empty() {
        files = SAFETY_CODE.map(String::from).into();
    }
    for file in &files {
        ensure!(repository().join(SOURCES).join(file).is_file(), "there is no file {file} in {SOURCES}");
    }
    shell(repository(), "cargo mutants --version")
        .context("cargo-mutants is missing: run `cargo install --locked cargo-mutants`")?;

    let scratch = repository().join("target/mutants");
    let mut filters: Vec<_> = files.iter().map(|file| format!("--file={SOURCES}/{file}")).collect();
    filters.extend(only.map(|pattern| format!("--re={pattern}")));
    if again {
        let survivors = fs::read_to_string(scratch.join("missed.txt")).unwrap_or_default();
        ensure!(!survivors.is_empty(), "no mutant survived the last run, or there was none");
        filters.extend(survivors.lines().map(|name| format!("--re=^{}$", escape(name))));
    }

    let trees = copy_and_build(&scratch, jobs)?;
    let shards: Result<Vec<_>> =
        trees.iter().enumerate().map(|(shard, tree)| start(tree, shard, jobs, &filters)).collect();
    let statuses: Vec<_> = shards?.iter_mut().map(Child::wait).collect();
    for (status, tree) in statuses.into_iter().zip(&trees) {
        // It exits with 2 if a mutant survived, and with 3 if one hung.
        let finished = matches!(status?.code(), Some(0 | 2 | 3));
        ensure!(finished, "`cargo mutants` failed: see {}/mutants.log", tree.display());
    }
    judge(&scratch, &trees, again)
}

/// One copy of the repository for each job. Left to itself, `cargo mutants` would compile every
/// dependency in each of its own copies on every run, which takes minutes.
fn copy_and_build(scratch: &Path, jobs: usize) -> Result<Vec<PathBuf>> {
    let trees: Vec<_> = (0..jobs).map(|job| scratch.join(job.to_string())).collect();
    for (job, tree) in trees.iter().enumerate() {
        fs::create_dir_all(tree)?;
        shell(tree, "find . -mindepth 1 -maxdepth 1 ! -name target -exec rm -rf {} +")?;
        shell(tree, "(cd ../../.. && git ls-files -co --exclude-standard | tar -cT -) | tar -xm")?;
        if job == 0 {
            // This is also the check that the tests pass without a mutant.
            shell(tree, &format!("RUST_TEST_THREADS={jobs} cargo test -q -j {jobs} -p {PACKAGE} --tests"))?;
        } else {
            shell(tree, "rm -rf target && cp -pR ../0/target .")?;
        }
    }
    Ok(trees)
}

fn start(tree: &Path, shard: usize, jobs: usize, filters: &[String]) -> Result<Child> {
    Command::new("sh")
        .args(["-c", &format!("ulimit -v {MEMORY_KIB} && exec cargo mutants \"$@\""), "sh"])
        .args(["--package", PACKAGE, "--cargo-arg=--tests", "--in-place", "--baseline=skip"])
        .args(["--timeout=120", "--jobserver-tasks=1", "--sharding=round-robin"])
        .arg(format!("--shard={shard}/{jobs}"))
        .args(filters)
        .env("RUST_TEST_THREADS", "1")
        .env("RUST_BACKTRACE", "0")
        .current_dir(tree)
        // Several progress bars would overwrite each other.
        .stderr(File::create(tree.join("mutants.log"))?)
        .spawn()
        .context("cannot start `sh`")
}

/// Joins the jobs' lists of mutants, and counts them.
fn judge(scratch: &Path, trees: &[PathBuf], again: bool) -> Result<()> {
    let join = |list: &str| {
        let read = |tree: &PathBuf| fs::read_to_string(tree.join("mutants.out").join(list));
        let text: String = trees.iter().flat_map(read).collect();
        let mut lines: Vec<_> = text.split_inclusive('\n').collect();
        lines.sort_unstable();
        fs::write(scratch.join(list), lines.concat()).map(|()| lines.len())
    };
    let (survived, hung) = (join("missed.txt")?, join("timeout.txt")?);
    let caught = join("caught.txt")? + hung;
    let viable = caught + survived;
    ensure!(viable > 0, "no viable mutant was tested");
    println!("{caught} of {viable} viable mutants were caught, {hung} by hanging; see {}", scratch.display());
    ensure!(
        again || caught * 100 >= viable * LEAST_CAUGHT_PERCENT,
        "that is less than {LEAST_CAUGHT_PERCENT}%: add tests for the mutants in missed.txt"
    );
    Ok(())
}

/// A regular expression that matches `text`.
fn escape(text: &str) -> String {
    let escaped = |c: char| r"\.+*?()|[]{}^$".contains(c).then_some('\\').into_iter().chain([c]);
    text.chars().flat_map(escaped).collect()
}
