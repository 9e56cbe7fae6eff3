//! Reads the files of a project, and no others.
//!
//! Whoever wrote a project may not be the operator who bundles it, and an app can send its assets to its clients. So
//! neither a path in the manifest nor a link may lead to the operator's other files.

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
};

use crate::{Assets, Bundle, BundleError, Manifest, Reason, asyncify};

impl Bundle {
    /// Bundles a project, given its directory or its manifest. The module must have been built.
    pub fn read_project(path: &Path) -> Result<Self, BundleError> {
        let (directory, manifest) = Self::read_manifest(path)?;
        let mut project = Directory::open(&directory)?;
        let module = project.read(&directory.join(&manifest.module))?;
        let assets = match &manifest.capabilities.assets {
            Some(assets) => project.read_assets(&directory.join(assets))?,
            None => Assets::new(),
        };
        Self::new(&manifest, &module, &assets)?.resumable()
    }

    /// If all that keeps the module from running is that it is a command, transforms it so that it can block.
    pub fn resumable(self) -> Result<Self, BundleError> {
        match crate::check(&self) {
            Err(rejection) if rejection.0 == [Reason::NotResumable] => {
                Self::new(self.manifest(), &asyncify::make_resumable(self.module())?, self.assets())
            }
            _ => Ok(self),
        }
    }

    /// Reads a project's manifest, and returns it with the directory that its paths are relative to.
    pub fn read_manifest(path: &Path) -> Result<(PathBuf, Manifest), BundleError> {
        let file = if path.is_dir() { path.join(Manifest::FILE_NAME) } else { path.to_owned() };
        let directory =
            file.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let bytes = Directory::open(directory)?.read(&file)?;
        let text = io::read_to_string(&bytes[..]).map_err(reading(&file))?;
        Ok((directory.to_owned(), Manifest::parse(&text)?))
    }
}

fn reading(path: &Path) -> impl Fn(io::Error) -> BundleError {
    move |cause| BundleError::Read { path: path.to_owned(), cause }
}

/// A directory that nothing may lead out of.
pub(super) struct Directory {
    /// With every link resolved.
    root: PathBuf,
    bytes_read: usize,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Self, BundleError> {
        Ok(Self { root: path.canonicalize().map_err(reading(path))?, bytes_read: 0 })
    }

    pub fn read(&mut self, path: &Path) -> Result<Vec<u8>, BundleError> {
        let resolved = self.resolve(path)?;
        // Opening a pipe would wait for ever, and a device may have no end.
        if !resolved.is_file() {
            return Err(BundleError::NotAFile(path.to_owned()));
        }
        let mut bytes = Vec::new();
        let file = fs::File::open(resolved).map_err(reading(path))?;
        file.take(Bundle::MAX_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(reading(path))?;
        self.bytes_read += bytes.len();
        if self.bytes_read > Bundle::MAX_BYTES {
            Err(BundleError::TooLarge(self.bytes_read))
        } else {
            Ok(bytes)
        }
    }

    /// The manifest grants only this directory, so its links may not lead to the rest of the project either.
    pub fn read_assets(&self, path: &Path) -> Result<Assets, BundleError> {
        let mut assets = Assets::new();
        Self { root: self.resolve(path)?, ..*self }.read_below(path, "", &mut assets)?;
        Ok(assets)
    }

    fn read_below(&mut self, directory: &Path, prefix: &str, assets: &mut Assets) -> Result<(), BundleError> {
        for entry in fs::read_dir(directory).map_err(reading(directory))? {
            let entry = entry.map_err(reading(directory))?;
            let path = entry.path();
            let name = entry.file_name().into_string().map_err(|_| BundleError::Path(path.clone()))?;
            if entry.file_type().map_err(reading(&path))?.is_dir() {
                self.read_below(&path, &format!("{prefix}{name}/"), assets)?;
            } else {
                assets.insert(format!("{prefix}{name}"), self.read(&path)?.into());
            }
        }
        Ok(())
    }

    fn resolve(&self, path: &Path) -> Result<PathBuf, BundleError> {
        let resolved = path.canonicalize().map_err(reading(path))?;
        match resolved.starts_with(&self.root) {
            true => Ok(resolved),
            false => Err(BundleError::Outside { path: path.to_owned(), directory: self.root.clone() }),
        }
    }
}
