//! What describes an app or its state: bundles, modules, images, base metadata, recordings and tapes.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use statite_membrane::{
    Assets, Bundle, Engine, Image, ImageError, Manifest, Program, SystemBindings, Wasm, check,
};
use statite_protocol::{
    App, BaseMetadata, Batch, ClientId, Entry, EntryKind, Event, Index, Machine, Position, Ran, Term, wire,
};

use crate::{SEPARATOR, pieces};

const MANIFEST: &str = include_str!("app/statite.toml");
const MODULE: &str = include_str!("app/module.wat");

pub static PROGRAM: LazyLock<Arc<Program>> = LazyLock::new(|| {
    Program::load(&bundle_of(&modules()[0]), Engine::Winch).expect("the fuzzed app is valid")
});

/// The app's host calls take their paths from its memory, and would decline blank ones.
pub static MEMORY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let image = newborn(&PROGRAM).and_then(|machine| machine.app.into_image().ok());
    image.expect("there is memory for one page").memory().to_vec()
});

fn bundle_of(module: &[u8]) -> Bundle {
    let manifest = Manifest::parse(MANIFEST).expect("the manifest is valid");
    let assets = Assets::from([("notes.txt".to_owned(), Bytes::from_static(b"0123456789"))]);
    Bundle::new(&manifest, module, &assets).expect("a bundle takes any small module")
}

fn bindings() -> Box<SystemBindings> {
    Box::new(SystemBindings { probe: 7 })
}

pub fn newborn(program: &Arc<Program>) -> Option<Machine<Wasm>> {
    Some(Machine::new(Wasm::new(program, bindings()).ok()?, BaseMetadata::default()))
}

/// Runs one turn of each kind, as the next entry.
pub fn exercise(machine: &mut Machine<Wasm>) -> Ran {
    let client = ClientId(0);
    // A second start would suspend the session before anything else had run.
    let start = (!machine.base_metadata.ledger.started).then(|| Event::Start { args: Bytes::new() });
    let effect = machine.base_metadata.ledger.effects.settled().next();
    let others = [
        Event::Joined { client },
        Event::Input { client, payload: Bytes::from_static(b"12345678") },
        Event::Answer { effect, status: 200, body: Bytes::new() },
    ];
    let events = start.into_iter().chain(others).collect();
    let (position, host) = (after(&machine.base_metadata), statite_protocol::HostId(0));
    machine.run(Batch {
        position,
        log_end: Default::default(),
        host,
        events,
        notes: Vec::new(),
        most_bytes: usize::MAX,
        sent_ahead: false,
        is_backlog: false,
        holds_timers: false,
        sky_time: Default::default(),
        version: statite_protocol::ProtocolVersion::SEVEN,
        upgrade: None,
    })
}

fn after(base_metadata: &BaseMetadata) -> Position {
    Position { term: Term(1), index: Index::next(base_metadata.position.index) }
}

/// Entries, each a recording with its tape, replayed into a real instance.
pub fn recording(data: &[u8]) {
    let mut machine = newborn(&PROGRAM).expect("there is memory for one page");
    for piece in pieces(data) {
        let (position, data) = (after(&machine.base_metadata), Bytes::copy_from_slice(piece));
        if machine.replay(&Entry { position, kind: EntryKind::Turns, data }).is_err() {
            return;
        }
    }
    exercise(&mut machine);
}

pub fn recordings() -> Vec<Vec<u8>> {
    let mut machine = newborn(&PROGRAM).expect("there is memory for one page");
    let entries = [exercise(&mut machine).data, exercise(&mut machine).data];
    let ledger = &machine.base_metadata.ledger;
    let survived = ledger.suspension.is_none() && ledger.clients.iter().all(|(_, it)| it.failed.is_empty());
    assert!(survived, "the app must survive, or nothing is exercised");
    vec![entries.join(SEPARATOR)]
}

/// An image's header and base metadata, which together make a base, restored and run.
pub fn image(data: &[u8]) {
    let mut pieces = pieces(data);
    let (Some(header), Some(base_metadata)) = (pieces.next(), pieces.next()) else { return };
    let Ok(mut image) = Image::blank(header.to_vec(), MEMORY.len()) else { return };
    image.memory_mut().copy_from_slice(&MEMORY);
    let (Ok(wasm), Ok(base_metadata)) =
        (Wasm::restore(&PROGRAM, image, bindings()), wire::decode(base_metadata))
    else {
        return;
    };
    let mut machine = Machine::new(wasm, base_metadata);
    let ran = exercise(&mut machine);
    machine.app.digest_slice(1);
    // A header can make a turn fail. Then, and only then, there is no image.
    match (ran.outcome.unfinished_turn(), machine.app.into_image().err()) {
        (None, None) | (Some(_), Some(ImageError::TurnFailed)) => {}
        (turn, error) => panic!("the unfinished turn is {turn:?}, but the image's error is {error:?}"),
    }
}

pub fn images() -> Vec<Vec<u8>> {
    let mut machine = newborn(&PROGRAM).expect("there is memory for one page");
    exercise(&mut machine);
    let image = machine.app.image().expect("there is memory for one page");
    vec![[image.header(), &wire::encode(&machine.base_metadata)].join(SEPARATOR)]
}

/// A module is inspected, rewritten, compiled and run.
pub fn module(data: &[u8]) {
    let Ok(program) = Program::load(&bundle_of(data), Engine::Winch) else { return };
    if let Some(mut machine) = newborn(&program) {
        exercise(&mut machine);
    }
}

pub fn modules() -> Vec<Vec<u8>> {
    vec![wat::parse_str(MODULE).expect("the module is valid")]
}

pub fn bundle(data: &[u8]) {
    if let Ok(bundle) = Bundle::decode(Bytes::copy_from_slice(data)) {
        check(&bundle).ok();
    }
}

pub fn bundles() -> Vec<Vec<u8>> {
    vec![PROGRAM.bundle().bytes().to_vec()]
}
