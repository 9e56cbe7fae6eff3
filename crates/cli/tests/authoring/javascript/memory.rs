//! A turn that runs out of memory is tried once more, after a collection (O100).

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
