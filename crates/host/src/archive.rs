//! A session saved to a directory, and running it again from there.
//!
//! The directory holds the app's bundle, a base unless the log goes back to the first turn, and the
//! committed log that follows: parts of consecutive entries, each behind its length.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use statite_client::Operator;
use statite_client::operator::{Call, OperatorError, Reply, Sighting};
use statite_courier::Base;
use statite_membrane::{Bundle, Engine, Program, SystemBindings, Wasm};
use statite_protocol::wire::SessionStatus;
use statite_protocol::{Bookmark, Digest, Divergence, Entry, HostId, Index, Machine, Position, wire};

use statite_store::BaseReader;

use crate::copy::restore;

const BUNDLE: &str = "app.bundle";
const BASE: &str = "state.base";
const LOG: &str = "turns.log";

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{} is damaged ({problem}); save the session again", path.display())]
    Damaged { path: PathBuf, problem: String },
    #[error("the app cannot be run here: {0}")]
    App(String),
    #[error("{0}; a newer base may have replaced it meanwhile, so try again")]
    Host(#[from] OperatorError),
    #[error("no host that answers holds a base and the log after it; try again in a moment")]
    NoHolder,
}

/// What was saved.
#[derive(Clone, Copy, Debug)]
pub struct Saved {
    pub host: HostId,
    pub base: Position,
    pub through: Index,
}

/// How far a saved session ran.
#[derive(Clone, Debug)]
pub struct Replayed {
    pub from: Position,
    /// The last entry that agreed with the log.
    pub through: Position,
    pub turns: u64,
    /// Chained over the final state's pages. It is the same on every engine.
    pub state: Digest,
    pub divergence: Option<Divergence>,
}

pub struct Archive {
    directory: PathBuf,
}

impl Archive {
    pub fn at(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    /// Copies from one of the session's hosts, sparing the source if another can serve.
    pub fn save(&self, operator: &mut Operator, session: &Sighting) -> Result<Saved, ArchiveError> {
        fs::create_dir_all(&self.directory).map_err(self.failed(""))?;
        let mut holders: Vec<_> =
            session.holders.iter().filter_map(|(h, held)| Some((*h, held, held.base?))).collect();
        holders.sort_by_key(|(host, held, _)| {
            (held.term < session.status().term, Some(*host) == session.source())
        });
        let mut outcome = Err(ArchiveError::NoHolder);
        for (host, held, base) in holders {
            outcome = self.copy_from(operator, host, held, base);
            if !matches!(outcome, Err(ArchiveError::Host(_))) {
                break;
            }
        }
        outcome
    }

    fn copy_from(
        &self,
        operator: &mut Operator,
        host: HostId,
        held: &SessionStatus,
        base: Position,
    ) -> Result<Saved, ArchiveError> {
        let (session, through) = (held.session, held.committed);
        let mut ask_for_bytes = |call| match operator.call(host, &call)? {
            Reply::Bytes(bytes) => Ok(bytes),
            _ => Err(OperatorError::Garbled(host)),
        };
        fs::write(self.directory.join(BUNDLE), ask_for_bytes(Call::GetBundle(held.bundle))?)
            .map_err(self.failed(BUNDLE))?;

        // An empty file stands for a fresh instance.
        let (mut file, mut offset) = (self.create(BASE)?, 0);
        while base != Position::GENESIS
            && let part = ask_for_bytes(Call::ReadBase { session, base, offset })?
            && !part.is_empty()
        {
            file.write_all(&part).map_err(self.failed(BASE))?;
            offset += part.len() as u64;
        }

        let (mut file, mut from) = (self.create(LOG)?, base.index.next());
        while from <= through {
            let mut entries = match operator.call(host, &Call::ReadLog { session, from })? {
                Reply::Entries(entries) if entries.first().is_some_and(|e| e.position.index == from) => {
                    entries
                }
                _ => return Err(OperatorError::Garbled(host).into()),
            };
            entries.retain(|entry| entry.position.index <= through);
            from = from + entries.len() as u64;
            let part = wire::encode(&entries);
            let length = (part.len() as u64).to_le_bytes();
            file.write_all(&length).and_then(|()| file.write_all(&part)).map_err(self.failed(LOG))?;
        }
        Ok(Saved { host, base, through })
    }

    /// Replays up to the log's end, or up to the first turn that differs from it.
    pub fn replay(&self, engine: Engine) -> Result<Replayed, ArchiveError> {
        let mut machine = self.load(engine)?;
        let from = machine.bookmark.position;
        let (mut log, mut turns, mut divergence) = (self.open(LOG)?, 0, None);
        while divergence.is_none()
            && let Some(entries) = self.next_part(&mut log)?
        {
            let replay = |entry| machine.replay(entry).map(|outcome| turns += u64::from(outcome.turns));
            divergence = entries.iter().map(replay).find_map(Result::err);
        }
        let through = machine.bookmark.position;
        let image = machine.app.into_image().map_err(|error| ArchiveError::App(error.to_string()))?;
        let state = Digest::default().chain(image.header()).chain(image.memory());
        Ok(Replayed { from, through, turns, state, divergence })
    }

    fn load(&self, engine: Engine) -> Result<Machine<Wasm>, ArchiveError> {
        let bytes = Bytes::from(fs::read(self.directory.join(BUNDLE)).map_err(self.failed(BUNDLE))?);
        let bundle = Bundle::decode(bytes).map_err(|problem| self.damaged(BUNDLE, problem))?;
        let program = Program::load(&bundle, engine).map_err(|error| ArchiveError::App(error.to_string()))?;
        // Replay binds nothing, so these are never used.
        let bindings = Box::new(SystemBindings::default());

        let mut base = self.open(BASE)?;
        if base.fill_buf().map_err(self.failed(BASE))?.is_empty() {
            let app = Wasm::new(&program, bindings).map_err(|error| ArchiveError::App(error.to_string()))?;
            return Ok(Machine::new(app, Bookmark::default()));
        }
        let base =
            BaseReader::begin(base).and_then(Base::read).map_err(|problem| self.damaged(BASE, problem))?;
        restore(&program, base, bindings).map_err(|problem| self.damaged(BASE, problem))
    }

    fn next_part(&self, log: &mut BufReader<File>) -> Result<Option<Vec<Entry>>, ArchiveError> {
        if log.fill_buf().map_err(self.failed(LOG))?.is_empty() {
            return Ok(None);
        }
        let (mut length, mut part) = ([0; 8], Vec::new());
        log.read_exact(&mut length).map_err(|problem| self.damaged(LOG, problem))?;
        log.take(u64::from_le_bytes(length)).read_to_end(&mut part).map_err(self.failed(LOG))?;
        wire::decode(&part).map(Some).map_err(|problem| self.damaged(LOG, problem))
    }

    fn create(&self, name: &str) -> Result<File, ArchiveError> {
        File::create(self.directory.join(name)).map_err(self.failed(name))
    }

    fn open(&self, name: &str) -> Result<BufReader<File>, ArchiveError> {
        File::open(self.directory.join(name)).map(BufReader::new).map_err(self.failed(name))
    }

    fn failed(&self, name: &str) -> impl FnOnce(io::Error) -> ArchiveError + use<> {
        let path = self.directory.join(name);
        |cause| ArchiveError::File { path, cause }
    }

    fn damaged(&self, name: &str, problem: impl ToString) -> ArchiveError {
        ArchiveError::Damaged { path: self.directory.join(name), problem: problem.to_string() }
    }
}
