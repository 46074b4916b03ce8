//! Decides which certificates of a store are trusted.
//!
//! Beside those that an authority has signed, that is one which is itself in the trusted files. A plain `openssl req -x509`
//! makes such a one for a store of one's own. It calls itself an authority, and often has its name only as its subject.

use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use rustls_native_certs::{load_certs_from_paths, load_native_certs};

use super::variables::Variables;

/// An empty `SSL_CERT_FILE` hides the system's certificates from the library that finds them.
const SYSTEM_DIRECTORY: &str = "/etc/ssl/certs";

/// It needs no certificate until a store has TLS. Unless it `checks`, it trusts any.
pub(super) fn tls_config(variables: &Variables, checks: bool) -> ClientConfig {
    let mut trusted = load_native_certs().certs;
    let mut unread = None;
    if trusted.is_empty()
        && variables.get("SSL_CERT_FILE").or(variables.get("SSL_CERT_DIR")).is_none()
    {
        trusted = load_certs_from_paths(None, Some(Path::new(SYSTEM_DIRECTORY))).certs;
    }
    for name in ["SSL_CERT_FILE", "AWS_CA_BUNDLE"] {
        let Some(path) = variables.get(name) else { continue };
        let found = load_certs_from_paths(Some(Path::new(path)), None).certs;
        if found.is_empty() {
            unread = Some(format!(
                "{name} names {path:?}, which cannot be read, or has no certificate in PEM form"
            ));
        }
        trusted.extend(found);
    }
    #[allow(deprecated, reason = "it is the provider that the server has")]
    let (provider, mut roots) =
        (Arc::new(rustls::crypto::ring::default_provider()), RootCertStore::empty());
    roots.add_parsable_certificates(trusted.iter().filter(|it| may_sign(it)).cloned());
    let trust = Trust { provider: provider.clone(), roots, trusted, unread, checks };
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect("the provider has those versions").dangerous();
    builder.with_custom_certificate_verifier(Arc::new(trust)).with_no_client_auth()
}

#[derive(Debug)]
struct Trust {
    provider: Arc<CryptoProvider>,
    roots: RootCertStore,
    trusted: Vec<CertificateDer<'static>>,
    /// The words for a file of certificates that has given none.
    unread: Option<String>,
    checks: bool,
}

/// The verifier looks at neither the dates nor the constraints of a root. One of the oldest kind has no constraints.
fn may_sign(certificate: &CertificateDer<'_>) -> bool {
    x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
        let constraints = parsed.basic_constraints();
        parsed.validity().is_valid() && constraints.is_ok_and(|it| it.is_none_or(|it| it.value.ca))
    })
}

/// Checks the dates, the usage and the name of a certificate that is trusted by itself.
fn check_own(
    certificate: &CertificateDer<'_>,
    name: &ServerName<'_>,
    now: UnixTime,
) -> Result<(), Error> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
        .map_err(|_| CertificateError::BadEncoding)?;
    let (validity, now) = (parsed.validity(), now.as_secs().cast_signed());
    if now < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet.into());
    } else if now > validity.not_after.timestamp() {
        return Err(CertificateError::Expired.into());
    }
    let usage = parsed.extended_key_usage().map_err(|_| CertificateError::BadEncoding)?;
    if usage.is_some_and(|it| !it.value.server_auth && !it.value.any) {
        return Err(CertificateError::InvalidPurpose.into());
    }
    let mut subjects = parsed.subject().iter_common_name().filter_map(|it| it.as_str().ok());
    let has_names = !matches!(parsed.subject_alternative_name(), Ok(None));
    if !has_names && subjects.any(|it| it.eq_ignore_ascii_case(&name.to_str())) {
        return Ok(());
    }
    verify_server_name(&ParsedCertificate::try_from(certificate)?, name)
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.checks && self.trusted.contains(certificate) {
            check_own(certificate, name, now)?;
        } else if self.checks {
            let parsed = ParsedCertificate::try_from(certificate)?;
            let algorithms = self.provider.signature_verification_algorithms.all;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.roots,
                intermediates,
                now,
                algorithms,
            )
            .map_err(|why| self.unread.clone().map_or(why, Error::General))?;
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
