//! The steps that come before a change of the layout is sent to any host.

use std::time::Instant;

use miette::{IntoDiagnostic, Result, bail, ensure};
use statite_admin::{Operator, Removal, Reservation, forgotten, removal, stranded};
use statite_cluster::{Cluster, ClusterFile, Configuration, LayoutOrigin, Signed};
use statite_net::{ClusterKey, ProcessId};

use crate::output::list;

/// How many numbers a change tries to reserve. Only a rival that is under way takes the second.
const RESERVATIONS: usize = 3;
pub const RIVAL: &str = "nothing was changed, because another operator has just changed the cluster, or is \
                         about to. Run `statite cluster pull --force`, and make the change again";
pub const MAJORITY_ADVICE: &str = "Try again when a majority answers. If the others are lost for good, or the sky keeps \
                                   them out of reach, --without-majority makes the change without confirming it";

#[derive(Default)]
pub struct LayoutChange {
    /// The processes that answered when it was checked.
    pub answering: Vec<ProcessId>,
    pub needs_majority: bool,
    pub gives_up_silent_hosts: bool,
    pub checked: Option<Checked>,
}

/// A change that has been checked against the sessions that existed then.
pub struct Checked {
    pub old: Cluster,
    pub new: Cluster,
    pub may_strand: bool,
}

impl LayoutChange {
    /// Signs `file` as a change of the layout `from`, and may raise its version. If this fails, nothing has changed.
    pub fn prepare(
        &self,
        operator: &mut Operator,
        key: &ClusterKey,
        from: LayoutOrigin,
        file: &mut ClusterFile,
    ) -> Result<Signed> {
        let signed = self.reserve(operator, key, from, file)?;
        if let Some(checked) = &self.checked {
            checked.check_again(&with(operator, &signed)?, operator, &self.answering)?;
        }
        Ok(signed)
    }

    /// A change gets a number of its own only if a majority has reserved that. Otherwise it could reach a few hosts, and
    /// spread from there to replace a change that a majority had confirmed.
    fn reserve(
        &self,
        operator: &mut Operator,
        key: &ClusterKey,
        from: LayoutOrigin,
        file: &mut ClusterFile,
    ) -> Result<Signed> {
        let quorum = operator.quorum();
        let hosts = Vec::from_iter(self.answering.iter().copied().filter(|it| it.cell.is_first()));
        if let (true, Err(few)) = (self.needs_majority, operator.check_majority(&quorum, &hosts)) {
            bail!("nothing was changed, because {few} answer. {MAJORITY_ADVICE}");
        }
        let has_heard_enough = match require_witnesses(operator, &hosts, self.gives_up_silent_hosts) {
            Err(silent) if self.needs_majority => return Err(silent),
            heard => heard.is_ok(),
        };
        for _ in 0..RESERVATIONS {
            let signed = Signed::with_quorum(file, None, &quorum, key);
            let new = with(operator, &signed)?;
            let (mut made, mut taken, mut failure) = (Vec::new(), None, String::new());
            for (&host, answer) in hosts.iter().zip(operator.reserve_change_of(from, &hosts, &new)) {
                match answer {
                    Reservation::Made => made.push(host),
                    Reservation::RivalLayout => bail!(RIVAL),
                    Reservation::Taken(version) => taken = taken.max(Some(version)),
                    Reservation::Failed(why) => failure = format!(" ({}: {why})", host.number()),
                }
            }
            match (taken, operator.check_majority(&quorum, &made)) {
                (Some(version), _) => file.version = version.saturating_add(1),
                (None, Ok(())) if has_heard_enough => return Ok(signed),
                (None, Err(few)) if self.needs_majority => {
                    bail!("nothing was changed, because {few} can take it{failure}. {MAJORITY_ADVICE}")
                }
                (None, _) => {
                    return Ok(Signed::with_quorum(file, Some(from.forced_to(file)), &quorum, key));
                }
            }
        }
        bail!(RIVAL)
    }
}

impl Checked {
    /// Looks for sessions that have been founded since, once hosts refuse any more.
    fn check_again(
        &self,
        configuration: &Configuration,
        operator: &mut Operator,
        hosts: &[ProcessId],
    ) -> Result<()> {
        let Self { old, new, may_strand } = self;
        let now = old.sky_time(Instant::now());
        let removal = removal(old, new, now);
        if removal == Removal::default() {
            return Ok(());
        }
        let told = operator.announce_removal(hosts, configuration, removal);
        let survey = operator.survey_after_announcing(&old.file.book.processes(), &told);
        let mut reasons = if *may_strand { Vec::new() } else { stranded(&survey, old, new, now) };
        let leaving = forgotten(&survey, old, new).into_iter();
        reasons.extend(leaving.map(|host| format!("{host} would leave the sky, and may hold a session")));
        if reasons.is_empty() {
            return Ok(());
        }
        operator.announce_removal(hosts, configuration, Removal::default());
        bail!("nothing was changed, because it would strand sessions:\n{}", reasons.join("\n"))
    }
}

/// Fails if somebody who is silent may have a confirmed change which the majority `hosts` lack.
pub fn require_witnesses(
    operator: &mut Operator,
    hosts: &[ProcessId],
    gives_up_silent_hosts: bool,
) -> Result<()> {
    require_stations(operator, hosts, gives_up_silent_hosts)?;
    if gives_up_silent_hosts {
        return Ok(());
    }
    let silent = operator.hosts_missing_beside(hosts);
    ensure!(
        silent.is_empty(),
        "nothing was changed, because hosts have restarted, and cannot tell whether their disks are old until they hear \
         from these: {}. Start those. If they are gone for good, or no disk has been put back, give up any change that \
         only they have. `cluster apply` and `retire --force` do that with:\n--give-up-silent-hosts",
        list(&silent)
    );
    Ok(())
}

/// One of the majority `hosts` may be on an old disk, and lack a change that it has confirmed.
fn require_stations(operator: &mut Operator, hosts: &[ProcessId], gives_up_silent_hosts: bool) -> Result<()> {
    let silent = operator.stations_missing_beside(hosts, gives_up_silent_hosts);
    ensure!(
        silent.is_empty() || operator.is_bare_majority(hosts),
        "nothing was changed, because only a bare majority of the hosts that answer are sure of their disks, and these \
         stations may have had a confirmed change that those lack: {}. Start any that is silent, or revoke one that is \
         gone for good. For one that has been emptied or revoked, one more host must answer, or \
         the silent hosts must be given up with `cluster apply --give-up-silent-hosts`",
        list(&silent)
    );
    ensure!(
        silent.is_empty(),
        "nothing was changed, because only a bare majority of the hosts answers, and these stations may have had a \
         confirmed change that those lack: {}. Start any that is silent. For one that has been emptied or revoked, one \
         more host must answer: start a machine in a dead host's place, or revoke the hosts that are gone for good",
        list(&silent)
    );
    Ok(())
}

fn with(operator: &Operator, version: &Signed) -> Result<Configuration> {
    operator.cluster().configuration.merge(std::slice::from_ref(version)).into_diagnostic()
}
