//! Chooses the next request. Each range of keys is there to expose one kind of mistake.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use fastrand::Rng;

use super::Sizes;
use crate::history::{Answer, Key, Request, SLOTS_START};

/// Keys on which swaps, deletes and transactions race each other.
const HOT: Range<Key> = 0..8;
/// Keys that are never deleted, and get few enough requests for the porcupine linearizability
/// checker.
pub const REGISTERS: Range<Key> = HOT.end..256;
/// Keys that are overwritten without being read, so only their versions show a write that was lost
/// or repeated.
const RECYCLED: Range<Key> = REGISTERS.end..SLOTS_START;
/// The recycled keys that get large values. They are few, so that the state stays small.
const CHURNED: Range<Key> = RECYCLED.start..RECYCLED.start + 256;

/// Reads for each write.
const READ_SHARE: f64 = 1.0 / 3.0;

/// The seeded stream of requests.
pub(super) struct RequestStream {
    rng: Rng,
    registers: Range<Key>,
    next_slot: Key,
    sizes: Sizes,
}

/// The last revision seen of each key that swaps are tried on, so that many of them succeed.
pub(super) struct LastRevisions(Vec<AtomicI64>);

impl LastRevisions {
    pub(super) fn new() -> Self {
        Self((0..REGISTERS.end).map(|_| AtomicI64::new(0)).collect())
    }

    pub(super) fn note(&self, request: &Request, answer: &Answer) {
        let Some(latest) = self.0.get(request.keys().start as usize) else { return };
        let found = answer.found.first().map_or(0, |found| found.revision);
        latest.store(if answer.wrote { answer.revision } else { found }, Relaxed);
    }

    fn swap(&self, key: Key) -> Request {
        Request::Swap(key, self.0[key as usize].load(Relaxed))
    }
}

impl RequestStream {
    pub(super) fn new(seed: u64, writes_per_second: u32, sizes: Sizes) -> Self {
        // About twenty operations a second on each.
        let registers = (writes_per_second / 150).clamp(2, REGISTERS.len() as u32);
        let registers = REGISTERS.start..REGISTERS.start + registers;
        Self { rng: Rng::with_seed(seed), registers, next_slot: SLOTS_START, sizes }
    }

    /// Requests a second, reads included, that make this many writes a second.
    pub(super) fn requests_per_second(writes_per_second: u32) -> f64 {
        f64::from(writes_per_second) * (1.0 + READ_SHARE)
    }

    /// Every key that was asked for so far lies below this one.
    pub(super) fn keys_end(&self) -> Key {
        self.next_slot + 1
    }

    pub(super) fn node(&mut self, nodes: usize) -> usize {
        self.rng.usize(..nodes)
    }

    pub(super) fn next(&mut self, last_revisions: &LastRevisions) -> Request {
        if self.rng.f64() < READ_SHARE / (1.0 + READ_SHARE) {
            return self.read();
        }
        let hot = self.rng.u32(HOT.start..HOT.end - 1);
        let register = self.rng.u32(self.registers.clone());
        match self.rng.u32(..100) {
            // A few slots are still claimed, so that every blob file keeps some live values that
            // must be moved.
            4..48 | 52..76 if self.sizes == Sizes::Churn => {
                Request::BlindPut(self.rng.u32(CHURNED))
            }
            ..40 => {
                self.next_slot += 1;
                Request::Swap(self.next_slot, 0)
            }
            40..52 => Request::Swap(self.recent_slot(4), 0),
            52..76 => Request::BlindPut(self.rng.u32(RECYCLED)),
            76..82 => Request::Put(register),
            82..86 => last_revisions.swap(register),
            86..89 => Request::Put(hot),
            89..92 => Request::PutPair(hot),
            92..96 => last_revisions.swap(hot),
            96..98 => Request::Swap(hot, 0),
            _ => Request::Delete(hot),
        }
    }

    fn read(&mut self) -> Request {
        let (start, length) = match self.rng.u32(..100) {
            ..15 => (self.rng.u32(self.registers.clone()), 1),
            15..30 => (self.rng.u32(HOT), 1),
            30..38 => (HOT.start, HOT.end),
            38..55 => (self.rng.u32(RECYCLED), 1),
            55..72 => (self.recent_slot(64), 1),
            72..78 => (self.recent_slot(16), 8),
            // Old slots come from files and not from memory, which is where corruption would show.
            _ => (self.recent_slot(Key::MAX), 1),
        };
        if self.rng.u32(..5) == 0 {
            Request::LocalRead(start..start + length)
        } else {
            Request::Read(start..start + length)
        }
    }

    fn recent_slot(&mut self, within: Key) -> Key {
        self.rng.u32(self.next_slot.saturating_sub(within).max(SLOTS_START)..=self.next_slot)
    }
}
