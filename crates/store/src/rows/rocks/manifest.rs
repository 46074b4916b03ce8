//! Reads RocksDB's MANIFEST, to check it and to find the checksum of each table.
//!
//! RocksDB records a table's checksum when it writes the table. With that checksum, whoever streams
//! the file can verify it, at their own pace and past the page cache. A checksum that was computed
//! at sending time would vouch for a file that is already corrupt.
//!
//! We parse the format ourselves for two reasons. RocksDB's C interface cuts these binary checksums
//! at the first zero byte, and its own verification is one call that reads everything at full speed.
//! Anything unexpected is an error, and the tests check real files against the result, so a change
//! of the format cannot pass unnoticed.

use std::collections::HashMap;

use prost::encoding::decode_varint;

use crate::files::checksum::crc32c;
use crate::varint::numbers;

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;

/// A table that a MANIFEST lists.
pub(super) struct ListedTable {
    pub number: u64,
    pub size: u64,
    /// Its first key and its last.
    pub first: Box<[u8]>,
    pub last: Box<[u8]>,
    /// Its lowest sequence number and its highest.
    pub sequences: [u64; 2],
}

/// What the edits of a MANIFEST add up to.
#[derive(Default)]
struct Contents {
    checksums: HashMap<u64, u32>,
    live_tables: HashMap<u64, ListedTable>,
}

/// The CRC-32C of every table and blob file that `manifest` ever added, by file number.
/// It is `None` if any byte of `manifest` is bad.
pub(crate) fn file_checksums(manifest: &[u8]) -> Option<HashMap<u64, u32>> {
    read(manifest).map(|contents| contents.checksums)
}

/// The tables that `manifest` has added and not deleted, unless any of its bytes is bad.
pub(super) fn live_tables(manifest: &[u8]) -> Option<Vec<ListedTable>> {
    read(manifest).map(|contents| contents.live_tables.into_values().collect())
}

fn read(manifest: &[u8]) -> Option<Contents> {
    let (mut contents, mut offset) = (Contents::default(), 0);
    while offset < manifest.len() {
        read_edit(&next_edit(manifest, &mut offset)?, &mut contents)?;
    }
    Some(contents)
}

/// Whether the only fault of `manifest` is that it ends within its last record.
pub(super) fn is_only_short(manifest: &[u8]) -> bool {
    let mut intact = 0;
    while next_edit(manifest, &mut intact).is_some() {}
    let is_short = match manifest[intact..] {
        [_, _, _, _, l0, l1, _, ref body @ ..] => body.len() < u16::from_le_bytes([l0, l1]).into(),
        _ => true,
    };
    // A flipped bit in a length would leave whole records after it.
    is_short && (intact..manifest.len()).all(|at| fragment(manifest, at).is_none())
}

/// Joins the fragments of the edit at `offset`, and moves past it if it is whole.
fn next_edit(manifest: &[u8], offset: &mut usize) -> Option<Vec<u8>> {
    let (mut at, mut edit) = (*offset, Vec::new());
    loop {
        if BLOCK_BYTES - at % BLOCK_BYTES < HEADER_BYTES {
            at = at.next_multiple_of(BLOCK_BYTES);
        }
        let found @ (_, bytes) = fragment(manifest, at)?;
        edit.extend_from_slice(bytes);
        at += HEADER_BYTES + bytes.len();
        if ends_edit(found) {
            *offset = at;
            return Some(edit);
        }
    }
}

/// The kind and the bytes of the fragment at `offset`, if it passes its checksum.
fn fragment(manifest: &[u8], offset: usize) -> Option<(u8, &[u8])> {
    let record = manifest.get(offset..)?;
    let [c0, c1, c2, c3, l0, l1, kind @ 1..=4] = *record.first_chunk()? else { return None };
    let checked =
        record.get(HEADER_BYTES - 1..HEADER_BYTES + usize::from(u16::from_le_bytes([l0, l1])))?;
    let masked = crc32c(checked).rotate_right(15).wrapping_add(0xa282_ead8);
    (masked == u32::from_le_bytes([c0, c1, c2, c3])).then_some((kind, &checked[1..]))
}

fn ends_edit((kind, _): (u8, &[u8])) -> bool {
    const WHOLE: u8 = 1;
    const LAST: u8 = 4;
    kind == WHOLE || kind == LAST
}

/// The tags are those of `db/version_edit.h`.
fn read_edit(mut edit: &[u8], Contents { checksums, live_tables }: &mut Contents) -> Option<()> {
    const DELETED_TABLE: u64 = 6;
    const NEW_TABLE: u64 = 103;
    const NEW_BLOB_FILE: u64 = 400;
    const BLOB_GARBAGE: u64 = 401;
    const SKIPPABLE: u64 = 1 << 13;
    const TABLE_FIELDS_END: u64 = 1;
    const TABLE_CHECKSUM: u64 = 7;
    const BLOB_FIELDS_END: u64 = 0;

    let edit = &mut edit;
    while !edit.is_empty() {
        match decode_varint(edit).ok()? {
            NEW_TABLE => {
                let [_level, number, size] = numbers(edit)?;
                // Each key is followed by its kind and its sequence number.
                let mut key = || Some(sized(edit)?.split_last_chunk::<8>()?.0.into());
                let (first, last, sequences) = (key()?, key()?, numbers(edit)?);
                live_tables.insert(number, ListedTable { number, size, first, last, sequences });
                let fields = fields(edit, TABLE_FIELDS_END)?;
                let (_, checksum) = fields.into_iter().find(|&(tag, _)| tag == TABLE_CHECKSUM)?;
                checksums.insert(number, u32::from_be_bytes(checksum.try_into().ok()?));
            }
            NEW_BLOB_FILE => {
                let [number, _count, _bytes] = numbers(edit)?;
                let (_method, checksum) = (sized(edit)?, sized(edit)?);
                checksums.insert(number, u32::from_be_bytes(checksum.try_into().ok()?));
                fields(edit, BLOB_FIELDS_END)?;
            }
            // An edit that moves a table to another level deletes it first.
            DELETED_TABLE => _ = live_tables.remove(&numbers::<2>(edit)?[1]),
            BLOB_GARBAGE => _ = (numbers::<3>(edit)?, fields(edit, BLOB_FIELDS_END)?),
            // The rest is skipped by its shape.
            2..=4 | 9 | 10 | 200 | 203 | 300 => _ = numbers::<1>(edit)?,
            5 => _ = (numbers::<1>(edit)?, sized(edit)?),
            tag if tag == 1 || tag & SKIPPABLE != 0 => _ = sized(edit)?,
            _ => return None,
        }
    }
    Some(())
}

fn fields<'a>(edit: &mut &'a [u8], end: u64) -> Option<Vec<(u64, &'a [u8])>> {
    let mut fields = Vec::new();
    loop {
        match decode_varint(edit).ok()? {
            tag if tag == end => return Some(fields),
            tag => fields.push((tag, sized(edit)?)),
        }
    }
}

fn sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = decode_varint(bytes).ok()?;
    bytes.split_off(..len as usize)
}
