//! Parses and searches the blocks of RocksDB's [tables](super::table), as [our options](super::options) produce them.
//!
//! ```text
//! contents = entry* restart u32*, count u32     a restart is the offset of an entry that shares nothing
//! entry    = shared unshared value_len key value   in records; a key begins with `shared` bytes of the one before
//!          | 0 key_len key offset len              in an index, where each entry is a restart
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use tidemark_mutant::mutant;
use xxhash_rust::xxh3::xxh3_64;

use crate::varint::numbers;

/// A stored block ends with its kind of compression and its checksum.
pub(super) const TRAILER_BYTES: u64 = 5;
/// In a table, each key is followed by a byte for its kind, and seven for its sequence number.
pub(super) const KEY_TAIL_BYTES: usize = 8;
const DELETE: u8 = 0;
const PUT: u8 = 1;

/// One put or delete of a key.
pub(super) struct Version {
    pub key: Box<[u8]>,
    /// Of two versions of a key, the one with the higher number is the later.
    pub sequence: u64,
    /// `None` for a delete.
    pub value: Option<Box<[u8]>>,
}

/// Where a block's contents are.
#[derive(Clone, Copy)]
pub(super) struct Handle {
    pub offset: u64,
    pub len: u64,
}

/// What a block of records has of a key.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Finding<'a> {
    Put(&'a [u8]),
    Delete,
    /// It has earlier and later keys, so no other block has this one either.
    Nothing,
}

/// The contents of the block that is `stored` at `offset`, if they match their checksum.
pub(super) fn unpacked(stored: &[u8], offset: u64, context: u32) -> Option<Vec<u8>> {
    let mut block = Vec::new();
    unpack(stored, offset, context, &mut block).map(|()| block)
}

/// The same, into a `block` that is reused.
fn unpack(stored: &[u8], offset: u64, context: u32, block: &mut Vec<u8>) -> Option<()> {
    const UNCOMPRESSED: u8 = 0;
    const LZ4: u8 = 4;
    let (mut contents, &[compression, check @ ..]) = stored.split_last_chunk::<5>()?;
    let place = (offset as u32).wrapping_add((offset >> 32) as u32);
    let expected = (xxh3_64(contents) as u32 ^ u32::from(compression).wrapping_mul(0x6b90_83d9))
        .wrapping_add(if context == 0 { 0 } else { context ^ place });
    match compression {
        _ if u32::from_le_bytes(check) != expected => None,
        UNCOMPRESSED => {
            contents.clone_into(block);
            Some(())
        }
        LZ4 => {
            let len = i32::try_from(numbers::<1>(&mut contents)?[0]).ok()?;
            block.resize(len as usize, 0);
            let filled = lz4::block::decompress_to_buffer(contents, Some(len), block).ok()?;
            (filled == block.len()).then_some(())
        }
        _ => None,
    }
}

/// Steps through the versions in one block of records after another, and allocates nothing for each.
#[derive(Default)]
pub(super) struct Cursor {
    block: Vec<u8>,
    /// The entries that are still to come.
    rest: Range<usize>,
    /// The present version's key, with its tail.
    stored_key: Vec<u8>,
    key_len: usize,
    value: Option<Range<usize>>,
}

impl Cursor {
    /// Goes on with the block that is `stored` at `offset`, if that matches its checksum. A step leads to its first version.
    pub fn load(&mut self, stored: &[u8], offset: u64, context: u32) -> Option<()> {
        unpack(stored, offset, context, &mut self.block)?;
        self.begin()
    }

    fn begin(&mut self) -> Option<()> {
        self.rest = 0..parts_of(&self.block)?.0.len();
        self.stored_key.clear();
        Some(())
    }

    pub fn has_more(&self) -> bool {
        !self.rest.is_empty()
    }

    /// Moves to the next version, unless that is malformed, or neither a put nor a delete.
    #[inline]
    pub fn step(&mut self) -> Option<()> {
        let mut rest = &self.block[self.rest.clone()];
        let value_len = take_record(&mut rest, &mut self.stored_key)?.len();
        self.rest.start = self.rest.end - rest.len();
        let (key, kind, _) = split_key(&self.stored_key)?;
        self.key_len = key.len();
        self.value = match kind {
            DELETE => None,
            PUT => Some(self.rest.start - value_len..self.rest.start),
            _ => return None,
        };
        Some(())
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.stored_key[..self.key_len]
    }

    /// It is `None` for a delete.
    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|it| &self.block[it])
    }
}

/// A block's entries, and its restarts.
fn parts_of(block: &[u8]) -> Option<(&[u8], &[[u8; 4]])> {
    // This bit says only that the keys are evenly spread. Any other flag gives too high a count.
    const UNIFORM: u32 = 1 << 29;
    let (rest, count) = block.split_last_chunk()?;
    let count = u32::from_le_bytes(*count) & !UNIFORM;
    let (entries, restarts) = rest.split_at(rest.len().checked_sub(4 * count as usize)?);
    Some((entries, restarts.as_chunks().0))
}

fn from_restart(entries: &[u8], restart: [u8; 4]) -> Option<&[u8]> {
    entries.get(u32::from_le_bytes(restart) as usize..)
}

/// Takes a record from `entries`, and turns `key`, which is that of the one before, into its key. Returns its value.
#[inline]
fn take_record<'a>(entries: &mut &'a [u8], key: &mut Vec<u8>) -> Option<&'a [u8]> {
    let [shared, unshared, value_len] = numbers(entries)?.map(|it| it as usize);
    key.truncate(shared);
    key.extend_from_slice(entries.split_off(..unshared)?);
    entries.split_off(..value_len)
}

/// Takes the key of an index's entry from `entries`, which then begin with its handle.
fn take_separator<'a>(entries: &mut &'a [u8]) -> Option<&'a [u8]> {
    let [0, key_len] = numbers(entries)? else { return None };
    entries.split_off(..key_len as usize)
}

fn take_handle(entries: &mut &[u8]) -> Option<Handle> {
    numbers(entries).map(|[offset, len]| Handle { offset, len })
}

/// A stored key's own bytes, its kind and its sequence number.
fn split_key(stored: &[u8]) -> Option<(&[u8], u8, u64)> {
    let (key, tail) = stored.split_last_chunk::<KEY_TAIL_BYTES>()?;
    Some((key, tail[0], u64::from_le_bytes(*tail) >> 8))
}

/// The value of `key` in a metaindex or a block of properties.
pub(super) fn value_in<'a>(block: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    let (mut rest, mut found) = (parts_of(block)?.0, Vec::new());
    loop {
        let value = take_record(&mut rest, &mut found)?;
        if found == key {
            return Some(value);
        }
    }
}

pub(super) fn handles_in(index: &[u8]) -> Option<Vec<Handle>> {
    let ((mut rest, restarts), mut handles) = (parts_of(index)?, Vec::new());
    while !rest.is_empty() {
        take_separator(&mut rest)?;
        handles.push(take_handle(&mut rest)?);
    }
    (handles.len() == restarts.len()).then_some(handles)
}

pub(super) fn versions_in(block: &[u8]) -> Option<Vec<Version>> {
    let (mut rest, mut stored, mut versions) = (parts_of(block)?.0, Vec::new(), Vec::new());
    while !rest.is_empty() {
        let value = take_record(&mut rest, &mut stored)?;
        let (key, kind, sequence) = split_key(&stored)?;
        let value = match kind {
            DELETE => None,
            PUT => Some(value.into()),
            _ => return None,
        };
        versions.push(Version { key: key.into(), sequence, value });
    }
    Some(versions)
}

/// How many of a block's `restarts` have keys before `key`.
fn count_before<'a>(
    restarts: &[[u8; 4]],
    key: &[u8],
    key_at: impl Fn([u8; 4]) -> Option<&'a [u8]>,
) -> Option<usize> {
    let mut is_sound = true;
    let count = restarts.partition_point(|restart| {
        let found = key_at(*restart);
        is_sound &= found.is_some();
        found.is_some_and(|found| found < key)
    });
    is_sound.then_some(count)
}

fn count_separators_before(index: &[u8], tail_bytes: usize, key: &[u8]) -> Option<usize> {
    let (entries, restarts) = parts_of(index)?;
    count_before(restarts, key, |restart| {
        let separator = take_separator(&mut from_restart(entries, restart)?)?;
        separator.get(..separator.len().checked_sub(tail_bytes)?)
    })
}

/// The handles of the entries of an index under which the latest version of any key from `first` to `last` may be.
pub(super) fn handles_between(
    index: &[u8],
    tail_bytes: usize,
    keys: [&[u8]; 2],
) -> Option<Vec<Handle>> {
    let [first, last] = keys.map(|key| count_separators_before(index, tail_bytes, key));
    Some(handles_in(index)?.into_iter().take(last? + 1).skip(first?).collect())
}

/// The number and the handle of the first entry of an index under which `key` may be. Its keys have tails of `tail_bytes`.
pub(super) fn seek(index: &[u8], tail_bytes: usize, key: &[u8]) -> Option<(usize, Handle)> {
    let (entries, restarts) = parts_of(index)?;
    let number = count_separators_before(index, tail_bytes, key)?;
    let mut entry = from_restart(entries, *restarts.get(number)?)?;
    take_separator(&mut entry)?;
    Some((number, take_handle(&mut entry)?))
}

/// Looks for the latest version of `key` whose number is at most `sequence_max`. It gives `None` if that may be in another block.
pub(super) fn find<'a>(block: &'a [u8], key: &[u8], sequence_max: u64) -> Option<Finding<'a>> {
    let (entries, restarts) = parts_of(block)?;
    let earlier = count_before(restarts, key, |restart| {
        let mut entry = from_restart(entries, restart)?;
        let [0, key_len, _] = numbers(&mut entry)? else { return None };
        Some(split_key(entry.get(..key_len as usize)?)?.0)
    })?;
    let mut rest = from_restart(entries, *restarts.get(earlier.saturating_sub(1))?)?;
    let (mut stored, mut has_passed_any) = (Vec::with_capacity(2 * key.len() + 16), false);
    loop {
        let value = take_record(&mut rest, &mut stored)?;
        let (found, kind, sequence) = split_key(&stored)?;
        match (found.cmp(key), kind) {
            (Ordering::Less, _) => {}
            (Ordering::Greater, _) => return has_passed_any.then_some(Finding::Nothing),
            _ if !is_shown(sequence, sequence_max) => {}
            (Ordering::Equal, PUT) => return Some(Finding::Put(value)),
            (Ordering::Equal, DELETE) => return Some(Finding::Delete),
            (Ordering::Equal, _) => return None,
        }
        has_passed_any = true;
    }
}

/// A view passes over the versions of later flushes, which a compaction may have put into one table with its own.
///
/// A transaction reads two slots at revision 9, and entry 10 moves a booking from one to the other. If its
/// second lookup saw entry 10, it would find that booking in both.
pub(super) fn is_shown(sequence: u64, sequence_max: u64) -> bool {
    mutant!(LookupShowsLaterFlush => return true);
    sequence <= sequence_max
}

/// Parses and searches any bytes in every way, for the fuzzer. Nothing may panic, and a sound block must be searched rightly.
pub fn check_block(block: &[u8], key: &[u8]) {
    let _ = (value_in(block, key), handles_in(block), seek(block, 0, key));
    let _ = handles_between(block, 0, [&key[..key.len() / 2], key]);
    let _ = (seek(block, KEY_TAIL_BYTES, key), unpacked(block, 0, 0));
    let (mut cursor, mut stepped) =
        (Cursor { block: block.into(), ..Cursor::default() }, Vec::new());
    let mut is_sound = cursor.begin().is_some();
    while is_sound && cursor.has_more() {
        is_sound = cursor.step().is_some();
        stepped.extend(is_sound.then(|| (cursor.key().into(), cursor.value().map(Box::from))));
    }
    let listed =
        versions_in(block).map(|all| all.into_iter().map(|it| (it.key, it.value)).collect());
    assert_eq!(is_sound.then_some(stepped), listed);
    let found = find(block, key, u64::MAX);
    let Some(((_, restarts), versions)) = parts_of(block).zip(versions_in(block)) else { return };
    if restarts == [[0; 4]] && versions.is_sorted_by_key(|it| &it.key) {
        let expected = versions.iter().find(|it| *it.key == *key);
        let expected = expected.map(|it| it.value.as_deref().map_or(Finding::Delete, Finding::Put));
        assert!(found.is_none_or(|it| it == expected.unwrap_or(Finding::Nothing)));
    }
}

#[test]
fn no_bytes_make_a_search_panic_or_find_the_wrong_record() {
    let (mut rng, mut found) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..100_000 {
        let mut block = Vec::new();
        for key in (0..8).filter(|_| rng.bool()) {
            block.extend([0, 9, 1, key, key % 2, 0, 0, 0, 0, 0, 0, 0, !key]);
        }
        block.extend([0, 0, 0, 0, 1, 0, 0, 0]);
        for _ in 0..rng.u8(..3) {
            let at = rng.usize(..block.len());
            block[at] = if rng.bool() { rng.u8(..12) } else { rng.u8(..) };
        }
        let key = [rng.u8(..8)];
        check_block(&block, &key);
        found += usize::from(find(&block, &key, 0) == Some(Finding::Put(&[!key[0]])));
    }
    assert!(found > 10_000, "{found}");
}
