//! The public half of a credential, and what it says.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use data_encoding::HEXLOWER;
use rustls::pki_types::{CertificateDer, UnixTime};

use crate::Grant;
use crate::identity::Identity;
use crate::serde_text::serde_as_text;

/// The year 3000. A certificate that lasts beyond it never expires.
const NEVER: Duration = Duration::from_secs(32_503_680_000);

/// Whoever issued a token may have known of this many more revocations of its client's tokens than whoever checks it.
const MOST_MISSED_REVOCATIONS: usize = 256;

/// After the holder's identity, a certificate's DNS names are fingerprints that end in these.
pub(crate) const FIRST_KEY_SUFFIX: &str = ".first-key.statite";
pub(crate) const ISSUER_SUFFIX: &str = ".issuer.statite";

/// A certificate that has been read. Whether anybody trusts it is for a [`Trust`](crate::Trust) to say.
#[derive(Clone, PartialEq, Eq)]
pub struct Certificate {
    /// In DER. If [the API](crate::delegation) has issued it, the certificate of the API's key follows.
    bytes: Vec<u8>,
    /// Where the holder's own certificate ends.
    own_length: usize,
    pub identity: Identity,
    /// The fingerprint of the holder's first key. A renewal has a new key and names the first, so whatever
    /// revokes a credential revokes its renewals.
    pub fingerprint: Fingerprint,
    /// The authority that it claims to be from. Certificates of format 1 name none.
    pub issuer: Option<Fingerprint>,
    /// The fingerprint of the API's credential, if that has issued it. Revoking that revokes this too.
    pub delegated_by: Option<Fingerprint>,
    pub expires: Option<SystemTime>,
}

/// Names a key, in 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint([u8; 16]);

impl Certificate {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (own, rest) = split_certificate(bytes)?;
        let own = Self::parse_one(own)?;
        if rest.is_empty() {
            return Some(own);
        }
        let api = Self::parse_one(rest)?;
        Some(Self {
            bytes: bytes.to_vec(),
            fingerprint: if own.identity == Identity::Api { api.fingerprint } else { own.fingerprint },
            issuer: api.issuer,
            delegated_by: Some(api.fingerprint),
            expires: own.expires.into_iter().chain(api.expires).min(),
            ..own
        })
    }

    fn parse_one(bytes: &[u8]) -> Option<Self> {
        let der = CertificateDer::from(bytes);
        let parsed = webpki::EndEntityCert::try_from(&der).ok()?;
        let named = |suffix| parsed.valid_dns_names().find_map(|it| it.strip_suffix(suffix)?.parse().ok());
        let own_key = Fingerprint::of(&parsed.subject_public_key_info());
        let (fingerprint, issuer) = (named(FIRST_KEY_SUFFIX).unwrap_or(own_key), named(ISSUER_SUFFIX));
        // `webpki` exposes the expiry time only in the error for an expired certificate, so verify at a time
        // far in the future.
        let (never, usage) = (UnixTime::since_unix_epoch(NEVER), webpki::KeyUsage::client_auth());
        let expires = match parsed.verify_for_usage(&[], &[], &[], never, usage, None, None) {
            Err(webpki::Error::CertExpired { not_after, .. }) => {
                Some(SystemTime::UNIX_EPOCH + Duration::from_secs(not_after.as_secs()))
            }
            _ => None,
        };
        let (identity, own_length, bytes) = (Identity::of(&der)?, bytes.len(), bytes.to_vec());
        Some(Self { bytes, own_length, identity, fingerprint, issuer, delegated_by: None, expires })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn own(&self) -> CertificateDer<'_> {
        self.bytes[..self.own_length].into()
    }

    pub(crate) fn intermediate(&self) -> Option<CertificateDer<'_>> {
        self.delegated_by.map(|_| self.bytes[self.own_length..].into())
    }

    /// As TLS presents it.
    pub(crate) fn chain(&self) -> Vec<CertificateDer<'static>> {
        [self.own()].into_iter().chain(self.intermediate()).map(CertificateDer::into_owned).collect()
    }

    pub fn has_expired(&self, now: SystemTime) -> bool {
        self.expires.is_some_and(|end| end <= now)
    }

    /// Whether its holder has signed `message`.
    pub(crate) fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        has_signed(&self.own(), message, signature)
    }
}

/// The first certificate, and what follows it. DER gives a length above 127 as a count of bytes and those bytes.
pub(crate) fn split_certificate(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match *bytes {
        [_, 0x81, length, ..] => bytes.split_at_checked(3 + usize::from(length)),
        [_, 0x82, high, low, ..] => bytes.split_at_checked(4 + usize::from(u16::from_be_bytes([high, low]))),
        _ => None,
    }
}

pub(crate) fn has_signed(certificate: &CertificateDer<'_>, message: &[u8], signature: &[u8]) -> bool {
    webpki::EndEntityCert::try_from(certificate)
        .is_ok_and(|it| it.verify_signature(webpki::ring::ED25519, message, signature).is_ok())
}

impl Fingerprint {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// What a client's tokens share until it is revoked. A token is renewed without sight of the old one, so this follows
    /// from the client alone, and from how often its tokens have been revoked.
    pub fn of_tokens(grant: Grant, revoked: &BTreeSet<Self>) -> Self {
        Self::series(grant).find(|it| !revoked.contains(it)).expect("fewer than that are revoked")
    }

    /// What revokes a client's tokens of earlier releases, and no other. The first of the series does so once it is revoked.
    /// Until then tokens have it, and the last, which none ever has, takes its place.
    pub fn of_earlier_tokens(grant: Grant, revoked: &BTreeSet<Self>) -> Self {
        let mut series = Self::series(grant);
        let first = series.next().filter(|it| revoked.contains(it));
        first.or_else(|| series.next_back()).expect("the series is not empty")
    }

    /// Whether this token's fingerprint is its own, as in earlier releases, and its client's tokens have been revoked. Every
    /// replacement is of the series, so such a token is from before that.
    pub(crate) fn predates_revocation(self, grant: Grant, revoked: &BTreeSet<Self>) -> bool {
        let unrevoked = Self::series(grant).filter(|it| !revoked.contains(it));
        revoked.contains(&Self::of_earlier_tokens(grant, revoked))
            && unrevoked.take(MOST_MISSED_REVOCATIONS).all(|it| it != self)
    }

    fn series(Grant { session, client, .. }: Grant) -> impl DoubleEndedIterator<Item = Self> {
        (0..u64::MAX).map(move |number| {
            Self::of(
                &[&b"statite tokens"[..], &session, &client.to_be_bytes(), &number.to_be_bytes()].concat(),
            )
        })
    }
}

impl FromStr for Fingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or("a fingerprint has 32 hexadecimal digits")
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&HEXLOWER.encode(&self.0))
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Certificate({}, {})", self.identity, self.fingerprint)
    }
}

serde_as_text!(Fingerprint);
