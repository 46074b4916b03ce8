//! Puts the errors of rustls into words that name the fault and its remedy.

use std::io;
use std::path::Path;

use tokio_rustls::rustls::{AlertDescription, CertificateError, Error, PeerIncompatible};

const KEYS: &str =
    "Keys must be RSA of 2048 to 4096 bits, ECDSA on P-256 or P-384 (not P-521), or Ed25519";

/// Says what is wrong, and what to do about it.
pub fn explain(error: &Error) -> String {
    use AlertDescription as Alert;
    match error {
        Error::InvalidCertificate(why) => explain_certificate(why),
        Error::General(why) => why.clone(),
        Error::NoCertificatesPresented => {
            format!("{error}: it has none, or its key is of a kind that is not supported. {KEYS}")
        }
        Error::AlertReceived(Alert::HandshakeFailure)
        | Error::PeerIncompatible(PeerIncompatible::NoSignatureSchemesInCommon) => {
            format!("the two ends have no kind of key or no cipher in common for TLS. {KEYS}")
        }
        Error::AlertReceived(
            alert @ (Alert::BadCertificate
            | Alert::UnsupportedCertificate
            | Alert::CertificateExpired
            | Alert::CertificateUnknown
            | Alert::DecryptError
            | Alert::UnknownCA),
        ) => format!("the other end refuses our certificate ({alert:?})"),
        _ => error.to_string(),
    }
}

/// Does the same for the error of a handshake or a read. Any other error is returned as it is.
pub fn explain_io(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(inner) => io::Error::new(error.kind(), explain(inner)),
        None => error,
    }
}

/// Says which file is at fault if rustls refuses our own certificate and key, and why.
pub fn explain_own<'a>(error: &Error, certificate: &'a Path, key: &'a Path) -> (&'a Path, String) {
    match error {
        Error::InvalidCertificate(why) => (certificate, explain_certificate(why)),
        Error::InconsistentKeys(_) => {
            (key, format!("it is not the key of {}", certificate.display()))
        }
        _ => (key, format!("the key is damaged, or of a kind that is not supported. {KEYS}")),
    }
}

fn explain_certificate(why: &CertificateError) -> String {
    let detail = match why {
        CertificateError::Other(other) => other.0.downcast_ref::<webpki::Error>(),
        _ => None,
    };
    match (why, detail) {
        (_, Some(webpki::Error::UnsupportedCertVersion)) => {
            "the certificate is of X.509 version 1 or 2, and version 3 is needed. Sign it again with \
             an extension, such as extendedKeyUsage in `openssl x509 -req -extfile FILE`"
                .to_owned()
        }
        (_, Some(webpki::Error::CaUsedAsEndEntity)) => {
            "the certificate is an authority's (CA:TRUE), so no client or node may show it as its \
             own. Sign another certificate with it, or make it again with basicConstraints=CA:FALSE"
                .to_owned()
        }
        (
            CertificateError::UnsupportedSignatureAlgorithmContext { .. }
            | CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. },
            _,
        ) => format!(
            "the certificate is signed with an algorithm or a key that is not supported, such as \
             SHA-1, or ECDSA with SHA-512. Sign it with SHA-256 or SHA-384. {KEYS}"
        ),
        (CertificateError::UnknownIssuer, _) => {
            format!("the certificate is not signed by a trusted authority ({why})")
        }
        _ => format!("invalid certificate: {why}"),
    }
}
