//! A client and an app that are built from the `.crate` files alone, outside the repository.

use std::path::Path;
use std::{fs, thread};

use crate::keyboard::{Keyboard, REPOSITORY};

const CLIENT_MANIFEST: &str = r#"
    package = { name = "sender", edition = "2024" }
    dependencies.statite-client = "0.1"
    profile.dev.debug = false

    [patch.crates-io]
    statite-client.path = "../statite-client"
    statite-cluster.path = "../statite-cluster"
    statite-net.path = "../statite-net"
    statite-protocol.path = "../statite-protocol"
    statite-sky.path = "../statite-sky""#;

/// Sends a note to each of the first three hosts that serve the session, and prints the replies.
const CLIENT: &str = r#"
    use statite_client::{ClientEvent, Cluster, Options, Session};

    fn main() -> Result<(), Box<dyn std::error::Error>> {
        let cluster = Cluster::load("fleet/cluster.toml".as_ref())?;
        let session = Session::open(&cluster, std::env::var("STATITE_TOKEN")?.parse()?, Options::default())?;
        let mut notes = ["oil", "bolts", "paint"].into_iter();
        while let Some(event) = session.next_event() {
            match event {
                ClientEvent::Moved { .. } => _ = notes.next().map(|note| session.send(note)).transpose()?,
                ClientEvent::Output { payload, .. } => println!("{}", std::str::from_utf8(&payload)?),
                _ => {}
            }
        }
        Ok(())
    }"#;

/// Puts the package in a directory of its name.
fn unpack(keyboard: &mut Keyboard, name: &str, version: &str) {
    keyboard.run(&format!("mkdir {name}"));
    keyboard.run(&format!(
        "tar xzf {REPOSITORY}/target/package/{name}-{version}.crate -C {name} --strip-components=1"
    ));
}

fn build_client(keyboard: &mut Keyboard) {
    for name in ["client", "cluster", "net", "protocol", "sky"] {
        unpack(keyboard, &format!("statite-{name}"), env!("CARGO_PKG_VERSION"));
    }
    let project = keyboard.directory().join("sender");
    fs::create_dir_all(project.join("src")).unwrap();
    fs::write(project.join("Cargo.toml"), CLIENT_MANIFEST).unwrap();
    fs::write(project.join("src/main.rs"), CLIENT).unwrap();
    // So that a new release of some dependency cannot fail this test.
    fs::copy(Path::new(REPOSITORY).join("Cargo.lock"), project.join("Cargo.lock")).unwrap();
    keyboard.run("cargo build --manifest-path sender/Cargo.toml --target-dir target");
    let locked = fs::read_to_string(project.join("Cargo.lock")).unwrap();
    let depends_on = |name: &str| locked.contains(&format!("name = \"{name}\""));
    assert!(
        depends_on("quinn-proto") && !["raft", "protobuf", "wasmtime"].into_iter().any(depends_on),
        "{locked}"
    );
}

fn build_app(keyboard: &mut Keyboard) {
    unpack(keyboard, "statite-sdk", "1.0.0");
    keyboard.run("statite new notes");
    fs::remove_dir_all(keyboard.directory().join("notes/sdk")).unwrap();
    keyboard.run("mv statite-sdk notes/sdk");
    keyboard.run("statite check --build notes");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_packaged_client_talks_to_an_app_on_the_packaged_sdk_across_moves() {
    let (mut user, mut author) = (Keyboard::new(), Keyboard::new());
    thread::scope(|scope| {
        scope.spawn(|| build_client(&mut user));
        build_app(&mut author);
    });

    let mut up = user.start("statite up scenarios/dev.toml --dir fleet");
    user.run(&up.await_line("export STATITE_CLUSTER"));
    user.run(&format!("statite session create job --app {}/notes", author.directory().display()));
    let token = user.run("statite token job --client 0");
    user.run(&format!("export STATITE_TOKEN={}", token.trim()));
    user.start("target/debug/sender").await_line("note 3: paint (the one before: bolts)");
    assert_eq!(up.interrupt(), Some(0));
}
