//! `statite session restore`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Report, Result, bail, ensure, miette};
use serde_json::json;
use statite_admin::{
    Awaited, Call, CallError, Liveness, Operator, OwnerError, Search, SessionSurvey, Survey,
};
use statite_host::archive::{Archive, ArchiveError, SavedState};
use statite_membrane::Engine;
use statite_protocol::wire::{Request, SessionStatus, State};
use statite_protocol::{End, MemberId, Position, Progress, SessionId, Trusting};

use super::close::{has_stopped, unrecorded_close};
use super::condition::waits_for;
use super::create::{NameCheck, namesakes, site_in_force};
use super::later_owners::LaterOwner;
use super::save::{CHOOSE_A_STATE, UNCONFIRMED, left_out};
use super::shortfall::Shortfall;
use super::{disagreement, doubtful_bases};
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::{count, list, printable};
use crate::service_args::{APPLY_IT, ensure_app_may_call};

const HOSTS_NAMED: usize = 8;
const DELETING_TIME: Duration = Duration::from_secs(5);
const HAD_LAST_TURN: &str = "Its app had its last turn before the save. It takes inputs again, and a close gives it no second last turn.";
const FLAG: &str = "--original-will-never-run";

/// Start a new session with the state of a saved one
#[derive(clap::Args)]
#[command(
    after_help = "The original must be closed or suspended. The new session has a new id, so its clients need new
tokens, and they join afresh. Exits with 1 if it is not on a majority of its hosts when the wait is over.

Examples:
  statite session close turbine-7 --save saved
  statite session restore turbine-7 --from saved"
)]
pub struct Args {
    /// The new session's name
    name: String,
    /// A directory written by `statite session save`
    #[arg(long, value_name = "DIRECTORY")]
    from: PathBuf,
    /// One of the cluster file's sites [default: the original's]
    #[arg(long)]
    site: Option<String>,
    // It restores without waiting for lost hosts. There is no gain to measure. It is off because the session
    // could then run twice. Use it once those disks are known to be gone. See journal/restoring.md.
    /// Restore although the original, or a session restored from it, cannot be reached. If it ever runs again, both sessions will
    /// serve clients and call the outside service, so first make sure that its hosts' disks never return
    #[arg(long)]
    original_will_never_run: bool,
    // It restores from a save that nothing can confirm. There is no gain to measure. It is off because the app
    // could get a wrong answer. Use it once the service's own record agrees with the save. See
    // journal/bugs/o7-restore-drops-answers.md.
    /// Restore an unconfirmed save that ends with effects which may never have been committed. If the original made others
    /// under their keys, these are not applied, and the app is given the answers to those. Also restore a save whose
    /// unanswered effects may have been rejected since, where that cannot be found out. They are called again.
    /// Also restore one whose replay made unanswered effects after it had diverged. The service may apply those twice
    #[arg(long)]
    accept_doubtful_effects: bool,
    // It restores a session whose source had damaged memory. There is no gain to measure. It is off because the damage
    // may instead be in the save's base. Use it if every host has diverged. See journal/bugs/r1595-diverged-source-ends-a-session.md.
    /// Restore a save whose replay differs from what its source recorded, or that was made while the session's copies
    /// disagreed, with the state that replay gives. Clients and the service may have been sent other outputs and effects than that state has made
    #[arg(long)]
    accept_divergence: bool,
    #[command(flatten)]
    name_check: NameCheck,
    /// The engine that replays the save here
    #[arg(long, default_value = "cranelift")]
    engine: Engine,
    /// How long to wait for its first commit
    #[arg(long, default_value = "30s", value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Duration,
}

pub fn run(args: Args, operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    // Replay first. It takes time, and the survey of hosts should be as recent as possible.
    let mut state = replay(&args)?;
    doubtful_bases::kept_in(&args.from).iter().for_each(|kept| out.warn(&doubtful_bases::explain(kept)));
    let mut survey = survey_once_settled(operator, &args)?;
    let (saved_at, cluster_at) = (state.saved.version, operator.cluster().file.protocol);
    ensure!(
        saved_at <= cluster_at,
        "nothing was restored, because the save is of protocol version {saved_at}, and this cluster is at {cluster_at}. \
         Finish its upgrade with `statite cluster raise {saved_at}`"
    );
    state.term = state.term.max(operator.last_term(&survey, state.saved.spec.id()));
    ensure_app_may_call(&operator.cluster().file.services, &state.bundle, APPLY_IT)?;
    let original = &state.saved.spec.clone();
    let (site, site_name) = site_in_force(operator, Some(args.site.as_deref().unwrap_or(&original.site)))?;
    operator.ensure_site_has_stations(site_name).into_diagnostic()?;
    if let Liveness::Alive(session) = operator.liveness(&survey, original.id()) {
        bail!("the original, {}", still_runs(&session));
    }
    let lineage: Vec<_> = original.ancestors.iter().map(|it| it.session).chain([original.id()]).collect();
    let is_earlier_attempt = |it: &SessionSurvey| {
        let status = it.status();
        status.name == args.name && status.restored_from == lineage && it.state() == Some(&State::Restoring)
    };
    let attempts: Vec<_> =
        survey.sessions().into_iter().filter(is_earlier_attempt).map(|it| it.id()).collect();
    let vouched_for = |survey: &Survey| {
        let copies = survey.unheld().into_iter().filter(|it| it.origin == lineage[0] && !it.is_unstarted);
        Vec::from_iter(copies.filter(|_| args.original_will_never_run))
    };
    operator.ensure_stations_answer(site_name).into_diagnostic()?;
    let name_check = args.name_check.run(operator, &mut survey, &args.name, |survey, id| {
        attempts.contains(&id) || vouched_for(survey).iter().any(|it| it.id == id)
    });
    let stopped = [&[original.id()], name_check.as_deref().unwrap_or_default()].concat();
    ensure_no_other_copy_runs(operator, &survey, &stopped, lineage[0])?;
    let silent_namesakes = vouched_for(&survey);
    let search = Search {
        survey: &survey,
        lineage,
        site: original.site,
        is_vouched_for: args.original_will_never_run,
        accepts_doubtful_effects: args.accept_doubtful_effects,
    };
    operator.check_owner(&search).map_err(|error| explain_refusal(error, FLAG))?;
    ensure!(
        state.diverged_effects == 0 || args.accept_doubtful_effects,
        "nothing was restored. {} Restore a save whose replay agrees with the log; or compare with the service's \
         records, and give --accept-doubtful-effects",
        other_bytes(&state)
    );
    ensure!(
        state.doubtful_effects == 0 || args.accept_doubtful_effects,
        "this save is unconfirmed, and ends with {} that may never have been committed. If the original made others \
         under the same keys, the service would skip these and give the app the answers to those. Save it again when \
         more of its hosts answer; or compare with the service's records, and give --accept-doubtful-effects",
        count(state.doubtful_effects, "unanswered effect")
    );
    // This is checked again once the last owner has stopped calling, but a refusal then would leave the state with nobody.
    let awaited = Awaited::in_save_of(original.id(), &original.ancestors, &state.effects_to_call());
    if !args.accept_doubtful_effects {
        operator.callers(&survey, search.lineage[0]).check_complete(&awaited).map_err(explain_doubt)?;
    }
    let abandoned = name_check?;
    operator.close_abandoned(&survey, &abandoned).into_diagnostic()?;
    operator.record_rejections_in_save(original, state.ledger.last_rejected());

    let spec = state.restore(operator, &args.name, site).into_diagnostic()?;
    let (id, cell, crew) = (spec.id(), operator.cell(), spec.founders.map(MemberId::host));
    // Only a founder that has the base on disk takes part in a commit.
    let has_committed = |operator: &mut Operator| {
        operator.source_of(id).ok().filter(|(_, it)| it.committed > Position::RESTORED.index)
    };
    // Take ownership only once the new session is durable. An owner that never came to exist could never give the state
    // up again.
    let has_committed = operator.within(args.wait, has_committed).is_some();
    // Once the copy has started, this command may die before its report, and a repeat would be refused.
    for warning in Shortfall::find(operator, &survey, &search.lineage, &state, id).warnings() {
        eprintln!("Warning: {warning}");
    }
    ensure_name_is_still_free(operator, &search, &args.name, id, &abandoned)?;
    let durable = has_committed && take_over(operator, &search, id)?;
    if durable {
        attempts.iter().for_each(|&attempt| delete_if_unstarted(operator, attempt));
        for namesake in silent_namesakes {
            let silent = operator.record_end(namesake.site, namesake.id, End::Closed).silent();
            if !silent.is_empty() {
                eprintln!("{}", unrecorded_close(namesake.id, &silent));
            }
        }
    }

    // Until it gave up the state, the original or another copy could have been resumed.
    let survey = operator.survey_of(&survey.answering_in(None));
    let shortfall = Shortfall::find(operator, &survey, &search.lineage, &state, id);
    let rejected = operator.callers(&survey, search.lineage[0]).rejections(&awaited).len();
    let repeated = (state.effects_to_call().len() - rejected) as u64;
    let restored = survey.get(id);
    ensure!(
        !restored.as_ref().is_some_and(|it| has_stopped(it) || !it.is_open()),
        "{}",
        OwnerError::Closed(id)
    );
    let mut text = match durable {
        true => format!("Restored {} as {id}, on {}\n", args.name, list(crew.map(|host| host.in_cell(cell)))),
        false => format!(
            "{} ({id}) has not started yet; keep the save, and start it with `statite session resume`\n",
            args.name
        ),
    };
    text.extend(explain_suspension(&state, restored.as_ref()));
    shortfall.later_owners.iter().for_each(|owner| text += &format!("{owner}\n"));
    text += &explain(&state, &shortfall, repeated);
    let Shortfall { missing, later_owners } = shortfall;
    let json = json!({
        "id": id.to_string(), "name": args.name, "site": site_name, "cell": cell, "crew": crew, "durable": durable,
        "restored_from": original.id().to_string(), "confirmed": state.saved.confirmed,
        "last_inputs": state.ledger.clients.last_inputs_in_state(),
        "unanswered_effects": repeated, "succeeded_effects": state.succeeded_effects(),
        "rejected_effects": rejected_effects(&state, repeated),
        "after_the_save": missing.filter(|_| later_owners.is_empty()),
        "later_owners": Vec::from_iter(later_owners.iter().map(LaterOwner::json)),
        "state": restored.as_ref().map(SessionSurvey::state_name),
        "short_of": state.saved.short_of.map(|end| end.index),
        "stopped_by": state.stopped_by.as_ref().map(|it| json!({ "entry": it.position, "how": it.why })),
        "unknown_calls": state.ledger.calls.without_known_outcome(),
        "diverged_effects": state.diverged_effects, "had_last_turn": state.had_last_turn,
    });
    out.print(json, &text);
    Ok(exit::verdict(durable))
}

fn replay(args: &Args) -> Result<SavedState> {
    let trusted = if args.accept_divergence { Trusting::Replay } else { Trusting::Source };
    let states = disagreement::explain(&args.from);
    let state =
        Archive::at(&args.from).final_state_trusting(args.engine, trusted).map_err(|error| match error {
            ArchiveError::Diverged(_) => {
                miette!("{error}. If the source was the one at fault, give --accept-divergence")
            }
            ArchiveError::Disputed if let Some(states) = &states => {
                miette!("{error}.\n{states}\n{CHOOSE_A_STATE}")
            }
            _ => Report::from_err(error),
        })?;
    states.iter().for_each(|it| eprintln!("Warning: {it}"));
    if let Some(divergence) = &state.stopped_by {
        eprintln!("Warning: The replay {divergence}. That entry and all later ones are left out.");
    }
    Ok(state)
}

fn other_bytes(state: &SavedState) -> String {
    let made =
        |effects| format!("The replay made {} after it had diverged", count(effects, "unanswered effect"));
    let changed = Some(state.diverged_effects - state.rekeyed_effects).filter(|&it| it > 0).map(|effects| {
        format!(
            "{}, with other bytes than the original's. Each keeps the original's key, so a service that has applied \
             the original's bytes skips these.",
            made(effects)
        )
    });
    let rekeyed = (state.rekeyed_effects > 0).then(|| {
        format!(
            "{}, for which the log has no key. Each may have other bytes than the original's, and so another key, \
             and the service may then apply both.",
            made(state.rekeyed_effects)
        )
    });
    Vec::from_iter(changed.into_iter().chain(rekeyed)).join(" ")
}

/// Until an earlier attempt that was cut short has settled, nobody can tell that it runs nothing.
fn survey_once_settled(operator: &mut Operator, args: &Args) -> Result<Survey> {
    let is_settled = |survey: &Survey| {
        let is_attempt = |it: &SessionStatus| it.name == args.name && !it.restored_from.is_empty();
        !survey.sessions().iter().any(|it| is_attempt(it.status()) && is_unsettled(it.state()))
    };
    let survey = operator.survey().into_diagnostic()?;
    if is_settled(&survey) {
        return Ok(survey);
    }
    let settled = operator.within(args.wait, |operator| operator.survey().ok().filter(is_settled));
    settled.map_or_else(|| operator.survey().into_diagnostic(), Ok)
}

/// Whether a session that is loading or being recovered may yet turn out to be `restoring`. One that has shown as that
/// goes back to waiting for its stations when it asks for their grants.
fn is_unsettled(state: Option<&State>) -> bool {
    matches!(state, None | Some(State::Recovering { .. } | State::AwaitsStations(_)))
}

/// Of two commands that both found the name free, the later one sees the other's session now. Copies of one state may
/// share it until one has started, since only the one that takes the state over is kept.
fn ensure_name_is_still_free(
    operator: &mut Operator,
    search: &Search,
    name: &str,
    id: SessionId,
    abandoned: &[SessionId],
) -> Result<()> {
    let has_started = |it: &SessionSurvey| {
        it.id() != id && !is_unsettled(it.state()) && it.state() != Some(&State::Restoring)
    };
    let other = namesakes(operator, search.survey, name, abandoned)
        .find(|it| it.origin() != search.lineage[0] || has_started(it));
    let Some(other) = other else { return Ok(()) };
    delete_if_unstarted(operator, id);
    bail!("session {} has been given the name `{name}` meanwhile, so {id} was not started", other.id())
}

/// Returns whether the new session owns the state and has started. If another restore won the race, the new session is
/// deleted.
fn take_over(operator: &mut Operator, search: &Search, id: SessionId) -> Result<bool> {
    match operator.take_ownership(search, id) {
        Ok(()) => Ok(true),
        Err(OwnerError::Undecided(_)) => Ok(false),
        Err(OwnerError::Effects(error)) if !error.is_doubt() => Ok(false),
        Err(error) => {
            delete_if_unstarted(operator, id);
            Err(explain_refusal(error, FLAG))
        }
    }
}

/// For a restored session that has lost its state to another. If this fails it stays in `restoring`, which is equally
/// safe.
fn delete_if_unstarted(operator: &mut Operator, session: SessionId) {
    operator.within(DELETING_TIME, |operator| {
        let (source, status) = operator.source_of(session).ok()?;
        if status.state.filter(|it| !is_unsettled(Some(it)))? != State::Restoring {
            return Some(());
        }
        let _ = operator.call(source, &Call::Node(Request::Close { session, force: true }));
        None
    });
}

/// `flag` is the option by which the operator asserts that the other session will never run.
pub fn explain_refusal(error: OwnerError, flag: &str) -> Report {
    let (session, silent) = match error {
        OwnerError::CouldRun { session, silent } => (session, silent),
        OwnerError::Effects(error) => return explain_doubt(error),
        OwnerError::RecordsLost(_) => {
            return miette!(
                "{error}. A session that was restored from it could still run, on disks that are not attached. Make sure \
             that none can, and give {flag}"
            );
        }
        error => return miette!("{error}"),
    };
    let doubt = if silent.is_empty() {
        "no host here can serve it or saw it closed, so it may be in another cluster, or on disks that are not attached"
            .into()
    } else {
        let more = if silent.len() > HOSTS_NAMED { " and more" } else { "" };
        let hosts = list(silent.iter().take(HOSTS_NAMED));
        format!("it, or a session restored from it, may be on hosts that do not answer ({hosts}{more})")
    };
    miette!(
        "a session with this state, {session}, could still run: {doubt}. Two sessions would then act on the same \
         state. Reach it and close it; or make sure that it can never start again, and give {flag}"
    )
}

pub fn explain_doubt(error: CallError) -> Report {
    if !error.is_doubt() {
        return miette!("{error}; try again");
    }
    miette!(
        "it has unanswered effects that may have been rejected since: {error}. The service could apply such an effect \
         after later ones. Try again when more hosts answer; or compare with the service's records, and give \
         --accept-doubtful-effects"
    )
}

/// Restores can leave several sessions with one `origin`, and only one of them may run. Hosts enforce that, but can be
/// misled by old disks or by an operator's wrong assertion, so it is checked here too.
pub fn ensure_no_other_copy_runs(
    operator: &mut Operator,
    survey: &Survey,
    except: &[SessionId],
    origin: SessionId,
) -> Result<()> {
    for other in survey.sessions().iter().filter(|it| it.origin() == origin && !except.contains(&it.id())) {
        // That wait hides a suspension.
        let has_given_it_up = other.is_held_by_stations()
            && operator
                .callers(survey, origin)
                .owner_known_to(other.id())
                .is_some_and(|it| it.session != other.id());
        ensure!(
            !other.may_run() || has_given_it_up,
            "another session with this state, {}",
            still_runs(other)
        );
    }
    Ok(())
}

fn still_runs(session: &SessionSurvey) -> String {
    let (name, id, state) = (printable(&session.status().name), session.id(), session.state_name());
    let first = match session.source() {
        Some(_) => {
            format!("Close it with `statite session close {id} --save DIRECTORY`, and restore that save")
        }
        None => format!("Save it, and close it with `statite session close --force {id}` first"),
    };
    format!("{name} ({id}), is {state} and can still emit. {first}")
}

/// The turn that is tried again may not have run yet.
fn explain_suspension(state: &SavedState, restored: Option<&SessionSurvey>) -> Option<String> {
    match restored.filter(|it| matches!(it.state(), Some(State::Suspended { .. }))).and_then(waits_for) {
        Some(waiting) => Some(format!("It is suspended, and waits for {waiting}\n")),
        None => state.ledger.suspension.as_ref().map(|it| {
            format!(
                "The original was suspended, because its app failed on {}. If this one fails too, it is suspended in turn; \
                 see `statite session show`.\n",
                it.failure.event
            )
        }),
    }
}

fn rejected_effects(state: &SavedState, repeated: u64) -> u64 {
    state.unanswered_effects() - state.succeeded_effects() - repeated
}

fn explain(state: &SavedState, shortfall: &Shortfall, repeated: u64) -> String {
    let saved = Progress::of(&state.ledger);
    let mut lines = vec![shortfall.of_original()];
    for (client, (first, last)) in shortfall.missing.iter().flat_map(|missing| &missing.clients) {
        lines.push(format!("  client {}: inputs {first} to {last}", client.0));
    }
    lines.extend(state.saved.short_of.map(|end| left_out(state.saved.through, end)));
    lines.extend(state.had_last_turn.then(|| HAD_LAST_TURN.into()));
    let unknown = state.ledger.calls.without_known_outcome();
    lines.extend((!unknown.is_empty()).then(|| {
        format!("These calls may or may not have been carried out. They are not sent again, and the app is told: {}.", list(&unknown))
    }));
    lines.extend((!state.saved.confirmed).then(|| UNCONFIRMED.into()));
    if repeated > 0 && state.diverged_effects > 0 {
        lines.push(format!(
            "It sends {} again. {}",
            count(repeated, "unanswered effect"),
            other_bytes(state)
        ));
    } else if repeated > 0 {
        lines.push(format!(
            "It sends {} again, under the original's keys.",
            count(repeated, "unanswered effect")
        ));
    }
    let known =
        [(state.succeeded_effects(), "successful answer"), (rejected_effects(state, repeated), "rejection")];
    for (answers, kind) in known.into_iter().filter(|&(answers, _)| answers > 0) {
        lines.push(format!("It gives the app {}, without calling again.", count(answers, kind)));
    }
    lines.push(format!(
        "It has taken {} from {}; --json lists each one's last. Clients need new tokens, and join afresh.",
        count(saved.inputs, "input"),
        count(saved.clients.len() as u64, "client")
    ));
    lines.join("\n")
}
