//! Runs an [`Archiver`], and has its actions [carried out](crate::jobs).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use tidemark_core::archive::{Archiver, Claim, Now, Settings};

use crate::archive::Archive;
use crate::config::WriterConfig;
use crate::error::ArchiveError;
use crate::jobs::Jobs;
use crate::ledger::{Ledger, unix_millis};

/// How soon a new entry is noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A month's runs then need five levels of pages, and a manifest has about 12 KB.
const PAGE_SPANS: usize = 64;
/// A writer's threads for TLS.
const THREADS: usize = 2;

/// The only thing that changes an archive.
#[derive(Clone)]
pub struct Writer {
    archive: Archive,
    config: WriterConfig,
}

impl Writer {
    /// It makes no request yet, and does not touch a directory.
    pub fn open(config: WriterConfig) -> Result<Self, ArchiveError> {
        Ok(Self {
            archive: Archive::with_threads(&config.location, config.seal.clone(), THREADS)?,
            config,
        })
    }

    /// The [state](tidemark_store::Store::source) that the last base was taken from, if that can be read. A base
    /// from the same state need not send its unchanged tables again.
    pub fn source_of_last_base(&self) -> Option<u64> {
        let id = self.archive.newest().ok()??.bases.last()?.object?;
        Some(self.archive.stored(id).ok()?.listing().source)
    }

    /// The claim of the cluster that has the archive, if a promotion has made that and the archive can be read.
    pub fn claim_of_owner(&self) -> Option<Claim> {
        self.archive.newest().ok()??.claim
    }

    /// What it writes to.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Archives `ledger` until `outcome` has one. That is asked after each event, and every 25 ms.
    ///
    /// It does not wait for the requests that are then under way, since they may hang. They can do no harm.
    pub fn run<T>(
        self,
        ledger: Arc<dyn Ledger>,
        mut outcome: impl FnMut(&Archiver, Now) -> Option<T>,
    ) -> T {
        let (seal, (events, inbox), began) = (self.archive.seal.clone(), channel(), Instant::now());
        let jobs = Jobs::new((self.archive, self.config.clone()), ledger, events);
        let mut may_have_work = true;
        let mut archiver = Archiver::new(Settings {
            purpose: self.config.purpose,
            process: jobs.process,
            keep_millis: self.config.keep.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX)),
            page_spans: PAGE_SPANS,
            trail: jobs.ledger.trail(),
            hash: Box::new(move |bytes| seal.hash(bytes)),
        });
        let now = || Now {
            elapsed: began.elapsed().as_millis() as u64,
            unix: unix_millis(),
            node_ahead: jobs.ledger.clock_ahead(),
        };
        loop {
            if let Some(standing) = jobs.ledger.standing() {
                archiver.set_claim(jobs.ledger.claim());
                archiver.poll(now(), standing).into_iter().for_each(|action| jobs.start(action));
            }
            if archiver.is_taking_base() {
                may_have_work = true;
            } else if may_have_work && archiver.has_no_basing() {
                may_have_work = false;
                jobs.work.delete().unwrap_or_else(|why| tracing::warn!("{why}"));
            }
            if let Some(outcome) = outcome(&archiver, now()) {
                jobs.is_base_cancelled.store(true, Relaxed);
                return outcome;
            }
            for event in inbox.recv_timeout(POLL_INTERVAL).into_iter().chain(inbox.try_iter()) {
                archiver.handle(now(), event);
            }
        }
    }
}
