//! Reads, from RocksDB's MANIFEST, the checksum that each data file had when it was written.
//!
//! With those a file can be checked by whoever streams it, at their own pace and past the page
//! cache. A checksum taken at sending time would vouch for rot. RocksDB's C interface cuts these
//! binary values at the first zero byte, and its own verification is one call that reads
//! everything at full speed, so we read its record format. Anything unexpected is an error, and
//! the tests check real files against the result, so a format change cannot pass unnoticed.

use std::collections::HashMap;

use prost::encoding::decode_varint;

use super::file::crc32c;
use super::layout::numbers;

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;

/// The CRC-32C of every table and blob file that `manifest` ever added, by file number.
pub(super) fn file_checksums(manifest: &[u8]) -> Option<HashMap<u64, u32>> {
    const FULL: u8 = 1;
    const LAST: u8 = 4;
    let (mut checksums, mut edit) = (HashMap::new(), Vec::new());
    for mut block in manifest.chunks(BLOCK_BYTES) {
        while let Some((header, rest)) = block.split_first_chunk::<HEADER_BYTES>() {
            let [c0, c1, c2, c3, l0, l1, kind] = *header;
            let (fragment, rest) = rest.split_at_checked(u16::from_le_bytes([l0, l1]).into())?;
            let crc = crc32c(&block[HEADER_BYTES - 1..HEADER_BYTES + fragment.len()]);
            let masked = crc.rotate_right(15).wrapping_add(0xa282_ead8);
            if masked != u32::from_le_bytes([c0, c1, c2, c3]) {
                return None;
            }
            edit.extend_from_slice(fragment);
            if kind == FULL || kind == LAST {
                read_edit(&edit, &mut checksums)?;
                edit.clear();
            }
            block = rest;
        }
    }
    Some(checksums)
}

/// The tags are those of `db/version_edit.h`.
fn read_edit(mut edit: &[u8], checksums: &mut HashMap<u64, u32>) -> Option<()> {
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
                let [_level, number, _size] = numbers(edit)?;
                let (_smallest, _largest) = (sized(edit)?, sized(edit)?);
                let [_first_sequence, _last_sequence] = numbers(edit)?;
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
            BLOB_GARBAGE => _ = (numbers::<3>(edit)?, fields(edit, BLOB_FIELDS_END)?),
            // The rest is skipped by its shape.
            2..=4 | 9 | 10 | 200 | 203 | 300 => _ = numbers::<1>(edit)?,
            5 => _ = (numbers::<1>(edit)?, sized(edit)?),
            6 => _ = numbers::<2>(edit)?,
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
