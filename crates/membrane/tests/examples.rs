//! Code that knows nothing of Statite survives being moved, and losing its source.

mod common;

use std::path::Path;

use bytes::Bytes;
use common::*;
use jpeg_encoder::{ColorType, Encoder};
use serde_json::{Value, json};
use statite_membrane::{Bundle, Engine, Finish, Wasm};
use statite_protocol::{ClientId, Emission, Event};

/// A source, and a copy that replays all of its turns and never moves.
struct Crew {
    bundle: Bundle,
    source: Wasm,
    unmoved: Wasm,
    /// Turns since the last base.
    log: Vec<(Event, Turn)>,
}

impl Crew {
    fn of(example: &str) -> Self {
        let bundle =
            Bundle::read_project(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../apps").join(example));
        let bundle = bundle.expect("`cargo xtask apps` builds the examples");
        let born = || born(&bundle, Engine::Cranelift);
        let mut crew = Self { source: born(), unmoved: born(), bundle, log: Vec::new() };
        crew.turn(start());
        crew
    }

    fn turn(&mut self, event: Event) -> &[Emission] {
        let turn = record(&mut self.source, &event).unwrap();
        assert_eq!(replay(&mut self.unmoved, &event, &turn.tape).unwrap(), turn.emitted);
        self.log.push((event, turn));
        &self.log.last().unwrap().1.emitted
    }

    fn ask(&mut self, payload: impl Into<Bytes>) -> Value {
        match self.turn(Event::Input { client: ClientId(1), payload: payload.into() }) {
            [Emission::Output { payload, .. }] => serde_json::from_slice(payload).unwrap(),
            other => panic!("expected one output, not {other:?}"),
        }
    }

    /// Cuts a base while `work` goes on, runs more of it, and then loses the source without warning.
    /// What carries on is the base and the log that followed it.
    fn move_to(&mut self, engine: Engine, mut work: impl FnMut(&mut Self)) {
        let mut cut = self.source.begin_cut();
        cut.copy().unwrap();
        work(self);
        let base = loop {
            match self.source.finish_cut(cut) {
                Finish::Done(image, _) => break image,
                Finish::Again(again) => cut = again,
                Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
            }
            cut.copy().unwrap();
        };
        self.log.clear();
        let mut learner = Learner::of(&self.source);
        work(self);
        learner.catch_up(&mut self.source);
        self.source = restored(&self.bundle, engine, &base);
        for (event, turn) in &self.log {
            assert_eq!(replay(&mut self.source, event, &turn.tape).unwrap(), turn.emitted);
        }
        assert_eq!(state_hash(&self.source), state_hash(&self.unmoved));
    }
}

fn tour() -> impl Iterator<Item = Engine> {
    Engine::ALL.into_iter().cycle().skip(1).take(6)
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_sqlite_which_keeps_its_database() {
    let (mut crew, mut entries) = (Crew::of("logbook"), 0);
    for engine in tour() {
        crew.move_to(engine, |crew| {
            for _ in 0..250 {
                entries += 1;
                let entry =
                    crew.ask(format!("add T{} bolt {entries} {}", entries % 7, "tightened ".repeat(30)));
                assert_eq!(entry["number"], entries);
                assert!(entry["written"].as_str().unwrap() > "2020", "{entry}");
            }
        });
    }
    assert_eq!(crew.ask("check"), json!({ "entries": 3000, "integrity": "ok" }));
    let latest = crew.ask("show T0");
    assert_eq!((&latest[0]["number"], &latest[9]["number"]), (&json!(2996), &json!(2933)));
    assert!(crew.ask("add").get("error").is_some());
}

/// A grey scene, with a white square of 32 pixels at `left` if there is one.
fn frame(left: Option<usize>) -> Vec<u8> {
    let (width, height) = (320, 240);
    let in_square = |at: usize| {
        left.is_some_and(|left| (left..left + 32).contains(&(at % width))) && at / width / 32 == 2
    };
    let pixels: Vec<u8> =
        (0..width * height).flat_map(|at| [if in_square(at) { 255 } else { 60 }; 3]).collect();
    let mut jpeg = Vec::new();
    Encoder::new(&mut jpeg, 85).encode(&pixels, width as u16, height as u16, ColorType::Rgb).unwrap();
    jpeg
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_a_jpeg_decoder_which_keeps_its_background() {
    let (mut crew, mut frames) = (Crew::of("camera"), 1);
    assert_eq!(crew.ask(frame(None))["brightness"], 60);
    for engine in tour() {
        crew.move_to(engine, |crew| {
            frames += 1;
            let left = frames * 16;
            let seen = crew.ask(frame(Some(left)));
            assert_eq!((&seen["frame"], &seen["box"]), (&json!(frames), &json!([left, 64, left + 31, 95])));
        });
    }
    assert!(crew.ask(frame(None)[..300].to_vec()).get("error").is_some());
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_the_sqlite_shell_which_blocks_on_one_engine_and_resumes_on_another() {
    let (mut crew, mut rows) = (Crew::of("sqlite-shell"), 0);
    let line = |text: &'static str| Event::Input { client: ClientId(1), payload: text.into() };
    crew.turn(line("create table t(r, at); begin;\ninsert into t "));
    for engine in tour() {
        crew.move_to(engine, |crew| {
            for _ in 0..50 {
                rows += 1;
                assert_eq!(crew.ask("values (random(), julianday()) returning rowid;\ninsert into t "), rows);
            }
        });
    }
    assert_eq!(crew.ask("default values; select count(distinct r) from t;\n"), 600);
}
