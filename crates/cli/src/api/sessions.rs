//! What each operation does.

use std::time::Duration;

use statite_admin::{App, AppInfo, Created, NameError, Operator, SessionSurvey, Survey, Unheld};
use statite_cluster::service_for;
use statite_http::StatusCode;
use statite_net::{CellId, Grant};
use statite_protocol::wire::Wanted;
use statite_protocol::{BundleHash, End, Needs, RequestDigest, SessionId, SiteId, SiteName};

use super::Settings;
use super::messages::{LONGEST_ARGS, LONGEST_TOKEN_S, NewSession, NewToken, Session, SessionList, Token};
use super::problem::{Code, Problem};
use super::routes::{Answer, Input};
use crate::cluster_files::choose_site;
use crate::commands::session::close::{self, Options, has_closed};
use crate::commands::session::condition::waits_for;
use crate::commands::session::outcome::{Context, Outcome};
use crate::output::timestamp;

const CLOSED: &str = "closed";
const CLOSING_TIME: Duration = Duration::from_secs(5);

pub fn create(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (key, NewSession { name, site, app, args }) = (input.idempotency_key()?, input.body()?);
    let app = blake3::Hash::from_hex(app)
        .map_err(|_| Code::BadRequest.because("app: expected the hash that `statite deploy` printed"))?;
    require(!name.is_empty(), "name: it is empty")?;
    require(args.len() <= LONGEST_ARGS, &format!("args: it may have at most {LONGEST_ARGS} bytes"))?;
    statite_admin::check_form_of_name(&name)?;
    let site = known_site(operator, &site)?.1;
    if operator.stations_at(site).is_empty() {
        operator.catch_up()?;
    }
    if operator.stations_at(site).is_empty() {
        return Err(Code::UnknownSite
            .because(format!("site {site} has no stations, which a repeatable request needs")));
    }
    let describe = |operator: &mut Operator| {
        let state_bytes = usable_app(operator, input.settings, app.into())?.initial_memory;
        Ok::<_, Problem>(statite_admin::NewSession {
            needs: Needs { state_bytes, ..Needs::default() },
            args: args.clone().into(),
            ..statite_admin::NewSession::new(&name, known_site(operator, &site)?.0, App::Deployed(app.into()))
        })
    };
    let request = digest_of([key, &name, &site, &app.to_hex(), &args]);
    let (status, id) = match operator.create_once(request, (site, &name), describe)? {
        Created::Now(id) => (StatusCode::CREATED, id),
        Created::Earlier(id) => (StatusCode::OK, id),
    };
    Ok(Answer::new(status, find(operator, id)?.0))
}

pub fn list(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let site = input.site.as_ref().map(|name| known_site(operator, name)).transpose()?;
    let mut survey = operator.list(site.map(|(_, name)| name))?;
    if let Some(gap) = survey.gaps.first() {
        return Err(
            Code::Unavailable.because(format!("the list would lack sessions of site {}: {gap}", gap.site))
        );
    }
    add_closes(operator, &mut survey, |_| true)?;
    let held =
        survey.sessions().into_iter().filter(|it| !has_closed(&survey, it)).map(|it| Session::from(&it));
    let mut sessions =
        Vec::from_iter(held.chain(survey.unheld().iter().filter(|it| !it.is_unstarted).map(Session::from)));
    sessions.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(Answer::new(StatusCode::OK, SessionList { sessions }))
}

pub fn show(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    Ok(Answer::new(StatusCode::OK, find(operator, input.id()?)?.0))
}

pub fn close(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (session, _) = find(operator, input.id()?)?;
    if session.state == CLOSED {
        return Ok(Answer::new(StatusCode::OK, session));
    }
    let context =
        Context { cluster_path: &input.settings.cluster_path, say: &|text| tracing::warn!("{text}") };
    let outcome = close::close(&session.id, Options::waiting(CLOSING_TIME), operator, &context)
        .unwrap_or_else(Outcome::from);
    let (state, waits_for) =
        (outcome.json["state"].as_str(), outcome.json["waits_for"].as_str().map(String::from));
    match state {
        Some(state @ CLOSED) => {
            Ok(Answer::new(StatusCode::OK, Session { state: state.into(), waits_for, ..session }))
        }
        Some(state @ ("closing" | "unsaved")) => {
            Ok(Answer::new(StatusCode::ACCEPTED, Session { state: state.into(), waits_for, ..session }))
        }
        _ => Err(Code::Unavailable.because(outcome.text)),
    }
}

pub fn issue_token(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (id, NewToken { client, expires_in_s }) = (input.id()?, input.body()?);
    require(
        (1..=LONGEST_TOKEN_S).contains(&expires_in_s),
        &format!("expires_in_s: expected 1 to {LONGEST_TOKEN_S}"),
    )?;
    let (session, cell) = find(operator, id)?;
    if session.state == CLOSED {
        return Err(Code::SessionClosed.because(format!("session {id} has been closed")));
    }
    let cell = cell.ok_or_else(|| Code::Unavailable.because("no host that holds the session answers"))?;
    let end = operator.time() + Duration::from_secs(expires_in_s.into());
    let token = input
        .settings
        .operators
        .credential
        .issue_token(Grant { session: id.0, client, site: session.site, cell }, end);
    let token = token.expect("the server starts only with the API's credential");
    let expires_at = timestamp(token.certificate().expires.unwrap_or(end));
    Ok(Answer::new(StatusCode::CREATED, Token { token: token.to_string(), expires_at }))
}

fn require(holds: bool, otherwise: &str) -> Result<(), Problem> {
    holds.then_some(()).ok_or_else(|| Code::BadRequest.because(otherwise))
}

/// Stations store it, so it must never change.
fn digest_of(request: [&str; 5]) -> RequestDigest {
    let mut hasher = blake3::Hasher::new_derive_key("statite request to create a session");
    request.iter().for_each(|part| _ = hasher.update(blake3::hash(part.as_bytes()).as_bytes()));
    RequestDigest(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn known_site(operator: &mut Operator, name: &str) -> Result<(SiteId, SiteName), Problem> {
    if operator.cluster().sky.site_named(name).is_none() {
        operator.catch_up()?;
    }
    let unknown = |_| Code::UnknownSite.because(format!("the cluster has no site {name:.64?}"));
    choose_site(&operator.cluster().sky, Some(name)).map_err(unknown)
}

fn usable_app(operator: &mut Operator, settings: &Settings, hash: BundleHash) -> Result<AppInfo, Problem> {
    let known = settings.apps.lock().get(&hash).cloned();
    let info = match known {
        Some(info) => info,
        None => {
            let holders = operator.holders_of(hash);
            operator
                .app_info(&holders, hash)
                .inspect(|info| _ = settings.apps.lock().insert(hash, info.clone()))?
        }
    };
    for service in &info.services {
        service_for(&operator.cluster().file.services, service, &info.name, hash)
            .map_err(|why| Code::UnusableApp.because(why))?;
    }
    Ok(info)
}

/// Hosts that have restarted do not know whether a session was closed until they have replayed its log. Its stations do.
fn add_closes(
    operator: &mut Operator,
    survey: &mut Survey,
    is_wanted: impl Fn(SessionId) -> bool,
) -> Result<(), Problem> {
    let mut in_doubt = survey.sessions();
    in_doubt.retain(|it| is_wanted(it.id()) && it.is_open() && !it.is_current());
    in_doubt.retain(|it| !survey.recorded.contains_key(&it.id()));
    if in_doubt.is_empty() {
        return Ok(());
    }
    let records = operator.read_records(Wanted::Sessions(in_doubt.iter().map(SessionSurvey::id).collect()));
    let silent = records.silent();
    for site in in_doubt.iter().map(|it| it.status().site) {
        let stations = operator.stations_at(site);
        if !stations.is_empty() && stations.iter().all(|it| silent.contains(it)) {
            let why = format!("no station of site {site} answers, so a session there may have been closed");
            return Err(Code::Unavailable.because(why));
        }
    }
    survey.recorded.extend(records.sessions());
    Ok(())
}

/// With its cell, if that is known.
fn find(operator: &mut Operator, id: SessionId) -> Result<(Session, Option<CellId>), Problem> {
    let mut survey = operator.look_for(&id.to_string())?;
    add_closes(operator, &mut survey, |it| it == id)?;
    let closed = |name, site| Session {
        id: id.to_string(),
        name,
        site,
        state: CLOSED.into(),
        waits_for: None,
        app: None,
    };
    let ended = survey.recorded.get(&id).filter(|it| it.end != End::Open).and_then(|it| it.label.clone());
    match (survey.find(&id.to_string()), ended) {
        (Ok(held), _) if has_closed(&survey, &held) => {
            Ok((closed(held.status().name.clone(), held.status().site), None))
        }
        (Ok(held), _) => Ok((Session::from(&held), Some(held.cell))),
        (_, Some(label)) => Ok((closed(label.name, label.site), None)),
        (Err(NameError::Unheld(unheld)), _) => Ok((Session::from(&*unheld), unheld.cell)),
        (Err(NameError::Unknown(_)), _) => Err(Code::NotFound.because(format!("there is no session {id}"))),
        (Err(error), _) => Err(error.into()),
    }
}

impl From<&SessionSurvey> for Session {
    fn from(held: &SessionSurvey) -> Self {
        Self {
            id: held.id().to_string(),
            name: held.status().name.clone(),
            site: held.status().site,
            state: held.state_name().into(),
            waits_for: waits_for(held),
            app: Some(blake3::Hash::from(held.status().bundle).to_string()),
        }
    }
}

impl From<&Unheld> for Session {
    fn from(unheld: &Unheld) -> Self {
        Self {
            id: unheld.id.to_string(),
            name: unheld.name.clone(),
            site: unheld.site,
            state: unheld.state_name().into(),
            waits_for: Some(unheld.waits_for()),
            app: None,
        }
    }
}
