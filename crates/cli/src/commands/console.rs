//! `statite console`: a real cluster in a browser.

use std::net::SocketAddr;
use std::process::ExitCode;

use miette::Result;
use serde_json::json;

use crate::console::Console;
use crate::operator_args::OperatorArgs;
use crate::server;

/// Show every site, session and satellite in a browser, with those that need attention first
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite console
  statite console --cluster /etc/statite/cluster.toml --listen 127.0.0.1:8000

It changes nothing in the cluster, and asks it only while a page is open.")]
pub struct Args {
    /// Where it listens. Whoever reaches it can see every session's name and state
    /// [default: 127.0.0.1:7200, or any free port if that is taken]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (operator, console) = (args.operator.connect()?, Console::bind(args.listen, "--listen")?);
    args.operator.print(json!({ "url": console.url() }), &format!("The console is at {}", console.url()));
    server::run_with_default_log(|| console.serve_fleet(operator))
}
