//! `statite new`: a working project, with its own copy of the SDK so that it builds anywhere.

use std::{fs, path::PathBuf, process::ExitCode};

use miette::{IntoDiagnostic, WrapErr, bail, miette};
use statite_membrane::Manifest;

/// Make a new app, in Rust, C or JavaScript
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite new notes
  statite new notes --language js")]
pub struct Args {
    /// The directory to make. Its last part is the app's name
    path: PathBuf,
    #[arg(long, short, visible_alias = "lang", value_enum, default_value_t = Language::Rust)]
    language: Language,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Rust,
    C,
    /// JavaScript, on QuickJS
    #[value(alias = "javascript")]
    Js,
}

const PLACEHOLDER: &str = "APP_NAME";

macro_rules! sdk {
    ($path:literal) => {
        include_str!(concat!("../../../../sdk/", $path))
    };
}

impl Language {
    /// Each file's path in the project, and its text. The manifest is first.
    fn files(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::Rust => &[
                (Manifest::FILE_NAME, sdk!("templates/rust/statite.toml")),
                ("src/lib.rs", sdk!("templates/rust/src/lib.rs")),
                ("Cargo.toml", sdk!("templates/rust/Cargo.toml.in")),
                (".gitignore", "/target/\n/*.wasm\n"),
                ("sdk/build.sh", sdk!("rust/build.sh")),
                ("sdk/Cargo.toml", sdk!("rust/Cargo.toml")),
                ("sdk/src/lib.rs", sdk!("rust/src/lib.rs")),
                ("sdk/src/calls.rs", sdk!("rust/src/calls.rs")),
                ("sdk/src/glue.rs", sdk!("rust/src/glue.rs")),
                ("sdk/src/jobs.rs", sdk!("rust/src/jobs.rs")),
                ("sdk/src/live.rs", sdk!("rust/src/live.rs")),
                ("sdk/src/sys.rs", sdk!("rust/src/sys.rs")),
                ("sdk/src/upgrade.rs", sdk!("rust/src/upgrade.rs")),
            ],
            Self::C => &[
                (Manifest::FILE_NAME, sdk!("templates/c/statite.toml")),
                ("main.c", sdk!("templates/c/main.c")),
                (".gitignore", "/*.wasm\n"),
                ("sdk/build.sh", sdk!("c/build.sh")),
                ("sdk/statite.h", sdk!("c/statite.h")),
                ("sdk/wipe.c", sdk!("c/wipe.c")),
            ],
            Self::Js => &[
                (Manifest::FILE_NAME, sdk!("templates/js/statite.toml")),
                ("src/main.js", sdk!("templates/js/src/main.js")),
                (".gitignore", "/target/\n/*.wasm\n"),
                ("sdk/js/build.sh", sdk!("js/build.sh")),
                ("sdk/js/prelude.js", sdk!("js/prelude.js")),
                ("sdk/js/jobs.c", sdk!("js/jobs.c")),
                ("sdk/js/runtime.c", sdk!("js/runtime.c")),
                ("sdk/c/build.sh", sdk!("c/build.sh")),
                ("sdk/c/statite.h", sdk!("c/statite.h")),
                ("sdk/c/wipe.c", sdk!("c/wipe.c")),
            ],
        }
    }
}

pub fn run(Args { path, language }: Args) -> miette::Result<ExitCode> {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let files = language.files();
    let is_name = name.starts_with(char::is_alphabetic)
        && Manifest::parse(&files[0].1.replace(PLACEHOLDER, name)).is_ok();
    if !is_name {
        return Err(miette!(
            help = "start with a letter, and use at most 64 letters, digits, `-` and `_`",
            "`{name}` cannot be an app's name"
        ));
    }
    if path.exists() {
        bail!(help = "choose another name, or remove it", "{} already exists", path.display());
    }
    for (file, text) in files {
        let file = path.join(file);
        fs::create_dir_all(file.parent().unwrap_or(&path))
            .and_then(|()| fs::write(&file, text.replace(PLACEHOLDER, name)))
            .into_diagnostic()
            .wrap_err_with(|| format!("cannot write {}", file.display()))?;
    }
    let (project, handler) = (path.display(), path.join(files[1].0));
    println!("Made {project}. Its handler is in {}. Next:", handler.display());
    println!("  statite check --build {project}    build it, and see that it can move");
    println!("  statite dev {project}              run it under a small local sky");
    Ok(ExitCode::SUCCESS)
}
