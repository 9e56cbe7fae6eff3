//! `statite session save`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::Operator;
use statite_host::archive::{Archive, Saved};
use statite_protocol::{Index, Saving};

use super::find;
use super::unlogged_save::UnloggedSave;
use crate::exit;
use crate::operator_args::OperatorArgs;

/// How long a session is given to log that it has been saved, if it was just seen to commit and if not.
const LOGGING_TIME: Duration = Duration::from_secs(10);
const BRIEFLY: Duration = Duration::from_secs(1);

const UNLOGGED: &str =
    "The session has not logged this save. If it runs again, use only `session close --save` to close it";

pub const UNCONFIRMED: &str = "No source confirmed this save. It may be old: hosts that did not answer may hold \
                               later inputs that were acknowledged. Its last entries may never have been committed.";

/// Copy a session's newest base and the log after it, for `statite replay` and `session restore`
#[derive(clap::Args)]
#[command(
    after_help = "It works in any state, as long as one host that holds the session answers. The session
runs on, so to restore it with nothing lost, use `statite session close --save` instead.

Examples:
  statite session save turbine-7 --out saved && statite replay saved --engine pulley"
)]
pub struct Args {
    session: String,
    /// A directory that is new or empty. Only you will be able to read it
    #[arg(long, value_name = "DIRECTORY")]
    out: PathBuf,
}

pub fn run(args: Args, operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    let mut session = find(operator, &args.session)?;
    let Saved { host, base, through, confirmed, short_of, .. } =
        Archive::at(&args.out).save(operator, &session).into_diagnostic()?;
    let (name, id) = (&args.session, session.id().to_string());
    let mut text =
        format!("Saved {name} ({id}): the base at {base} and the log through {through}, from {host}");
    if let Some(end) = short_of {
        text += &format!(
            "\nThe log goes on to {end}, but no host that answers can read the entry after {through}. The rest \
             is left out, and may hold inputs that were acknowledged. Keep the hosts' disks if you need those."
        );
    }
    if !confirmed {
        text += &format!("\n{UNCONFIRMED}");
    }
    // An unconfirmed save may be of another history, so nothing counts as saved by it.
    let (saving, time) = match confirmed {
        true => (Saving::Through(through.index), LOGGING_TIME),
        false => {
            (Saving::Through(Index(0)), if session.source().is_some() { BRIEFLY } else { Duration::ZERO })
        }
    };
    // First, since this command may be cut short. Without a confirmation, the log that takes the note may be a stale one.
    let unlogged = UnloggedSave::of(session.id(), out.cluster_path());
    let recorded = unlogged.record();
    let is_logged = operator.log_saving(&mut session, saving, time);
    match (is_logged, &recorded) {
        (true, _) if confirmed => unlogged.forget(),
        (true, _) => {}
        (false, Ok(())) => text += &format!("\n{UNLOGGED} from any other machine"),
        (false, Err(error)) => {
            text += &format!("\n{UNLOGGED}, since no record can be kept here either: {error}")
        }
    }
    out.print(
        json!({
            "id": id, "host": host, "base": base, "through": through.index, "confirmed": confirmed,
            "short_of": short_of.map(|end| end.index),
        }),
        &text,
    );
    Ok(exit::verdict(is_logged || (!confirmed && recorded.is_ok())))
}
