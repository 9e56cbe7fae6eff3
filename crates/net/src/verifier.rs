//! TLS's check of a peer's certificate. It accepts just what the standard check does, unless the endpoint
//! [dials only hosts of a retired authority](Trust::dials_only_retired), or the caller is a station or a host whose
//! issuer a trusted one has [endorsed](Endorsement).
//!
//! A station's certificate is only for calling, so on a site link the station that is called is checked as a caller is.
//!
//! It adds a reason to one kind of failure: a certificate of a retired authority gets the alert for a revoked one. So
//! its holder can tell that it will never be accepted from meeting a host that has yet to hear of a new key.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::certificate::Certificate;
use crate::config::Config;
use crate::endorsement::Endorsement;
use crate::identity::Identity;
use crate::tls::{self, Extras};
use crate::trust::{Invalid, Trust};

#[derive(Debug)]
pub(crate) struct Verifier<V: ?Sized> {
    standard: Arc<V>,
    trust: Arc<Trust>,
    is_site_link: bool,
}

impl<V: ?Sized> Verifier<V> {
    pub fn new(standard: Arc<V>, own: &Config) -> Arc<Self> {
        Arc::new(Self { standard, trust: own.trust.clone(), is_site_link: own.is_site_link })
    }

    fn check_issuer(&self, certificate: &CertificateDer<'_>) -> Option<Result<(), Invalid>> {
        Certificate::parse(certificate).map(|it| self.trust.check_issuer(&it))
    }

    fn is_endorsed(&self, certificate: &CertificateDer<'_>, chain: &[CertificateDer<'_>]) -> bool {
        let caller = Certificate::parse(certificate)
            .filter(|it| matches!(it.identity, Identity::Station(_) | Identity::Host(_)));
        caller.zip(Extras::among(chain)).is_some_and(|(caller, extras)| {
            let mut successors = Endorsement::successors(&self.trust.authorities, &extras.endorsements);
            successors.retain(|it| !self.trust.retired.contains(&it.fingerprint()));
            tls::verify(&successors, &caller).is_ok()
        })
    }

    fn explain(&self, error: Error, certificate: &CertificateDer<'_>) -> Error {
        match self.check_issuer(certificate) {
            Some(Err(Invalid::Retired)) => CertificateError::Revoked.into(),
            // Every authority has the same name, so the standard check reports only a bad signature.
            Some(Err(_)) => CertificateError::UnknownIssuer.into(),
            _ => error,
        }
    }
}

/// The methods that the two traits have in common.
macro_rules! standard_signatures {
    () => {
        standard_signatures!(verify_tls12_signature);
        standard_signatures!(verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.standard.supported_verify_schemes()
        }
    };
    ($method:ident) => {
        fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.standard.$method(message, certificate, signature)
        }
    };
}

impl ServerCertVerifier for Verifier<WebPkiServerVerifier> {
    standard_signatures!();

    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.is_site_link {
            let callee =
                Certificate::parse(own).filter(|it| tls::verify(&self.trust.authorities, it).is_ok());
            return callee
                .map(|_| ServerCertVerified::assertion())
                .ok_or(CertificateError::UnknownIssuer.into());
        }
        if self.trust.dials_only_retired {
            return match self.check_issuer(own) {
                Some(Err(Invalid::Retired)) => Ok(ServerCertVerified::assertion()),
                _ => Err(CertificateError::UnknownIssuer.into()),
            };
        }
        self.standard.verify_server_cert(own, &[], name, ocsp, now).map_err(|error| self.explain(error, own))
    }
}

impl ClientCertVerifier for Verifier<dyn ClientCertVerifier> {
    standard_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.standard.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if chain.len() > 1 {
            let caller = tls::presented(own, chain).ok_or(CertificateError::BadEncoding)?;
            return match self.trust.check_issuer(&caller) {
                Ok(()) => Ok(ClientCertVerified::assertion()),
                Err(Invalid::Retired) => Err(CertificateError::Revoked.into()),
                Err(_) => Err(CertificateError::UnknownIssuer.into()),
            };
        }
        match self.standard.verify_client_cert(own, &[], now) {
            Err(_) if self.is_endorsed(own, chain) => Ok(ClientCertVerified::assertion()),
            verdict => verdict.map_err(|error| self.explain(error, own)),
        }
    }
}
