//! The `statite` command. Each subcommand is one file in `commands`, with its `Args` and its `run`.

mod commands;
mod console;
mod operator_args;
mod output;
mod progress;
mod project;
mod scenario_args;
mod standing;
mod story;

use std::process::ExitCode;

use clap::Parser;

/// Buffers are made on one thread and freed on another for every batch. The C library's allocator
/// spent a quarter of the live thread's time on that.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exit status 1 is kept for a check that ran and failed.
const COULD_NOT_RUN: u8 = 2;

/// Keeps a running application above one place while the satellites that host it fly past.
#[derive(Parser)]
#[command(name = "statite", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    statite_membrane::prefer(statite_membrane::Slices::Short);
    Cli::parse().command.run().unwrap_or_else(|error| {
        eprintln!("{error:?}");
        ExitCode::from(COULD_NOT_RUN)
    })
}
