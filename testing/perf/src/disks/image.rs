//! The contents of an emulated disk. Only what was written, and not discarded since, takes memory.

use std::iter::{Flatten, repeat_with};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{IntoIter, sync_channel};

use parking_lot::Mutex;

const EXTENT_BYTES: usize = 64 << 10;
/// A page fault takes as long as a fast disk's write. So another thread keeps this many new
/// extents ready, which is 256 MiB.
const FRESH_EXTENTS: usize = 4096;
/// That thread is woken once for this many.
const EXTENTS_PER_BATCH: usize = 32;

type Extent = Box<[u8]>;

/// The bytes of a disk.
pub(super) trait Contents: Send + Sync {
    fn read(&self, offset: u64, len: usize) -> Vec<u8>;

    fn write(&self, offset: u64, bytes: &[u8]);

    /// Makes a range read as zeroes, and frees what then holds nothing else.
    fn discard(&self, offset: u64, len: usize);
}

pub(super) struct Image {
    /// An absent extent reads as zeroes.
    extents: Vec<Option<Extent>>,
    /// These are used again before any fresh one, so memory follows the peak of the disk's use.
    discarded: Vec<Extent>,
    fresh: Flatten<IntoIter<Vec<Extent>>>,
    /// How many fresh ones have been made and not taken.
    stock: Arc<AtomicUsize>,
}

impl Image {
    pub(super) fn new(bytes: u64) -> Self {
        let (supply, fresh) = sync_channel(FRESH_EXTENTS / EXTENTS_PER_BATCH);
        // They are filled with ones, because the allocator would not touch pages of zeroes.
        let stock = Arc::new(AtomicUsize::new(0));
        let supplied = Arc::clone(&stock);
        let extent = move || {
            // A real disk takes no core from a node. But neither does it slow down when the cores are busy, and each
            // yield can then cost a time slice.
            if supplied.fetch_add(1, Relaxed) > FRESH_EXTENTS / 2 {
                std::thread::yield_now();
            }
            vec![1; EXTENT_BYTES].into()
        };
        let batch = move || repeat_with(&extent).take(EXTENTS_PER_BATCH).collect();
        std::thread::spawn(move || while supply.send(batch()).is_ok() {});
        let fresh = fresh.into_iter().flatten();
        let extents = (0..bytes).step_by(EXTENT_BYTES).map(|_| None).collect();
        Self { extents, discarded: Vec::new(), fresh, stock }
    }

    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(len);
        for (number, part) in parts(offset, len, EXTENT_BYTES) {
            match &self.extents[number] {
                Some(extent) => bytes.extend_from_slice(&extent[part]),
                None => bytes.resize(bytes.len() + part.len(), 0),
            }
        }
        bytes
    }

    fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        for (number, part) in parts(offset, bytes.len(), EXTENT_BYTES) {
            let extent = self.extents[number].get_or_insert_with(|| {
                let mut extent = self.discarded.pop().unwrap_or_else(|| {
                    let fresh = self.fresh.next().expect("the supply does not end");
                    self.stock.fetch_sub(1, Relaxed);
                    fresh
                });
                extent[..part.start].fill(0);
                extent[part.end..].fill(0);
                extent
            });
            let (first, rest) = bytes.split_at(part.len());
            extent[part].copy_from_slice(first);
            bytes = rest;
        }
    }

    fn discard(&mut self, offset: u64, len: usize) {
        for (number, part) in parts(offset, len, EXTENT_BYTES) {
            let is_emptied = |extent: &mut Extent| {
                if part.len() == EXTENT_BYTES {
                    return true;
                }
                extent[part].fill(0);
                extent.iter().all(|byte| *byte == 0)
            };
            self.discarded.extend(self.extents[number].take_if(is_emptied));
        }
    }
}

impl Contents for Mutex<Image> {
    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        self.lock().read(offset, len)
    }

    fn write(&self, offset: u64, bytes: &[u8]) {
        self.lock().write(offset, bytes);
    }

    fn discard(&self, offset: u64, len: usize) {
        self.lock().discard(offset, len);
    }
}

/// Cuts a range of the disk into the number of each `unit` that it touches, and the part of it.
pub(super) fn parts(
    offset: u64,
    len: usize,
    unit: usize,
) -> impl Iterator<Item = (usize, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + len);
    (start / unit..end.div_ceil(unit)).map(move |number| {
        let base = number * unit;
        (number, start.saturating_sub(base)..(end - base).min(unit))
    })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const BYTES: usize = 8 * EXTENT_BYTES;

    #[test]
    fn it_reads_like_a_plain_array() {
        assert_reads_like_a_plain_array(&Mutex::new(Image::new(BYTES as u64)), EXTENT_BYTES);
    }

    /// The image has 8 `unit`s, and each request covers up to 3.
    pub fn assert_reads_like_a_plain_array(image: &impl Contents, unit: usize) {
        let bytes = 8 * unit;
        let mut plain = vec![0; bytes];
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let start = rng.usize(..bytes);
            let range = &mut plain[start..bytes.min(start + rng.usize(..3 * unit))];
            match rng.u8(..3) {
                0 => {
                    rng.fill(range);
                    image.write(start as u64, range);
                }
                1 => {
                    range.fill(0);
                    image.discard(start as u64, range.len());
                }
                _ => assert!(image.read(start as u64, range.len()) == range),
            }
        }
    }

    #[test]
    fn memory_that_was_discarded_piece_by_piece_is_used_again() {
        let mut image = Image::new(BYTES as u64);
        image.write(0, &vec![7; BYTES]);
        (0..BYTES as u64).step_by(4096).for_each(|offset| image.discard(offset, 4096));
        assert_eq!(image.discarded.len(), 8);
        image.write(0, &[7]);
        assert_eq!(image.discarded.len(), 7);
    }
}
