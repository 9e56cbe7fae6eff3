//! A turn that runs out of memory is tried once more, after a collection (O100).

use statite_membrane::{Reading, readings};
use statite_protocol::{Entry, EntryKind};

use super::*;

/// Runs the inputs, and the timers that they set, on a source beside a projection. Returns the notes of the turns that
/// did not finish.
fn unfinished_turns(inputs: impl IntoIterator<Item = &'static str>) -> Vec<Note> {
    let copy_of = |machine: &Machine<Wasm>| {
        let app = Wasm::restore(&LITTERER, machine.app.image().unwrap(), Box::new(Host(BUILT.clone())));
        Machine::new(app.unwrap(), machine.base_metadata.clone())
    };
    let mut projection =
        Machine::new(Moving::start_on(&LITTERER, String::new()).unmoved, BaseMetadata::default());
    projection.base_metadata.ledger.started = true;
    let (mut source, mut notes) = (copy_of(&projection), Vec::new());
    let input = |code: &'static str| Event::Input { client: ClientId(2), payload: code.into() };
    let mut events: Vec<_> = [KEEPS_MOST].into_iter().chain(inputs).map(input).collect();
    while !events.is_empty() {
        let ran = source.run(next_batch(&source, events));
        let entry = Entry { position: ran.outcome.position, kind: EntryKind::Turns, data: ran.data };
        assert_eq!(projection.replay(&entry).unwrap(), ran.outcome);
        events = ran.left_over;
        if ran.is_spoiled {
            source = copy_of(&projection);
            // Its client sends it to the next source.
            if let Some(Note::OutOfMemory { failure, .. }) = ran.outcome.unfinished_turn()
                && matches!(failure.event, Event::Input { .. })
            {
                events.insert(0, failure.event.clone());
            }
        }
        notes.extend(ran.outcome.unfinished_turn().cloned());
        assert!(notes.len() < 100, "it is tried without end");
    }
    assert_eq!(source.app.image().unwrap().hash(), projection.app.image().unwrap().hash());
    notes
}

#[track_caller]
fn all_succeed_after_a_collection(inputs: impl IntoIterator<Item = &'static str>) {
    let notes = unfinished_turns(inputs);
    assert!(!notes.is_empty() && notes.iter().all(|it| matches!(it, Note::OutOfMemory { .. })), "{notes:?}");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_of_small_blocks_makes_way_for_a_large_one() {
    for large in ["++kept[0], litter(3 << 20)", "++kept[0], 'x'.repeat(3 << 20)"] {
        let ran_once = "if (kept[0] != 1) throw kept[0]";
        all_succeed_after_a_collection(["litter(4000)"; 600].into_iter().chain([large, ran_once]));
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_of_a_large_string_that_outlives_its_turn_makes_way_for_the_next() {
    all_succeed_after_a_collection(
        ["globalThis.it = ['x'.repeat(3 << 20)]; it.push(it)", "it = null"].repeat(9),
    );
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_that_needs_more_than_a_collection_frees_fails_at_its_second_try() {
    let notes = unfinished_turns(["litter(9 << 20)", "litter(1 << 20)"]);
    assert!(
        matches!(notes[..], [Note::OutOfMemory { .. }, Note::Failed { suspends: false, .. }]),
        "{notes:?}"
    );
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_makes_way_for_a_timer_too() {
    all_succeed_after_a_collection([
        "globalThis.it = ['x'.repeat(3 << 20)]; it.push(it)",
        "it = null; setTimeout(() => (++kept[0], 'x'.repeat(3 << 20)))",
        "if (kept[0] != 1) throw kept[0]",
    ]);
}

/// O3261. The collection is replayed with other readings of the clock, so that the machine's speed does not matter.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_of_half_the_memory_takes_at_most_half_of_a_second_try() {
    const COUNTS_COLLECTIONS: &str = "
        const doomed = () => { const it = []; it.push(it); return new WeakRef(it) };
        let [weak, count] = [doomed(), 0];
        for (let n = 0; n < 128; n++) if (litter(1 << 16), !weak.deref()) weak = doomed(), count++;
        statite.send(client, `${count}`)";
    let turn_time = LITTERER.bundle().manifest().limits.turn_time.as_nanos() as u64;
    for percent in [60, 45, 20, 15] {
        let mut app = Moving::start_on(&LITTERER, String::new());
        let (image, host) = (app.unmoved.image().unwrap(), Box::new(Host(BUILT.clone())));
        let (mut source, mut tape) = (Wasm::restore(&LITTERER, image, host).unwrap(), Vec::new());
        let collection = Event::Timer { id: source.collection_timer().unwrap() };
        source.set_lacked_time(true);
        source.record(&collection, &mut tape, &mut Vec::new()).unwrap();
        let Some(Reading::Clock(began)) = readings(&tape).next() else { panic!("{tape:?}") };
        *tape.last_chunk_mut().unwrap() = (began + turn_time / 100 * percent).to_le_bytes();
        app.unmoved.replay(&collection, &tape, &mut Vec::new()).unwrap();
        let count: u64 = app.run(COUNTS_COLLECTIONS).unwrap().parse().unwrap();
        assert_eq!(count, 50 / percent, "if each takes {percent}% of the turn");
    }
}
