//! The list of the files in a checkpoint or a backup. That of a checkpoint has no blob files.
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
use std::path::Path;

use prost::encoding::encode_varint;
use tidemark_formats::{BACKUP, ClusterVersion, Format, STATE};
use tidemark_kv::Progress;
use tidemark_log::{Index, Position, Term};

use crate::blobs::{DAMAGE_FILE, LIST_FILE};
use crate::error::StoreError;
use crate::files::checksum::{FileInfo, crc32c};
use crate::files::objects::is_blob_file;
use crate::migration::{PRUNED_FILE, version_of_unversioned_backup};
use crate::varint::numbers;

pub(super) const LISTING: &str = "LISTING";
/// The directories in which a node lists its raw files.
pub(super) const LOG: &str = "log";
pub(super) const LIVE: &str = "state/db-1-0";
pub(super) const DAMAGED: &str = "state/damaged";
const MAGIC: &[u8] = b"TDMKckpt";

/// The files of one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Identifies the checkpoint.
    pub id: u64,
    /// Names the database that it was taken from. Files of different sources are never mixed,
    /// whatever their names: two copies of one database go on to use the same ones.
    pub source: u64,
    /// The version of its cluster, which chooses its formats.
    pub cluster_version: ClusterVersion,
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

    /// Each of its files, with a number that identifies the file's contents among those of every
    /// checkpoint. A receiver may keep a file from an earlier checkpoint only if the two are equal.
    ///
    /// A CRC finds damage, but does not identify contents: all data of one length that ends with
    /// its own CRC has the same one. So each file is identified by where its contents come from.
    ///
    /// | File | Identified by | Otherwise |
    /// |---|---|---|
    /// | Any other | The checkpoint | Monday's blob list, which ends with its own CRC, passes for Tuesday's |
    /// | A table | The database | Two copies of a database use the same names |
    pub(super) fn fingerprints(&self) -> impl Iterator<Item = (&FileInfo, u64)> {
        self.files.iter().map(move |file| {
            let origin = if is_table(&file.name) { self.source } else { self.id };
            let numbers = [origin, file.size, file.crc.into()];
            let bytes =
                [numbers.map(u64::to_le_bytes).as_flattened(), file.name.as_bytes()].concat();
            (file, crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes))
        })
    }

    /// The listing as it is sent and stored.
    pub fn encode(&self) -> Vec<u8> {
        let Progress { position: Position { term, index }, hash } = self.progress;
        let mut out = MAGIC.to_vec();
        for format in [BACKUP, STATE] {
            encode_varint(format.written_at(self.cluster_version).into(), &mut out);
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

    /// Decodes a listing from an untrusted source. Its names are then distinct and safe to use as paths. An error is
    /// either damage or an unknown format, and names `place` as where the bytes came from.
    pub fn decode(bytes: &[u8], place: &Path) -> Result<Self, StoreError> {
        Self::decode_with(bytes, place, is_valid_name)
    }

    /// Like [`Self::decode`], for a listing whose names follow another rule.
    pub(super) fn decode_with(
        bytes: &[u8],
        place: &Path,
        is_valid_name: fn(&str) -> bool,
    ) -> Result<Self, StoreError> {
        let damaged = || StoreError::damaged(place, "the list of files fails its checks");
        let (bytes, crc) = bytes.split_last_chunk().ok_or_else(damaged)?;
        if crc32c(bytes) != u32::from_le_bytes(*crc) {
            return Err(damaged());
        }
        let listing = if let Some(mut rest) = bytes.strip_prefix(MAGIC) {
            let mut take_version = |format: Format| {
                let version = numbers(&mut rest).and_then(|[it]| u32::try_from(it).ok());
                let version = version.ok_or_else(damaged)?;
                format.check(version, place).map(|()| version).map_err(StoreError::from)
            };
            take_version(BACKUP)?;
            let cluster_version = ClusterVersion::of_state(take_version(STATE)?);
            Self { cluster_version, ..Self::decode_body(rest).ok_or_else(damaged)? }
        } else {
            let listing = Self::decode_body(bytes).ok_or_else(damaged)?;
            STATE.check(version_of_unversioned_backup(&listing.files), place)?;
            listing
        };
        let mut names = HashSet::new();
        let mut files = listing.files.iter();
        if !files.all(|file| is_valid_name(&file.name) && names.insert(&file.name)) {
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
            cluster_version: ClusterVersion::OLDEST,
            progress: Progress { position, hash },
            files,
        })
    }
}

/// A table never changes, so it is shared by links.
pub(super) fn is_table(name: &str) -> bool {
    Path::new(name).extension().is_some_and(|extension| extension == "sst")
}

/// Whether `name` is a blob file, or describes those.
pub(super) fn is_of_blobs(name: &str) -> bool {
    is_blob_file(name) || [LIST_FILE, DAMAGE_FILE].contains(&name)
}

/// Whether `name` is one that a checkpoint holds. No such name leads out of its directory.
pub(super) fn is_valid_name(name: &str) -> bool {
    let number = (name.strip_suffix(".sst"))
        .or(name.strip_suffix(".values"))
        .or(name.strip_suffix(".slots"))
        .or(name.strip_prefix("MANIFEST-"));
    let is_number = |digits: &str| {
        (1..=20).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
    };
    ["CURRENT", LIST_FILE, DAMAGE_FILE, PRUNED_FILE].contains(&name)
        || number.is_some_and(is_number)
}

/// Whether a node may list this among its raw files. No such name leads out of the copy's directory.
pub(super) fn is_valid_path(path: &str) -> bool {
    let is_of_log = |name: &str| {
        let number = name.strip_suffix(".seg");
        name == "list.a" || number.is_some_and(|it| it.bytes().all(|byte| byte.is_ascii_digit()))
    };
    match path.rsplit_once('/') {
        Some((LOG, name)) => is_of_log(name),
        Some((LIVE | DAMAGED, name)) => is_valid_name(name),
        _ => false,
    }
}
