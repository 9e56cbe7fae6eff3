//! The steps of every configuration change: find the version in force, sign the next, and send it to the hosts.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, bail, ensure};
use serde_json::json;
use statite_admin::{Operator, OperatorError, stranded};
use statite_cluster::{Cluster, ClusterFile, Configuration, LayoutOrigin, Quorum, Signed, replace_file};
use statite_net::{Authority, ClusterKey, Plane, ProcessId, Rejection};
use statite_sky::SiteName;

use super::difference::differences;
use super::layout_change::{LayoutChange, RIVAL};
use crate::cluster_files::{load_cluster, signing_key};
use crate::operator_args::OperatorArgs;
use crate::output::{count, list};

/// How many processes are asked for the version in force. Asking thousands would delay a revocation.
const ASKED: usize = 64;
/// The timeout for each host, so that a frozen host does not delay a revocation.
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Change<'a> {
    /// Its `cluster()` is the version in force.
    pub operator: Operator,
    pub key: ClusterKey,
    out: &'a OperatorArgs,
    /// What the operator's cluster file says.
    local: Configuration,
    /// False if the cluster file has edits that are no part of this change.
    pub updates_cluster_file: bool,
    /// False if no host has said what is in force. One that answered a moment later would be given an unchecked file.
    may_publish: bool,
    /// The layout that this change was checked against, if it replaces that and no other.
    replaced: Option<LayoutOrigin>,
    /// The layout that a majority has taken, if hosts must record its confirmation.
    to_record: Option<LayoutOrigin>,
    pub layout_change: LayoutChange,
    /// For a retirement without a majority, which gives up on the hosts that are silent.
    pub drops_former_hosts: bool,
    /// For a change that is safe only as it was checked. In the cluster file, any later command would deliver it.
    pub is_saved_only_if_taken: bool,
}

/// Who has the new version.
pub struct Outcome {
    version: u64,
    /// With those that it removes or revokes, which count towards a majority.
    takers: Vec<ProcessId>,
    confirmed: Vec<ProcessId>,
    silent: Vec<ProcessId>,
    /// Why hosts could not take it, through a fault of their own. Like silent ones, they neither count towards a majority nor against it.
    host_faults: Vec<String>,
    problems: Vec<String>,
}

impl<'a> Change<'a> {
    pub fn begin(out: &'a OperatorArgs, key: Option<&Path>) -> Result<Self> {
        let local = load_cluster(out.cluster_path())?;
        let key = signing_key(&local, out.cluster_path(), key)?;
        // Use a fresh credential from the key, because this change may revoke the operator's usual one.
        let mut operator = Operator::new(&local, key.operator(), None).into_diagnostic()?;
        (operator.timeout, operator.keeps_own_version) = (TIMEOUT, true);
        catch_up(&mut operator)?;
        let (own, current) = (local.configuration.stamp, operator.cluster().configuration.stamp);
        let updates_cluster_file = !own.is_unsigned || !own.is_versioned() || own == current;
        let local = Configuration::clone(&local.configuration);
        Ok(Self {
            operator,
            key,
            out,
            local,
            updates_cluster_file,
            may_publish: true,
            replaced: None,
            to_record: None,
            layout_change: LayoutChange::default(),
            drops_former_hosts: false,
            is_saved_only_if_taken: false,
        })
    }

    /// For a change of whom the cluster trusts. A version that was signed while no host answered may have come from an old
    /// file, and this change would put it in force unchecked. So the hosts' layout is signed over it first.
    pub fn begin_with_layout_kept(out: &'a OperatorArgs, key: Option<&Path>) -> Result<Self> {
        Self::begin_keeping_layout(out, key, false, |_, _| true)
    }

    /// For delivering a file that has no edits. If it has revocations or keys that the hosts lack, it is from such a
    /// change, and its layout was only carried along.
    pub fn begin_delivery(out: &'a OperatorArgs, key: Option<&Path>, force: bool) -> Result<Self> {
        Self::begin_keeping_layout(out, key, force, |own, theirs| {
            let mut revoked = theirs.revoked.clone();
            revoked.extend(&own.revoked);
            revoked != theirs.revoked || own.trust().authorities != theirs.trust().authorities
        })
    }

    fn begin_keeping_layout(
        out: &'a OperatorArgs,
        key: Option<&Path>,
        may_strand: bool,
        is_carried_along: impl Fn(&ClusterFile, &ClusterFile) -> bool,
    ) -> Result<Self> {
        let mut change = Self::begin(out, key)?;
        let operator = &mut change.operator;
        if operator.is_ahead() == Some(false) {
            return Ok(change);
        }
        let survey = match operator.survey() {
            Ok(survey) => survey,
            // Hosts that reject this operator will reject the change too, and that says why.
            Err(error) => {
                return Ok(Self {
                    may_publish: !matches!(
                        error,
                        OperatorError::NoHostAnswers | OperatorError::OutOfTouch(_)
                    ),
                    ..change
                });
            }
        };
        let theirs = operator.in_force_on(&survey.answering_in(None)).into_diagnostic()?;
        let is_whole = theirs.file.book == operator.cluster().file.book;
        let under_theirs = if is_whole { None } else { Some(operator.survey_under(&theirs)) };
        let now = theirs.sky_time(Instant::now());
        let strands =
            !stranded(under_theirs.as_ref().unwrap_or(&survey), &theirs, operator.cluster(), now).is_empty();
        let own = operator.cluster();
        let [own_origin, their_origin] =
            [own, &theirs].map(|it| it.configuration.layout_origin().map(LayoutOrigin::numbers));
        let are_some_silent = survey.answering().count() < survey.hosts.len();
        // It was applied after theirs, and the hosts that confirmed it may be the silent ones.
        let may_be_confirmed = are_some_silent && their_origin.is_some() && their_origin < own_origin;
        let keeps_theirs = match () {
            () if own.configuration.stamp.is_unsigned => false,
            // Hosts of an earlier build would follow the newest version's layout.
            () if own.file.has_layout_of(&theirs.file) => {
                own.configuration.has_layout_of_a_rival() && is_carried_along(&own.file, &theirs.file)
            }
            // Another operator's change of the same layout has reached these hosts, and this one has not.
            () if their_origin == own_origin => true,
            () if may_be_confirmed && !strands => false,
            () => is_carried_along(&own.file, &theirs.file),
        };
        if keeps_theirs && may_be_confirmed && strands {
            // Sending it could strand a session, and signing theirs over it could undo it. A change of their version
            // does neither, and leaves it to the silent hosts, if they have it. But that would drop a change of keys.
            if own.file.trust().authorities != theirs.file.trust().authorities {
                ensure!(
                    may_strand,
                    "nothing was changed. The cluster file has keys that no host that answers has, and with them a sky or \
                     addresses that could strand a session. Silent hosts may have both. Try again when they answer, or \
                     send both with `statite cluster apply --force`, or use an earlier copy of the cluster file"
                );
                return Ok(change);
            }
            out.warn(
                "The cluster file has a sky or addresses that could strand a session, and no host that answers has \
                 them. Those of the hosts are kept, unless a silent host returns with the file's",
            );
            let has_two_keys = own.file.next_authority.is_some();
            let revoked = if has_two_keys { change.own() } else { change.current() }.revoked;
            change.operator.use_cluster(theirs);
            change.amend(|file| _ = file.revoked.extend(&revoked))?;
        } else if keeps_theirs {
            out.warn("The cluster file has a version that no host has. The hosts' sky, addresses, services and apps are kept");
            // This counts as a change of layout, so it must not overtake another operator's either.
            let from = own.configuration.layout_origin().filter(|_| !own.file.has_layout_of(&theirs.file));
            change.replaced = from;
            change.layout_change.answering = change.operator.answering_with_removed(&survey);
            change.amend(|file| *file = file.with_layout_of(&theirs.file))?;
            change.replaced = None;
        }
        Ok(change)
    }

    pub fn current(&self) -> ClusterFile {
        ClusterFile::clone(&self.operator.cluster().file)
    }

    pub fn cluster_file_trusts(&self, authority: &Authority) -> bool {
        self.local.file.trust().authorities.contains(authority)
    }

    /// The operator's own file, with the authorities and the protocol in force.
    pub fn own(&self) -> ClusterFile {
        let ClusterFile {
            authority, next_authority, rival_authorities, endorsements, revoked, protocol, ..
        } = self.current();
        let mut own = ClusterFile {
            protocol,
            authority,
            next_authority,
            rival_authorities,
            endorsements,
            ..ClusterFile::clone(&self.local.file)
        };
        own.revoked.authorities = revoked.authorities;
        own
    }

    /// Commits an edit of the version in force.
    ///
    /// While a key is being replaced, the changes that the operator's file lacks may have come from whoever else holds
    /// the old key. They stay out of that file, so that `retire` can show them. And the new key signs no revocation among
    /// them, which would make it permanent.
    pub fn amend(&mut self, edit: impl Fn(&mut ClusterFile)) -> Result<Outcome> {
        let (mut file, mut own) = (self.current(), self.own());
        edit(&mut file);
        edit(&mut own);
        if file.next_authority.is_none() || differences(&own, &file).is_empty() {
            return self.commit(file);
        }
        self.out.warn("The hosts have changes that the cluster file lacks. They stay in force, and `retire` will list them");
        if self.key.authority() != file.authority {
            file.revoked.clone_from(&own.revoked);
        }
        own.version = own.version.max(1);
        self.commit_and_keep(file, Some(own))
    }

    /// Signs `file` as the next version and sends it to the hosts. They keep the revocations of earlier versions, for as
    /// long as they trust the key that signed those.
    pub fn commit(&mut self, file: ClusterFile) -> Result<Outcome> {
        self.commit_and_keep(file, None)
    }

    /// Commits an edited file. If that changes the layout, hosts that have taken another change of it since this one was
    /// checked decline it, and if all do, nothing is changed.
    pub fn apply(&mut self, file: ClusterFile) -> Result<Outcome> {
        let checked = &self.operator.cluster().configuration;
        let changes_layout = checked.layout_origin_for(&file).is_none();
        self.replaced = changes_layout.then(|| checked.layout_origin().unwrap_or_default());
        let outcome = self.commit(file)?;
        if changes_layout { Ok(outcome) } else { self.confirm_after(outcome) }
    }

    /// `apply` succeeds only if the layout is confirmed, even one that its version only carried along.
    pub fn confirm_after(&mut self, outcome: Outcome) -> Result<Outcome> {
        if outcome.is_success() { self.confirm() } else { Ok(outcome) }
    }

    /// Gives the hosts the version in force once more. An earlier `apply` may have left its layout unconfirmed. If that
    /// had no majority, or another change has reserved a later number since, only a new version can be confirmed.
    pub fn confirm(&mut self) -> Result<Outcome> {
        let (current, quorum) = (self.operator.cluster().clone(), self.operator.quorum());
        let layout = current.configuration.layout_origin();
        self.replaced = layout;
        let told = self.publish(&current.configuration, self.everybody());
        let can_now_reserve = layout.is_some_and(LayoutOrigin::is_forced)
            && self.operator.check_majority(&quorum, &takers(&told)).is_ok();
        if can_now_reserve || !declining(&told).is_empty() {
            return self.amend(|_| ());
        }
        let doubt = self.conclude(&current.configuration, &quorum, &told);
        let mut outcome = Outcome::new(&current.file, told);
        outcome.problems.extend(doubt);
        Ok(outcome)
    }

    /// Says why the hosts have not confirmed the layout of `new`, if they have not.
    fn conclude(&mut self, new: &Configuration, quorum: &Quorum, told: &[Told]) -> Option<String> {
        let (layout, takers) = (self.replaced.and(new.layout_origin())?, takers(told));
        let doubt = match self.operator.check_majority(quorum, &takers) {
            Err(few) => format!("{few} have taken it"),
            Ok(()) if layout.is_forced() => "no majority had reserved it".into(),
            Ok(()) => {
                self.to_record = new.quorum().is_provisional().then_some(layout);
                return None;
            }
        };
        Some(format!(
            "it is not confirmed: {doubt}, so another operator's change may yet replace it. Run `statite cluster apply` \
             again when a majority answers"
        ))
    }

    /// `kept` is saved as the cluster file in place of the new version.
    fn commit_and_keep(&mut self, mut file: ClusterFile, kept: Option<ClusterFile>) -> Result<Outcome> {
        let old = self.operator.cluster().clone();
        let quorum = if self.drops_former_hosts { Quorum::of(&file.book) } else { self.operator.quorum() };
        // Versions under a retired key do not count, so its holder gains nothing by using up the numbers.
        let is_renumbered = file.authority != old.file.authority && old.file.version > u32::MAX.into();
        file.version = if is_renumbered { 1 << 32 } else { old.file.version.saturating_add(1) };
        let is_trusted = |file: &ClusterFile| file.trust().authorities.contains(&self.key.authority());
        ensure!(
            is_trusted(&old.file) && is_trusted(&file),
            "this key has been replaced; name the new one with --key"
        );
        let may_carry = !is_renumbered && self.replaced.is_none();
        let carried = old.configuration.layout_origin_for(&file).filter(|_| may_carry);
        let signed = match self.replaced {
            Some(from) => self.layout_change.prepare(&mut self.operator, &self.key, from, &mut file)?,
            None => Signed::with_quorum(&file, carried, &quorum, &self.key),
        };
        old.learn(std::slice::from_ref(&signed)).into_diagnostic()?;
        let path = self.out.cluster_path();
        let unchanged = fs::read(path).into_diagnostic()?;
        let sign = |kept| {
            Signed::with_quorum(&kept, self.local.layout_origin_for(&kept), &self.local.quorum(), &self.key)
        };
        let kept = kept.map_or_else(|| signed.clone(), sign);
        if !self.is_saved_only_if_taken {
            self.save(&kept, &old.file)?;
        }

        let new = old.newest();
        let mut told = self.publish_change(&old, &new);
        if self.is_saved_only_if_taken && !takers(&told).is_empty() {
            self.save(&kept, &old.file)?;
        }
        let (declined, doubt) = (declining(&told), self.conclude(&new.configuration, &quorum, &told));
        if !declined.is_empty() {
            if told.iter().all(|(_, result)| result.is_err()) {
                if self.updates_cluster_file {
                    replace_file(path, &unchanged, 0o644).into_diagnostic()?;
                }
                bail!(RIVAL);
            }
            // Each change has reached some hosts first. Gossip would bring them together anyway.
            self.replaced = None;
            self.operator.use_cluster(old.clone());
            told = self.publish_change(&old, &new);
            self.operator.catch_up_with(&declined);
        }
        let mut outcome = Outcome::new(&new.file, told);
        outcome.problems.extend(doubt);

        self.operator.catch_up_with(outcome.some_takers());
        let winner = &self.operator.cluster().configuration;
        let has_lost = if carried.is_some() {
            winner.stamp.version == file.version && winner.offer().first() != Some(&signed)
        } else {
            // A later number may be that of a change to this one.
            let is_rival = winner.layout_origin().is_some_and(|it| it.number() == file.version);
            (is_rival || !declined.is_empty()) && !winner.file.has_layout_of(&file)
        };
        if has_lost {
            outcome.problems.push(
                "another operator signed this version at the same time, and theirs won. Your revocations apply all \
                 the same; for anything else, run `statite cluster pull` and make the change again"
                    .into(),
            );
        }
        Ok(outcome)
    }

    fn save(&mut self, signed: &Signed, local_settings: &ClusterFile) -> Result<()> {
        if self.updates_cluster_file {
            signed.save(self.out.cluster_path(), local_settings).into_diagnostic()?;
            self.local = Configuration::load(self.out.cluster_path()).into_diagnostic()?;
        }
        Ok(())
    }

    /// Sends it to the old addresses first, so that removed hosts get it too. A host that has moved may be at either
    /// address.
    fn publish_change(&mut self, old: &Cluster, new: &Cluster) -> Vec<Told> {
        let mut told = self.publish(&new.configuration, self.everybody());
        self.operator.use_cluster(new.clone());
        let mut rest = by_urgency(new);
        rest.retain(|&it| old.file.book.address(it, Plane::Live) != new.file.book.address(it, Plane::Live));
        let has_answered =
            |result: &Result<_, _>| matches!(result, Ok(()) | Err(OperatorError::RivalLayout(_)));
        rest.retain(|it| !told.iter().any(|(host, result)| host == it && has_answered(result)));
        told.retain(|(host, _)| !rest.contains(host));
        told.extend(self.publish(&new.configuration, rest));
        told
    }

    /// Gives the hosts the version in force once more.
    pub fn repeat(&mut self) -> Outcome {
        let current = self.operator.cluster().clone();
        Outcome::new(&current.file, self.publish(&current.configuration, self.everybody()))
    }

    /// They keep it for hosts that return without it while the rest of this majority is silent. Only then do
    /// former hosts stop counting, and new stations begin to.
    pub fn tell_stations_if_confirmed(&mut self, outcome: &mut Outcome) {
        if outcome.is_success()
            && !self.operator.spread_through_stations(outcome.some_takers())
            && self.operator.is_bare_majority(&outcome.takers)
        {
            outcome.add_problem(
                "it is not confirmed: only a bare majority of the hosts and no station that counts has it, so one lost \
                 disk could drop it. A new station counts once `statite cluster apply` or `add-stations` has confirmed \
                 its addition. Run the command again when a station that counts or one more host answers"
                    .into(),
            );
        }
        if let Some(layout) = self.to_record.take().filter(|_| outcome.is_success()) {
            self.operator.record_confirmation(layout, &outcome.takers);
        }
    }

    /// Every process in the book, and the removed hosts that still count.
    pub fn everybody(&self) -> Vec<ProcessId> {
        [by_urgency(self.operator.cluster()), self.operator.removed_hosts()].concat()
    }

    /// A host counts as having taken it only once the operator has learnt what else it has. So a revocation finds out
    /// that the hosts have been replaced, or their replacement finds the revocation and passes it on.
    fn publish(&mut self, configuration: &Configuration, hosts: Vec<ProcessId>) -> Vec<Told> {
        if !self.may_publish {
            return hosts.into_iter().map(|host| (host, Err(OperatorError::Unreachable(host)))).collect();
        }
        let results = match self.replaced {
            Some(from) => self.operator.publish_change_of(from, &hosts, configuration),
            None => self.operator.publish(&hosts, configuration),
        };
        let mut told: Vec<_> = hosts.into_iter().zip(results).collect();
        let seen = self.operator.collect_from(&takers(&told));
        for (host, result) in told.iter_mut().filter(|(host, result)| result.is_ok() && !seen.contains(host))
        {
            *result = Err(OperatorError::Unreachable(*host));
        }
        told
    }
}

type Told = (ProcessId, Result<(), OperatorError>);

fn takers(told: &[Told]) -> Vec<ProcessId> {
    told.iter().filter(|(_, result)| result.is_ok()).map(|&(host, _)| host).collect()
}

fn declining(told: &[Told]) -> Vec<ProcessId> {
    let declined = told.iter().filter(|(_, result)| matches!(result, Err(OperatorError::RivalLayout(_))));
    declined.map(|&(host, _)| host).collect()
}

impl Outcome {
    fn new(file: &ClusterFile, told: Vec<Told>) -> Self {
        let mut outcome = Self {
            version: file.version,
            takers: takers(&told),
            confirmed: Vec::new(),
            silent: Vec::new(),
            host_faults: Vec::new(),
            problems: Vec::new(),
        };
        for (host, result) in told.into_iter().filter(|&(host, _)| file.is_usable(host)) {
            match result {
                Ok(()) => outcome.confirmed.push(host),
                Err(OperatorError::Unreachable(_) | OperatorError::OutOfTouch(_)) => {
                    outcome.silent.push(host)
                }
                Err(
                    error @ (OperatorError::NotStored { .. }
                    | OperatorError::Rejected {
                        reason:
                            Rejection::PeerCredential(_)
                            | Rejection::Version { .. }
                            | Rejection::PeerOutdated { .. },
                        ..
                    }),
                ) => outcome.host_faults.push(error.to_string()),
                Err(error) => outcome.problems.push(error.to_string()),
            }
        }
        outcome.silent.sort();
        if outcome.confirmed.is_empty() {
            outcome.problems.push("no host has it yet; run `statite cluster apply` when one answers".into());
        }
        outcome
    }

    /// A key's retirement asks a majority, and drops whatever that key has signed and those lack. And a majority that lacks
    /// the retirement goes on confirming what that key signs.
    pub fn require_majority(&mut self, operator: &Operator) {
        self.problems.extend(operator.check_majority(&operator.quorum(), &self.takers).err().map(|few| {
            format!(
                "it is not confirmed: {few} have it, and the others could confirm a change without it. Run the command \
                 again when a majority answers"
            )
        }));
    }

    /// For a version that may have added stations. A rival of a bare majority waits only for those that it has heard of.
    pub fn require_earlier_stations(&mut self, operator: &mut Operator) {
        if self.is_success()
            && operator.is_bare_majority(&self.takers)
            && let lacking @ [_, ..] = &operator.first_stations_lacking_configuration()[..]
        {
            self.problems.push(format!(
                "it is not confirmed: only a bare majority of the hosts has it, and these stations do not show it: {}. Run \
                 the command again when they or one more host answers",
                list(lacking)
            ));
        }
    }

    /// For a revoked client. Its crew may be among the silent hosts, which then hear of it from the site's stations.
    pub fn require_a_station(&mut self, operator: &mut Operator, site: Option<SiteName>) {
        if self.is_success()
            && !(self.silent.is_empty() && self.host_faults.is_empty())
            && let lacking = operator.sites_lacking_configuration(site)
            && !lacking.is_empty()
        {
            self.problems.push(format!(
                "it is not confirmed: the session may be on hosts that lack it, and no station of {} has it. Run the \
                 command again when they or a station answer",
                list(lacking)
            ));
        }
    }

    pub fn takers(&self) -> &[ProcessId] {
        &self.takers
    }

    pub fn some_takers(&self) -> &[ProcessId] {
        &self.confirmed[..self.confirmed.len().min(ASKED)]
    }

    pub fn add_problem(&mut self, problem: String) {
        self.problems.push(problem);
    }

    pub fn is_success(&self) -> bool {
        self.problems.is_empty()
    }

    pub fn json(&self) -> serde_json::Value {
        let silent: Vec<_> = self.silent.iter().map(ToString::to_string).collect();
        json!({
            "version": self.version,
            "confirmed": self.confirmed.len(),
            "silent": silent,
            "host_faults": self.host_faults,
            "problems": self.problems,
        })
    }

    pub fn text(&self) -> String {
        let mut lines = vec![format!(
            "Version {} is in force on {}",
            self.version,
            count(self.confirmed.len() as u64, "host")
        )];
        if !self.silent.is_empty() {
            lines.push(format!("These do not answer, and will get it from a peer: {}", list(&self.silent)));
        }
        lines.extend(self.host_faults.iter().map(|error| format!("Not counted, because {error}")));
        lines.extend(self.problems.iter().map(|problem| format!("But {problem}")));
        lines.join("\n")
    }
}

pub fn connect(out: &OperatorArgs) -> Result<Operator> {
    let mut operator = out.connect()?;
    operator.keeps_own_version = true;
    Ok(operator)
}

/// Switches the operator to the newest signed version that hosts know, ignoring any edits to its own file.
pub fn catch_up(operator: &mut Operator) -> Result<()> {
    let mut hosts = by_urgency(operator.cluster());
    hosts.truncate(ASKED);
    let answering = operator.collect_from(&hosts);
    operator.await_catching_up(&answering);
    // Without a host to say what is in force, edits that nobody has checked would pass for that.
    if operator.cluster().configuration.stamp.is_unsigned {
        operator.survey().into_diagnostic()?;
    }
    Ok(())
}

/// Every process, beginning with those that are over a site.
pub fn by_urgency(cluster: &Cluster) -> Vec<ProcessId> {
    let (sky, now) = (&cluster.sky, cluster.sky_time(Instant::now()));
    let overhead: Vec<_> = sky.sites().flat_map(|site| sky.hosts_over(site, now)).collect();
    let mut processes = cluster.file.book.processes();
    processes.sort_by_cached_key(|process| !overhead.contains(&process.host));
    processes
}
