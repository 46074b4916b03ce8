//! Computes the data blocks of a table, exactly as RocksDB has written them.
//!
//! This repeats RocksDB's format of blocks, for the options of a node. [`Blocks::of`] compares every block with the
//! real one, so a change of those options stops the generator, and never gives a node wrong bytes.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut};
use lz4::block::CompressionMode;
use serde::{Deserialize, Serialize};
use tidemark_store::computed::TableRecord;
use xxhash_rust::xxh3::xxh3_64;

use super::shape::Shape;

/// A block ends before it would pass this size, once it has nine tenths of it.
const BLOCK_BYTES: usize = 4096;
/// A block is stored plain unless compressing it leaves at most this share.
const PACKED_PER_KIB_MAX: usize = 896;
const RESTART_INTERVAL: usize = 16;
/// A put with the sequence number 0, which ends the key of each record of an ingested table.
const KEY_SUFFIX: [u8; 8] = 1_u64.to_le_bytes();
const PLAIN: u8 = 0;
const LZ4: u8 = 4;
/// A block's checksum is mixed with its kind of compression times this.
const LAST_BYTE_FACTOR: u32 = 0x6b90_83d9;
/// The random number that is mixed into all checksums of a table lies this far before its end.
const SALT_FROM_END: usize = 44;

/// Where the computed blocks of one table lie. Its last block, its filters and its indexes follow them, and are stored.
#[derive(Serialize, Deserialize)]
pub(super) struct Blocks {
    numbers: Range<u32>,
    salt: u32,
    /// The offset of each computed block and the place of its first key, and the same for what follows.
    starts: Vec<(u32, u32)>,
}

impl Blocks {
    /// Finds the blocks in the `bytes` of a table that has the keys with these `numbers` and `places`.
    pub fn of(
        shape: &Shape,
        numbers: Range<u32>,
        places: Range<u32>,
        bytes: &[u8],
    ) -> Result<Self> {
        let salt = (&bytes[bytes.len() - SALT_FROM_END..]).get_u32_le();
        let (mut starts, mut block) = (vec![(0, places.start)], Block::default());
        let (mut offset, mut is_equal) = (0, true);
        shape.rows(&numbers, places, |place, record| {
            if is_equal && block.ends_before(record) {
                let built = block.finish(salt, offset as u32);
                is_equal = bytes[offset..].starts_with(&built);
                offset += built.len();
                starts.push((offset as u32, place));
            }
            block.add(record);
        });
        ensure!(
            is_equal,
            "block {} differs from RocksDB's: have the tables' options changed?",
            starts.len() - 2
        );
        Ok(Self { numbers, salt, starts })
    }

    /// Those of a table that is stored whole.
    pub fn none() -> Self {
        Self { numbers: 0..0, salt: 0, starts: vec![(0, 0)] }
    }

    /// Where the stored part begins.
    pub fn end(&self) -> u64 {
        self.starts[self.starts.len() - 1].0.into()
    }

    /// The offset of the block in which a key at this place would be.
    pub fn offset_of(&self, place: u32) -> u64 {
        self.starts[self.starts.partition_point(|it| it.1 <= place).max(1) - 1].0.into()
    }

    /// Writes the computed bytes among those from `offset` on into `buffer`.
    pub fn fill(&self, shape: &Shape, offset: u64, buffer: &mut [u8]) {
        let wanted = offset as usize..offset as usize + buffer.len();
        let first = self.starts.partition_point(|it| u64::from(it.0) <= offset) - 1;
        let mut block = Block { bytes: Vec::with_capacity(2 * BLOCK_BYTES), ..Block::default() };
        for &[(start, place), (end, next_place)] in self.starts[first..].array_windows() {
            let part = wanted.start.max(start as usize)..wanted.end.min(end as usize);
            if part.is_empty() {
                break;
            }
            shape.rows(&self.numbers, place..next_place, |_, record| block.add(record));
            let built = block.finish(self.salt, start);
            buffer[part.start - wanted.start..][..part.len()]
                .copy_from_slice(&built[part.start - start as usize..][..part.len()]);
        }
    }
}

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    restarts: Vec<u32>,
    last_key: Vec<u8>,
    count: usize,
}

impl Block {
    fn add(&mut self, TableRecord { key, value }: &TableRecord) {
        if self.count.is_multiple_of(RESTART_INTERVAL) {
            self.restarts.push(self.bytes.len() as u32);
            self.last_key.clear();
        }
        let shared = key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
        for number in [shared, key.len() + KEY_SUFFIX.len() - shared, value.len()] {
            prost::encoding::encode_varint(number as u64, &mut self.bytes);
        }
        for part in [&key[shared..], &KEY_SUFFIX, value] {
            self.bytes.extend_from_slice(part);
        }
        key.clone_into(&mut self.last_key);
        self.count += 1;
    }

    fn len(&self) -> usize {
        self.bytes.len() + size_of::<u32>() * (self.restarts.len() + 1)
    }

    /// RocksDB estimates a record by its whole key, and six bytes for its lengths.
    fn ends_before(&self, TableRecord { key, value }: &TableRecord) -> bool {
        let restart =
            if self.count.is_multiple_of(RESTART_INTERVAL) { size_of::<u32>() } else { 0 };
        let estimate = key.len() + KEY_SUFFIX.len() + value.len() + 6 + restart;
        self.len() + estimate > BLOCK_BYTES && self.len() > (BLOCK_BYTES * 9).div_ceil(10)
    }

    /// Empties the block, and returns its stored bytes and its checksum, as they are at `offset`.
    fn finish(&mut self, salt: u32, offset: u32) -> Vec<u8> {
        self.restarts.push(self.restarts.len() as u32);
        self.restarts.drain(..).for_each(|it| self.bytes.put_u32_le(it));
        let mut out = Vec::with_capacity(self.bytes.len());
        prost::encoding::encode_varint(self.bytes.len() as u64, &mut out);
        let packed = lz4::block::compress(&self.bytes, Some(CompressionMode::FAST(1)), false);
        out.extend(packed.expect("a block is small"));
        let compression =
            if out.len() > self.bytes.len() * PACKED_PER_KIB_MAX / 1024 { PLAIN } else { LZ4 };
        if compression == PLAIN {
            out.clone_from(&self.bytes);
        }
        let check = xxh3_64(&out) as u32 ^ u32::from(compression).wrapping_mul(LAST_BYTE_FACTOR);
        out.push(compression);
        out.put_u32_le(check.wrapping_add(if salt == 0 { 0 } else { salt ^ offset }));
        self.bytes.clear();
        self.count = 0;
        out
    }
}
