//! A version of the cluster file, as an operator signed it.
//!
//! The signature covers the text and not its meaning, so builds that would print the same file differently still agree
//! on it.

use std::path::Path;

use serde::{Deserialize, Serialize};
use statite_net::{Authority, ClusterKey};

use crate::file::{self, ClusterFile, FileError, wrong};
use crate::layout_origin::LayoutOrigin;
use crate::quorum::Quorum;
use crate::replace_file;
use crate::signature_line::{self, SignedPart};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed {
    pub(crate) text: String,
    signature: Vec<u8>,
}

/// Why a version of the configuration was not taken.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error("the configuration is not signed by an authority that is trusted here")]
    Untrusted,
    #[error("this build cannot read the configuration, and may need an upgrade: {0}")]
    Syntax(#[from] Box<toml::de::Error>),
    #[error(
        "other hosts have shown that this one's key may have been retired, so that key cannot move, add or revoke hosts \
         here; give this host the cluster file, and send SIGHUP"
    )]
    KeyInDoubt,
    #[error("another operator has changed the cluster since this change was checked")]
    RivalLayout,
    #[error(transparent)]
    Unspoken(#[from] crate::Unspoken),
    #[error("the configuration is wrong: {0}")]
    Sky(#[from] statite_sky::ConfigError),
}

impl Signed {
    pub fn new(file: &ClusterFile, key: &ClusterKey) -> Self {
        Self::carrying(file, None, key)
    }

    /// Without an `origin`, the file's layout counts as changed by this version.
    pub fn carrying(file: &ClusterFile, origin: Option<LayoutOrigin>, key: &ClusterKey) -> Self {
        Self::with_quorum(file, origin, &Quorum::of(&file.book), key)
    }

    /// The hosts of `quorum` count beside the file's own, until its layout is known to be confirmed.
    pub fn with_quorum(
        file: &ClusterFile,
        origin: Option<LayoutOrigin>,
        quorum: &Quorum,
        key: &ClusterKey,
    ) -> Self {
        let text = origin.map(LayoutOrigin::lines).unwrap_or_default()
            + &quorum.lines(&file.book)
            + &file.shared_text();
        Self { signature: key.sign(text.as_bytes()), text }
    }

    pub(crate) fn from_file(SignedPart { text, signature, .. }: SignedPart) -> Self {
        Self { text, signature }
    }

    /// The one of `authorities` that has signed it.
    pub fn signer<'a>(&self, authorities: impl IntoIterator<Item = &'a Authority>) -> Option<&'a Authority> {
        authorities.into_iter().find(|authority| authority.has_signed(self.text.as_bytes(), &self.signature))
    }

    pub(crate) fn parse(&self) -> Result<ClusterFile, Unusable> {
        Ok(toml::from_str(&self.text).map_err(Box::new)?)
    }

    /// Whether the file at `path` is, or was edited from, another text that was signed with the number `version`.
    pub(crate) fn has_rival_at(&self, path: &Path, version: u64) -> Result<bool, FileError> {
        let (file, signed) = file::read(path)?;
        Ok(signed.is_some_and(|part| {
            let (noted, other) = (part.version, Self::from_file(part));
            let is_unedited = || other.signer(&file.trust().authorities).is_some();
            other.signature != self.signature
                && noted.or(is_unedited().then_some(file.version)) == Some(version)
        }))
    }

    /// Writes it as a cluster file, below the local settings of `local`.
    pub fn save(&self, path: &Path, local: &ClusterFile) -> Result<(), FileError> {
        let version = self.parse().map_err(|problem| wrong(path, problem))?.version;
        let line = signature_line::format(&self.signature, version);
        let text = [&*local.local_text(), &line, &self.text].concat();
        replace_file(path, text.as_bytes(), 0o644)
    }
}
