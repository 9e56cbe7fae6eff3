//! Which files get into a bundle.

use std::{fs, os::unix::fs::symlink, os::unix::net::UnixListener, path::Path, time::Duration};

use statite_membrane::{Assets, Bundle, BundleError, Engine, Manifest, Program, Reason};

/// Bundles a project that lies beside the operator's `keys`, after `change` has been given its directory.
fn bundled(module: &str, assets: &str, change: impl FnOnce(&Path)) -> Result<Bundle, BundleError> {
    let home = tempfile::tempdir().unwrap();
    let (project, keys) = (home.path().join("app"), home.path().join("keys"));
    for file in ["app/app.wasm", "app/files/page.txt", "app/.env", "keys/cluster.key"] {
        let path = home.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, file).unwrap();
    }
    let manifest = format!("name = 'a'\nmodule = '{module}'\ncapabilities.assets = '{assets}'");
    fs::write(project.join("statite.toml"), manifest.replace("KEYS", keys.to_str().unwrap())).unwrap();
    change(&project);
    Bundle::read_project(&project)
}

fn link(at: &'static str, to: &'static str) -> impl FnOnce(&Path) {
    move |project| symlink(to, project.join(at)).unwrap()
}

#[test]
fn nothing_outside_a_project_gets_into_its_bundle() {
    let manifest_outside = |project: &Path| {
        fs::rename(project.join("statite.toml"), project.join("../keys/statite.toml")).unwrap();
        link("statite.toml", "../keys/statite.toml")(project)
    };
    let outcomes = [
        bundled("app.wasm", "files", link("files/key", "../../keys/cluster.key")),
        bundled("app.wasm", "files", link("files/keys", "../../keys")),
        bundled("app.wasm", "files", link("files/env", "../.env")),
        bundled("app.wasm", "linked", link("linked", "../keys")),
        bundled("app.wasm", "up/keys", link("up", "..")),
        bundled("app.wasm", "../keys", |_| ()),
        bundled("app.wasm", "KEYS", |_| ()),
        bundled("../keys/cluster.key", "files", |_| ()),
        bundled("KEYS/cluster.key", "files", |_| ()),
        bundled("linked.wasm", "files", link("linked.wasm", "../keys/cluster.key")),
        bundled("app.wasm", "files", manifest_outside),
    ];
    for (case, outcome) in outcomes.iter().enumerate() {
        assert!(matches!(outcome, Err(BundleError::Outside { .. })), "case {case}: {outcome:?}");
    }
}

#[test]
fn only_ordinary_files_get_into_a_bundle() {
    let socket = |project: &Path| drop(UnixListener::bind(project.join("files/socket")).unwrap());
    for outcome in [
        bundled("app.wasm", "files", socket),
        bundled("files/socket", "files", socket),
        bundled("app.wasm", "files", link("files/again", ".")),
    ] {
        assert!(matches!(outcome, Err(BundleError::NotAFile(_))), "{outcome:?}");
    }
}

#[test]
fn a_link_that_stays_among_the_assets_is_followed() {
    let bundle = bundled("files/../app.wasm", "files", link("files/index.txt", "page.txt")).unwrap();
    assert_eq!(bundle.assets()["index.txt"], "app/files/page.txt");
}

#[test]
fn large_assets_come_back_from_their_parts_and_are_read_once() {
    let lengths =
        [("empty", 0), ("maps/a", 5 << 20), ("maps/b", 77), ("model", (8 << 20) + 1), ("z", 3 << 20)];
    let file =
        |(name, len): (&str, usize)| (name.into(), (0..len).map(|at| (at % 251 + len) as u8).collect());
    let assets: Assets = lengths.into_iter().map(file).collect();
    let whole = Bundle::new(&Manifest::parse("name = 'a'\nmodule = 'a'").unwrap(), b"", &assets).unwrap();
    assert!(whole.bytes().len() < 1024);
    let (parts, decoded) = (whole.loaded_parts(), || Bundle::decode(whole.bytes().clone()).unwrap());

    let (first, second) = (decoded(), decoded());
    assert!(first.load_assets(&|hash| Ok(parts[hash].slice(1..))).is_err());
    assert_eq!(Program::load(&first, Engine::Winch).err().unwrap().0, [Reason::AssetsNotLoaded]);
    first.load_assets(&|hash| Ok(parts[hash].clone())).unwrap();
    second.load_assets(&|_| Err("it was read again".into())).unwrap();
    assert!(*first.assets() == assets && *second.assets() == assets);
    drop((first, second));
    let (packs, loaded) = (decoded().packs(), statite_membrane::packs_in_memory());
    let unloaded: u64 = packs.iter().filter(|pack| !loaded.contains(pack)).map(|pack| pack.bytes).sum();
    assert_eq!(unloaded, (16 << 20) + 78, "nothing keeps them in memory");
}

#[test]
fn large_assets_outlast_their_last_user_however_long_that_had_them() {
    let manifest = Manifest::parse("name = 'a'\nmodule = 'a'").unwrap();
    let module = wat::parse_str(r#"(module (memory 1) (func (export "statite_input") (param i32 i32)))"#);
    let assets = Assets::from([("model".into(), vec![7; 9 << 20].into())]);
    let bundle = Bundle::new(&manifest, &module.unwrap(), &assets).unwrap();
    let is_kept = || Program::in_memory(bundle.hash(), Engine::Winch).is_some();

    let program = Program::load(&bundle, Engine::Winch).unwrap();
    Program::forget_large_assets(Duration::ZERO);
    drop(program);
    assert!(is_kept());
    Program::forget_large_assets(Duration::ZERO);
    assert!(!is_kept());
}
