//! A bundle is an app as hosts know it: module, manifest and assets in one blob, named by its hash.
//!
//! The grants are under the hash along with the code, so they change only together, in an upgrade, and
//! no two hosts can disagree about what it may do.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AsyncifyError, Manifest, ManifestError};

/// The last byte is the version of the format.
const MAGIC: &[u8; 8] = b"statapp\x01";

/// An app's read-only files, by their `/`-separated path below the assets directory.
pub type Assets = BTreeMap<String, Bytes>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Bundle(Arc<Decoded>);

struct Decoded {
    bytes: Bytes,
    hash: [u8; 32],
    manifest: Manifest,
    module: Bytes,
    assets: Assets,
}

#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    manifest: &'a str,
    module: &'a [u8],
    #[serde(borrow)]
    assets: BTreeMap<&'a str, &'a [u8]>,
}

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("{path} leads out of {directory}; if the app should have it, copy it there")]
    Outside { path: PathBuf, directory: PathBuf },
    #[error("{0} is neither an ordinary file nor a link to one; remove it, or put a copy in its place")]
    NotAFile(PathBuf),
    #[error("the manifest is wrong: {0}")]
    Manifest(#[from] ManifestError),
    #[error("the bundle takes at least {0} bytes, over the limit of {limit}; trim its assets", limit = Bundle::MAX_BYTES)]
    TooLarge(usize),
    #[error("the path {0:?} is not UTF-8; rename it")]
    Path(PathBuf),
    #[error("these bytes are not a bundle that this version can read; deploy the app again")]
    Malformed,
    #[error("the module is a command, and could not be made resumable: {0}")]
    Asyncify(#[from] AsyncifyError),
}

impl Bundle {
    pub const MAX_BYTES: usize = 64 << 20;

    pub fn new(manifest: &Manifest, module: &[u8], assets: &Assets) -> Result<Self, BundleError> {
        // How and where the module was built is not part of what the app is.
        let manifest = Manifest { build: None, module: "module.wasm".into(), ..manifest.clone() };
        let text = toml::to_string(&manifest)
            .map_err(|_| BundleError::Path(manifest.capabilities.assets.clone().unwrap_or_default()))?;
        let assets = assets.iter().map(|(name, bytes)| (name.as_str(), &bytes[..])).collect();
        let encoded = Encoded { manifest: &text, module, assets };
        let bytes = postcard::to_extend(&encoded, MAGIC.to_vec()).expect("a Vec accepts any bytes");
        Self::decode(bytes.into())
    }

    pub fn decode(bytes: Bytes) -> Result<Self, BundleError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(BundleError::TooLarge(bytes.len()));
        }
        let body = bytes.strip_prefix(MAGIC).ok_or(BundleError::Malformed)?;
        let Ok((encoded, [])) = postcard::take_from_bytes::<Encoded>(body) else {
            return Err(BundleError::Malformed);
        };
        let assets = encoded.assets.iter().map(|(name, data)| (name.to_string(), bytes.slice_ref(data)));
        Ok(Self(Arc::new(Decoded {
            hash: blake3::hash(&bytes).into(),
            manifest: Manifest::parse_stored(encoded.manifest)?,
            module: bytes.slice_ref(encoded.module),
            assets: assets.collect(),
            bytes: bytes.clone(),
        })))
    }

    /// What hosts store and fetch.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The BLAKE3 hash of [`Self::bytes`], by which sessions name their app.
    pub fn hash(&self) -> [u8; 32] {
        self.0.hash
    }

    pub fn manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    pub fn module(&self) -> &[u8] {
        &self.0.module
    }

    pub fn assets(&self) -> &Assets {
        &self.0.assets
    }
}

impl std::fmt::Debug for Bundle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}@{:.12}", self.manifest().name, blake3::Hash::from(self.hash()).to_hex())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use proptest::prelude::*;

    use super::*;

    fn project(manifest: &str) -> Bundle {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::create_dir_all(root.join("files/deep")).unwrap();
        fs::write(root.join("files/deep/a.txt"), "asset").unwrap();
        fs::write(root.join("app.wasm"), "module").unwrap();
        fs::write(root.join(Manifest::FILE_NAME), format!("name = 'a'\nmodule = 'app.wasm'\n{manifest}"))
            .unwrap();
        Bundle::read_project(root).unwrap()
    }

    #[test]
    fn a_project_survives_encoding() {
        let bundle = Bundle::decode(project("[capabilities]\nassets = 'files'").bytes().clone()).unwrap();
        assert_eq!(bundle.module(), b"module");
        assert_eq!(bundle.assets()["deep/a.txt"], "asset");
    }

    #[test]
    fn the_hash_covers_grants_but_not_the_build_command() {
        assert_ne!(project("").hash(), project("[capabilities]\nlog = true").hash());
        assert_eq!(project("").hash(), project("build = 'make'").hash());
    }

    proptest! {
        #[test]
        fn damage_is_an_error_or_another_hash(at: prop::sample::Index, flip in 1u8.., keep: prop::sample::Index) {
            let whole = project("[capabilities]\nassets = 'files'");
            let mut bytes = whole.bytes().to_vec();
            prop_assert!(Bundle::decode(whole.bytes().slice(..keep.index(bytes.len()))).is_err());
            *at.get_mut(&mut bytes) ^= flip;
            prop_assert!(Bundle::decode(bytes.into()).map_or(true, |damaged| damaged.hash() != whole.hash()));
        }
    }
}
