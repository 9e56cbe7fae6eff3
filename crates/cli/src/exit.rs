//! The exit statuses, which mean the same for every command.

use std::process::ExitCode;

/// Status 1 is kept for a check that ran and failed.
pub const COULD_NOT_RUN: u8 = 2;

/// The status of a command that ran to its end.
pub fn verdict(passed: bool) -> ExitCode {
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
