//! The node from which an archive is written.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tidemark_core::archive::{Claim, Standing, Trail};
use tidemark_log::{Entry, Index};
use tidemark_store::{Donors, Losses};

use crate::archive::Archive;
use crate::error::ArchiveError;

/// A member itself, or the node that `tidemark backup` has chosen. It is the only donor of its state.
pub trait Ledger: Donors + Send {
    /// What it knows of itself now, unless it does not serve.
    fn standing(&self) -> Option<Standing>;

    /// Its cluster's claim to an earlier cluster's archive. A backup makes none.
    fn claim(&self) -> Option<Claim> {
        None
    }

    /// What earlier processes of the node have kept of its history.
    fn trail(&self) -> Trail {
        Trail::default()
    }

    /// How far its time of day is ahead of this machine's, in milliseconds.
    fn clock_ahead(&self) -> i64 {
        0
    }

    /// The first of these committed entries, and as many more as fit into `bytes_max`. There is none if the log has dropped the first.
    fn entries(
        &self,
        entries: RangeInclusive<Index>,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, String>;

    /// Fails if writing under `directory`, which may not exist yet, would take room that a node needs.
    fn check_room(&self, _directory: &Path) -> Result<(), String> {
        Ok(())
    }

    /// Is told before each object of a base is sent, and may wait. After the checkpoint, most are tables.
    fn note_base_upload(&self, _bytes: usize, _is_after_checkpoint: bool) {}

    /// Is told once a base has been uploaded.
    fn note_findings(&self, _findings: Findings) {}
}

/// What the taker of a base has learnt on the way.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// What the cluster could not give it.
    pub losses: Losses,
    /// The objects of the last base that were missing or damaged. What they held has been sent again.
    pub lost_objects: Vec<String>,
    /// The size of the last base's objects that it has taken over without reading them.
    pub unread_bytes: u64,
}

/// This machine's time of day, in milliseconds since 1970.
pub fn unix_millis() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Stores an object, unless that would take room which the node needs.
pub(crate) fn put(
    archive: &Archive,
    ledger: &dyn Ledger,
    name: &str,
    stored: Bytes,
) -> Result<(), ArchiveError> {
    check_room(archive, ledger)?;
    archive.bucket.put(name, stored)
}

pub(crate) fn check_room(archive: &Archive, ledger: &dyn Ledger) -> Result<(), ArchiveError> {
    archive
        .bucket
        .directory
        .as_deref()
        .map_or(Ok(()), |it| ledger.check_room(it).map_err(ArchiveError::Refused))
}
