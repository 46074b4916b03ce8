//! Checks the MANIFEST before RocksDB sees it, and undoes what a power cut left half done.
//!
//! A MANIFEST is complete and synced before `CURRENT` names it, and never changes afterwards. So any bad
//! byte in it is damage. RocksDB is more lenient: it ignores a short last record, and takes a zeroed
//! record header for padding. Whole snapshots would vanish, and RocksDB would delete their tables.
//!
//! A power cut can leave **a `CURRENT` that names no file**. RocksDB creates a MANIFEST and renames
//! `CURRENT` under one fsync of the directory, so the rename can survive alone. Nothing relied on that
//! MANIFEST yet, and the one before it is still there, so `CURRENT` is pointed back at that.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, absolute};

use tempfile::TempDir;
use tidemark_disk::RealDisk;

use crate::StoreError;
use crate::error::At;
use crate::files::durable;
use crate::migration::may_have_torn_manifest;
use crate::rows::rocks::manifest;

const CURRENT: &str = "CURRENT";

/// The MANIFEST that a database should open with.
pub(crate) struct ManifestRepair {
    name: String,
}

impl ManifestRepair {
    /// Reads the MANIFEST of `database`. Gives `None` if it needs no repair.
    pub fn needed(database: &Path) -> Result<Option<Self>, StoreError> {
        let damaged = |detail| StoreError::damaged(database, detail);
        let number = |name: &str| name.strip_prefix("MANIFEST-")?.parse::<u64>().ok();
        let read = |name: &str| {
            let path = database.join(name);
            fs::read(&path).map_err(|error| StoreError::unread(&path, &error))
        };
        let current = read(CURRENT)?;
        let current = String::from_utf8_lossy(&current).strip_suffix('\n').and_then(number);
        let current = current.ok_or_else(|| damaged("CURRENT is garbled"))?;
        let (mut newest, mut name) = (current, format!("MANIFEST-{current:06}"));
        // The directory may hold 100,000 blob files, so it is listed only if need be.
        if !database.join(&name).exists() {
            let manifests = durable::list(&RealDisk, database)?.into_iter().filter_map(|path| {
                let name = path.file_name()?.to_str()?;
                Some((number(name).filter(|&number| number <= current)?, name.to_owned()))
            });
            (newest, name) = manifests.max().ok_or_else(|| damaged("there is no MANIFEST"))?;
        }

        let bytes = read(&name)?;
        let is_half_appended =
            || manifest::is_only_short(&bytes) && may_have_torn_manifest(database);
        if manifest::file_checksums(&bytes).is_none() && !is_half_appended() {
            return Err(damaged("the MANIFEST is corrupt"));
        }
        Ok((newest != current).then_some(Self { name }))
    }

    /// Repairs a database that nobody has open. After a crash in here, it is repaired again.
    pub fn carry_out(&self, database: &Path) -> Result<(), StoreError> {
        tracing::warn!(?database, "undoing a write to the state that a power cut interrupted");
        let next = database.join("CURRENT.next");
        durable::write(&RealDisk, &next, format!("{}\n", self.name).as_bytes())?;
        durable::rename(&RealDisk, &next, &database.join(CURRENT))
    }

    /// A directory of links that reads as `database` will once it is repaired.
    pub fn preview(&self, database: &Path) -> Result<TempDir, StoreError> {
        let preview = TempDir::new().at(database)?;
        for file in durable::list(&RealDisk, database)? {
            let link = preview.path().join(file.file_name().unwrap_or_default());
            if link.ends_with(CURRENT) {
                fs::write(&link, format!("{}\n", self.name)).at(&link)?;
            } else {
                absolute(file).and_then(|file| symlink(file, &link)).at(&link)?;
            }
        }
        Ok(preview)
    }
}
