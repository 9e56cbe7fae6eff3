//! Small apps written in WebAssembly text, and a way to drive them.

#![allow(dead_code, reason = "each test file uses a part")]

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_membrane::{
    Assets, Bindings, Bundle, Cut, Engine, Finish, Image, Lines, LogLevel, Manifest, Program, SystemBindings,
    Wasm,
};
use statite_protocol::{App, BundleHash, ClientId, Emission, Event, Trap};

pub const EVERYTHING: &str = "[capabilities]
clock = true
wall_clock = true
random = true
timers = true
output = true
log = true
probe = true
assets = 'assets'
service = 'http://127.0.0.1:1'
";

const IMPORTS: &str = r#"
    (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
    (import "statite_v1" "abort" (func $abort (param i32 i32)))
    (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
    (import "statite_v1" "clock" (func $clock (result i64)))
    (import "statite_v1" "wall_clock" (func $wall_clock (result i64)))
    (import "statite_v1" "random" (func $random (param i32 i32)))
    (import "statite_v1" "probe" (func $probe (result i64)))
    (import "statite_v1" "timer_set" (func $timer_set (param i64 i64) (result i32)))
    (import "statite_v1" "timer_cancel" (func $timer_cancel (param i64)))
    (import "statite_v1" "log" (func $log (param i32 i32 i32)))
    (import "statite_v1" "asset_read" (func $asset_read (param i32 i32 i32 i32 i32) (result i32)))
    (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))"#;

/// `$say` outputs a number, and `$argument` is the input's first eight bytes.
const HELPERS: &str = r#"
    (func $say (param i64) (i64.store (i32.const 0) (local.get 0)) (drop (call $broadcast (i32.const 0) (i32.const 8))))
    (func $argument (result i64) (drop (call $payload (i32.const 8) (i32.const 8))) (i64.load (i32.const 8)))"#;

pub fn bundle(manifest: &str, module: &str) -> Bundle {
    let manifest = Manifest::parse(&format!("name = 'test'\nmodule = 'test.wasm'\n{manifest}")).unwrap();
    let assets = Assets::from([("notes/a.txt".to_owned(), Bytes::from_static(b"0123456789abcdef"))]);
    Bundle::new(&manifest, &wat::parse_str(module).unwrap(), &assets).unwrap()
}

/// An app with every capability and the helpers, whose input handler is `on_input`.
pub fn app(limits: &str, fields: &str, on_input: &str) -> Bundle {
    let handler =
        format!(r#"(func (export "statite_input") (param $client i32) (param $len i32) {on_input})"#);
    bundle(
        &format!("{EVERYTHING}[limits]\n{limits}"),
        &format!("(module {IMPORTS} {fields} {HELPERS} {handler})"),
    )
}

pub fn born(bundle: &Bundle, engine: Engine) -> Wasm {
    Wasm::new(&Program::load(bundle, engine).unwrap(), Box::new(SystemBindings { probe: 7 })).unwrap()
}

pub fn started(bundle: &Bundle, engine: Engine) -> Wasm {
    let mut wasm = born(bundle, engine);
    record(&mut wasm, &start()).unwrap();
    wasm
}

pub struct Offering(pub Bundle);

impl Bindings for Offering {
    fn probe(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: LogLevel, _: &str) {}

    fn bundle(&mut self, hash: BundleHash) -> Result<Bundle, String> {
        (hash == self.0.hash()).then(|| self.0.clone()).ok_or("it is not here".into())
    }
}

pub fn unstarted(old: &Bundle, new: &Bundle, engine: Engine) -> (Wasm, Event) {
    let wasm = Wasm::new(&Program::load(old, engine).unwrap(), Box::new(Offering(new.clone()))).unwrap();
    (wasm, Event::Upgrade { bundle: new.hash() })
}

/// A copy of the image's bytes.
pub fn shipped(image: &Image) -> Image {
    let mut shipped = Image::blank(image.header().to_vec(), image.memory().len()).unwrap();
    shipped.memory_mut().copy_from_slice(image.memory());
    shipped
}

/// Restores from the image's bytes alone, as another host would.
pub fn restored(bundle: &Bundle, engine: Engine, image: &Image) -> Wasm {
    Wasm::restore(
        &Program::load(bundle, engine).unwrap(),
        shipped(image),
        Box::new(SystemBindings { probe: 8 }),
    )
    .unwrap()
}

pub fn complete(wasm: &mut Wasm, mut cut: Cut) -> (Image, Option<Lines>) {
    loop {
        match wasm.finish_cut(cut) {
            Finish::Done(image, lines) => return (image, lines),
            Finish::Again(again) => cut = again,
            Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
        }
        cut.copy().unwrap();
    }
}

/// A host that was sent one cut, and is sent only lines after that.
pub struct Learner {
    pub image: Image,
    donors_cut: Option<Image>,
}

impl Learner {
    pub fn of(donor: &Wasm) -> Self {
        Self { image: donor.image().unwrap(), donors_cut: donor.image().ok() }
    }

    pub fn ask(&mut self, donor: &mut Wasm) -> Cut {
        let mut cut = donor.begin_cut();
        cut.update(self.donors_cut.take().unwrap());
        cut
    }

    /// Checks that the lines give the donor's whole state, and returns how many bytes they are.
    #[track_caller]
    pub fn take(&mut self, (cut, lines): (Image, Option<Lines>), donor: &Wasm) -> usize {
        self.image.reshape(cut.header().to_vec(), cut.memory().len()).unwrap();
        let mut bytes = 0;
        for run in lines.unwrap().runs() {
            bytes += run.len();
            self.image.memory_mut()[run.clone()].copy_from_slice(&cut.memory()[run]);
        }
        assert_eq!(self.image.hash(), state_hash(donor));
        self.donors_cut = Some(cut);
        bytes
    }

    #[track_caller]
    pub fn catch_up(&mut self, donor: &mut Wasm) -> usize {
        let cut = self.ask(donor);
        self.take(complete(donor, cut), donor)
    }
}

pub fn start() -> Event {
    Event::Start { args: Bytes::new() }
}

pub fn input(argument: u64) -> Event {
    Event::Input { client: ClientId(0), payload: Bytes::copy_from_slice(&argument.to_le_bytes()) }
}

#[derive(Debug, Default)]
pub struct Turn {
    pub tape: Vec<u8>,
    pub emitted: Vec<Emission>,
}

impl Turn {
    /// The numbers that the turn passed to `$say`.
    pub fn said(&self) -> Vec<i64> {
        let number = |emission: &Emission| match emission {
            Emission::Output { payload, .. } => payload[..].try_into().ok().map(i64::from_le_bytes),
            _ => None,
        };
        self.emitted.iter().filter_map(number).collect()
    }
}

pub fn record(wasm: &mut Wasm, event: &Event) -> Result<Turn, Trap> {
    let mut turn = Turn::default();
    wasm.record(event, &mut turn.tape, &mut turn.emitted).map(|()| turn)
}

pub fn said(wasm: &mut Wasm, argument: u64) -> Vec<i64> {
    record(wasm, &input(argument)).unwrap().said()
}

pub fn replay(wasm: &mut Wasm, event: &Event, tape: &[u8]) -> Result<Vec<Emission>, Trap> {
    let mut emitted = Vec::new();
    wasm.replay(event, tape, &mut emitted).map(|()| emitted)
}

pub fn state_hash(wasm: &Wasm) -> [u8; 32] {
    wasm.image().unwrap().hash()
}

/// Bindings that note every use of themselves.
#[derive(Clone, Default)]
pub struct Spy(pub Arc<Mutex<Vec<String>>>);

impl Bindings for Spy {
    fn probe(&mut self) -> u64 {
        self.0.lock().push("probe".into());
        0
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        self.0.lock().push(format!("{level:?} {line}"));
    }

    fn wall_clock(&mut self) -> std::time::SystemTime {
        self.0.lock().push("wall clock".into());
        std::time::UNIX_EPOCH
    }

    fn random(&mut self, _: &mut [u8]) {
        self.0.lock().push("random".into());
    }
}

pub fn spied_on(bundle: &Bundle) -> (Wasm, Spy) {
    let spy = Spy::default();
    let mut wasm =
        Wasm::new(&Program::load(bundle, Engine::Cranelift).unwrap(), Box::new(spy.clone())).unwrap();
    record(&mut wasm, &start()).unwrap();
    (wasm, spy)
}
