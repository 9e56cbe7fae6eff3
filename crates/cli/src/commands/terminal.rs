//! `statite terminal`: a site's sessions at one fixed WebSocket address.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use miette::{IntoDiagnostic, Result, ensure};
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;
use statite_cluster::{Cluster, Configuration};
use statite_sky::SiteName;
use statite_terminal::{Origin, Settings, Terminal};

use crate::cluster_files::{CLUSTER_FILE, choose_site, load_cluster};
use crate::server;

/// Offer sessions to headsets and browsers at one fixed WebSocket address, and serve the headset page
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite terminal --cluster fleet/cluster.toml
  statite terminal --site north --listen 127.0.0.1:7301
  statite terminal --allow-origin https://headsets.example

The terminal holds no credential and stores nothing. Each headset brings its own token.
SIGHUP makes it read the cluster file again.")]
pub struct Args {
    /// Accept only tokens for this site
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    #[command(flatten)]
    ground: GroundArgs,
}

// What a terminal and a station have in common.
#[derive(clap::Args)]
pub struct GroundArgs {
    /// The cluster file
    #[arg(long, env = "STATITE_CLUSTER", default_value = CLUSTER_FILE, value_name = "FILE")]
    pub cluster: PathBuf,
    /// Where headsets connect. Tokens cross it unencrypted, so beyond loopback put a TLS proxy in front
    #[arg(long, default_value = "127.0.0.1:7300", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Allow a --listen address beyond loopback. Anybody who can read that network's traffic can then take tokens
    #[arg(long)]
    allow_unencrypted: bool,
    /// The local address from which hosts are called [default: the cluster file's, or any]
    #[arg(long, value_name = "IP")]
    bind: Option<std::net::IpAddr>,
    /// Also let pages of this origin connect. The terminal's own page needs it if it is opened by a DNS name
    #[arg(long, value_name = "SCHEME://HOST[:PORT]")]
    allow_origin: Vec<Origin>,
}

pub fn run(Args { site, ground }: Args) -> Result<ExitCode> {
    let sighup = catch_sighup()?;
    ground.check_listen()?;
    let cluster = load_cluster(&ground.cluster)?;
    let site = site.map(|name| choose_site(&cluster.sky, Some(&name))).transpose()?.map(|(_, name)| name);
    let terminal = ground.terminal(cluster.clone(), site)?;
    server::run_with_default_log(|| {
        ground.reload_on_sighup(sighup, cluster, || Ok(()))?;
        announce(&terminal);
        terminal.serve()
    })
}

pub fn announce(terminal: &Terminal) {
    let address = terminal.address();
    let line =
        format!("The headset page is at http://{address}/ and sessions are at ws://{address}/v1/session");
    // Standard output may be full, or never be read.
    std::thread::spawn(move || writeln!(io::stdout(), "{line}"));
}

/// Call this before anything slow: until then SIGHUP ends the process.
pub fn catch_sighup() -> Result<Signals> {
    Signals::new([SIGHUP]).into_diagnostic()
}

impl GroundArgs {
    /// Call this before anything is opened, so that a refusal changes nothing.
    pub fn check_listen(&self) -> Result<()> {
        ensure!(
            self.allow_unencrypted || self.listen.ip().to_canonical().is_loopback(),
            help = "listen on 127.0.0.1 behind a proxy that terminates TLS, as docs/terminal-protocol.md shows. \
                    If the network is encrypted or trusted, pass --allow-unencrypted",
            "{} is not a loopback address, so headsets' tokens would cross the network unencrypted",
            self.listen
        );
        Ok(())
    }

    pub fn bind(&self) -> Option<SocketAddr> {
        self.bind.map(|ip| (ip, 0).into())
    }

    pub fn terminal(&self, cluster: Cluster, site: Option<SiteName>) -> Result<Terminal> {
        let settings =
            Settings { listen: self.listen, site, bind: self.bind(), origins: self.allow_origin.clone() };
        Terminal::bind(cluster, settings).into_diagnostic()
    }

    /// A terminal learns of a new configuration only over its headsets' connections to hosts, so an idle one must be told
    /// to reload. `then` is called once the file has been read.
    pub fn reload_on_sighup(
        &self,
        mut signals: Signals,
        cluster: Cluster,
        then: impl Fn() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let path = self.cluster.clone();
        let reload = move || -> Result<u64> {
            let file = Configuration::load(&path).into_diagnostic()?;
            if file.stamp.is_unsigned && file.stamp != cluster.newest().configuration.stamp {
                tracing::warn!(
                    "the cluster file is not signed, so it is ignored; use `statite cluster apply`"
                );
            }
            let reload =
                |known: &Configuration| Ok(known.reload(&file)?.with_installed(file.file.newest_authority()));
            cluster.update(reload).into_diagnostic()?;
            then()?;
            Ok(cluster.newest().file.version)
        };
        thread::spawn(move || {
            for _ in signals.forever() {
                match reload() {
                    Ok(version) => tracing::info!(version, "reloaded the cluster file"),
                    Err(problem) => {
                        tracing::error!(%problem, "cannot reload; the previous version stays in use")
                    }
                }
            }
        });
        Ok(())
    }
}
