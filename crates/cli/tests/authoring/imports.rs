//! T1814: an upgrade leaves no copy of its data in the app's memory, where every later base would carry it.

use statite_membrane::PAGE;

use super::*;

/// Each app has this much state, exports it, and copies it out of the data that it imports. It answers with its last byte.
const STATE: usize = 4 << 20;

const RUST: &str = r#"
    use statite_sdk::{App, Client, Export, Import};

    struct Kept(Vec<u8>);

    impl App for Kept {
        fn start(_: &[u8]) -> Self { Self(vec![b'x'; 4 << 20]) }
        fn input(&mut self, from: Client, _: &[u8]) { from.send(&self.0[self.0.len() - 1..]).unwrap() }
    }
    impl Export for Kept {
        fn export(&self, data: &mut dyn std::io::Write) -> std::io::Result<()> { data.write_all(&self.0.clone()) }
    }
    impl Import for Kept {
        fn import(data: &[u8]) -> Result<Self, Box<dyn std::error::Error>> { Ok(Self(data.into())) }
    }
    statite_sdk::app!(Kept, export, import);"#;

const C: &str = r#"
    #include <stdlib.h>
    #include <string.h>
    #include "statite.h"

    enum { SIZE = 4 << 20 };
    static char kept[SIZE];

    void statite_start(size_t len) { memset(kept, 'x', SIZE); }
    void statite_input(uint32_t client, size_t len) { statite_send(client, kept + SIZE - 1, 1); }
    void statite_export(void) { statite_export_data(memcpy(malloc(SIZE), kept, SIZE), SIZE); }
    void statite_import(size_t len) {
        char *data = malloc(len);
        statite_payload(data, len);
        memcpy(kept, data, len);
        free(data);
    }"#;

/// The decoded text is a second copy.
const JAVASCRIPT: &str = r#"
    let kept;
    export const start = () => (kept = "x".repeat(4 << 20));
    export const input = (client) => statite.send(client, kept.at(-1));
    export const exportData = () => JSON.stringify(kept);
    export const importData = (data) => void (kept = JSON.parse(statite.text(data)));"#;

fn upgrades_leave_only_the_state(language: &str, file: &str, source: &str) {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(statite(directory.path(), &["new", "kept", "--language", language]).0, 0);
    let project = directory.path().join("kept");
    fs::write(project.join(file), source).unwrap();
    let (status, said) = statite(&project, &["check", "--build"]);
    assert_eq!(status, 0, "{said}");

    let bundle = Bundle::read_project(&project).unwrap();
    let program = Program::load(&bundle, Engine::Winch).unwrap();
    let [mut source, mut follower] =
        [(); 2].map(|()| Wasm::new(&program, Box::new(Offering(bundle.clone()))).unwrap());
    let (upgrade, input) =
        (Event::Upgrade { bundle: bundle.hash() }, Event::Input { client: ClientId(3), payload: "?".into() });
    let (mut emitted, mut sizes) = (Vec::new(), Vec::new());
    for event in [Event::Start { args: Default::default() }, upgrade.clone(), upgrade, input] {
        let mut tape = Vec::new();
        source.record(&event, &mut tape, &mut emitted).unwrap();
        follower.replay(&event, &tape, &mut Vec::new()).unwrap();
        let image = source.image().unwrap();
        assert_eq!(image.hash(), follower.image().unwrap().hash());
        sizes.push(image.memory().chunks(PAGE).filter(|&page| page != [0; PAGE]).count() * PAGE);
    }
    assert!(sizes.iter().all(|size| (STATE..sizes[0] + STATE / 10).contains(size)), "{sizes:?}");
    assert!(emitted.contains(&Emission::Output { to: Some(ClientId(3)), payload: "x".into() }));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_upgrade_in_rust_leaves_no_copy_of_its_data() {
    upgrades_leave_only_the_state("rust", "src/lib.rs", RUST);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_upgrade_in_c_leaves_no_copy_of_its_data() {
    upgrades_leave_only_the_state("c", "main.c", C);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_upgrade_in_javascript_leaves_no_copy_of_its_data() {
    upgrades_leave_only_the_state("js", "src/main.js", JAVASCRIPT);
}
