//! What hosts, terminals and forwarders do so that no reader of their log can keep them from serving, or from ending.

use std::io::{self, IsTerminal, Write};
use std::process::{self, ExitCode};

use miette::Result;
use statite_sys::exit_after;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::exit::COULD_NOT_RUN;
use crate::log_buffer::LogBuffer;

/// How long a process that is ending may take to say why.
const LAST_WORDS_S: u32 = 3;
/// As for any Rust program.
const PANICKED: u8 = 101;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One object on each line
    Json,
}

pub fn run(format: LogFormat, filter: Targets, serve: impl FnOnce() -> Result<()>) -> Result<ExitCode> {
    end_on_panic();
    start_logging(format, filter);
    // All of the code then counts as resident, and a debug build has several times as much.
    if !cfg!(debug_assertions) {
        statite_sys::map_code_in_huge_pages();
    }
    let outcome = serve();
    // Both flushing the log and printing an error can block.
    exit_after(LAST_WORDS_S, if outcome.is_ok() { 0 } else { COULD_NOT_RUN });
    let _ = LogBuffer.flush();
    outcome.map(|()| ExitCode::SUCCESS)
}

pub fn run_with_default_log(serve: impl FnOnce() -> Result<()>) -> Result<ExitCode> {
    run(LogFormat::Text, Targets::new().with_default(LevelFilter::INFO), serve)
}

/// The other threads run on while a panic is printed. That never ends if standard error is not read, or if memory runs
/// out while the backtrace's lock is held. A process that has lost a thread is worse than one that restarts.
fn end_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        exit_after(LAST_WORDS_S, PANICKED);
        print(panic);
        process::abort()
    }));
}

fn start_logging(format: LogFormat, filter: Targets) {
    let lines = tracing_subscriber::fmt::layer().with_writer(|| LogBuffer);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).init();
}
