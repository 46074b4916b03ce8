//! Reads an archive's objects, and proves each before it returns it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::archive::{Manifest, ObjectId, Page, Span, decode_run};
use tidemark_kv::link;
use tidemark_log::{Entry, Index};

use crate::bucket::Bucket;
use crate::error::ArchiveError;
use crate::format::{self, MANIFESTS};
use crate::location::Location;
use crate::s3::Variables;
use crate::seal::Seal;

/// A reader's threads for TLS.
const THREADS: usize = 4;
/// A manifest that is listed may be deleted before it is read, if the reader pauses.
const LOOKS_MAX: usize = 3;
/// A failure at the start is more likely a wrong address than an outage, so it is reported soon.
const FIRST_TRIES_MAX: usize = 5;
/// A restore or a base takes hours, and outlasts an outage of this length.
const OUTAGE_MAX: Duration = Duration::from_mins(2);
const LOST_NAMES_MAX: usize = 64;
const OUTAGE_PAUSE: Duration = Duration::from_millis(500);

/// An archive that can only be read.
#[derive(Clone)]
pub struct Archive {
    pub(crate) bucket: Bucket,
    pub(crate) seal: Arc<Seal>,
    /// The first few objects that have proved to be missing or damaged. The store passes on only the words of an error.
    lost_names: Arc<Mutex<Vec<String>>>,
}

impl Archive {
    /// It makes no request yet.
    pub fn open(location: &Location, seal: Seal) -> Result<Self, ArchiveError> {
        Self::with_threads(location, seal, THREADS)
    }

    pub(crate) fn with_threads(
        location: &Location,
        seal: Seal,
        threads: usize,
    ) -> Result<Self, ArchiveError> {
        let bucket = Bucket::open(location, &Variables::of_process(), threads)?;
        Ok(Self { bucket, seal: Arc::new(seal), lost_names: Arc::default() })
    }

    /// The same archive, but all its requests go to the directory that its path leads to now.
    pub(crate) fn pinned(&self) -> Result<Self, ArchiveError> {
        Ok(Self { bucket: self.bucket.pinned()?, ..self.clone() })
    }

    /// Likewise, for creating the successor of a manifest. Only the first may create the directory.
    pub(crate) fn pinned_after(&self, predecessor: &Manifest) -> Result<Self, ArchiveError> {
        if predecessor.number == 0 {
            self.bucket.create_directory()?;
        }
        self.pinned()
    }

    /// Whether a directory holds an archive, and not a plain backup.
    pub fn is_in(directory: &std::path::Path) -> bool {
        directory.join(MANIFESTS).is_dir()
    }

    /// The newest manifest, for a reader.
    pub fn manifest(&self) -> Result<Manifest, ArchiveError> {
        let is_passing = |it: &Result<_, _>| matches!(it, Err(ArchiveError::Unavailable(_)));
        let mut tries = std::iter::repeat_with(|| self.look(None)).take(FIRST_TRIES_MAX - 1);
        let (newest, names) =
            tries.find(|it| !is_passing(it)).unwrap_or_else(|| self.look(None))?;
        let Some(mut newest) = newest else {
            self.bucket.check_lists()?;
            return Err(ArchiveError::Refused(
                "there is no archive: it has no manifest".to_owned(),
            ));
        };
        // A live archive always has the manifest before its newest.
        if newest.number > 1 && !names.contains(&format::manifest_name(newest.number - 1)) {
            self.add_later_runs(&mut newest)?;
        }
        Ok(newest)
    }

    /// The cluster that has written to it last, if any has.
    pub fn owner(&self) -> Result<Option<u64>, ArchiveError> {
        Ok(self.newest()?.map(|it| it.cluster_id))
    }

    /// Likewise, but it gives up after this `time`. A mount may hang for ever.
    pub fn manifest_within(&self, time: Duration) -> Result<Manifest, ArchiveError> {
        let (this, (sender, answer)) = (self.clone(), std::sync::mpsc::channel());
        let looking = std::thread::Builder::new().name("archive-job".into());
        let started = looking.spawn(move || _ = sender.send(this.manifest()));
        started
            .map_err(|why| ArchiveError::Unavailable(format!("cannot start a thread: {why}")))?;
        answer
            .recv_timeout(time)
            .map_err(|_| ArchiveError::Unavailable("it does not answer".to_owned()))?
    }

    /// The newest manifest, if there is any. It tries only once.
    pub fn newest(&self) -> Result<Option<Manifest>, ArchiveError> {
        self.look(None).map(|it| it.0)
    }

    /// Also returns the names that were listed. A manifest that this process has just `created` need not be read, if it is the newest there.
    pub(crate) fn look(
        &self,
        mut created: Option<Manifest>,
    ) -> Result<(Option<Manifest>, Vec<String>), ArchiveError> {
        let (bucket, mut looks) = (self.bucket.pinned()?, 0);
        loop {
            let names = bucket.first_names(MANIFESTS)?;
            let Some(number) = names.iter().filter_map(|it| format::number_of_manifest(it)).max()
            else {
                self.refuse_plain_backup()?;
                return Ok((None, names));
            };
            if let Some(own) = created.take_if(|it| it.number == number) {
                return Ok((Some(own), names));
            }
            looks += 1;
            match bucket.get(&format::manifest_name(number)) {
                Err(ArchiveError::Missing(_)) if looks < LOOKS_MAX => {}
                stored => {
                    return Ok((Some(format::open_manifest(number, stored?, &self.seal)?), names));
                }
            }
        }
    }

    fn refuse_plain_backup(&self) -> Result<(), ArchiveError> {
        if self.bucket.directory.is_some() && self.bucket.has(tidemark_store::Backup::LISTING)? {
            return Err(ArchiveError::Refused(
                "it is a plain backup, and cannot become an archive".to_owned(),
            ));
        }
        Ok(())
    }

    /// Whether the store has just this manifest, or has none if its number is 0.
    pub(crate) fn has_manifest(&self, manifest: &Manifest) -> Result<bool, ArchiveError> {
        if manifest.number == 0 {
            return Ok(self.newest()?.is_none());
        }
        match self.bucket.get(&format::manifest_name(manifest.number)) {
            Err(ArchiveError::Missing(_)) => Ok(false),
            stored => Ok(format::open_manifest(manifest.number, stored?, &self.seal)? == *manifest),
        }
    }

    /// Returns false if its number exists.
    pub(crate) fn create_manifest(&self, manifest: &Manifest) -> Result<bool, ArchiveError> {
        let stored = format::seal_manifest(manifest, &self.seal);
        self.bucket.create(&format::manifest_name(manifest.number), stored)
    }

    pub(crate) fn object(&self, name: &str, id: ObjectId) -> Result<Bytes, ArchiveError> {
        let read = || {
            let plain = self.seal.decrypt_object(name, patiently(|| self.bucket.get(name))?)?;
            let is_proved = ObjectId::new(id.born(), self.seal.hash(&plain)) == id;
            is_proved
                .then_some(plain)
                .ok_or_else(|| ArchiveError::Damaged(name.to_owned(), "it fails its hash"))
        };
        read().inspect_err(|why| {
            let mut lost_names = self.lost_names.lock();
            if why.is_loss() && lost_names.len() < LOST_NAMES_MAX {
                lost_names.push(name.to_owned());
            }
        })
    }

    /// The objects that could not be read since the last call.
    pub(crate) fn take_lost_names(&self) -> Vec<String> {
        std::mem::take(&mut self.lost_names.lock())
    }

    /// The hash of an entry under `span`, unless its run is lost.
    pub(crate) fn hash_of(&self, index: Index, span: &Span) -> Result<Option<u64>, ArchiveError> {
        let run = self.walk(std::slice::from_ref(span), index..=index).next();
        match run.map(|it| self.run(&it?)).transpose() {
            Err(why) if why.is_loss() => Ok(None),
            entries => {
                Ok(entries?.iter().flatten().find(|it| it.index == index).map(link::hash_of))
            }
        }
    }

    pub(crate) fn run(&self, span: &Span) -> Result<Vec<Entry>, ArchiveError> {
        let name = format::span_name(span);
        decode_run(self.object(&name, span.object)?, span)
            .ok_or(ArchiveError::Damaged(name, OTHER_ENTRIES))
    }

    pub(crate) fn page(&self, span: &Span) -> Result<Vec<Span>, ArchiveError> {
        let name = format::span_name(span);
        let page = Page::decode(&self.object(&name, span.object)?, span);
        page.map(|it| it.0).ok_or(ArchiveError::Damaged(name, OTHER_ENTRIES))
    }
}

const OTHER_ENTRIES: &str = "it has other entries than the manifest says";

/// Repeats a request for as long as an outage may last.
pub(crate) fn patiently<T>(
    request: impl Fn() -> Result<T, ArchiveError>,
) -> Result<T, ArchiveError> {
    // Over a narrow link, the first try alone may take minutes.
    let mut failed_at = None;
    loop {
        match request() {
            Err(ArchiveError::Unavailable(_))
                if failed_at.get_or_insert_with(Instant::now).elapsed() < OUTAGE_MAX =>
            {
                std::thread::sleep(OUTAGE_PAUSE);
            }
            outcome => return outcome,
        }
    }
}
