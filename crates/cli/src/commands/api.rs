//! `statite api`: the HTTP API for a customer's backend.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::SystemTime;

use miette::{IntoDiagnostic, Result, WrapErr, ensure, miette};
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;
use statite_cluster::read_secret;
use statite_net::{Credential, Identity};

use crate::api::{Api, Operators, Secrets, Settings, description};
use crate::cluster_files::{CLUSTER_FILE, load_cluster};
use crate::server;

/// Serve the HTTP API, with which a backend creates and closes sessions and issues their tokens
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "\
It stores nothing, so several may run. SIGHUP makes it read its three files again.

Examples:
  statite keys api --out api.credential && statite api api.credential
  curl -H \"Authorization: Bearer $(cat api.secret)\" http://127.0.0.1:7500/v1/sessions
  statite api openapi > openapi.json"
)]
pub struct Args {
    /// The file from `statite keys api`
    #[arg(required = true)]
    credential: Option<PathBuf>,
    /// The secrets that callers may send, one on each line. If the file is missing, it is made with a random one
    /// [default: api.secret beside the credential]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Where callers connect. Secrets and tokens cross it unencrypted, so beyond loopback put a TLS proxy in front
    #[arg(long, default_value = "127.0.0.1:7500", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Allow a --listen address beyond loopback. Anybody who can read that network's traffic can then take secrets
    #[arg(long)]
    allow_unencrypted: bool,
    /// The cluster file
    #[arg(long, env = "STATITE_CLUSTER", default_value = CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the API's OpenAPI description
    Openapi,
}

struct Files {
    cluster: PathBuf,
    credential: PathBuf,
    secrets: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Some(credential) = args.credential else {
        println!("{:#}", description());
        return Ok(ExitCode::SUCCESS);
    };
    ensure!(
        args.allow_unencrypted || args.listen.ip().to_canonical().is_loopback(),
        help = "listen on 127.0.0.1. If the network is encrypted or trusted, pass --allow-unencrypted",
        "{} is not a loopback address, so secrets and tokens would cross the network unencrypted",
        args.listen
    );
    let secrets = args.secrets.unwrap_or_else(|| credential.with_file_name("api.secret"));
    let files = Files { cluster: args.cluster, credential, secrets };
    let operators = files.connect()?;
    if !files.secrets.exists() {
        Secrets::generate(&files.secrets).into_diagnostic()?;
    }
    let api = Api::new(files.settings(operators)?);
    let mut signals = Signals::new([SIGHUP]).into_diagnostic()?;
    let listener = TcpListener::bind(args.listen)
        .into_diagnostic()
        .wrap_err(format!("cannot listen on {}", args.listen))?;
    let address = listener.local_addr().into_diagnostic()?;
    server::run_with_default_log(|| {
        println!(
            "The API is at http://{address}/v1/sessions, for callers with a secret from {}",
            files.secrets.display()
        );
        let reloaded = api.clone();
        thread::spawn(move || {
            for _ in signals.forever() {
                match files.connect().and_then(|it| files.settings(it)).map(|it| reloaded.reload(it)) {
                    Ok(()) => tracing::info!("reloaded the cluster file, the credential and the secrets"),
                    Err(problem) => {
                        tracing::error!(%problem, "cannot reload; the previous files stay in use")
                    }
                }
            }
        });
        api.serve(listener).into_diagnostic()
    })
}

impl Files {
    fn connect(&self) -> Result<Operators> {
        let (cluster, path) = (load_cluster(&self.cluster)?, self.credential.display());
        let credential: Credential = read_secret(&self.credential).into_diagnostic()?;
        let holder = credential.identity();
        ensure!(
            holder == Identity::Api,
            "{path} is the credential of {holder}; make one with `statite keys api`"
        );
        cluster.file.trust().check(&credential).map_err(|invalid| miette!("{path} {invalid}"))?;
        if credential.certificate().has_expired(SystemTime::now()) {
            eprintln!("warning: by this machine's clock, {path} has expired; run `statite keys renew`");
        }
        Operators::new(&cluster, credential)
    }

    fn settings(&self, operators: Operators) -> Result<Settings> {
        Ok(Settings {
            secrets: read_secret(&self.secrets).into_diagnostic()?,
            operators,
            cluster_path: self.cluster.clone(),
            apps: <_>::default(),
        })
    }
}
