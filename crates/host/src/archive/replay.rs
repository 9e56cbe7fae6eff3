//! Replays a saved session, with no capabilities bound.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use bytes::Bytes;
use statite_membrane::{Bindings, Bundle, Engine, LogLevel, PartHash, Program, SystemBindings, Wasm};
use statite_protocol::{
    BaseMetadata, BundleHash, Crew, Digest, Divergence, Entry, EntryKind, Failure, Index, Machine, Note,
    Outcome, Position, ProtocolVersion, Recording, Seq, SessionSpec, Suspension, Trusting, wire,
};
use statite_store::{BaseReader, Bundles};
use statite_transfer::Base;

use super::{Archive, ArchiveError, BASE, BUNDLE, LOG, Saved, linked_file, part_file, upgrade_file};
use crate::copy::{bundle_of, restore};

const UPGRADED: &str =
    "it cannot be run again, since the save begins after an upgrade of the version that failed";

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
    pub failed_turns: Vec<FailedTurn>,
}

/// A turn that did not finish on the source, and what it did when it was run again.
#[derive(Clone, Debug)]
pub struct FailedTurn {
    pub entry: Position,
    pub failure: Failure,
    /// If false, the host may have been at fault, and the event was left for another host to retry.
    pub discarded: bool,
    pub suspends: bool,
    /// Why it failed here, or could not be run again. `None` if it finished.
    pub here: Option<String>,
}

/// A copy that has replayed a save, to its end or to a divergence.
pub(super) struct Run {
    pub machine: Machine<Wasm>,
    pub turns: u64,
    pub divergence: Option<Divergence>,
    /// The last effect of the entries that are known to have been committed.
    pub committed_effects: Seq,
}

impl Archive {
    /// Replays up to the log's end, or up to the first turn that differs from it.
    pub fn replay(&self, engine: Engine) -> Result<Replayed, ArchiveError> {
        let archive = self.current()?;
        let saved = archive.verify()?;
        let mut failed_turns = Vec::new();
        let Run { machine, turns, divergence, .. } =
            archive.run(&saved, engine, Trusting::Source, |app, mut turn| {
                if turn.here.is_none() {
                    turn.here = run_again(app, &turn)?;
                }
                failed_turns.push(turn);
                Ok(())
            })?;
        let through = machine.base_metadata.position;
        let image = machine.app.into_image().map_err(app_error)?;
        let state = Digest::default().chain(image.header()).chain(image.memory());
        Ok(Replayed { from: saved.base, through, turns, state, divergence, failed_turns })
    }

    /// `on_failure` is given each turn that failed, with the app as it was before that turn.
    pub(super) fn run(
        &self,
        saved: &Saved,
        engine: Engine,
        trusted: Trusting,
        mut on_failure: impl FnMut(&Wasm, FailedTurn) -> Result<(), ArchiveError>,
    ) -> Result<Run, ArchiveError> {
        let mut machine = self.load(saved, engine)?;
        // A suspended session is still handed over, so its base may be newer than the failure. No turn has run
        // since, but for an upgrade.
        if let Some(Suspension { position, failure, awaits_memory }) =
            machine.base_metadata.ledger.suspension.clone()
        {
            let version = machine.base_metadata.ledger.upgrades.current;
            let here = version.is_some_and(|(_, since)| since > position.index).then(|| UPGRADED.into());
            let turn =
                FailedTurn { entry: position, failure, discarded: !awaits_memory, suspends: true, here };
            on_failure(&machine.app, turn)?;
        }
        let (mut log, mut turns) = (self.open(LOG)?, 0);
        let is_base_committed = saved.base.index <= saved.committed;
        let mut committed_effects =
            if is_base_committed { machine.base_metadata.ledger.effects.last() } else { Seq(0) };
        while let Some(entries) = self.next_part(&mut log)? {
            for entry in
                entries.iter().filter(|it| trusted == Trusting::Source || it.position <= saved.through)
            {
                if has_later_crew(entry) {
                    return Err(ArchiveError::TooNew(entry.position));
                }
                let mut replayed = machine.replay_trusting(entry, trusted);
                if replayed.as_ref().is_err_and(|it| it.is_of_check) {
                    machine.checks_void_through = self.checks_void_through()?;
                    replayed = machine.replay_trusting(entry, trusted);
                }
                let outcome = match replayed {
                    Ok(outcome) => outcome,
                    // The save's hashes hold, so this is what its source wrote.
                    Err(_) if is_unreadable(entry) => return Err(ArchiveError::TooNew(entry.position)),
                    Err(unable) if unable.is_hosts_fault => return Err(app_error(unable.why)),
                    Err(divergence) => {
                        return Ok(Run { machine, turns, divergence: Some(divergence), committed_effects });
                    }
                };
                if entry.position.index <= saved.committed {
                    committed_effects = machine.base_metadata.ledger.effects.last();
                }
                turns += u64::from(outcome.turns);
                failed_turn(&outcome).map_or(Ok(()), |turn| on_failure(&machine.app, turn))?;
            }
        }
        let reached = machine.base_metadata.position;
        if reached != saved.through {
            return Err(self.damaged(LOG, format!("it ends at {reached}, not at {}", saved.through)));
        }
        Ok(Run { machine, turns, divergence: None, committed_effects })
    }

    /// See [`Crew::checks_void_through`].
    fn checks_void_through(&self) -> Result<Index, ArchiveError> {
        let (mut log, mut through) = (self.open(LOG)?, Index(0));
        while let Some(entries) = self.next_part(&mut log)? {
            let crews = entries.iter().filter(|it| it.kind == EntryKind::Crew);
            let crews = crews.filter_map(|it| wire::decode::<Crew>(&it.data).ok());
            through = crews.map(|it| it.checks_void_through).fold(through, Index::max);
        }
        Ok(through)
    }

    fn load(&self, saved: &Saved, engine: Engine) -> Result<Machine<Wasm>, ArchiveError> {
        let bundle = self.bundle(BUNDLE, self.base_bundle(&saved.spec, saved.base)?)?;
        let program = Program::load(&bundle, engine).map_err(app_error)?;
        let bindings = Box::new(SavedBundles(self.clone()));
        if saved.base == Position::GENESIS {
            return Ok(Machine::new(
                Wasm::new(&program, bindings).map_err(app_error)?,
                BaseMetadata::default(),
            ));
        }
        let base = BaseReader::begin(self.open(BASE)?).and_then(Base::read);
        let base = base.map_err(|problem| self.damaged(BASE, problem))?;
        restore(base, saved.spec.bundle, |_| Ok(program), bindings)
            .map_err(|problem| self.damaged(BASE, problem))
    }

    pub(super) fn base_bundle(&self, spec: &SessionSpec, base: Position) -> Result<BundleHash, ArchiveError> {
        if base == Position::GENESIS {
            return Ok(spec.bundle);
        }
        let reader = BaseReader::begin(self.open(BASE)?).map_err(|problem| self.damaged(BASE, problem))?;
        let base_metadata = statite_migrate::read_base_metadata(&reader.preamble().ledger)
            .map_err(|problem| self.damaged(BASE, problem))?;
        Ok(bundle_of(&base_metadata, spec.bundle))
    }

    fn bundle(&self, name: &str, hash: BundleHash) -> Result<Bundle, ArchiveError> {
        // A host that could not read its base did not know which bundle was that base's.
        let read = self.read(name).or_else(|error| self.read(&upgrade_file(hash)).map_err(|_| error));
        let bundle =
            Bundle::decode(self.or_linked(read, hash)?).map_err(|problem| self.damaged(name, problem))?;
        if bundle.hash() != hash {
            return Err(self.damaged(name, "it is not the app that the session ran"));
        }
        bundle.load_assets(&|&part| self.part(part).map_err(|error| error.to_string())).map_err(app_error)?;
        Ok(bundle)
    }

    fn part(&self, hash: PartHash) -> Result<Bytes, ArchiveError> {
        let name = part_file(hash);
        let bytes = self.or_linked(self.read(&name), hash)?;
        if blake3::hash(&bytes) == hash {
            Ok(bytes)
        } else {
            Err(self.damaged(&name, "it does not match its hash"))
        }
    }

    fn or_linked(&self, read: Result<Vec<u8>, ArchiveError>, hash: [u8; 32]) -> Result<Bytes, ArchiveError> {
        read.map(Bytes::from).or_else(|error| {
            let linked = self.read(&linked_file(hash)).ok();
            linked.and_then(|it| Bundles::unpack(&it.into(), &hash)).ok_or(error)
        })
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
}

fn has_later_crew(entry: &Entry) -> bool {
    entry.kind == EntryKind::Crew
        && wire::decode::<Crew>(&entry.data).is_ok_and(|crew| crew.version > ProtocolVersion::newest())
}

fn is_unreadable(entry: &Entry) -> bool {
    entry.kind == EntryKind::Turns
        && !entry.data.is_empty()
        && wire::decode::<Recording>(&entry.data).is_err()
}

/// Bindings that supply only bundles, which is all that replay asks for.
struct SavedBundles(Archive);

impl Bindings for SavedBundles {
    fn probe(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: LogLevel, _: &str) {}

    fn bundle(&mut self, hash: BundleHash) -> Result<Bundle, String> {
        self.0.bundle(&upgrade_file(hash), hash).map_err(|error| error.to_string())
    }
}

fn failed_turn(outcome: &Outcome) -> Option<FailedTurn> {
    let (failure, discarded, suspends) = match outcome.unfinished_turn()? {
        Note::Failed { failure, suspends } => (failure, true, *suspends),
        Note::Attempted { failure, .. } | Note::OutOfMemory { failure, .. } => (failure, false, false),
        Note::AwaitsMemory(failure) => (failure, false, true),
        _ => return None,
    };
    Some(FailedTurn {
        entry: outcome.position,
        failure: Failure::clone(failure),
        discarded,
        suspends,
        here: None,
    })
}

/// A failed turn leaves its instance unusable, so it is rerun on a separate one.
fn run_again(app: &Wasm, turn: &FailedTurn) -> Result<Option<String>, ArchiveError> {
    let (image, bindings) = (app.image().map_err(app_error)?, Box::new(SystemBindings::default()));
    let mut copy = Wasm::restore(app.program(), image, bindings).map_err(app_error)?;
    if turn.discarded {
        copy.undo_discard(&turn.failure.event);
    }
    Ok(copy.replay_failed(&turn.failure.event, &turn.failure.tape).err().map(|trap| trap.why))
}

pub(super) fn app_error(error: impl ToString) -> ArchiveError {
    ArchiveError::App(error.to_string())
}
