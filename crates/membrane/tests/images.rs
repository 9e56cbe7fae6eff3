//! An image is the whole state, however it was taken.

mod common;

use std::thread;

use common::*;
use proptest::prelude::*;
use statite_membrane::{
    Bundle, Cut, Engine, Finish, Image, ImageError, LINE, PAGE, Program, SystemBindings, Wasm, page_hash,
};
use statite_protocol::App;

fn finish(wasm: &mut Wasm, cut: Cut) -> Image {
    complete(wasm, cut).0
}

/// The copy is made before the write, so the image is right only if the write was marked.
#[test]
fn a_cut_sees_every_kind_of_write_even_across_a_page_boundary() {
    let at = "(i32.wrap_i64 (call $argument))";
    let ones = "(v128.const i64x2 -1 -1)";
    let stores = ["i32.store", "i32.store8", "i32.store16"]
        .map(|op| format!("({op} offset=8192 {at} (i32.const -1))"));
    let wide = ["", "8", "16", "32"].map(|bits| format!("(i64.store{bits} {at} (i64.const -1))"));
    let lanes = [8, 16, 32, 64].map(|bits| format!("(v128.store{bits}_lane 1 {at} {ones})"));
    let others = [
        format!("(f32.store {at} (f32.const -1.1))"),
        format!("(f64.store {at} (f64.const -1.1))"),
        format!("(v128.store {at} {ones})"),
        format!("(memory.fill {at} (i32.const 1) (i32.const 13000))"),
        format!(
            "(memory.fill {at} (i32.const 1) (i32.const 1)) (memory.fill {at} (i32.const 1) (i32.const 0))"
        ),
        format!("(memory.copy {at} (i32.const 64) (i32.const 40))"),
        format!("(memory.init $text {at} (i32.const 0) (i32.const 40))"),
        format!("(call $random {at} (i32.const 9000))"),
        format!("(drop (call $payload {at} (i32.const 8)))"),
    ];
    let text = "x".repeat(40);
    let fields = format!(r#"(memory 1) (data (i32.const 64) "{text}") (data $text "{text}")"#);
    for write in stores.iter().chain(&wide).chain(&lanes).chain(&others) {
        let app = app("", &fields, write);
        for (engine, address) in
            Engine::ALL.into_iter().flat_map(|engine| [(engine, 5 * PAGE - 1), (engine, 5 * PAGE)])
        {
            let mut wasm = started(&app, engine);
            let mut cut = wasm.begin_cut();
            cut.copy().unwrap();
            said(&mut wasm, address as u64);
            assert_eq!(finish(&mut wasm, cut).hash(), state_hash(&wasm), "{engine} at {address}: {write}");

            // The same goes for lines, whether the write comes before they are looked for or meanwhile.
            let mut learner = Learner::of(&wasm);
            said(&mut wasm, (address + PAGE) as u64);
            assert!(learner.catch_up(&mut wasm) > LINE, "{write}");
            let mut cut = learner.ask(&mut wasm);
            cut.copy().unwrap();
            said(&mut wasm, (address + 2 * PAGE) as u64);
            assert!(learner.take(complete(&mut wasm, cut), &wasm) > LINE, "{write}");
        }
    }
}

#[test]
fn a_cut_into_another_image_keeps_none_of_its_bytes() {
    let mut wasm = started(&app("", "(memory 2)", ""), Engine::default());
    for wasm_pages in [1, 2, 5] {
        let mut spare = Image::blank(b"another session".to_vec(), wasm_pages << 16).unwrap();
        spare.memory_mut().fill(0xee);
        let mut cut = wasm.begin_cut();
        cut.overwrite(spare);
        assert_eq!(finish(&mut wasm, cut).hash(), state_hash(&wasm), "over {wasm_pages} pages");
    }
}

/// Writes `argument` scattered words, keeps state in a global of each type, and now and then grows.
fn scribbler() -> Bundle {
    let fields = "(memory 64) (global $x (mut i64) (i64.const 1)) (global $turns (mut i32) (i32.const 0))
        (global $f (mut f32) (f32.const 0)) (global $d (mut f64) (f64.const 0)) (global $v (mut v128) (v128.const i64x2 0 0))";
    let on_input = "(local $left i64) (local.set $left (call $argument))
        (global.set $turns (i32.add (global.get $turns) (i32.const 1)))
        (if (i32.eqz (i32.rem_u (global.get $turns) (i32.const 50))) (then (drop (memory.grow (i32.const 1)))))
        (loop
            (global.set $x (i64.add (i64.mul (global.get $x) (i64.const 6364136223846793005)) (i64.const 1)))
            (i64.store
                (i32.rem_u (i32.wrap_i64 (i64.shr_u (global.get $x) (i64.const 32)))
                    (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 7)))
                (global.get $x))
            (br_if 0 (i64.ne (local.tee $left (i64.sub (local.get $left) (i64.const 1))) (i64.const 0))))
        (global.set $f (f32.add (global.get $f) (f32.const 0.1)))
        (global.set $d (f64.add (global.get $d) (f64.promote_f32 (global.get $f))))
        (global.set $v (i64x2.add (global.get $v) (i64x2.splat (global.get $x))))
        (call $say (i64.add (i64x2.extract_lane 1 (global.get $v)) (i64.reinterpret_f64 (global.get $d))))";
    app("memory_mib = 8", fields, on_input)
}

#[test]
fn a_cut_taken_while_turns_run_equals_a_copy_that_was_never_cut() {
    for (engine, writes) in Engine::ALL.into_iter().flat_map(|engine| [(engine, 3), (engine, 600)]) {
        let mut wasm = started(&scribbler(), engine);
        let mut twin = started(&scribbler(), Engine::Cranelift);
        for _ in 0..3 {
            let mut cut = wasm.begin_cut();
            let image = loop {
                let copier = thread::spawn(move || cut.copy().map(|()| cut).unwrap());
                while {
                    assert_eq!(said(&mut wasm, writes), said(&mut twin, writes));
                    !copier.is_finished()
                } {}
                match wasm.finish_cut(copier.join().unwrap()) {
                    Finish::Done(image, _) => break image,
                    Finish::Again(again) => cut = again,
                    Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
                }
            };
            assert_eq!(image.hash(), state_hash(&twin), "{engine}, {writes} writes a turn");
            twin = restored(&scribbler(), Engine::Winch, &image);
            assert_eq!(said(&mut wasm, writes), said(&mut twin, writes));
        }
    }
}

#[test]
fn lines_found_while_turns_run_give_what_replay_gives() {
    for (engine, writes) in Engine::ALL.into_iter().flat_map(|engine| [(engine, 3), (engine, 600)]) {
        let (mut donor, mut replayed) =
            (started(&scribbler(), engine), started(&scribbler(), Engine::Cranelift));
        let mut learner = Learner::of(&donor);
        let mut turn = |donor: &mut Wasm| {
            let tape = record(donor, &input(writes)).unwrap().tape;
            replay(&mut replayed, &input(writes), &tape).unwrap();
        };
        for _ in 0..3 {
            (0..60).for_each(|_| turn(&mut donor));
            let mut cut = learner.ask(&mut donor);
            let done = loop {
                let copier = thread::spawn(move || cut.copy().map(|()| cut).unwrap());
                while !copier.is_finished() {
                    turn(&mut donor);
                }
                match donor.finish_cut(copier.join().unwrap()) {
                    Finish::Done(image, lines) => break (image, lines),
                    Finish::Again(again) => cut = again,
                    Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
                }
            };
            learner.take(done, &donor);
        }
        let mut caught_up = restored(&scribbler(), Engine::Winch, &learner.image);
        assert_eq!(said(&mut caught_up, 5), said(&mut replayed, 5));
        assert_eq!(state_hash(&caught_up), state_hash(&replayed));
    }
}

#[test]
fn only_lines_that_differ_are_sent_and_none_from_a_turn_that_was_undone() {
    let on_input = "(i32.store8 (i32.wrap_i64 (call $argument)) (i32.const 1)) (drop (memory.grow (i32.const 1)))
        (if (i64.eq (call $argument) (i64.const 999)) (then unreachable)) (i64.store (i32.const 8) (i64.const 0))";
    let mut donor = started(&app("", "(memory 1)", on_input), Engine::default());
    let mut learner = Learner::of(&donor);
    for (address, bytes) in [(100, LINE), (100, 0), (70_000, LINE)] {
        said(&mut donor, address);
        assert_eq!(learner.catch_up(&mut donor), bytes);
    }
    assert!(donor.checkpoint());
    let doomed = Learner::of(&donor).ask(&mut donor);
    record(&mut donor, &input(999)).unwrap_err();
    assert!(matches!(donor.finish_cut(doomed), Finish::Failed));
    assert!(donor.roll_back());
    assert_eq!(learner.catch_up(&mut donor), 0);
}

/// An upgrade replaces the instance, and may leave less memory, which then grows over where the old data was.
#[test]
fn lines_follow_a_memory_that_shrinks_and_grows_again() {
    let mut old = started(&scribbler(), Engine::default());
    said(&mut old, 5000);
    let mut learner = Learner::of(&old);
    let mut new = started(&app("", "(memory 1)", "(drop (memory.grow (i32.const 9)))"), Engine::default());
    assert!(learner.catch_up(&mut new) > 0);
    said(&mut new, 0);
    assert_eq!(learner.catch_up(&mut new), 0);
}

/// The learner goes straight from the earlier size to the last, so it still has what the donor's cut dropped on the way.
#[test]
fn lines_clear_what_a_smaller_memory_grows_over_during_the_cut() {
    let mut old = started(&scribbler(), Engine::default());
    let older_base = old.image().unwrap();
    (0..200).for_each(|_| drop(said(&mut old, 500)));
    let upgraded = started(&app("", "(memory 1)", "(drop (memory.grow (i32.const 1)))"), Engine::default());
    let rebuilt = restored(&scribbler(), Engine::default(), &older_base);
    for mut donor in [rebuilt, upgraded] {
        let mut learner = Learner::of(&old);
        let mut cut = learner.ask(&mut donor);
        cut.copy().unwrap();
        (0..50).for_each(|_| drop(said(&mut donor, 500)));
        learner.take(complete(&mut donor, cut), &donor);
    }
}

#[test]
fn cuts_that_overlap_or_are_abandoned_do_not_disturb_each_other() {
    let mut wasm = started(&scribbler(), Engine::Cranelift);
    let mut cuts = Vec::new();
    for _ in 0..4 {
        let mut cut = wasm.begin_cut();
        cut.copy().unwrap();
        cuts.push(cut);
        (0..30).for_each(|_| drop(said(&mut wasm, 1)));
    }
    cuts.remove(1);
    for cut in cuts {
        said(&mut wasm, 20);
        assert_eq!(finish(&mut wasm, cut).hash(), state_hash(&wasm));
    }
}

/// A delta sync replaces an instance, and the cut that it overtook then comes to the new one.
#[test]
fn a_cut_that_another_instance_began_is_turned_down() {
    let mut before = started(&scribbler(), Engine::Cranelift);
    let mut overtaken = before.begin_cut();
    overtaken.copy().unwrap();
    let mut after = restored(&scribbler(), Engine::Cranelift, &before.into_image().unwrap());
    let own = after.begin_cut();
    said(&mut after, 20);
    assert!(matches!(after.finish_cut(overtaken), Finish::Foreign));
    assert_eq!(finish(&mut after, own).hash(), state_hash(&after));
}

#[test]
fn a_cut_outlives_its_app() {
    let mut wasm = started(&scribbler(), Engine::Cranelift);
    let (mut cut, expected) = (wasm.begin_cut(), state_hash(&wasm));
    assert_eq!(wasm.into_image().unwrap().hash(), expected);
    cut.copy().unwrap();
}

#[test]
fn a_delta_sync_takes_a_copy_forwards_or_back_on_the_pages_that_differ() {
    for (own_turns, donor_turns) in [(10, 120), (120, 10)] {
        let after = |turns| {
            let mut wasm = started(&scribbler(), Engine::Winch);
            (0..turns).for_each(|_| drop(said(&mut wasm, 1)));
            wasm
        };
        let mut donor = after(donor_turns);
        let (target, mut image) = (donor.image().unwrap(), after(own_turns).into_image().unwrap());
        let hashes = image.page_hashes();
        image.reshape(target.header().to_vec(), target.memory().len()).unwrap();
        for (number, page) in target.memory().chunks(PAGE).enumerate() {
            if hashes.get(number).copied().unwrap_or(page_hash(&[0; PAGE])) != page_hash(page) {
                image.memory_mut()[number * PAGE..][..PAGE].copy_from_slice(page);
            }
        }
        let mut synced = Wasm::restore(donor.program(), image, Box::new(SystemBindings::default())).unwrap();
        assert_eq!(said(&mut synced, 5), said(&mut donor, 5));
        assert_eq!(state_hash(&synced), state_hash(&donor));
    }
}

fn restore(bundle: &Bundle, header: Vec<u8>, memory_len: usize) -> Result<Wasm, ImageError> {
    let program = Program::load(bundle, Engine::Winch).unwrap();
    Wasm::restore(&program, Image::blank(header, memory_len)?, Box::new(SystemBindings::default()))
}

#[test]
fn an_image_of_another_app_or_size_is_refused() {
    let image = started(&scribbler(), Engine::Winch).image().unwrap();
    let (header, len) = (image.header(), image.memory().len());
    assert!(matches!(restore(&app("", "(memory 64)", ""), header.into(), len), Err(ImageError::OtherApp)));
    for wrong in [0, len + 1, len * 2, usize::MAX / 2 + 1] {
        assert!(matches!(restore(&scribbler(), header.into(), wrong), Err(ImageError::MemorySize(_))));
    }
}

proptest! {
    #[test]
    fn a_damaged_header_is_refused_or_runs(at: prop::sample::Index, bytes: [u8; 3]) {
        let wasm = started(&scribbler(), Engine::Winch);
        let len = wasm.memory_len();
        let mut header = wasm.into_image().unwrap().header().to_vec();
        let at = at.index(header.len());
        header.splice(at..=at, bytes[..usize::from(bytes[2] % 3)].iter().copied());
        if let Ok(mut wasm) = restore(&scribbler(), header, len) {
            let _ = record(&mut wasm, &input(1));
        }
    }
}

#[test]
fn no_image_holds_what_a_failed_turn_left_behind() {
    let app = app("", "(memory 1)", "(i32.store (i32.const 64) (i32.const 1)) unreachable");
    for is_replayed in [false, true] {
        let mut wasm = started(&app, Engine::default());
        let mut begun_before = wasm.begin_cut();
        begun_before.copy().unwrap();
        if is_replayed {
            replay(&mut wasm, &input(0), &[]).unwrap_err();
        } else {
            record(&mut wasm, &input(0)).unwrap_err();
        }
        let mut begun_after = wasm.begin_cut();
        begun_after.copy().unwrap();

        assert!(matches!(wasm.finish_cut(begun_before), Finish::Failed));
        assert!(matches!(wasm.finish_cut(begun_after), Finish::Failed));
        assert!(matches!(wasm.image(), Err(ImageError::TurnFailed)));
        assert!(matches!(wasm.into_image(), Err(ImageError::TurnFailed)));
    }
}

#[test]
fn rolling_back_undoes_a_failed_turn_even_one_that_grew_the_memory_and_keeps_the_bindings() {
    let on_input = "(global.set $count (i64.add (global.get $count) (i64.const 1)))
        (i64.store (i32.const 4096) (global.get $count))
        (drop (memory.grow (i32.const 1)))
        (drop (call $timer_set (global.get $count) (i64.const 1000000000000)))
        (if (i64.eqz (call $argument)) (then unreachable))
        (call $say (global.get $count)) (call $say (call $probe))";
    let app = app("", "(memory 1) (global $count (mut i64) (i64.const 0))", on_input);
    for engine in Engine::ALL {
        let mut wasm = started(&app, engine);
        assert_eq!((said(&mut wasm, 1), wasm.roll_back()), (vec![1, 7], false));
        let before = state_hash(&wasm);
        assert!(wasm.checkpoint());
        let cut = wasm.begin_cut();
        record(&mut wasm, &input(0)).unwrap_err();
        assert!(wasm.roll_back());
        assert_eq!(state_hash(&wasm), before);
        assert!(matches!(wasm.finish_cut(cut), Finish::Foreign));
        assert_eq!(said(&mut wasm, 1), [2, 7]);
    }
}
