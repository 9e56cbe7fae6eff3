//! `statite session resume`.

mod lasting;
mod requests;

use std::time::Duration;

use miette::{IntoDiagnostic, Result, bail, ensure};
use serde_json::json;
use statite_admin::{Call, Liveness, Operator, OperatorError, Search, SessionSurvey, Survey};
use statite_protocol::wire::{Request, Resume, State};
use statite_protocol::{ClientId, Dispute, Rank};

use self::lasting::{known_to_stations, progress_of};
use self::requests::{ask_until_changed, await_note, end_suspension};
use super::condition::{advice, numbers, objections, waits_for};
use super::later_owners::LaterOwner;
use super::many::{self, Action, MANY, SessionResult, Targets};
use super::outcome::{Context, Outcome};
use super::restore::{ensure_no_other_copy_runs, explain_refusal};
use super::shortfall::{self, MAY_REPEAT};
use super::shown_loss::ShownLoss;
use crate::commands::cluster::revoke::await_logging;
use crate::output::list;

/// A recovery that needs no operator is confirmed within this time.
const CONFIRMING_TIME: Duration = Duration::from_secs(5);

/// Let a suspended session carry on
#[derive(clap::Args)]
#[command(
    after_help = "After a failure of the app, the session carries on from its state before the failing turn.
After a recovery that is contradicted or unconfirmed, carrying on may lose acknowledged inputs. Without
flags, the command then only says what is at risk and which flags accept that, and exits with 1.

Examples:
  statite session resume turbine-7
  statite session resume turbine-7 --accept-loss --bar 3
  statite session resume --running my-app"
)]
#[command(mut_arg("running", |it| it.visible_alias("app")))]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, clap::Args)]
struct Options {
    #[arg(skip)]
    session: String,
    /// Nobody reads each session's warnings in time, so whatever needs one fails.
    #[arg(skip)]
    is_one_of_many: bool,
    // It ends a recovery's wait. There is no gain to measure. It is off because acknowledged inputs may be
    // lost. Use it when the hosts or clients that are awaited will not return. See
    // journal/confirming-a-recovery.md.
    /// Accept that the recovered log may lack inputs that were acknowledged
    #[arg(long, conflicts_with = MANY)]
    accept_loss: bool,
    /// Permanently refuse these clients. Every client that has contradicted the recovered log must be named
    #[arg(long, value_name = "CLIENT", value_delimiter = ',', requires = "accept_loss", conflicts_with = MANY)]
    bar: Vec<u32>,
    // It resumes although the service is silent or disagrees. There is no gain to measure. It is off because
    // the service may have applied effects that the app has forgotten. Use it after comparing the service's record by hand. See
    // journal/bugs/r16-rejected-effect-disputes-a-recovery.md.
    /// Do not ask the outside service how many effects it has applied. New effects may then reuse numbers that it has seen
    #[arg(long, requires = "accept_loss", conflicts_with = MANY)]
    without_service: bool,
    // It resumes without waiting for the copy's hosts. There is no gain to measure. It is off because the
    // session could then run twice. Use it once those disks are known to be gone. See journal/restoring.md.
    /// Resume although a session that was restored from this state cannot be reached, or silent hosts may know of one, or
    /// of a close. If such a session ever runs again, both will serve clients and call the outside service
    #[arg(long, conflicts_with = MANY)]
    copy_will_never_run: bool,
    // It resumes although a restored session's rejections cannot be read. There is no gain to measure. It is off
    // because the service could apply an effect after later ones. Use it after comparing the service's record by
    // hand. See journal/bugs/r43-restore-repeats-a-rejected-effect.md.
    /// Call its unanswered effects although they may have been rejected, in a lost history or another session with its state
    #[arg(long, conflicts_with = MANY)]
    accept_doubtful_effects: bool,
    // It gets a session past an event that its app cannot handle. There is no gain to measure. It is off because the
    // app is never told. Use it when the app cannot be mended. See journal/bugs/o929-resume-drops-the-failed-event.md.
    /// Drop the timer, answer or joining on which the app failed, instead of trying it again
    #[arg(long, conflicts_with_all = ["accept_loss", MANY])]
    drop_event: bool,
    /// How long to wait for it to serve
    #[arg(long, default_value = "10s", value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Duration,
}

pub fn run(Args { targets, options }: Args, operator: &mut Operator, context: &Context) -> Result<Outcome> {
    match targets.session {
        Some(session) => resume(Options { session, ..options }, operator, context),
        None => many::run(&targets, &options, operator, context.cluster_path),
    }
}

impl Action for Options {
    const DONE: &str = "resumed";

    fn seems_done(&self, session: &SessionSurvey) -> bool {
        is_running(session)
    }

    fn take(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        context: &Context,
    ) -> Result<SessionResult> {
        if is_running(session) {
            return Ok(SessionResult::skipped(session.state_name()));
        }
        resume(
            Self { session: session.id().to_string(), is_one_of_many: true, ..self.clone() },
            operator,
            context,
        )
        .map(SessionResult::Tried)
    }
}

fn resume(args: Options, operator: &mut Operator, out: &Context) -> Result<Outcome> {
    let (survey, wait) = operator.survey_within(&args.session, args.wait).into_diagnostic()?;
    operator.end_after(wait);
    let (name, mut session) = (&args.session, survey.find(&args.session).into_diagnostic()?);
    operator.ensure_site_has_stations(session.status().site).into_diagnostic()?;
    operator.set_cell(session.cell);
    let bar = args.bar.iter().copied().map(ClientId).collect();
    let mut resume =
        Resume { accept_loss: args.accept_loss, bar, without_service: args.without_service, up_to: None };
    // A source that has just taken over may have yet to learn why the session stopped.
    operator.within(args.wait, |operator| {
        if session.state().is_none() {
            session = operator.follow(&session)?;
        }
        session.state().map(drop)
    });
    // Otherwise the operator would be asked to accept a loss that is about to be ruled out.
    operator.within(CONFIRMING_TIME.min(wait / 2), |operator| {
        if !args.accept_loss && may_confirm_itself(&session) {
            session = operator.follow(&session)?;
        }
        (args.accept_loss || !may_confirm_itself(&session)).then_some(())
    });

    let (mut risks, mut needs, mut loss) = (Vec::new(), None, None);
    if awaits_confirmation(&session) {
        operator.ensure_source_lists_stations(&session).into_diagnostic()?;
        let highest = operator.highest_mark(session.id());
        resume.up_to = Some(highest.unwrap_or_default());
        let is_behind = matches!(
            session.state(),
            Some(State::BehindStations(_) | State::AwaitsHosts { .. } | State::Disputed(_))
        );
        ensure!(
            !(is_behind && operator.is_served_elsewhere(&session)),
            "nothing was changed, because {name} is being served by another crew, whose commits its stations are noting now. \
             The hosts that answer have old disks. Reach the other hosts, or stop them first"
        );
        let known = known_to_stations(operator, &session);
        risks = [risks_of(operator, &session, &resume), known.risks].concat();
        let cause = match session.status().crew.is_confirmed()
            && matches!(session.state(), Some(State::Unmarked { .. }))
        {
            true => {
                "has no station's record of how far it had got. If no host's disk was put back, run `statite cluster \
                     add-stations --disks-are-current`"
            }
            false => "was recovered from disks",
        };
        // Showing a loss counts as the operator's having seen it.
        ensure!(!args.is_one_of_many, "nothing was changed, because it {cause}. Resume it by itself");
        out.say(&format!("{name} {cause}. Carrying on risks this:\n  {}", risks.join("\n  ")));
        let doubt = known.has_doubtful_effects.then_some(args.accept_doubtful_effects);
        needs = missing_flags(&session, &resume, doubt)?;
        let mark = highest.filter(|it| is_behind && it.generation != session.status().crew.reformed);
        loss = mark.map(|mark| ShownLoss::of(session.id(), mark, out.cluster_path));
        let has_changed = mark.is_some_and(|mark| source_has_shown_another(operator, &session, mark))
            || loss.as_ref().is_some_and(ShownLoss::has_changed);
        loss.iter().for_each(ShownLoss::record);
        ensure!(
            needs.is_some() || !has_changed,
            "nothing was changed, because the stations have noted more of {name} since you were shown what it would lose. \
             Another crew may be serving it. Reach the other hosts, or repeat this command to give that up too"
        );
        if needs.is_none()
            && !args.copy_will_never_run
            && let Some(gap) = operator.gap_hiding_an_end(&survey, &session)
        {
            bail!(
                "nothing was changed, because {name} may have been closed or restored since these disks were written: \
                 {gap}; or give --copy-will-never-run, if you know that it was not"
            );
        }
    } else if let Some(State::Suspended { .. } | State::Restoring) = session.state() {
        ensure!(
            resume.bar.is_empty(),
            "clients can be barred only after a recovery, and {name} is not in one"
        );
        if let Some(State::Suspended { event, .. }) = session.state() {
            let fate = match args.drop_event {
                true => "is dropped, unless this command fails",
                false => {
                    "is tried again, unless the app fails the inputs that waited for it instead. If it suspends the \
                          session again, upgrade the app or give --drop-event. But one that was waiting for the hosts' memory \
                          is dropped if it still finds none, unless the app exports statite_retry"
                }
            };
            out.say(&format!("{name} failed on {event}. A timer, an answer or a joining {fate}"));
        }
    } else if session.state() != Some(&State::Serving) {
        bail!("{name} cannot be resumed: {}", describe(&session));
    }
    let mut has_dropped = false;
    if needs.is_none() {
        if session.state() != Some(&State::Serving) && !session.status().is_closing {
            ensure_no_other_copy_runs(operator, &survey, &[session.id()], session.origin())?;
            // First, since the state may be taken over although this command fails, and then a repeat finds none.
            let owners = later_owners(operator, &survey, &session).into_iter().map(|it| it.to_string());
            for line in owners.chain(since_the_save(operator, &survey, &session)) {
                out.say(&line);
                risks.push(line);
            }
            ensure!(
                risks.is_empty() || !args.is_one_of_many,
                "nothing was changed, because another session has had its state. To accept that, resume it by itself"
            );
            take_over(operator, &survey, &session, &args)?;
        }
        if awaits_confirmation(&session) && operator.may_hide_a_save(&survey, &session) {
            ensure!(
                operator.assume_a_save(&session),
                "no host has stored that a silent one may have given a save of {name}; try again"
            );
        }
        let was_serving = session.state() == Some(&State::Serving);
        let was_suspended = matches!(session.state(), Some(State::Suspended { .. }));
        let late_acceptance = (resume.accept_loss && !awaits_confirmation(&session)).then_some(&resume);
        if let Some(&State::Suspended { position, .. }) = session.state() {
            end_suspension(operator, &mut session, position, &args)?;
            has_dropped = args.drop_event;
        } else {
            session = ask_until_changed(operator, session, &resume, &args)?;
        }
        if late_acceptance.is_some() || (!was_serving && !was_suspended) {
            await_note(operator, &mut session, late_acceptance, &args)?;
        }
    }

    // Only the confirmation of a recovery bars them by itself, and that may have come before this command's request.
    if matches!(session.state(), Some(State::Serving | State::OutOfRange | State::Overloaded)) {
        for &client in &resume.bar {
            ensure!(
                await_logging(operator, session.id(), client),
                "{name} has not logged that it refuses client {}; try again",
                client.0
            );
        }
    }

    let is_running = is_running(&session);
    loss.iter().filter(|_| is_running).for_each(ShownLoss::forget);
    let text = match &needs {
        Some(flags) => {
            format!("Nothing was changed. To accept this, run `statite session resume {name} {flags}`")
        }
        None if is_running => format!("{name} is {}", session.state_name()),
        None if has_dropped => {
            format!("That event is dropped, but {name} has stopped again: {}", describe(&session))
        }
        None => format!("{name} is not serving: {}", describe(&session)),
    };
    let json = json!({
        "id": session.id().to_string(), "resumed": is_running, "state": session.state_name(),
        "waits_for": waits_for(&session), "risks": risks, "needs": needs,
    });
    // A repeat would drop the next event.
    Ok(Outcome { json, text, is_success: is_running || has_dropped })
}

/// Whether there is nothing to resume.
fn is_running(session: &SessionSurvey) -> bool {
    !awaits_confirmation(session)
        && matches!(
            session.state(),
            Some(
                State::Serving
                    | State::OutOfRange
                    | State::Overloaded
                    | State::Finishing
                    | State::Closing { .. }
                    | State::Unsaved
                    | State::Closed
            )
        )
}

/// The loss may have been shown on another machine. A new source has forgotten that, so [`ShownLoss`] is kept too.
fn source_has_shown_another(operator: &mut Operator, session: &SessionSurvey, mark: Rank) -> bool {
    let call = Call::Node(Request::ShowLoss { session: session.id(), mark });
    session.source().is_some_and(|it| matches!(operator.call(it, &call), Err(OperatorError::Refused { .. })))
}

/// Those that have had the state since this session gave it up.
fn later_owners(operator: &mut Operator, survey: &Survey, session: &SessionSurvey) -> Vec<LaterOwner> {
    let id = session.id();
    let next = operator.callers(survey, session.origin()).owner_known_to(id).filter(|it| it.session != id);
    next.map_or_else(Vec::new, |_| LaterOwner::all(operator, survey, &session.lineage(), next, id))
}

/// For a restore that was cut short. Its original may have run on since, and only the save shows from where.
fn since_the_save(operator: &mut Operator, survey: &Survey, session: &SessionSurvey) -> Option<String> {
    let &original =
        session.status().restored_from.last().filter(|_| session.state() == Some(&State::Restoring))?;
    let in_all = match operator.liveness(survey, original) {
        Liveness::Stopped(Some(reached)) if !reached.1.has_loss_after(statite_protocol::Term(0)) => {
            format!(", which has {}", shortfall::describe(&reached.0.in_all(), " in all"))
        }
        _ => String::new(),
    };
    Some(format!(
        "This is a save of session {original}{in_all}. It lacks any inputs that were acknowledged after that save, by \
         that session or by another that was restored from it. {MAY_REPEAT}"
    ))
}

fn take_over(
    operator: &mut Operator,
    survey: &Survey,
    session: &SessionSurvey,
    args: &Options,
) -> Result<()> {
    let search = Search {
        survey,
        lineage: session.lineage(),
        site: session.status().site,
        is_vouched_for: args.copy_will_never_run,
        accepts_doubtful_effects: args.accept_doubtful_effects,
    };
    operator
        .take_ownership(&search, session.id())
        .map_err(|error| explain_refusal(error, "--copy-will-never-run"))
}

fn may_confirm_itself(session: &SessionSurvey) -> bool {
    matches!(
        session.state(),
        None | Some(State::Recovering { .. } | State::Unconfirmed { .. } | State::AwaitsStations(_))
    )
}

fn awaits_confirmation(session: &SessionSurvey) -> bool {
    session.state().is_some_and(State::is_unconfirmed)
}

fn describe(session: &SessionSurvey) -> String {
    let waiting = waits_for(session).map(|what| format!(", and waits for {what}")).unwrap_or_default();
    let advice = advice(session).map(|advice| format!("; {advice}")).unwrap_or_default();
    format!("it is {}{waiting}{advice}", session.state_name())
}

fn risks_of(operator: &mut Operator, session: &SessionSurvey, resume: &Resume) -> Vec<String> {
    let mut risks = Vec::new();
    if let Some(State::Disputed(dispute)) = session.state() {
        risks.extend(
            objections(dispute).iter().map(|it| format!("If this is true, the difference is lost: {it}.")),
        );
    }
    if let Some(State::AwaitsHosts { silent, ahead }) = session.state() {
        risks.extend((!ahead.is_empty()).then(|| {
            format!(
                "The session went on beyond this log, as shown by {}. All that it did since is lost.",
                list(ahead)
            )
        }));
        risks.extend((!silent.is_empty()).then(|| {
            format!(
                "If the session is running on {}, which did not answer, what it does there is lost.",
                list(silent)
            )
        }));
    }
    if let Some(State::BehindStations(stations)) = session.state() {
        risks.push(format!(
            "The session went on beyond this log, as noted at {}. All that it did since is lost.",
            list(stations)
        ));
    }
    let held = match progress_of(operator, session) {
        Some(progress) if !progress.clients.is_empty() => {
            let each = progress.clients.iter().map(|(client, last)| format!("{last} of client {}", client.0));
            format!(", whose last inputs are {}", list(each))
        }
        _ => String::new(),
    };
    risks.push(format!(
        "Its disks may be old. Whatever was acknowledged beyond its log{held}, is lost, and a client that saw more \
         is refused when it returns."
    ));
    if !resume.bar.is_empty() {
        risks.push(format!("It will refuse {} for good.", numbers(&resume.bar)));
    }
    if resume.without_service {
        risks.push(
            "New effects may reuse numbers that the outside service has seen. One that repeats a lost effect exactly has \
             its key, unless an earlier release sent that. The service applies any other as well as the lost one."
                .into(),
        );
    }
    risks
}

/// The full set of flags needed to resume, or `None` if all were given. If effects are doubtful, `doubt` says whether that has
/// been accepted.
fn missing_flags(session: &SessionSurvey, given: &Resume, doubt: Option<bool>) -> Result<Option<String>> {
    let mut objectors = Vec::new();
    match session.state() {
        Some(State::Disputed(Dispute { service: Some((applied, held)), .. })) if applied > held => {
            bail!("carrying on would reuse numbers that the outside service has seen: {}", describe(session))
        }
        Some(State::Disputed(dispute)) => objectors.extend(dispute.clients.keys().copied()),
        _ => {}
    }
    let mut flags = String::from("--accept-loss");
    objectors.iter().for_each(|client| flags += &format!(" --bar {}", client.0));
    let differs = matches!(session.state(), Some(State::Disputed(Dispute { service: Some(_), .. })));
    if differs || matches!(session.state(), Some(State::Unconfirmed { awaits_service: true, .. })) {
        flags += " --without-service";
    }
    if doubt.is_some() {
        flags += " --accept-doubtful-effects";
    }
    let is_accepted = given.accept_loss
        && doubt != Some(false)
        && (given.without_service || !differs)
        && objectors.iter().all(|client| given.bar.contains(client));
    Ok((!is_accepted).then_some(flags))
}
