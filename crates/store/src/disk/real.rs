//! The operating system's disk, bypassing the page cache wherever the file system allows it.
//! Dirty pages that pile up in the cache are flushed all at once, and every log sync on the disk
//! then waits behind them.
//!
//! Files hold sessions' memory and inputs, so every file and directory that is made or opened here is private.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::aligned::{ALIGNMENT, Aligned};
use super::{Disk, File};

#[derive(Clone, Copy, Debug, Default)]
pub struct RealDisk;

impl Disk for RealDisk {
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let directory = std::path::absolute(directory)?;
        let missing = directory.ancestors().take_while(|d| !d.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        make_private(&fs::File::open(&directory)?, &directory)?;
        let mut parents = directory.ancestors().skip(1).take(missing);
        parents.try_for_each(|parent| self.sync_directory(parent))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        RealFile::open(path, fs::File::options().create(true).truncate(true))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        RealFile::open(path, &mut fs::File::options())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_directory(&self, directory: &Path) -> io::Result<()> {
        fs::remove_dir(directory)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        fs::File::open(directory)?.sync_all()
    }

    #[cfg(target_os = "linux")]
    fn room(&self, directory: &Path) -> Option<u64> {
        let status = rustix::fs::statvfs(directory).ok()?;
        Some(status.f_bavail.saturating_mul(status.f_frsize))
    }

    #[cfg(target_os = "linux")]
    fn capacity(&self, directory: &Path) -> Option<u64> {
        let status = rustix::fs::statvfs(directory).ok()?;
        Some(status.f_blocks.saturating_mul(status.f_frsize))
    }
}

/// Removes any permissions that a restored backup or the umask gave to the group and to others.
fn make_private(file: &fs::File, path: &Path) -> io::Result<()> {
    /// It marks a directory such as `/tmp`, which is meant to be shared.
    const STICKY: u32 = 0o1000;
    let mode = file.metadata()?.mode();
    if mode & 0o077 != 0
        && mode & STICKY == 0
        && let Err(error) = file.set_permissions(fs::Permissions::from_mode(mode & 0o7700))
    {
        tracing::warn!(path = %path.display(), %error, "cannot make it private; check who owns it");
    }
    Ok(())
}

struct RealFile {
    file: fs::File,
    sector: usize,
}

impl RealFile {
    fn open(path: &Path, options: &mut fs::OpenOptions) -> io::Result<Box<dyn File>> {
        let file = options.read(true).write(true).mode(0o600).open(path)?;
        make_private(&file, path)?;
        // Through the cache, the kernel writes whole pages.
        let sector = bypass_cache(&file).unwrap_or(ALIGNMENT);
        Ok(Box::new(Self { file, sector }))
    }

    fn read_aligned(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // A read that stops inside a sector has met the end of the file.
        while filled < buffer.len() && filled.is_multiple_of(self.sector) {
            let at = offset + filled as u64;
            match self.file.read_at(&mut buffer[filled..], at) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn is_aligned(&self, bytes: &[u8]) -> bool {
        (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(self.sector)
    }
}

/// Turns direct I/O on and returns its sector size, if the file system offers it.
#[cfg(target_os = "linux")]
fn bypass_cache(file: &fs::File) -> Option<usize> {
    use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

    let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok();
    let sector = match status.map(|s| s.stx_dio_offset_align.max(s.stx_dio_mem_align)) {
        // Kernels before 6.1 do not say, and a page is always enough for them.
        None | Some(0) => ALIGNMENT,
        Some(sector) => (sector as usize).max(512),
    };
    (sector <= ALIGNMENT && fcntl_setfl(file, OFlags::DIRECT).is_ok()).then_some(sector)
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_: &fs::File) -> Option<usize> {
    None
}

impl File for RealFile {
    fn sector(&self) -> usize {
        self.sector
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn reserve(&self) -> io::Result<()> {
        self.file.try_lock()?;
        if self.file.metadata()?.nlink() == 1 { Ok(()) } else { Err(ErrorKind::ResourceBusy.into()) }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let skip = (offset % self.sector as u64) as usize;
        if skip == 0 && self.is_aligned(buffer) {
            return self.read_aligned(offset, buffer);
        }
        let mut bounce = Aligned::zeroed((skip + buffer.len()).next_multiple_of(self.sector));
        let read = self.read_aligned(offset - skip as u64, &mut bounce)?;
        let read = read.saturating_sub(skip).min(buffer.len());
        buffer[..read].copy_from_slice(&bounce[skip..skip + read]);
        Ok(read)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_aligned(bytes) {
            return self.file.write_all_at(bytes, offset);
        }
        let mut bounce = Aligned::default();
        bounce.extend(bytes);
        self.file.write_all_at(&bounce, offset)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(rustix::io::Errno::OPNOTSUPP) => {}
            outcome => return Ok(outcome?),
        }
        self.write_at(0, &Aligned::zeroed(size as usize)).and_then(|()| self.sync())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
