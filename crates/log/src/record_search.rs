//! Finds every record in the bytes of one segment, also behind damage.

use std::ops::Range;

use crate::format::record::{self, Header};
use crate::format::{BLOCK, Salt};
use crate::{Index, Position};

/// The CRC-32C polynomial, with its bits reversed as the checksum uses it.
const POLYNOMIAL: u32 = 0x82F6_3B78;

pub(crate) struct Record {
    pub position: Position,
    pub kind: u8,
    /// Where the payload lies in the bytes.
    pub payload: Range<usize>,
    /// One flipped bit had to be corrected.
    pub corrected: bool,
    /// That bit, counted from the start of the payload, if it lay in there.
    pub corrected_payload_bit: Option<usize>,
}

/// The records in `bytes`, which began at `file_offset` in their segment. Bits that are corrected
/// are corrected in `bytes`.
pub(crate) fn find_all(bytes: &mut [u8], file_offset: u64, salt: Salt) -> Vec<Record> {
    let mut records: Vec<Record> = Vec::new();
    let mut end = 0;
    loop {
        // A record follows the one before it directly or, after an fsync, at the next block.
        let next_block =
            ((file_offset + end as u64).next_multiple_of(BLOCK) - file_offset) as usize;
        let next = records.last().map(|last| last.position.index + 1);
        let is_next = |index| next.is_none_or(|next| index == next);
        let is_later = |index| next.is_none_or(|next| index >= next);
        // Behind damage, only its stamp shows where a record begins.
        let stamped_at = |bytes: &mut [u8], at| {
            header_at(bytes, at, salt)?;
            intact_at(bytes, at, salt).or_else(|| correct_at(bytes, at, salt, is_later))
        };
        // A record at the next block comes next only if none begins before it.
        let found = intact_at(bytes, end, salt)
            .or_else(|| correct_at(bytes, end, salt, is_next))
            .or_else(|| (end..=next_block).find_map(|at| stamped_at(bytes, at)))
            .or_else(|| correct_at(bytes, next_block, salt, is_next))
            .or_else(|| (next_block..bytes.len()).find_map(|at| stamped_at(bytes, at)));
        let Some(record) = found else { return records };
        end = record.payload.end;
        records.push(record);
    }
}

/// How many of `bytes` belong to records, including damaged ones whose header is left.
pub(crate) fn extent(bytes: &mut [u8], file_offset: u64, salt: Salt) -> usize {
    let readable = find_all(bytes, file_offset, salt).last().map_or(0, |last| last.payload.end);
    let end_of = |at| Some(at + header_at(bytes, at, salt)?.len);
    (readable..bytes.len()).filter_map(end_of).max().unwrap_or(readable)
}

fn header_at(bytes: &[u8], at: usize, salt: Salt) -> Option<Header> {
    let header = Header::decode(bytes.get(at..)?, salt)?;
    let is_plausible = (1..=Index::BASE_MAX.0).contains(&header.position.index.0);
    (is_plausible && header.len <= bytes.len() - at).then_some(header)
}

fn intact_at(bytes: &[u8], at: usize, salt: Salt) -> Option<Record> {
    let Header { position, kind, len } = header_at(bytes, at, salt)?;
    let record = Record {
        position,
        kind,
        payload: at + record::HEADER..at + len,
        corrected: false,
        corrected_payload_bit: None,
    };
    record::is_intact(&bytes[at..at + len], salt).then_some(record)
}

/// The record at `at`, if flipping exactly one bit makes it intact and gives it an expected index.
///
/// CRC-32C tells one flipped bit from two with certainty. It mistakes heavier damage for one bit
/// about once in 2^32 / (bits in the record) cases, so each correction is reported.
fn correct_at(
    bytes: &mut [u8],
    at: usize,
    salt: Salt,
    is_expected: impl Fn(Index) -> bool,
) -> Option<Record> {
    bytes.get(at..at + record::HEADER)?;
    let payload_bit = header_at(bytes, at, salt).and_then(|header| {
        locate_flipped_bit(record::syndrome(&bytes[at..at + header.len], salt), header.len)
    });
    (0..record::HEADER * 8).chain(payload_bit).find_map(|bit| {
        bytes[at + bit / 8] ^= 1 << (bit % 8);
        let record = intact_at(bytes, at, salt).filter(|record| is_expected(record.position.index));
        if record.is_none() {
            bytes[at + bit / 8] ^= 1 << (bit % 8);
        }
        let corrected_payload_bit = bit.checked_sub(record::HEADER * 8);
        record.map(|record| Record { corrected: true, corrected_payload_bit, ..record })
    })
}

/// The payload bit, counted from the record's start, whose flip changes the CRC by `syndrome`.
fn locate_flipped_bit(syndrome: u32, record_len: usize) -> Option<usize> {
    // A flip of the last bit changes the CRC by the polynomial. Each bit before it has gone through
    // one more step of the division.
    let mut change = POLYNOMIAL;
    for bit in (record::HEADER * 8..record_len * 8).rev() {
        if change == syndrome {
            return Some(bit);
        }
        change = (change >> 1) ^ if change & 1 == 1 { POLYNOMIAL } else { 0 };
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, Term};

    const SALT: Salt = Salt(0x0123_4567_89ab_cdef);

    fn three_records() -> Vec<u8> {
        let encode = |index| {
            let entry =
                Entry { index: Index(index), term: Term(1), kind: 2, payload: vec![9; 72].into() };
            let mut bytes = vec![0; 100];
            record::encode(&entry, SALT, &mut bytes);
            bytes
        };
        [5, 6, 7].map(encode).concat()
    }

    #[test]
    fn any_one_flipped_bit_is_corrected() {
        let original = three_records();
        for bit in 0..original.len() * 8 {
            let mut bytes = original.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let corrected: Vec<_> =
                find_all(&mut bytes, 0, SALT).iter().map(|it| it.corrected).collect();
            assert_eq!(corrected, [0, 1, 2].map(|record| record == bit / 800), "bit {bit}");
            assert_eq!(bytes, original);
        }
    }

    #[test]
    fn a_flipped_bit_is_corrected_just_behind_a_lost_record() {
        let mut bytes = three_records();
        bytes[100..200].fill(0xAA);
        bytes[250] ^= 1;
        let found = find_all(&mut bytes, 0, SALT);
        let found: Vec<_> = found.iter().map(|it| (it.position.index.0, it.corrected)).collect();
        assert_eq!(found, [(5, false), (7, true)]);
    }

    #[test]
    fn a_record_with_two_flipped_bits_is_left_out_and_hides_no_other() {
        for first in 100..199 {
            let mut bytes = three_records();
            bytes[first] ^= 4;
            bytes[199] ^= 1;
            let found: Vec<_> =
                find_all(&mut bytes, 0, SALT).iter().map(|it| it.position.index.0).collect();
            assert_eq!(found, [5, 7]);
        }
    }
}
