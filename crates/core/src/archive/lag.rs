//! Measures for how long the oldest entry that the archive lacks has been waiting.

use std::collections::VecDeque;

use tidemark_log::Index;

/// Entries that came within this time count as of the same age.
const GRAIN_MILLIS: u64 = 20;
/// Beyond so many notes the grain grows with the lag, so a long outage takes little memory.
const FINE_NOTES_MAX: u64 = 256;

#[derive(Default)]
pub(super) struct Lag {
    /// Since when the entries up to an index have been waiting, oldest first.
    notes: VecDeque<(u64, Index)>,
}

impl Lag {
    pub fn note(&mut self, now: u64, archived: Index, limit: Index) {
        while self.notes.pop_front_if(|(_, through)| *through <= archived).is_some() {}
        let grain = GRAIN_MILLIS.max(self.millis(now) / FINE_NOTES_MAX);
        match self.notes.back_mut() {
            _ if limit <= archived => {}
            Some((_, through)) if limit <= *through => {}
            Some((since, through)) if now - *since < grain => *through = limit,
            _ => self.notes.push_back((now, limit)),
        }
    }

    pub fn since(&self) -> Option<u64> {
        self.notes.front().map(|(since, _)| *since)
    }

    pub fn millis(&self, now: u64) -> u64 {
        self.since().map_or(0, |since| now - since)
    }
}
