//! The contents of an emulated disk, in compressed pages. A page of zeroes takes no memory.

use lz4::block::{CompressionMode, compress_to_buffer, decompress_to_buffer};

use super::image::{Contents, parts};

const PAGE_BYTES: usize = 4096;
const PAGES_PER_GROUP: usize = 1024;
/// LZ4 never makes a page longer than this.
const PACKED_BYTES_MAX: usize = PAGE_BYTES + PAGE_BYTES / 255 + 16;

type Page = [u8; PAGE_BYTES];

pub(super) struct PackedImage {
    /// A group that was never written is empty.
    groups: Vec<Vec<Option<Box<[u8]>>>>,
}

impl PackedImage {
    pub(super) fn new(bytes: u64) -> Self {
        Self { groups: vec![Vec::new(); (bytes as usize).div_ceil(PAGE_BYTES * PAGES_PER_GROUP)] }
    }

    fn page(&self, number: usize) -> Page {
        let mut page = [0; PAGE_BYTES];
        if let Some(Some(packed)) =
            self.groups[number / PAGES_PER_GROUP].get(number % PAGES_PER_GROUP)
        {
            decompress_to_buffer(packed, Some(4096), &mut page).expect("we have compressed it");
        }
        page
    }

    fn set(&mut self, number: usize, page: &[u8]) {
        let group = &mut self.groups[number / PAGES_PER_GROUP];
        let is_zero = page == [0; PAGE_BYTES];
        if is_zero && group.is_empty() {
            return;
        }
        group.resize(PAGES_PER_GROUP, None);
        group[number % PAGES_PER_GROUP] = (!is_zero).then(|| {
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
}

impl Contents for PackedImage {
    fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(len);
        for (number, part) in parts(offset, len, PAGE_BYTES) {
            bytes.extend_from_slice(&self.page(number)[part]);
        }
        bytes
    }

    fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        for (number, part) in parts(offset, bytes.len(), PAGE_BYTES) {
            let first = bytes.split_off(..part.len()).expect("the parts add up");
            self.write_part(number, part, first);
        }
    }

    fn discard(&mut self, offset: u64, len: usize) {
        for (number, part) in parts(offset, len, PAGE_BYTES) {
            match self.groups[number / PAGES_PER_GROUP].get_mut(number % PAGES_PER_GROUP) {
                Some(page) if part.len() == PAGE_BYTES => *page = None,
                Some(_) => self.write_part(number, part.clone(), &[0; PAGE_BYTES][part]),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disks::image::tests::{BYTES, assert_reads_like_a_plain_array};

    #[test]
    fn it_reads_like_a_plain_array() {
        assert_reads_like_a_plain_array(PackedImage::new(BYTES as u64));
    }
}
