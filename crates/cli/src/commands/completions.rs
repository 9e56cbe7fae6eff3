//! `statite completions`: shell completion scripts.

use std::process::ExitCode;

use clap::CommandFactory;
use clap_complete::Shell;

use crate::output::print;

/// Print a script that makes a shell complete statite's commands
#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(statite completions bash)
  statite completions zsh > ~/.zfunc/_statite
  statite completions fish > ~/.config/fish/completions/statite.fish")]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "statite", &mut script);
    print(&String::from_utf8_lossy(&script));
    Ok(ExitCode::SUCCESS)
}
