//! The names and the bytes of an archive's objects.
//!
//! ```text
//! manifests/<2^64 - 1 - number>              "TDMKarch" version body hash      S3 lists the newest first
//! manifests/-turn-<random>                   empty: a process asks the others to let it create one
//! runs/<born / 4096>/<first>-<last>-<id>     a run, or a page if the name ends in .page
//! bases/<born>/<id>                          a base's list of objects, and those objects
//! bases/<born>/<id>.damaged                  empty: a later base has found that object damaged
//! ```
//!
//! `version` has 4 little-endian bytes. [`tidemark_core::archive`] encodes the `body`, the runs and the pages.

use std::fmt::Write;
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use tidemark_core::archive::{Manifest, ObjectId, Span};
use tidemark_formats::{ARCHIVE, ClusterVersion};
use tidemark_log::Index;

use crate::error::ArchiveError;
use crate::seal::Seal;

pub(crate) const MANIFESTS: &str = "manifests";
pub(crate) const RUNS: &str = "runs";
pub(crate) const BASES: &str = "bases";
pub(crate) const PAGE: &str = ".page";
pub(crate) const DAMAGED: &str = ".damaged";
/// It is listed before any manifest.
const TURN: &str = "manifests/-turn-";
pub(crate) const MAGIC: &[u8] = b"TDMKarch";
/// The runs of so many manifests share a folder, which is about a quarter of an hour's.
pub(crate) const MANIFESTS_PER_FOLDER: u64 = 4096;

pub(crate) fn manifest_name(number: u64) -> String {
    format!("{MANIFESTS}/{:020}", u64::MAX - number)
}

pub(crate) fn number_of_manifest(name: &str) -> Option<u64> {
    let number = u64::MAX - name.rsplit('/').next()?.parse::<u64>().ok()?;
    (manifest_name(number) == name).then_some(number)
}

pub(crate) fn request_for_turn() -> String {
    format!("{TURN}{:016x}", RandomState::new().hash_one(0))
}

pub(crate) fn is_request_for_turn(name: &str) -> bool {
    name.starts_with(TURN)
}

pub(crate) fn folder_of_runs(born: u64) -> String {
    format!("{RUNS}/{:010}", born / MANIFESTS_PER_FOLDER)
}

pub(crate) fn span_name(span: &Span) -> String {
    let (folder, suffix) =
        (folder_of_runs(span.object.born()), if span.depth > 0 { PAGE } else { "" });
    format!("{folder}/{}-{}-{}{suffix}", span.first.0, span.last.index.0, hex(span.object))
}

/// The entries and the id of the run or the page with this name. Nothing that has another form of name is ever deleted.
pub(crate) fn span_of(name: &str) -> Option<(RangeInclusive<Index>, ObjectId)> {
    let mut parts = name.rsplit('/').next()?.trim_end_matches(PAGE).split('-');
    let mut index =
        || parts.next()?.parse().ok().filter(|it| (1..u64::MAX).contains(it)).map(Index);
    Some((index()?..=index()?, from_hex(parts.next()?)?))
}

pub(crate) fn base_object_name(id: ObjectId) -> String {
    format!("{BASES}/{:012}/{}", id.born(), hex(id))
}

pub(crate) fn id_of_base_object(name: &str) -> Option<ObjectId> {
    from_hex(name.rsplit('/').next()?).filter(|id| base_object_name(*id) == name)
}

fn hex(id: ObjectId) -> String {
    id.0.iter().fold(String::new(), |mut text, byte| {
        write!(text, "{byte:02x}").expect("a String takes any write");
        text
    })
}

fn from_hex(text: &str) -> Option<ObjectId> {
    let bytes =
        text.as_bytes().chunks(2).map(|it| u8::from_str_radix(str::from_utf8(it).ok()?, 16).ok());
    Some(ObjectId(bytes.collect::<Option<Vec<_>>>()?.try_into().ok()?))
}

/// A manifest's object.
pub(crate) fn seal_manifest(manifest: &Manifest, seal: &Seal) -> Bytes {
    let version = ARCHIVE.written_at(ClusterVersion::THIRD).to_le_bytes();
    let mut plain = [MAGIC, &version, &manifest.encode()].concat();
    plain.extend(seal.hash(&plain));
    seal.encrypt(plain.into())
}

/// The manifest with this `number`, from its `stored` object.
pub(crate) fn open_manifest(
    number: u64,
    stored: Bytes,
    seal: &Seal,
) -> Result<Manifest, ArchiveError> {
    let name = manifest_name(number);
    let damaged = |why| ArchiveError::Damaged(name.clone(), why);
    seal.check_suits(&stored, MAGIC)?;
    let plain = seal.decrypt(&name, stored)?;
    let body = plain.split_last_chunk().filter(|(body, hash)| seal.hash(body) == **hash);
    let body = body.and_then(|(body, _)| body.strip_prefix(MAGIC)?.split_first_chunk());
    let (version, body) = body.ok_or_else(|| damaged("it fails its hash"))?;
    let known = ARCHIVE.check(u32::from_le_bytes(*version), Path::new(&name));
    known.map_err(|why| ArchiveError::Refused(why.to_string()))?;
    let manifest = Manifest::decode(body).ok_or_else(|| damaged("it contradicts itself"))?;
    (manifest.number == number)
        .then_some(manifest)
        .ok_or_else(|| damaged("it is another manifest under this one's name"))
}
