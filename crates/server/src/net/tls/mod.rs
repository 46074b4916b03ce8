//! TLS for clients, and mutual TLS between members.
//!
//! A client's certificate cannot act as a member's. Members have an authority of their own, and
//! because operators do reuse one authority for both, a member's certificate must also be fit for
//! a *server*: it must name a host and must not be marked for client use only.
//!
//! Which member a certificate may speak for is decided in `peer::roster`, from what `certificate`
//! reads out of it. `reload` replaces the credentials while the node runs, and `validity` says how long they last.

mod certificate;
mod reload;
mod validity;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tidemark_etcd::authorities::Authorities;
use tidemark_etcd::certificate::Name;
use tidemark_etcd::tls_errors::{explain, explain_io, explain_own};
use tidemark_kv::auth::Principal;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsStream};
use tokio_util::either::Either;

pub(crate) use self::certificate::PeerCertificate;
use self::reload::FileContents;
pub(crate) use self::reload::{CertificateMetrics, Reloader};
use self::validity::{Validity, describe_expiry, next_expiry};
use crate::config::{Config, TlsFiles};

/// A handshake holds a socket and some memory for a stranger, so it may not take for ever.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The name that an operator's client certificate carries.
pub(crate) const OPERATOR: &str = "tidemark-operator";

/// A connection in plain text or under TLS. TLS buffers, so flush after writing.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// A certificate or key that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} for TLS: {reason}")]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

/// Returns a function that turns any failure into an error about the file at `path`.
fn error_in<E: ToString>(path: &Path) -> impl FnOnce(E) -> TlsError {
    move |reason| TlsError { path: path.to_owned(), reason: reason.to_string() }
}

/// The hash by which root admits the standby that has the certificate in this PEM file.
pub fn key_hash_in(path: &Path) -> Result<[u8; 32], TlsError> {
    let certificate = PeerCertificate::new(certificates(path)?);
    certificate.map(|it| it.key_hash()).ok_or_else(|| error_in(path)("it has no certificate"))
}

/// A certificate, its key and the trusted authorities, as their files were at one moment.
struct Credentials {
    files: TlsFiles,
    contents: FileContents,
    chain: Vec<CertificateDer<'static>>,
    validity: Option<Validity>,
    authorities_expiry: Option<SystemTime>,
    acceptor: TlsAcceptor,
    /// Only the credentials for members have this.
    mutual: Option<PeerCredentials>,
}

/// What a member needs in order to dial other members and to check their certificates.
struct PeerCredentials {
    dialer: tidemark_etcd::Tls,
    roots: Arc<Authorities>,
    /// The host at which the other members dial this one.
    own_host: String,
}

/// The credentials that new connections use.
type SharedCredentials = watch::Sender<Arc<Credentials>>;

impl Credentials {
    /// `own_host` is given for the credentials that are used between members.
    fn load(files: &TlsFiles, own_host: Option<String>) -> Result<Self, TlsError> {
        // Read first, so that a file which changes while it is loaded is loaded again.
        let contents = FileContents::read(files);
        let chain = certificates(&files.cert)?;
        let authorities = files.ca.as_deref().map(certificates).transpose()?.unwrap_or_default();
        let mut server = server_config(files, chain.clone())?;
        if own_host.is_none() {
            server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        }
        Ok(Self {
            files: files.clone(),
            contents,
            validity: Validity::of_chain(&chain, SystemTime::now()),
            authorities_expiry: next_expiry(&authorities, SystemTime::now()),
            chain,
            acceptor: Arc::new(server).into(),
            mutual: own_host.map(|host| PeerCredentials::load(files, host)).transpose()?,
        })
    }

    /// A node starts even with a certificate that will be refused, since its clock may be wrong, or a
    /// renewal on its way.
    fn into_shared(self) -> SharedCredentials {
        self.log_defects();
        watch::Sender::new(Arc::new(self))
    }

    /// Loads the same files again, and refuses a certificate that the other side would refuse.
    ///
    /// A renewal goes to every member at about the same time. If they all adopted a bad one, the
    /// cluster would seem well until its connections broke, and could then never make new ones.
    fn reload(&self) -> Result<Self, TlsError> {
        let new = Self::load(&self.files, self.mutual.as_ref().map(|it| it.own_host.clone()))?;
        // A defect that the certificate in use has too may be harmless, and must not hold up a renewal.
        if let Some(defect) = new.defect().filter(|it| Some(it) != self.defect().as_ref()) {
            return Err(error_in(&self.files.cert)(defect));
        }
        if let Some(issuer) = new.lapsed_issuer()
            && self
                .validity
                .as_ref()
                .is_some_and(|it| it.issuers.contains(issuer) && SystemTime::now() <= it.until)
        {
            let why =
                format!("its certificate of {issuer} has expired, and the one in use has not");
            return Err(error_in(&self.files.cert)(why));
        }
        Ok(new)
    }

    /// Why the other side would refuse this certificate now, as far as this node can tell.
    fn defect(&self) -> Option<String> {
        let now = SystemTime::now();
        match self.validity {
            Some(Validity { until, .. }) if until < now => {
                Some(format!("it {}", describe_expiry(until)))
            }
            Some(Validity { from, .. }) if now < from => {
                Some(format!("it is not valid before {}", humantime::format_rfc3339_seconds(from)))
            }
            None => Some("its names and dates cannot be read".to_owned()),
            _ => self.mutual.as_ref()?.check_own(&self.chain).err(),
        }
    }

    fn lapsed_issuer(&self) -> Option<&Name> {
        self.validity.as_ref()?.lapsed_issuer.as_ref()
    }

    fn log_defects(&self) {
        let path = self.files.cert.display();
        if let Some(defect) = self.defect() {
            tracing::error!(
                "the certificate in {path} is likely to be refused: {defect}. Replace the file; no \
                 restart is needed"
            );
        } else if let Some(issuer) = self.lapsed_issuer() {
            tracing::warn!(
                "the certificate of {issuer} in {path} has expired. Only those who trust that \
                 authority itself can connect. If all do, remove it from the file"
            );
        }
    }

    fn mutual(&self) -> &PeerCredentials {
        self.mutual.as_ref().expect("these are the credentials for members")
    }
}

impl PeerCredentials {
    fn load(files: &TlsFiles, own_host: String) -> Result<Self, TlsError> {
        let ca = files.ca.as_ref().expect("checked when the configuration was made");
        let dialer = tidemark_etcd::Tls::from_pem_files(ca, Some((&files.cert, &files.key)));
        Ok(Self { dialer: dialer.map_err(error_in(&files.cert))?, roots: roots(ca)?, own_host })
    }

    /// Checks this node's own certificate as a peer with the same authorities would.
    fn check_own(&self, chain: &[CertificateDer<'_>]) -> Result<(), String> {
        // A standby that listens everywhere does not know how it is dialled.
        let is_unknown =
            self.own_host.parse::<std::net::IpAddr>().is_ok_and(|it| it.is_unspecified());
        if !is_unknown && !certificate::is_valid_for(&chain[0], &self.own_host) {
            return Err(format!("it is not valid for this member's host, {}", self.own_host));
        }
        let now = SystemTime::now();
        check_server_certificate(chain, &self.roots, now)?;
        self.roots
            .verify_client_cert(&chain[0], &chain[1..], unix_time(now))
            .map_err(|why| explain(&why))?;
        Ok(())
    }
}

/// The server's side of client connections. The default is plain text.
#[derive(Clone, Default)]
pub struct ClientTls(Option<SharedCredentials>);

impl ClientTls {
    /// Reads the files that `config` names, if any.
    pub fn load(config: &Config) -> Result<Self, TlsError> {
        let Some(files) = &config.client_tls else { return Ok(Self(None)) };
        Ok(Self(Some(Credentials::load(files, None)?.into_shared())))
    }

    /// Warns if other machines can connect to `bound` without a certificate.
    pub(crate) fn warn_if_exposed(&self, bound: SocketAddr) {
        warn_if_exposed("--listen-client", bound, self.0.is_some());
        if self.0.is_some()
            && !self.requires_certificates()
            && !bound.ip().to_canonical().is_loopback()
        {
            tracing::warn!(
                "INSECURE: --listen-client {bound} asks for no certificate and is reachable from other \
                 machines. Anyone who can connect can read and change the ledger. Add --client-ca-file"
            );
        }
    }

    fn requires_certificates(&self) -> bool {
        self.0.as_ref().is_some_and(|shared| shared.borrow().files.ca.is_some())
    }

    /// Who the client of an accepted connection is by its certificate. Without an authority, it has none.
    pub(crate) fn principal(&self, stream: &Stream) -> Principal {
        match self.requires_certificates().then(|| PeerCertificate::of(stream)).flatten() {
            None => Principal::anonymous(),
            Some(it) if it.carries_name(OPERATOR) => Principal::operator(),
            Some(it) => Principal::named(it.common_name().to_vec().into()),
        }
    }

    /// Shakes hands with a client. The error gives the reason for a refusal.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(shared) = &self.0 else { return Ok(Either::Left(socket)) };
        let accepting = shared.borrow().acceptor.accept(socket);
        Ok(Either::Right(Box::new(handshake(accepting).await?.into())))
    }
}

/// Both sides of connections between members. The default is plain text.
#[derive(Clone, Default)]
pub struct PeerTls(Option<SharedCredentials>);

impl PeerTls {
    /// Reads the files that `config` names, if any.
    pub fn load(config: &Config) -> Result<Self, TlsError> {
        let Some(files) = &config.peer_tls else { return Ok(Self(None)) };
        let own = config.initial_cluster.iter().find(|member| member.name == config.name);
        let own_host =
            own.expect("checked when the configuration was made").peer_address.host.clone();
        Ok(Self(Some(Credentials::load(files, Some(own_host))?.into_shared())))
    }

    /// Whether connections are encrypted.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Whether this node's own certificate [carries](PeerCertificate::carries_name) that name.
    pub(crate) fn carries_name(&self, name: &str) -> bool {
        self.own_certificate().is_some_and(|it| it.carries_name(name))
    }

    /// What this node shows to its peers, if they have TLS.
    pub(crate) fn own_certificate(&self) -> Option<PeerCertificate> {
        PeerCertificate::new(self.0.as_ref()?.borrow().chain.clone())
    }

    /// Shakes hands with the member dialled as `host`, whose certificate must name that host.
    pub async fn connect(&self, host: &str, socket: TcpStream) -> io::Result<Stream> {
        let Some(shared) = &self.0 else { return Ok(Either::Left(socket)) };
        let dialer = shared.borrow().mutual().dialer.clone();
        Ok(Either::Right(Box::new(handshake(dialer.connect(host, socket)).await?.into())))
    }

    /// Explains why a member hung up after [`Self::connect`], which ends before that member has judged
    /// this node's certificate.
    pub(crate) fn explain_hang_up(&self, error: io::Error) -> io::Error {
        let credentials = self.0.as_ref().map(|shared| shared.borrow().clone());
        let Some((defect, own)) = credentials.and_then(|it| Some((it.defect()?, it))) else {
            return explain_distrust(error);
        };
        let path = own.files.cert.display();
        io::Error::other(Distrust(format!(
            "it hangs up on this node's certificate, {path}: {defect}"
        )))
    }

    /// Shakes hands with a member that dialled us. The error gives the reason for a refusal.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(shared) = &self.0 else { return Ok(Either::Left(socket)) };
        let credentials = shared.borrow().clone();
        let stream = handshake(credentials.acceptor.accept(socket)).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        check_server_certificate(chain, &credentials.mutual().roots, SystemTime::now()).map_err(
            |why| {
                let message = format!("its certificate is a client's, not a member's: {why}");
                io::Error::new(io::ErrorKind::PermissionDenied, message)
            },
        )?;
        Ok(Either::Right(Box::new(stream.into())))
    }

    /// Completes when the authority that signed this certificate is no longer trusted.
    ///
    /// Connections between members last for months. If they stayed open, dropping an authority
    /// whose key had leaked would not shut out whoever has used it. A certificate that merely
    /// expires keeps its connection, since closing that would turn a late renewal into an outage.
    pub(crate) async fn distrusted(&self, certificate: Option<&PeerCertificate>) -> io::Error {
        let (Some(shared), Some(certificate)) = (&self.0, certificate) else {
            return std::future::pending().await;
        };
        let mut credentials = shared.subscribe();
        loop {
            let roots = credentials.borrow_and_update().mutual().roots.clone();
            if let Err(why) =
                check_server_certificate(certificate.chain(), &roots, certificate.shown_at())
            {
                let message = format!("its certificate is no longer trusted: {why}");
                return io::Error::new(io::ErrorKind::PermissionDenied, message);
            }
            credentials.changed().await.expect("`shared` is the sender, and is still here");
        }
    }
}

fn unix_time(time: SystemTime) -> UnixTime {
    UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// Checks that a trusted authority signed the certificate for use by a server, and that it names a
/// host.
///
/// Operators often use one authority for clients and for members. Without this check, any client
/// could connect to the peer port and act as a member.
fn check_server_certificate(
    chain: &[CertificateDer<'_>],
    roots: &Authorities,
    at: SystemTime,
) -> Result<(), String> {
    let (own, intermediates) = chain.split_first().ok_or("there is none")?;
    let parsed = ParsedCertificate::try_from(own).map_err(|why| explain(&why))?;
    roots.verify_for_server(own, intermediates, unix_time(at)).map_err(|why| explain(&why))?;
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
    if !tls_is_on && !bound.ip().to_canonical().is_loopback() {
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
        .map_err(explain_distrust)
}

/// What is inside the error of a connection on which either end has refused the other's certificate.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Distrust(pub String);

/// The dialler has put its error into words already. Each explanation of a refused certificate has that word, and no other does.
fn explain_distrust(error: io::Error) -> io::Error {
    let error = explain_io(error);
    let why = error.to_string();
    if why.contains("certificate") { io::Error::new(error.kind(), Distrust(why)) } else { error }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn server_config(
    files: &TlsFiles,
    chain: Vec<CertificateDer<'static>>,
) -> Result<ServerConfig, TlsError> {
    let verifier: Arc<dyn ClientCertVerifier> = match &files.ca {
        Some(ca) => roots(ca)?,
        None => WebPkiClientVerifier::no_client_auth(),
    };
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .map_err(error_in(&files.cert))?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, private_key(&files.key)?)
        .map_err(|why| {
            let (path, reason) = explain_own(&why, &files.cert, &files.key);
            error_in(path)(reason)
        })?;
    // A resumed session shows no certificate, so it would outlast the expiry of its own.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let chain: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(error_in(path))?;
    if chain.is_empty() {
        return Err(error_in(path)("it holds no PEM certificate"));
    }
    Ok(chain)
}

fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    PrivateKeyDer::from_pem_file(path).map_err(error_in(path))
}

fn roots(path: &Path) -> Result<Arc<Authorities>, TlsError> {
    let authorities = Authorities::new(certificates(path)?, provider());
    Ok(Arc::new(authorities.map_err(|why| error_in(path)(explain(&why)))?))
}

#[cfg(test)]
mod tests {
    use rcgen::ExtendedKeyUsagePurpose::ServerAuth;
    use rcgen::KeyUsagePurpose::{DigitalSignature, KeyCertSign};
    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, date_time_ymd};

    use super::*;

    #[test]
    fn only_an_authority_that_has_not_expired_vouches_for_others() {
        let authority = IsCa::Ca(BasicConstraints::Unconstrained);
        for (is_ca, year, shows_itself, is_trusted) in [
            (authority, 2029, false, true),
            (authority, 2031, false, false),
            (IsCa::ExplicitNoCa, 2029, false, false),
            (IsCa::NoCa, 2029, false, false),
            (IsCa::ExplicitNoCa, 2029, true, true),
            (IsCa::ExplicitNoCa, 2031, true, false),
        ] {
            let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
            params.is_ca = is_ca;
            params.not_after = date_time_ymd(2030, 1, 1);
            let listed = params.self_signed(&key).unwrap();
            let other = CertificateParams::new(["root".to_owned()]).unwrap();
            let other =
                other.signed_by(&KeyPair::generate().unwrap(), &Issuer::new(params, &key)).unwrap();
            let file = Authorities::new(vec![listed.der().clone()], provider()).unwrap();
            let shown = if shows_itself { listed.der() } else { other.der() };
            let now = unix_time(date_time_ymd(year, 1, 1).into());
            let verdicts = [
                file.verify_client_cert(shown, &[], now).is_ok(),
                file.verify_for_server(shown, &[], now).is_ok(),
            ];
            assert_eq!(verdicts, [is_trusted; 2], "{is_ca:?} in {year}");
        }
    }

    #[test]
    fn an_authority_vouches_only_within_its_limits() {
        let verdicts_with = |limit: fn(&mut CertificateParams), is_for_root: bool| {
            let [root_key, middle_key, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
            let [mut root, mut middle] = ["root", "middle"].map(|name| {
                let mut params = CertificateParams::default();
                params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
                params.distinguished_name.push(rcgen::DnType::CommonName, name);
                params
            });
            limit(if is_for_root { &mut root } else { &mut middle });
            let listed = root.self_signed(&root_key).unwrap();
            let chain = middle.signed_by(&middle_key, &Issuer::new(root, &root_key)).unwrap();
            let shown = CertificateParams::new(["app".to_owned()]).unwrap();
            let shown = shown.signed_by(&key, &Issuer::new(middle, &middle_key)).unwrap();
            let file = Authorities::new(vec![listed.into()], provider()).unwrap();
            let (chain, now) = ([chain.into()], unix_time(date_time_ymd(2030, 1, 1).into()));
            [
                file.verify_client_cert(shown.der(), &chain, now).is_ok(),
                file.verify_for_server(shown.der(), &chain, now).is_ok(),
            ]
        };
        let verdicts = |limit| verdicts_with(limit, true);
        assert_eq!(verdicts_with(|it| it.key_usages = vec![DigitalSignature], false), [false; 2]);
        assert_eq!(verdicts(|it| it.serial_number = Some(vec![0x7f; 30].into())), [true; 2]);
        assert_eq!(verdicts(|it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(1))), [true; 2]);
        assert_eq!(
            verdicts(|it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(0))),
            [false; 2]
        );
        assert_eq!(verdicts(|it| it.not_before = date_time_ymd(2031, 1, 1)), [false; 2]);
        assert_eq!(verdicts(|it| it.key_usages = vec![KeyCertSign]), [true; 2]);
        assert_eq!(verdicts(|it| it.key_usages = vec![DigitalSignature]), [false; 2]);
        assert_eq!(verdicts(|it| it.extended_key_usages = vec![ServerAuth]), [false, true]);
    }
}
