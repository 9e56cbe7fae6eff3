//! `statite session create`.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use miette::{IntoDiagnostic, Report, Result, bail, miette};
use serde_json::json;
use statite_admin::{AssetSource, NameError, NewSession, Operator, OperatorError, SessionSurvey, Survey};
use statite_client::CellId;
use statite_membrane::Bundle;
use statite_protocol::{MemberId, Needs, SessionId, SiteId, SiteName};

use super::create_many;
use super::many::{HEADING, Pace};
use super::outcome::Outcome;
use crate::cluster_files::choose_site;
use crate::commands::deploy::{movable, movable_bundle};
use crate::output::list;
use crate::service_args::{APPLY_IT, ensure_app_may_call};

/// Start a session of an app over a site
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite session create turbine-7 --site north --app my-app
  statite session create turbine-8 --site north --app $HASH --args '{\"blade\": 2}' --json
  statite session create --from turbines.json --app my-app")]
pub struct Args {
    /// The session's name
    #[arg(required_unless_present = "from", conflicts_with_all = ["from", "parallel", "keep_going"])]
    name: Option<String>,
    /// One of the cluster file's sites; may be left out if there is only one
    #[arg(long)]
    pub site: Option<String>,
    /// The app's directory, or the hash that `statite deploy` printed
    #[arg(long, default_value = ".")]
    pub app: String,
    /// Given to the app's first turn
    #[arg(long, default_value = "", hide_default_value = true)]
    pub args: String,
    /// The cell to put it in [default: chosen by its site, and by the load that hosts measure]
    #[arg(long, value_name = "N")]
    pub cell: Option<u16>,
    #[command(flatten)]
    pub name_check: NameCheck,
    /// A JSON array of the sessions to create. Each has a `name`, and may have its own `site`, `args` and `cell`
    #[arg(long, value_name = "FILE", help_heading = HEADING)]
    pub from: Option<PathBuf>,
    #[command(flatten)]
    pub pace: Pace,
}

#[derive(clap::Args)]
pub struct NameCheck {
    // It goes on without waiting for silent hosts. There is no gain to measure. It is off because a token for that name
    // could then open the wrong session. Use it for a name that has never been used. See journal/endings-at-stations.md.
    /// Use the name although silent hosts may hold a session with it, of which no station that answers knows
    #[arg(long)]
    name_is_unused: bool,
}

impl NameCheck {
    /// See [`Operator::check_name`].
    pub fn run(
        &self,
        operator: &mut Operator,
        survey: &mut Survey,
        name: &str,
        may_share: impl Fn(&Survey, SessionId) -> bool,
    ) -> Result<Vec<SessionId>> {
        operator.check_name(survey, name, self.name_is_unused, may_share).map_err(|error| match error {
            OperatorError::Name(NameError::Unsure { .. }) => miette!("{error}; or give --name-is-unused"),
            _ => Report::msg(error),
        })
    }
}

/// What is asked for, of one session.
pub struct Order {
    pub name: String,
    pub site_name: SiteName,
    args: String,
    cell: Option<CellId>,
}

impl Order {
    /// Call it after a survey, which brings the operator's configuration up to date.
    pub fn new(
        operator: &Operator,
        name: String,
        site: Option<&str>,
        args: String,
        cell: Option<u16>,
    ) -> Result<Self> {
        let (_, site_name) = site_in_force(operator, site)?;
        let cells = operator.cluster().file.book.cells();
        if cell.is_some_and(|cell| cell >= cells) {
            bail!("the cluster has {cells} cells, numbered from 0");
        }
        Ok(Self { name, site_name, args, cell: cell.map(CellId) })
    }
}

/// An app's bundle, and what a new session of it needs.
pub type App = (Bytes, Needs);

pub fn run(args: Args, operator: &mut Operator) -> Result<Outcome> {
    let Some(name) = args.name.clone() else { return create_many::run(&args, operator) };
    let mut survey = operator.survey().into_diagnostic()?;
    let order = Order::new(operator, name, args.site.as_deref(), args.args, args.cell)?;
    create(operator, &mut survey, &order, &args.name_check, |operator, survey| {
        find_app(operator, survey, &args.app)
    })
}

pub fn find_app(operator: &mut Operator, survey: &Survey, app: &str) -> Result<App> {
    let bundle = find_bundle(operator, survey, app)?;
    let needs = first_needs(&Bundle::decode(bundle.clone()).into_diagnostic()?)?;
    Ok((bundle, needs))
}

/// `survey` is of every host. `app` is called once the name has been found to be free. If it is not, the error is an
/// [`OperatorError`].
pub fn create(
    operator: &mut Operator,
    survey: &mut Survey,
    order: &Order,
    name_check: &NameCheck,
    app: impl FnOnce(&mut Operator, &Survey) -> Result<App>,
) -> Result<Outcome> {
    let Order { name, site_name, .. } = order;
    operator.pass_over_silent_hosts(survey);
    operator.ensure_stations_answer(*site_name).into_diagnostic()?;
    let abandoned = name_check.run(operator, survey, name, |_, _| false)?;
    let (bundle, needs) = app(operator, survey)?;
    let (site, _) = site_in_force(operator, Some(site_name))?;
    let new = NewSession {
        needs,
        args: order.args.clone().into(),
        cell: order.cell,
        claims_name: true,
        ..NewSession::new(name, site, bundle)
    };
    operator.close_abandoned(survey, &abandoned).into_diagnostic()?;
    let spec = operator.create(&new).map_err(|error| match error {
        OperatorError::Unstarted { session: id, founders } => miette!(
            "{name} ({id}) was not seen to reach two hosts' disks in time; check {}. It may yet start. If it does not, run \
             `statite session close --force {id}`, and repeat this command",
            list(founders)
        ),
        error => Report::msg(error),
    })?;
    let (id, cell, crew) = (spec.id(), operator.cell(), spec.founders.map(MemberId::host));
    Ok(Outcome {
        json: json!({ "id": id.to_string(), "name": name, "site": site_name, "cell": cell, "crew": crew }),
        text: format!("Created {name} as {id}, on {}", list(crew.map(|host| host.in_cell(cell)))),
        is_success: true,
    })
}

/// Hosts would otherwise admit a session whose first copy they cannot build.
pub fn first_needs(bundle: &Bundle) -> Result<Needs> {
    let state_bytes = statite_membrane::check(bundle).into_diagnostic()?.initial_memory;
    Ok(Needs { state_bytes, ..Needs::default() })
}

/// The open sessions with this name, on the hosts that answered `before`. The `abandoned` ones have been closed since.
pub fn namesakes(
    operator: &mut Operator,
    before: &Survey,
    name: &str,
    abandoned: &[SessionId],
) -> impl Iterator<Item = SessionSurvey> {
    let sessions = operator.survey_of(&before.answering_in(None)).sessions();
    sessions.into_iter().filter(move |it| {
        before.holds_its_name(it) && it.status().name == name && !abandoned.contains(&it.id())
    })
}

/// Call it after a survey, which brings the operator's configuration up to date.
pub fn site_in_force(operator: &Operator, name: Option<&str>) -> Result<(SiteId, SiteName)> {
    let (cluster, version) = (operator.cluster(), operator.cluster().file.version);
    choose_site(&cluster.sky, name).map_err(|error| match name {
        Some(name) => miette!("version {version} of the configuration has no site {name:?}; {error}"),
        None => error,
    })
}

/// `app` is a project's directory, or the hash of a bundle that some host has. The operator is told where its assets are.
pub fn find_bundle(operator: &mut Operator, survey: &Survey, app: &str) -> Result<Bytes> {
    let bundle = read_bundle(operator, survey, app)?;
    ensure_app_may_call(&operator.cluster().file.services, &bundle, APPLY_IT)?;
    Ok(bundle.bytes().clone())
}

fn read_bundle(operator: &mut Operator, survey: &Survey, app: &str) -> Result<Bundle> {
    let Ok(hash) = blake3::Hash::from_hex(app) else {
        let bundle = movable_bundle(Path::new(app))?;
        operator.assets = AssetSource::Memory(bundle.loaded_parts());
        return Ok(bundle);
    };
    let mut hosts = Vec::from_iter(survey.answering().map(|(process, _)| process));
    let bytes = (operator.download(&mut hosts, hash.into()))
        .map_err(|_| miette!("no host that answers has the app {hash}; run `statite deploy`"))?;
    operator.assets = AssetSource::Hosts(hosts);
    movable(Bundle::decode(bytes).into_diagnostic()?)
}
