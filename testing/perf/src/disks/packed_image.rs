//! The contents of an emulated disk, in compressed pages. A page of zeroes takes no memory.
//!
//! Compressing, and the page faults of new memory, take longer than the disk should. So requests for different
//! groups of pages do not wait for each other, and a large discard leaves its pages for another thread to free.

use std::sync::mpsc::{Sender, channel};

use lz4::block::{CompressionMode, compress_to_buffer, decompress_to_buffer};
use parking_lot::Mutex;

use super::image::{Contents, parts};

const PAGE_BYTES: usize = 4096;
const PAGES_PER_GROUP: usize = 256;
const GROUP_BYTES: usize = PAGE_BYTES * PAGES_PER_GROUP;
/// LZ4 never makes a page longer than this.
const PACKED_BYTES_MAX: usize = PAGE_BYTES + PAGE_BYTES / 255 + 16;

type Page = [u8; PAGE_BYTES];

/// Neighbouring pages. A group that was never written is empty.
#[derive(Default)]
struct Group(Vec<Option<Box<[u8]>>>);

impl Group {
    fn page(&self, number: usize) -> Page {
        let mut page = [0; PAGE_BYTES];
        if let Some(Some(packed)) = self.0.get(number) {
            decompress_to_buffer(packed, Some(4096), &mut page).expect("we have compressed it");
        }
        page
    }

    fn set(&mut self, number: usize, page: &[u8]) {
        let is_zero = page == [0; PAGE_BYTES];
        if is_zero && self.0.is_empty() {
            return;
        }
        self.0.resize(PAGES_PER_GROUP, None);
        self.0[number] = (!is_zero).then(|| {
            let mut packed = [0; PACKED_BYTES_MAX];
            let len = compress_to_buffer(page, Some(CompressionMode::FAST(2)), false, &mut packed);
            packed[..len.expect("there is room")].into()
        });
    }

    fn write_part(&mut self, number: usize, part: std::ops::Range<usize>, bytes: &[u8]) {
        if part.len() == PAGE_BYTES {
            return self.set(number, bytes);
        }
        let mut page = self.page(number);
        page[part].copy_from_slice(bytes);
        self.set(number, &page);
    }

    fn discard(&mut self, range: std::ops::Range<usize>) {
        for (number, part) in parts(range.start as u64, range.len(), PAGE_BYTES) {
            match self.0.get_mut(number) {
                Some(page) if part.len() == PAGE_BYTES => *page = None,
                Some(_) => self.write_part(number, part.clone(), &[0; PAGE_BYTES][part]),
                None => {}
            }
        }
    }
}

pub(super) struct PackedImage {
    groups: Vec<Mutex<Group>>,
    discarded: Sender<Vec<Group>>,
}

impl PackedImage {
    pub(super) fn new(bytes: u64) -> Self {
        let (discarded, to_free) = channel();
        std::thread::spawn(move || to_free.into_iter().for_each(drop));
        let groups = (0..bytes).step_by(GROUP_BYTES).map(|_| Mutex::default()).collect();
        Self { groups, discarded }
    }
}

impl Contents for PackedImage {
    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(len);
        for (number, part) in parts(offset, len, PAGE_BYTES) {
            let page = self.groups[number / PAGES_PER_GROUP].lock().page(number % PAGES_PER_GROUP);
            bytes.extend_from_slice(&page[part]);
        }
        bytes
    }

    fn write(&self, offset: u64, mut bytes: &[u8]) {
        for (number, part) in parts(offset, bytes.len(), PAGE_BYTES) {
            let first = bytes.split_off(..part.len()).expect("the parts add up");
            let mut group = self.groups[number / PAGES_PER_GROUP].lock();
            group.write_part(number % PAGES_PER_GROUP, part, first);
        }
    }

    fn discard(&self, offset: u64, len: usize) {
        let mut whole = Vec::new();
        for (number, part) in parts(offset, len, GROUP_BYTES) {
            let mut group = self.groups[number].lock();
            if part.len() == GROUP_BYTES {
                whole.push(std::mem::take(&mut *group));
            } else {
                group.discard(part);
            }
        }
        self.discarded.send(whole).expect("the thread lives as long as the image");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disks::image::tests::assert_reads_like_a_plain_array;

    #[test]
    fn it_reads_like_a_plain_array() {
        for unit in [16 * PAGE_BYTES, GROUP_BYTES] {
            assert_reads_like_a_plain_array(&PackedImage::new(8 * unit as u64), unit);
        }
    }
}
