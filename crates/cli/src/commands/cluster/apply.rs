//! `statite cluster diff` and `apply`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, bail, miette};
use serde_json::json;
use statite_admin::{Operator, forgotten};
use statite_cluster::{Cluster, ClusterFile, Configuration};
use statite_net::{CellId, Plane, ProcessId};

use statite_sky::StationId;

use super::change::{Change, catch_up, connect};
use super::difference::differences;
use super::layout_change::{Checked, LayoutChange, MAJORITY_ADVICE, require_witnesses};
use super::revoke::DIALLING_TIME;
use crate::cluster_files::warn_of;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::list;

const ONLY_MERGES: &str = "The file has no edits, and another operator's version has replaced it. `apply` keeps that one, \
                           with the revocations and keys of both. Make any other change again";

#[derive(clap::Args, Default)]
#[group(id = "apply")]
pub struct Args {
    /// The edited file [default: the cluster file]
    pub file: Option<PathBuf>,
    // It removes a site or hosts that are still in use. There is no gain to measure. It is off because
    // their sessions stop. Use it when that is intended. See journal/bugs/o10-apply-skips-its-checks.md.
    /// Apply it even if that leaves sessions with no hosts to serve them. They are kept, and served again once the
    /// change is undone
    #[arg(long)]
    pub force: bool,
    // It lets a cluster that has lost half of its hosts remove them. There is no gain to measure. It is off because
    // a change can then be lost. Use it when those hosts are gone. See
    // journal/bugs/o82-rival-replaces-a-confirmed-layout.md.
    /// Apply it even if half of the hosts or more are silent. It is then not confirmed: the command exits with 1, and
    /// another operator's change may replace it
    #[arg(long)]
    pub without_majority: bool,
    // It lets hosts that have restarted go on without a dead one. There is no gain to measure. It is off because only
    // the operator knows whether disks were put back. Use it when a command names it. See journal/restarts-and-old-disks.md.
    /// Stop waiting for silent hosts after others have restarted, for later commands too. If disks have been put back, a
    /// confirmed change that only the silent hosts have may be lost. It needs no edit
    #[arg(long, conflicts_with = "without_majority")]
    pub give_up_silent_hosts: bool,
}

/// An edited cluster file, compared with the version in force.
struct Review {
    file: ClusterFile,
    changes: Vec<String>,
    /// Errors that `--force` does not override.
    mistakes: Vec<String>,
    stranded: Vec<String>,
    answering: Vec<ProcessId>,
    checked: Checked,
    /// The new stations of sites that have others.
    added: Vec<StationId>,
    /// The file is only an outdated version, and `pull` cannot replace it until the rival versions are signed into one.
    only_merges: bool,
}

pub fn diff(out: &OperatorArgs, path: Option<&Path>) -> Result<ExitCode> {
    let mut operator = connect(out)?;
    catch_up(&mut operator)?;
    let Review { file, changes, mut mistakes, stranded, answering, only_merges, .. } =
        review(&mut operator, path.unwrap_or(out.cluster_path()))?;
    if !only_merges && !file.has_layout_of(&operator.cluster().file) {
        mistakes.extend(match operator.check_majority(&operator.quorum(), &answering) {
            Ok(()) => {
                require_witnesses(&mut operator, &answering, false).err().map(|silent| silent.to_string())
            }
            Err(few) => Some(format!("{few} answer. {MAJORITY_ADVICE}")),
        });
    }
    let (version, refusals) = (operator.cluster().file.version, [mistakes, stranded].concat());
    let mut text = match () {
        () if only_merges => ONLY_MERGES.into(),
        () if changes.is_empty() => format!("It is the same as version {version}"),
        () => changes.join("\n"),
    };
    refusals.iter().for_each(|reason| text += &format!("\nIt would be refused: {reason}"));
    out.print(json!({ "version": version, "changes": changes, "refusals": refusals }), &text);
    Ok(exit::verdict(refusals.is_empty()))
}

pub fn apply(out: &OperatorArgs, key: Option<&Path>, args: Args) -> Result<ExitCode> {
    let Args { file: path, force, without_majority, give_up_silent_hosts } = args;
    let path = path.as_deref().unwrap_or(out.cluster_path());
    // A version in the cluster file that no host has goes out with this one, whichever file is applied.
    let is_delivery = Configuration::load(out.cluster_path()).is_ok_and(|it| !it.stamp.is_unsigned);
    let mut change =
        if is_delivery { Change::begin_delivery(out, key, force) } else { Change::begin(out, key) }?;
    let Review { mut file, changes, mistakes, stranded, answering, checked, added, only_merges } =
        review(&mut change.operator, path)?;
    if !mistakes.is_empty() {
        bail!("nothing was changed:\n{}", mistakes.join("\n"));
    }
    if !stranded.is_empty() && !force {
        bail!("nothing was changed, because it would strand sessions:\n{}", stranded.join("\n"));
    }
    // Even without an edit, since it ends the wait for later commands.
    if give_up_silent_hosts && change.operator.check_majority(&change.operator.quorum(), &answering).is_ok() {
        require_witnesses(&mut change.operator, &answering, true)?;
    }
    // A recovery would otherwise take their lack of records for a loss.
    if let Some(station) = change.operator.init_new_stations(&added, DIALLING_TIME).first() {
        bail!("nothing was changed, because station {station} does not answer");
    }
    let checked = Some(Checked { may_strand: force, ..checked });
    change.layout_change = LayoutChange {
        answering,
        needs_majority: !without_majority,
        gives_up_silent_hosts: give_up_silent_hosts,
        checked,
    };
    change.updates_cluster_file |= path == out.cluster_path();
    // The other revocations stay in force, and `authority retire` asks whether they are wanted.
    if file.next_authority.is_some() {
        file.revoked = ClusterFile::load(path).into_diagnostic()?.revoked;
        file.revoked.extend(&change.own().revoked);
    }
    // What rival versions have added is signed into one, so that a single file has it all.
    let known = &change.operator.cluster().configuration;
    let is_signed = !known.stamp.is_unsigned && known.is_in_one_version();
    let may_add_stations = changes.is_empty() || !file.book.stations.is_subset(&known.file.book.stations);
    let mut outcome = match () {
        () if only_merges => {
            out.warn(ONLY_MERGES);
            let merged = change.amend(|_| ())?;
            change.confirm_after(merged)?
        }
        () if changes.is_empty() && is_signed => change.confirm()?,
        () => change.apply(file)?,
    };
    change.tell_stations_if_confirmed(&mut outcome);
    if may_add_stations {
        outcome.require_earlier_stations(&mut change.operator);
    }
    change.operator.end_doubt(outcome.takers(), give_up_silent_hosts);
    let mut json = outcome.json();
    json["changes"] = json!(changes);
    out.print(json, &[changes, vec![outcome.text()]].concat().join("\n"));
    Ok(exit::verdict(outcome.is_success()))
}

fn review(operator: &mut Operator, path: &Path) -> Result<Review> {
    let mut file = ClusterFile::load(path).into_diagnostic()?;
    let wrong = |error| miette!("{} is wrong: {error}", path.display());
    file.sky.pin().map_err(wrong)?;
    let sky = file.sky.build().map_err(wrong)?;
    warn_of(&sky);

    let survey = operator.survey().into_diagnostic()?;
    let in_force = operator.in_force_on(&survey.answering_in(None)).into_diagnostic()?;
    let is_whole = in_force.file.book == operator.cluster().file.book;
    let survey = if is_whole { survey } else { operator.survey_under(&in_force) };
    // Before the first signed version, only hosts can say what the file was before it was edited.
    let old = if operator.cluster().configuration.stamp.is_unsigned { &in_force } else { operator.cluster() };

    file.revoked.extend(&old.file.revoked);
    file.protocol = file.protocol.max(old.file.protocol);
    file.endorsements.clone_from(&old.file.endorsements);
    // Like a revocation, an authority that another operator has added stays.
    let trusted = old.file.trust().authorities;
    if file.authority == old.file.authority && trusted.contains(file.newest_authority()) {
        file.next_authority.clone_from(&old.file.next_authority);
        file.rival_authorities.clone_from(&old.file.rival_authorities);
    }
    let has_lost = old.configuration.has_rival_at(path).into_diagnostic()?;
    let is_unedited = !Configuration::load(path).into_diagnostic()?.stamp.is_unsigned;
    let mut changes = differences(&old.file, &file);
    let is_outdated = !changes.is_empty() && (has_lost || file.version < old.file.version);
    let only_merges = is_outdated && is_unedited && !old.configuration.is_in_one_version();
    if only_merges {
        changes.clear();
    }
    let new = if only_merges { old.clone() } else { Cluster::new(file.clone(), sky) };
    let mut mistakes = if changes.is_empty() { Vec::new() } else { mistakes(&old.file, &new, has_lost) };
    if let hosts @ [_, ..] = &forgotten(&survey, &in_force, &new)[..] {
        mistakes.push(format!(
            "{} would leave the sky, and may hold a session; leave each in the sky, or revoke it, or drain it and \
             take it out of `book.hosts` and the sky in one change. One that has no address must first be put back in \
             `book.hosts`, with an `apply` of its own",
            list(hosts)
        ));
    }
    // A site's stations note nothing until they have copied every one that is listed.
    let joins_others = |it: &StationId| {
        !old.file.book.stations.contains(it) && old.file.stations_at(it.site).next().is_some()
    };
    let added: Vec<StationId> = new.file.stations().filter(joins_others).collect();
    for station in operator.await_stations(&added, DIALLING_TIME) {
        mistakes.push(format!("station {station} does not answer; start it before you list it"));
    }
    for (station, info) in added.iter().zip(operator.info_of_stations(&added)) {
        if info.is_ok_and(|it| !it.is_initialized) {
            mistakes.push(format!(
                "station {station} is not initialised; run its command once with --init before you list it"
            ));
        }
    }
    Ok(Review {
        mistakes,
        stranded: operator.stranded_after_closes(&survey, &in_force, &new),
        answering: operator.answering_with_removed(&survey),
        checked: Checked { old: in_force, new, may_strand: false },
        added,
        changes,
        file,
        only_merges,
    })
}

fn mistakes(old: &ClusterFile, Cluster { file: new, sky, .. }: &Cluster, has_lost: bool) -> Vec<String> {
    let mut mistakes = Vec::new();
    if has_lost {
        mistakes.push(format!(
            "the file is from a version {} that lost to another operator's, so it may undo their changes. Run `statite \
             cluster pull` and edit it again, or check `statite cluster diff` and delete the `signature` line",
            old.version
        ));
    }
    if new.version != old.version {
        mistakes.push(format!(
            "the file is from version {} and the cluster is at {1}, so it may undo other changes. Run `statite cluster \
             pull` and edit it again, or check `statite cluster diff` and set `version = {1}`",
            new.version, old.version
        ));
    }
    if new.epoch != old.epoch || new.mtu != old.mtu {
        mistakes.push("`epoch` and `mtu` cannot change while hosts run".into());
    }
    if new.trust().authorities != old.trust().authorities {
        mistakes.push("authorities are changed by `statite cluster authority`".into());
    }
    if new.protocol != old.protocol {
        mistakes.push("`protocol` is changed by `statite cluster raise`".into());
    }
    mistakes.extend(new.book.duplicate(&new.revoked.hosts));
    let hosts = new.book.host_ids();
    if let Some(host) = hosts.iter().find(|host| host.0 >= sky.host_count()) {
        mistakes.push(format!("{host} has an address and is not in the sky; add it there"));
    }
    for cell in CellId::all(new.book.cells()) {
        if let Some(host) = hosts.iter().find(|it| new.book.address(it.in_cell(cell), Plane::Live).is_none())
        {
            mistakes.push(format!("{host} has no address in cell {cell}; every host needs one in each"));
        }
    }
    for station in old.stations().filter(|&it| new.stations().all(|kept| kept != it)) {
        if sky.site_named(&station.site).is_some() {
            mistakes.push(format!("sessions may rely on station {station}; run `statite cluster revoke station {station}` before you take it out"));
        }
    }
    if hosts.len() < 3 {
        mistakes.push(format!("a session needs three hosts, and the book has {}", hosts.len()));
    }
    mistakes
}
