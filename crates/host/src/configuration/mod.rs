//! The cluster's configuration and this host's credential, as they change while it runs.
//!
//! [`Configurator`] does the slow work: it verifies an offered version, applies it and stores it. [`Gossip`]
//! runs on the live thread, and finds the peers that have a newer version. Its [`admission`] decides whether the
//! host knows enough to serve anybody.

mod admission;
mod catch_up;
mod challenges;
mod contact;
mod directory;
mod gossip;
mod notices;
mod stored;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use parking_lot::Mutex;
use statite_admin::{Build, Departure, HostInfo, Removal, Reservation};
use statite_cluster::gossip::{DiskId, Standing};
use statite_cluster::{Cluster, Configuration, LayoutOrigin, Quorum, Signed, Unusable, read_secret};
use statite_net::{Authority, Credential, Identity, Invalid, LastingKey, Shared, StationId, Trust};
use statite_protocol::SessionSpec;
use statite_protocol::wire::Layout;
use statite_protocol::{Input, StationList};

use self::catch_up::DiskIds;
use self::contact::KnownPeers;
pub(crate) use self::gossip::Gossip;
use self::notices::Notices;
pub(crate) use self::stored::Stored;
use crate::mail::{Mail, Mailbox};
use crate::{HostConfig, HostError};

pub(crate) struct Configurator {
    cluster: Cluster,
    net: Shared,
    credential: Mutex<Credential>,
    config: HostConfig,
    /// Locked throughout a change, so that versions reach the endpoints and the disk in order.
    stored: Mutex<Stored>,
    /// The live thread reads this, so it is never locked while a disk is written.
    notices: Mutex<Notices>,
    is_starting: AtomicBool,
    is_shut_out: AtomicBool,
    /// Towards a majority. See [`catch_up`].
    counts: AtomicBool,
    is_in_doubt: AtomicBool,
    mailbox: Mailbox,
}

impl Configurator {
    pub fn new(
        cluster: Cluster,
        net: Shared,
        credential: Credential,
        config: &HostConfig,
        stored: Stored,
        mailbox: Mailbox,
    ) -> Arc<Self> {
        let notices = Mutex::new(stored.notices());
        let (credential, stored) = (Mutex::new(credential), Mutex::new(stored));
        Arc::new(Self {
            cluster,
            net,
            credential,
            config: config.clone(),
            stored,
            notices,
            is_starting: true.into(),
            is_shut_out: false.into(),
            counts: false.into(),
            is_in_doubt: true.into(),
            mailbox,
        })
    }

    pub fn cluster(&self) -> Cluster {
        self.cluster.newest()
    }

    pub fn log_directory(&self) -> &std::path::Path {
        &self.config.log_directory
    }

    /// Whether commands still ask this process.
    pub fn is_in_cluster(&self) -> bool {
        self.cluster().file.is_usable(self.config.process())
    }

    pub fn learn(&self, offer: &[Signed]) -> Result<(), HostError> {
        self.learn_unless(offer, |_, _| false)
    }

    /// Takes the change of the layout `from` to `to`, unless it has taken another, or reserved the number for one.
    pub fn change_layout(
        &self,
        from: LayoutOrigin,
        to: LayoutOrigin,
        offer: &[Signed],
    ) -> Result<(), HostError> {
        self.learn_unless(offer, |newest, stored| {
            has_rival_layout(newest, from, to) || rival_reservation(newest, stored, to).is_some()
        })
    }

    /// A change is sent out only once a majority has done this, and is confirmed once a majority has taken it. So of two
    /// changes of one layout, the one with the higher number is not sent out if the other can still be confirmed.
    pub fn reserve_layout(&self, from: LayoutOrigin, to: LayoutOrigin, offer: &[Signed]) -> Reservation {
        let stored = self.stored.lock();
        let newest = self.cluster().configuration;
        if has_rival_layout(&newest, from, to) {
            return Reservation::RivalLayout;
        }
        if let Some(rival) = rival_reservation(&newest, &stored, to) {
            return Reservation::Taken(rival.number());
        }
        // Only the cluster's key may use up numbers, and only until it is retired.
        if layout_after(&newest, offer) != Some(to) {
            return Reservation::Failed(Unusable::Untrusted.to_string());
        }
        match stored.save_reservation(newest.file.authority.fingerprint(), to) {
            Ok(()) => Reservation::Made,
            Err(error) => Reservation::Failed(error.to_string()),
        }
    }

    /// Takes nothing if it `has_rival`.
    ///
    /// A host that is shut out may only have missed a new key, so it still takes versions. But its key may also have
    /// leaked, and the holder must not replace the peers that have shown it to be out of date with hosts of their own.
    fn learn_unless(
        &self,
        offer: &[Signed],
        has_rival: impl FnOnce(&Configuration, &Stored) -> bool,
    ) -> Result<(), HostError> {
        self.update(|newest, stored| {
            if has_rival(newest, stored) {
                return Err(Unusable::RivalLayout);
            }
            let merged = newest.merge(offer)?;
            let (old, new) = (&newest.file, &merged.file);
            let changes_hosts = new.book != old.book || new.revoked.hosts != old.revoked.hosts;
            if changes_hosts && self.is_shut_out.load(Ordering::SeqCst) {
                return Err(Unusable::KeyInDoubt);
            }
            Ok(merged)
        })
    }

    pub fn record_confirmation(&self, layout: LayoutOrigin, offer: &[Signed]) -> Result<(), HostError> {
        self.learn_unless(offer, |newest, _| has_rival_layout(newest, layout, layout))?;
        self.note(|notices| notices.confirmed = Some(layout))
    }

    pub fn end_doubt(&self, offer: &[Signed]) -> Result<(), HostError> {
        self.learn(offer)?;
        self.mailbox.post(Mail::DoubtEnded);
        Ok(())
    }

    pub fn expect_removal(&self, offer: &[Signed], removal: Removal) -> Result<(), HostError> {
        let newest = self.cluster().configuration;
        let layout = layout_after(&newest, offer).ok_or(Unusable::Untrusted)?;
        self.note(|notices| notices.set_removal(&newest, layout, removal))
    }

    /// Names anything that a new session would need, and that is being removed.
    pub fn pending_removal_for(&self, spec: &SessionSpec) -> Option<String> {
        let (newest, cell) = (self.cluster().configuration, self.config.process().cell);
        self.notices.lock().pending_removals(&newest).find_map(|it| it.needed_by(spec, cell))
    }

    pub fn expect_retirement(&self) -> Result<(), HostError> {
        let file = self.cluster().file;
        self.note(|notices| {
            notices.retiring = file.next_authority.as_ref().map(|_| file.authority.fingerprint())
        })
    }

    /// The retirement may also have finished since `version` was taken.
    pub fn is_signer_being_retired(&self, version: &Signed) -> bool {
        let (retiring, trust) = (self.notices.lock().retiring, self.cluster().file.trust());
        retiring.is_some()
            && version.signer(&trust.authorities).is_none_or(|it| Some(it.fingerprint()) == retiring)
    }

    /// Returns the stations that are leaving. A revoked one is among them, since the operator may not know that it is.
    pub fn note_departure(
        &self,
        station: StationId,
        departure: Departure,
    ) -> Result<BTreeSet<StationId>, HostError> {
        let mut leaving = BTreeSet::new();
        self.note(|Notices { departures, .. }| {
            match departure {
                Departure::Mark(mark) => _ = departures.insert((station, mark)),
                Departure::Unmark(mark) => _ = departures.remove(&(station, mark)),
                Departure::Ask => {}
            }
            leaving.clone_from(&self.cluster().file.revoked.stations);
            departures.retain(|(it, _)| !leaving.contains(it));
            leaving.extend(departures.iter().map(|(it, _)| it));
        })?;
        Ok(leaving)
    }

    fn note(&self, change: impl FnOnce(&mut Notices)) -> Result<(), HostError> {
        let stored = self.stored.lock();
        let mut notices = self.notices.lock().clone();
        change(&mut notices);
        notices.serial += 1;
        stored.save_notices(&notices)?;
        *self.notices.lock() = notices;
        Ok(())
    }

    pub fn set_shut_out(&self, is_shut_out: bool) {
        self.is_shut_out.store(is_shut_out, Ordering::SeqCst);
    }

    /// A new version is in force even if it cannot be stored, since it may revoke something.
    fn update(
        &self,
        change: impl FnOnce(&Configuration, &Stored) -> Result<Configuration, Unusable>,
    ) -> Result<(), HostError> {
        let mut stored = self.stored.lock();
        let before = self.cluster().file;
        let has_changed = self.cluster.update(|newest| {
            let changed = change(newest, &stored)?;
            // This host would refuse every connection, and so could never be given a correction.
            changed.file.require_spoken()?;
            Ok(changed)
        })?;
        let Cluster { file, configuration, .. } = self.cluster();
        if file.revoked.clone().extend(&before.revoked) {
            tracing::warn!(
                before = ?before.revoked, now = ?file.revoked,
                "revocations that only a retired key had signed no longer count; make again those that are wanted"
            );
        }
        if has_changed {
            self.set_trust();
            self.mailbox.post(Mail::Reconfigured);
            tracing::info!(version = file.version, "the cluster's configuration has changed");
        }
        Ok(stored.save(&configuration)?)
    }

    /// The host has compared versions with its neighbours, and now trusts all that its configuration does.
    pub fn finish_starting(&self) {
        self.is_starting.store(false, Ordering::SeqCst);
        self.set_trust();
    }

    pub fn hold_bulk(&self, is_held: bool) {
        self.net.hold_bulk(is_held);
    }

    fn set_trust(&self) {
        // The lock keeps an older trust from overtaking a newer one.
        let credential = self.credential.lock();
        let cluster = self.cluster();
        let is_starting = self.is_starting.load(Ordering::SeqCst);
        let trust = if is_starting { trust_at_start(&cluster, &credential) } else { cluster.file.trust() };
        self.net.set_cluster(cluster.file.book.clone(), trust);
    }

    /// Reads the cluster file and the credential again. A problem with one does not prevent reloading the other.
    pub fn reload(&self) {
        let results = [self.reload_cluster_file(), self.reload_credential()];
        if results[0].is_ok() {
            self.mailbox.post(Mail::Reloaded);
        }
        for problem in results.into_iter().filter_map(Result::err) {
            tracing::error!(%problem, "cannot reload; the previous version stays in use");
        }
    }

    fn has_credential_of(&self, key: &Authority) -> bool {
        self.credential.lock().issuer().is_none_or(|issuer| issuer == key)
    }

    fn was_reported_retired(&self, key: &Authority) -> bool {
        self.notices.lock().retired == Some(key.fingerprint())
    }

    fn store_reported_retirement(&self, key: &Authority) {
        if !self.was_reported_retired(key)
            && let Err(error) = self.note(|notices| notices.retired = Some(key.fingerprint()))
        {
            tracing::warn!(%error, "cannot record that the key of this host's credential is retired");
        }
    }

    fn lasting_key(&self) -> LastingKey {
        LastingKey::of(&self.credential.lock())
    }

    fn known_peers(&self) -> Option<KnownPeers> {
        self.stored.lock().known_peers()
    }

    fn store_known_peers(&self, peers: &KnownPeers) {
        if let Err(error) = self.stored.lock().save_known_peers(peers) {
            tracing::warn!(%error, "cannot record the keys of this host's peers");
        }
    }

    fn disk_ids(&self) -> Option<DiskIds> {
        self.stored.lock().disk_ids()
    }

    fn store_disk_ids(&self, disks: &DiskIds) {
        if let Err(error) = self.stored.lock().save_disk_ids(disks) {
            tracing::warn!(%error, "cannot record the ids of this host's disk and its peers'");
        }
    }

    fn set_standing(&self, disks: &DiskIds) {
        self.is_in_doubt.store(disks.is_in_doubt(), Ordering::SeqCst);
        self.counts.store(disks.counts(), Ordering::SeqCst);
    }

    fn quorum(&self) -> Quorum {
        self.cluster().configuration.quorum_given(self.notices.lock().confirmed)
    }

    fn standing(&self, first_disk: DiskId, counts: bool, is_in_doubt: bool) -> Standing {
        let (stored, configuration) = (self.stored.lock(), self.cluster().configuration);
        let (authority, notices) = (configuration.file.authority.fingerprint(), self.notices.lock().clone());
        Standing {
            first_disk,
            counts,
            is_in_doubt,
            stamp: configuration.stamp,
            reserved_layout: stored.reservation(authority),
            confirmed_layout: notices.confirmed,
            is_retiring: notices.retiring == Some(authority),
            departures: notices.departures,
        }
    }

    /// Takes on what operators have told a peer, since they may have told this host the same before it lost its disk.
    fn take_promises(&self, peer: &Standing) {
        let configuration = self.cluster().configuration;
        if peer.stamp != configuration.stamp {
            return;
        }
        let authority = configuration.file.authority.fingerprint();
        let confirmed = peer.confirmed_layout.filter(|&it| Some(it) == configuration.layout_origin());
        let take = || {
            let stored = self.stored.lock();
            if let Some(layout) = peer.reserved_layout.filter(|&it| Some(it) > stored.reservation(authority))
            {
                stored.save_reservation(authority, layout)?;
            }
            drop(stored);
            if !peer.is_retiring && confirmed.is_none() && peer.departures.is_empty() {
                return Ok(());
            }
            self.note(|notices| {
                notices.retiring = peer.is_retiring.then_some(authority).or(notices.retiring);
                notices.confirmed = confirmed.or(notices.confirmed);
                notices.departures.extend(&peer.departures);
            })
        };
        if let Err(error) = take() {
            tracing::warn!(%error, "cannot record what operators have told this host's peers");
        }
    }

    fn reload_cluster_file(&self) -> Result<(), HostError> {
        let file = Configuration::load(&self.config.cluster)?;
        if file.stamp.is_unsigned && file.stamp != self.cluster().configuration.stamp {
            tracing::warn!(
                "the cluster file is not signed, so it is not reloaded; use `statite cluster apply`"
            );
        }
        self.update(|newest, _| newest.reload(&file))
    }

    fn reload_credential(&self) -> Result<(), HostError> {
        let new = read_credential(&self.config)?;
        let expiry = new.certificate().expires.filter(|&end| end <= self.net.time());
        (self.cluster().file.trust().check(&new))
            .and(expiry.map_or(Ok(()), |end| Err(Invalid::Expired(end))))
            .map_err(HostError::Credential)?;
        if std::mem::replace(&mut *self.credential.lock(), new.clone()) != new {
            self.cluster.update(|newest| Ok(with_issuer_installed(newest, &new)))?;
            self.set_trust();
            self.net.set_credential(new);
            self.mailbox.post(Mail::Reconfigured);
            tracing::info!("the credential has been renewed");
        }
        Ok(())
    }

    /// Returns whether the host's time has been corrected.
    pub fn check_clock(&self) -> bool {
        let is_corrected = self.cluster.check_clock(&self.net);
        if is_corrected {
            tracing::warn!("this host's time was wrong, so it now uses the time that clocks agree on");
        }
        is_corrected
    }

    pub fn doubts_time(&self) -> bool {
        self.net.doubts_time()
    }

    /// Does nothing until clocks agree.
    pub fn store_time(&self) {
        if let Some(Err(error)) = self.net.agreed_time().map(|time| self.stored.lock().save_time(time)) {
            tracing::warn!(%error, "cannot record the time");
        }
    }

    pub fn agreed_time(&self) -> Option<SystemTime> {
        self.net.agreed_time()
    }

    pub fn expires(&self) -> Option<SystemTime> {
        self.credential.lock().certificate().expires
    }

    /// Why other hosts refuse this one, if it can tell that they do.
    pub fn own_credential_problem(&self) -> Option<Invalid> {
        let (certificate, trust) =
            (self.credential.lock().certificate().clone(), self.cluster().file.trust());
        match certificate.expires.filter(|&end| end <= self.net.time()) {
            _ if trust.has_revoked(&certificate) => Some(Invalid::Revoked),
            end => trust.check_issuer(&certificate).err().or(end.map(Invalid::Expired)),
        }
    }

    pub fn info(&self) -> HostInfo {
        HostInfo {
            // These are read first, so that the stamp is no older.
            is_catching_up: self.config.process().cell.is_first() && !self.counts.load(Ordering::SeqCst),
            is_in_doubt: self.config.process().cell.is_first() && self.is_in_doubt.load(Ordering::SeqCst),
            confirmed_layout: self.notices.lock().confirmed,
            stamp: self.cluster().configuration.stamp,
            build: Build::own(),
            certificate: self.credential.lock().certificate().bytes().to_vec(),
            time: self.net.time(),
        }
    }
}

fn layout_after(configuration: &Configuration, offer: &[Signed]) -> Option<LayoutOrigin> {
    configuration.merge(offer).ok()?.as_signed()?.layout_origin()
}

fn has_rival_layout(configuration: &Configuration, from: LayoutOrigin, to: LayoutOrigin) -> bool {
    configuration.layout_origin().is_some_and(|own| own > from && own != to)
}

fn rival_reservation(
    configuration: &Configuration,
    stored: &Stored,
    to: LayoutOrigin,
) -> Option<LayoutOrigin> {
    let reserved = stored.reservation(configuration.file.authority.fingerprint());
    // A change without a majority is never confirmed, so taking it breaks no promise.
    reserved.filter(|&it| it != to && it.number() >= to.number() && !to.is_forced())
}

/// A credential is replaced whenever the key is, and a cluster file is not. So it is the credential that says which key
/// the operator has. A cluster that has never had a signed file has no gossip to bring that up to date.
pub(crate) fn with_issuer_installed(configuration: &Configuration, credential: &Credential) -> Configuration {
    let issuer = credential.issuer().filter(|_| configuration.stamp.is_versioned());
    issuer.map_or_else(|| configuration.clone(), |issuer| configuration.with_installed(issuer))
}

/// If this host's credential is from a newer key than the configuration's first, that one may have been retired while
/// the host was down. Its holder must not be the one who brings the host up to date, so only the newer is trusted.
pub(crate) fn trust_at_start(cluster: &Cluster, credential: &Credential) -> Trust {
    let trust = cluster.file.trust();
    match credential.issuer().filter(|_| cluster.configuration.stamp.is_versioned()) {
        Some(issuer)
            if *issuer != cluster.file.authority && !trust.retired.contains(&issuer.fingerprint()) =>
        {
            Trust { authorities: vec![issuer.clone()], ..trust }
        }
        _ => trust,
    }
}

pub(crate) fn read_credential(config: &HostConfig) -> Result<Credential, HostError> {
    let (credential, id): (Credential, _) = (read_secret(&config.credentials)?, config.process());
    match credential.identity() {
        holder if holder != Identity::Host(id) => Err(HostError::NotThisHost { id, holder }),
        _ => Ok(credential),
    }
}

pub(crate) fn stations_of(Cluster { file, .. }: &Cluster) -> Input {
    Input::Stations(StationList { listed: file.stations().collect(), revoked: file.revoked.stations.clone() })
}

pub(crate) fn layout_of(cluster: &Cluster) -> Layout {
    Layout { version: cluster.file.version, hash: cluster.layout_hash }
}
