//! The bytes of one version of a record in memory. They are never stored. Numbers are little-endian.
//!
//! ```text
//! earlier u32 | key_len u32 | value_len u32 | flags u8 | key | value | index u64? | check u32
//! ```
//!
//! `earlier` is the offset of the key's previous version in the same memtable. A version has the `index` of its
//! entry if it creates or deletes one of the clients' keys. `check` is a hash of the fields between `earlier` and itself.

use tidemark_log::Index;
use xxhash_rust::xxh3::xxh3_64;

/// Where a version is in its memtable.
pub(super) type Offset = u32;

/// Stands for the version before a key's first.
pub(super) const NOWHERE: Offset = Offset::MAX;
const HEADER_BYTES: usize = 13;
const CHECK_BYTES: usize = 4;
const IS_DELETION: u8 = 1;
const HAS_INDEX: u8 = 2;

/// A key has come to exist, or has ceased to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Presence {
    /// The entry that did it.
    pub index: Index,
    /// What it adds to the number of keys: 1 or -1.
    pub step: i64,
}

/// One put or deletion.
#[derive(Clone, Copy)]
pub(crate) struct Version<'a> {
    /// It begins with this version, and may go on beyond it.
    bytes: &'a [u8],
    pub key: &'a [u8],
}

impl<'a> Version<'a> {
    pub(super) fn at(bytes: &'a [u8], offset: Offset) -> Self {
        let bytes = &bytes[offset as usize..];
        Self { bytes, key: &bytes[HEADER_BYTES..][..number_at(bytes, 4) as usize] }
    }

    /// Panics if the memory has corrupted it. The node then stops, and its next start applies the log again.
    ///
    /// A bit flips in a booking that waits for a snapshot. It would be served, and saved under a sound checksum.
    pub(super) fn checked(self) -> Self {
        let (fields, check) = self.body().split_last_chunk().expect("a version has a check");
        assert!(*check == check_of(fields), "a row is corrupt in memory: start the node again");
        self
    }

    /// Its value, or `None` if it is a deletion.
    pub fn value(&self) -> Option<&'a [u8]> {
        let value = &self.bytes[HEADER_BYTES + self.key.len()..self.value_end()];
        (!self.has(IS_DELETION)).then_some(value)
    }

    pub(super) fn presence(&self) -> Option<Presence> {
        let index = self.has(HAS_INDEX).then(|| self.bytes[self.value_end()..].first_chunk())??;
        let step = if self.has(IS_DELETION) { -1 } else { 1 };
        Some(Presence { index: Index(u64::from_le_bytes(*index)), step })
    }

    fn has(&self, flag: u8) -> bool {
        self.bytes[HEADER_BYTES - 1] & flag != 0
    }

    pub(super) fn earlier(&self) -> Offset {
        number_at(self.bytes, 0)
    }

    /// All of its bytes after the field `earlier`.
    pub(super) fn body(&self) -> &'a [u8] {
        &self.bytes[size_of::<Offset>()..self.len()]
    }

    pub(super) fn len(&self) -> usize {
        self.value_end() + CHECK_BYTES + if self.has(HAS_INDEX) { size_of::<Index>() } else { 0 }
    }

    fn value_end(&self) -> usize {
        HEADER_BYTES + self.key.len() + number_at(self.bytes, 8) as usize
    }
}

fn check_of(fields: &[u8]) -> [u8; CHECK_BYTES] {
    (xxh3_64(fields) as u32).to_le_bytes()
}

fn number_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().expect("a version has a header"))
}

/// The versions that lie one after another in `bytes`.
pub(super) fn versions_in(mut bytes: &[u8]) -> impl Iterator<Item = Version<'_>> {
    std::iter::from_fn(move || {
        let version = (!bytes.is_empty()).then(|| Version::at(bytes, 0))?;
        bytes = &bytes[version.len()..];
        Some(version)
    })
}

/// Puts and deletions that are written together, in order.
#[derive(Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    count: usize,
}

impl Changes {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.count = 0;
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push(key, Some(value), None);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push(key, None, None);
    }

    pub fn versions(&self) -> impl Iterator<Item = Version<'_>> {
        versions_in(&self.bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(super) fn count(&self) -> usize {
        self.count
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a put, or without a `value` a deletion. If it changes a key's [`Presence`], `changed_at` is its entry.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>, changed_at: Option<Index>) {
        let (bytes, start) = (value.unwrap_or_default(), self.bytes.len());
        for number in [NOWHERE, key.len() as u32, bytes.len() as u32] {
            self.bytes.extend(number.to_le_bytes());
        }
        self.bytes.push(value.map_or(IS_DELETION, |_| 0) | changed_at.map_or(0, |_| HAS_INDEX));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(bytes);
        if let Some(index) = changed_at {
            self.bytes.extend(index.0.to_le_bytes());
        }
        self.bytes.extend(check_of(&self.bytes[start + size_of::<Offset>()..]));
        self.count += 1;
    }
}
