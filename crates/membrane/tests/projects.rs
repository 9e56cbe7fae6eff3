//! Which files get into a bundle.

use std::{fs, os::unix::fs::symlink, os::unix::net::UnixListener, path::Path};

use statite_membrane::{Bundle, BundleError};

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
