//! TLS for clients, and mutual TLS between members.
//!
//! A client's certificate cannot act as a member's. Members have an authority of their own, and
//! because operators do reuse one authority for both, a member's certificate must also be fit for
//! a *server*: it must name a host and must not be marked for client use only.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsStream};
use tokio_util::either::Either;

use crate::config::{Config, TlsFiles};

/// A handshake holds a socket and some memory for a stranger, so it may not take for ever.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection in plain text or under TLS. TLS buffers, so flush after writing.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// A certificate or key that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} for TLS: {reason}")]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

fn blame<E: ToString>(path: &Path) -> impl FnOnce(E) -> TlsError {
    move |reason| TlsError { path: path.to_owned(), reason: reason.to_string() }
}

/// The server's side of client connections. The default is plain text.
#[derive(Clone, Default)]
pub struct ClientTls(Option<TlsAcceptor>);

impl ClientTls {
    /// Reads the files that `config` names, if any.
    pub fn load(config: &Config) -> Result<Self, TlsError> {
        let Some(files) = &config.client_tls else { return Ok(Self(None)) };
        let mut server = server_config(files)?;
        server.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self(Some(Arc::new(server).into())))
    }

    /// Whether connections are encrypted.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Shakes hands with a client. The error gives the reason for a refusal.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(acceptor) = &self.0 else { return Ok(Either::Left(socket)) };
        Ok(Either::Right(Box::new(handshake(acceptor.accept(socket)).await?.into())))
    }
}

/// Both sides of connections between members. The default is plain text.
#[derive(Clone, Default)]
pub struct PeerTls(Option<Mutual>);

#[derive(Clone)]
struct Mutual {
    acceptor: TlsAcceptor,
    dialer: tidemark_etcd::Tls,
    roots: Arc<RootCertStore>,
}

impl PeerTls {
    /// Reads the files that `config` names, if any.
    pub fn load(config: &Config) -> Result<Self, TlsError> {
        config.peer_tls.as_ref().map_or(Ok(Self(None)), Self::from_files)
    }

    fn from_files(files: &TlsFiles) -> Result<Self, TlsError> {
        let ca = files.ca.as_ref().expect("checked when the configuration was made");
        Ok(Self(Some(Mutual {
            acceptor: Arc::new(server_config(files)?).into(),
            dialer: tidemark_etcd::Tls::from_pem_files(ca, Some((&files.cert, &files.key)))
                .map_err(blame(&files.cert))?,
            roots: roots(ca)?,
        })))
    }

    /// Whether connections are encrypted.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Shakes hands with the member dialled as `host`, whose certificate must name that host.
    pub async fn connect(&self, host: &str, socket: TcpStream) -> io::Result<Stream> {
        let Some(mutual) = &self.0 else { return Ok(Either::Left(socket)) };
        Ok(Either::Right(Box::new(handshake(mutual.dialer.connect(host, socket)).await?.into())))
    }

    /// Shakes hands with a member that dialled us. The error gives the reason for a refusal.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(mutual) = &self.0 else { return Ok(Either::Left(socket)) };
        let stream = handshake(mutual.acceptor.accept(socket)).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        fit_for_a_server(chain, &mutual.roots).map_err(|why| {
            let message = format!("its certificate is a client's, not a member's: {why}");
            io::Error::new(io::ErrorKind::PermissionDenied, message)
        })?;
        Ok(Either::Right(Box::new(stream.into())))
    }
}

fn fit_for_a_server(chain: &[CertificateDer<'_>], roots: &RootCertStore) -> Result<(), String> {
    let (own, intermediates) = chain.split_first().ok_or("there is none")?;
    let parsed = ParsedCertificate::try_from(own).map_err(|why| why.to_string())?;
    let algorithms = provider().signature_verification_algorithms;
    let now = UnixTime::now();
    verify_server_cert_signed_by_trust_anchor(&parsed, roots, intermediates, now, algorithms.all)
        .map_err(|why| why.to_string())?;
    // rustls has no call that lists a certificate's names, but lists them when none matches.
    let nobody = ServerName::try_from("nobody.invalid").expect("a valid name");
    match rustls::client::verify_server_name(&parsed, &nobody) {
        Err(rustls::Error::InvalidCertificate(
            rustls::CertificateError::NotValidForNameContext { presented, .. },
        )) if presented
            .iter()
            .any(|name| name.starts_with("DnsName") || name.starts_with("Ip")) =>
        {
            Ok(())
        }
        _ => Err("it names no host".to_owned()),
    }
}

/// Warns if `flag` made us listen in plain text where other machines can connect.
pub fn warn_if_exposed(flag: &str, bound: SocketAddr, tls_is_on: bool) {
    if !tls_is_on && !bound.ip().is_loopback() {
        tracing::warn!(
            "INSECURE: {flag} {bound} is plain text and reachable from other machines. Anyone who \
             can connect can read and change the ledger. Turn on TLS: see docs/operating.md"
        );
    }
}

async fn handshake<T>(shake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, shake)
        .await
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "the TLS handshake timed out"))?
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn server_config(files: &TlsFiles) -> Result<ServerConfig, TlsError> {
    let verifier = match &files.ca {
        Some(ca) => WebPkiClientVerifier::builder_with_provider(roots(ca)?, provider())
            .build()
            .map_err(blame(ca))?,
        None => WebPkiClientVerifier::no_client_auth(),
    };
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .map_err(blame(&files.cert))?
        .with_client_cert_verifier(verifier)
        .with_single_cert(certificates(&files.cert)?, private_key(&files.key)?)
        .map_err(blame(&files.key))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let chain: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(blame(path))?;
    if chain.is_empty() {
        return Err(blame(path)("it holds no PEM certificate"));
    }
    Ok(chain)
}

fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    PrivateKeyDer::from_pem_file(path).map_err(blame(path))
}

fn roots(path: &Path) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(path)? {
        roots.add(certificate).map_err(blame(path))?;
    }
    Ok(Arc::new(roots))
}
