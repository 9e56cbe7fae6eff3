//! `statite session upgrade`.

use std::time::Duration;

use bytes::Bytes;
use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{AssetSource, Operator, SessionSurvey, Survey, Upgraded};
use statite_membrane::Bundle;
use statite_protocol::SessionId;

use super::close::has_stopped;
use super::create::find_bundle;
use super::many::{self, Action, App, MANY, SessionResult, Targets};
use super::outcome::{Context, Outcome};
use crate::output::printable;

/// Move a running session to a new version of its app
///
/// The running version must export `statite_export`, and the new one `statite_import`. Clients stay connected, and
/// wait while the data is handed over. If that fails, the old version carries on. A suspended session can be upgraded
/// too, and stays suspended until it is resumed.
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 unless the new version is known to run. It is safe to repeat.
Of many sessions, it takes only those whose app has the same name as the new version, unless --running names another.

Examples:
  statite session upgrade turbine-7 --app my-app
  statite session upgrade turbine-7 --app $HASH && statite session resume turbine-7
  statite session upgrade --site north --app my-app && statite session upgrade --all --app my-app")]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
    /// The new version's directory, or the hash that `statite deploy` printed
    #[arg(long, default_value = ".")]
    app: String,
    /// Go ahead even if the app has not finished with some inputs. They are reported as failed, although the new version
    /// may have some or all of their work
    #[arg(long, conflicts_with = MANY)]
    fail_unfinished: bool,
    /// How long to wait for the outcome
    #[arg(long, default_value = "60s", value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Duration,
}

pub fn run(mut args: Args, operator: &mut Operator, context: &Context) -> Result<Outcome> {
    if let Some(name) = &args.targets.session {
        let (survey, wait) = operator.survey_within(name, args.wait).into_diagnostic()?;
        let session = survey.find(name).into_diagnostic()?;
        operator.look_first_at(&session);
        return upgrade(
            &Upgrade { wait, ..Upgrade::new(&args, operator, &survey)? },
            operator,
            name,
            session.id(),
        )
        .map(|(outcome, _)| outcome);
    }
    let survey = operator.survey().into_diagnostic()?;
    let upgrade = Upgrade::new(&args, operator, &survey)?;
    let name = Bundle::decode(upgrade.bundle.clone()).into_diagnostic()?.manifest().name.clone();
    args.targets.running.get_or_insert(App::Named(name));
    args.targets.or_version = Some(upgrade.hash.into());
    many::run(&args.targets, &upgrade, operator, context.cluster_path)
}

struct Upgrade {
    bundle: Bytes,
    hash: blake3::Hash,
    assets: AssetSource,
    fail_unfinished: bool,
    wait: Duration,
}

impl Upgrade {
    fn new(args: &Args, operator: &mut Operator, survey: &Survey) -> Result<Self> {
        let bundle = find_bundle(operator, survey, &args.app)?;
        let (hash, assets) = (blake3::hash(&bundle), operator.assets.clone());
        Ok(Self { bundle, hash, assets, fail_unfinished: args.fail_unfinished, wait: args.wait })
    }
}

impl Action for Upgrade {
    const DONE: &str = "upgraded";

    fn seems_done(&self, session: &SessionSurvey) -> bool {
        self.hash == session.status().bundle || has_stopped(session)
    }

    fn take(&self, operator: &mut Operator, session: &SessionSurvey, _: &Context) -> Result<SessionResult> {
        if has_stopped(session) {
            return Ok(SessionResult::skipped("closing"));
        }
        operator.assets = self.assets.clone();
        operator.look_first_at(session);
        Ok(match upgrade(self, operator, &session.id().to_string(), session.id())? {
            (_, Upgraded::Unchanged) => SessionResult::skipped("on that version already"),
            (outcome, _) => SessionResult::Tried(outcome),
        })
    }
}

fn upgrade(
    upgrade: &Upgrade,
    operator: &mut Operator,
    name: &str,
    id: SessionId,
) -> Result<(Outcome, Upgraded)> {
    let hash = upgrade.hash.to_string();
    let outcome = match upgrade.fail_unfinished {
        true => operator.upgrade_failing_inputs(id, &upgrade.bundle, upgrade.wait),
        false => operator.upgrade(id, &upgrade.bundle, upgrade.wait),
    }
    .into_diagnostic()?;
    let (upgraded, why, text) = match &outcome {
        Upgraded::Done => (Some(true), None, format!("{name} now runs {hash}")),
        Upgraded::Unchanged => (Some(true), None, format!("{name} runs {hash} already")),
        Upgraded::Refused(why) => {
            let text = format!("{name} was not upgraded: {}", printable(why));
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
    let json = json!({ "id": id.to_string(), "app": hash, "upgraded": upgraded, "why": why });
    Ok((Outcome { json, text, is_success: upgraded == Some(true) }, outcome))
}
