//! The keys of a run, which have the form `bench/<hash>/<class><number>-<run>`.
//!
//! The hash comes first, because keys that counted upwards would spare the storage engine nearly
//! all compaction and every cache miss.

mod computed;

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;

pub use self::computed::ComputedKeys;

/// What a key is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// A booking slot, which one buyer or several try to claim.
    Slot,
    /// A key that is put once. If the key set is bounded, such keys are reused in a cycle.
    New,
    /// A key that is put again and again, chosen by a Zipf distribution.
    Hot,
    /// A key that was put before the measurement. All runs share these.
    Cold,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key {
    pub class: Class,
    pub number: u64,
}

/// The keys that one run has drawn so far.
#[derive(Debug)]
pub(super) struct KeySpace {
    run: u32,
    /// How many keys of each class are live at once.
    class_keys_max: u64,
    hot_keys: u64,
    capacity: i64,
    cold_keys: u64,
    /// If the cold keys are those of a computed state.
    computed: Option<ComputedKeys>,
    deletes_drawn: AtomicU64,
    slots_opened: AtomicU64,
    new_keys_drawn: AtomicU64,
}

impl Key {
    fn put_name(self, hash: u32, run: u32, name: &mut Vec<u8>) {
        name.extend_from_slice(b"bench/");
        put_hex(name, hash.into(), 8);
        name.extend_from_slice(&[b'/', self.class.letter() as u8]);
        put_hex(name, self.number, 1);
        name.push(b'-');
        put_hex(name, run.into(), 1);
    }
}

/// `format!` would take a tenth of the time of a request.
fn put_hex(text: &mut Vec<u8>, number: u64, digits_min: u32) {
    let digits = (u64::BITS - number.leading_zeros()).div_ceil(4).max(digits_min);
    text.extend(
        (0..digits).rev().map(|at| b"0123456789abcdef"[(number >> (4 * at)) as usize & 15]),
    );
}

/// Cold keys belong to no run, and have this in its place.
const COLD_RUN: u32 = 0;

impl Class {
    pub(super) const ALL: [Self; 4] = [Self::Slot, Self::New, Self::Hot, Self::Cold];

    fn letter(self) -> char {
        ['s', 'n', 'h', 'c'][self as usize]
    }
}

impl KeySpace {
    pub(super) fn new(keys_max: Option<u64>, cold_keys: u64, is_computed: bool) -> Self {
        Self {
            run: fastrand::u32(1..),
            class_keys_max: keys_max.unwrap_or(u64::MAX) / 3,
            hot_keys: 1,
            capacity: 0,
            cold_keys,
            computed: is_computed.then(|| ComputedKeys::new(cold_keys)),
            deletes_drawn: AtomicU64::new(0),
            slots_opened: AtomicU64::new(0),
            new_keys_drawn: AtomicU64::new(0),
        }
    }

    pub(super) fn with_hot_keys(self, hot_keys: u64) -> Self {
        Self { hot_keys, ..self }
    }

    pub(super) fn with_capacity(self, capacity: i64) -> Self {
        Self { capacity, ..self }
    }

    /// The key of the run's capacity, which no scan reaches, and its units before the first sale.
    pub(super) fn capacity(&self) -> (Bytes, i64) {
        let mut name = b"bench/~capacity-".to_vec();
        put_hex(&mut name, self.run.into(), 1);
        (name.into(), self.capacity)
    }

    /// Returns a number that is above those of all keys in this class.
    pub(super) fn count(&self, class: Class) -> u64 {
        match class {
            Class::Slot => self.slots_opened.load(SeqCst),
            Class::New => self.new_keys_drawn.load(SeqCst).min(self.class_keys_max),
            Class::Hot => self.hot_keys.min(self.class_keys_max),
            Class::Cold => self.cold_keys,
        }
    }

    pub(super) fn open_slot(&self) -> Key {
        Key { class: Class::Slot, number: self.slots_opened.fetch_add(1, SeqCst) }
    }

    /// Draws so many new keys, and returns the first.
    pub(super) fn draw_new(&self, count: u8) -> Key {
        let number = self.new_keys_drawn.fetch_add(count.into(), SeqCst) % self.class_keys_max;
        Key { class: Class::New, number }
    }

    /// The new key that was drawn after this one.
    pub(super) fn new_after(&self, key: Key) -> Key {
        Key { number: (key.number + 1) % self.class_keys_max, ..key }
    }

    /// The old slot that a claim of this one deletes, to keep the key set bounded.
    pub(super) fn released_by(&self, slot: Key) -> Option<Key> {
        Some(Key { number: slot.number.checked_sub(self.class_keys_max)?, ..slot })
    }

    pub(super) fn is_computed(&self) -> bool {
        self.computed.is_some()
    }

    /// The cold keys below this number are there to be deleted, and are never put. In a computed state, their
    /// names and their values lie evenly among the others.
    pub(super) fn deletable_cold_keys(&self) -> u64 {
        if self.is_computed() { self.cold_keys / 2 } else { 0 }
    }

    /// The cold keys below this number may have been deleted.
    pub(super) fn deleted_cold_keys(&self) -> u64 {
        self.deletes_drawn.load(SeqCst).min(self.deletable_cold_keys())
    }

    /// Draws a key to delete: a cold one while they last, and then the oldest slot.
    pub(super) fn draw_delete(&self) -> Key {
        let number = self.deletes_drawn.fetch_add(1, SeqCst);
        match number.checked_sub(self.deletable_cold_keys()) {
            Some(number) => Key { class: Class::Slot, number },
            None => Key { class: Class::Cold, number },
        }
    }

    /// Whether a request that deletes this key may have been sent.
    pub(super) fn may_be_released(&self, key: Key) -> bool {
        match key.class {
            Class::Slot => {
                key.number + self.class_keys_max < self.count(Class::Slot)
                    || key.number + self.deletable_cold_keys() < self.deletes_drawn.load(SeqCst)
            }
            Class::Cold => key.number < self.deleted_cold_keys(),
            Class::New | Class::Hot => false,
        }
    }

    pub(super) fn name(&self, key: Key) -> Bytes {
        let mut name = Vec::with_capacity(48);
        key.put_name(self.hash_of(key), self.run_of(key.class), &mut name);
        name.into()
    }

    fn hash_of(&self, key: Key) -> u32 {
        match self.computed.filter(|_| key.class == Class::Cold) {
            Some(computed) => computed.hash_of(key.number as u32),
            None => {
                hash(hash(u64::from(self.run_of(key.class)) << 2 | key.class as u64) ^ key.number)
                    as u32
            }
        }
    }

    /// The key with this name, unless it is another run's.
    pub(super) fn parse(&self, name: &[u8]) -> Option<Key> {
        let (key, run) = str::from_utf8(name).ok()?.rsplit_once('/')?.1.split_once('-')?;
        let class = Class::ALL.into_iter().find(|class| key.starts_with(class.letter()))?;
        let number = u64::from_str_radix(&key[1..], 16).ok()?;
        (u32::from_str_radix(run, 16) == Ok(self.run_of(class))).then_some(Key { class, number })
    }

    /// The end of a range that starts at `key` and holds about this many keys.
    pub(super) fn scan_end(&self, key: Key, keys: u64) -> Bytes {
        let live = |class| self.count(class).min(self.class_keys_max);
        let all = live(Class::Slot) + live(Class::New) + live(Class::Hot) + self.cold_keys;
        let end = u64::from(self.hash_of(key)) + (keys << 32) / all;
        format!("bench/{:08x}0", u32::try_from(end).unwrap_or(u32::MAX)).into()
    }

    fn run_of(&self, class: Class) -> u32 {
        if class == Class::Cold { COLD_RUN } else { self.run }
    }
}

/// The finaliser of `SplitMix64`. Stored cold keys depend on it, so it must not change.
pub(super) fn hash(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
