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
        let project = Directory::open(&directory)?;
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

/// An ordinary file inside a [`Directory`].
struct Found {
    path: PathBuf,
    len: u64,
}

impl Found {
    fn read(&self) -> Result<Vec<u8>, BundleError> {
        let mut bytes = Vec::with_capacity(self.len as usize);
        let read =
            fs::File::open(&self.path).and_then(|file| file.take(self.len + 1).read_to_end(&mut bytes));
        match read.map_err(reading(&self.path))? as u64 == self.len {
            true => Ok(bytes),
            false => Err(reading(&self.path)(io::Error::other("its length changed while it was being read"))),
        }
    }
}

/// A directory that nothing may lead out of.
pub(super) struct Directory {
    /// With every link resolved.
    root: PathBuf,
}

impl Directory {
    pub fn open(path: &Path) -> Result<Self, BundleError> {
        Ok(Self { root: path.canonicalize().map_err(reading(path))? })
    }

    /// For the manifest and the module.
    pub fn read(&self, path: &Path) -> Result<Vec<u8>, BundleError> {
        match self.find(path)? {
            file if file.len > Bundle::MAX_BYTES as u64 => Err(BundleError::TooLarge(file.len as usize)),
            file => file.read(),
        }
    }

    /// The manifest grants only this directory, so its links may not lead to the rest of the project either.
    pub fn read_assets(&self, path: &Path) -> Result<Assets, BundleError> {
        let mut files = Vec::new();
        Self { root: self.resolve(path)? }.find_below(path, "", &mut files)?;
        let total = files.iter().fold(0, |total, (_, file)| file.len.saturating_add(total));
        if total > Bundle::MAX_ASSET_BYTES as u64 {
            return Err(BundleError::AssetsTooLarge(total));
        }
        files.into_iter().map(|(name, file)| Ok((name, file.read()?.into()))).collect()
    }

    fn find_below(
        &self,
        directory: &Path,
        prefix: &str,
        files: &mut Vec<(String, Found)>,
    ) -> Result<(), BundleError> {
        for entry in fs::read_dir(directory).map_err(reading(directory))? {
            let entry = entry.map_err(reading(directory))?;
            let path = entry.path();
            let name = entry.file_name().into_string().map_err(|_| BundleError::Path(path.clone()))?;
            if entry.file_type().map_err(reading(&path))?.is_dir() {
                self.find_below(&path, &format!("{prefix}{name}/"), files)?;
            } else {
                files.push((format!("{prefix}{name}"), self.find(&path)?));
            }
        }
        Ok(())
    }

    fn find(&self, path: &Path) -> Result<Found, BundleError> {
        let resolved = self.resolve(path)?;
        // Opening a pipe would wait for ever, and a device may have no end.
        match resolved.metadata().map_err(reading(path))? {
            file if file.is_file() => Ok(Found { path: resolved, len: file.len() }),
            _ => Err(BundleError::NotAFile(path.to_owned())),
        }
    }

    fn resolve(&self, path: &Path) -> Result<PathBuf, BundleError> {
        let resolved = path.canonicalize().map_err(reading(path))?;
        match resolved.starts_with(&self.root) {
            true => Ok(resolved),
            false => Err(BundleError::Outside { path: path.to_owned(), directory: self.root.clone() }),
        }
    }
}
