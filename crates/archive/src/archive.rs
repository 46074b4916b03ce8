//! Reads an archive's objects, and proves each before it returns it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidemark_core::archive::{Manifest, ObjectId, Page, Span, decode_run};
use tidemark_log::Entry;

use crate::bucket::Bucket;
use crate::error::ArchiveError;
use crate::format::{self, MANIFESTS};
use crate::location::Location;
use crate::seal::Seal;

/// A reader's threads for TLS.
const THREADS: usize = 4;
/// A manifest that is listed may be deleted before it is read, if the reader pauses.
const LOOKS_MAX: usize = 3;
/// A failure at the start is more likely a wrong address than an outage, so it is reported soon.
const FIRST_TRIES_MAX: usize = 5;
/// A restore or a base takes hours, and outlasts an outage of this length.
const OUTAGE_MAX: Duration = Duration::from_mins(2);
const OUTAGE_PAUSE: Duration = Duration::from_millis(500);

/// An archive that can only be read.
#[derive(Clone)]
pub struct Archive {
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) seal: Arc<Seal>,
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
        Ok(Self { bucket: Arc::new(Bucket::open(location, threads)?), seal: Arc::new(seal) })
    }

    /// Whether a directory holds an archive, and not a plain backup.
    pub fn is_in(directory: &std::path::Path) -> bool {
        directory.join(MANIFESTS).is_dir()
    }

    /// The newest manifest.
    pub fn manifest(&self) -> Result<Manifest, ArchiveError> {
        let is_passing = |it: &Result<_, _>| matches!(it, Err(ArchiveError::Unavailable(_)));
        let mut tries = std::iter::repeat_with(|| self.newest(None)).take(FIRST_TRIES_MAX - 1);
        let newest = tries.find(|it| !is_passing(it)).unwrap_or_else(|| self.newest(None))?;
        newest.ok_or_else(|| {
            ArchiveError::Refused("there is no archive: it has no manifest".to_owned())
        })
    }

    /// The cluster that has written to it last, if any has.
    pub fn owner(&self) -> Result<Option<u64>, ArchiveError> {
        Ok(self.newest(None)?.map(|it| it.cluster_id))
    }

    /// The newest manifest, if there is any. One that this process has just `created` need not be read, nor yet be listed.
    pub(crate) fn newest(
        &self,
        created: Option<Manifest>,
    ) -> Result<Option<Manifest>, ArchiveError> {
        let mut looks = 0;
        loop {
            let names = self.bucket.first_names(MANIFESTS)?;
            let listed = names.iter().filter_map(|it| format::number_of_manifest(it)).max();
            let Some(number) =
                listed.filter(|it| created.as_ref().is_none_or(|own| own.number < *it))
            else {
                return Ok(created);
            };
            looks += 1;
            match self.bucket.get(&format::manifest_name(number)) {
                Err(ArchiveError::Missing(_)) if looks < LOOKS_MAX => {}
                stored => return format::open_manifest(number, stored?, &self.seal).map(Some),
            }
        }
    }

    pub(crate) fn object(&self, name: &str, id: ObjectId) -> Result<Bytes, ArchiveError> {
        let plain = self.seal.decrypt(name, patiently(|| self.bucket.get(name))?)?;
        let is_proved = ObjectId::new(id.born(), self.seal.hash(&plain)) == id;
        is_proved
            .then_some(plain)
            .ok_or_else(|| ArchiveError::Damaged(name.to_owned(), "it fails its hash"))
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
    let began = Instant::now();
    loop {
        match request() {
            Err(ArchiveError::Unavailable(_)) if began.elapsed() < OUTAGE_MAX => {
                std::thread::sleep(OUTAGE_PAUSE);
            }
            outcome => return outcome,
        }
    }
}
