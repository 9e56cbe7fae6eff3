//! Mutation testing of the protocol's safety code. journal/mutation.md explains each survivor.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};

use crate::{repository, shell};

const PACKAGE: &str = "statite-protocol";
const SOURCES: &str = "crates/protocol/src";
/// Consensus, lease and fence; recovery; the ledger, and emitting; the driver; restored copies; the census and
/// tombstones; restoring, upgrading, crossing and relaying.
const SAFETY_CODE: &[&str] = &[
    "crew.rs",
    "member/consensus.rs",
    "member/consensus/messages.rs",
    "member/consensus/metadata.rs",
    "member/consensus/writes.rs",
    "member/damage.rs",
    "member/election.rs",
    "member/fence.rs",
    "member/lease.rs",
    "member/log.rs",
    "member/metadata.rs",
    "member/outline.rs",
    "member/translate.rs",
    "node/admission.rs",
    "node/recovery.rs",
    "node/mod.rs",
    "node/offers.rs",
    "node/recovered_replica.rs",
    "backlog.rs",
    "ledger/account.rs",
    "ledger/clients.rs",
    "ledger/mod.rs",
    "ledger/outbox.rs",
    "ledger/step.rs",
    "machine.rs",
    "recording.rs",
    "source/confirmation.rs",
    "source/connections.rs",
    "source/effects.rs",
    "source/channel.rs",
    "source/pipeline.rs",
    "source/hello.rs",
    "driver/copies.rs",
    "driver/mod.rs",
    "driver/runner.rs",
    "driver/transfers.rs",
    "owner.rs",
    "node/owner.rs",
    "census.rs",
    "kept_records.rs",
    "known_disks.rs",
    "lineage.rs",
    "member/former_logs.rs",
    "node/callers.rs",
    "node/contradictions.rs",
    "node/holdings.rs",
    "node/release.rs",
    "node/tombstone_repair.rs",
    "source/rivals.rs",
    "source/seal.rs",
    "restore.rs",
    "node/saves.rs",
    "source/ancestors.rs",
    "source/upgrade.rs",
    "source/crossing.rs",
    "member/relay.rs",
];
const LEAST_CAUGHT_PERCENT: usize = 95;
/// A mutant may loop, and allocate as it goes.
const MEMORY_KIB: u64 = 6 << 20;

struct Suite {
    /// For `cargo test`.
    arguments: &'static [&'static str],
    /// A mutant that hangs the tests for this long counts as caught.
    timeout_s: u32,
}

/// Unit tests run first, because they are quick to build and run unoptimised. Only mutants that survive them are tested
/// by the stories.
const UNIT_TESTS: Suite = Suite {
    arguments: &["--lib", "--config=profile.dev.package.statite-protocol.opt-level=0"],
    timeout_s: 60,
};
const STORIES: Suite = Suite { arguments: &["--test=stories"], timeout_s: 180 };

/// The names of the mutants that compiled.
#[derive(Default)]
struct Results {
    caught: BTreeSet<String>,
    missed: BTreeSet<String>,
}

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
        files = SAFETY_CODE.iter().map(ToString::to_string).collect();
    }
    for file in &files {
        ensure!(repository().join(SOURCES).join(file).is_file(), "there is no file {file} in {SOURCES}");
    }
    shell(repository(), "cargo mutants --version")
        .context("cargo-mutants is missing: run `cargo install --locked cargo-mutants`")?;

    let scratch = repository().join("target/mutants");
    let files: Vec<_> = files.iter().map(|file| format!("--file={SOURCES}/{file}")).collect();
    let patterns = if again { exactly(&read(&scratch.join("missed.txt"))) } else { Vec::from_iter(only) };
    ensure!(!again || !patterns.is_empty(), "no mutant survived the last run, or there was none");

    let trees = copy_and_build(&scratch, jobs)?;
    let mut results = test(&trees, &UNIT_TESTS, &files, &patterns)?;
    if !results.missed.is_empty() {
        println!(
            "{} mutants survived the unit tests, and will be tested by the stories",
            results.missed.len()
        );
        let stories = test(&trees, &STORIES, &files, &exactly(&results.missed))?;
        results.caught.extend(results.missed.extract_if(.., |name| !stories.missed.contains(name)));
    }
    judge(&scratch, &results, again)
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
            for suite in [UNIT_TESTS, STORIES] {
                let arguments = suite.arguments.join(" ");
                shell(
                    tree,
                    &format!("RUST_TEST_THREADS={jobs} cargo test -q -j {jobs} -p {PACKAGE} {arguments}"),
                )?;
            }
        } else {
            shell(tree, "rm -rf target && cp -pR ../0/target .")?;
        }
    }
    Ok(trees)
}

/// Tests the mutants in `files` that match one of `patterns` (all, if it is empty), divided among the trees.
fn test(trees: &[PathBuf], suite: &Suite, files: &[String], patterns: &[String]) -> Result<Results> {
    let start = |(shard, tree): (usize, &PathBuf)| {
        Command::new("sh")
            .args(["-c", &format!("ulimit -v {MEMORY_KIB} && exec cargo mutants \"$@\""), "sh"])
            .args(["--package", PACKAGE, "--in-place", "--baseline=skip", "--jobserver-tasks=1"])
            .args(["--sharding=round-robin", &format!("--shard={shard}/{}", trees.len())])
            .args(suite.arguments.iter().map(|argument| format!("--cargo-arg={argument}")))
            .arg(format!("--timeout={}", suite.timeout_s))
            .args(files)
            .args(patterns.iter().map(|pattern| format!("--re={pattern}")))
            .env("RUST_TEST_THREADS", "1")
            .env("RUST_BACKTRACE", "0")
            .current_dir(tree)
            // Several progress bars would overwrite each other.
            .stderr(File::create(tree.join("mutants.log"))?)
            .spawn()
    };
    let shards: io::Result<Vec<_>> = trees.iter().enumerate().map(start).collect();
    let statuses: Vec<_> = shards.context("cannot start `sh`")?.iter_mut().map(Child::wait).collect();

    let mut results = Results::default();
    for (status, tree) in statuses.into_iter().zip(trees) {
        // It exits with 2 if a mutant survived, and with 3 if one hung.
        let finished = matches!(status?.code(), Some(0 | 2 | 3));
        ensure!(finished, "`cargo mutants` failed: see {}/mutants.log", tree.display());
        let list = |name| read(&tree.join("mutants.out").join(name));
        results.caught.extend(list("caught.txt").into_iter().chain(list("timeout.txt")));
        results.missed.extend(list("missed.txt"));
    }
    Ok(results)
}

fn judge(scratch: &Path, Results { caught, missed }: &Results, again: bool) -> Result<()> {
    for (file, names) in [("caught.txt", caught), ("missed.txt", missed)] {
        fs::write(scratch.join(file), names.iter().map(|name| format!("{name}\n")).collect::<String>())?;
    }
    let (caught, viable) = (caught.len(), caught.len() + missed.len());
    ensure!(viable > 0, "no viable mutant was tested");
    println!(
        "{caught} of {viable} viable mutants were caught; the rest are in {}/missed.txt",
        scratch.display()
    );
    ensure!(
        again || caught * 100 >= viable * LEAST_CAUGHT_PERCENT,
        "that is less than {LEAST_CAUGHT_PERCENT}%: add tests for them"
    );
    Ok(())
}

fn read(list: &Path) -> BTreeSet<String> {
    fs::read_to_string(list).unwrap_or_default().lines().map(String::from).collect()
}

/// Regular expressions that match these names and no others.
fn exactly(names: &BTreeSet<String>) -> Vec<String> {
    let escape = |c: char| r"\.+*?()|[]{}^$".contains(c).then_some('\\').into_iter().chain([c]);
    names.iter().map(|name| format!("^{}$", name.chars().flat_map(escape).collect::<String>())).collect()
}
