//! What a checkpoint consists of. It is sent first, and both ends keep it on disk.
//!
//! ```text
//! listing = "TDMKckpt" backup_version state_version body crc32c
//! body    = id source term index hash count (name_len size crc name)*
//! ```
//!
//! Numbers are LEB128, except the last: four little-endian bytes over all that comes before.
//! Later versions may change the body, and nothing around it. Version 1 had only the body and the
//! checksum.

use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use prost::encoding::encode_varint;
use rust_rocksdb::{DB, FileType};
use tidemark_formats::{BACKUP, STATE};
use tidemark_kv::Progress;
use tidemark_log::{Index, Position, Term};

use crate::blobs::{BlobList, LIST_FILE};
use crate::checksum::crc32c;
use crate::database::{Database, live_files};
use crate::error::At;
use crate::rocks::layout::numbers;
use crate::rocks::manifest;
use crate::{FileInfo, StoreError};

const MAGIC: &[u8] = b"TDMKckpt";

/// The files of one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Names the checkpoint.
    pub id: u64,
    /// Names the database that it was taken from. Files of different sources are never mixed,
    /// whatever their names: two copies of one database go on to use the same ones.
    pub source: u64,
    /// What the checkpoint has applied.
    pub progress: Progress,
    /// Its files.
    pub files: Vec<FileInfo>,
}

impl Listing {
    /// The size of all files together.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, file| sum.saturating_add(file.size))
    }

    /// The listing as it is sent and stored.
    pub fn encode(&self) -> Vec<u8> {
        let Progress { position: Position { term, index }, hash } = self.progress;
        let mut out = MAGIC.to_vec();
        for version in [BACKUP.newest(), STATE.newest()] {
            encode_varint(version.into(), &mut out);
        }
        for number in [self.id, self.source, term.0, index.0, hash, self.files.len() as u64] {
            encode_varint(number, &mut out);
        }
        for file in &self.files {
            for number in [file.name.len() as u64, file.size, file.crc.into()] {
                encode_varint(number, &mut out);
            }
            out.extend_from_slice(file.name.as_bytes());
        }
        out.extend_from_slice(&crc32c(&out).to_le_bytes());
        out
    }

    /// Reads a listing from anyone. Its names are distinct and safe to use as paths. An error is
    /// either damage or an unknown format, and names `place` as where the bytes came from.
    pub fn decode(bytes: &[u8], place: &Path) -> Result<Self, StoreError> {
        let damaged = || StoreError::damaged(place, "the list of files fails its checks");
        let (bytes, crc) = bytes.split_last_chunk().ok_or_else(damaged)?;
        if crc32c(bytes) != u32::from_le_bytes(*crc) {
            return Err(damaged());
        }
        let listing = if let Some(mut rest) = bytes.strip_prefix(MAGIC) {
            for format in [BACKUP, STATE] {
                let version = numbers(&mut rest).and_then(|[it]| u32::try_from(it).ok());
                format.check(version.ok_or_else(damaged)?, place)?;
            }
            Self::decode_body(rest).ok_or_else(damaged)?
        } else {
            let listing = Self::decode_body(bytes).ok_or_else(damaged)?;
            // Version 1 did not name the state's version, but only version 2 has a list of values.
            let lists_values = listing.files.iter().any(|file| file.name == LIST_FILE);
            STATE.check(if lists_values { 2 } else { 1 }, place)?;
            listing
        };
        let mut names = HashSet::new();
        let mut files = listing.files.iter();
        if !files.all(|file| FileInfo::is_valid_name(&file.name) && names.insert(&file.name)) {
            return Err(damaged());
        }
        Ok(listing)
    }

    fn decode_body(mut bytes: &[u8]) -> Option<Self> {
        let [id, source, term, index, hash, count] = numbers(&mut bytes)?;
        let mut files = Vec::new();
        for _ in 0..count {
            let [name_len, size, crc] = numbers(&mut bytes)?;
            let name = str::from_utf8(bytes.split_off(..name_len as usize)?).ok()?;
            files.push(FileInfo { name: name.to_owned(), size, crc: crc.try_into().ok()? });
        }
        let position = Position { term: Term(term), index: Index(index) };
        bytes.is_empty().then_some(Self {
            id,
            source,
            progress: Progress { position, hash },
            files,
        })
    }
}

/// The files of a database as last flushed.
pub(crate) struct LiveFiles {
    /// Tables and files of values, which never change.
    pub data: Vec<FileInfo>,
    pub manifest_name: String,
    /// The MANIFEST, as far as it describes `data`.
    pub manifest: Vec<u8>,
    /// The list of the values among `data`.
    pub values: Vec<u8>,
}

impl LiveFiles {
    /// All but the values. The caller keeps RocksDB from deleting files meanwhile.
    ///
    /// This may wait for a flush to end, so the caller must hold nothing that a flush needs.
    pub fn read(db: &DB, directory: &Path) -> Result<Self, StoreError> {
        let files = live_files(db, directory)?;
        let bad_manifest = || StoreError::damaged(directory, "the MANIFEST is unreadable");
        let descriptor = files.iter().find(|file| file.file_type() == FileType::DescriptorFile);
        let descriptor = descriptor.ok_or_else(bad_manifest)?;
        let manifest_name = descriptor.relative_filename_lossy().into_owned();
        let path = directory.join(&manifest_name);
        let mut manifest = vec![0; descriptor.size() as usize];
        File::open(&path).and_then(|mut file| file.read_exact(&mut manifest)).at(&path)?;

        let checksums = manifest::file_checksums(&manifest).ok_or_else(bad_manifest)?;
        let mut data = Vec::new();
        for file in &files {
            if file.file_type() == FileType::TableFile {
                let crc = *checksums.get(&file.file_number()).ok_or_else(bad_manifest)?;
                let name = file.relative_filename_lossy().into_owned();
                data.push(FileInfo { name, size: file.size(), crc });
            }
        }
        Ok(Self { data, manifest_name, manifest, values: Vec::new() })
    }

    pub fn with_values(self, values: &BlobList) -> Self {
        Self { data: values.files().chain(self.data).collect(), values: values.encode(), ..self }
    }

    /// Runs `task` on the live files, none of which is deleted before it returns.
    pub fn pinned<T>(
        database: &Database,
        task: impl FnOnce(Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        database.db.disable_file_deletions().at(&database.path)?;
        // The list is taken after the rows, so it reaches as far, and must still have all that they name.
        let (values, horizon) = (&database.values, database.values.horizon());
        values.pin(horizon);
        let result = Self::read(&database.db, &database.path)
            .and_then(|rows| values.pinned(|list| task(rows.with_values(list))));
        values.unpin(horizon);
        database.db.enable_file_deletions().at(&database.path)?;
        result.map_err(|error| if error.is_damage() { database.fail(error) } else { error })
    }
}
