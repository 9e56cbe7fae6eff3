//! How a server that is given tokens or secrets keeps them from the network.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use miette::{IntoDiagnostic, Result, ensure};
use statite_http::Tls;

#[derive(clap::Args)]
pub struct TlsArgs {
    /// Serve over TLS, with this certificate and its chain, in PEM. SIGHUP reads it again, and keeps every connection
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Allow a --listen address beyond loopback without TLS. Anybody who can read that network's traffic can then take tokens
    #[arg(long, conflicts_with = "tls_certificate")]
    allow_unencrypted: bool,
}

impl TlsArgs {
    /// Call this before anything is opened, so that a refusal changes nothing.
    pub fn check(&self, listen: SocketAddr) -> Result<()> {
        ensure!(
            self.is_given() || self.allow_unencrypted || listen.ip().to_canonical().is_loopback(),
            help = "give --tls-certificate and --tls-key. If the network is encrypted or trusted, pass --allow-unencrypted",
            "{listen} is not a loopback address, so tokens would cross the network unencrypted",
        );
        Ok(())
    }

    fn is_given(&self) -> bool {
        self.tls_certificate.is_some()
    }

    /// What `http` and `ws` are followed by in the server's address.
    pub fn scheme_suffix(&self) -> &'static str {
        if self.is_given() { "s" } else { "" }
    }

    /// Call this once the log has been started.
    pub fn load(&self) -> Result<Option<Arc<Tls>>> {
        let files = self.tls_certificate.clone().zip(self.tls_key.clone());
        files.map(|(chain, key)| Tls::load(chain, key).map(Arc::new)).transpose().into_diagnostic()
    }
}

pub fn renew(tls: Option<&Tls>) {
    match tls.map(Tls::reload) {
        None => {}
        Some(Ok(())) => tracing::info!("new connections get the TLS certificate that is in its file now"),
        Some(Err(problem)) => tracing::error!(%problem, "the previous TLS certificate stays in use"),
    }
}
