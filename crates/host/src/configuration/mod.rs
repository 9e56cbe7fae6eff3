//! The cluster's configuration and this host's credential, as they change while it runs.
//!
//! [`Configurator`] does the slow work: it verifies an offered version, applies it and stores it. [`Gossip`]
//! runs on the live thread, and finds the peers that have a newer version.

mod gossip;
mod stored;

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use statite_admin::HostInfo;
use statite_cluster::{Cluster, Configuration, Signed, read_secret};
use statite_net::{Credential, Identity, Invalid, Shared, Versions};

pub(crate) use self::gossip::Gossip;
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
        let (credential, stored) = (Mutex::new(credential), Mutex::new(stored));
        Arc::new(Self { cluster, net, credential, config: config.clone(), stored, mailbox })
    }

    pub fn cluster(&self) -> Cluster {
        self.cluster.newest()
    }

    /// A new version is in force even if it cannot be stored, since it may revoke something.
    pub fn learn(&self, offer: &[Signed]) -> Result<(), HostError> {
        let mut stored = self.stored.lock();
        let has_changed = self.cluster.learn(offer)?;
        let Cluster { file, configuration, .. } = self.cluster();
        if has_changed {
            self.net.set_cluster(file.book.clone(), file.trust());
            self.mailbox.post(Mail::Reconfigured);
            tracing::info!(version = file.version, "the cluster's configuration has changed");
        }
        Ok(stored.save(&configuration)?)
    }

    /// Reads the cluster file and the credential again. A problem with one does not prevent reloading the other.
    pub fn reload(&self) {
        for problem in
            [self.reload_cluster_file(), self.reload_credential()].into_iter().filter_map(Result::err)
        {
            tracing::error!(%problem, "cannot reload; the previous version stays in use");
        }
    }

    fn reload_cluster_file(&self) -> Result<(), HostError> {
        let file = Configuration::load(&self.config.cluster)?;
        if file.stamp.is_unsigned && file.stamp != self.cluster().configuration.stamp {
            tracing::warn!(
                "the cluster file is not signed, so it is not reloaded; use `statite cluster apply`"
            );
        }
        self.learn(&self.cluster().configuration.offer_from(&file))
    }

    fn reload_credential(&self) -> Result<(), HostError> {
        let new = read_credential(&self.config)?;
        let expiry = new.certificate().expires.filter(|&end| end <= self.net.time());
        (self.cluster().file.trust().check(&new))
            .and(expiry.map_or(Ok(()), |end| Err(Invalid::Expired(end))))
            .map_err(HostError::Credential)?;
        if std::mem::replace(&mut *self.credential.lock(), new.clone()) != new {
            self.net.set_credential(new);
            tracing::info!("the credential has been renewed");
        }
        Ok(())
    }

    pub fn check_clock(&self) {
        if self.cluster.check_clock(&self.net) {
            tracing::warn!(
                "this machine's wall clock is wrong, so the host uses the time that others agree on"
            );
        }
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
            _ if !trust.has_issued(&certificate) => Some(Invalid::UnknownAuthority),
            end => end.map(Invalid::Expired),
        }
    }

    pub fn info(&self) -> HostInfo {
        HostInfo {
            stamp: self.cluster().configuration.stamp,
            build: env!("CARGO_PKG_VERSION").into(),
            protocol: Versions::SPOKEN,
            certificate: self.credential.lock().certificate().bytes().to_vec(),
            time: self.net.time(),
        }
    }
}

pub(crate) fn read_credential(config: &HostConfig) -> Result<Credential, HostError> {
    let (credential, id): (Credential, _) = (read_secret(&config.credentials)?, config.process());
    match credential.identity() {
        holder if holder != Identity::Host(id) => Err(HostError::NotThisHost { id, holder }),
        _ => Ok(credential),
    }
}
