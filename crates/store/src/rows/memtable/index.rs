//! Finds the latest version of a key in a memtable, usually with one cache miss. Readers take no lock.

use std::sync::atomic::{AtomicU32, Ordering};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::arena::Arena;
use super::record::{NOWHERE, Offset, Version};

/// A hash table with linear probing, which never grows and never forgets a key.
///
/// A slot is 0 if it is free. Otherwise its low bits are an offset plus one, and the rest are bits of the key's hash.
pub(super) struct HashIndex {
    slots: Box<[AtomicU32]>,
    offset_mask: u32,
    /// It is random, since clients choose the keys.
    seed: u64,
}

impl HashIndex {
    /// An index for fewer than `keys_max` keys, in an arena of `arena_bytes`.
    pub fn new(keys_max: usize, arena_bytes: usize) -> Self {
        let offset_mask = (arena_bytes + 1).next_power_of_two() - 1;
        // The zeroes must really be written. If a fresh page were read first, the write that follows would interrupt
        // every core that runs one of our threads.
        let zero = std::hint::black_box(0);
        Self {
            slots: (0..keys_max.next_power_of_two()).map(|_| AtomicU32::new(zero)).collect(),
            offset_mask: offset_mask.try_into().expect("a memtable is smaller than 4 GiB"),
            seed: fastrand::u64(..),
        }
    }

    pub fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed)
    }

    /// Brings a key's slot into the processor's cache. Several calls in a row wait for memory together.
    pub fn warm(&self, hash: u64) {
        std::hint::black_box(self.slots[self.place_of(hash)].load(Ordering::Relaxed));
    }

    /// The place of the slot that `key` has or would get, and the offset of its latest version.
    pub fn find(&self, arena: &Arena, key: &[u8], hash: u64) -> (usize, Offset) {
        let mut place = self.place_of(hash);
        loop {
            let slot = self.slots[place].load(Ordering::Acquire);
            if slot == 0 {
                return (place, NOWHERE);
            }
            let offset = (slot & self.offset_mask) - 1;
            if slot & !self.offset_mask == self.tag_of(hash)
                && Version::at(arena.bytes(), offset).checked().key == key
            {
                return (place, offset);
            }
            place = (place + 1) & (self.slots.len() - 1);
        }
    }

    /// Points a slot at a version, which is in the arena already.
    pub fn set(&self, place: usize, hash: u64, offset: Offset) {
        self.slots[place].store(self.tag_of(hash) | (offset + 1), Ordering::Release);
    }

    fn place_of(&self, hash: u64) -> usize {
        hash as usize & (self.slots.len() - 1)
    }

    fn tag_of(&self, hash: u64) -> u32 {
        (hash >> 32) as u32 & !self.offset_mask
    }
}
