//! Deletes the objects that a manifest calls dead.

use std::collections::HashSet;

use tidemark_core::archive::Manifest;

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::format::{self, BASES, MANIFESTS, RUNS};

/// Deletes the dead runs, pages and objects of bases. That includes what members have uploaded in vain.
pub(crate) fn sweep(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    sweep_runs(archive, manifest)?;
    sweep_bases(archive, manifest)
}

/// Folders are in the order of their runs, so it stops at the first that is wholly alive. A month has millions of runs.
fn sweep_runs(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    for folder in archive.bucket.folders(RUNS)? {
        let runs = archive.bucket.names(&folder)?.into_iter();
        let runs = runs.filter_map(|name| Some((format::last_of_span(&name)?, name)));
        let (dead, alive): (Vec<_>, Vec<_>) =
            runs.partition(|(last, _)| manifest.is_dead_span(*last));
        if dead.is_empty() && !alive.is_empty() {
            break;
        }
        archive.bucket.delete(dead.into_iter().map(|(_, name)| name).collect())?;
    }
    Ok(())
}

fn sweep_bases(archive: &Archive, manifest: &Manifest) -> Result<(), ArchiveError> {
    let mut dead = HashSet::new();
    for folder in archive.bucket.folders(BASES)? {
        let born = folder.rsplit('/').next().and_then(|it| it.parse().ok());
        if born.is_some_and(|born| manifest.is_dead_base(born)) {
            dead.extend(
                archive
                    .bucket
                    .names(&folder)?
                    .iter()
                    .filter_map(|it| format::id_of_base_object(it)),
            );
        }
    }
    for id in manifest.bases.iter().filter_map(|it| it.object) {
        if !dead.is_empty() {
            archive.objects_of_base(id)?.iter().for_each(|it| _ = dead.remove(it));
        }
    }
    archive.bucket.delete(dead.into_iter().map(format::base_object_name).collect())
}

/// Deletes the manifests below a number.
pub(crate) fn forget(archive: &Archive, below: u64) -> Result<(), ArchiveError> {
    let mut names = archive.bucket.names(MANIFESTS)?;
    names.retain(|it| format::number_of_manifest(it).is_some_and(|number| number < below));
    archive.bucket.delete(names)
}
