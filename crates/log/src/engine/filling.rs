//! Decides how fast the next segment is filled with zeroes. It only advises: an unfilled segment is
//! slower, and just as safe.
//!
//! An fsync of blocks that were written before is one trip to the disk. In new blocks it also commits
//! the file system's journal, which makes three or four. Zeroes buy that with twice the bytes, so they
//! are written just faster than the entries, and not at all on a disk that cannot take both.
//!
//! Pieces are written one at a time, so a disk's latency limits their rate long before its bandwidth does. Zeroes that
//! fall behind therefore try larger pieces first. They rest only if those are slow or lose too, and if not even their
//! quickest piece shows the bandwidth for both. A machine that is short of cores slows most pieces, but not all.
//! See journal/decisions/091-one-trip-for-each-fsync.md, 422-zeroes-that-keep-up.md and 521-zeroes-outlast-an-overload.md.

use std::time::Duration;

use crate::format::list::SegmentId;

/// Zeroes are written in pieces of at least this size, one at a time, which delay a concurrent fsync very little.
const PIECE_BYTES: u64 = 128 << 10;
/// Each piece wakes several threads, so a disk that is quick gets fewer and larger ones.
const QUICK_PIECE_BYTES_MAX: u64 = 512 << 10;
/// Only zeroes that fall behind use larger ones.
pub(super) const PIECE_BYTES_MAX: u64 = 2 << 20;
/// The size is doubled if so many pieces took less than the first time on average, and halved if
/// they took more than the second. So a disk that is quick but busy keeps to small ones.
const PIECES_COMPARED: u32 = 16;
const PIECE_TIMES: (Duration, Duration) = (Duration::from_micros(300), Duration::from_micros(750));
/// Zeroes that have lost a lap double their pieces, unless even the quickest delays a concurrent fsync by so much.
const HASTY_PIECE_TIME_MAX: Duration = Duration::from_micros(1500);
/// The zeroes and the entries are compared over at least this many bytes of zeroes, and this many pieces.
const LAP_BYTES: u64 = 2 << 20;
const LAP_PIECES: u32 = 4;
/// One stall of the disk can lose two laps, because the entries that waited are then written at once.
const LOST_LAPS_MAX: u32 = 3;
const REST_MIN: Duration = Duration::from_millis(250);
/// A try slows a saturated disk for about 0.1 s, so this keeps the tries out of its 99th percentile.
const REST_MAX: Duration = Duration::from_secs(64);
/// A quiet log fills 32 MiB a second while its appends wait for that, and otherwise 4 MiB.
const PAUSE_MAX_AWAITED: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(32);

/// How far the zeroes and the entries have come, each in its own segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Race {
    pub spare: SegmentId,
    pub zeroes: u64,
    pub entries: u64,
    /// Whether the entries go to a segment that was not filled. They leave it once the spare is.
    pub is_awaited: bool,
    /// See [`Turn::is_now`](crate::Turn::is_now).
    pub has_turn: bool,
}

impl Race {
    fn zeroes_are_ahead(&self) -> bool {
        let lead = if self.is_awaited { 2 * self.entries } else { self.entries / 4 };
        self.zeroes > self.entries + lead + 8 * PIECE_BYTES
    }
}

/// A stretch of the race. It counts only if the zeroes hurried all through it.
#[derive(Clone, Copy, Debug)]
struct Lap {
    start: Race,
    began: Duration,
    pieces: u32,
    /// The time of the quickest of them.
    quickest: Duration,
}

#[derive(Debug, Default)]
pub(super) struct FillPolicy {
    pause: Duration,
    lap: Option<Lap>,
    lost_laps: u32,
    rest: Duration,
    /// When the present rest may end.
    resting_until: Option<Duration>,
    doublings: u32,
    /// The further doublings that the zeroes need in order to keep up. They give one back for each lap that they win
    /// twice over, and all when they are ahead again or rest.
    haste: u32,
    /// How many pieces of the present size have been timed, and how long they took together.
    timed: (u32, Duration),
}

impl FillPolicy {
    /// Returns the time from the start of the next piece to that of the one after it, or `None` if no piece should be written now.
    pub fn next_piece(
        &mut self,
        race: Race,
        bytes_per_second_max: u64,
        now: Duration,
    ) -> Option<Duration> {
        // One loss may have been a mere stall, so the first rest does not wait for a turn.
        let may_try = race.has_turn || self.rest <= REST_MIN;
        self.resting_until.take_if(|until| now >= *until && may_try);
        if self.resting_until.is_some() {
            return None;
        }
        let pause_min =
            Duration::from_secs_f64(self.piece_bytes() as f64 / bytes_per_second_max as f64);
        if race.zeroes_are_ahead() {
            self.lap = None;
            (self.lost_laps, self.haste) = (0, 0);
            let pause_max = if race.is_awaited { PAUSE_MAX_AWAITED } else { PAUSE_MAX };
            self.pause = (self.pause * 2).min(pause_max * (1 << self.doublings)).max(pause_min);
            return Some(self.pause);
        }
        self.count_lap(race, now);
        if self.lost_laps == LOST_LAPS_MAX {
            self.lap = None;
            (self.lost_laps, self.haste) = (0, 0);
            self.rest = (self.rest * 4).clamp(REST_MIN, REST_MAX);
            // The members of a cluster lose together. If they tried again together, no majority would be quick.
            let random_share = f64::from(race.spare.salt.0 as u8) / 512.0;
            self.resting_until = Some(now + self.rest.mul_f64(1.0 - random_share));
            return None;
        }
        self.pause = pause_min;
        Some(self.pause)
    }

    pub fn piece_bytes(&self) -> u64 {
        PIECE_BYTES << (self.doublings + self.haste)
    }

    /// Notes how long the disk took for a piece.
    pub fn note_piece(&mut self, time: Duration) {
        if let Some(lap) = &mut self.lap {
            lap.pieces += 1;
            lap.quickest = lap.quickest.min(time);
        }
        if self.haste > 0 {
            return;
        }
        self.timed = (self.timed.0 + 1, self.timed.1 + time);
        if self.timed.0 < PIECES_COMPARED {
            return;
        }
        let mean = std::mem::take(&mut self.timed).1 / PIECES_COMPARED;
        if mean < PIECE_TIMES.0 && self.piece_bytes() < QUICK_PIECE_BYTES_MAX {
            self.doublings += 1;
        } else if mean > PIECE_TIMES.1 {
            self.doublings = self.doublings.saturating_sub(1);
        }
    }

    /// The zeroes have given way to a backlog of entries, so this lap says nothing of the disk.
    pub fn note_backlog(&mut self) {
        self.lap = None;
    }

    /// A whole segment was filled in time, so the disk has bandwidth to spare again.
    pub fn note_filled(&mut self) {
        self.rest = Duration::ZERO;
    }

    fn count_lap(&mut self, race: Race, now: Duration) {
        if let Some(lap) = self.lap.filter(|lap| lap.start.spare == race.spare) {
            let zeroes = race.zeroes.saturating_sub(lap.start.zeroes);
            if zeroes < LAP_BYTES || lap.pieces < LAP_PIECES {
                return;
            }
            let entries = race.entries.saturating_sub(lap.start.entries);
            // On a saturated disk, entries that outrun the zeroes have over half of the bandwidth.
            let entries_time = lap.quickest.mul_f64(entries as f64 / self.piece_bytes() as f64);
            let has_bandwidth = 2 * entries_time <= now.saturating_sub(lap.began);
            let (is_lost, is_close) = (entries > zeroes, entries + entries / 4 > zeroes);
            let may_grow =
                self.piece_bytes() < PIECE_BYTES_MAX && lap.quickest < HASTY_PIECE_TIME_MAX;
            if may_grow && (is_lost || (is_close && has_bandwidth)) {
                self.haste += 1;
            } else {
                self.lost_laps = if is_lost && !has_bandwidth { self.lost_laps + 1 } else { 0 };
                self.haste = self.haste.saturating_sub((zeroes > 2 * entries).into());
            }
        }
        self.lap = Some(Lap { start: race, began: now, pieces: 0, quickest: Duration::MAX });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Salt;

    const SEGMENT: u64 = 64 << 20;

    /// A log on a disk that gives the zeroes whatever bandwidth the entries leave, in simulated time.
    struct Run {
        policy: FillPolicy,
        race: Race,
        now: Duration,
        /// What each piece takes besides the time for its bytes.
        latency: Duration,
        /// What three pieces in four wait for a core besides.
        core_wait: Duration,
        pieces: u32,
    }

    #[derive(Debug, Default)]
    struct Totals {
        filled_segments: u32,
        unfilled_segments: u32,
        zeroes: u64,
    }

    impl Run {
        fn new() -> Self {
            let spare = SegmentId { number: 1, salt: Salt(0) };
            let race = Race { spare, zeroes: 0, entries: 0, is_awaited: false, has_turn: true };
            Self {
                policy: FillPolicy::default(),
                race,
                now: Duration::ZERO,
                latency: Duration::ZERO,
                core_wait: Duration::ZERO,
                pieces: 0,
            }
        }

        fn load(&mut self, seconds: f64, log_mb_per_s: f64, disk_mb_per_s: f64) -> Totals {
            let (mut totals, end) =
                (Totals::default(), self.now + Duration::from_secs_f64(seconds));
            while self.now < end {
                let mut step = Duration::from_millis(1);
                if self.race.zeroes < SEGMENT
                    && let Some(pause) = self.policy.next_piece(self.race, 1 << 30, self.now)
                {
                    let bytes = self.policy.piece_bytes();
                    let seconds = bytes as f64 / 1e6 / (disk_mb_per_s - log_mb_per_s);
                    self.pieces += 1;
                    let core_wait = self.core_wait * u32::from(!self.pieces.is_multiple_of(4));
                    let took = self.latency + core_wait + Duration::from_secs_f64(seconds);
                    self.policy.note_piece(took);
                    step = pause.max(took);
                    self.race.zeroes += bytes;
                    totals.zeroes += bytes;
                }
                self.now += step;
                self.race.entries += (log_mb_per_s * 1e6 * step.as_secs_f64()) as u64;
                if self.race.entries >= SEGMENT {
                    self.roll(&mut totals);
                }
            }
            totals
        }

        fn roll(&mut self, totals: &mut Totals) {
            self.race.is_awaited = self.race.zeroes < SEGMENT;
            if self.race.is_awaited {
                totals.unfilled_segments += 1;
            } else {
                totals.filled_segments += 1;
                self.policy.note_filled();
            }
            self.race.spare.number += 1;
            (self.race.zeroes, self.race.entries) = (0, 0);
        }
    }

    #[test]
    fn a_disk_with_room_for_both_gets_every_segment_filled_even_through_a_stall() {
        let mut run = Run::new();
        let totals = run.load(60.0, 75.0, 250.0);
        assert!(totals.filled_segments > 60 && totals.unfilled_segments == 0, "{totals:?}");
        run.race.entries += 8 << 20;
        assert_eq!(run.load(10.0, 75.0, 250.0).unfilled_segments, 0);
    }

    /// In pieces of 128 KiB, this disk takes 150 MB of zeroes a second.
    #[test]
    fn a_wide_disk_with_long_trips_gets_every_segment_filled_through_bursts_and_surges() {
        let mut run = Run { latency: Duration::from_micros(800), ..Run::new() };
        for (seconds, mb_per_s) in [(0.9, 70.0), (0.1, 210.0), (1.0, 70.0), (2.0, 210.0)].repeat(5)
        {
            assert_eq!(run.load(seconds, mb_per_s, 2000.0).unfilled_segments, 0);
        }
        run.load(1.0, 70.0, 2000.0);
        assert_eq!(run.policy.piece_bytes(), PIECE_BYTES, "small pieces delay an fsync least");
    }

    #[test]
    fn a_wide_disk_gets_its_segments_filled_although_the_machine_is_short_of_cores() {
        let (latency, core_wait) = (Duration::from_micros(200), Duration::from_millis(3));
        let mut run = Run { latency, core_wait, ..Run::new() };
        let totals = run.load(10.0, 175.0, 2000.0);
        assert!(totals.filled_segments > 20 && totals.unfilled_segments == 0, "{totals:?}");

        // Now they cannot keep up. That must not cost a long rest.
        run.core_wait *= 4;
        assert!(run.load(10.0, 300.0, 2000.0).unfilled_segments > 20);
        run.core_wait = core_wait;
        run.load(0.5, 175.0, 2000.0);
        assert_eq!(run.load(5.0, 175.0, 2000.0).unfilled_segments, 0);
    }

    #[test]
    fn a_disk_without_room_for_both_gets_hardly_any_zeroes_until_the_load_falls() {
        let mut run = Run::new();
        let totals = run.load(600.0, 75.0, 125.0);
        assert!(totals.zeroes < 600 * 75_000_000 / 200, "{totals:?}");
        run.load(REST_MAX.as_secs_f64() + 5.0, 20.0, 125.0);
        let totals = run.load(60.0, 20.0, 125.0);
        assert!(totals.filled_segments > 15 && totals.unfilled_segments == 0, "{totals:?}");
    }

    #[test]
    fn a_disk_that_has_lost_twice_tries_again_only_in_its_turn() {
        let mut run = Run::new();
        run.race.has_turn = false;
        run.load(10.0, 75.0, 125.0);
        assert_eq!(run.policy.rest, REST_MIN * 4);
        assert_eq!(run.load(100.0, 20.0, 125.0).zeroes, 0);
        run.race.has_turn = true;
        run.load(0.1, 20.0, 125.0);
        run.race.has_turn = false;
        assert!(run.load(60.0, 20.0, 125.0).filled_segments > 15);
    }

    #[test]
    fn a_piece_is_as_large_as_the_disk_takes_in_about_half_a_millisecond() {
        let mut policy = FillPolicy::default();
        // The disk's delay in microseconds, its MB/s, and the KiB of a piece.
        for (delay, mb_per_s, kib) in
            [(80, 2000, 512), (80, 500, 256), (80, 125, 128), (600, 2000, 128)]
        {
            for _ in 0..100 {
                policy.note_piece(Duration::from_micros(delay + policy.piece_bytes() / mb_per_s));
            }
            assert_eq!(policy.piece_bytes(), kib << 10, "{delay} us, {mb_per_s} MB/s");
        }
    }

    #[test]
    fn a_quiet_log_is_filled_gently() {
        let zeroes = Run::new().load(4.0, 0.1, 1000.0).zeroes;
        assert!((12 << 20..20 << 20).contains(&zeroes), "{zeroes}");
    }
}
