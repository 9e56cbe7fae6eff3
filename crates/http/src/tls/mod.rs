//! A server's certificate, which can be replaced while it runs.

mod chain;
mod key;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ServerConfig, ServerConnection};

use self::chain::Chain;
use self::key::KeyError;

/// A peer can read nothing of a record until it is whole. One of this size fits in a packet, and takes half a second at
/// 24 kbit/s. The largest would take 5.5 s, which a headset could not tell from a dead station. It costs 1.6% more bytes.
const RECORD_BYTES: usize = 1400;
const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";

pub struct Tls {
    chain_file: PathBuf,
    key_file: PathBuf,
    in_use: Mutex<(Arc<ServerConfig>, Chain)>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {problem}", path.display())]
pub struct TlsError {
    path: PathBuf,
    problem: String,
}

impl Tls {
    /// Both files are in PEM, and may be one. A chain that has expired or has a gap gets only a warning, since a station
    /// that did not start would stop more than its own headsets.
    pub fn load(chain_file: PathBuf, key_file: PathBuf) -> Result<Self, TlsError> {
        let (config, chain) = read(&chain_file, &key_file)?;
        warn_of_flaws(&chain, &chain_file);
        Ok(Self { chain_file, key_file, in_use: Mutex::new((config.into(), chain)) })
    }

    /// Reads the files again, for the connections that come from now on. If it fails, nothing has changed.
    pub fn reload(&self) -> Result<(), TlsError> {
        let (config, chain) = read(&self.chain_file, &self.key_file)?;
        chain.check_in_place_of(&self.in_use.lock().1).map_err(|problem| wrong(&self.chain_file, problem))?;
        warn_of_flaws(&chain, &self.chain_file);
        *self.in_use.lock() = (config.into(), chain);
        Ok(())
    }

    pub(crate) fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.in_use.lock().0.clone()).map_err(io::Error::other)
    }
}

fn warn_of_flaws(chain: &Chain, file: &Path) {
    if let Err(problem) = chain.check_in_place_of(&Chain::default()) {
        tracing::warn!(file = %file.display(), "callers may refuse the TLS certificate: {problem}");
    }
}

#[allow(deprecated, reason = "the post-quantum provider is a second, much larger C library")]
fn read(chain_file: &Path, key_file: &Path) -> Result<(ServerConfig, Chain), TlsError> {
    let chain = Chain::parse(&read_pem(chain_file)?).map_err(|problem| wrong(chain_file, problem))?;
    let provider = rustls::crypto::ring::default_provider();
    let key = key::parse(&read_pem(key_file)?, chain.public_key(), provider.key_provider).map_err(|error| {
        let problem = match error {
            KeyError::Missing => "it has no private key, or only one with a passphrase".into(),
            KeyError::Mismatched => {
                format!("it is not the key of the first certificate in {}", chain_file.display())
            }
            KeyError::Unsupported => "its key is damaged, is another certificate's, or is of a kind that cannot be used. The kinds are ECDSA with \
                P-256 or P-384, named as such and uncompressed in the certificate, Ed25519, and RSA of 2,048 to 4,096 \
                bits with an exponent of at least 65,537. Get a certificate for a new key, such as one from \
                `openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256`"
                .into(),
        };
        wrong(key_file, problem)
    })?;
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has suites for each version")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain.to_der(), key))));
    config.max_fragment_size = Some(RECORD_BYTES);
    Ok((config, chain))
}

/// The parser sees only a marker that is whole and begins its line. It would pass over any other, and so drop part of a
/// chain without a word. Joining files puts a marker after another, or after a byte order mark.
fn read_pem(path: &Path) -> Result<String, TlsError> {
    let text = fs::read(path).map_err(|error| wrong(path, error))?;
    let text = String::from_utf8_lossy(&text).replace('\u{feff}', "");
    let lines = text.split(['\r', '\n']).map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
    let text = Vec::from_iter(lines).join("\n").replace(BEGIN, &format!("\n{BEGIN}"));
    // Any other line is a comment, or the inside of a section.
    let is_marker = |line: &&str| line.starts_with(BEGIN) || BEGIN.starts_with(line) || line.starts_with(END);
    let last_marker = text.rsplit('\n').filter(|it| !it.is_empty()).find(is_marker);
    let is_whole = last_marker.is_some_and(|it| it.starts_with(END) && it.ends_with("-----"));
    if is_whole { Ok(text) } else { Err(wrong(path, "it is not in PEM, or has been cut short")) }
}

fn skip_rest(fields: &mut yasna::BERReaderSeq) -> yasna::ASN1Result<()> {
    while fields.read_optional(|it| it.read_der())?.is_some() {}
    Ok(())
}

fn wrong(path: &Path, problem: impl Display) -> TlsError {
    TlsError { path: path.to_owned(), problem: problem.to_string() }
}
