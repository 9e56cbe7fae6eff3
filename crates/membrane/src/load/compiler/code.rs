//! A module's machine code, as the compiler's process wrote it, and the file in which a host keeps that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use wasmtime::Module;

use super::Answer;
use crate::Engine;
use crate::load::rejection::{Reason, interrupted};

/// The file is synced after each of these, since a log's sync would wait for all that the disk is given at once.
const WRITE_BYTES: usize = 1 << 20;

pub(in crate::load) struct Code(pub(super) Vec<u8>);

impl Code {
    pub(super) fn variants(&self, engine: Engine) -> Result<[&[u8]; 2], Reason> {
        let answer: Answer =
            postcard::from_bytes(&self.0).map_err(|error| Reason::Interrupted(error.to_string()))?;
        answer.map_err(|cause| Reason::Engine { engine, cause: cause.into() })
    }

    pub fn modules(&self, engine: Engine) -> Result<[Module; 2], Reason> {
        let [plain, marking] = self.variants(engine)?.map(|code| {
            // SAFETY: this same program made these bytes with `precompile_module`. They came through a pipe that nobody
            // else holds, or from a file that this host's secret key has authenticated. Wasmtime checks that the
            // engine's settings and the processor match.
            let module =
                engine.wasmtime().and_then(|wasmtime| unsafe { Module::deserialize(&wasmtime, code) });
            module.map_err(interrupted)
        });
        Ok([plain?, marking?])
    }

    pub fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// `None` unless the file is whole, and was written with this `key`.
    pub fn read(path: &Path, key: &[u8; 32]) -> Option<Self> {
        let mut bytes = fs::read(path).ok()?;
        let tag = bytes.split_off(bytes.len().checked_sub(blake3::OUT_LEN)?);
        (blake3::keyed_hash(key, &bytes) == tag[..]).then_some(Self(bytes))
    }

    pub fn write(&self, path: &Path, key: &[u8; 32]) -> io::Result<()> {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        let tag = blake3::keyed_hash(key, &self.0);
        let mut pieces = self.0.chunks(WRITE_BYTES).chain([&tag.as_bytes()[..]]);
        let written = pieces.try_for_each(|bytes| file.write_all(bytes).and_then(|()| file.sync_data()));
        written.inspect_err(|_| _ = fs::remove_file(path))
    }
}
