//! A bundle is an app as hosts know it: module, manifest and assets in one blob, named by its hash. Large assets
//! travel apart, in [packs](crate::packs), and the blob holds their hashes.
//!
//! The grants are under the hash along with the code, so they change only together, in an upgrade, and
//! no two hosts can disagree about what it may do.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::packs::{LARGE, Pack, PartHash, ReadPart};
use crate::{AsyncifyError, Manifest, ManifestError};

/// The last byte is the version of the format.
const MAGIC: &[u8; 8] = b"statapp\x01";
/// In this version, the list of packs follows.
const MAGIC_WITH_PACKS: &[u8; 8] = b"statapp\x02";
/// A module of this size takes about a quarter of a second of processor time to compile.
const LARGE_MODULE: usize = 128 << 10;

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
    packs: Vec<Pack>,
    loaded: OnceLock<Loaded>,
}

struct Loaded {
    assets: Assets,
    /// The bytes of each pack.
    packs: Vec<Bytes>,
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
    #[error("the bundle takes at least {0} bytes, over the limit of {limit}; trim its module", limit = Bundle::MAX_BYTES)]
    TooLarge(usize),
    #[error("the assets take at least {0} bytes, over the limit of 2 GiB; trim them")]
    AssetsTooLarge(u64),
    #[error("the path {0:?} is not UTF-8; rename it")]
    Path(PathBuf),
    #[error("these bytes are not a bundle that this version can read; deploy the app again")]
    Malformed,
    #[error("the module is a command, and could not be made resumable: {0}")]
    Asyncify(#[from] AsyncifyError),
}

impl Bundle {
    pub const MAX_BYTES: usize = 64 << 20;
    pub const MAX_ASSET_BYTES: usize = 2 << 30;

    pub fn new(manifest: &Manifest, module: &[u8], assets: &Assets) -> Result<Self, BundleError> {
        // How and where the module was built is not part of what the app is.
        let manifest = Manifest { build: None, module: "module.wasm".into(), ..manifest.clone() };
        let text = toml::to_string(&manifest)
            .map_err(|_| BundleError::Path(manifest.capabilities.assets.clone().unwrap_or_default()))?;
        let mut encoded = Encoded { manifest: &text, module, assets: BTreeMap::new() };
        match assets.values().map(Bytes::len).sum() {
            ..=LARGE => {
                encoded.assets.extend(assets.iter().map(|(name, bytes)| (name.as_str(), &bytes[..])));
                Self::decode(encode(MAGIC, &encoded))
            }
            total if total > Self::MAX_ASSET_BYTES => Err(BundleError::AssetsTooLarge(total as u64)),
            _ => {
                let (packs, contents): (Vec<_>, _) = Pack::all_of(assets).into_iter().unzip();
                Self::decode(encode(MAGIC_WITH_PACKS, &(encoded, packs))).inspect(|it| it.set_packs(contents))
            }
        }
    }

    /// A bundle that has large assets cannot be run until they have been [loaded](Self::load_assets).
    pub fn decode(bytes: Bytes) -> Result<Self, BundleError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(BundleError::TooLarge(bytes.len()));
        }
        let (encoded, packs) = parse(&bytes).ok_or(BundleError::Malformed)?;
        let assets = encoded.assets.iter().map(|(name, data)| (name.to_string(), bytes.slice_ref(data)));
        let inside = Loaded { assets: assets.collect(), packs: Vec::new() };
        Ok(Self(Arc::new(Decoded {
            hash: blake3::hash(&bytes).into(),
            manifest: Manifest::parse_stored(encoded.manifest)?,
            module: bytes.slice_ref(encoded.module),
            loaded: if packs.is_empty() { inside.into() } else { OnceLock::new() },
            packs,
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

    /// They must be loaded, as those of every [`Program`](crate::Program) are.
    pub fn assets(&self) -> &Assets {
        &self.loaded().assets
    }

    /// The parts of its large assets.
    pub fn parts(&self) -> impl Iterator<Item = PartHash> {
        self.0.packs.iter().flat_map(|pack| &pack.parts).copied()
    }

    /// The same with their bytes. The assets must be loaded.
    pub fn loaded_parts(&self) -> BTreeMap<PartHash, Bytes> {
        let packs = self.0.packs.iter().zip(&self.loaded().packs);
        packs.flat_map(|(pack, bytes)| pack.parts_in(bytes.clone())).collect()
    }

    pub fn has_assets_loaded(&self) -> bool {
        self.0.loaded.get().is_some()
    }

    /// What its large assets take in memory.
    pub fn packs(&self) -> Vec<statite_protocol::AssetPack> {
        self.0.packs.iter().map(Pack::describe).collect()
    }

    /// Reads those of its large assets that no other bundle in this process has loaded.
    pub fn load_assets(&self, read: &ReadPart) -> Result<(), String> {
        if !self.has_assets_loaded() {
            self.set_packs(self.0.packs.iter().map(|pack| pack.load(read)).collect::<Result<_, _>>()?);
        }
        Ok(())
    }

    /// Whether fetching or compiling it takes long enough to be worth doing ahead of time.
    pub fn is_slow_to_load(&self) -> bool {
        self.is_slow_to_compile() || !self.0.packs.is_empty()
    }

    pub(crate) fn is_slow_to_compile(&self) -> bool {
        self.module().len() >= LARGE_MODULE
    }

    fn loaded(&self) -> &Loaded {
        self.0.loaded.get().expect("the assets have been loaded")
    }

    fn set_packs(&self, packs: Vec<Bytes>) {
        let files = self.0.packs.iter().zip(&packs).flat_map(|(pack, bytes)| pack.files_in(bytes.clone()));
        // Another thread may have loaded the same bytes.
        let _ = self.0.loaded.set(Loaded { assets: files.collect(), packs });
    }
}

fn encode(magic: &[u8], body: &impl Serialize) -> Bytes {
    postcard::to_extend(body, magic.to_vec()).expect("a Vec accepts any bytes").into()
}

fn parse(bytes: &[u8]) -> Option<(Encoded<'_>, Vec<Pack>)> {
    let (magic, body) = bytes.split_first_chunk()?;
    let (encoded, rest) = postcard::take_from_bytes::<Encoded>(body).ok()?;
    let (packs, rest) = match magic {
        MAGIC => (Vec::new(), rest),
        MAGIC_WITH_PACKS if encoded.assets.is_empty() => postcard::take_from_bytes(rest).ok()?,
        _ => return None,
    };
    (rest.is_empty() && Pack::are_possible(&packs)).then_some((encoded, packs))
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
