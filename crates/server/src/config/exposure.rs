//! Keeps a node from opening the ledger to the network in plain text, unless the operator says so.

use std::net::SocketAddr;

use super::url::{Url, has_https};
use super::{Config, ConfigError, Settings};

/// Refuses an `https://` address that would be served or dialled in plain text.
pub(super) fn check_schemes(given: &Settings) -> Result<(), ConfigError> {
    let is_https = |url: &Option<Url>| url.as_ref().is_some_and(|url| url.is_https);
    if is_https(&given.listen_http) {
        let why = "--listen-http has an https:// address, but that port is always plain text: give HOST:PORT";
        return Err(ConfigError(why.to_owned()));
    }
    for (flag, asks_for_tls, port) in [
        ("--listen-client", is_https(&given.listen_client), Port::Client),
        ("--advertise-client", is_https(&given.advertise_client), Port::Client),
        ("--listen-peer", is_https(&given.listen_peer), Port::Peer),
        ("--initial-cluster", given.initial_cluster.as_deref().is_some_and(has_https), Port::Peer),
        ("--standby-of", given.standby_of.as_deref().is_some_and(has_https), Port::Peer),
    ] {
        let certificate = match port {
            Port::Client => &given.cert_file,
            Port::Peer => &given.peer_cert_file,
        };
        if asks_for_tls && certificate.is_none() {
            let needed = port.tls_flags();
            return Err(ConfigError(format!(
                "{flag} has an https:// address, which needs {needed}"
            )));
        }
    }
    Ok(())
}

/// A port through which the ledger can be read and changed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Port {
    Client,
    Peer,
}

impl Port {
    /// The flag that gives its address.
    pub(crate) fn flag(self) -> &'static str {
        match self {
            Self::Client => "--listen-client",
            Self::Peer => "--listen-peer",
        }
    }

    /// The flags that turn on TLS for it.
    fn tls_flags(self) -> &'static str {
        match self {
            Self::Client => "--cert-file and --key-file",
            Self::Peer => "--peer-cert-file, --peer-key-file and --peer-ca-file",
        }
    }
}

impl Config {
    /// Refuses plain text where other machines can connect, unless `--insecure` allows it. It judges
    /// the address that was `bound`, since a name does not show where it leads.
    pub(crate) fn check_exposure(&self, port: Port, bound: SocketAddr) -> Result<(), ConfigError> {
        let tls = match port {
            Port::Client => &self.client_tls,
            Port::Peer => &self.peer_tls,
        };
        if tls.is_some() || self.insecure || bound.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        Err(ConfigError(format!(
            "{} {bound} is plain text and reachable from other machines, so anyone who can \
             connect could read and change the ledger. Turn on TLS with {}, or allow this with \
             --insecure or TIDEMARK_INSECURE=true",
            port.flag(),
            port.tls_flags()
        )))
    }
}
