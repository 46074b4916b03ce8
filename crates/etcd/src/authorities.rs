//! Decides which certificates in a file of authorities may vouch for another.
//!
//! rustls takes each for a trust anchor, which has neither dates nor constraints. But an authority vouches only
//! within its own limits, and a certificate that is no authority vouches only for itself.

use std::ops::RangeInclusive;
use std::sync::Arc;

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
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::der::Decode;
use x509_cert::der::oid::ObjectIdentifier;
use x509_cert::der::oid::db::rfc5280::{
    ANY_EXTENDED_KEY_USAGE, ID_KP_CLIENT_AUTH, ID_KP_SERVER_AUTH,
};
use x509_cert::ext::pkix::{BasicConstraints, ExtendedKeyUsage, KeyUsage};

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
    /// In seconds since 1970.
    validity: RangeInclusive<u64>,
    may_sign: bool,
    /// How many authorities may stand between it and a certificate.
    intermediates_max: Option<u8>,
    /// What it may sign for, unless that is anything.
    purposes: Option<Vec<ObjectIdentifier>>,
}

/// What a certificate is shown for.
#[derive(Clone, Copy)]
struct Purpose(webpki::KeyUsage, ObjectIdentifier);

const CLIENT: Purpose = Purpose(webpki::KeyUsage::client_auth(), ID_KP_CLIENT_AUTH);
const SERVER: Purpose = Purpose(webpki::KeyUsage::server_auth(), ID_KP_SERVER_AUTH);

impl Listed {
    fn new(certificate: CertificateDer<'static>) -> Result<Self, x509_cert::der::Error> {
        // Some authorities have longer serial numbers than RFC 5280 allows.
        let parsed = CertificateInner::<Raw>::from_der(&certificate)?.tbs_certificate;
        let constraints = parsed.get::<BasicConstraints>()?.map(|(_, it)| it);
        // Version 1 has no way to say it.
        let is_authority = parsed.version == x509_cert::Version::V1
            || constraints.as_ref().is_some_and(|it| it.ca);
        let [from, until] = [parsed.validity.not_before, parsed.validity.not_after]
            .map(|it| it.to_unix_duration().as_secs());
        Ok(Self {
            validity: from..=until,
            may_sign: is_authority
                && parsed.get::<KeyUsage>()?.is_none_or(|(_, it)| it.key_cert_sign()),
            intermediates_max: constraints.and_then(|it| it.path_len_constraint),
            purposes: parsed.get::<ExtendedKeyUsage>()?.map(|(_, it)| it.0),
            certificate,
        })
    }

    fn may_vouch_for(&self, path: &VerifiedPath<'_>, purpose: Purpose, now: UnixTime) -> bool {
        // As in RFC 5280, an authority's certificate for its own next key does not count.
        let intermediates =
            path.intermediate_certificates().filter(|it| it.subject() != it.issuer()).count();
        let covers = |it: &ObjectIdentifier| [purpose.1, ANY_EXTENDED_KEY_USAGE].contains(it);
        self.certificate == path.end_entity().der()
            || (self.may_sign
                && path
                    .intermediate_certificates()
                    .all(|it| Self::new(it.der().into_owned()).is_ok_and(|it| it.may_sign))
                && self.validity.contains(&now.as_secs())
                && self.intermediates_max.is_none_or(|max| intermediates <= max.into())
                && self.purposes.as_ref().is_none_or(|all| all.iter().any(covers)))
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
