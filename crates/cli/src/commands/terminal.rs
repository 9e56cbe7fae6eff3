//! `statite terminal`: a site's sessions at one fixed WebSocket address.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;

use miette::{IntoDiagnostic, Result, ensure};
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;
use statite_cluster::{Cluster, Configuration};
use statite_http::Tls;
use statite_sky::SiteName;
use statite_terminal::{Origin, Settings, Terminal};

use crate::cluster_files::{CLUSTER_FILE, choose_site, load_cluster};
use crate::server;
use crate::tls_args::{self, TlsArgs};

/// Offer sessions to headsets and browsers at one fixed WebSocket address, and serve the headset page
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite terminal --cluster fleet/cluster.toml
  statite terminal --site north --listen 127.0.0.1:7301
  statite terminal --allow-origin https://headsets.example

The terminal holds no credential and stores nothing. Each headset brings its own token.
SIGHUP makes it read the cluster file and its TLS certificate again.")]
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
    /// Where headsets connect. Beyond loopback it needs --tls-certificate
    #[arg(long, default_value = "127.0.0.1:7300", value_name = "IP:PORT")]
    listen: SocketAddr,
    #[command(flatten)]
    pub tls: TlsArgs,
    /// The local address from which hosts are called [default: the cluster file's, or any]
    #[arg(long, value_name = "IP")]
    bind: Option<std::net::IpAddr>,
    /// Also let pages of this origin connect. The terminal's own page needs it if it is opened by a DNS name without TLS
    #[arg(long, value_name = "SCHEME://HOST[:PORT]")]
    allow_origin: Vec<Origin>,
    // It lets the headset page outlive its station. It has no default, since only the operator knows the names by which
    // headsets reach a station. Give it wherever the page is used. See journal/bugs/o2805-page-cannot-change-station.md.
    /// Where browsers reach the site's other station. The headset page goes on there if this one fails. Give each the other's
    #[arg(long, value_name = "SCHEME://HOST[:PORT]", value_parser = Origin::of_station)]
    other_station: Vec<Origin>,
}

pub fn run(Args { site, ground }: Args) -> Result<ExitCode> {
    let sighup = catch_sighup()?;
    ground.check_listen()?;
    let cluster = load_cluster(&ground.cluster)?;
    let site = site.map(|name| choose_site(&cluster.sky, Some(&name))).transpose()?.map(|(_, name)| name);
    server::run_with_default_log(|| {
        let tls = ground.tls.load()?;
        let terminal = ground.terminal(cluster.clone(), site)?.with_tls(tls.clone());
        ground.reload_on_sighup(sighup, cluster, tls, || Ok(()))?;
        ground.announce(&terminal);
        terminal.serve()
    })
}

/// Call this before anything slow: until then SIGHUP ends the process.
pub fn catch_sighup() -> Result<Signals> {
    Signals::new([SIGHUP]).into_diagnostic()
}

impl GroundArgs {
    /// Call this before anything is opened, so that a refusal changes nothing.
    pub fn check_listen(&self) -> Result<()> {
        ensure!(
            self.tls.scheme_suffix().is_empty() || self.other_station.iter().all(Origin::is_encrypted),
            "--other-station must begin with https://, since a page that came over TLS can connect only over TLS"
        );
        self.tls.check(self.listen)
    }

    pub fn announce(&self, terminal: &Terminal) {
        let (address, s) = (terminal.address(), self.tls.scheme_suffix());
        let line = format!(
            "The headset page is at http{s}://{address}/ and sessions are at ws{s}://{address}/v1/session"
        );
        // Standard output may be full, or never be read.
        std::thread::spawn(move || writeln!(io::stdout(), "{line}"));
    }

    pub fn bind(&self) -> Option<SocketAddr> {
        self.bind.map(|ip| (ip, 0).into())
    }

    pub fn terminal(&self, cluster: Cluster, site: Option<SiteName>) -> Result<Terminal> {
        let (origins, other_stations) = (self.allow_origin.clone(), self.other_station.clone());
        let settings = Settings { listen: self.listen, site, bind: self.bind(), origins, other_stations };
        Terminal::bind(cluster, settings).into_diagnostic()
    }

    /// A terminal learns of a new configuration only over its headsets' connections to hosts, so an idle one must be told
    /// to reload. `then` is called once the file has been read.
    pub fn reload_on_sighup(
        &self,
        mut signals: Signals,
        cluster: Cluster,
        tls: Option<Arc<Tls>>,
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
                tls_args::renew(tls.as_deref());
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
