//! Finds the [`Holes`] of a manifest, by listing the store. It reads the pages and the lists of the bases, and no run.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use tidemark_core::archive::{Base, Flaw, Holes, Manifest, ObjectId, Span};
use tidemark_log::Index;
use tidemark_store::StoredBackup;

use crate::archive::{Archive, patiently};
use crate::error::ArchiveError;
use crate::format::{self, DAMAGED};
use crate::runs::AHEAD_BYTES_MAX;

/// A listing may lack what has just been stored, so a name that it lacks is asked for. Once it has been right so often, it is believed.
const DOUBTS_MAX: usize = 256;
/// The size to assume for the list of a base.
const LIST_BYTES: u64 = 8 << 20;

/// What a survey has found.
#[derive(Default)]
pub struct Survey {
    /// All that is wrong.
    pub holes: Holes,
    /// It has not looked for the runs up to this entry.
    pub skipped_through: Option<Index>,
    pub(crate) missing_runs: Vec<Span>,
}

impl Archive {
    /// Looks for all objects of the bases, and for the runs under the last `pages_max` pages.
    pub fn survey(&self, manifest: &Manifest, pages_max: usize) -> Result<Survey, ArchiveError> {
        let (mut survey, mut names) = (Survey::default(), Names::of(self));
        let ids = manifest.bases.iter().filter_map(|it| Some((LIST_BYTES, it.object?)));
        for (id, stored) in self.in_order((ids, AHEAD_BYTES_MAX), |it, id| (id, it.stored(id))) {
            if let Some((flaw, _)) = names.flaw_of(stored)? {
                survey.holes.add_base(id.born(), flaw);
            }
        }
        let mut pages = Vec::new();
        survey.take(manifest, manifest.spans.clone(), &mut names, &mut pages)?;
        while !pages.is_empty() {
            pages.sort_by_key(|it| it.first);
            let skipped = pages.drain(..pages.len().saturating_sub(pages_max));
            survey.skipped_through =
                skipped.map(|it| it.last.index).max().max(survey.skipped_through);
            let sized = std::mem::take(&mut pages).into_iter().map(|it| (0, it));
            for (read, page) in self.in_order((sized, 1), |it, page| (it.page(&page), page)) {
                match read {
                    Ok(spans) => survey.take(manifest, spans, &mut names, &mut pages)?,
                    Err(why) if why.is_loss() => {
                        survey.holes.add_entries(page.first..=page.last.index);
                    }
                    Err(why) => return Err(why),
                }
            }
        }
        Ok(survey)
    }

    /// What is wrong with one base, and the words for that.
    pub(crate) fn flaw_of(&self, base: &Base) -> Result<Option<(Flaw, String)>, ArchiveError> {
        base.object.map_or(Ok(None), |id| Names::of(self).flaw_of(self.stored(id)))
    }

    /// Those of a backup's objects that the store lacks, or that have been found damaged.
    pub(crate) fn lost_objects(
        &self,
        stored: &StoredBackup,
    ) -> Result<Vec<ObjectId>, ArchiveError> {
        Names::of(self).lost_objects(stored)
    }
}

impl Survey {
    /// Looks for the runs among `spans`, and adds the others to `pages`.
    fn take(
        &mut self,
        manifest: &Manifest,
        spans: Vec<Span>,
        names: &mut Names<'_>,
        pages: &mut Vec<Span>,
    ) -> Result<(), ArchiveError> {
        for span in spans.into_iter().filter(|it| !manifest.is_dead_span(it.last.index)) {
            if span.depth > 0 {
                pages.push(span);
            } else if !names.has(&format::span_name(&span))? {
                self.holes.add_entries(span.first..=span.last.index);
                self.missing_runs.push(span);
            }
        }
        Ok(())
    }
}

/// The hashes of the names in each folder that has been listed.
struct Names<'a> {
    archive: &'a Archive,
    folders: HashMap<String, HashSet<u64>>,
    hasher: RandomState,
    doubts: usize,
}

impl<'a> Names<'a> {
    fn of(archive: &'a Archive) -> Self {
        Self { archive, folders: HashMap::new(), hasher: RandomState::new(), doubts: 0 }
    }

    fn is_listed(&mut self, name: &str) -> Result<bool, ArchiveError> {
        let (folder, _) = name.rsplit_once('/').expect("each object is in a folder");
        if !self.folders.contains_key(folder) {
            let names = patiently(|| self.archive.bucket.names(folder))?;
            let hashes = names.iter().map(|it| self.hasher.hash_one(it.as_str())).collect();
            self.folders.insert(folder.to_owned(), hashes);
        }
        Ok(self.folders[folder].contains(&self.hasher.hash_one(name)))
    }

    fn has(&mut self, name: &str) -> Result<bool, ArchiveError> {
        let is_there = self.is_listed(name)?
            || (self.doubts < DOUBTS_MAX && patiently(|| self.archive.bucket.has(name))?);
        self.doubts += usize::from(!is_there);
        Ok(is_there)
    }

    fn lost_objects(&mut self, stored: &StoredBackup) -> Result<Vec<ObjectId>, ArchiveError> {
        let mut lost = Vec::new();
        for id in stored.objects().iter().copied().map(ObjectId) {
            let name = format::base_object_name(id);
            // Somebody may have put a good copy in its place.
            if !self.has(&name)?
                || (self.is_listed(&format!("{name}{DAMAGED}"))?
                    && !self.archive.is_sound(id).unwrap_or(false))
            {
                lost.push(id);
            }
        }
        Ok(lost)
    }

    fn flaw_of(
        &mut self,
        stored: Result<StoredBackup, ArchiveError>,
    ) -> Result<Option<(Flaw, String)>, ArchiveError> {
        let flaw = stored.and_then(|stored| {
            if let Some(id) = self.lost_objects(&stored)?.first() {
                let name = format::base_object_name(*id);
                return Ok(Some((Flaw::Broken, format!("{name} is missing or damaged"))));
            }
            self.archive.lack_of_values(&stored)
        });
        match flaw {
            Err(why) if why.is_loss() => Ok(Some((Flaw::Broken, why.to_string()))),
            flaw => flaw,
        }
    }
}
