//! `statite session close`.

use std::path::PathBuf;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, ensure};
use serde_json::json;
use statite_admin::{Call, CallError, Liveness, NameError, Operator, OperatorError, SessionSurvey, Survey};
use statite_host::archive::{Archive, Saved};
use statite_protocol::wire::{Request, State, Wanted};
use statite_protocol::{End, HostId, Index, ProtocolVersion, Saving, SessionId, SiteName, StationId};

use super::condition::{waits_for, why_unsaved};
use super::many::{self, Action, MANY, SessionResult, Targets};
use super::outcome::{Context, Outcome};
use super::owed::Debts;
use super::restore::explain_doubt;
use super::save::beyond_the_recovery;
use super::save_set::place_of;
use super::unlogged_save::UnloggedSave;
use super::{doubtful_bases, forced_close, open_calls, owed};
use crate::output::list;

/// How long a forced close waits for a source to log it, before it tells each host directly.
const SOURCE_TIME: Duration = Duration::from_secs(3);
const MAY_STILL_CLOSE: &str = "Its source was asked to close it, so it may still close by itself. Try again";

/// End a session permanently. Pending outputs and effects are delivered, its clients are told, and its state is deleted
#[derive(clap::Args)]
#[command(
    after_help = "It stops taking inputs at once. It is closed when the outside service has answered every effect,
the app has had those answers, and every connected client has its outputs. It is kept until it is saved if it has
taken inputs since an earlier save, has unfinished inputs or jobs, or has a failure that the close has caused or hidden.
Exits with 1 if it is not closed when the wait is over. It is safe to repeat.

Examples:
  statite session close turbine-7 --save last
  statite session close turbine-7 --force
  statite session close --site north --save last"
)]
#[command(mut_arg("running", |it| it.visible_alias("app")))]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
    #[command(flatten)]
    options: Options,
}

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Save it once its turns have stopped, and before anything is deleted. The directory must be new or empty. Of many sessions, each gets a directory in it
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["force", "discard_unsaved"])]
    save: Option<PathBuf>,
    // It closes without another save. There is no gain to measure. It is off because it deletes acknowledged
    // inputs that the save lacks. Use it when that save will not be restored. See
    // journal/bugs/o2-documented-restore-loses-inputs.md.
    /// Delete it although it has taken inputs since it was last saved, has unfinished inputs or jobs, has an unsent call or a failure that its app was not told of, or has a base from beyond its logs that no save has kept
    #[arg(long, conflicts_with = MANY)]
    discard_unsaved: bool,
    // It ends a session that cannot close by itself. There is no gain to measure. It is off because it destroys
    // what is still owed. Use it once all that is wanted has been saved. See
    // journal/bugs/o11-close-loses-outputs.md.
    /// Discard pending outputs and effects, and whatever has not been saved. This works even if the session has no source
    #[arg(long, conflicts_with = MANY)]
    force: bool,
    // It closes although a restored session's rejections cannot be read. There is no gain to measure. It is off
    // because the service could apply an effect after later ones. Use it after comparing the service's record by
    // hand. See journal/bugs/r43-restore-repeats-a-rejected-effect.md.
    /// Call its unanswered effects although another session with its state may have had them rejected
    #[arg(long, conflicts_with_all = ["force", MANY])]
    accept_doubtful_effects: bool,
    /// How long to wait for it to close. With --save, that long again for it to stop, and for calls that are open
    #[arg(long, default_value = "10s", value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Duration,
}

impl Options {
    /// With no flag but `--wait`.
    pub fn waiting(wait: Duration) -> Self {
        Self { save: None, discard_unsaved: false, force: false, accept_doubtful_effects: false, wait }
    }
}

pub fn run(args: Args, operator: &mut Operator, context: &Context) -> Result<Outcome> {
    match &args.targets.session {
        Some(name) => close(name, args.options, operator, context),
        None => many::run(&args.targets, &args.options, operator, context.cluster_path),
    }
}

impl Action for Options {
    const DONE: &str = "closed";

    fn take(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        context: &Context,
    ) -> Result<SessionResult> {
        let save = self.save.as_ref().map(|directory| place_of(session, directory));
        close(&session.id().to_string(), Self { save, ..self.clone() }, operator, context)
            .map(SessionResult::Tried)
    }

    fn conclude(&self, operator: &mut Operator, is_at_site: impl Fn(SiteName) -> bool) -> Vec<String> {
        let doubt = |station| {
            format!(
                "Station {station} does not answer, and may lack a close that old disks could then undo. Run this command \
                 again when it answers or is revoked"
            )
        };
        operator.spread_closes(is_at_site).into_iter().map(doubt).collect()
    }
}

pub fn close(name: &str, mut args: Options, operator: &mut Operator, out: &Context) -> Result<Outcome> {
    let archive = args.save.as_deref().map(Archive::at);
    // These two must hear from every host that they can, however long that takes.
    let surveyed = match args.force || args.save.is_some() {
        true => operator.survey_for(name).map(|survey| (survey, args.wait)),
        false => operator.survey_within(name, args.wait),
    };
    let found = surveyed.and_then(|(survey, wait)| Ok((survey.find(name)?, survey, wait)));
    let (mut session, survey);
    (session, survey, args.wait) = match found {
        Ok(found) => found,
        Err(OperatorError::Name(NameError::Unheld(session))) if args.force => {
            operator.ensure_site_has_stations(session.site).into_diagnostic()?;
            return Ok(forced_close::of_unheld(&session, operator, out));
        }
        // A closed session is soon deleted, and its tombstones know it only by its id.
        Err(error) => {
            let id =
                name.parse().ok().filter(|&id| is_deleted(operator, id)).ok_or(error).into_diagnostic()?;
            let silent = record_close_of_deleted(operator, id);
            if args.force
                && let Some(outcome) = forced_close::of_deleted(id, operator, out)?
            {
                return Ok(outcome);
            }
            let is_saved = archive.is_none_or(|archive| archive.last_save_of(id).is_some());
            ensure!(is_saved, "{id} is closed and deleted, so it can no longer be saved");
            let json = json!({
                "id": id.to_string(), "closed": true, "state": "closed", "waits_for": null, "silent_stations": silent,
                "unconfirmed_clients": [],
            });
            let text =
                if silent.is_empty() { format!("{id} is closed") } else { unrecorded_close(id, &silent) };
            return Ok(Outcome { json, text, is_success: silent.is_empty() });
        }
    };
    operator.ensure_site_has_stations(session.status().site).into_diagnostic()?;
    operator.set_cell(session.cell);
    if args.force && !args.discard_unsaved {
        doubtful_bases::ensure_all_are_kept(&session, out.cluster_path)?;
    }
    for line in beyond_the_recovery(&session, None) {
        out.say(&format!("{line} Closing deletes them."));
    }
    if let Some([one, other]) = session.rival_histories() {
        out.say(&format!(
            "{one} and {other} hold different histories, and a save has only one. Closing can delete both."
        ));
    }
    if args.force && session.is_open() {
        let mut closer = Closer::new(&args, args.wait.min(SOURCE_TIME));
        let through_source = |operator: &mut Operator, session: &mut _| closer.close(operator, session);
        return forced_close::of_held(name, session, through_source, operator, out);
    }
    // A closed session stays for as long as clients collect their outputs, unless it is told not to.
    if args.force {
        match session.source() {
            Some(source) => {
                _ = operator.call(source, &Call::Node(Request::Close { session: session.id(), force: true }))
            }
            None => _ = operator.discard(&session).into_diagnostic()?,
        }
    }
    let mut closer = Closer::new(&args, args.wait);
    let saved =
        archive.map(|archive| stop_and_save(operator, &mut session, &archive, &mut closer)).transpose()?;
    let unlogged = UnloggedSave::of(session.id(), out.cluster_path);
    let is_remembered = survey.shows_unlogged_save(&session);
    let saving = match &saved {
        Some(saved) => saved.as_ref().map(|saved| Saving::Through(saved.through.index)),
        None if args.discard_unsaved => None,
        // Nothing is known to be saved by it.
        None => (is_remembered || unlogged.exists()).then_some(Saving::Through(Index(0))),
    };
    let may_close = match saving {
        Some(saving) => operator.log_saving(&mut session, saving, args.wait),
        None => saved.is_none(),
    };
    let mut is_closed = may_close && closer.close(operator, &mut session);
    // Only once its turns have stopped: if this command were cut short, the note would also give up later inputs.
    let is_unsaved = session.state() == Some(&State::Unsaved);
    let is_given_up = args.discard_unsaved
        && has_stopped(&session)
        && !is_closed
        && operator.log_saving(&mut session, Saving::Unwanted, args.wait);
    if is_given_up && is_unsaved {
        is_closed = closer.close(operator, &mut session);
    }
    if is_closed || is_given_up {
        unlogged.forget();
    }

    let silent = match is_closed {
        true => operator.record_end(session.status().site, session.id(), End::Closed).silent(),
        false => Vec::new(),
    };

    let (id, is_saved) = (session.id().to_string(), saved.map(|it| it.is_some()));
    let mut text = match closer.obstacle {
        _ if !silent.is_empty() => unrecorded_close(session.id(), &silent),
        _ if is_closed => format!("{name} is closed. Its id was {id}"),
        Some(error @ CallError::NeedsOperator) => {
            format!("{name} is not closed: {error}. An operator must run `statite session close {id}`")
        }
        Some(error) if !matches!(error, CallError::Unlogged) && closer.has_asked => {
            format!("{name} is not closed: {}\n{MAY_STILL_CLOSE}.", explain_doubt(error))
        }
        Some(error) if !matches!(error, CallError::Unlogged) => {
            format!("{name} has not begun to close: {}", explain_doubt(error))
        }
        _ => why_open(name, &session, closer.has_asked),
    };
    // It was deleted between two looks, so the work that was under way at the first may have been done.
    let has_missed_end = is_closed && session.is_open() && session.state() != Some(&State::Unsaved);
    let mut owed = session.status().owed();
    if has_missed_end {
        (owed.inputs, owed.jobs) = (None, 0);
    }
    let calls = if has_missed_end { &[][..] } else { &session.status().calls };
    let debts = Debts::of(&owed);
    if let Some(undone) = debts.undone().filter(|_| is_closed) {
        text += &format!("\nIts turns had stopped, so {undone}");
    }
    text.extend(open_calls::lines(calls).map(|line| format!("\nCall {line}")));
    if let Some((directory, is_saved)) = args.save.zip(is_saved) {
        text += &match is_saved {
            true => format!("\nAll that it acknowledged is saved in {}", directory.display()),
            false => "\nIt has not been saved; run this command again".into(),
        };
    }
    text.extend(debts.clients.iter().map(|line| format!("\n{line}")));
    let state = if is_closed { "closed" } else { session.state_name() };
    let waiting = waits_for(&session).filter(|_| !is_closed);
    let mut json = json!({
        "id": id, "closed": is_closed, "state": state, "waits_for": waiting, "saved": is_saved, "silent_stations": silent,
        "calls": open_calls::json(calls),
    });
    owed::add_to_json(&owed, &mut json);
    Ok(Outcome { json, text, is_success: is_closed && silent.is_empty() })
}

pub fn unrecorded_close(id: SessionId, silent: &[StationId]) -> String {
    format!(
        "{id} has ended, but {} did not record that, so old disks could bring it back. Run `statite session close {id}` \
         when every station answers or is revoked",
        list(silent)
    )
}

/// Returns the stations that may lack it. If none that answers knows the session's site, that is every silent one.
fn record_close_of_deleted(operator: &mut Operator, id: SessionId) -> Vec<StationId> {
    let records = operator.read_records(Wanted::Sessions(vec![id]));
    match records.get(id).and_then(|facts| facts.label) {
        Some(label) => operator.record_end(label.site, id, End::Closed).silent(),
        None => records.silent(),
    }
}

/// Stations have a close just before the log does, and for good. Old disks can show such a session as open.
pub fn has_closed(survey: &Survey, session: &SessionSurvey) -> bool {
    !(survey.holds_its_name(session) || (session.is_open() && has_stopped(session)))
}

/// It takes no more inputs.
pub fn has_stopped(session: &SessionSurvey) -> bool {
    session.source().is_some() && session.status().is_closing
}

/// `None` if the session does not stop in time. Its hosts keep it until they are told of the save, so nothing is lost if
/// this is cut short.
fn stop_and_save(
    operator: &mut Operator,
    session: &mut SessionSurvey,
    archive: &Archive,
    closer: &mut Closer,
) -> Result<Option<Saved>> {
    if let Some(saved) = archive.last_save_of(session.id()) {
        // Old disks may have taken it back to before the close, and it may have run on from there.
        ensure!(
            saved.reformed == session.status().crew.reformed,
            "the session has been recovered from disks since that save, which may lack what it has now; give a new directory"
        );
        return Ok(Some(saved));
    }
    archive.check_directory().into_diagnostic()?;
    // A session that may yet serve on is only told that a save has begun, since it would have no last turn while it awaits one.
    closer.is_for_save = session.status().crew.version >= ProtocolVersion::SEVEN && !has_stopped(session);
    let saving = if closer.is_for_save { Saving::Through(Index(0)) } else { Saving::Awaited };
    let has_stopped = operator.log_saving(session, saving, closer.wait)
        && (closer.close(operator, session) || session.state() == Some(&State::Unsaved));
    closer.is_for_save = false;
    if !has_stopped {
        return Ok(None);
    }
    await_answers(operator, session, closer.wait);
    archive.save_last(operator, session).map(Some).into_diagnostic()
}

/// A restored session calls again if the save lacks the answer. A service that is down is not waited for, since the
/// operator may need the save in order to force the close.
fn await_answers(operator: &mut Operator, session: &mut SessionSurvey, wait: Duration) {
    let has_them = |it: &SessionSurvey| it.source().is_some() && !it.status().expects_answer;
    if session.is_open() && !has_them(session) {
        operator.within(wait, |operator| {
            *session = operator.follow(session)?;
            (!session.is_open() || has_them(session)).then_some(())
        });
    }
}

fn why_open(name: &str, session: &SessionSurvey, has_asked: bool) -> String {
    let next = match session.state() {
        Some(State::Unsaved) => {
            return format!(
                "{name} has stopped, and is not closed: {}.\n\
                 `statite session close {name} --save DIRECTORY` saves them, and --discard-unsaved deletes them.",
                why_unsaved(session)
            );
        }
        Some(State::Closing { unconfirmed: true, .. }) => {
            "If nobody is left to confirm it, `session resume --accept-loss` lets it deliver what it owes"
        }
        Some(State::Finishing | State::Closing { .. }) => "It will close by itself then",
        Some(State::Disputed(_)) => "It can deliver what it owes once `session resume` has settled that",
        Some(state) if state.is_unconfirmed() && has_stopped(session) => {
            "It will close by itself once its recovered log is confirmed. `session show` says what that needs"
        }
        _ if has_asked => MAY_STILL_CLOSE,
        _ => "It has not begun to close, unless an earlier command has asked for that. Try again",
    };
    let waiting = waits_for(session).unwrap_or_else(|| "its source to log the close".into());
    format!(
        "{name} is not closed: when last seen, it waited for {waiting}.\n{next}; or --force discards what it owes.\n\
         `statite session close {}` tells whether it has closed since.",
        session.id()
    )
}

/// Closes a session through its source.
struct Closer {
    force: bool,
    is_for_save: bool,
    accepts_doubtful_effects: bool,
    wait: Duration,
    /// Why the source was not asked, the last time that it could have been.
    obstacle: Option<CallError>,
    /// A source may have logged the close, and that entry can be committed long afterwards.
    has_asked: bool,
}

impl Closer {
    fn new(args: &Options, wait: Duration) -> Self {
        Self {
            force: args.force,
            is_for_save: false,
            accepts_doubtful_effects: args.accept_doubtful_effects,
            wait,
            obstacle: None,
            has_asked: false,
        }
    }

    /// Returns whether it closed in time, and leaves `session` as it was last seen. The request is lost if the source fails
    /// before committing it, so it is repeated to each new source until the close is committed.
    fn close(&mut self, operator: &mut Operator, session: &mut SessionSurvey) -> bool {
        let (id, force) = (session.id(), self.force);
        let is_closed = operator.within(self.wait, |operator| {
            if let Some(source) = session.source().filter(|_| session.is_open()) {
                self.obstacle = self.ask(operator, source, session).err();
            }
            match operator.follow(session) {
                Some(newer) => *session = newer,
                None => return is_deleted(operator, id).then_some(true),
            }
            if matches!(self.obstacle, Some(CallError::NeedsOperator)) && session.is_open() {
                return Some(false);
            }
            let awaits_save = !force && session.state() == Some(&State::Unsaved);
            (awaits_save || !session.is_open()).then_some(!awaits_save)
        });
        is_closed == Some(true)
    }

    /// The source's reply is ignored: the next poll shows the outcome.
    fn ask(
        &mut self,
        operator: &mut Operator,
        source: HostId,
        session: &SessionSurvey,
    ) -> Result<(), CallError> {
        // It may have given up its state. It then calls nothing until it closes, and the owner may call the same effects.
        let is_stopped = |state: &State| matches!(state, State::Suspended { .. }) || state.is_unconfirmed();
        let request = |as_announced| match session.id() {
            session if self.is_for_save => Request::CloseForSave { session, as_announced },
            session if as_announced => Request::CloseAsAnnounced(session),
            session => Request::Close { session, force: self.force },
        };
        match session.state() {
            None | Some(State::Diverged(_)) if !self.force => {}
            Some(state) if !self.force && is_stopped(state) && session.status().unanswered_effects > 0 => {
                let Ok(survey) = operator.survey() else { return Ok(()) };
                let asked = operator.close_stopped(
                    source,
                    session,
                    &survey,
                    self.accepts_doubtful_effects,
                    request(true),
                );
                self.has_asked |= matches!(asked, Ok(()) | Err(CallError::Unlogged));
                asked?;
            }
            _ => {
                _ = operator.call_source(source, session, request(false));
                self.has_asked = true;
            }
        }
        Ok(())
    }
}

/// That no host reports the session does not prove that it closed. Its stations or its tombstones must say so.
pub fn is_deleted(operator: &mut Operator, id: SessionId) -> bool {
    let Some(survey) = operator.survey().ok().filter(|survey| survey.get(id).is_none()) else { return false };
    let records = operator.read_records(Wanted::Sessions(vec![id]));
    (records.is_closed_for_good(id) && operator.are_tombstones_stored(&survey, id))
        || (matches!(operator.liveness(&survey, id), Liveness::Stopped(_))
            && operator.is_close_stored(&survey, id))
}
