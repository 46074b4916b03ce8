//! Times the syncs of entries, for a host that shares the disk with the log.

use std::time::{Duration, Instant};

/// A log's syncs of entries since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct SyncTotals {
    /// How many have ended.
    pub syncs: u64,
    /// The time that they took, and that the one in progress has taken so far.
    pub time: Duration,
    /// The bytes that they made durable.
    pub bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct SyncClock {
    ended: SyncTotals,
    began: Option<Instant>,
}

impl SyncClock {
    pub fn begin(&mut self, now: Instant) {
        self.began = Some(now);
    }

    /// Returns how long the sync took.
    pub fn end(&mut self, bytes: u64, now: Instant) -> Duration {
        let time = now - self.began.take().expect("the sync has begun");
        self.ended.syncs += 1;
        self.ended.time += time;
        self.ended.bytes += bytes;
        time
    }

    pub fn totals(&self, now: Instant) -> SyncTotals {
        let running = self.began.map_or(Duration::ZERO, |began| now - began);
        SyncTotals { time: self.ended.time + running, ..self.ended }
    }
}

#[test]
fn a_sync_that_hangs_shows_in_the_totals_before_it_ends() {
    let (mut clock, now, second) = (SyncClock::default(), Instant::now(), Duration::from_secs(1));
    clock.begin(now);
    assert_eq!(clock.totals(now + second), SyncTotals { syncs: 0, time: second, bytes: 0 });
    clock.end(10, now + 2 * second);
    assert_eq!(
        clock.totals(now + 9 * second),
        SyncTotals { syncs: 1, time: 2 * second, bytes: 10 }
    );
}
