//! Carries out the actions of an archiver. Each runs within [one store](Archive::pinned), from its check to its last request.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::thread;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::archive::{
    Action, Creation, Event, Holes, Job, Manifest, ObjectId, Purpose, Span, Unshown, describe_run,
    encode_run,
};
use tidemark_kv::link;
use tidemark_log::Index;

use crate::archive::Archive;
use crate::base::BaseUpload;
use crate::config::WriterConfig;
use crate::error::ArchiveError;
use crate::ledger::{Ledger, check_room, put};
use crate::work::Work;
use crate::{format, sweep};

/// A member looks for the runs under so many pages. That is more than a busy day's, and so than a restore of the present needs.
const SURVEYED_PAGES_MAX: usize = 8192;

pub(crate) struct Jobs {
    archive: Archive,
    config: WriterConfig,
    pub ledger: Arc<dyn Ledger>,
    pub work: Work,
    /// Its number in a basing.
    pub process: u64,
    events: Sender<Event>,
    /// The manifest that the last create has stored, until the next look.
    created: Mutex<Option<Manifest>>,
    /// The requests for a turn that have been answered, or are this process's own. There is no set before the first look.
    known_requests: Mutex<Option<HashSet<String>>>,
    has_checked_store: AtomicBool,
    pub is_base_cancelled: Arc<AtomicBool>,
}

impl Jobs {
    pub fn new(
        (archive, config): (Archive, WriterConfig),
        ledger: Arc<dyn Ledger>,
        events: Sender<Event>,
    ) -> Arc<Self> {
        let work = Work(config.work.clone());
        Arc::new(Self {
            process: work.process().unwrap_or_else(|| RandomState::new().hash_one(0)),
            work,
            archive,
            config,
            ledger,
            events,
            created: Mutex::default(),
            known_requests: Mutex::default(),
            has_checked_store: false.into(),
            is_base_cancelled: Arc::default(),
        })
    }

    /// Starts a thread for the action.
    pub fn start(self: &Arc<Self>, action: Action) {
        let job = match action {
            Action::Look => Some(Job::Look),
            Action::HashEntry(_) | Action::HashArchived(..) => Some(Job::Hash),
            Action::Sample(_) | Action::AskForTurn => None,
            Action::Upload { ticket, .. } => Some(Job::Upload(ticket)),
            Action::Create(_) => Some(Job::Create),
            Action::TakeBase { .. } => {
                self.is_base_cancelled.store(false, Relaxed);
                Some(Job::Base)
            }
            Action::CancelBase => return self.is_base_cancelled.store(true, Relaxed),
            Action::Survey(_) => Some(Job::Survey),
            Action::Sweep(_) => Some(Job::Sweep),
            Action::Forget(_) => Some(Job::Forget),
        };
        let (jobs, failed) = (self.clone(), move |why| Some(Event::Failed(job?, why)));
        let work = move || {
            // Without an event, the archiver would wait for this job for ever, and raise no alarm.
            let outcome = catch_unwind(AssertUnwindSafe(|| jobs.carry_out(action)));
            jobs.post(match outcome {
                Ok(outcome) => outcome.unwrap_or_else(|why| failed(why.to_string())),
                Err(_) => failed("one of its threads has panicked: see the log".to_owned()),
            });
        };
        if let Err(why) = thread::Builder::new().name("archive-job".into()).spawn(work) {
            self.post(failed(format!("cannot start a thread: {why}")));
        }
    }

    fn post(&self, event: Option<Event>) {
        // The writer may have ended.
        if let Some(event) = event {
            let _ = self.events.send(event);
        }
    }

    fn carry_out(&self, action: Action) -> Result<Option<Event>, ArchiveError> {
        let hash_of = |index| self.hash_of(index).map_err(ArchiveError::Unavailable);
        Ok(Some(match action {
            Action::Look => self.look()?,
            Action::HashEntry(index) => Event::Hashed(hash_of(index)?),
            Action::Sample(index) => return Ok(hash_of(index)?.map(|it| Event::Sampled(index, it))),
            Action::HashArchived(index, span) => {
                Event::HashedArchived(self.archive.hash_of(index, &span)?)
            }
            Action::Upload { ticket, entries, bytes_max, born } => {
                let bytes_max = self.config.run_bytes_max.min(bytes_max as usize);
                let (span, plain) = self.read_run(entries, bytes_max, born)?;
                self.post(Some(Event::Cut(ticket, span.last.index)));
                self.put_run(&self.archive, &span, plain)?;
                Event::Uploaded(ticket, span)
            }
            Action::Create(creation) => self.create(*creation)?,
            Action::AskForTurn => {
                let name = format::request_for_turn();
                self.known_requests.lock().get_or_insert_default().insert(name.clone());
                return self.archive.bucket.put(&name, Bytes::new()).map(|()| None);
            }
            Action::TakeBase { born, at_least, earlier, turn } => {
                let parts = (self.archive.clone(), self.ledger.clone());
                let upload = BaseUpload::new(
                    parts,
                    self.work.clone(),
                    (self.process, born),
                    self.is_base_cancelled.clone(),
                );
                let failed = |why| ArchiveError::Refused(format!("a base has failed: {why}"));
                let base =
                    upload.run(at_least, (earlier, turn), &self.config.store).map_err(failed)?;
                if base.hash.is_none() && self.config.purpose == Purpose::Continuous {
                    let why = "the log lacks its last entry".to_owned();
                    return Err(failed(ArchiveError::Refused(why)));
                }
                tracing::info!(
                    "a base of revision {} has been uploaded to the archive",
                    base.index.0
                );
                Event::BaseTaken(base)
            }
            Action::CancelBase => unreachable!("it needs no thread"),
            Action::Survey(by) => {
                self.resting_on(&by, Job::Survey, |it| self.survey(it, &by).map(Event::Surveyed))?
            }
            Action::Sweep(by) => self.resting_on(&by, Job::Sweep, |it| {
                sweep::sweep(it, &by)?;
                self.survey(it, &by).map(Event::Swept)
            })?,
            Action::Forget(by) => self.resting_on(&by, Job::Forget, |it| {
                sweep::forget(it, &by).map(|()| Event::Forgotten)
            })?,
        }))
    }

    /// Does the `work` of a job in the store that has this manifest, or not at all.
    fn resting_on(
        &self,
        manifest: &Manifest,
        job: Job,
        work: impl FnOnce(&Archive) -> Result<Event, ArchiveError>,
    ) -> Result<Event, ArchiveError> {
        let archive = self.archive.pinned()?;
        if archive.has_manifest(manifest)? {
            work(&archive)
        } else {
            Ok(Event::Unshown(Unshown::Manifest(job)))
        }
    }

    fn look(&self) -> Result<Event, ArchiveError> {
        let created = self.created.lock().take();
        let (newest, names) = self.archive.look(created)?;
        let requests: HashSet<_> =
            names.into_iter().filter(|it| format::is_request_for_turn(it)).collect();
        let mut known = self.known_requests.lock();
        if known.as_ref().is_some_and(|known| !requests.is_subset(known)) {
            self.post(Some(Event::TurnAsked));
        }
        let known = known.get_or_insert_default();
        // A late listing may lack one, so they are forgotten only once there are many.
        if known.len() > 1000 {
            known.clear();
        }
        known.extend(requests);
        Ok(Event::Found(newest))
    }

    /// The link in the next entry serves if the log has just dropped this one.
    fn hash_of(&self, index: Index) -> Result<Option<u64>, String> {
        if let Some(entry) = self.ledger.entries(index..=index, 0)?.first() {
            return Ok(Some(link::hash_of(entry)));
        }
        if self.ledger.standing().is_none_or(|it| it.limit() <= index) {
            return Ok(None);
        }
        let next = self.ledger.entries(index + 1..=index + 1, 0)?;
        Ok(next.first().and_then(|it| link::split(&it.payload).0))
    }

    fn read_run(
        &self,
        wanted: RangeInclusive<Index>,
        bytes_max: usize,
        born: u64,
    ) -> Result<(Span, Bytes), ArchiveError> {
        let first = wanted.start().0;
        let entries = self.ledger.entries(wanted, bytes_max).map_err(ArchiveError::Unavailable)?;
        if entries.is_empty() {
            return Err(ArchiveError::Refused(format!("the log has dropped entry {first}")));
        }
        let plain = encode_run(&entries);
        let span = describe_run(&entries, ObjectId::new(born, self.archive.seal.hash(&plain)));
        let unlinked = || format!("the log's entries from {first} on do not link to each other");
        Ok((span.ok_or_else(|| ArchiveError::Refused(unlinked()))?, plain))
    }

    fn put_run(&self, archive: &Archive, span: &Span, plain: Bytes) -> Result<(), ArchiveError> {
        put(archive, &*self.ledger, &format::span_name(span), archive.seal.encrypt(plain))
    }

    /// A missing run whose entries the log still has is stored again, under the same name.
    fn survey(&self, archive: &Archive, manifest: &Manifest) -> Result<Holes, ArchiveError> {
        let survey = archive.survey(manifest, SURVEYED_PAGES_MAX)?;
        let log_first = self.ledger.standing().map(|it| it.log_first);
        let mut has_mended = false;
        for run in
            survey.missing_runs.iter().filter(|it| log_first.is_some_and(|first| first <= it.first))
        {
            let read = self.read_run(run.first..=run.last.index, usize::MAX, run.object.born());
            if let Some((_, plain)) = read.ok().filter(|it| it.0 == *run) {
                // A full store must still be pruned.
                if self.put_run(archive, run, plain).is_err() {
                    break;
                }
                tracing::warn!(
                    "the archive had lost {}, which has been stored again",
                    format::span_name(run)
                );
                has_mended = true;
            }
        }
        Ok(if has_mended { archive.survey(manifest, SURVEYED_PAGES_MAX)? } else { survey }.holes)
    }

    fn create(&self, creation: Creation) -> Result<Event, ArchiveError> {
        let Creation { manifest, pages, predecessor, runs, base, needs_room } = creation;
        let archive = &self.archive.pinned_after(&predecessor)?;
        if !needs_room {
            check_room(archive, &*self.ledger)?;
        }
        let runs = runs.iter().map(|it| (format::span_name(it), Unshown::Run));
        let added = runs.chain(base.map(|it| (format::base_object_name(it), Unshown::Base)));
        let has = |archive: &Archive, (name, what): (String, Unshown)| {
            archive.bucket.has(&name).map(|has| (!has).then_some(what))
        };
        // These are asked for while the manifest is read.
        let mut lacking = archive.in_order((added.map(|it| (0, it)), 1), has);
        if !archive.has_manifest(&predecessor)? {
            return Ok(Event::Unshown(Unshown::Manifest(Job::Create)));
        }
        if let Some(what) = lacking.find_map(Result::transpose) {
            return what.map(Event::Unshown);
        }
        if needs_room {
            sweep::make_room_for_manifest(archive)?;
        } else if predecessor.number == 0 || !self.has_checked_store.load(Relaxed) {
            archive.bucket.check_store()?;
            self.has_checked_store.store(true, Relaxed);
        }
        for (span, page) in pages {
            archive.bucket.put(&format::span_name(&span), archive.seal.encrypt(page.into()))?;
        }
        if !archive.create_manifest(&manifest)? {
            return Ok(Event::Preceded);
        }
        *self.created.lock() = Some(manifest);
        Ok(Event::Created)
    }
}
