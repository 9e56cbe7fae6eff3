//! `statite session upgrade`.

use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{Operator, Upgraded};

use super::create::find_bundle;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::printable;

/// Move a running session to a new version of its app
///
/// The running version must export `statite_export`, and the new one `statite_import`. Clients stay connected, and
/// wait while the data is handed over. If that fails, the old version carries on. A suspended session can be upgraded
/// too, and stays suspended until it is resumed.
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 unless the new version is known to run. It is safe to repeat.

Examples:
  statite session upgrade turbine-7 --app my-app
  statite session upgrade turbine-7 --app $HASH && statite session resume turbine-7")]
pub struct Args {
    session: String,
    /// The new version's directory, or the hash that `statite deploy` printed
    #[arg(long, default_value = ".")]
    app: String,
    /// Go ahead even if the app has not finished with some inputs. They are reported as failed, although the new version
    /// may have some or all of their work. An unfinished start or joining is abandoned
    #[arg(long)]
    fail_unfinished: bool,
    /// How long to wait for the outcome
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration, value_name = "TIME")]
    wait: Duration,
}

pub fn run(args: Args, operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    let (survey, wait) = operator.survey_within(&args.session, args.wait).into_diagnostic()?;
    let (name, id) = (&args.session, survey.find(&args.session).into_diagnostic()?.id());
    let bundle = find_bundle(operator, &survey, &args.app)?;
    let hash = blake3::hash(&bundle).to_string();
    let outcome = match args.fail_unfinished {
        true => operator.upgrade_failing_inputs(id, &bundle, wait),
        false => operator.upgrade(id, &bundle, wait),
    };
    let (upgraded, why, text) = match outcome.into_diagnostic()? {
        Upgraded::Done => (Some(true), None, format!("{name} now runs {hash}")),
        Upgraded::Unchanged => (Some(true), None, format!("{name} runs {hash} already")),
        Upgraded::Refused(why) => {
            let text = format!("{name} was not upgraded: {}", printable(&why));
            (Some(false), Some(why), text)
        }
        Upgraded::Unknown => (
            None,
            None,
            format!(
                "{name} may or may not have been upgraded; run this again, or `statite session show {name}`"
            ),
        ),
    };
    out.print(json!({ "id": id.to_string(), "app": hash, "upgraded": upgraded, "why": why }), &text);
    Ok(exit::verdict(upgraded == Some(true)))
}
