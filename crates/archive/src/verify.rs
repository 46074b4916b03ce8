//! Reads every object that a manifest needs.

use std::collections::HashSet;

use tidemark_core::archive::{Manifest, ObjectId, Span};
use tidemark_kv::{has_corrupt_effects, link};
use tidemark_log::{Entry, Index};

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::format;
use crate::runs::AHEAD_BYTES_MAX;

/// The size to assume for an object of a base, before it is read.
const OBJECT_BYTES: u64 = 8 << 20;

impl Archive {
    /// Checks every object against its hash, and that the runs continue each other and the bases. It goes on after a
    /// fault, and passes each to `on_fault` in plain words. Only a store that does not answer ends it early.
    pub fn verify(
        &self,
        manifest: &Manifest,
        on_bytes: &mut dyn FnMut(usize),
        on_fault: &mut dyn FnMut(String),
    ) -> Result<(), ArchiveError> {
        let mut note = |what: &str, error| {
            if matches!(error, ArchiveError::Unavailable(_)) {
                return Err(error);
            }
            on_fault(format!("{what}: {error}"));
            Ok(())
        };
        let mut sound = HashSet::new();
        for (base, id) in manifest.bases.iter().filter_map(|it| Some((it, it.object?))) {
            let what = format!("the base of revision {}", base.index.0);
            let stored = match self.stored(id) {
                Ok(stored) => stored,
                Err(error) => {
                    note(&what, error)?;
                    continue;
                }
            };
            match self.lack_of_values(&stored) {
                Ok(Some((_, why))) => note(&what, ArchiveError::Refused(why))?,
                // A lost object is named below.
                Err(why) if !why.is_loss() => note(&what, why)?,
                _ => {}
            }
            let mut objects: Vec<_> = stored.objects().iter().copied().map(ObjectId).collect();
            objects.retain(|it| !sound.contains(it));
            let read = |archive: &Self, id| {
                archive.object(&format::base_object_name(id), id).map(|it| (id, it.len()))
            };
            let sized = objects.into_iter().map(|it| (OBJECT_BYTES, it));
            for outcome in self.in_order((sized, AHEAD_BYTES_MAX), read) {
                match outcome {
                    Ok((id, bytes)) => {
                        sound.insert(id);
                        on_bytes(bytes);
                    }
                    Err(error) => note(&what, error)?,
                }
            }
        }
        let entries = manifest.pruned_through + 1..=Index(u64::MAX);
        for run in self.read_runs(&manifest.spans, entries, AHEAD_BYTES_MAX) {
            let checked = run.and_then(|(span, entries)| {
                on_bytes(span.bytes as usize);
                check_run(manifest, &span, &entries)
            });
            checked.or_else(|error| note("the entries", error))?;
        }
        Ok(())
    }
}

fn check_run(manifest: &Manifest, span: &Span, entries: &[Entry]) -> Result<(), ArchiveError> {
    let why = if entries.iter().any(|it| has_corrupt_effects(it.kind, &it.payload)) {
        "an entry fails its own hash"
    } else if manifest.bases.iter().any(|base| contradicts(entries, base.index, base.hash)) {
        "it is of another history than the base before it"
    } else {
        return Ok(());
    };
    Err(ArchiveError::Damaged(format::span_name(span), why))
}

/// Whether the entry after `index` is among `entries`, and links to another than the one with this `hash`.
pub(crate) fn contradicts(entries: &[Entry], index: Index, hash: Option<u64>) -> bool {
    let next = entries.binary_search_by_key(&(index + 1), |it| it.index).ok();
    let link = next.and_then(|at| link::split(&entries[at].payload).0);
    link.zip(hash).is_some_and(|(link, hash)| link != hash)
}
