//! The bundle's assets, as a read-only directory at `/assets`. Open files are state, and move with the app.

use bytes::Bytes;
use wasmtime::{Linker, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::{STDERR, STDIN, STDOUT, buffers, errno, streams, succeed};
use crate::{
    Assets, Capability,
    abi::WASI_MODULE,
    access::{Caller, reading, write_part},
    limits,
    membrane::Membrane,
    state::OpenFile,
    tape::Revision,
};

const ROOT: u32 = 3;
const ROOT_NAME: &str = "/assets";

const TYPE_CHARACTER_DEVICE: u8 = 2;
const TYPE_DIRECTORY: u8 = 3;
const TYPE_FILE: u8 = 4;
const OPEN_DIRECTORY: u32 = 2;
const RIGHT_SEEK_AND_TELL: u64 = 1 << 2 | 1 << 5;
const RIGHT_WRITE: u64 = 1 << 6;

pub(super) fn define(linker: &mut Linker<Membrane>) -> Result<()> {
    linker
        .func_wrap(WASI_MODULE, "fd_prestat_get", fd_prestat_get)?
        .func_wrap(WASI_MODULE, "fd_prestat_dir_name", fd_prestat_dir_name)?
        .func_wrap(WASI_MODULE, "fd_fdstat_get", fd_fdstat_get)?
        .func_wrap(WASI_MODULE, "fd_filestat_get", fd_filestat_get)?
        .func_wrap(WASI_MODULE, "path_filestat_get", path_filestat_get)?
        .func_wrap(WASI_MODULE, "path_open", path_open)?
        .func_wrap(WASI_MODULE, "fd_read", fd_read)?
        .func_wrap(WASI_MODULE, "fd_pread", fd_pread)?
        .func_wrap(WASI_MODULE, "fd_seek", fd_seek)?
        .func_wrap(WASI_MODULE, "fd_tell", |caller: Caller, fd, result| fd_seek(caller, fd, 0, 1, result))?
        .func_wrap(WASI_MODULE, "fd_close", fd_close)?;
    Ok(())
}

enum Node {
    Stream,
    Directory,
    File(Bytes),
}

impl Node {
    fn at(assets: &Assets, path: &str) -> Option<Self> {
        if let Some(bytes) = assets.get(path) {
            return Some(Self::File(bytes.clone()));
        }
        let prefix = format!("{path}/");
        let has_children =
            assets.range(prefix.clone()..).next().is_some_and(|(name, _)| name.starts_with(&prefix));
        (path.is_empty() || has_children).then_some(Self::Directory)
    }

    fn open_as(membrane: &Membrane, fd: u32) -> Option<Self> {
        if fd <= STDERR {
            (!membrane.state.has_closed(fd)).then_some(Self::Stream)
        } else {
            Self::at(membrane.bundle.assets(), path_of(membrane, fd)?)
        }
    }

    fn file_type(&self) -> u8 {
        match self {
            Self::Stream => TYPE_CHARACTER_DEVICE,
            Self::Directory => TYPE_DIRECTORY,
            Self::File(_) => TYPE_FILE,
        }
    }

    fn filestat(&self, inode: u64) -> [u8; 64] {
        let size = if let Self::File(bytes) = self { bytes.len() as u64 } else { 0 };
        let mut stat = [0; 64];
        stat[8..16].copy_from_slice(&inode.to_le_bytes());
        stat[16] = self.file_type();
        stat[24] = 1; // The number of links.
        stat[32..40].copy_from_slice(&size.to_le_bytes());
        stat
    }
}

pub(super) fn can_read(membrane: &Membrane, fd: u32) -> bool {
    matches!((Node::open_as(membrane, fd), fd), (Some(Node::File(_)), _) | (Some(Node::Stream), STDIN))
}

/// A file is always ready, as in POSIX, although a write to it fails.
pub(super) fn can_write(membrane: &Membrane, fd: u32) -> bool {
    matches!((Node::open_as(membrane, fd), fd), (Some(Node::File(_) | Node::Stream), STDOUT..))
}

fn is_root(membrane: &Membrane, fd: u32) -> bool {
    fd == ROOT && membrane.grants(Capability::Assets) && !membrane.state.has_closed(fd)
}

fn path_of(membrane: &Membrane, fd: u32) -> Option<&str> {
    if is_root(membrane, fd) {
        Some("")
    } else {
        membrane.state.files.get(&fd).map(|file| file.path.as_str())
    }
}

/// Finds what a path names, relative to an open directory. The inner error is for the app.
fn resolve(caller: &mut Caller, directory: u32, at: u32, len: u32) -> Result<Result<(String, Node), i32>> {
    if len as usize > limits::PATH_BYTES {
        return Ok(Err(errno::NAMETOOLONG));
    }
    let (guest, membrane) = reading(caller);
    let Some(base) = path_of(membrane, directory) else { return Ok(Err(errno::BADF)) };
    let Ok(relative) = str::from_utf8(guest.read(at, len)?) else { return Ok(Err(errno::NOENT)) };
    let mut parts = Vec::new();
    let mut obstacle = relative.is_empty().then_some(errno::NOENT);
    for part in base.split('/').chain(relative.split('/')) {
        obstacle = obstacle.or_else(|| match Node::at(membrane.bundle.assets(), &parts.join("/")) {
            Some(Node::Directory) => None,
            Some(_) => Some(errno::NOTDIR),
            None => Some(errno::NOENT),
        });
        match part {
            "" | "." => {}
            ".." if parts.is_empty() => return Ok(Err(errno::NOTCAPABLE)),
            ".." => parts.truncate(parts.len() - 1),
            name => parts.push(name),
        }
    }
    let path = parts.join("/");
    if path.len() > limits::PATH_BYTES {
        return Ok(Err(errno::NAMETOOLONG));
    }
    if let Some(errno) = obstacle
        && membrane.tape.has(Revision::Descriptors)?
    {
        return Ok(Err(errno));
    }
    Ok(Node::at(membrane.bundle.assets(), &path).map(|node| (path, node)).ok_or(errno::NOENT))
}

fn fd_prestat_get(mut caller: Caller, fd: u32, result: u32) -> Result<i32> {
    if !is_root(caller.data(), fd) {
        return Ok(errno::BADF);
    }
    succeed(&mut caller, result, &[0, 0, 0, 0, ROOT_NAME.len() as u8, 0, 0, 0])
}

fn fd_prestat_dir_name(mut caller: Caller, fd: u32, at: u32, capacity: u32) -> Result<i32> {
    if !is_root(caller.data(), fd) {
        return Ok(errno::BADF);
    }
    write_part(&mut caller, at, capacity, ROOT_NAME.as_bytes(), 0)?;
    Ok(errno::SUCCESS)
}

fn fd_fdstat_get(mut caller: Caller, fd: u32, result: u32) -> Result<i32> {
    let Some(node) = Node::open_as(caller.data(), fd) else { return Ok(errno::BADF) };
    // A device that cannot seek is a terminal to the C library, which then flushes it at every newline.
    let rights = if let Node::Stream = node { !RIGHT_SEEK_AND_TELL } else { !RIGHT_WRITE };
    let mut stat = [0xff; 24];
    stat[..8].copy_from_slice(&u64::from(node.file_type()).to_le_bytes());
    stat[8..16].copy_from_slice(&rights.to_le_bytes());
    succeed(&mut caller, result, &stat)
}

fn fd_filestat_get(mut caller: Caller, fd: u32, result: u32) -> Result<i32> {
    let Some(node) = Node::open_as(caller.data(), fd) else { return Ok(errno::BADF) };
    let path = path_of(caller.data(), fd).map(str::to_owned);
    report_filestat(&mut caller, path, &node, result)
}

/// A stream has no path.
fn report_filestat(caller: &mut Caller, path: Option<String>, node: &Node, result: u32) -> Result<i32> {
    let inode = match path {
        Some(path) if caller.data_mut().tape.has(Revision::Inodes)? => xxh3_64(path.as_bytes()),
        _ => 0,
    };
    succeed(caller, result, &node.filestat(inode))
}

fn path_filestat_get(
    mut caller: Caller,
    directory: u32,
    _: u32,
    at: u32,
    len: u32,
    result: u32,
) -> Result<i32> {
    match resolve(&mut caller, directory, at, len)? {
        Ok((path, node)) => report_filestat(&mut caller, Some(path), &node, result),
        Err(errno) => Ok(errno),
    }
}

#[expect(clippy::too_many_arguments, reason = "WASI defines them")]
fn path_open(
    mut caller: Caller,
    directory: u32,
    _lookup: u32,
    at: u32,
    len: u32,
    flags: u32,
    rights: u64,
    _inherited_rights: u64,
    _fd_flags: u32,
    result: u32,
) -> Result<i32> {
    if flags & !OPEN_DIRECTORY != 0 || rights & RIGHT_WRITE != 0 {
        return Ok(errno::ROFS);
    }
    let path = match resolve(&mut caller, directory, at, len)? {
        Ok((_, Node::File(_))) if flags == OPEN_DIRECTORY => return Ok(errno::NOTDIR),
        Ok((path, _)) => path,
        Err(errno) => return Ok(errno),
    };
    let files = &mut caller.data_mut().state.files;
    let Some(fd) = (ROOT + 1..).take(limits::OPEN_FILES).find(|fd| !files.contains_key(fd)) else {
        return Ok(errno::MFILE);
    };
    files.insert(fd, OpenFile { path, offset: 0 });
    succeed(&mut caller, result, &fd.to_le_bytes())
}

fn fd_close(mut caller: Caller, fd: u32) -> Result<i32> {
    let membrane = caller.data_mut();
    let may_close = membrane.tape.is_replaying() || !membrane.state.cannot_close;
    if fd <= ROOT
        && may_close
        && Node::open_as(membrane, fd).is_some()
        && membrane.tape.has(Revision::Descriptors)?
    {
        membrane.state.closed |= 1 << fd;
        return Ok(errno::SUCCESS);
    }
    Ok(if membrane.state.files.remove(&fd).is_some() { errno::SUCCESS } else { errno::BADF })
}

/// Returns how many bytes were read. A reactor's standard input is always at its end.
fn read_at(caller: &mut Caller, fd: u32, at: u32, count: u32, offset: u64) -> Result<Result<u32, i32>> {
    let asset = match Node::open_as(caller.data(), fd) {
        Some(Node::File(asset)) => asset,
        Some(Node::Directory) => return Ok(Err(errno::ISDIR)),
        Some(Node::Stream) if fd == STDIN => return Ok(Ok(0)),
        _ => return Ok(Err(errno::BADF)),
    };
    let mut read = 0;
    for (at, capacity) in buffers(caller, at, count)? {
        read += write_part(caller, at, capacity, &asset, offset + u64::from(read))?;
    }
    Ok(Ok(read))
}

fn fd_pread(mut caller: Caller, fd: u32, at: u32, count: u32, offset: u64, result: u32) -> Result<i32> {
    match read_at(&mut caller, fd, at, count, offset)? {
        Ok(read) => succeed(&mut caller, result, &read.to_le_bytes()),
        Err(errno) => Ok(errno),
    }
}

fn fd_read(mut caller: Caller, fd: u32, at: u32, count: u32, result: u32) -> Result<i32> {
    if fd == STDIN && caller.data().is_command() && can_read(caller.data(), fd) {
        return streams::read(caller, at, count, result);
    }
    let offset = caller.data().state.files.get(&fd).map_or(0, |file| file.offset);
    let read = match read_at(&mut caller, fd, at, count, offset)? {
        Ok(read) => read,
        Err(errno) => return Ok(errno),
    };
    if let Some(file) = caller.data_mut().state.files.get_mut(&fd) {
        file.offset += u64::from(read);
    }
    succeed(&mut caller, result, &read.to_le_bytes())
}

fn fd_seek(mut caller: Caller, fd: u32, distance: i64, whence: u32, result: u32) -> Result<i32> {
    let membrane = caller.data_mut();
    let (Some(Node::File(asset)), Some(file)) =
        (Node::open_as(membrane, fd), membrane.state.files.get_mut(&fd))
    else {
        return Ok(errno::BADF);
    };
    let origin = [0, file.offset, asset.len() as u64].get(whence as usize).copied();
    let Some(offset) = origin.and_then(|origin| origin.checked_add_signed(distance)) else {
        return Ok(errno::INVAL);
    };
    file.offset = offset;
    succeed(&mut caller, result, &offset.to_le_bytes())
}
