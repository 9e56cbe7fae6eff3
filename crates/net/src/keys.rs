//! The cluster's key and the credentials that it signs.
//!
//! Hosts, operators and clients all prove themselves the same way: with an Ed25519 key and an X.509
//! certificate, inside the TLS handshake. So a token is never shown to a host, and no connection is
//! ever open with its peer still unknown.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SigningKey,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use statite_sky::{CellId, ProcessId, SiteName, StationId};

use crate::certificate::{
    self, Certificate, FIRST_KEY_SUFFIX, Fingerprint, ISSUER_SUFFIX, split_certificate,
};
use crate::delegation;
use crate::identity::{Grant, Identity};
use crate::serde_text::serde_as_text;

const KEY_PREFIX: &str = "statite-key.";
const AUTHORITY_PREFIX: &str = "statite-ca.";
const CREDENTIAL_PREFIX: &str = "statite1.";

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("this is not {what}: one of those starts with `{prefix}`")]
    WrongKind { what: &'static str, prefix: &'static str },
    #[error("this looks like {0}, but is damaged or cut short; copy it again")]
    Damaged(&'static str),
}

/// The secret from which all of a cluster's credentials come. Hosts never need it.
#[derive(Clone)]
pub struct ClusterKey(Seed);

/// The public half of a [`ClusterKey`]: a certificate that endpoints trust.
#[derive(Clone, PartialEq, Eq)]
pub struct Authority(pub(crate) CertificateDer<'static>);

/// A private key and the certificate that names its holder. A client's is called a token.
///
/// `Display` and `Serialize` give the secret as one line of text; `Debug` does not.
#[derive(Clone, PartialEq, Eq)]
pub struct Credential {
    pub(crate) seed: Seed,
    pub(crate) certificate: Certificate,
    pub(crate) issuer: Option<Authority>,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Seed(pub(crate) [u8; 32]);

impl Seed {
    /// The half that renewals keep, for a secret that has to outlast them.
    pub(crate) fn lasting_half(&self) -> &[u8] {
        &self.0[..16]
    }

    /// Ed25519 hashes its seed into a key whose strength is 128 bits. So a new half makes a key that is as hard to find
    /// for the holder of the old one as for anybody.
    fn renewed(&self) -> Self {
        let mut seed = self.0;
        seed[16..].copy_from_slice(&rand::random::<[u8; 16]>());
        Self(seed)
    }

    /// The encoding of RFC 8410, section 7.
    pub(crate) fn pkcs8(&self) -> PrivatePkcs8KeyDer<'static> {
        const HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        [HEADER, &self.0].concat().into()
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.key_pair().sign(message).expect("Ed25519 signs anything")
    }

    pub(crate) fn key_pair(&self) -> KeyPair {
        KeyPair::from_pkcs8_der_and_sign_algo(&self.pkcs8(), &rcgen::PKCS_ED25519)
            .expect("any 32 bytes are an Ed25519 key")
    }
}

impl ClusterKey {
    pub fn generate() -> Self {
        Self(Seed(rand::random()))
    }

    /// Ed25519 signatures are deterministic, so this is the same certificate every time.
    pub fn authority(&self) -> Authority {
        let certificate = authority_params().self_signed(&self.0.key_pair());
        Authority(certificate.expect("the authority's parameters are constant").into())
    }

    /// Like the next two, this never expires.
    pub fn host(&self, process: impl Into<ProcessId>) -> Credential {
        self.issue(Identity::Host(process.into()), None)
    }

    pub fn operator(&self) -> Credential {
        self.issue(Identity::Operator, None)
    }

    /// For a client that has never had a token revoked. Otherwise use [`next_token`](Self::next_token).
    pub fn token(&self, grant: Grant) -> Credential {
        self.issue(Identity::Client(grant), None)
    }

    pub fn forwarder(&self, site: SiteName, cell: CellId) -> Credential {
        self.issue(Identity::Forwarder { site, cell }, None)
    }

    pub fn station(&self, station: StationId) -> Credential {
        self.issue(Identity::Station(station), None)
    }

    pub fn issue(&self, identity: Identity, expires: Option<SystemTime>) -> Credential {
        self.certify(Seed(rand::random()), identity, None, expires)
    }

    /// A token that renews every other of its client, but for those that are `revoked`. Whatever revokes one revokes all.
    pub fn next_token(
        &self,
        grant: Grant,
        revoked: &BTreeSet<Fingerprint>,
        expires: Option<SystemTime>,
    ) -> Credential {
        let shared = Fingerprint::of_tokens(grant, revoked);
        self.certify(Seed(rand::random()), Identity::Client(grant), Some(shared), expires)
    }

    /// Whatever revokes the old credential revokes this one too. It has a new key, because a host shows its
    /// certificate to any caller, and with the same key that would renew every copy of the old credential.
    pub fn renew(&self, old: &Credential, expires: Option<SystemTime>) -> Credential {
        self.certify(old.seed.renewed(), old.identity(), Some(old.certificate.fingerprint), expires)
    }

    /// [`Authority::has_signed`] checks it.
    pub fn sign(&self, document: &[u8]) -> Vec<u8> {
        self.0.sign(&document_digest(document))
    }

    fn certify(
        &self,
        seed: Seed,
        identity: Identity,
        first_key: Option<Fingerprint>,
        expires: Option<SystemTime>,
    ) -> Credential {
        let authority = self.authority();
        let mut notes = vec![format!("{}{ISSUER_SUFFIX}", authority.fingerprint())];
        notes.extend(first_key.map(|key| format!("{key}{FIRST_KEY_SUFFIX}")));
        let params = holder_params(identity, notes, expires);
        let issuer = Issuer::new(authority_params(), self.0.key_pair());
        let sign = |params: CertificateParams| {
            params.signed_by(&seed.key_pair(), &issuer).expect("the parameters are valid")
        };
        let certificate = if identity == Identity::Api {
            let intermediate = sign(delegation::as_intermediate(params));
            delegation::certify(&seed, intermediate.der(), &seed, holder_params(identity, [], expires))
        } else {
            Certificate::parse(sign(params).der()).expect("it was made just now")
        };
        Credential { seed, certificate, issuer: Some(authority) }
    }
}

/// What is signed in a document's place, so that no document can pass for a certificate.
fn document_digest(document: &[u8]) -> [u8; 32] {
    blake3::derive_key("statite signed document", document)
}

/// `notes` are further DNS names, each of which carries a fingerprint.
pub(crate) fn holder_params(
    identity: Identity,
    notes: impl IntoIterator<Item = String>,
    expires: Option<SystemTime>,
) -> CertificateParams {
    let names = Vec::from_iter([identity.dns_name()].into_iter().chain(notes));
    let mut params = CertificateParams::new(names).expect("the names are ASCII");
    params.distinguished_name = common_name("peer");
    params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    if let Identity::Host(_) = identity {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    params.not_after = expires.map_or(params.not_after, |end| params.not_after.min(end.into()));
    params
}

pub(crate) fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = common_name("statite");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

pub(crate) fn common_name(name: &str) -> DistinguishedName {
    let mut names = DistinguishedName::new();
    names.push(DnType::CommonName, name);
    names
}

impl Authority {
    pub(crate) fn parse(bytes: Vec<u8>) -> Option<Self> {
        let certificate = CertificateDer::from(bytes);
        webpki::anchor_from_trusted_cert(&certificate).ok()?;
        Some(Self(certificate))
    }

    pub fn has_signed(&self, document: &[u8], signature: &[u8]) -> bool {
        certificate::has_signed(&self.0, &document_digest(document), signature)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.0)
    }
}

impl Credential {
    /// Whom the certificate names. Whether the cluster agrees shows on connecting, or by [`Trust::check`](crate::Trust::check).
    pub fn identity(&self) -> Identity {
        self.certificate.identity
    }

    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// The authority that issued it, unless it is of format 1. Through this a host knows the cluster's
    /// key even when its cluster file is out of date.
    pub fn issuer(&self) -> Option<&Authority> {
        self.issuer.as_ref()
    }

    /// What it opens, if it is a client's token.
    pub fn grant(&self) -> Option<Grant> {
        match self.identity() {
            Identity::Client(grant) => Some(grant),
            _ => None,
        }
    }
}

pub(crate) fn decode<T>(
    text: &str,
    prefix: &'static str,
    what: &'static str,
    parse: impl FnOnce(Vec<u8>) -> Option<T>,
) -> Result<T, CredentialError> {
    let encoded = text.trim().strip_prefix(prefix).ok_or(CredentialError::WrongKind { what, prefix })?;
    BASE64.decode(encoded).ok().and_then(parse).ok_or(CredentialError::Damaged(what))
}

impl FromStr for ClusterKey {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        decode(text, KEY_PREFIX, "a cluster key", |bytes| Some(Self(Seed(bytes.try_into().ok()?))))
    }
}

impl FromStr for Authority {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        decode(text, AUTHORITY_PREFIX, "a cluster's certificate", Self::parse)
    }
}

impl FromStr for Credential {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        decode(text, CREDENTIAL_PREFIX, "a token or credential", |bytes| {
            let (seed, certificates) = bytes.split_first_chunk()?;
            let (issuer, own) = match split_certificate(certificates)? {
                (only, []) => (None, only),
                (issuer, own) => (Some(Authority::parse(issuer.to_vec())?), own),
            };
            let certificate = Certificate::parse(own)?;
            let is_whole = issuer.as_ref().is_none_or(|it| certificate.issuer == Some(it.fingerprint()));
            is_whole.then_some(Self { seed: Seed(*seed), certificate, issuer })
        })
    }
}

impl fmt::Display for ClusterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{KEY_PREFIX}{}", BASE64.encode(self.0.0))
    }
}

impl fmt::Display for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{AUTHORITY_PREFIX}{}", BASE64.encode(&self.0))
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let issuer = self.issuer.as_ref().map_or(&[][..], |it| &it.0);
        let bytes = [&self.seed.0, issuer, self.certificate.bytes()].concat();
        write!(f, "{CREDENTIAL_PREFIX}{}", BASE64.encode(bytes))
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClusterKey(..)")
    }
}

impl fmt::Debug for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Authority({})", self.fingerprint())
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential({})", self.identity())
    }
}

serde_as_text!(ClusterKey, Authority, Credential);

#[cfg(test)]
mod tests {

    use statite_sky::HostId;

    use super::*;

    #[test]
    fn an_authority_knows_its_own_credentials() {
        let key = ClusterKey::generate();
        let (trust, own) = (crate::Trust::from(key.authority()), key.operator());
        assert!(trust.check(&own).is_ok());
        assert!(trust.check(&ClusterKey::generate().operator()).is_err());
        assert!(trust.check(&Credential { seed: Seed([1; 32]), ..own }).is_err());
    }

    #[test]
    fn a_renewal_has_the_same_fingerprint_and_its_own_end() {
        let (key, end) =
            (ClusterKey::generate(), SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1 << 31));
        let old = key.operator();
        let new: Credential = key.renew(&old, Some(end)).to_string().parse().unwrap();
        assert_eq!((old.certificate.expires, new.certificate.expires), (None, Some(end)));
        assert_eq!(old.certificate.fingerprint, new.certificate.fingerprint);
    }

    #[test]
    fn an_old_copy_of_a_credential_cannot_use_the_certificate_of_its_renewal() {
        let (old_key, new_key) = (ClusterKey::generate(), ClusterKey::generate());
        let old = old_key.host(HostId(2));
        for key in [old_key, new_key] {
            let (trust, new) = (crate::Trust::from(key.authority()), key.renew(&old, None));
            assert_eq!(key.renew(&new, None).certificate.fingerprint, old.certificate.fingerprint);
            assert!(trust.check(&new).is_ok() && new.seed.lasting_half() == old.seed.lasting_half());
            assert!(trust.check(&Credential { seed: old.seed.clone(), ..new }).is_err());
        }
    }

    #[test]
    fn a_credential_without_its_issuer_can_still_be_read() {
        let earlier = Credential { issuer: None, ..ClusterKey::generate().operator() };
        assert_eq!(earlier.to_string().parse::<Credential>().unwrap(), earlier);
    }

    #[test]
    fn every_kind_survives_being_printed() {
        let key = ClusterKey::generate();
        let reread: ClusterKey = format!("{key}\n").parse().unwrap();
        assert_eq!(reread.authority(), key.authority().to_string().parse().unwrap());
        let site = "Île d'Yeu.Noirmoutier, 31 long".parse().unwrap();
        let grant = Grant { session: *b"\0\0session-id-16b", client: u32::MAX, site, cell: CellId(0) };
        let in_cell =
            [key.host(HostId(7).in_cell(CellId(12))), key.token(Grant { cell: CellId(3), ..grant })];
        for credential in
            [key.host(HostId(1599)), key.operator(), key.token(grant), key.forwarder(site, CellId(2))]
                .into_iter()
                .chain(in_cell)
                .chain([key.station(StationId { site, number: u32::MAX })])
        {
            assert_eq!(credential.to_string().parse::<Credential>().unwrap(), credential);
        }
    }

    #[test]
    fn a_token_cut_short_anywhere_is_an_error() {
        for identity in [Identity::Operator, Identity::Api] {
            let token = ClusterKey::generate().issue(identity, None).to_string();
            for length in 0..token.len() {
                assert!(token[..length].parse::<Credential>().is_err(), "accepted {length} characters");
            }
        }
    }
}
