//! `statite session save`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use serde_json::json;
use statite_admin::{Operator, Records, SessionSurvey};
use statite_host::archive::{Archive, Saved};
use statite_protocol::wire::State;
use statite_protocol::{End, Facts, Index, Position, Saving};

use super::many::{self, Action, MANY, SessionResult, Targets};
use super::outcome::{Context, Outcome};
use super::save_set::{EarlierSaves, SaveSet};
use super::unlogged_save::UnloggedSave;
use super::{disagreement, doubtful_bases, find};
use crate::output::list;

/// How long a session is given to log that it has been saved, or its hosts to store that.
const LOGGING_TIME: Duration = Duration::from_secs(10);

const AT_STATIONS: &str = "The session has not logged this save yet. Its stations have recorded it, so a close keeps what came later";
const CLOSED_SINCE: &str = "The session has been closed since these disks were written, and may have taken inputs that this save lacks";
const REMEMBERED: &str = "The session has not logged this save yet. The hosts that answered will tell its next source, \
                          and a close then keeps what came later. If they may not return, close it only with --save";
const UNLOGGED: &str =
    "The session has not logged this save. If it runs again, use only `session close --save` to close it";
const OVERTAKEN: &str =
    "The session was closed while this save was being made, and may have taken inputs that it lacks";

pub const CHOOSE_A_STATE: &str = "Restore the state of a host that you trust, and give --accept-divergence";
pub const UNCONFIRMED: &str = "No source confirmed this save. It may be old: hosts that did not answer may hold \
                               later inputs that were acknowledged. Its last entries may never have been committed.";

/// Copy a session's newest base and the log after it, for `statite replay` and `session restore`
#[derive(clap::Args)]
#[command(
    after_help = "It works in any state, as long as one host that holds the session answers. The session
runs on, so to restore it with nothing lost, use `statite session close --save` instead. Exits with 1 if damage to
the logs has cut the save short, or a base from beyond them could not be kept, or its copies disagree, or
the session was closed meanwhile, or has not logged a save that it confirmed.

Examples:
  statite session save turbine-7 --out saved && statite replay saved --engine pulley
  statite session save --site north --out saves/monday"
)]
#[command(mut_arg("running", |it| it.visible_alias("app")))]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
    /// A directory that is new or empty. Only you will be able to read it. Of many sessions, each gets a directory in it
    #[arg(long, value_name = "DIRECTORY")]
    out: PathBuf,
    // It saves a session that has no source while a station is silent. There is no gain to measure. It is off because a
    // plain close could then delete inputs that the save lacks. Use it if the session will be closed only with --save or
    // --force. See journal/bugs/o2-documented-restore-loses-inputs.md.
    /// Save it although neither its source nor every station of its site can record that. If it runs on, close it only with --save
    #[arg(long, conflicts_with = MANY)]
    unrecorded: bool,
}

pub fn run(args: Args, operator: &mut Operator, context: &Context) -> Result<Outcome> {
    if let Some(name) = &args.targets.session {
        return save(name, &args.out, args.unrecorded, operator, context);
    }
    let failed = || format!("cannot use {}", args.out.display());
    let set = (!args.targets.dry_run)
        .then(|| SaveSet::open(&args.out))
        .transpose()
        .into_diagnostic()
        .wrap_err_with(failed)?;
    let action = SaveEach { earlier: EarlierSaves::read(&args.out), set };
    let outcome = many::run(&args.targets, &action, operator, context.cluster_path)?;
    if let Some(set) = action.set.filter(|_| outcome.is_success) {
        set.finish().into_diagnostic().wrap_err_with(failed)?;
    }
    Ok(outcome)
}

struct SaveEach {
    earlier: EarlierSaves,
    /// `None` in a dry run.
    set: Option<SaveSet>,
}

impl Action for SaveEach {
    const DONE: &str = "saved";

    fn seems_done(&self, session: &SessionSurvey) -> bool {
        self.earlier.has_whole_save_of(session.id())
    }

    fn take(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        context: &Context,
    ) -> Result<SessionResult> {
        if let Some(since) = self.earlier.since().filter(|_| self.seems_done(session)) {
            return Ok(SessionResult::skipped(format!("saved by an earlier run, at {since} or later")));
        }
        let set = self.set.as_ref().expect("a dry run saves nothing");
        let mut place = set.free_place_for(session);
        let mut outcome = save(&session.id().to_string(), &place, false, operator, context)?;
        // Among hundreds, nobody would read the warning that it may be old.
        outcome.is_success &= outcome.json["confirmed"] == true;
        if outcome.is_success {
            place = set.add(session, &place).into_diagnostic()?;
        }
        outcome.json["directory"] = place.to_string_lossy().into();
        Ok(SessionResult::Tried(outcome))
    }
}

fn save(
    name: &str,
    directory: &Path,
    unrecorded: bool,
    operator: &mut Operator,
    out: &Context,
) -> Result<Outcome> {
    let mut session = find(operator, name)?;
    let (archive, was_open) = (Archive::at(directory), session.is_open());
    archive.check_directory().into_diagnostic()?;
    // A close may come while this copies, or after it has been cut short.
    let unlogged = UnloggedSave::of(session.id(), out.cluster_path);
    let recorded = unlogged.record();
    let records = announce(operator, &mut session);
    ensure!(
        records.silent().is_empty() || unrecorded,
        "no source can log this save, and not every station answers ({}). If the session runs on, a plain close could \
         delete inputs that the save lacks. Start or revoke those stations; or give --unrecorded",
        list(records.silent())
    );
    if !records.silent().is_empty() {
        operator.have_save_witnessed(&session);
    }
    let Saved { host, base, through, confirmed, is_last, short_of, .. } =
        archive.save(operator, &session).into_diagnostic()?;
    let id = session.id().to_string();
    let mut text =
        format!("Saved {name} ({id}): the base at {base} and the log through {through}, from {host}");
    if let Some(end) = short_of {
        text += &format!("\n{} Keep the hosts' disks if you need those.", left_out(through, end));
    }
    if !confirmed {
        text += &format!("\n{UNCONFIRMED}");
    }
    for line in beyond_the_recovery(&session, Some(through)) {
        text += &format!("\n{line} This save lacks them. Keep that disk if you need them.");
    }
    let (mut kept, mut keeps_all) = (Vec::new(), true);
    for (host, base) in session.doubtful_bases().into_iter().filter(|_| !confirmed) {
        match doubtful_bases::keep(operator, &session, base, directory, out.cluster_path) {
            Ok(directory) => kept.push(directory),
            Err(error) => {
                text += &format!("\nThe base at {base} on {host} could not be saved: {error}");
                keeps_all = false;
            }
        }
    }
    kept.iter().for_each(|directory| text += &format!("\n{}", doubtful_bases::explain(directory)));
    let disputed = archive.disagreement().into_diagnostic()?;
    for host in disputed.iter().flat_map(|it| disagreement::other_hosts(&session, it)) {
        match disagreement::keep(operator, &session, host, directory) {
            Ok(directory) => kept.push(directory),
            Err(error) => text += &format!("\nThe state of {host} could not be saved: {error}"),
        }
    }
    if let Some(states) = disagreement::explain(directory) {
        text +=
            &format!("\n{states}\n{CHOOSE_A_STATE}. If the session serves again, make a new save instead.");
    }
    let is_overtaken = was_open && !is_last && operator.resurvey(&session).is_some_and(|it| !it.is_open());
    if was_open && records.get(session.id()).is_some_and(|it| it.end != End::Open) {
        text += &format!("\n{CLOSED_SINCE}");
    }
    if is_overtaken {
        text += &format!("\n{OVERTAKEN}");
    }
    // Without a confirmation, the log that takes the note may be a stale one. A disputed state may be the wrong one.
    let is_logged = confirmed
        && disputed.is_none()
        && operator.log_saving(&mut session, Saving::Through(through.index), LOGGING_TIME);
    let is_at_stations = records.has_any_answer() && records.silent().is_empty();
    let is_remembered = is_logged || is_at_stations || operator.remember_save(&session, LOGGING_TIME);
    match (is_remembered, &recorded) {
        _ if is_logged => unlogged.forget(),
        _ if is_at_stations => text += &format!("\n{AT_STATIONS}"),
        (true, _) => text += &format!("\n{REMEMBERED}"),
        (false, Ok(())) => text += &format!("\n{UNLOGGED} from any other machine"),
        (false, Err(error)) => {
            text += &format!("\n{UNLOGGED}, since no record can be kept here either: {error}")
        }
    }
    let json = json!({
            "id": id, "host": host, "base": base, "through": through.index, "confirmed": confirmed, "logged": is_logged,
            "diverged": Vec::from_iter(disputed.iter().flat_map(|it| &it.objectors)),
            "left_out": beyond_the_recovery(&session, Some(through)),
            "short_of": short_of.map(|end| end.index), "other_saves": Vec::from_iter(kept.iter().map(|it| it.to_string_lossy())),
    });
    let is_known = is_logged || (!confirmed && (is_remembered || recorded.is_ok()));
    let is_success = is_known && keeps_all && short_of.is_none() && !is_overtaken && disputed.is_none();
    Ok(Outcome { json, text, is_success })
}

/// From now on a close keeps all that the session has, until it is told how far this save goes.
///
/// Returns the stations' answers, unless the source has logged it. A close needs only one station, so each must know.
fn announce(operator: &mut Operator, session: &mut SessionSurvey) -> Records {
    let is_current = |state: &State| {
        !state.is_unconfirmed()
            && !matches!(state, State::ClosedSince | State::Unnoted(_) | State::Diverged(_))
    };
    let can_log = session.status().has_lease && session.state().is_some_and(is_current);
    if can_log && operator.log_saving(session, Saving::Through(Index(0)), LOGGING_TIME) {
        return Records::default();
    }
    operator.remember_save(session, LOGGING_TIME);
    operator.record(session.status().site, session.id(), Facts { is_saved: true, ..Facts::default() })
}

/// A line for each host that holds entries which the session's own log lacks, unless a save ends with them.
pub fn beyond_the_recovery(session: &SessionSurvey, saved: Option<Position>) -> Vec<String> {
    // Within a term, a log holds every shorter one.
    let is_saved = |end: Position| saved.is_some_and(|it| it.term == end.term && it.index >= end.index);
    let line = |(host, end)| {
        format!(
            "{host} holds entries up to {end} that a recovery left out, and that may have been acknowledged."
        )
    };
    let in_base = session.base_ahead().filter(|&(_, base)| !is_saved(base)).map(|(host, base)| {
        format!(
            "{host} has a base at {base}, with entries that no log has, and that may have been acknowledged."
        )
    });
    let is_passed_over =
        |end: &Position| saved.is_some_and(|it| Some(it) == session.accepted_end() && end.term > it.term);
    let in_other_log =
        session.holders.iter().filter(|(_, held)| is_passed_over(&held.served_end())).map(|(host, held)| {
            format!(
                "{host} holds entries up to {}, of a history that an operator seems to have given up.",
                held.served_end()
            )
        });
    session
        .left_out()
        .filter(|&(_, end)| !is_saved(end))
        .map(line)
        .chain(in_base)
        .chain(in_other_log)
        .collect()
}

pub fn left_out(through: Position, end: Position) -> String {
    format!(
        "The log goes on to {end}, but no host that answered could read the entry after {through}, or has the \
         version that it upgrades to. The rest is left out, and may hold inputs that were acknowledged."
    )
}
