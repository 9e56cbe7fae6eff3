//! `statite cluster authority`: both keys are trusted until every credential has been renewed under the new one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, bail, ensure};
use statite_admin::Operator;
use statite_cluster::{ClusterFile, write_secret};
use statite_net::{Certificate, ClusterKey, Endorsement, Identity, ProcessId, Trust};

use super::change::{Change, Outcome};
use super::difference::differences;
use super::layout_change::{MAJORITY_ADVICE, require_witnesses};
use crate::cluster_files::read_key;
use crate::exit;
use crate::operator_args::OperatorArgs;

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  statite cluster authority add new.key
  statite keys renew --key new.key *.credential    # then give each host its own, and reload it
  statite cluster authority retire --key new.key && mv new.key cluster.key")]
pub enum Step {
    /// Make the cluster trust a second key as well
    Add {
        /// The new key's file, which is created if it does not exist
        new_key: PathBuf,
    },
    /// Permanently stop trusting the first key. --key must name the second
    Retire {
        // It shuts the old key out without waiting for renewals. There is no gain to measure. It is off because
        // that also shuts out honest hosts and clients. Use it after a leak. See
        // journal/bugs/s2-retired-key-after-empty-disk.md.
        /// Retire it even if that disconnects hosts or clients. Use this if the key has leaked
        #[arg(long)]
        force: bool,
        // It shuts the old key out of the hosts that are left. There is no gain to measure. It is off because it drops
        // what only the silent hosts have. Use it after a leak, if they cannot be waited for. See
        // journal/bugs/s2-retired-key-after-empty-disk.md.
        /// Retire it even if half of the hosts or more are silent. Changes that no host or station that answers has are lost, so it exits with 1
        #[arg(long, requires = "force")]
        without_majority: bool,
        // As for `apply`, which after a leak could sign the holder's changes. See journal/restarts-and-old-disks.md.
        /// Do not wait for silent hosts after others have restarted. If disks have been put back, a confirmed change that
        /// only the silent hosts have is lost
        #[arg(long, requires = "force")]
        give_up_silent_hosts: bool,
        /// What to do with changes that the hosts have and the cluster file lacks. Without this they are only listed
        #[arg(long, value_name = "CHOICE")]
        other_changes: Option<OtherChanges>,
    },
}

/// No signature tells another operator's change from that of somebody who has stolen the key.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum OtherChanges {
    /// Sign them with the new key
    Keep,
    /// Sign the cluster file without them. A revocation that the new key has signed stays
    Undo,
}

pub fn run(out: &OperatorArgs, key: Option<&Path>, step: Step) -> Result<ExitCode> {
    let mut change = Change::begin_with_layout_kept(out, key)?;
    // Nothing else would tell this operator or the terminals which keys to trust.
    ensure!(
        change.updates_cluster_file,
        "nothing was changed. The keys have to be written into {}, which has edits that are not applied. Apply them, \
         or discard them with `statite cluster pull --force`",
        out.cluster_path().display()
    );
    let outcome = match step {
        Step::Add { new_key } => add(&mut change, &new_key)?,
        Step::Retire { force, without_majority, give_up_silent_hosts, other_changes } => {
            retire(&mut change, force, without_majority, give_up_silent_hosts, other_changes, out)?
        }
    };
    out.print(outcome.json(), &outcome.text());
    Ok(exit::verdict(outcome.is_success()))
}

fn add(change: &mut Change, path: &Path) -> Result<Outcome> {
    if !path.exists() {
        write_secret(path, &ClusterKey::generate()).into_diagnostic()?;
    }
    let (new, file) = (read_key(path)?.authority(), change.current());
    ensure!(
        !file.revoked.authorities.contains(&new.fingerprint()),
        "that key has been retired; make another"
    );
    // If it was added from another machine, this one's cluster file still needs it.
    let is_old_key = change.key.authority() == file.authority;
    let lacks_endorsement = is_old_key && file.endorsements.iter().all(|it| it.successor != new);
    let needs_no_adding = new == file.authority || (change.cluster_file_trusts(&new) && !lacks_endorsement);
    match &file.trust().authorities[..] {
        trusted if trusted.contains(&new) && needs_no_adding => Ok(change.repeat()),
        // Another key may have been added already, by whoever else holds this one. That must not stop the operator.
        _ if is_old_key => {
            let endorsement = Endorsement::new(&change.key, new.clone());
            change.amend(|file| {
                file.next_authority = Some(new.clone());
                file.endorsements.retain(|it| it.successor != new);
                file.endorsements.push(endorsement.clone());
            })
        }
        _ => bail!("the cluster trusts two keys already; run `statite cluster authority retire` first"),
    }
}

fn retire(
    change: &mut Change,
    force: bool,
    without_majority: bool,
    gives_up_silent_hosts: bool,
    other_changes: Option<OtherChanges>,
    out: &OperatorArgs,
) -> Result<Outcome> {
    let (mut file, new) = (change.current(), change.key.authority());
    // An earlier run may have changed only the cluster file, or too few hosts.
    let has_retired = file.next_authority.is_none() && !file.revoked.authorities.is_empty();
    if has_retired && (change.operator.is_ahead() != Some(false) || unconfirmed_mark(out).exists()) {
        out.say("The cluster file has one key already, and that version is not known to be confirmed. It is sent again");
        let outcome = change.repeat();
        return Ok(confirm_retirement(change, outcome, out));
    }
    ensure!(
        file.next_authority.is_some(),
        "the cluster has one key; run `statite cluster authority add` first"
    );
    ensure!(file.next_authority.as_ref() == Some(&new), "name the new key with --key");
    // What the old key alone has signed will no longer count, so every host's revocations are collected first.
    let mut too_few = None;
    let mut collect = |change: &mut Change, hosts: &[ProcessId]| {
        let compared = change.operator.collect_from(hosts);
        too_few = change.operator.check_majority(&change.operator.quorum(), &compared).err();
        if let (false, Some(few)) = (without_majority, &too_few) {
            bail!("nothing was changed, because {few} answer. {MAJORITY_ADVICE}");
        }
        if too_few.is_some() {
            change.operator.spread_through_stations(&compared);
        }
        Ok(compared)
    };
    let everybody = change.everybody();
    let compared = collect(change, &everybody)?;
    file = chosen_file(change, other_changes)?;
    let cut_off = if force { Vec::new() } else { cut_off(change, &file, &new.clone().into()) };
    ensure!(
        cut_off.is_empty(),
        "nothing was changed. Renew these under the new key, or use --force:\n{}",
        cut_off.join("\n")
    );
    let lacks_stations = match require_every_station(&mut change.operator, &compared, gives_up_silent_hosts) {
        Err(silent) if !without_majority => return Err(silent),
        heard => heard.is_err(),
    };
    // The old key may have signed more meanwhile. What it signs after this is not confirmed.
    let warned = change.operator.announce_retirement(&compared);
    collect(change, &warned)?;
    file = chosen_file(change, other_changes)?;
    let others = file.trust().authorities.into_iter().filter(|it| *it != new);
    file.revoked.authorities.extend(others.map(|it| it.fingerprint()));
    change.drops_former_hosts = too_few.is_some();
    let outcome = change.commit(ClusterFile {
        authority: new,
        next_authority: None,
        rival_authorities: Vec::new(),
        ..file
    })?;
    let mut outcome = confirm_retirement(change, outcome, out);
    if let Some(few) = too_few {
        outcome.add_problem(format!(
            "{few} were asked, so a change that only the others have no longer counts. Make any such change again"
        ));
    } else if lacks_stations {
        outcome.add_problem(
            "a change that only silent hosts and stations have no longer counts. Make it again".into(),
        );
    }
    Ok(outcome)
}

/// What a station passes on may list more stations, which may have confirmed a later change.
fn require_every_station(
    operator: &mut Operator,
    hosts: &[ProcessId],
    gives_up_silent_hosts: bool,
) -> Result<()> {
    while operator.may_lack_a_change(hosts) {
        let asked = operator.cluster().file.book.stations.clone();
        require_witnesses(operator, hosts, gives_up_silent_hosts)?;
        operator.collect_from(hosts);
        if operator.cluster().file.book.stations.is_subset(&asked) {
            break;
        }
    }
    Ok(())
}

fn confirm_retirement(change: &mut Change, mut outcome: Outcome, out: &OperatorArgs) -> Outcome {
    outcome.require_majority(&change.operator);
    if outcome.is_success() {
        change.tell_stations_if_confirmed(&mut outcome);
    } else {
        // Hosts that have missed it accept the old key, so stations pass on even one that is not confirmed.
        change.operator.spread_through_stations(outcome.some_takers());
    }
    // Without the mark, `apply` still confirms it.
    let _ = if outcome.is_success() {
        fs::remove_file(unconfirmed_mark(out))
    } else {
        fs::write(unconfirmed_mark(out), "")
    };
    outcome
}

/// An empty file, which tells the repeat of a retirement from one that has no key to retire.
fn unconfirmed_mark(out: &OperatorArgs) -> PathBuf {
    out.cluster_path().with_added_extension("retiring")
}

fn chosen_file(change: &Change, choice: Option<OtherChanges>) -> Result<ClusterFile> {
    let (own, current) = (change.own(), change.current());
    let changes = differences(&own, &current);
    match choice {
        _ if changes.is_empty() => Ok(current),
        Some(OtherChanges::Keep) => Ok(current),
        Some(OtherChanges::Undo) => Ok(own),
        None => bail!(
            "nothing was changed. The hosts have these changes, which the cluster file lacks:\n{}\nIf the old key has \
             leaked, its holder may have made them. Give `--other-changes keep` or `--other-changes undo`. To keep only \
             some revocations, make those again with the new key, and undo the rest",
            changes.join("\n")
        ),
    }
}

/// Describes each host and connected client, station or forwarder that might be rejected if only `trust` were accepted.
fn cut_off(change: &mut Change, file: &ClusterFile, trust: &Trust) -> Vec<String> {
    let mut hosts = file.book.processes();
    hosts.retain(|&host| file.is_usable(host));
    let mut reasons = Vec::new();
    for (host, info) in hosts.iter().zip(change.operator.info_of(&hosts)) {
        match info.map(|it| Certificate::parse(&it.certificate)) {
            Ok(certificate) if certificate.as_ref().is_some_and(|it| trust.has_issued(it)) => {}
            Ok(_) => reasons.push(format!("host {} has a credential of the old key", host.number())),
            Err(error) => reasons.push(error.to_string()),
        }
    }
    let connected = change.operator.certificates_at(&hosts).into_iter();
    let is_needed = |it: &Certificate| match it.identity {
        Identity::Client(grant) => !file.revoked.has_client(grant),
        other => matches!(other, Identity::Forwarder { .. } | Identity::Station(_) | Identity::Api),
    };
    let old = connected.filter(|it| is_needed(it) && !trust.has_issued(it));
    reasons.extend(old.map(|it| format!("{} has a credential of the old key", it.identity)));
    reasons
}
