//! The private key of a server's certificate.

use std::sync::Arc;

use rustls::crypto::KeyProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::SigningKey;
use yasna::{ASN1Result, Tag};

pub(super) enum KeyError {
    Missing,
    Mismatched,
    Unsupported,
}

/// `public_key` is the certificate's `SubjectPublicKeyInfo`.
pub(super) fn parse(
    pem: &str,
    public_key: &[u8],
    provider: &dyn KeyProvider,
) -> Result<Arc<dyn SigningKey>, KeyError> {
    let stored = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| KeyError::Missing)?;
    let completed = with_public_half(&stored, public_key).ok();
    let key = [stored].into_iter().chain(completed).find_map(|it| provider.load_private_key(it).ok());
    match key.ok_or(KeyError::Unsupported)? {
        key if key.public_key().is_some_and(|own| *own == *public_key) => Ok(key),
        _ => Err(KeyError::Mismatched),
    }
}

/// The provider takes a key on a curve only together with its public half, which RFC 5915 makes optional and Java leaves
/// out. This takes that from the certificate. The provider checks that the two belong together.
fn with_public_half(key: &PrivateKeyDer, public_key: &[u8]) -> ASN1Result<PrivateKeyDer<'static>> {
    let secret = match key {
        PrivateKeyDer::Pkcs8(_) => bytes_in_field(&bytes_in_field(key.secret_der(), 2)?, 1)?,
        _ => bytes_in_field(key.secret_der(), 1)?,
    };
    let (_algorithm, point) = yasna::parse_der(public_key, |it| {
        it.read_sequence(|fields| Ok((fields.next().read_der()?, fields.next().read_der()?)))
    })?;
    let whole = yasna::construct_der(|it| {
        it.write_sequence(|fields| {
            fields.next().write_u8(1);
            fields.next().write_bytes(&secret);
            fields.next().write_tagged(Tag::context(1), |it| it.write_der(&point));
        })
    });
    Ok(PrivateKeyDer::Sec1(whole.into()))
}

/// The octet string at this place in a sequence.
fn bytes_in_field(sequence: &[u8], place: usize) -> ASN1Result<Vec<u8>> {
    yasna::parse_der(sequence, |it| {
        it.read_sequence(|fields| {
            (0..place).try_for_each(|_| fields.next().read_der().map(drop))?;
            let bytes = fields.next().read_bytes()?;
            super::skip_rest(fields).map(|()| bytes)
        })
    })
}
