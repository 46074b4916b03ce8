//! Finds out whether an fsync has anything left to do once the file's blocks have reached the disk. It only advises.
//!
//! It has not if the blocks were written before, and the disk has no volatile cache. The ack mark and the entries can
//! then have a sync each at no cost. Otherwise every sync flushes that cache or commits a journal, and they should share one.

use std::time::Duration;

/// A flush is free if the blocks' way to the disk takes this many times as long.
const FREE_RATIO: u32 = 8;
/// One slow flush may only have lost its core.
const SLOW_FLUSHES_MAX: u64 = 3;
/// After that many, only one sync in this many is timed.
const TIMING_INTERVAL: u64 = 32;

/// The two parts of a sync.
#[derive(Clone, Copy, Debug)]
pub(super) struct SyncTimes {
    pub writeback: Duration,
    pub flush: Duration,
}

#[derive(Debug, Default)]
pub(super) struct FlushCost {
    /// The syncs since the last whose flush was found to be free.
    slow_flushes: u64,
}

impl FlushCost {
    pub fn is_free(&self) -> bool {
        self.slow_flushes < SLOW_FLUSHES_MAX
    }

    pub fn wants_timing(&self) -> bool {
        self.is_free() || self.slow_flushes.is_multiple_of(TIMING_INTERVAL)
    }

    /// Notes a sync, with its times if they were wanted.
    pub fn note(&mut self, times: Option<SyncTimes>) {
        let is_free = times.is_some_and(|times| times.flush * FREE_RATIO <= times.writeback);
        self.slow_flushes = if is_free { 0 } else { self.slow_flushes + 1 };
    }
}

#[test]
fn flushes_count_as_free_until_several_in_a_row_are_slow_and_again_once_they_are_quick() {
    let (mut cost, writeback) = (FlushCost::default(), Duration::from_micros(200));
    // So many flushes of these microseconds; how many of them are timed, and whether flushes then count as free.
    let steps = [(2, 900, 2, true), (9, 4, 9, true), (100, 50, 6, false), (30, 4, 2, true)];
    for (syncs, micros, expected_timed, is_free) in steps {
        let (mut timed, flush) = (0, Duration::from_micros(micros));
        for _ in 0..syncs {
            timed += u32::from(cost.wants_timing());
            cost.note(cost.wants_timing().then_some(SyncTimes { writeback, flush }));
        }
        assert_eq!((timed, cost.is_free()), (expected_timed, is_free), "{syncs} of {micros} us");
    }
}
