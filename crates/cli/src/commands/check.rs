//! `statite check`: whether a module can be moved, and if not, why.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
};

use miette::{IntoDiagnostic, WrapErr, miette};
use serde_json::json;
use statite_membrane::{Assets, Bundle, BundleError, Engine, Manifest, Rejection, Summary};

use crate::exit;

/// Say whether an app can be moved, and if not, why
///
/// Exits with 0 if every kind of host would load it, and 1 if one would not.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite check --build notes
  statite check library.wasm
  statite check --schema > manifest.schema.json")]
pub struct Args {
    /// A project's directory, its manifest, or a bare module, which is checked as if granted everything
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Run the manifest's build command first
    #[arg(long)]
    build: bool,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// Print the JSON schema of manifests instead
    #[arg(long, exclusive = true)]
    schema: bool,
}

const GRANT_EVERYTHING: &str = r#"
    name = "module"
    module = "module.wasm"
    limits.memory_mib = 4096
    workers.any.memory_mib = 4096

    [capabilities]
    clock = true
    wall_clock = true
    random = true
    timers = true
    output = true
    log = true
    probe = true
    assets = "assets"
    service = "http://localhost"
"#;

pub fn run(args: Args) -> miette::Result<ExitCode> {
    if args.schema {
        println!("{}", serde_json::to_string_pretty(&Manifest::json_schema()).into_diagnostic()?);
        return Ok(ExitCode::SUCCESS);
    }
    if args.build {
        crate::project::build(&args.path)?;
    }
    let bundle = read(&args.path)?;
    let verdict = statite_membrane::admit(&bundle);
    match (&verdict, args.json) {
        (verdict, true) => println!("{:#}", as_json(verdict)),
        (Ok(summary), false) => print_summary(&args.path, &bundle, summary),
        (Err(rejection), false) => println!("{}: {rejection}", args.path.display()),
    }
    Ok(exit::verdict(verdict.is_ok()))
}

fn read(path: &Path) -> miette::Result<Bundle> {
    if path.extension().is_some_and(|extension| extension == "wasm") {
        let module =
            fs::read(path).into_diagnostic().wrap_err_with(|| format!("cannot read {}", path.display()))?;
        let manifest = Manifest::parse(GRANT_EVERYTHING).into_diagnostic()?;
        return Bundle::new(&manifest, &module, &Assets::new()).and_then(Bundle::resumable).into_diagnostic();
    }
    Bundle::read_project(path).map_err(|error| match &error {
        BundleError::Read { path, .. } if path.extension().is_some_and(|extension| extension == "wasm") => {
            miette!(help = "build the module first, or pass --build", "{error}")
        }
        _ => miette!("{error}"),
    })
}

fn names(items: &[impl ToString]) -> Vec<String> {
    items.iter().map(ToString::to_string).collect()
}

fn as_json(verdict: &Result<Summary, Rejection>) -> serde_json::Value {
    match verdict {
        Err(rejection) => json!({ "movable": false, "reasons": names(&rejection.0) }),
        Ok(summary) => json!({
            "movable": true,
            "command": summary.is_command,
            "handlers": summary.handlers,
            "capabilities": names(&summary.capabilities),
            "unsupported_wasi": summary.unsupported_wasi,
            "initial_memory_bytes": summary.initial_memory,
            "max_memory_bytes": summary.max_memory,
        }),
    }
}

fn print_summary(path: &Path, bundle: &Bundle, summary: &Summary) {
    let mib = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    println!("{} can be moved, between any of {}.", path.display(), names(&Engine::ALL).join(", "));
    println!("  bundle      {bundle:?}, {} KiB", bundle.bytes().len().div_ceil(1024));
    if bundle.parts().next().is_some() {
        let bytes = bundle.assets().values().map(|asset| asset.len() as u64).sum();
        println!("  assets      {:.1} MiB more, held once by each host", mib(bytes));
    }
    println!(
        "  memory      {:.1} MiB at first, {:.0} MiB at most",
        mib(summary.initial_memory),
        mib(summary.max_memory)
    );
    if summary.is_command {
        println!(
            "  command     it reads inputs from standard input, and its standard output goes to clients"
        );
    } else {
        println!("  handlers    {}", summary.handlers.join(", "));
    }
    if !summary.capabilities.is_empty() {
        println!("  host calls  {}", names(&summary.capabilities).join(", "));
    }
    if !summary.unsupported_wasi.is_empty() {
        println!(
            "These WASI functions will fail with ENOSYS if it calls them: {}",
            summary.unsupported_wasi.join(", ")
        );
    }
}
