//! Gives a promotion's [inquiry](tidemark_core::promotion::Inquiry) the archive.
//!
//! A reservation is the object `promotions/<the old cluster's id>/<its number>`. It has a hash and then JSON, and is encrypted like
//! any other. No manifest names it, so no sweep deletes it and no restore reads it.

use tidemark_core::archive::Manifest;
use tidemark_core::promotion::{ArchiveAccess, Pledge};
use tidemark_log::{Entry, Index};

use crate::archive::Archive;
use crate::error::ArchiveError;

/// One order reads runs until it has so much.
const READ_BYTES: u64 = 4 << 20;

fn name_of(predecessor: u64, number: usize) -> String {
    format!("promotions/{predecessor:016x}/{number:04}")
}

impl ArchiveAccess for Archive {
    fn manifest(&self) -> Result<Option<Manifest>, String> {
        self.newest().map_err(|why| why.to_string())
    }

    fn reservation(&self, predecessor: u64, number: usize) -> Result<Option<Pledge>, String> {
        let name = name_of(predecessor, number);
        let plain = match self.bucket.get(&name).and_then(|it| self.seal.decrypt(&name, it)) {
            Err(ArchiveError::Missing(_)) => return Ok(None),
            read => read.map_err(|why| why.to_string())?,
        };
        let proved =
            plain.split_first_chunk().filter(|(hash, json)| **hash == self.seal.hash(json));
        let pledge = proved.and_then(|(_, json)| serde_json::from_slice(json).ok());
        pledge.map(Some).ok_or_else(|| ArchiveError::Damaged(name, "it fails its hash").to_string())
    }

    fn reserve(&self, number: usize, pledge: &Pledge) -> Result<(), String> {
        let json = serde_json::to_vec(pledge).expect("it has a JSON form");
        let stored = self.seal.encrypt([&self.seal.hash(&json)[..], &json].concat().into());
        let reserve = || {
            // A mount may have gone since the manifest was read, and no rival would see the folder beneath.
            let archive = self.pinned()?;
            archive.newest()?.ok_or_else(|| ArchiveError::Refused("it has vanished".to_owned()))?;
            archive.bucket.check_store()?;
            archive.bucket.create(&name_of(pledge.predecessor, number), stored)
        };
        reserve().map(drop).map_err(|why| why.to_string())
    }

    fn entries(&self, manifest: &Manifest, after: Index) -> Result<Vec<Entry>, String> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for run in self.read_runs(&manifest.spans, after + 1..=Index(u64::MAX), READ_BYTES) {
            let next = after + (entries.len() as u64 + 1);
            match run {
                Ok((span, run)) if span.first <= next => {
                    entries.extend(run.into_iter().filter(|it| it.index >= next));
                    bytes += span.bytes;
                }
                Err(why) if entries.is_empty() => return Err(why.to_string()),
                _ => break,
            }
            if bytes >= READ_BYTES {
                break;
            }
        }
        Ok(entries)
    }
}
