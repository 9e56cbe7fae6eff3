//! `statite session save`.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::Operator;
use statite_host::archive::{Archive, Saved};

use super::find;
use crate::operator_args::OperatorArgs;

pub const UNCONFIRMED: &str = "No source confirmed this save. It may be old: hosts that did not answer may hold \
                               later inputs that were acknowledged. Its last entries may never have been committed.";

/// Copy a session's newest base and the log after it, for `statite replay` and `session restore`
#[derive(clap::Args)]
#[command(after_help = "It works in any state, as long as one host that holds the session answers.

Examples:
  statite session save turbine-7 --out saved && statite replay saved --engine pulley")]
pub struct Args {
    session: String,
    /// A directory that is new or empty. Only you will be able to read it
    #[arg(long, value_name = "DIRECTORY")]
    out: PathBuf,
}

pub fn run(args: Args, operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    let session = find(operator, &args.session)?;
    let Saved { host, base, through, confirmed, .. } =
        Archive::at(&args.out).save(operator, &session).into_diagnostic()?;
    let mut text = format!("Saved the base at {base} and the log through {through}, from {host}");
    if !confirmed {
        text += &format!("\n{UNCONFIRMED}");
    }
    let id = session.id().to_string();
    out.print(
        json!({ "id": id, "host": host, "base": base, "through": through.index, "confirmed": confirmed }),
        &text,
    );
    Ok(ExitCode::SUCCESS)
}
