//! Runs an [`Archiver`], and carries out each of its actions on a thread of its own.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::archive::{
    Action, Archiver, Claim, Event, Job, Manifest, Now, ObjectId, Purpose, Settings, Span,
    describe_run, encode_run,
};
use tidemark_kv::link;
use tidemark_log::Index;
use tidemark_store::{Backup, StoreConfig};

use crate::archive::Archive;
use crate::base::BaseUpload;
use crate::error::ArchiveError;
use crate::ledger::{Ledger, check_room, put, unix_millis};
use crate::location::Location;
use crate::seal::Seal;
use crate::{format, sweep};

/// How soon a new entry is noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A month's runs then need five levels of pages, and a manifest has about 12 KB.
const PAGE_SPANS: usize = 64;
/// A writer's threads for TLS.
const THREADS: usize = 2;

/// What to write, and where.
#[derive(Clone, Debug)]
pub struct WriterConfig {
    /// Where the archive is.
    pub location: Location,
    /// Its key.
    pub seal: Seal,
    /// Whether to write runs too.
    pub purpose: Purpose,
    /// For how long a revision stays restorable. Without it, nothing is pruned.
    pub keep: Option<Duration>,
    /// A directory that belongs to the writer, for a base in the making.
    pub work: PathBuf,
    /// The size of a full run. Up to six are in memory, each up to three times.
    pub run_bytes_max: usize,
    /// What a base may use.
    pub store: StoreConfig,
}

/// The only thing that changes an archive.
pub struct Writer {
    archive: Archive,
    config: WriterConfig,
}

impl Writer {
    /// It makes no request yet.
    pub fn open(config: WriterConfig) -> Result<Self, ArchiveError> {
        if matches!(&config.location, Location::Directory(it) if it.join(Backup::LISTING).exists())
        {
            let why =
                format!("{} is a plain backup, and cannot become an archive", config.location);
            return Err(ArchiveError::Refused(why));
        }
        Ok(Self {
            archive: Archive::with_threads(&config.location, config.seal.clone(), THREADS)?,
            config,
        })
    }

    /// The [state](tidemark_store::Store::source) that the last base was taken from, if that can be read. A base
    /// from the same state need not send its unchanged tables again.
    pub fn source_of_last_base(&self) -> Option<u64> {
        let id = self.archive.newest(None).ok()??.bases.last()?.object?;
        Some(self.archive.stored(id).ok()?.listing().source)
    }

    /// What it writes to.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The claim of the cluster that has the archive, if a promotion has made that and the archive can be read.
    pub fn claim_of_owner(&self) -> Option<Claim> {
        self.archive.newest(None).ok()??.claim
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
        let mut archiver = Archiver::new(Settings {
            purpose: self.config.purpose,
            process: std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0),
            keep_millis: self.config.keep.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX)),
            page_spans: PAGE_SPANS,
            hash: Box::new(move |bytes| seal.hash(bytes)),
        });
        let jobs = Arc::new(Jobs {
            writer: self,
            ledger,
            events,
            created: Mutex::new(None),
            has_checked_store: false.into(),
            is_base_cancelled: Arc::default(),
        });
        let now = || Now { elapsed: began.elapsed().as_millis() as u64, unix: unix_millis() };
        loop {
            if let Some(standing) = jobs.ledger.standing() {
                archiver.set_claim(jobs.ledger.claim());
                archiver.poll(now(), standing).into_iter().for_each(|action| jobs.start(action));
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

struct Jobs {
    writer: Writer,
    ledger: Arc<dyn Ledger>,
    events: Sender<Event>,
    /// The manifest that the last create has certainly stored, until the next look.
    created: Mutex<Option<Manifest>>,
    has_checked_store: AtomicBool,
    is_base_cancelled: Arc<AtomicBool>,
}

impl Jobs {
    fn start(self: &Arc<Self>, action: Action) {
        let job = match action {
            Action::Look => Job::Look,
            Action::HashEntry(_) => Job::Hash,
            Action::Upload { ticket, .. } => Job::Upload(ticket),
            Action::Create(..) => Job::Create,
            Action::TakeBase { .. } => {
                self.is_base_cancelled.store(false, Relaxed);
                Job::Base
            }
            Action::CancelBase => return self.is_base_cancelled.store(true, Relaxed),
            Action::Sweep(_) => Job::Sweep,
            Action::Forget(_) => Job::Forget,
        };
        let jobs = self.clone();
        let work = move || {
            jobs.post(
                jobs.carry_out(action).unwrap_or_else(|why| Event::Failed(job, why.to_string())),
            );
        };
        if let Err(why) = thread::Builder::new().name("archive-job".into()).spawn(work) {
            self.post(Event::Failed(job, format!("cannot start a thread: {why}")));
        }
    }

    fn post(&self, event: Event) {
        // The writer may have ended.
        let _ = self.events.send(event);
    }

    fn carry_out(&self, action: Action) -> Result<Event, ArchiveError> {
        let Writer { archive, config } = &self.writer;
        Ok(match action {
            Action::Look => {
                let created = self.created.lock().take();
                Event::Found(archive.newest(created)?)
            }
            Action::HashEntry(index) => {
                Event::Hashed(self.hash_of(index).map_err(ArchiveError::Unavailable)?)
            }
            Action::Upload { ticket, entries, born } => {
                Event::Uploaded(ticket, self.upload(ticket, entries, born)?)
            }
            Action::Create(manifest, pages) => {
                self.create(manifest, pages).map(|()| Event::Created)?
            }
            Action::TakeBase { born, at_least, earlier } => {
                let upload = BaseUpload {
                    archive: archive.clone(),
                    ledger: self.ledger.clone(),
                    work: config.work.clone(),
                    born,
                    is_cancelled: self.is_base_cancelled.clone(),
                    checkpoint: Mutex::new(None),
                    sent: Mutex::default(),
                };
                let failed = |why| ArchiveError::Refused(format!("a base has failed: {why}"));
                let base = upload.run(at_least, earlier, &config.store).map_err(failed)?;
                if base.hash.is_none() && config.purpose == Purpose::Continuous {
                    return Err(failed(ArchiveError::Refused(
                        "the log lacks its last entry".to_owned(),
                    )));
                }
                tracing::info!(
                    "a base of revision {} has been uploaded to the archive",
                    base.index.0
                );
                Event::BaseTaken(base)
            }
            Action::Sweep(manifest) => sweep::sweep(archive, &manifest).map(|()| Event::Swept)?,
            Action::Forget(below) => {
                sweep::forget(archive, below)?;
                if config.purpose == Purpose::Continuous {
                    archive.check_beginning()?;
                }
                Event::Forgotten
            }
            Action::CancelBase => unreachable!("it needs no thread"),
        })
    }

    /// The link in the next entry serves if the log has just dropped this one.
    fn hash_of(&self, index: Index) -> Result<Option<u64>, String> {
        if let Some(entry) = self.ledger.entries(index..=index, 0)?.first() {
            return Ok(Some(link::hash_of(entry)));
        }
        if self.ledger.standing().is_none_or(|it| it.limit() <= index) {
            return Ok(None);
        }
        Ok(self
            .ledger
            .entries(index + 1..=index + 1, 0)?
            .first()
            .and_then(|it| link::split(&it.payload).0))
    }

    fn upload(
        &self,
        ticket: u64,
        wanted: RangeInclusive<Index>,
        born: u64,
    ) -> Result<Span, ArchiveError> {
        let Writer { archive, config } = &self.writer;
        let first = *wanted.start();
        let entries =
            self.ledger.entries(wanted, config.run_bytes_max).map_err(ArchiveError::Unavailable)?;
        let dropped = || ArchiveError::Refused(format!("the log has dropped entry {}", first.0));
        self.post(Event::Cut(ticket, entries.last().ok_or_else(dropped)?.index));
        let plain = encode_run(&entries);
        let span = describe_run(&entries, ObjectId::new(born, archive.seal.hash(&plain)));
        let unlinked = || {
            ArchiveError::Refused(format!(
                "the log's entries from {} on do not link to each other",
                first.0
            ))
        };
        let span = span.ok_or_else(unlinked)?;
        drop(entries);
        put(archive, &*self.ledger, &format::span_name(&span), archive.seal.encrypt(plain))
            .map(|()| span)
    }

    fn create(&self, manifest: Manifest, pages: Vec<(Span, Vec<u8>)>) -> Result<(), ArchiveError> {
        let archive = &self.writer.archive;
        check_room(archive, &*self.ledger)?;
        if !self.has_checked_store.load(Relaxed) {
            archive.bucket.check_creates()?;
            self.has_checked_store.store(true, Relaxed);
        }
        for (span, page) in pages {
            archive.bucket.put(&format::span_name(&span), archive.seal.encrypt(page.into()))?;
        }
        let (name, stored) = (
            format::manifest_name(manifest.number),
            format::seal_manifest(&manifest, &archive.seal),
        );
        *self.created.lock() = archive.bucket.create(&name, stored)?.then_some(manifest);
        Ok(())
    }
}
