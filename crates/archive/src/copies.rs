//! Reads a copy that was made of a live archive, and has later runs than its newest manifest names.
//!
//! The tool listed all names first. By the time that it came to the manifests, only some
//! [old ones](Manifest::is_dead_manifest) were left. The runs were all there, and each proves itself by its name and its link.

use std::collections::BTreeMap;

use tidemark_core::archive::{Manifest, ObjectId, decode_entries, describe_run};
use tidemark_log::Index;

use crate::archive::{Archive, patiently};
use crate::error::ArchiveError;
use crate::format::{self, RUNS};
use crate::runs::AHEAD_BYTES_MAX;

/// The size to assume for a run, before it is read.
const RUN_BYTES: u64 = 8 << 20;

impl Archive {
    /// Adds the runs that continue a manifest.
    pub(crate) fn add_later_runs(&self, manifest: &mut Manifest) -> Result<(), ArchiveError> {
        let Some(next) = manifest.next else { return Ok(()) };
        let sized =
            self.longest_chain(manifest.number, next)?.into_iter().map(|it| (RUN_BYTES, it));
        let read = |archive: &Self, (first, id, name): (Index, ObjectId, String)| {
            let entries = decode_entries(archive.object(&name, id)?, first);
            Ok::<_, ArchiveError>(entries.and_then(|it| describe_run(&it, id)))
        };
        for run in self.in_order((sized, AHEAD_BYTES_MAX), read) {
            match run {
                Ok(Some(run)) if manifest.spans.last().is_none_or(|it| it.is_followed_by(&run)) => {
                    manifest.next = Some(run.last.index + 1);
                    manifest.anchor =
                        manifest.anchor.filter(|it| it.index > run.last.index).or(Some(run.last));
                    manifest.spans.push(run);
                }
                Err(why) if !why.is_loss() => return Err(why),
                _ => break,
            }
        }
        Ok(())
    }

    /// The runs that lead furthest from the entry `next`. Members that replace each other upload the same entries in other cuts.
    fn longest_chain(
        &self,
        number: u64,
        next: Index,
    ) -> Result<Vec<(Index, ObjectId, String)>, ArchiveError> {
        let mut folders = patiently(|| self.bucket.folders(RUNS))?;
        // A run may have been uploaded a little before the manifest.
        folders.retain(|it| {
            *it >= format::folder_of_runs(number.saturating_sub(format::MANIFESTS_PER_FOLDER))
        });
        let mut runs = Vec::new();
        for folder in folders {
            let names = patiently(|| self.bucket.names(&folder))?.into_iter();
            let names = names.filter(|it| !it.ends_with(format::PAGE));
            runs.extend(names.filter_map(|name| Some((format::span_of(&name)?, name))));
        }
        runs.retain(|((entries, _), _)| !entries.is_empty() && *entries.start() >= next);
        runs.sort_by_key(|((entries, _), _)| *entries.start());
        // By its first entry: how far the best run leads, and its place.
        let mut best: BTreeMap<Index, (Index, usize)> = BTreeMap::new();
        for (at, ((entries, _), _)) in runs.iter().enumerate().rev() {
            let reach = best.get(&(*entries.end() + 1)).map_or(*entries.end(), |it| it.0);
            let known = best.entry(*entries.start()).or_insert((reach, at));
            *known = (reach, at).max(*known);
        }
        let run_from = |first| best.get(&first).map(|it| &runs[it.1]);
        let chain = std::iter::successors(run_from(next), |((it, _), _)| run_from(*it.end() + 1));
        Ok(chain.map(|((entries, id), name)| (*entries.start(), *id, name.clone())).collect())
    }
}
