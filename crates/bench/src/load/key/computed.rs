//! The order of the cold keys in a *computed state*, whose tables are made up when they are read.
//!
//! Such a state must list the keys from any name on without sorting them. So the hash in a key's name is a
//! permutation of its number, which can be undone.

use std::ops::Range;

use super::{COLD_RUN, Class, Key};

/// Two odd numbers, each with its inverse modulo 2³².
const FACTORS: [(u32, u32); 2] = [(0x7feb_352d, 0x1d69_e2a5), (0x846c_a68b, 0x4302_1123)];

/// The cold keys of one computed state. Each has a *place*, and a lower place gives an earlier name.
#[derive(Clone, Copy, Debug)]
pub struct ComputedKeys {
    /// The width of a place. At least half of all places have a key.
    bits: u32,
}

impl ComputedKeys {
    /// The most keys that a state can have.
    pub const COUNT_MAX: u64 = 1 << 31;

    /// The keys that are numbered below `count`.
    pub fn new(count: u64) -> Self {
        assert!(count <= Self::COUNT_MAX, "a place fits into a name's hash");
        Self { bits: count.next_power_of_two().ilog2().max(2) }
    }

    /// All places.
    #[inline]
    pub fn places(self) -> Range<u32> {
        0..1 << self.bits
    }

    /// The number of the key at this place. There is no such key if it is not below the count.
    #[inline]
    pub fn number_at(self, place: u32) -> u32 {
        self.mix(place, [FACTORS[1].1, FACTORS[0].1])
    }

    /// Appends the name of a key.
    pub fn put_name(self, number: u32, name: &mut Vec<u8>) {
        let key = Key { class: Class::Cold, number: number.into() };
        key.put_name(self.hash_of(number), COLD_RUN, name);
    }

    /// A name after those of all keys before this place, and before the rest.
    pub fn name_before(self, place: u32) -> Vec<u8> {
        format!("bench/{:08x}", place << (32 - self.bits)).into()
    }

    pub(super) fn hash_of(self, number: u32) -> u32 {
        self.mix(number, [FACTORS[0].0, FACTORS[1].0]) << (32 - self.bits)
    }

    /// Folding the upper half onto the lower undoes itself, so the inverse factors in reverse undo the whole.
    #[inline]
    fn mix(self, value: u32, factors: [u32; 2]) -> u32 {
        let fold = |it: u32| it ^ it >> self.bits.div_ceil(2);
        let step = |it: u32, factor| fold(it).wrapping_mul(factor) & (self.places().end - 1);
        fold(factors.into_iter().fold(value, step))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_places_list_every_key_once_in_the_order_of_the_names() {
        for count in [1, 5, 1000, 4096, 70_001] {
            let keys = ComputedKeys::new(count.into());
            let (mut numbers, mut last) = (Vec::new(), Vec::new());
            for place in keys.places().filter(|place| keys.number_at(*place) < count) {
                let mut name = Vec::new();
                keys.put_name(keys.number_at(place), &mut name);
                assert!(last < keys.name_before(place) && keys.name_before(place) < name);
                numbers.push(keys.number_at(place));
                last = name;
            }
            numbers.sort_unstable();
            assert!(numbers.into_iter().eq(0..count));
        }
    }
}
