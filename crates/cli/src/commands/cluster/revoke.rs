//! `statite cluster revoke`. It is not refused for what it does to a crew.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, bail, ensure};
use statite_admin::{Departure, MarksOnHosts, Operator};
use statite_cluster::{Cluster, Revoked, RevokedClient};
use statite_net::{Fingerprint, ProcessId, StationId, Trust};
use statite_protocol::{ClientId, HostId, ProtocolVersion, SessionId, SiteName};

use super::change::Change;
use crate::cluster_files::read_credential;
use crate::exit;
use crate::operator_args::{OperatorArgs, host_id};
use crate::output::list;

const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const DIALLING_TIME: Duration = Duration::from_secs(3);
const COPYING_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Target {
    /// One client of a session, whichever token it holds
    Client {
        /// The session's name or its id
        session: String,
        number: u32,
    },
    /// A host's number, in every cell. To keep the number and replace a leaked credential, revoke the credential
    Host {
        #[arg(value_parser = host_id)]
        host: HostId,
    },
    /// A station that is gone for good. Recoveries no longer wait for it, and its number cannot be used again
    Station(StationArgs),
    /// One credential or token, and its renewals
    Credential {
        /// Its file, or the fingerprint that `statite cluster show` prints
        file_or_fingerprint: String,
    },
}

#[derive(clap::Args)]
pub struct StationArgs {
    /// Its site and number, such as farm/2
    station: StationId,
    // It revokes a station that cannot be reached. There is no gain to measure. It is off because that station could hide
    // a rollback. Use it once its disk is known to be gone. See journal/bugs/o1221-revoke-drops-the-only-records.md.
    /// Revoke it although it does not answer. This is your word that it is stopped, and will never start on that disk again
    #[arg(long)]
    will_never_run: bool,
    // It revokes a station whose records may be the only ones. There is no gain to measure. It is off because a closed
    // session could serve again. Use it if they cannot be had. See journal/bugs/o1221-revoke-drops-the-only-records.md.
    /// Revoke it although no other station is known to have its records. A session that was closed or restored while its
    /// hosts were out of reach may then serve again
    #[arg(long)]
    discard_records: bool,
}

pub fn run(out: &OperatorArgs, key: Option<&Path>, target: Target) -> Result<ExitCode> {
    let mut change = Change::begin_with_layout_kept(out, key)?;
    let (mut revoked, mut barred, mut discards_at) = (Revoked::default(), None, None);
    let (mut heard_stations, mut site_of_token) = (BTreeSet::new(), None);
    match target {
        Target::Client { session, number } => {
            let session = session.parse().or_else(|_| change.operator.find(&session).map(|it| it.id()));
            let session: SessionId = session.into_diagnostic()?;
            revoked.clients.insert(RevokedClient { session: session.0, client: number });
            barred = Some((session, ClientId(number)));
        }
        Target::Host { host } => {
            ensure_host_exists(&change.operator, host)?;
            revoked.hosts.insert(host);
        }
        Target::Station(args @ StationArgs { station, .. }) => {
            let file = change.current();
            ensure!(
                file.book.stations.contains(&station) || file.revoked.stations.contains(&station),
                "the cluster has no station {station}; `statite status` lists its stations"
            );
            if !file.revoked.stations.contains(&station) {
                let hosts = Vec::from_iter(change.everybody().into_iter().filter(|it| it.cell.is_first()));
                if ensure_station_may_go(&mut change.operator, &hosts, &args)? {
                    heard_stations = change.operator.take_configuration_from(station);
                    ensure!(
                        file.protocol < ProtocolVersion::SEVEN
                            || change.operator.withdraw(station)
                            || args.will_never_run,
                        "{station} is not revoked, because it has not confirmed that it serves no session any more, though \
                         it may have stopped. Try again; or stop it for good, and give --will-never-run"
                    );
                }
            }
            revoked.stations.insert(station);
            discards_at = args.discard_records.then_some(station.site);
        }
        Target::Credential { file_or_fingerprint: it } => {
            (revoked.credentials, site_of_token) = fingerprints(&it, &change.current().trust())?
        }
    }
    // While a key is being replaced, the old key alone may have signed it, so it is always signed again.
    let mut current = change.current();
    let is_new = current.revoked.extend(&revoked) || current.next_authority.is_some();
    let mut outcome =
        if is_new { change.amend(|file| _ = file.revoked.extend(&revoked))? } else { change.repeat() };
    outcome.require_majority(&change.operator);
    change.tell_stations_if_confirmed(&mut outcome);
    if outcome.is_success() && !heard_stations.is_empty() {
        change.operator.have_stations_answer_for(heard_stations);
    }
    if let Some(site) = discards_at {
        change.operator.discard_lost_records(site);
    }

    let is_logged = barred.map(|(session, client)| await_logging(&mut change.operator, session, client));
    if is_logged == Some(false) || site_of_token.is_some() {
        outcome.require_a_station(&mut change.operator, site_of_token);
    }

    let (mut json, mut text) = (outcome.json(), outcome.text());
    if let Some(is_logged) = is_logged {
        json["logged"] = is_logged.into();
        text += if is_logged {
            "\nThe session has logged it"
        } else {
            "\nThe session will log it when it next can"
        };
    }
    out.print(json, &text);
    Ok(exit::verdict(outcome.is_success()))
}

/// Stations alone know of a close by force or a takeover while the session's crew is out of reach. Returns whether the
/// station is running.
fn ensure_station_may_go(operator: &mut Operator, hosts: &[ProcessId], args: &StationArgs) -> Result<bool> {
    let station = args.station;
    let is_last = operator.stations_at(station.site) == [station];
    ensure!(
        !is_last || operator.cluster().sky.site_named(&station.site).is_none(),
        "{station} is its site's last station, and nothing would be served without one. Run `statite cluster \
         add-stations` first. To shut it out at once, revoke its credential"
    );
    let patience = if args.will_never_run { Duration::ZERO } else { DIALLING_TIME };
    let is_running = operator.await_stations(&[station], patience).is_empty();
    ensure!(
        args.will_never_run || is_running,
        "nothing was changed, because {station} does not answer, and may be running out of reach. Start it; or \
         make sure that it never starts on its disk again, and give --will-never-run. To shut it out at once, revoke its \
         credential"
    );
    let are_records_kept = |it: &mut Operator| {
        let others = it.stations_beside(station, &MarksOnHosts::default());
        it.are_records_kept(station, &others).then_some(())
    };
    if !args.discard_records && operator.within(COPYING_TIME, are_records_kept).is_none() {
        let others = operator.stations_beside(station, &MarksOnHosts::default());
        ensure!(
            others.leaving().is_empty(),
            "nothing was changed, because no station that stays has copied the records of {station}. {} is being \
             revoked itself, even if that command was interrupted. Finish that, and run `statite \
             cluster add-stations` for one more. To shut {station} out at once, revoke its credential",
            list(others.leaving())
        );
        bail!(
            "nothing was changed, because no other station that answers has finished copying the records of {station}. \
             Without them a closed session could serve again. Start the site's stations and repeat the command; or give \
             --discard-records if those records are gone. To shut it out at once, revoke its credential"
        );
    }
    let mark = Departure::new_mark();
    let is_marked = is_running && operator.mark_as_leaving(station, mark);
    let unmark = |it: &mut Operator| is_running.then(|| it.unmark_as_leaving(station, mark));
    if !is_marked && !args.will_never_run {
        unmark(operator);
        bail!(
            "nothing was changed, because {station} has not stored that it is being revoked. Try again; or stop it for \
             good, and give --will-never-run"
        );
    }
    if is_last {
        return Ok(is_running);
    }
    let marks = operator.mark_on_hosts(hosts, station, mark);
    let others = operator.stations_beside(station, &marks);
    if others.is_any_staying() && (args.discard_records || operator.are_records_kept(station, &others)) {
        return Ok(is_running);
    }
    unmark(operator);
    operator.unmark_on_hosts(hosts, station, mark);
    ensure!(
        marks.are_a_majority,
        "nothing was changed, because only a majority of the hosts could tell whether the site's other stations are being \
         revoked too. Try again when a majority answers. To shut {station} out at once, revoke its credential"
    );
    bail!(
        "nothing was changed, because the station that would be left without {station} is being revoked too, or has \
         just fallen silent. Run `statite cluster add-stations` for one more, or try again"
    )
}

/// A mistyped number would leave the intended host trusted, and could never be used.
fn ensure_host_exists(operator: &Operator, host: HostId) -> Result<()> {
    let Cluster { file, sky, .. } = operator.cluster();
    ensure!(
        host.0 < sky.host_count()
            || file.revoked.hosts.contains(&host)
            || operator.removed_hosts().contains(&host.into()),
        "the cluster has no host {0}; `statite cluster show` lists its hosts. To revoke one that has left the sky, add {0} \
         to `revoked.hosts` in the cluster file, and run `statite cluster apply`",
        host.0
    );
    Ok(())
}

/// Also returns a token's site.
fn fingerprints(text: &str, trust: &Trust) -> Result<(BTreeSet<Fingerprint>, Option<SiteName>)> {
    if let Ok(fingerprint) = text.parse() {
        return Ok(([fingerprint].into(), None));
    }
    let credential = read_credential(Path::new(text))?;
    let own = credential.certificate().fingerprint;
    // A repeat must spare the replacement. But an earlier release's revocation has left that release's renewals working.
    let is_repeat = trust.has_revoked(credential.certificate());
    let of_renewals = if is_repeat { Fingerprint::of_earlier_tokens } else { Fingerprint::of_tokens };
    let renewals = credential.grant().map(|it| of_renewals(it, &trust.revoked_keys));
    Ok((renewals.into_iter().chain([own]).collect(), credential.grant().map(|it| it.site)))
}

pub fn await_logging(operator: &mut Operator, session: SessionId, client: ClientId) -> bool {
    operator.bar(session, client, LOGGING_TIMEOUT)
}
