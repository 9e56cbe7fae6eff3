//! Mutual TLS 1.3 against the cluster's authorities.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn_proto::{Connection, Side};
use rustls::RootCertStore;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;
use crate::config::Config;
use crate::endorsement::Endorsement;
use crate::keys::{Authority, Credential};
use crate::verifier::Verifier;
use crate::version::{self, Versions};

pub(crate) type Error = Box<dyn std::error::Error + Send + Sync>;

/// A day in 1980, when every certificate is valid. TLS would judge expiry by one wall clock, so the endpoint does
/// that itself, after the handshake.
const TLS_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(315_532_800));

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(TLS_TIME)
    }
}

/// Drawn at random by each endpoint, so that two with one credential can be told apart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instance(pub(crate) u64);

/// What an endpoint says of itself in the handshake. It takes the place of the intermediate certificates, which TLS
/// carries without reading them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Extras {
    instance: Instance,
    pub endorsements: Vec<Endorsement>,
}

impl Extras {
    pub fn among(intermediates: &[CertificateDer<'_>]) -> Option<Self> {
        postcard::from_bytes(intermediates.first()?).ok()
    }
}

fn chain(own: &Config, instance: Instance) -> Result<Vec<CertificateDer<'static>>, Error> {
    let extras = Extras { instance, endorsements: own.endorsements.clone() };
    let mut chain = own.credential.certificate.chain();
    chain.insert(1, postcard::to_stdvec(&extras)?.into());
    Ok(chain)
}

/// The certificate that a peer presents, where `rest` is its [`Extras`] and then the API's certificate, if any.
pub(crate) fn presented(own: &CertificateDer<'_>, rest: &[CertificateDer<'_>]) -> Option<Certificate> {
    Certificate::parse(&[&own[..], rest.get(1).map_or(&[][..], |it| it)].concat())
}

pub(crate) fn dialling(
    own: &Config,
    instance: Instance,
    versions: Versions,
) -> Result<Arc<QuicClientConfig>, Error> {
    let (Config { credential, is_shared, .. }, roots) = (own, roots(&own.trust.authorities)?);
    let standard = WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?;
    let mut config = rustls::ClientConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Verifier::new(standard, own))
        .with_client_auth_cert(chain(own, instance)?, credential.seed.pkcs8().into())?;
    config.alpn_protocols = versions.alpn(&[if *is_shared { version::SHARED } else { "" }]);
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config.try_into()?))
}

pub(crate) fn accepting(own: &Config, instance: Instance) -> Result<Arc<QuicServerConfig>, Error> {
    let (Config { credential, versions, .. }, roots) = (own, roots(&own.trust.authorities)?);
    let standard = WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?;
    let mut config = rustls::ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Verifier::new(standard, own))
        .with_single_cert(chain(own, instance)?, credential.seed.pkcs8().into())?;
    config.alpn_protocols = versions.alpn(&["", version::SHARED]);
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config.try_into()?))
}

/// The check that a handshake would make of a caller's certificate, made without one.
pub(crate) fn verify(authorities: &[Authority], certificate: &Certificate) -> Result<(), Error> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots(authorities)?, provider()).build()?;
    let (own, intermediate) = (certificate.own(), certificate.intermediate());
    // TLS would ignore a second certificate that is not needed, and its issuer and expiry would then go unchecked.
    if intermediate.is_some() && verifier.verify_client_cert(&own, &[], TLS_TIME).is_ok() {
        return Err("the second certificate has not issued the first".into());
    }
    Ok(verifier.verify_client_cert(&own, intermediate.as_slice(), TLS_TIME).map(drop)?)
}

pub(crate) fn key_matches(credential: &Credential) -> bool {
    let (chain, key) = (credential.certificate.chain(), credential.seed.pkcs8().into());
    CertifiedKey::from_der(chain, key, &provider()).is_ok_and(|it| it.keys_match().is_ok())
}

/// What a finished handshake has proved the peer to hold.
pub(crate) fn peer_certificate(connection: &Connection) -> Option<Certificate> {
    let chain = peer_chain(connection)?;
    let (own, rest) = chain.split_first()?;
    // Only a caller's second certificate is checked.
    presented(own, if connection.side().is_server() { rest } else { &[] })
}

pub(crate) fn peer_instance(connection: &Connection) -> Option<Instance> {
    Some(Extras::among(peer_chain(connection)?.get(1..)?)?.instance)
}

fn peer_chain(connection: &Connection) -> Option<Vec<CertificateDer<'static>>> {
    Some(*connection.crypto_session().peer_identity()?.downcast().ok()?)
}

/// `None` if the two ends have no version in common.
pub(crate) fn agreed_version(connection: &Connection) -> Option<u16> {
    version::named_by(&agreed_name(connection)?)
}

pub(crate) fn is_shared(connection: &Connection) -> bool {
    agreed_name(connection).is_some_and(|name| name.ends_with(version::SHARED.as_bytes()))
}

fn agreed_name(connection: &Connection) -> Option<Vec<u8>> {
    connection.crypto_session().handshake_data()?.downcast::<HandshakeData>().ok()?.protocol
}

/// What a renewed credential signs, to show that its holder is at one end of this very connection (as in RFC 9261).
/// Each end has its own, or a copy of a host's old credential could send that host's renewal back as its own.
pub(crate) fn renewal_challenge(connection: &Connection, holder: Side) -> Option<[u8; 32]> {
    let (mut secret, context) = ([0; 32], [u8::from(holder.is_server())]);
    connection
        .crypto_session()
        .export_keying_material(&mut secret, b"EXPORTER-statite-renewal", &context)
        .ok()?;
    Some(secret)
}

fn roots(authorities: &[Authority]) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|authority| roots.add(authority.0.clone()))?;
    Ok(Arc::new(roots))
}

/// The one suite that every QUIC implementation has, which is also the cheapest per packet. The provider's first choice
/// of key exchange is P-384, which would keep the live thread busy for milliseconds at each handshake.
#[allow(deprecated, reason = "`ring` has no post-quantum key exchange, but needs only a C compiler")]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(CryptoProvider { cipher_suites, kx_groups: vec![kx_group::X25519], ..ring::default_provider() })
}
