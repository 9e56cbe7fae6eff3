//! Whose signatures a process trusts, and how a signed version changes that.
//!
//! The current authority may add others, and those merge as a set. One of them may then retire it, together with the
//! rest of the set. No key can retire one that it added.
//!
//! Whoever holds a leaked key can take both steps too, and no signature tells them from the operator. What does is
//! the authority that the operator has *installed*: the issuer of a host's credential, or else the newest one in the
//! cluster file. It is believed without an introduction, and a rival cannot retire it.

use std::collections::BTreeSet;

use statite_net::{Authority, Endorsement, Fingerprint};

use crate::file::ClusterFile;
use crate::version::Version;

#[derive(Clone, Debug)]
pub(crate) struct Authorities {
    pub current: Authority,
    pub added: Vec<Authority>,
    pub retired: BTreeSet<Fingerprint>,
    pub installed: Authority,
    endorsements: Vec<Endorsement>,
}

impl Authorities {
    pub fn of(file: &ClusterFile) -> Self {
        let mut trusted = file.trust().authorities.into_iter();
        Self {
            current: trusted.next().unwrap_or_else(|| file.authority.clone()),
            added: trusted.collect(),
            retired: file.revoked.authorities.clone(),
            installed: file.newest_authority().clone(),
            endorsements: file.endorsements.clone(),
        }
    }

    pub fn trusted(&self) -> impl Iterator<Item = &Authority> {
        [&self.current].into_iter().chain(&self.added)
    }

    pub fn trusts(&self, authority: &Authority) -> bool {
        self.trusted().any(|it| it == authority)
    }

    pub fn has_retired(&self, authority: &Authority) -> bool {
        self.retired.contains(&authority.fingerprint())
    }

    /// What is trusted once `version` has been taken, or `None` if it may not be. One that `is_own` was stored by this
    /// host, which checked its signer then.
    pub fn after(&self, version: &Version, is_own: bool) -> Option<Self> {
        let (signer, named) = (&version.signer, Self::of(&version.file));
        let is_installed = *signer == self.installed;
        let is_vouched = (is_own || is_installed) && !self.has_retired(signer);
        let mut after = if named.current == self.current || self.has_retired(&named.current) {
            (is_vouched || self.trusts(signer)).then(|| self.clone())?
        } else {
            let retires_current = named.has_retired(&self.current);
            let is_later = retires_current || (is_installed && !named.retired.is_disjoint(&self.retired));
            let may_retire = is_vouched || (self.trusts(signer) && named.current == *signer);
            let is_rival =
                !is_installed && self.added.contains(&self.installed) && named.current != self.installed;
            let is_allowed = *signer != self.current && is_later && may_retire && !is_rival;
            is_allowed.then(|| Self { added: Vec::new(), installed: self.installed.clone(), ..named })?
        };
        let added = version.adds().filter(|_| *signer == after.current);
        for new in [signer].into_iter().chain(added) {
            if !after.trusts(new) && !after.has_retired(new) {
                after.added.push(new.clone());
            }
        }
        after.endorsements.clear();
        self.endorsements.iter().chain(&version.file.endorsements).for_each(|it| after.keep(it));
        Some(after)
    }

    /// Keeps the first genuine endorsement of each key by another of this cluster's. So no later version, as from the holder
    /// of a leaked key, can take one away or put another in its place.
    fn keep(&mut self, new: &Endorsement) {
        let is_known = |key| self.trusts(key) || self.has_retired(key);
        let is_first = self.endorsements.iter().all(|it| it.successor != new.successor);
        if is_first && is_known(&new.signer) && is_known(&new.successor) && new.is_genuine() {
            self.endorsements.push(new.clone());
        }
    }

    /// `file` with these authorities in place of its own. The next is the installed one if that has been added.
    pub fn apply_to(&self, mut file: ClusterFile) -> ClusterFile {
        let mut added = self.added.clone();
        added.sort_by_key(|it| (*it != self.installed, Some(it) != file.next_authority.as_ref()));
        let mut added = added.into_iter();
        file.revoked.authorities = self.retired.clone();
        file.endorsements.clone_from(&self.endorsements);
        file.endorsements.sort_by_key(|it| it.successor.fingerprint());
        let (authority, next_authority) = (self.current.clone(), added.next());
        ClusterFile { authority, next_authority, rival_authorities: added.collect(), ..file }
    }
}
