//! A server's certificate, which can be replaced while it runs.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::{ServerConfig, ServerConnection};

const BEGIN: &[u8] = b"-----BEGIN ";
const END: &[u8] = b"-----END ";

pub struct Tls {
    chain_file: PathBuf,
    key_file: PathBuf,
    config: Mutex<Arc<ServerConfig>>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {problem}", path.display())]
pub struct TlsError {
    path: PathBuf,
    problem: String,
}

impl Tls {
    /// Both files are in PEM, and may be one. A certificate that has expired gets only a warning, since a station that
    /// did not start would stop more than its own headsets.
    pub fn load(chain_file: PathBuf, key_file: PathBuf) -> Result<Self, TlsError> {
        let (config, own) = read(&chain_file, &key_file)?;
        if let Err(problem) = check_dates(&own) {
            tracing::warn!(file = %chain_file.display(), "callers will refuse the TLS certificate: {problem}");
        }
        Ok(Self { chain_file, key_file, config: Mutex::new(config.into()) })
    }

    /// Reads the files again, for the connections that come from now on. If it fails, nothing has changed.
    pub fn reload(&self) -> Result<(), TlsError> {
        let (config, own) = read(&self.chain_file, &self.key_file)?;
        check_dates(&own).map_err(|problem| wrong(&self.chain_file, problem))?;
        *self.config.lock() = config.into();
        Ok(())
    }

    pub(crate) fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.config.lock().clone()).map_err(io::Error::other)
    }
}

/// Also returns the server's own certificate.
#[allow(deprecated, reason = "the post-quantum provider is a second, much larger C library")]
fn read(chain_file: &Path, key_file: &Path) -> Result<(ServerConfig, CertificateDer<'static>), TlsError> {
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read_pem(chain_file)?).collect();
    let chain = chain.map_err(|_| wrong(chain_file, "a certificate in it is damaged"))?;
    let own = chain.first().cloned().ok_or_else(|| wrong(chain_file, "it has no certificate"))?;
    let key = PrivateKeyDer::from_pem_slice(&read_pem(key_file)?)
        .map_err(|_| wrong(key_file, "it has no private key, or only one with a passphrase"))?;
    let builder = ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has suites for each version");
    let config = builder.with_no_client_auth().with_single_cert(chain, key).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => {
            wrong(key_file, format!("it is not the key of the first certificate in {}", chain_file.display()))
        }
        rustls::Error::InvalidCertificate(_) => wrong(chain_file, error),
        _ => wrong(key_file, error),
    })?;
    Ok((config, own))
}

/// The parser would pass over a first line that has been cut short, and so drop the rest of a chain without a word.
fn read_pem(path: &Path) -> Result<Vec<u8>, TlsError> {
    let text = fs::read(path).map_err(|error| wrong(path, error))?;
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
    // Any other line is a comment, or the inside of a section.
    let is_marker = |line: &&[u8]| {
        !line.is_empty() && (line.starts_with(BEGIN) || BEGIN.starts_with(line) || line.starts_with(END))
    };
    let last_marker = text.rsplit(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).find(is_marker);
    let is_whole = last_marker.is_some_and(|it| it.starts_with(END) && it.ends_with(b"-----"));
    if is_whole { Ok(text.to_vec()) } else { Err(wrong(path, "it is not in PEM, or has been cut short")) }
}

/// The library looks at the dates before it looks for an issuer, of which it is given none.
fn check_dates(own: &CertificateDer) -> Result<(), &'static str> {
    let verdict = webpki::EndEntityCert::try_from(own).and_then(|it| {
        it.verify_for_usage(&[], &[], &[], UnixTime::now(), webpki::KeyUsage::server_auth(), None, None)
            .map(drop)
    });
    match verdict {
        Err(webpki::Error::CertExpired { .. }) => Err("by this machine's clock, it has expired"),
        Err(webpki::Error::CertNotValidYet { .. }) => Err("by this machine's clock, it is not valid yet"),
        _ => Ok(()),
    }
}

fn wrong(path: &Path, problem: impl Display) -> TlsError {
    TlsError { path: path.to_owned(), problem: problem.to_string() }
}
