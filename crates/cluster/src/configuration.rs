//! What a process knows of the cluster's configuration.
//!
//! There is no master, so two operators can sign different files with the same version. Everybody then follows
//! the one with the higher hash, but keeps and passes on the other for as long as it has a revocation that the
//! first lacks. So merging is commutative, and processes that have seen the same versions agree, whatever the
//! order.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::file::{self, ClusterFile, FileError};
use crate::revoked::Revoked;
use crate::signed::{Signed, Unusable};

#[derive(Clone, Debug)]
pub struct Configuration {
    /// The file in force: the newest version, with every known revocation and this machine's local settings.
    pub file: Arc<ClusterFile>,
    pub stamp: Stamp,
    /// The file that this process was started with, if that is not as it was signed. It applies to this process
    /// only, until a later version replaces it.
    unsigned: Option<Arc<ClusterFile>>,
    /// The newest, and then any that revoke more.
    signed: Vec<Arc<Version>>,
}

/// Enough to tell whether two processes have the same configuration, and which has more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub version: u64,
    pub is_unsigned: bool,
    text: Hash,
    revoked: Hash,
}

type Hash = [u8; 16];

#[derive(Debug)]
struct Version {
    file: ClusterFile,
    signed: Signed,
    hash: Hash,
}

impl Stamp {
    /// Whether a process with the stamp `other` may have a version or a revocation that this one lacks. A
    /// process with an earlier version and different revocations is asked only after it has caught up.
    pub fn may_lack(&self, other: &Self) -> bool {
        let is_rival = !self.is_unsigned && !other.is_unsigned && other.text > self.text;
        other.version > self.version
            || (other.version == self.version && (is_rival || other.revoked != self.revoked))
    }

    /// Whether this came from `statite keys new` or `statite cluster`, or is an edit of a file that did.
    pub fn is_versioned(&self) -> bool {
        self.version > 0
    }
}

impl Configuration {
    pub fn unsigned(file: ClusterFile) -> Self {
        let file = Arc::new(file);
        Self::assemble(&file, Some(file.clone()), Vec::new())
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        let (file, signed) = file::read(path)?;
        let version = signed.and_then(|signed| Version::open(Signed::from_file(signed)).ok());
        Ok(match version.filter(|version| version.file.with_local_settings_of(&file) == file) {
            Some(version) => Self::assemble(&file, None, vec![version.into()]),
            None => Self::unsigned(file),
        })
    }

    /// What another process needs in order to know all that this one does, newest first.
    pub fn offer(&self) -> Vec<Signed> {
        self.signed.iter().map(|version| version.signed.clone()).collect()
    }

    /// Adds the versions that a trusted authority has signed. Fails if the newest offered version is unusable
    /// and the others change nothing.
    pub fn merge(&self, offer: &[Signed]) -> Result<Self, Unusable> {
        let (mut merged, mut refusal) = (self.clone(), None);
        // An older version may introduce the authority that signed a newer one.
        for signed in offer.iter().rev() {
            let is_trusted = signed.is_signed_by_any(&merged.file.trust().authorities);
            match if is_trusted { Version::open(signed.clone()) } else { Err(Unusable::Untrusted) } {
                Ok(version) => (merged, refusal) = (merged.with([version]), None),
                Err(why) => refusal = Some(why),
            }
        }
        refusal.filter(|_| merged.stamp == self.stamp).map_or(Ok(merged), Err)
    }

    /// Adds what this process had learnt before it restarted. The stored authority may have replaced the one in
    /// the file, so the two only need to share some authority, current or retired.
    pub fn recall(&self, stored: Vec<Signed>) -> Result<Self, Unusable> {
        let versions: Vec<_> = stored.into_iter().map(Version::open).collect::<Result<_, _>>()?;
        let own = self.file.every_authority();
        let is_related = |version: &Version| !version.file.every_authority().is_disjoint(&own);
        if versions.iter().all(is_related) { Ok(self.with(versions)) } else { Err(Unusable::Untrusted) }
    }

    /// The versions to merge when the cluster file is reloaded. There are none if the file is an older version
    /// of this cluster's and revokes nothing new. Such a file need not be kept current, so it is not an error
    /// that its authority has since been retired.
    pub fn offer_from(&self, file: &Self) -> Vec<Signed> {
        let is_superseded = file.stamp.version < self.stamp.version
            && !file.file.every_authority().is_disjoint(&self.file.every_authority())
            && !self.file.revoked.clone().extend(&file.file.revoked);
        if is_superseded { Vec::new() } else { file.offer() }
    }

    /// The same without local edits, if the version that they were made to is known.
    pub fn as_signed(&self) -> Option<Self> {
        let is_known = self.signed.first().is_some_and(|newest| newest.file.version >= self.stamp.version);
        is_known.then(|| Self::assemble(&self.file, None, self.signed.clone()))
    }

    fn with(&self, more: impl IntoIterator<Item = Version>) -> Self {
        let signed = self.signed.iter().cloned().chain(more.into_iter().map(Arc::new));
        Self::assemble(&self.file, self.unsigned.clone(), signed.collect())
    }

    fn assemble(
        local: &ClusterFile,
        unsigned: Option<Arc<ClusterFile>>,
        mut signed: Vec<Arc<Version>>,
    ) -> Self {
        signed.sort_by_key(|version| std::cmp::Reverse((version.file.version, version.hash)));
        let (mut revoked, mut is_newest) = (Revoked::default(), true);
        signed.retain(|version| revoked.extend(&version.file.revoked) | std::mem::take(&mut is_newest));

        let unsigned = unsigned.filter(|own| signed.first().is_none_or(|it| it.file.version <= own.version));
        let (newest, text) = match &unsigned {
            Some(file) => (&**file, hash(&file.shared_text())),
            None => (&signed[0].file, signed[0].hash),
        };
        revoked.extend(&newest.revoked);
        let stamp = Stamp {
            version: newest.version,
            is_unsigned: unsigned.is_some(),
            text,
            revoked: hash(&postcard::to_stdvec(&revoked).expect("sets know their lengths")),
        };
        let file = Arc::new(ClusterFile { revoked, ..newest.with_local_settings_of(local) });
        Self { file, stamp, unsigned, signed }
    }
}

impl Version {
    /// Every version is signed by one of the authorities that it names.
    fn open(signed: Signed) -> Result<Self, Unusable> {
        let file = signed.parse()?;
        if !signed.is_signed_by_any(&file.trust().authorities) {
            return Err(Unusable::Untrusted);
        }
        Ok(Self { hash: hash(&signed.text), file, signed })
    }
}

fn hash(bytes: &impl AsRef<[u8]>) -> Hash {
    *blake3::hash(bytes.as_ref()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
