//! Creating, finding and closing sessions. The rules are those of the commands, whose functions these call.

use std::time::Duration;

use statite_admin::{Created, NameError, Operator, Records, SessionSurvey, Survey, Unheld};
use statite_http::StatusCode;
use statite_net::CellId;
use statite_protocol::wire::{State, Wanted};
use statite_protocol::{End, RequestDigest, SessionId, SiteId, SiteName};

use super::messages::{Close, LONGEST_ARGS, NewSession, Session, SessionList};
use super::problem::{Code, Problem, require, start_of};
use super::routes::{Answer, Input};
use crate::cluster_files::choose_site;
use crate::commands::session::close::{self, Options, has_closed};
use crate::commands::session::condition::waits_for;
use crate::commands::session::outcome::{Context, Outcome};
use crate::commands::token::catch_up_briefly;

pub const CLOSED: &str = "closed";
const CLOSING_TIME: Duration = Duration::from_secs(5);

pub struct Found {
    pub session: Session,
    pub cell: Option<CellId>,
    pub held: Option<SessionSurvey>,
}

pub fn create(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let (key, NewSession { name, site, app, args }) = (input.idempotency_key()?, input.body()?);
    require(!name.is_empty(), "name: it is empty")?;
    require(args.len() <= LONGEST_ARGS, format!("args: it may have at most {LONGEST_ARGS} bytes"))?;
    statite_admin::check_form_of_name(&name)?;
    let site = known_site(operator, &site)?.1;
    let describe = |operator: &mut Operator, survey: &Survey| {
        let (bundle, needs) = input.settings.apps.find(operator, survey, &app)?;
        let new = statite_admin::NewSession::new(&name, known_site(operator, &site)?.0, bundle);
        Ok::<_, Problem>(statite_admin::NewSession { needs, args: args.clone().into(), ..new })
    };
    let request = digest_of([key, &name, &site, &app, &args]);
    let (status, id) = match operator.create_once(request, (site, &name), describe)? {
        Created::Now(id) => (StatusCode::CREATED, id),
        Created::Earlier(id) => (StatusCode::OK, id),
    };
    Ok(Answer::new(status, find(operator, id)?.session))
}

pub fn list(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let site = input.site.as_ref().map(|name| known_site(operator, name)).transpose()?.map(|(_, name)| name);
    let is_wanted = |it: SiteName| site.is_none_or(|site| site == it);
    let mut survey = operator.survey()?;
    operator.consult_stations(&mut survey, &Wanted::Open);
    if let Some(gap) = survey.gaps.iter().find(|it| is_wanted(it.site)) {
        return Err(
            Code::Unavailable.because(format!("the list could lack sessions of site {}: {gap}", gap.site))
        );
    }
    let mut held = survey.sessions();
    held.retain(|it| is_wanted(it.status().site));
    let unrecorded = held.iter().filter(|it| !survey.recorded.contains_key(&it.id()));
    let in_doubt = Vec::from_iter(unrecorded.filter(|it| may_have_closed(it)));
    if !in_doubt.is_empty() {
        let records = operator.read_records(Wanted::Sessions(in_doubt.iter().map(|it| it.id()).collect()));
        in_doubt.iter().try_for_each(|it| ensure_a_station_answers(operator, &records, it))?;
        survey.recorded.extend(records.sessions());
    }
    let (open, unheld) = (held.iter().filter(|it| !has_closed(&survey, it)), survey.unheld());
    let unheld = unheld.iter().filter(|it| is_wanted(it.site) && !it.is_unstarted);
    let mut sessions = Vec::from_iter(open.map(Session::from).chain(unheld.map(Session::from)));
    sessions.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(Answer::new(StatusCode::OK, SessionList { sessions }))
}

pub fn show(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    Ok(Answer::new(StatusCode::OK, find(operator, input.id()?)?.session))
}

/// A session that one station shows as closed is closed again, since only the command knows when that is final.
pub fn close(input: &Input, operator: &mut Operator) -> Result<Answer, Problem> {
    let id = find(operator, input.id()?)?.session.id;
    let context = Context { cluster_path: &input.settings.cluster_path, say: &|text| tracing::warn!(text) };
    let Outcome { json, text, is_success } =
        close::close(&id, Options::waiting(CLOSING_TIME), operator, &context).unwrap_or_else(Outcome::from);
    let (status, state) = match json["state"].as_str() {
        _ if is_success => (StatusCode::OK, CLOSED),
        Some(state @ ("closing" | "unsaved")) => (StatusCode::ACCEPTED, state),
        _ => return Err(Code::Unavailable.because(text)),
    };
    Ok(Answer::new(status, Close { id, state: state.into(), message: text }))
}

pub fn find(operator: &mut Operator, id: SessionId) -> Result<Found, Problem> {
    let is_held = |held: SessionSurvey| Found {
        session: Session::from(&held),
        cell: Some(held.cell),
        held: Some(held),
    };
    if let Some(held) = operator.find_by_stations(&id.to_string()) {
        return Ok(is_held(held));
    }
    let (mut survey, wanted) = (operator.survey()?, Wanted::Sessions(vec![id]));
    match survey.get(id) {
        Some(held) if may_have_closed(&held) => {
            let records = operator.add_records(&mut survey, wanted);
            ensure_a_station_answers(operator, &records, &held)?;
        }
        Some(_) => {}
        None => operator.consult_stations(&mut survey, &wanted),
    }
    let closed = |name, site| {
        let session =
            Session { id: id.to_string(), name, site, state: CLOSED.into(), waits_for: None, app: None };
        Found { session, cell: None, held: None }
    };
    let ended = survey.recorded.get(&id).filter(|it| it.end != End::Open).and_then(|it| it.label.clone());
    match (survey.find(&id.to_string()), ended) {
        (Ok(held), _) if has_closed(&survey, &held) => {
            Ok(closed(held.status().name.clone(), held.status().site))
        }
        (Ok(held), _) => Ok(is_held(held)),
        (_, Some(label)) => Ok(closed(label.name, label.site)),
        (Err(NameError::Unheld(it)), _) => {
            Ok(Found { session: Session::from(&*it), cell: it.cell, held: None })
        }
        (Err(NameError::Unknown(_)), _) => Err(match survey.silent_witnesses.first() {
            Some(station) => Code::Unavailable
                .because(format!("station {station} does not answer, and may know session {id}")),
            None => Code::NotFound.because(format!("there is no session {id}")),
        }),
        (Err(error), _) => Err(error.into()),
    }
}

/// Hosts that have restarted do not know whether a session was closed until they have replayed its log. Its stations do.
fn may_have_closed(held: &SessionSurvey) -> bool {
    held.is_open() && !(held.status().has_lease && held.state() == Some(&State::Serving))
}

fn ensure_a_station_answers(
    operator: &Operator,
    records: &Records,
    held: &SessionSurvey,
) -> Result<(), Problem> {
    let (site, silent) = (held.status().site, records.silent());
    let stations = operator.stations_at(site);
    if !stations.is_empty() && stations.iter().all(|it| silent.contains(it)) {
        let why = format!("no station of site {site} answers, so a session there may have been closed");
        return Err(Code::Unavailable.because(why));
    }
    Ok(())
}

/// Stations store it, so it must never change.
fn digest_of(request: [&str; 5]) -> RequestDigest {
    let mut hasher = blake3::Hasher::new_derive_key("statite request to create a session");
    request.iter().for_each(|part| _ = hasher.update(blake3::hash(part.as_bytes()).as_bytes()));
    RequestDigest(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn known_site(operator: &mut Operator, name: &str) -> Result<(SiteId, SiteName), Problem> {
    let choose = |operator: &Operator| choose_site(&operator.cluster().sky, Some(name)).ok();
    if choose(operator).is_none_or(|(_, site)| operator.stations_at(site).is_empty()) {
        catch_up_briefly(operator);
    }
    choose(operator)
        .ok_or_else(|| Code::UnknownSite.because(format!("the cluster has no site {:?}", start_of(name))))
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
