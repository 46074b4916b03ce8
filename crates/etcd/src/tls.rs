//! A client's TLS settings.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{self, ClientConfig};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::authorities::Authorities;
use crate::tls_errors::{explain, explain_io, explain_own};

/// Whom a client trusts, and the certificate that it shows if asked.
#[derive(Clone, Debug)]
pub struct Tls(Arc<ClientConfig>);

/// TLS settings that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing, or is not PEM of the expected kind.
    #[error("cannot read {0} as PEM: {1}")]
    Pem(PathBuf, pem::Error),
    /// A certificate or key is malformed, or they do not belong together.
    #[error("cannot use {0} for TLS: {1}")]
    Rejected(PathBuf, String),
}

impl Tls {
    /// Trusts the authorities in the file `ca`. `identity` names a certificate and its key.
    pub fn from_pem_files(ca: &Path, identity: Option<(&Path, &Path)>) -> Result<Self, TlsError> {
        #[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let authorities = Authorities::new(certificates(ca)?, Arc::clone(&provider))
            .map_err(|why| TlsError::Rejected(ca.into(), explain(&why)))?;
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring has cipher suites for every version")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(authorities));
        let mut config = match identity {
            None => builder.with_no_client_auth(),
            Some((certificate, key)) => {
                let secret = PrivateKeyDer::from_pem_file(key)
                    .map_err(|error| TlsError::Pem(key.into(), error))?;
                builder.with_client_auth_cert(certificates(certificate)?, secret).map_err(
                    |why| {
                        let (path, reason) = explain_own(&why, certificate, key);
                        TlsError::Rejected(path.into(), reason)
                    },
                )?
            }
        };
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self(Arc::new(config)))
    }

    /// Shakes hands with the server dialled as `host`, whose certificate must name it.
    pub async fn connect(
        &self,
        host: &str,
        socket: TcpStream,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
            .map_err(std::io::Error::other)?;
        TlsConnector::from(Arc::clone(&self.0)).connect(name, socket).await.map_err(explain_io)
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .and_then(|all| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) })
        .map_err(|error| TlsError::Pem(path.into(), error))
}
