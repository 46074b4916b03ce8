//! One file's bytes: what the page cache shows, and what the medium holds.
//!
//! Pages are shared and never changed in place, so a sync or a copy moves pointers only. A page
//! that is in neither `dirty` nor `abandoned` is the same in `cached` and `durable`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use crate::BLOCK;

const PAGE: u64 = BLOCK as u64;
const SECTOR: usize = 512;
static ZEROES: [u8; BLOCK] = [0; BLOCK];

/// `None` is a page of zeroes, which costs no memory.
type Page = Option<Arc<[u8]>>;

#[derive(Clone, Debug, Default)]
struct Pages(BTreeMap<u64, Arc<[u8]>>);

impl Pages {
    fn get(&self, number: u64) -> Page {
        self.0.get(&number).cloned()
    }

    fn set(&mut self, number: u64, page: Page) -> Page {
        match page {
            Some(page) => self.0.insert(number, page),
            None => self.0.remove(&number),
        }
    }

    /// Overwrites part of a page, and returns the page as it was.
    fn patch(&mut self, number: u64, at: usize, bytes: &[u8]) -> Page {
        let page: Arc<[u8]> = if bytes.len() == BLOCK {
            if bytes == ZEROES {
                return self.set(number, None);
            }
            bytes.into()
        } else {
            let mut page: Arc<[u8]> = view(self.0.get(&number)).into();
            Arc::get_mut(&mut page).expect("just made")[at..][..bytes.len()].copy_from_slice(bytes);
            page
        };
        self.set(number, Some(page))
    }

    fn truncate(&mut self, len: u64) {
        self.0.split_off(&len.div_ceil(PAGE));
        if self.0.contains_key(&(len / PAGE)) {
            let at = (len % PAGE) as usize;
            self.patch(len / PAGE, at, &ZEROES[at..]);
        }
    }
}

fn view(page: Option<&Arc<[u8]>>) -> &[u8] {
    page.map_or(&ZEROES, |page| page)
}

/// Splits `len` bytes at `offset` into (page, offset in the page, range of the bytes).
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = done;
        done = len.min(done + BLOCK - (at % PAGE) as usize);
        (start < done).then_some((at / PAGE, (at % PAGE) as usize, start..done))
    })
}

#[derive(Clone, Debug, Default)]
pub(super) struct Content {
    cached: Pages,
    len: u64,
    durable: Pages,
    durable_len: u64,
    /// Unsynced pages, each with the version before its latest, which writeback may have caught.
    dirty: BTreeMap<u64, Page>,
    /// Pages that a failed sync marked clean without writing them.
    abandoned: BTreeSet<u64>,
    last_write: Range<u64>,
    /// The end of the furthest write since the file was last truncated below it.
    written_end: u64,
    /// The sectors that cannot be read until they are written again.
    spoilt: BTreeSet<u64>,
}

impl Content {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn written_len(&self) -> u64 {
        self.written_end.min(self.len)
    }

    pub fn spoil_sector(&mut self, offset: u64) {
        self.spoilt.insert(offset / SECTOR as u64);
    }

    pub fn mend_sectors(&mut self) {
        self.spoilt.clear();
    }

    pub fn is_readable(&self, offset: u64, len: usize) -> bool {
        let end = self.len.min(offset.saturating_add(len as u64));
        let sectors = offset / SECTOR as u64..end.div_ceil(SECTOR as u64);
        offset >= end || self.spoilt.range(sectors).next().is_none()
    }

    pub fn read(&self, offset: u64, buf: &mut [u8], direct: bool) -> usize {
        let len = buf.len().min(self.len.saturating_sub(offset) as usize);
        for (number, at, range) in pieces(offset, len) {
            let lost = direct && self.abandoned.contains(&number);
            let pages = if lost { &self.durable } else { &self.cached };
            let len = range.len();
            buf[range].copy_from_slice(&view(pages.0.get(&number))[at..][..len]);
        }
        len
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        if bytes.is_empty() {
            return;
        }
        for (number, at, range) in pieces(offset, bytes.len()) {
            let before = self.cached.patch(number, at, &bytes[range]);
            self.dirty.insert(number, before);
            self.abandoned.remove(&number);
        }
        self.last_write = offset..offset + bytes.len() as u64;
        let written = offset / SECTOR as u64..self.last_write.end.div_ceil(SECTOR as u64);
        self.spoilt.retain(|sector| !written.contains(sector));
        self.len = self.len.max(self.last_write.end);
        self.written_end = self.written_end.max(self.last_write.end);
    }

    pub fn set_len(&mut self, len: u64) {
        self.written_end = self.written_len().min(len);
        if len < self.len {
            for (&number, page) in self.cached.0.range(len / PAGE..) {
                self.dirty.insert(number, Some(page.clone()));
            }
            for number in self.abandoned.split_off(&(len / PAGE)) {
                self.dirty.entry(number).or_default();
            }
            self.cached.truncate(len);
            self.spoilt.split_off(&len.div_ceil(SECTOR as u64));
            self.last_write = 0..0;
        }
        self.len = len;
    }

    pub fn sync(&mut self) {
        for number in std::mem::take(&mut self.dirty).into_keys() {
            self.durable.set(number, self.cached.get(number));
        }
        self.durable_len = self.len;
        self.last_write = 0..0;
    }

    /// All later pages stay as unsynced as they were.
    pub fn sync_prefix(&mut self, len: u64) {
        let later = self.dirty.split_off(&len.min(self.len).div_ceil(PAGE));
        for number in std::mem::replace(&mut self.dirty, later).into_keys() {
            self.durable.set(number, self.cached.get(number));
        }
        self.durable_len = self.durable_len.max(len.min(self.len));
    }

    /// As Linux does: some pages reach the medium, and all of them count as clean.
    pub fn fail_sync(&mut self, rng: &mut Rng) {
        let none = rng.bool();
        for number in std::mem::take(&mut self.dirty).into_keys() {
            // Pages from the end on carry a truncation, which is not the failed writes' to undo.
            if (none || rng.bool()) && number * PAGE < self.len {
                self.abandoned.insert(number);
            } else {
                self.durable.set(number, self.cached.get(number));
            }
        }
        self.last_write = 0..0;
    }

    pub fn evict(&mut self) {
        if !self.abandoned.is_empty() {
            for number in std::mem::take(&mut self.abandoned) {
                self.cached.set(number, self.durable.get(number));
            }
            self.cached.truncate(self.len);
        }
    }

    /// Changes bytes on the medium and in the cache alike, and leaves the length alone.
    pub fn corrupt(&mut self, offset: u64, bytes: &[u8]) {
        let len = bytes.len().min(self.len.saturating_sub(offset) as usize);
        for (number, at, range) in pieces(offset, len) {
            self.cached.patch(number, at, &bytes[range]);
            self.durable.set(number, self.cached.get(number));
            self.dirty.remove(&number);
        }
    }

    pub fn forget_unsynced(&mut self) {
        self.durable.truncate(self.durable_len);
        let (durable, len) = (self.durable.clone(), self.durable_len);
        let (cached, written_end) = (durable.clone(), self.written_end);
        let spoilt = std::mem::take(&mut self.spoilt);
        *self =
            Self { cached, len, durable, durable_len: len, written_end, spoilt, ..Self::default() };
    }

    pub fn lose_power(&mut self, rng: &mut Rng, garble: bool) {
        self.evict();
        if self.dirty.is_empty() && self.len == self.durable_len {
            return;
        }
        let mut changed: Vec<u64> = self.dirty.keys().copied().collect();
        match rng.u8(..8) {
            0 | 1 => self.len = self.durable_len,
            2 => self.sync(),
            3 | 4 => self.tear_last_write(rng, garble),
            _ => self.scatter(rng, garble),
        }
        changed.push(self.len / PAGE);
        self.durable.truncate(self.len);
        self.cached.truncate(self.len);
        for number in changed {
            self.cached.set(number, self.durable.get(number));
        }
        self.dirty.clear();
        self.sync();
    }

    /// Keeps every write in order, and the last one up to any byte.
    fn tear_last_write(&mut self, rng: &mut Rng, garble: bool) {
        let Range { start, end } = self.last_write;
        let tear = rng.u64(start..=end);
        for (&number, before) in &self.dirty {
            self.durable.set(number, self.cached.get(number));
            if tear < end && (tear / PAGE..end.div_ceil(PAGE)).contains(&number) {
                let at = tear.saturating_sub(number * PAGE) as usize;
                self.durable.patch(number, at, &view(before.as_ref())[at..]);
                if garble && number == tear / PAGE {
                    self.durable.patch(number, at / SECTOR * SECTOR, &garbage(rng));
                }
            }
        }
        if end == self.len && rng.bool() {
            self.len = tear.max(self.durable_len.min(self.len));
        }
    }

    /// Keeps any version of each page, or of each sector of it.
    fn scatter(&mut self, rng: &mut Rng, garble: bool) {
        for (&number, before) in &self.dirty {
            let latest = self.cached.get(number);
            match rng.u8(..6) {
                0 => {}
                1 => drop(self.durable.set(number, before.clone())),
                2 => {
                    for at in (0..BLOCK).step_by(SECTOR).filter(|_| rng.bool()) {
                        self.durable.patch(number, at, &view(latest.as_ref())[at..][..SECTOR]);
                    }
                    if garble {
                        let at = rng.usize(..BLOCK / SECTOR) * SECTOR;
                        self.durable.patch(number, at, &garbage(rng));
                    }
                }
                _ => drop(self.durable.set(number, latest)),
            }
        }
        if self.len > self.durable_len && rng.bool() {
            self.len = rng.u64(self.durable_len..=self.len);
        }
    }
}

/// Noise or zeroes, equally often.
fn garbage(rng: &mut Rng) -> [u8; SECTOR] {
    let mut sector = [0; SECTOR];
    rng.fill(&mut sector);
    if sector[0] % 2 == 0 { [0; SECTOR] } else { sector }
}
