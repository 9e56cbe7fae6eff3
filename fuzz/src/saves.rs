//! A saved session, replayed and made ready for a restore.

use std::fs;

use statite_host::archive::{Archive, Saved};
use statite_membrane::{Engine, Image};
use statite_protocol::{Entry, EntryKind, HostId, Position, SessionId, SessionSpec, Term, wire};
use statite_transfer::Base;

use crate::membrane::{MEMORY, PROGRAM, exercise, newborn};
use crate::{SEPARATOR, pieces};

/// The pieces are the summary after its hash, the base's header and metadata, and the parts of the log.
pub fn save(data: &[u8]) {
    restore(data);
}

/// Returns whether it could be restored.
fn restore(data: &[u8]) -> bool {
    let mut pieces = pieces(data);
    let [summary, header, metadata] = [(); 3].map(|()| pieces.next().unwrap_or_default());
    let log = pieces.flat_map(|part| [&(part.len() as u64).to_le_bytes(), part].concat()).collect();
    let directory = tempfile::tempdir().expect("there is room for a small save");
    for (name, bytes) in [
        ("session.summary", [blake3::hash(summary).as_bytes(), summary].concat()),
        ("app.bundle", PROGRAM.bundle().bytes().to_vec()),
        ("state.base", base_file(header, metadata).unwrap_or_default()),
        ("turns.log", log),
    ] {
        fs::write(directory.path().join(name), bytes).expect("there is room for a small save");
    }
    let archive = Archive::at(directory.path());
    archive.replay(Engine::Winch).ok();
    let state = archive.final_state(Engine::Winch);
    state.map(|state| (state.unanswered_effects(), state.effects_to_call())).is_ok()
}

fn base_file(header: &[u8], metadata: &[u8]) -> Option<Vec<u8>> {
    let mut image = Image::blank(header.to_vec(), MEMORY.len()).ok()?;
    image.memory_mut().copy_from_slice(&MEMORY);
    let position = wire::decode::<statite_protocol::BaseMetadata>(metadata).ok()?.position;
    let mut file = Vec::new();
    Base { position, ledger: metadata.to_vec().into(), image }.write(SessionId([1; 16]), &mut file).ok()?;
    Some(file)
}

/// A save with no base, and one with a base.
pub fn saves() -> Vec<Vec<u8>> {
    let seeds = vec![save_after(0), save_after(1)];
    assert!(seeds.iter().all(|seed| restore(seed)), "a seed that is refused exercises nothing");
    seeds
}

fn save_after(entries_in_base: usize) -> Vec<u8> {
    let mut machine = newborn(&PROGRAM).expect("there is memory for one page");
    (0..entries_in_base).for_each(|_| drop(exercise(&mut machine)));
    let header = machine.app.image().expect("there is memory for one page").header().to_vec();
    let (base, metadata) = (machine.base_metadata.position, wire::encode(&machine.base_metadata));
    let data = exercise(&mut machine).data;
    let through: Position = machine.base_metadata.position;
    let saved = Saved {
        spec: SessionSpec { bundle: PROGRAM.bundle().hash(), ..crate::protocol::spec() },
        host: HostId(0),
        base,
        through,
        confirmed: true,
        is_last: false,
        committed: through.index,
        reformed: Term(0),
        short_of: None,
        version: <_>::default(),
    };
    // It lists no file, so that no hash hides a change to one.
    let body = wire::encode(&(saved, Vec::<()>::new()));
    let summary = [b"STATSAVE", &5_u32.to_le_bytes()[..], &body].concat();
    let log = wire::encode(&vec![Entry { position: through, kind: EntryKind::Turns, data }]);
    [&summary[..], &header, &metadata, &log].join(SEPARATOR)
}
