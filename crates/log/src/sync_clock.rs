//! Times the syncs of entries, for a host that shares the disk with the log, and to notice when the
//! disk's bandwidth is what makes them slow.

use std::time::{Duration, Instant};

/// The disk counts as narrow once the mean sync has both the first seconds and the first bytes, and
/// until it lacks one of the second. Writing ahead shortens the syncs, which must not end it.
const NARROW_FROM: (f64, f64) = (4e-3, 256e3);
const NARROW_UNTIL: (f64, f64) = (1.5e-3, 96e3);
/// Writing ahead fills the few idle round trips of a sync, so it ends this long after the sync began.
///
/// A disk that is short of requests has slow and large syncs too. If pieces went on for as long as a sync took, each
/// would make the next sync longer, and the backlog would grow without end. See journal/decisions/570-few-requests-a-second.md.
const WRITE_AHEAD_TIME: Duration = Duration::from_millis(8);
/// The weight of one sync in those means.
const WEIGHT: f64 = 1.0 / 16.0;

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
    last_began: Option<Instant>,
    mean_seconds: f64,
    mean_bytes: f64,
    is_narrow: bool,
}

impl SyncClock {
    pub fn begin(&mut self, now: Instant) {
        self.began = Some(now);
        self.last_began = self.began;
    }

    /// Returns how long the sync took.
    pub fn end(&mut self, bytes: u64, now: Instant) -> Duration {
        let time = now - self.began.take().expect("the sync has begun");
        self.ended.syncs += 1;
        self.ended.time += time;
        self.ended.bytes += bytes;
        // One stall, and the batch that piled up behind it, say nothing of the bandwidth.
        let seconds = time.as_secs_f64().min(2.0 * NARROW_FROM.0);
        self.mean_seconds += (seconds - self.mean_seconds) * WEIGHT;
        self.mean_bytes += ((bytes as f64).min(2.0 * NARROW_FROM.1) - self.mean_bytes) * WEIGHT;
        let (seconds, bytes) = if self.is_narrow { NARROW_UNTIL } else { NARROW_FROM };
        self.is_narrow = self.mean_seconds >= seconds && self.mean_bytes >= bytes;
        time
    }

    /// Whether the recent syncs were both slow and large.
    pub fn is_disk_narrow(&self) -> bool {
        self.is_narrow
    }

    /// Whether a piece that is sent now may still keep a narrow disk from idling.
    pub fn is_early_in_sync(&self, now: Instant) -> bool {
        self.last_began.is_some_and(|began| now < began + WRITE_AHEAD_TIME)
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

#[test]
fn only_the_start_of_a_long_sync_is_written_ahead() {
    let (mut clock, now) = (SyncClock::default(), Instant::now());
    clock.begin(now);
    let is_early = |millis| clock.is_early_in_sync(now + Duration::from_millis(millis));
    assert_eq!([0, 7, 10, 400].map(is_early), [true, true, false, false]);
}

#[test]
fn a_disk_is_narrow_only_while_syncs_are_both_slow_and_large() {
    let (mut clock, now) = (SyncClock::default(), Instant::now());
    // So many syncs, of these microseconds and kilobytes, and whether the disk then is narrow.
    let steps = [
        (100, 300, 40, false),
        (2, 500_000, 4000, false),
        (100, 20_000, 10, false),
        (100, 2200, 160, false),
        (20, 7000, 500, true),
        (100, 2200, 160, true),
        (100, 1000, 160, false),
    ];
    for (syncs, micros, kilobytes, is_narrow) in steps {
        for _ in 0..syncs {
            clock.begin(now);
            clock.end(kilobytes * 1000, now + Duration::from_micros(micros));
        }
        assert_eq!(clock.is_disk_narrow(), is_narrow, "{micros} us for {kilobytes} kB");
    }
}
