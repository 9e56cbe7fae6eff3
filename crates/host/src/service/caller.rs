//! One session's calls to one service, on a thread of their own.

use std::path::PathBuf;
use std::sync::Arc;

use statite_cluster::{Cluster, Service, read_secret, service_for};
use statite_membrane::Manifest;
use statite_protocol::{BundleHash, Call, ServiceAnswer, ServiceName, Term};
use statite_store::Bundles;

use super::gate::Permit;
use super::http::{Sender, ServiceClient};
use super::requests::Requests;
use super::secret::{Secret, SecretFile};
use crate::bundles;

/// Where a host learns what a service's name means.
pub(crate) struct ServiceSources {
    pub bundles: Bundles,
    pub cluster: Cluster,
    pub secrets: PathBuf,
}

/// All that a client is made from. It is looked up for each attempt, so that an operator's changes need no restart.
#[derive(PartialEq)]
enum Destination {
    Unnamed(String),
    Named(Service, Option<SecretFile>),
}

pub(super) struct Caller {
    service: ServiceName,
    sender: Arc<Sender>,
    sources: Arc<ServiceSources>,
    manifest: Option<(BundleHash, Manifest)>,
    client: Option<(Destination, Arc<ServiceClient>)>,
    /// Those of the latest call.
    pub requests: Option<Requests>,
    /// A failure is logged only if it differs from this.
    last_failure: Option<String>,
}

impl Caller {
    pub fn new(service: ServiceName, sender: Arc<Sender>, sources: Arc<ServiceSources>) -> Self {
        Self { service, sender, sources, manifest: None, client: None, requests: None, last_failure: None }
    }

    /// Also returns whether the attempt failed.
    pub fn call(
        &mut self,
        bundle: BundleHash,
        term: Term,
        call: Call,
        permit: Permit,
    ) -> (ServiceAnswer, bool) {
        self.requests.take_if(|requests| !requests.are_for(term, &call));
        let outcome = self.attempt(bundle, term, call, permit);
        let failure = match &outcome {
            Ok(ServiceAnswer::Postponed { status, .. }) => Some(format!("the service answered {status}")),
            other => other.as_ref().err().cloned(),
        };
        if let Some(why) = failure.as_ref().filter(|_| failure != self.last_failure) {
            let (session, service) = (self.sender.session, self.service.name());
            tracing::warn!(%session, %term, service, why, "a call to the app's service failed, and is retried until it is answered");
        }
        self.last_failure = failure;
        let account = |_| self.requests.as_mut().map_or(ServiceAnswer::NoneOpen, Requests::account);
        (outcome.unwrap_or_else(account), self.last_failure.is_some())
    }

    fn attempt(
        &mut self,
        bundle: BundleHash,
        term: Term,
        call: Call,
        permit: Permit,
    ) -> Result<ServiceAnswer, String> {
        match (self.destination(bundle)?, &call) {
            (Some(destination), _) => {
                let client = self.client(destination)?;
                let requests = self.requests.get_or_insert_with(|| Requests::new(term, &call));
                requests.attempt(&client, call, permit).map_err(|why| why.to_string())
            }
            (None, Call::Position) => Ok(ServiceAnswer::Position(None)),
            (None, Call::Effect { .. }) => Err("the manifest grants no service".into()),
        }
    }

    /// No failure here is an answer for the app. Another host may know better, and may have sent the effect already.
    fn destination(&mut self, bundle: BundleHash) -> Result<Option<Destination>, String> {
        let known = match self.manifest.take().filter(|(hash, _)| *hash == bundle) {
            Some(known) => known,
            None => {
                let read = bundles::read(&self.sources.bundles, &bundle)
                    .ok_or("the app's bundle is not on this host")?;
                (bundle, read.manifest().clone())
            }
        };
        let (_, manifest) = self.manifest.insert(known);
        let Some(name) = self.service.name() else {
            return Ok(manifest.capabilities.service.clone().map(Destination::Unnamed));
        };
        let file = self.sources.cluster.newest().file;
        let service = service_for(&file.services, name, &manifest.name, bundle)?;
        let secret = service.secret().map(|file| read_secret(&self.sources.secrets.join(file))).transpose();
        Ok(Some(Destination::Named(service.clone(), secret.map_err(|why| why.to_string())?)))
    }

    fn client(&mut self, destination: Destination) -> Result<Arc<ServiceClient>, String> {
        if let Some((_, client)) = self.client.as_ref().filter(|(known, _)| *known == destination) {
            return Ok(client.clone());
        }
        let client = match &destination {
            Destination::Unnamed(address) => ServiceClient::new(self.sender.clone(), address),
            Destination::Named(service, file) => {
                let secret = file.as_ref().map(|it| Secret::new(it, service.header(), service.scheme()));
                ServiceClient::new(self.sender.clone(), service.address())
                    .named(service.quotes_key(), secret.transpose()?)
            }
        };
        Ok(self.client.insert((destination, client.into())).1.clone())
    }
}
