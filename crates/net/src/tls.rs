//! Mutual TLS 1.3 against the cluster's one authority.

use std::sync::Arc;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;

use crate::identity::Identity;
use crate::keys::{Authority, Credential};

const ALPN: &[u8] = b"statite/1";

type Error = Box<dyn std::error::Error + Send + Sync>;

pub(crate) fn dialling(authority: &Authority, own: &Credential) -> Result<Arc<QuicClientConfig>, Error> {
    let mut config = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots(authority)?)
        .with_client_auth_cert(vec![own.certificate.clone()], own.seed.pkcs8().into())?;
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config.try_into()?))
}

pub(crate) fn accepting(authority: &Authority, own: &Credential) -> Result<Arc<QuicServerConfig>, Error> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(authority)?, provider()).build()?;
    let mut config = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![own.certificate.clone()], own.seed.pkcs8().into())?;
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config.try_into()?))
}

/// The checks that a handshake would make of a caller, made without one.
pub(crate) fn verify(authority: &Authority, credential: &Credential) -> Result<(), Error> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(authority)?, provider()).build()?;
    verifier.verify_client_cert(&credential.certificate, &[], UnixTime::now())?;
    let (chain, key) = (vec![credential.certificate.clone()], credential.seed.pkcs8().into());
    Ok(CertifiedKey::from_der(chain, key, &provider())?.keys_match()?)
}

/// Whom a finished handshake has proved the peer to be.
pub(crate) fn peer_identity(connection: &quinn_proto::Connection) -> Option<Identity> {
    let chain = connection.crypto_session().peer_identity()?;
    Identity::of(chain.downcast_ref::<Vec<CertificateDer<'static>>>()?.first()?)
}

fn roots(authority: &Authority) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.0.clone())?;
    Ok(Arc::new(roots))
}

/// The one suite that every QUIC implementation has, which is also the cheapest per packet.
#[allow(deprecated, reason = "`ring` has no post-quantum key exchange, but needs only a C compiler")]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}
