//! Decides which certificates in a file of authorities may vouch for another.
//!
//! rustls takes each for a trust anchor, which has neither dates nor constraints. But an authority vouches only
//! within its own limits, and a certificate that is no authority vouches only for itself.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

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
use webpki::{EndEntityCert, VerifiedPath};

use crate::certificate::{Fields, Powers};

/// The certificates of one file of authorities. It verifies both clients and servers.
#[derive(Debug)]
pub struct Authorities {
    anchors: Arc<RootCertStore>,
    /// In the order of the anchors.
    listed: Vec<Listed>,
    subjects: Vec<DistinguishedName>,
    provider: Arc<CryptoProvider>,
}

#[derive(Debug)]
struct Listed {
    certificate: CertificateDer<'static>,
    fields: Fields,
}

/// What a certificate is shown for, and whether an authority may sign for that.
#[derive(Clone, Copy)]
struct Purpose(webpki::KeyUsage, fn(&Powers) -> bool);

const CLIENT: Purpose = Purpose(webpki::KeyUsage::client_auth(), |it| it.signs_clients);
const SERVER: Purpose = Purpose(webpki::KeyUsage::server_auth(), |it| it.signs_servers);

impl Listed {
    fn may_vouch_for(&self, path: &VerifiedPath<'_>, purpose: Purpose, now: UnixTime) -> bool {
        let Fields { not_before, not_after, powers, .. } = &self.fields;
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
        // As in RFC 5280, an authority's certificate for its own next key does not count.
        let intermediates =
            path.intermediate_certificates().filter(|it| it.subject() != it.issuer()).count();
        let allows = |it: &Powers| {
            purpose.1(it) && it.intermediates_max.is_none_or(|max| intermediates <= max as usize)
        };
        self.certificate == path.end_entity().der()
            || (powers.as_ref().is_some_and(allows)
                && (not_before..=not_after).contains(&&now)
                && path
                    .intermediate_certificates()
                    .all(|it| Fields::of(&it.der()).is_some_and(|it| it.powers.is_some())))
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
            let fields = Fields::of(&certificate).ok_or(CertificateError::BadEncoding)?;
            listed.push(Listed { certificate, fields });
        }
        Ok(Self { subjects: anchors.subjects(), anchors: anchors.into(), listed, provider })
    }

    /// Checks that one of them has signed this certificate for use by a server, whatever its name.
    pub fn verify_for_server(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let (parsed, algorithms) = (ParsedCertificate::try_from(shown)?, self.algorithms().all);
        verify_server_cert_signed_by_trust_anchor(
            &parsed,
            &self.anchors,
            intermediates,
            now,
            algorithms,
        )?;
        self.check_limits(shown, intermediates, SERVER, now)
    }

    /// Looks for a path that the limits of its anchor allow. rustls has better errors for all else, so ask it first.
    fn check_limits(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        purpose: Purpose,
        now: UnixTime,
    ) -> Result<(), Error> {
        // Its holder would otherwise be let in without its name.
        Fields::of(shown).ok_or(CertificateError::BadEncoding)?;
        let is_allowed = |path: &VerifiedPath<'_>| {
            let mut all = self.anchors.roots.iter().zip(&self.listed);
            all.any(|(anchor, it)| anchor == path.anchor() && it.may_vouch_for(path, purpose, now))
                .then_some(())
                .ok_or(webpki::Error::UnknownIssuer)
        };
        let (algorithms, anchors) = (self.algorithms().all, &self.anchors.roots);
        let found = EndEntityCert::try_from(shown).and_then(|it| {
            it.verify_for_usage(
                algorithms,
                anchors,
                intermediates,
                now,
                purpose.0,
                None,
                Some(&is_allowed),
            )
            .map(drop)
        });
        let why = "the certificate's authority has expired, or lacks CA:TRUE, or its start date, \
                   key usage or path length forbids it to sign this";
        found.map_err(|_| Error::General(why.to_owned()))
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
        let verified = WebPkiClientVerifier::builder_with_provider(
            self.anchors.clone(),
            self.provider.clone(),
        )
        .build()
        .map_err(|_| CertificateError::UnknownIssuer)?
        .verify_client_cert(shown, intermediates, now)?;
        self.check_limits(shown, intermediates, CLIENT, now).map(|()| verified)
    }

    handshake_signatures!();
}
