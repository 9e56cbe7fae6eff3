//! Putting bundles on hosts, with the parts of their large assets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::ProtocolVersion;
use statite_sky::ProcessId;

use super::{Call, Callee, Operator, OperatorError, Reply};

/// So many take even a slow disk only a second or so to read.
const CHECKED_TOGETHER: usize = 8;

/// Where an operator finds the parts of large assets that a host asks it for.
#[derive(Clone, Default)]
pub enum AssetSource {
    #[default]
    None,
    /// By their hashes.
    Memory(BTreeMap<[u8; 32], Bytes>),
    Hosts(Vec<ProcessId>),
}

impl Operator {
    /// Gives a bundle to those of `hosts` that lack it, and those parts of its [assets](Self::assets) that they lack. The
    /// results are in the order of `hosts`.
    pub fn upload(&mut self, hosts: &[impl Callee], bundle: &Bytes) -> Vec<Result<(), OperatorError>> {
        let replies = self.call_each(hosts, &Call::HasBundle(blake3::hash(bundle).into()));
        let mut hosts: Vec<_> = hosts.iter().map(|&host| self.process(host)).zip(replies).collect();
        self.check_parts(&mut hosts, blake3::hash(bundle).into());
        self.put_bundle(&mut hosts, bundle, |reply| *reply == Reply::HasBundle(false));
        let lacking: BTreeSet<_> = hosts.iter().flat_map(lacking_parts).copied().collect();
        lacking.into_iter().for_each(|hash| self.put_part(&mut hosts, hash));
        self.put_bundle(&mut hosts, bundle, |reply| matches!(reply, Reply::LacksParts(_)));
        let result = |(host, reply): Recipient| match reply? {
            Reply::HasBundle(true) | Reply::Done => Ok(()),
            Reply::LacksParts(_) => {
                let reason = "it has lost some of the app's assets meanwhile; try again".into();
                Err(OperatorError::Refused { host, reason })
            }
            _ => Err(OperatorError::Garbled(host.host)),
        };
        hosts.into_iter().map(result).collect()
    }

    /// Waits until `hosts` have compiled a bundle that they hold. Returns those that have not, each with its last error if
    /// it was not simply still at work.
    pub fn await_compilation(
        &mut self,
        hosts: &[ProcessId],
        bundle: [u8; 32],
        time: Duration,
    ) -> Vec<(ProcessId, Option<OperatorError>)> {
        let mut unready = Vec::from_iter(hosts.iter().map(|&host| (host, None)));
        self.within(time, |operator| {
            let hosts = Vec::from_iter(unready.drain(..).map(|(host, _)| host));
            let replies = operator.call_each(&hosts, &Call::PrepareBundle(bundle));
            let replies = hosts
                .into_iter()
                .zip(replies)
                .filter(|(_, reply)| !matches!(reply, Ok(Reply::IsPrepared(true))));
            unready.extend(replies.map(|(host, reply)| (host, reply.err())));
            unready
                .iter()
                .all(|(_, error)| matches!(error, Some(OperatorError::Refused { .. })))
                .then_some(())
        });
        unready
    }

    /// A host takes a part for sound until it reads it. So it is made to, while the operator has the files to replace it.
    fn check_parts(&mut self, hosts: &mut [Recipient], bundle: [u8; 32]) {
        let parts = match &self.assets {
            AssetSource::Memory(parts) if self.cluster.file.protocol >= ProtocolVersion::SEVEN => {
                Vec::from_iter(parts.keys().copied())
            }
            _ => return,
        };
        let mut hosts =
            Vec::from_iter(hosts.iter_mut().filter(|it| !self.checked_assets.contains(&(it.0, bundle))));
        for parts in parts.chunks(CHECKED_TOGETHER) {
            let due: Vec<_> = hosts.iter_mut().filter(|(_, reply)| reply.is_ok()).collect();
            let call = Call::CheckParts(parts.into());
            let replies = self.call_each(&Vec::from_iter(due.iter().map(|it| it.0)), &call);
            let bad =
                due.into_iter().zip(replies).filter(|(_, it)| !matches!(it, Ok(Reply::HasBundle(true))));
            bad.for_each(|((_, last), reply)| *last = reply);
        }
        self.checked_assets.extend(hosts.iter().filter(|it| it.1.is_ok()).map(|it| (it.0, bundle)));
    }

    fn put_bundle(&mut self, hosts: &mut [Recipient], bundle: &Bytes, is_due: fn(&Reply) -> bool) {
        let due: Vec<_> = hosts.iter_mut().filter(|(_, reply)| reply.as_ref().is_ok_and(is_due)).collect();
        let replies =
            self.call_each(&Vec::from_iter(due.iter().map(|it| it.0)), &Call::PutBundle(bundle.clone()));
        due.into_iter().zip(replies).for_each(|((_, last), reply)| *last = reply);
    }

    /// A host that fails is sent no more.
    fn put_part(&mut self, hosts: &mut [Recipient], hash: [u8; 32]) {
        let due: Vec<_> = hosts.iter_mut().filter(|host| lacking_parts(host).contains(&hash)).collect();
        let Some(part) = due.first().and_then(|_| self.find_part(hash)) else {
            return due.into_iter().for_each(|(_, last)| *last = Err(OperatorError::NoAssets));
        };
        let replies = self.call_each(&Vec::from_iter(due.iter().map(|it| it.0)), &Call::PutAssetPart(part));
        let failures = due.into_iter().zip(replies).filter(|(_, reply)| reply.is_err());
        failures.for_each(|((_, last), reply)| *last = reply);
    }

    fn find_part(&mut self, hash: [u8; 32]) -> Option<Bytes> {
        let mut assets = std::mem::take(&mut self.assets);
        let part = match &mut assets {
            AssetSource::None => None,
            AssetSource::Memory(parts) => parts.get(&hash).cloned(),
            AssetSource::Hosts(hosts) => self.download(hosts, hash).ok(),
        };
        self.assets = assets;
        part
    }

    /// The bundle or the part of an asset that has this hash, from the first of `hosts` that has it. That host is moved to
    /// the front, so that the next part does not wait for a silent one.
    pub fn download(&mut self, hosts: &mut [impl Callee], hash: [u8; 32]) -> Result<Bytes, OperatorError> {
        let mut error = OperatorError::NoHostAnswers;
        for _ in 0..hosts.len() {
            error = match self.call(hosts[0], &Call::GetBundle(hash)) {
                Ok(Reply::Bytes(bytes)) if blake3::hash(&bytes) == hash => return Ok(bytes),
                Ok(_) => OperatorError::Garbled(self.process(hosts[0]).host),
                Err(error) => error,
            };
            hosts.rotate_left(1);
        }
        Err(error)
    }
}

/// A host, and its last reply.
type Recipient = (ProcessId, Result<Reply, OperatorError>);

fn lacking_parts((_, reply): &Recipient) -> &[[u8; 32]] {
    if let Ok(Reply::LacksParts(parts)) = reply { parts } else { &[] }
}
