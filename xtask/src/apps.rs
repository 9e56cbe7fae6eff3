//! Building the apps, each by the command in its own manifest.

use std::{fs, thread};

use anyhow::{Context, Result};

use crate::{package, repository, shell, stamp};

/// Builds the named apps, or all of them.
pub fn build(names: &[String]) -> Result<()> {
    let names = if names.is_empty() { all()? } else { names.to_vec() };
    // Each of the long builds keeps only one core busy.
    thread::scope(|scope| {
        let builds: Vec<_> = names.iter().map(|name| scope.spawn(|| build_one(name))).collect();
        builds.into_iter().try_for_each(|build| build.join().expect("a build does not panic"))
    })
}

fn build_one(name: &str) -> Result<()> {
    let directory = repository().join("apps").join(name);
    let manifest = fs::read_to_string(directory.join("statite.toml"));
    let manifest: toml::Table =
        manifest.with_context(|| format!("there is no app `{name}` in apps/"))?.parse()?;
    let command = manifest.get("build").and_then(toml::Value::as_str);
    shell(&directory, command.with_context(|| format!("`{name}` has no `build` in its manifest"))?)?;
    if name == stamp::APP {
        stamp::write(repository())?;
    }
    Ok(())
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Part {
    /// All but the reference app, and the SDKs
    Examples,
    /// The reference app. Its committed module is replaced meanwhile, so run no other tests beside this
    Reference,
}

pub fn test(part: Option<Part>) -> Result<()> {
    match part {
        Some(Part::Examples) => test_examples(),
        Some(Part::Reference) => test_reference(),
        None => test_examples().and_then(|()| test_reference()),
    }
}

fn test_examples() -> Result<()> {
    // A case builds and tests `inspection`.
    build(&Vec::from_iter(all()?.into_iter().filter(|name| name != stamp::APP && name != "inspection")))?;
    package::build()?;
    shell(repository(), "cargo test --locked --no-fail-fast --tests -- --ignored wasm_toolchain")
}

/// Compilers differ, so a rebuilt reference app need not have the committed one's bytes. It is put through
/// the same tests instead, and the committed one is then put back.
fn test_reference() -> Result<()> {
    stamp::check(repository())?;
    let paths = [stamp::MODULE, stamp::STAMP].map(|path| repository().join(path));
    let committed = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    let outcome =
        build_one(stamp::APP).and_then(|()| shell(repository(), "cargo test --locked --test reference"));
    paths.iter().zip(committed).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    outcome
}

fn all() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(repository().join("apps"))? {
        let entry = entry?;
        if entry.path().join("statite.toml").exists() {
            names.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    names.sort();
    Ok(names)
}
