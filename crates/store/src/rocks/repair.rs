//! Checks the MANIFEST before RocksDB sees it, and undoes what a power cut left half done.
//!
//! RocksDB is too lenient in one way: it takes a zeroed record header for padding and skips the
//! rest of that block silently, so that whole snapshots vanish. And it is too strict in two:
//!
//! - **A torn append to the MANIFEST** that kept its length and lost a sector. RocksDB forgives
//!   only a MANIFEST that is short.
//! - **A `CURRENT` that names no file.** RocksDB creates a MANIFEST and renames `CURRENT` under one
//!   fsync of the directory, so the rename can survive alone.
//!
//! Either way nothing relied on the lost write yet, and the state before it is whole. Without
//! this repair, one power cut could cost every node its state. The result is opened with all the usual
//! checks, so a mistaken repair gives an older state or a damaged one, never a wrong one.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, absolute};

use tempfile::TempDir;
use tidemark_disk::RealDisk;

use crate::StoreError;
use crate::durable;
use crate::error::At;
use crate::rocks::manifest;

const CURRENT: &str = "CURRENT";

/// The MANIFEST that a database should open with.
pub(crate) struct ManifestRepair {
    name: String,
    bytes: Vec<u8>,
}

impl ManifestRepair {
    /// Reads the MANIFEST of `database`. Gives `None` if it needs no repair.
    pub fn needed(database: &Path) -> Result<Option<Self>, StoreError> {
        let damaged = |detail| StoreError::damaged(database, detail);
        let number = |name: &str| name.strip_prefix("MANIFEST-")?.parse::<u64>().ok();
        let current = fs::read(database.join(CURRENT)).at(&database.join(CURRENT))?;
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

        let mut bytes = fs::read(database.join(&name)).at(database)?;
        let intact =
            manifest::intact_len(&bytes).ok_or_else(|| damaged("the MANIFEST is corrupt"))?;
        let needed = newest != current || intact < bytes.len();
        bytes.truncate(intact);
        Ok(needed.then_some(Self { name, bytes }))
    }

    /// Repairs a database that nobody has open. After a crash in here, it is repaired again.
    pub fn carry_out(&self, database: &Path) -> Result<(), StoreError> {
        tracing::warn!(?database, "undoing a write to the state that a power cut interrupted");
        let (manifest, next) = (database.join(&self.name), database.join("CURRENT.next"));
        let file = File::options().write(true).open(&manifest).at(&manifest)?;
        file.set_len(self.bytes.len() as u64).and_then(|()| file.sync_all()).at(&manifest)?;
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
            } else if link.ends_with(&self.name) {
                fs::write(&link, &self.bytes).at(&link)?;
            } else {
                absolute(file).and_then(|file| symlink(file, &link)).at(&link)?;
            }
        }
        Ok(preview)
    }
}
