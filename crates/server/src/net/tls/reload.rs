//! Replaces certificates and authorities while the node runs, and warns before they expire.
//!
//! The files are read every second. That works however they are replaced: written in place,
//! renamed over, or reached through a symbolic link that moves, as in a Kubernetes secret.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use tokio::signal::unix::Signal;

use super::validity::describe_expiry;
use super::{ClientTls, Credentials, PeerTls, SharedCredentials, TlsError};
use crate::blocking;
use crate::config::TlsFiles;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long before a certificate expires the warnings begin. `deploy/alerts.yml` uses the same
/// time.
const EXPIRY_NOTICE: Duration = Duration::from_hours(14 * 24);
const EXPIRY_WARNING_GAP: Duration = Duration::from_hours(1);

/// The metrics that the [`Reloader`] maintains. Clones share the same values.
#[derive(Clone, Debug, Default)]
pub(crate) struct CertificateMetrics {
    /// When the first certificate that is needed in each file expires, labelled with the flag that names the file.
    pub expiry: Family<[(&'static str, &'static str); 1], Gauge>,
    /// 1 while the certificate files have changed and cannot be used.
    pub reload_failed: Gauge,
}

/// Keeps all of a node's credentials in step with their files.
pub(crate) struct Reloader {
    watched: Vec<WatchedCredentials>,
    metrics: CertificateMetrics,
}

impl Reloader {
    pub fn new(client: &ClientTls, peer: &PeerTls, metrics: CertificateMetrics) -> Self {
        let sides = [
            (&client.0, ["cert-file", "client-ca-file"]),
            (&peer.0, ["peer-cert-file", "peer-ca-file"]),
        ];
        let watched = sides.into_iter().filter_map(|(shared, flags)| {
            let shared = shared.clone()?;
            let last_read = shared.borrow().contents.clone();
            Some(WatchedCredentials { shared, flags, last_read, failure: None, warned_at: None })
        });
        let mut reloader = Self { watched: watched.collect(), metrics };
        reloader.report();
        reloader
    }

    /// Looks at the files every second, and reloads them at once on each `hangup`.
    pub async fn run(self, mut hangup: Signal) {
        let has_files = !self.watched.is_empty();
        let (reloader, mut is_forced) = (Arc::new(Mutex::new(self)), false);
        loop {
            if tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await.is_ok() {
                tracing::info!("SIGHUP: reading the certificates again, if there are any");
                is_forced = true;
            }
            let reloader = reloader.clone();
            let poll = move || {
                let mut reloader = reloader.lock();
                reloader.watched.iter_mut().for_each(|watched| watched.poll(is_forced));
                reloader.report();
            };
            // The files may be on a disk that hangs.
            if has_files && blocking::run(poll).await.is_ok() {
                is_forced = false;
            }
        }
    }

    fn report(&mut self) {
        let has_failed = self.watched.iter().any(|watched| watched.failure.is_some());
        self.metrics.reload_failed.set(has_failed.into());
        for watched in &mut self.watched {
            watched.report_expiry(&self.metrics);
        }
    }
}

/// The credentials for clients, or those for members.
struct WatchedCredentials {
    shared: SharedCredentials,
    /// The flags that name the certificate and the authorities, as labels for the metric.
    flags: [&'static str; 2],
    last_read: FileContents,
    /// Why the files as they are now cannot be used.
    failure: Option<String>,
    warned_at: Option<Instant>,
}

impl WatchedCredentials {
    /// Reloads the credentials if their files have changed. Unless SIGHUP forces it, this waits
    /// until the files read the same twice in a row. So it does not load a list of authorities that
    /// is half written, or a new certificate before its key.
    fn poll(&mut self, is_forced: bool) {
        let current = self.shared.borrow().clone();
        let contents = FileContents::read(&current.files);
        let is_stable = contents == self.last_read;
        self.last_read = contents;
        if self.last_read == current.contents {
            self.failure = None;
        } else if is_stable || is_forced {
            self.adopt(current.reload(), is_forced);
        }
    }

    fn adopt(&mut self, reloaded: Result<Credentials, TlsError>, is_forced: bool) {
        match reloaded {
            Ok(credentials) => {
                let path = credentials.files.cert.display().to_string();
                credentials.log_defects();
                self.shared.send_replace(Arc::new(credentials));
                self.failure = None;
                self.warned_at = None;
                tracing::info!("reloaded the certificates: {path}, its key and its authorities");
            }
            Err(error) => {
                let failure = Some(error.to_string());
                if is_forced || failure != self.failure {
                    tracing::error!("{error}; keeping the certificates that are in use");
                }
                self.failure = failure;
            }
        }
    }

    fn report_expiry(&mut self, metrics: &CertificateMetrics) {
        let current = self.shared.borrow().clone();
        let paths = [Some(&current.files.cert), current.files.ca.as_ref()];
        let expiries = [current.validity.as_ref().map(|it| it.until), current.authorities_expiry];
        let may_warn = self.warned_at.is_none_or(|at| at.elapsed() >= EXPIRY_WARNING_GAP);
        for ((flag, path), until) in self.flags.into_iter().zip(paths).zip(expiries) {
            let (Some(path), Some(until)) = (path, until) else { continue };
            let seconds = until.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            metrics.expiry.get_or_create(&[("file", flag)]).set(seconds.cast_signed());
            if may_warn && until < SystemTime::now() + EXPIRY_NOTICE {
                self.warned_at = Some(Instant::now());
                tracing::warn!(
                    "a certificate in {} {}. Replace the file; no restart is needed",
                    path.display(),
                    describe_expiry(until)
                );
            }
        }
    }
}

/// The bytes of the certificate, the key and the authorities. A file that cannot be read has none.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct FileContents([Option<Vec<u8>>; 3]);

impl FileContents {
    pub fn read(files: &TlsFiles) -> Self {
        let paths: [Option<&Path>; 3] = [Some(&files.cert), Some(&files.key), files.ca.as_deref()];
        Self(paths.map(|path| std::fs::read(path?).ok()))
    }
}
