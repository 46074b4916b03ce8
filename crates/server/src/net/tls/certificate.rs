//! What a certificate says: whom it was issued to, and until when.

use std::time::SystemTime;

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use sha2::{Digest, Sha256};
use tidemark_etcd::certificate::Fields;

use super::Stream;

/// The certificate that a peer showed in a handshake that succeeded.
#[derive(Clone, Debug)]
pub(crate) struct PeerCertificate {
    /// The peer's own certificate, and then any intermediate ones.
    chain: Vec<CertificateDer<'static>>,
    common_name: Vec<u8>,
    shown_at: SystemTime,
}

impl PeerCertificate {
    /// Returns `None` for an empty chain.
    pub fn new(chain: Vec<CertificateDer<'static>>) -> Option<Self> {
        let common_name = Fields::of(chain.first()?).map(|it| it.common_name).unwrap_or_default();
        Some(Self { chain, common_name, shown_at: SystemTime::now() })
    }

    /// Returns `None` for a connection in plain text. One under TLS must be mutual.
    pub fn of(stream: &Stream) -> Option<Self> {
        let Stream::Right(tls) = stream else { return None };
        let chain = tls.get_ref().1.peer_certificates().and_then(|it| Self::new(it.to_vec()));
        Some(chain.expect("the handshake required a certificate"))
    }

    /// Whether a subject alternative name matches this DNS name or IP address.
    pub fn is_valid_for(&self, host: &str) -> bool {
        is_valid_for(&self.chain[0], host)
    }

    /// Whether a member's name is among its subject alternative names, or is its common name.
    pub fn carries_name(&self, name: &str) -> bool {
        self.is_valid_for(name) || self.common_name() == name.as_bytes()
    }

    /// Its common name, which may be empty. Of several it is the last, as in etcd.
    pub fn common_name(&self) -> &[u8] {
        &self.common_name
    }

    /// The SHA-256 of its public key, which a renewal may keep. It is that of the whole certificate if that cannot be parsed.
    pub fn key_hash(&self) -> [u8; 32] {
        let key =
            ParsedCertificate::try_from(&self.chain[0]).map(|it| it.subject_public_key_info());
        Sha256::digest(key.as_deref().unwrap_or(&self.chain[0])).into()
    }

    pub(super) fn chain(&self) -> &[CertificateDer<'static>] {
        &self.chain
    }

    pub(super) fn shown_at(&self) -> SystemTime {
        self.shown_at
    }
}

pub(super) fn is_valid_for(certificate: &CertificateDer<'_>, host: &str) -> bool {
    match (ParsedCertificate::try_from(certificate), ServerName::try_from(host)) {
        (Ok(parsed), Ok(host)) => rustls::client::verify_server_name(&parsed, &host).is_ok(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, KeyPair};

    use super::*;

    #[test]
    fn only_the_last_common_name_counts() {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "tidemark-operator");
        params.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 3]), "sales");
        let signed = params.self_signed(&KeyPair::generate().unwrap()).unwrap();
        let certificate = PeerCertificate::new(vec![signed.into()]).unwrap();
        assert!(certificate.carries_name("sales"));
        assert!(!certificate.carries_name("tidemark-operator"));
    }
}
