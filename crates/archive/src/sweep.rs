//! Deletes the objects that a manifest calls dead.

use std::collections::HashMap;

use tidemark_core::archive::{Manifest, ObjectId};

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::format::{self, BASES, DAMAGED, MANIFESTS, RUNS};

/// So many manifests are deleted to make room for one, unless fewer than [`MANIFESTS_MIN`] would be left.
const MANIFESTS_FOR_ROOM: usize = 4;
const MANIFESTS_MIN: usize = 2;

/// Deletes the dead runs, pages and objects of bases. That includes what members have uploaded in vain.
pub(crate) fn sweep(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    sweep_runs(archive, manifest)?;
    sweep_bases(archive, manifest)
}

/// Folders are in the order of their runs, so it stops at the first after the oldest live run that is wholly alive. A month has
/// millions of runs. An earlier folder may have a new run that was meant for an archive under the mount point.
fn sweep_runs(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    let oldest = manifest.spans.first().map(|it| it.first.max(manifest.pruned_through + 1));
    let mut has_met_oldest = false;
    for folder in archive.bucket.folders(RUNS)? {
        let runs = archive.bucket.names(&folder)?.into_iter();
        let runs = runs.filter_map(|name| Some((format::span_of(&name)?.0, name)));
        let (dead, alive): (Vec<_>, Vec<_>) =
            runs.partition(|(it, _)| manifest.is_dead_span(*it.end()));
        has_met_oldest |= alive.iter().any(|(it, _)| Some(*it.start()) <= oldest);
        if has_met_oldest && dead.is_empty() && !alive.is_empty() {
            break;
        }
        archive.bucket.delete(dead.into_iter().map(|(_, name)| name).collect())?;
    }
    Ok(())
}

fn sweep_bases(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    let mut dead: HashMap<ObjectId, Vec<String>> = HashMap::new();
    for folder in archive.bucket.folders(BASES)? {
        let born = folder.rsplit('/').next().and_then(|it| it.parse().ok());
        if born.is_some_and(|born| manifest.is_dead_base(born)) {
            for name in archive.bucket.names(&folder)? {
                if let Some(id) = format::id_of_base_object(name.trim_end_matches(DAMAGED)) {
                    dead.entry(id).or_default().push(name);
                }
            }
        }
    }
    for id in manifest.bases.iter().filter_map(|it| it.object) {
        if dead.is_empty() {
            break;
        }
        match archive.objects_of_base(id) {
            Ok(objects) => objects.iter().for_each(|it| _ = dead.remove(it)),
            // The list may come back, and name any object that is older than it. It is pruned in its time.
            Err(why) if why.is_loss() => dead.retain(|it, _| it.born() > id.born()),
            Err(why) => return Err(why),
        }
    }
    archive.bucket.delete(dead.into_values().flatten().collect())
}

/// Deletes the dead manifests, and the requests for a turn.
pub(crate) fn forget(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    let mut names = archive.bucket.names(MANIFESTS)?;
    names.retain(|it| {
        format::is_request_for_turn(it)
            || format::number_of_manifest(it).is_some_and(|it| manifest.is_dead_manifest(it))
    });
    archive.bucket.delete(names)
}

/// Deletes a few of the oldest manifests, so that a full store takes another.
pub(crate) fn make_room_for_manifest(archive: &Archive) -> Result<(), ArchiveError> {
    let names = archive.bucket.names(MANIFESTS)?;
    let mut numbers: Vec<_> =
        names.iter().filter_map(|it| format::number_of_manifest(it)).collect();
    numbers.sort_unstable();
    numbers.truncate(MANIFESTS_FOR_ROOM.min(numbers.len().saturating_sub(MANIFESTS_MIN)));
    archive.bucket.delete(numbers.into_iter().map(format::manifest_name).collect())
}
