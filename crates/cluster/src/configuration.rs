//! What a process knows of the cluster's configuration.
//!
//! There is no master, so two operators can sign different files with the same version. Everybody then follows
//! the one with the higher hash, but keeps and passes on the other for as long as it has a revocation or adds an
//! authority that the first lacks, or has a layout of a later [origin](LayoutOrigin) or a later protocol. So merging is
//! commutative, and processes that have seen the same versions agree, whatever the order.
//!
//! Once an authority is retired, nothing that it signed counts, whatever its version.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use statite_net::{Authority, Endorsement};

use crate::authorities::Authorities;
use crate::file::{self, ClusterFile, FileError};
use crate::layout_origin::LayoutOrigin;
use crate::quorum::Quorum;
use crate::revoked::Revoked;
use crate::signed::{Signed, Unusable};
use crate::stamp::{Stamp, hash};
use crate::version::Version;

#[derive(Clone, Debug)]
pub struct Configuration {
    /// The file in force: the newest version, with every known revocation and authority, the latest layout, and this
    /// machine's local settings.
    pub file: Arc<ClusterFile>,
    pub stamp: Stamp,
    known: Known,
}

#[derive(Clone, Debug)]
struct Known {
    authorities: Authorities,
    /// The file that this process was started with, if that is not as it was signed. It applies to this process
    /// only, until a later version replaces it.
    unsigned: Option<Arc<ClusterFile>>,
    /// The newest, and then any that revoke more, add an authority, or have the latest layout or protocol.
    signed: Vec<Arc<Version>>,
    /// The versions in which each retired authority added its successor, newest first. They lead a process that
    /// knows only a retired authority to the current one.
    successions: Vec<Arc<Version>>,
}

impl Configuration {
    pub fn unsigned(file: ClusterFile) -> Self {
        let file = Arc::new(file);
        Known { unsigned: Some(file.clone()), ..Known::new(&file, Vec::new()) }.assemble(&file)
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        let (file, signed) = file::read(path)?;
        let version = signed.and_then(|signed| Version::open(Signed::from_file(signed)).ok());
        Ok(match version.filter(|version| version.file.with_local_settings_of(&file) == file) {
            Some(version) => Known::new(&file, vec![version.into()]).assemble(&file),
            None => Self::unsigned(file),
        })
    }

    /// The same for a process whose operator has installed `authority`, which is then believed without an
    /// introduction, and cannot be retired by a rival.
    pub fn with_installed(&self, authority: &Authority) -> Self {
        let mut known = self.known.clone();
        known.authorities.installed = authority.clone();
        known.assemble(&self.file)
    }

    /// What another process needs in order to know all that this one does, newest first.
    pub fn offer(&self) -> Vec<Signed> {
        self.known.signed.iter().chain(&self.known.successions).map(|it| it.signed.clone()).collect()
    }

    /// Whether the newest signed version has the layout and every revocation in force, and the next authority if there
    /// is one.
    pub fn is_in_one_version(&self) -> bool {
        self.known.signed.first().is_some_and(|newest| {
            !newest.file.revoked.clone().extend(&self.file.revoked)
                && newest.file.trust().authorities.contains(self.file.newest_authority())
                && !self.has_layout_of_a_rival()
                && newest.file.protocol == self.file.protocol
        })
    }

    /// Whether the layout in force is not that of the newest version, which only carried an older one along.
    pub fn has_layout_of_a_rival(&self) -> bool {
        self.known.rival_with_layout().is_some()
    }

    /// Whether the file at `path` is, or was edited from, a version that has the newest number and is not the one whose
    /// layout is in force.
    pub fn has_rival_at(&self, path: &Path) -> Result<bool, FileError> {
        let Some(newest) = self.known.signed.first() else { return Ok(false) };
        self.known.rival_with_layout().unwrap_or(newest).signed.has_rival_at(path, newest.file.version)
    }

    /// `None` if the layout in force is not from a signed version.
    pub fn layout_origin(&self) -> Option<LayoutOrigin> {
        self.known.latest_layout().filter(|_| self.known.unsigned.is_none())
    }

    /// What a version with the layout of `file` names as its origin, unless it changes it.
    pub fn layout_origin_for(&self, file: &ClusterFile) -> Option<LayoutOrigin> {
        self.layout_origin().filter(|_| file.has_layout_of(&self.file))
    }

    /// Who must take a change, unless the layout in force is known to be confirmed.
    pub fn quorum(&self) -> Quorum {
        let origin = self.layout_origin();
        let version = self.known.signed.iter().find(|it| Some(it.layout_origin) == origin);
        Quorum::named_in(version.map_or("", |it| &it.signed.text), &self.file.book)
    }

    /// The same for somebody who knows that the layout `confirmed` is.
    pub fn quorum_given(&self, confirmed: Option<LayoutOrigin>) -> Quorum {
        if self.layout_origin() == confirmed { Quorum::of(&self.file.book) } else { self.quorum() }
    }

    /// Whether a process with the stamp `other` may refuse somebody whom this one accepts.
    pub fn may_trust_more_than(&self, other: &Stamp) -> bool {
        let differs = (other.trust, other.authority) != (self.stamp.trust, self.stamp.authority);
        differs && self.stamp.may_lack(other) && !self.file.revoked.authorities.contains(&other.authority)
    }

    /// Whether a process with the stamp `other` has retired this configuration's first authority for one that it has added,
    /// or to which `chain` leads.
    pub fn is_retired_at(&self, other: &Stamp, chain: &[Endorsement]) -> bool {
        let authorities = &self.known.authorities;
        let endorsed = Endorsement::successors(&self.file.trust().authorities, chain);
        let mut later =
            authorities.added.iter().chain(endorsed.iter().filter(|it| !authorities.has_retired(it)));
        later.any(|it| it.fingerprint() == other.authority)
    }

    /// Adds the versions that a trusted authority has signed. Fails if the newest offered version is unusable
    /// and the others change nothing.
    pub fn merge(&self, offer: &[Signed]) -> Result<Self, Unusable> {
        self.take_all(offer.iter().collect(), |known, &signed| {
            let Authorities { installed, .. } = &known.authorities;
            // Text is parsed only if its signer may be believed.
            signed.signer(known.authorities.trusted().chain([installed])).ok_or(Unusable::Untrusted)?;
            known.with(Version::open(signed.clone())?.into(), false)
        })
    }

    /// Adds what this process had learnt before it restarted. The stored authority may have replaced the one in
    /// the file, so it needs no introduction. But if a key that the file has retired added one that the file does not
    /// know, this process had followed a rival, and the file overrules that.
    pub fn recall(&self, stored: Vec<Signed>) -> Result<Self, Unusable> {
        let versions: Vec<_> =
            stored.into_iter().map(|it| Version::open(it).map(Arc::new)).collect::<Result<_, _>>()?;
        let (old, mut later): (Vec<_>, Vec<_>) =
            versions.into_iter().partition(|it| self.known.authorities.has_retired(&it.signer));
        let named = self.file.every_authority();
        let (successions, rivals): (Vec<_>, Vec<_>) = (old.into_iter().filter(|it| it.adds().is_some()))
            .partition(|it| named.contains(&it.file.newest_authority().fingerprint()));
        later.retain(|it| rivals.is_empty() || self.known.authorities.trusts(&it.signer));

        let mut start = self.clone();
        start.known.successions.extend(successions);
        start.take_all(later, |known, version| known.with(version.clone(), true))
    }

    /// Merges the cluster file that has been read again. Its signer counts as installed while it does.
    pub fn reload(&self, file: &Self) -> Result<Self, Unusable> {
        let Some(version) = file.known.signed.first() else { return Ok(self.clone()) };
        let merged = self.with_installed(&version.signer).merge(&self.offer_from(file))?;
        Ok(merged.with_installed(&self.known.authorities.installed))
    }

    /// The versions to merge when the cluster file is reloaded. There are none if the file is an older version
    /// of this cluster's with no new revocation or authority. Such a file need not be kept current, so it is not an
    /// error that its authority has since been retired.
    pub fn offer_from(&self, file: &Self) -> Vec<Signed> {
        let is_superseded = file.stamp.version < self.stamp.version
            && file.file.every_authority().is_subset(&self.file.every_authority())
            && file.file.protocol <= self.file.protocol
            && !self.file.revoked.clone().extend(&file.file.revoked);
        if is_superseded { Vec::new() } else { file.offer() }
    }

    /// The same without local edits, if any signed version is known. An edit may have raised `version` too.
    pub fn as_signed(&self) -> Option<Self> {
        let Known { authorities, signed, .. } = &self.known;
        signed.first()?;
        let mut known = Known { unsigned: None, ..self.known.clone() };
        let is_named = |it: &Authority| signed.iter().any(|version| version.file.newest_authority() == it);
        known.authorities.added = authorities.added.iter().filter(|it| is_named(it)).cloned().collect();
        Some(known.assemble(&self.file))
    }

    /// `offer` has the newest first. Any of them may introduce the signer of another, so those that are refused are
    /// tried again for as long as one more is taken.
    fn take_all<T>(
        &self,
        offer: Vec<T>,
        take: impl Fn(&Known, &T) -> Result<Known, Unusable>,
    ) -> Result<Self, Unusable> {
        let mut left: Vec<_> = offer.into_iter().enumerate().rev().collect();
        let (mut known, mut refusal, mut left_before) = (self.known.clone(), None, usize::MAX);
        while left.len() < std::mem::replace(&mut left_before, left.len()) {
            refusal = None;
            left.retain(|(at, item)| match take(&known, item) {
                Ok(more) => {
                    known = more;
                    false
                }
                Err(why) => {
                    refusal = Some(why).filter(|_| *at == 0);
                    true
                }
            });
        }
        let merged = known.assemble(&self.file);
        refusal.filter(|_| merged.stamp == self.stamp).map_or(Ok(merged), Err)
    }
}

impl Known {
    fn new(file: &ClusterFile, signed: Vec<Arc<Version>>) -> Self {
        Self { authorities: Authorities::of(file), unsigned: None, signed, successions: Vec::new() }
    }

    fn with(&self, version: Arc<Version>, is_own: bool) -> Result<Self, Unusable> {
        let authorities = self.authorities.after(&version, is_own).ok_or(Unusable::Untrusted)?;
        let mut known = Self { authorities, ..self.clone() };
        let Authorities { current, .. } = &known.authorities;
        if *current != self.authorities.current {
            let succession = self.signed.iter().find(|it| it.adds() == Some(current));
            known.successions.splice(..0, succession.cloned());
            known.signed.retain(|it| known.authorities.trusts(&it.signer));
            known.unsigned = None;
        }
        known.signed.push(version);
        Ok(known)
    }

    fn latest_layout(&self) -> Option<LayoutOrigin> {
        self.signed.iter().map(|it| it.layout_origin).max()
    }

    fn rival_with_layout(&self) -> Option<&Version> {
        let latest = self.latest_layout();
        let at = self.signed.iter().position(|it| Some(it.layout_origin) == latest)?;
        (at > 0).then(|| &*self.signed[at])
    }

    fn assemble(mut self, local: &ClusterFile) -> Configuration {
        self.signed.sort_by_key(|version| std::cmp::Reverse((version.file.version, version.hash)));
        let (mut revoked, mut added, mut is_newest) = (Revoked::default(), BTreeSet::new(), true);
        let mut latest_layout = self.latest_layout();
        let signed_protocol = self.signed.iter().map(|it| it.file.protocol).max();
        let mut latest_protocol = signed_protocol;
        self.signed.retain(|version| {
            let adds = version.adds().filter(|it| self.authorities.added.contains(it));
            revoked.extend(&version.file.revoked)
                | adds.is_some_and(|it| added.insert(it.fingerprint()))
                | latest_layout.take_if(|it| *it == version.layout_origin).is_some()
                | latest_protocol.take_if(|it| *it == version.file.protocol).is_some()
                | std::mem::take(&mut is_newest)
        });

        self.unsigned.take_if(|own| self.signed.first().is_some_and(|it| it.file.version > own.version));
        let (newest, text) = match &self.unsigned {
            Some(file) => (&**file, hash(&file.shared_text())),
            None => (&self.signed[0].file, self.signed[0].hash),
        };
        revoked.extend(&newest.revoked);
        let trust = (&revoked.hosts, &revoked.stations, &revoked.credentials, &revoked.clients, added);
        let mut trust = postcard::to_stdvec(&trust).expect("sets know their lengths");
        let mut file = ClusterFile { revoked, ..newest.with_local_settings_of(local) };
        if let Some(rival) = self.rival_with_layout().filter(|_| self.unsigned.is_none()) {
            file = file.with_layout_of(&rival.file);
            trust.extend(rival.layout_origin.lines().bytes());
        }
        if let Some(protocol) = signed_protocol.filter(|&it| it > file.protocol) {
            file.protocol = protocol;
            trust.extend(protocol.0.to_le_bytes());
        }
        let stamp = Stamp {
            version: newest.version,
            is_unsigned: self.unsigned.is_some(),
            text,
            trust: hash(&trust),
            authority: self.authorities.current.fingerprint(),
        };
        Configuration { file: self.authorities.apply_to(file).into(), stamp, known: self }
    }
}
