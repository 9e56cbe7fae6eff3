//! The certificates that a server shows, and the mistakes in them for which every caller would refuse it.
//!
//! It is for callers to judge the rest. So only the fields that all versions of X.509 have are read, and no extension.

use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use yasna::tags::TAG_UTCTIME;
use yasna::{ASN1Result, BERReader, Tag};

/// The server's own comes first.
#[derive(Default)]
pub(super) struct Chain(Vec<Certificate>);

#[derive(PartialEq)]
struct Certificate {
    der: CertificateDer<'static>,
    issuer: Vec<u8>,
    subject: Vec<u8>,
    valid_from: SystemTime,
    valid_until: SystemTime,
    public_key: Vec<u8>,
}

impl Chain {
    pub fn parse(pem: &str) -> Result<Self, &'static str> {
        let parsed =
            CertificateDer::pem_slice_iter(pem.as_bytes()).map(|it| Certificate::parse(it.ok()?).ok());
        match parsed.collect::<Option<Vec<_>>>() {
            None => Err("a certificate in it is damaged"),
            Some(all) if all.is_empty() => Err("it has no certificate"),
            Some(all) => Ok(Self(all)),
        }
    }

    pub fn to_der(&self) -> Vec<CertificateDer<'static>> {
        self.0.iter().map(|it| it.der.clone()).collect()
    }

    /// The server's own, as a `SubjectPublicKeyInfo`.
    pub fn public_key(&self) -> &[u8] {
        &self.0[0].public_key
    }

    /// Fails if callers that accept `earlier` may refuse this one.
    pub fn check_in_place_of(&self, earlier: &Self) -> Result<(), String> {
        let (own, authorities) = (&self.0[0], &self.0[1..]);
        own.check_dates().map_err(|flaw| format!("by this machine's clock, it {flaw}"))?;
        for (authority, place) in authorities.iter().zip(2..) {
            // Some issuers still append an expired certificate, which callers with a newer root pass over.
            if let (Err(flaw), false) = (authority.check_dates(), earlier.0.contains(authority)) {
                return Err(format!(
                    "by this machine's clock, certificate {place} of its chain {flaw}. Use the issuer's present chain, \
                     or take that certificate out if callers do not need it"
                ));
            }
        }
        // Callers have roots of their own, so the issuer need not be shown if it is a root, or they did without it before.
        let was_shown = earlier.0.iter().any(|it| it.subject == own.issuer && it.subject != it.issuer);
        let is_new = earlier.0.first().is_none_or(|it| it.issuer != own.issuer);
        let is_needed = was_shown || (is_new && !authorities.is_empty());
        if is_needed && !self.0.iter().any(|it| it.subject == own.issuer) {
            return Err(
                "it lacks the certificate of its first one's issuer. Append the issuer's present chain"
                    .into(),
            );
        }
        Ok(())
    }
}

impl Certificate {
    /// RFC 5280, section 4.1.
    fn parse(der: CertificateDer<'static>) -> ASN1Result<Self> {
        yasna::parse_ber(&der, |whole| {
            whole.read_sequence(|parts| {
                let certificate = parts.next().read_sequence(|fields| {
                    let _version =
                        fields.read_optional(|it| it.read_tagged(Tag::context(0), |it| it.read_u8()))?;
                    let (_serial_number, _algorithm) = (fields.next().read_der()?, fields.next().read_der()?);
                    let issuer = fields.next().read_der()?;
                    let (valid_from, valid_until) = fields
                        .next()
                        .read_sequence(|it| Ok((read_time(it.next())?, read_time(it.next())?)))?;
                    let (subject, public_key) = (fields.next().read_der()?, fields.next().read_der()?);
                    super::skip_rest(fields)?;
                    Ok(Self { der: der.clone(), issuer, subject, valid_from, valid_until, public_key })
                })?;
                super::skip_rest(parts).map(|()| certificate)
            })
        })
    }

    fn check_dates(&self) -> Result<(), &'static str> {
        match SystemTime::now() {
            now if now > self.valid_until => Err("has expired"),
            now if now < self.valid_from => Err("is not valid yet"),
            _ => Ok(()),
        }
    }
}

fn read_time(reader: BERReader) -> ASN1Result<SystemTime> {
    Ok(if reader.lookahead_tag()? == TAG_UTCTIME {
        (*reader.read_utctime()?.datetime()).into()
    } else {
        (*reader.read_generalized_time()?.datetime()).into()
    })
}
