//! An app author's first steps, through the real binary.

mod imports;
mod javascript;
mod jobs;

use std::{fs, path::Path, process::Command};

use statite_membrane::{Bindings, Bundle, Engine, LogLevel, Program, SystemBindings, Wasm};
use statite_protocol::{App, ClientId, Emission, Event};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The exit status, and everything that was printed.
fn statite(directory: &Path, args: &[&str]) -> (i32, String) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_statite")).args(args).current_dir(directory).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn check_tells_a_movable_app_from_one_that_is_not() {
    let (status, said) = statite(Path::new(REPOSITORY), &["check", "apps/maintenance"]);
    assert!(status == 0 && said.contains("can be moved"), "{said}");

    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    fs::copy(format!("{REPOSITORY}/apps/maintenance/maintenance.wasm"), root.join("app.wasm")).unwrap();
    fs::write(root.join("statite.toml"), "name = 'app'\nmodule = 'app.wasm'").unwrap();
    let (status, said) = statite(root, &["check"]);
    assert!(status == 1 && said.contains("add `random = true`"), "{said}");
    assert_eq!(statite(root, &["check", "app.wasm"]).0, 0);
}

#[test]
fn new_overwrites_nothing_and_refuses_a_name_that_would_not_build() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    assert_eq!(statite(root, &["new", "notes"]).0, 0);
    let (status, said) = statite(root, &["check", "notes"]);
    assert!(status == 2 && said.contains("--build"), "{said}");
    for name in ["notes", "my notes", "7notes", "a\"b"] {
        assert_eq!(statite(root, &["new", name]).0, 2, "{name}");
    }
    assert_eq!(fs::read_dir(root).unwrap().count(), 1);
}

#[test]
fn the_published_manifest_schema_is_current() {
    let published = fs::read_to_string(format!("{REPOSITORY}/docs/manifest.schema.json")).unwrap();
    let (_, current) = statite(Path::new(REPOSITORY), &["check", "--schema"]);
    assert!(published == current, "run `statite check --schema > docs/manifest.schema.json`");
}

/// Returns the directory that holds the project.
fn a_new_project_builds_and_remembers_across_a_move(language: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    assert_eq!(statite(root, &["new", "field-notes", "--language", language]).0, 0);
    let (status, said) = statite(root, &["check", "--build", "field-notes"]);
    assert_eq!(status, 0, "{said}");

    let bundle = Bundle::read_project(&root.join("field-notes")).unwrap();
    let program = |engine| Program::load(&bundle, engine).unwrap();
    let input = |note: &'static str| Event::Input { client: ClientId(3), payload: note.into() };
    let (mut tape, mut emitted) = (Vec::new(), Vec::new());
    let mut app = Wasm::new(&program(Engine::Cranelift), Box::new(SystemBindings::default())).unwrap();
    app.record(&Event::Start { args: Default::default() }, &mut tape, &mut emitted).unwrap();
    app.record(&input("oil"), &mut tape, &mut emitted).unwrap();
    let image = app.into_image().unwrap();
    let mut app =
        Wasm::restore(&program(Engine::Pulley), image, Box::new(SystemBindings::default())).unwrap();
    app.record(&input("bolts"), &mut tape, &mut emitted).unwrap();
    let payload = "note 2: bolts (the one before: oil)".into();
    assert_eq!(emitted[1], Emission::Output { to: Some(ClientId(3)), payload });
    directory
}

const USES_THE_STANDARD_LIBRARY: &str = r#"
    use std::{collections::HashMap, time::{Instant, SystemTime}};

    struct Notes(Instant, HashMap<u64, SystemTime>);

    #[inline(never)]
    fn first_byte(payload: &[u8]) -> u8 {
        payload[0]
    }

    impl statite_sdk::App for Notes {
        fn start(_: &[u8]) -> Self {
            Self(Instant::now(), HashMap::new())
        }

        fn input(&mut self, from: statite_sdk::Client, payload: &[u8]) {
            self.1.insert(getrandom::u64().unwrap(), SystemTime::now());
            let manual = std::fs::read_to_string("/assets/manual").unwrap();
            println!("{:?}", self.1);
            from.send(format!("{} {} {manual} {}", first_byte(payload), self.1.len(), !self.0.elapsed().is_zero())).unwrap();
        }
    }

    statite_sdk::app!(Notes);"#;

fn the_standard_library_works_and_a_panic_names_its_function(project: &Path) {
    let edit = |file, from, to| {
        let text = fs::read_to_string(project.join(file)).unwrap();
        fs::write(project.join(file), text.replace(from, to)).unwrap();
    };
    edit("Cargo.toml", "[dependencies]", "[dependencies]\ngetrandom = '0.3'");
    edit("statite.toml", "[capabilities]", "[capabilities]\nassets = 'assets'");
    fs::create_dir(project.join("assets")).unwrap();
    fs::write(project.join("assets/manual"), "torque").unwrap();
    fs::write(project.join("src/lib.rs"), USES_THE_STANDARD_LIBRARY).unwrap();
    let (status, said) = statite(project, &["check", "--build"]);
    assert_eq!(status, 0, "{said}");

    let bundle = Bundle::read_project(project).unwrap();
    let [mut source, mut follower] = [Engine::Cranelift, Engine::Pulley].map(|engine| {
        Wasm::new(&Program::load(&bundle, engine).unwrap(), Box::new(SystemBindings::default())).unwrap()
    });
    let input = |note: &'static str| Event::Input { client: ClientId(3), payload: note.into() };
    let mut emitted = Vec::new();
    for event in [Event::Start { args: Default::default() }, input("a"), input("b")] {
        let mut tape = Vec::new();
        source.record(&event, &mut tape, &mut emitted).unwrap();
        follower.replay(&event, &tape, &mut Vec::new()).unwrap();
    }
    assert_eq!(emitted[1], Emission::Output { to: Some(ClientId(3)), payload: "98 2 torque true".into() });
    assert_eq!(source.image().unwrap().hash(), follower.image().unwrap().hash());
    let why = source.record(&input(""), &mut Vec::new(), &mut emitted).unwrap_err().why;
    assert!(why.contains("index out of bounds") && why.contains("(in field_notes::first_byte < "), "{why}");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_a_new_rust_project() {
    let directory = a_new_project_builds_and_remembers_across_a_move("rust");
    the_standard_library_works_and_a_panic_names_its_function(&directory.path().join("field-notes"));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_a_new_c_project() {
    a_new_project_builds_and_remembers_across_a_move("c");
}

struct Offering(Bundle);
impl Bindings for Offering {
    fn probe(&mut self) -> u64 {
        0
    }
    fn log(&mut self, _: LogLevel, _: &str) {}
    fn bundle(&mut self, _: [u8; 32]) -> Result<Bundle, String> {
        Ok(self.0.clone())
    }
}

/// A counter that hands its count on, and starts ten higher in each later version.
const UPGRADABLE: &str = r#"
use statite_sdk::{App, Client, Export, Import};
struct Counter(u64);
impl App for Counter {
    fn start(_: &[u8]) -> Self { Counter(0) }
    fn input(&mut self, from: Client, _: &[u8]) { self.0 += 1; from.send(self.0.to_string()).unwrap() }
}
impl Export for Counter {
    fn export(&self, data: &mut dyn std::io::Write) -> std::io::Result<()> { write!(data, "{}", self.0) }
}
impl Import for Counter {
    fn import(data: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let count: u64 = std::str::from_utf8(data)?.parse()?;
        if count > 10 { Err("the count is too high".into()) } else { Ok(Counter(count + 10)) }
    }
}
statite_sdk::app!(Counter, export, import);
"#;

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_builds_a_rust_app_that_can_be_upgraded() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    assert_eq!(statite(root, &["new", "counter"]).0, 0);
    fs::write(root.join("counter/src/lib.rs"), UPGRADABLE).unwrap();
    let (status, said) = statite(root, &["check", "--build", "counter"]);
    assert_eq!(status, 0, "{said}");

    let bundle = Bundle::read_project(&root.join("counter")).unwrap();
    let (program, upgrade) =
        (Program::load(&bundle, Engine::Cranelift).unwrap(), Event::Upgrade { bundle: bundle.hash() });
    let (mut app, mut emitted) = (Wasm::new(&program, Box::new(Offering(bundle))).unwrap(), Vec::new());
    let mut run = |event: &Event| app.record(event, &mut Vec::new(), &mut emitted);
    let input = Event::Input { client: ClientId(3), payload: Default::default() };
    [&Event::Start { args: Default::default() }, &input, &upgrade]
        .into_iter()
        .try_for_each(&mut run)
        .unwrap();
    assert!(run(&upgrade).unwrap_err().why.contains("the count is too high"));
    run(&input).unwrap();
    assert_eq!(emitted[1], Emission::Output { to: Some(ClientId(3)), payload: "12".into() });
}
