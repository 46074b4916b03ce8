//! Decides which certificates in a file of authorities may vouch for another.
//!
//! rustls takes each for a trust anchor, which has neither dates nor constraints. But an authority that has
//! expired vouches for nobody, and a certificate that is no authority vouches only for itself.

use std::sync::Arc;
use std::time::Duration;

use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::BasicConstraints;

/// The certificates of one file of authorities. It verifies both clients and servers.
#[derive(Debug)]
pub struct Authorities {
    anchors: RootCertStore,
    /// In the order of the anchors.
    listed: Vec<Listed>,
    subjects: Vec<DistinguishedName>,
    provider: Arc<CryptoProvider>,
}

#[derive(Debug)]
struct Listed {
    certificate: CertificateDer<'static>,
    /// Since 1970.
    expiry: Duration,
    may_sign: bool,
}

impl Listed {
    fn new(certificate: CertificateDer<'static>) -> Result<Self, x509_cert::der::Error> {
        // Some authorities have longer serial numbers than RFC 5280 allows.
        let parsed = CertificateInner::<Raw>::from_der(&certificate)?.tbs_certificate;
        // Version 1 has no way to say it.
        let may_sign = parsed.version == x509_cert::Version::V1
            || parsed.get::<BasicConstraints>()?.is_some_and(|(_, it)| it.ca);
        Ok(Self { certificate, expiry: parsed.validity.not_after.to_unix_duration(), may_sign })
    }

    fn may_vouch_for(&self, shown: &CertificateDer<'_>, now: UnixTime) -> bool {
        self.certificate == *shown || (self.may_sign && now.as_secs() <= self.expiry.as_secs())
    }
}

impl Authorities {
    /// Fails if one of the certificates is malformed.
    pub fn new(
        certificates: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Self, Error> {
        let (mut anchors, mut listed) = (RootCertStore::empty(), Vec::new());
        for certificate in certificates {
            anchors.add(certificate.clone())?;
            listed.push(Listed::new(certificate).map_err(|_| CertificateError::BadEncoding)?);
        }
        Ok(Self { subjects: anchors.subjects(), anchors, listed, provider })
    }

    /// Checks that one of them has signed this certificate for use by a server, whatever its name.
    pub fn verify_for_server(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let (parsed, algorithms) = (ParsedCertificate::try_from(shown)?, self.algorithms().all);
        self.verify(shown, now, |anchors| {
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &anchors,
                intermediates,
                now,
                algorithms,
            )
        })
    }

    fn verify<T>(
        &self,
        shown: &CertificateDer<'_>,
        now: UnixTime,
        under: impl Fn(RootCertStore) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let all = self.anchors.roots.iter().zip(&self.listed);
        let fit = all.filter(|(_, it)| it.may_vouch_for(shown, now)).map(|(it, _)| it.clone());
        under(fit.collect()).map_err(|_| {
            let why = "the certificate's authority has expired, or lacks CA:TRUE";
            under(self.anchors.clone()).err().unwrap_or_else(|| Error::General(why.to_owned()))
        })
    }

    fn algorithms(&self) -> &WebPkiSupportedAlgorithms {
        &self.provider.signature_verification_algorithms
    }
}

/// The methods that rustls requires of both kinds of verifier.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            crypto::verify_tls12_signature(message, shown, signature, self.algorithms())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            crypto::verify_tls13_signature(message, shown, signature, self.algorithms())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms().supported_schemes()
        }
    };
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_for_server(shown, intermediates, now)?;
        verify_server_name(&ParsedCertificate::try_from(shown)?, name)?;
        Ok(ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Authorities {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.subjects
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(shown, now, |anchors| {
            WebPkiClientVerifier::builder_with_provider(anchors.into(), self.provider.clone())
                .build()
                .map_err(|_| CertificateError::UnknownIssuer)?
                .verify_client_cert(shown, intermediates, now)
        })
    }

    handshake_signatures!();
}
