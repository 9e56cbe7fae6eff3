//! The `statite` command. Each subcommand is one file in `commands`, with its `Args` and its `run`.

mod api;
mod cluster_files;
mod commands;
mod console;
mod exit;
mod interrupts;
mod lifetime;
mod local_cluster;
mod log_buffer;
mod new_stations;
mod operator_args;
mod output;
mod progress;
mod project;
mod scenario_args;
mod server;
mod service_args;
mod story;

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use statite_sys::{Heap, Slices};

use crate::exit::COULD_NOT_RUN;

#[global_allocator]
static ALLOCATOR: Heap = Heap;
static BUILD: LazyLock<String> = LazyLock::new(|| statite_admin::Build::own().to_string());

/// Keeps a running application above one place while the satellites that host it fly past.
#[derive(Parser)]
#[command(name = "statite", version = BUILD.as_str())]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    statite_sys::obey_signals_as_first_process();
    statite_sys::prefer(Slices::Short);
    statite_sys::sweep_heap_in_background();
    exit_when_printing_fails();
    let (problem, status) = match (Cli::parse().command.run(), output::failure()) {
        (Ok(status), None) => return status,
        (Ok(_), Some(error)) => {
            (format!("the command has run, but its output could not be written: {error}"), ExitCode::FAILURE)
        }
        (Err(error), _) => (format!("{error:?}"), ExitCode::from(COULD_NOT_RUN)),
    };
    // Standard error may be a file on the very disk that has failed.
    let _ = writeln!(io::stderr(), "{problem}");
    status
}

/// `println!` panics on a full disk, and once the other end of a pipe has gone, as `head` does.
fn exit_when_printing_fails() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(why) if why.starts_with("failed printing to stdout") => {
            if !why.contains("Broken pipe") {
                let _ = writeln!(io::stderr(), "{why}");
            }
            std::process::exit(COULD_NOT_RUN.into())
        }
        _ => usual(panic),
    }));
}
