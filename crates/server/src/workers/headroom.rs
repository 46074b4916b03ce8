//! Keeps the process within `--memory-limit` when many of its parts are at their bounds together.
//!
//! Each part has its own bound, but those add up to more than the limit. A costly call takes tens of MiB for a moment,
//! and a long one keeps old memtables alive. So two parts go by the memory that the process really has: the state's
//! cache shrinks as the limit comes near, and costly calls wait for room.
//!
//! That cache also grows beyond its share, to hold the filters and indexes of a large state. A limit that the operator
//! has not given grows with it.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use parking_lot::Mutex;
use tidemark_kv::RESPONSE_BYTES_MAX;
use tidemark_store::BlockCache;
use tokio::runtime::Handle;

use crate::config::Config;

/// A costly call holds the rows of the largest reply, and their encoding.
const JOB_BYTES: u64 = 2 * RESPONSE_BYTES_MAX as u64;
/// By then, a job that needs such memory has taken it. No job waits for longer, so none waits for a long scan.
const GROWTH_TIME: Duration = Duration::from_secs(1);
const WAIT_PAUSE: Duration = Duration::from_millis(10);
/// A running job looks at the memory after so many of its steps.
const STEPS_PER_LOOK: u32 = 16 << 10;
/// The pauses between two looks for the cache. Under overload, memory grows by hundreds of MB a second.
const NEAR_PAUSE: Duration = Duration::from_millis(25);
const FAR_PAUSE: Duration = Duration::from_millis(250);
/// The cache keeps this much of its size, for the tables' indexes and filters.
const CACHE_SHARE_MIN: f64 = 1.0 / 8.0;
/// It regains this much at each look, and so all in about six seconds.
const CACHE_SHARE_STEP: f64 = 1.0 / 256.0;

/// Like the memory that it is measured against, it belongs to the process.
static LIMIT_GROWTH_BYTES: AtomicU64 = AtomicU64::new(0);

/// The memory that this process has. Without `/proc`, that is unknown.
pub fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

/// The same, less what the default limit has grown by. Compare this with the limit in [`Config`].
pub fn counted_bytes() -> Option<u64> {
    Some(resident_bytes()?.saturating_sub(LIMIT_GROWTH_BYTES.load(Relaxed)))
}

/// Keeps sizing the cache.
async fn size_cache(limit_bytes: u64, grown_bytes_max: u64, cache: BlockCache) {
    let mut share = 1.0;
    loop {
        let full_bytes = cache.wanted_bytes();
        // The cache counts against three quarters of the limit.
        let growth_bytes =
            ((full_bytes - cache.usual_bytes()) / 3 * 4).min(grown_bytes_max - limit_bytes);
        LIMIT_GROWTH_BYTES.store(growth_bytes, Relaxed);
        let counted_bytes = counted_bytes().unwrap_or(0);
        share = next_cache_share((share, full_bytes), counted_bytes, limit_bytes);
        cache.resize((full_bytes as f64 * share) as u64);
        let is_far = counted_bytes < limit_bytes / 2 && share >= 1.0;
        tokio::time::sleep(if is_far { FAR_PAUSE } else { NEAR_PAUSE }).await;
    }
}

/// Freed memory goes back to the system from three quarters of the limit on. The cache yields only if that is not enough,
/// and no more than the excess at a time, since each filter that it loses costs a read.
fn next_cache_share((share, full_bytes): (f64, u64), resident_bytes: u64, limit_bytes: u64) -> f64 {
    let easy_bytes = limit_bytes / 4 * 3;
    if resident_bytes > limit_bytes / 5 * 4 {
        let excess = (resident_bytes - easy_bytes) as f64 / full_bytes as f64;
        (share - excess).max(share / 2.0).max(CACHE_SHARE_MIN)
    } else if resident_bytes < easy_bytes {
        (share + CACHE_SHARE_STEP).min(1.0)
    } else {
        share
    }
}

/// The room that is left for costly jobs.
pub(crate) struct Headroom {
    limit_bytes: u64,
    resident_bytes: fn() -> Option<u64>,
    /// When each of the running jobs began.
    jobs: Mutex<Vec<Instant>>,
    /// One waiting job holds this, and the others leave it room. Otherwise a thread with a backlog would take the room that it has just freed.
    first_in_line: Mutex<()>,
}

/// A costly job that is running.
pub(crate) struct Job<'a> {
    headroom: &'a Headroom,
    began: Instant,
    steps: Cell<u32>,
    lacks_room: Cell<bool>,
}

impl Headroom {
    /// Also starts to size the cache, on `background`.
    pub fn start(config: &Config, cache: BlockCache, background: &Handle) -> Self {
        background.spawn(size_cache(
            config.resident_bytes_max,
            config.grown_resident_bytes_max,
            cache,
        ));
        Self::new(config.resident_bytes_max)
    }

    fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes,
            resident_bytes: counted_bytes,
            jobs: Mutex::default(),
            first_in_line: Mutex::default(),
        }
    }

    /// Blocks until there is room for another job, or for a second. It calls `on_pause` meanwhile.
    pub fn begin_job(&self, on_pause: impl Fn()) -> Job<'_> {
        let (asked, mut first) = (Instant::now(), None);
        loop {
            first = first.or_else(|| self.first_in_line.try_lock());
            let (mut jobs, now) = (self.jobs.lock(), Instant::now());
            let growing = jobs.iter().filter(|began| now - **began < GROWTH_TIME).count() as u64;
            let has_room = self.has_free((growing + 1 + u64::from(first.is_none())) * JOB_BYTES);
            if has_room || now - asked >= GROWTH_TIME {
                jobs.push(now);
                let lacks_room = (!has_room).into();
                return Job { headroom: self, began: now, steps: 0.into(), lacks_room };
            }
            drop(jobs);
            on_pause();
            thread::sleep(WAIT_PAUSE);
        }
    }

    fn has_free(&self, bytes: u64) -> bool {
        (self.resident_bytes)().is_none_or(|it| it + bytes <= self.limit_bytes)
    }
}

impl Job<'_> {
    /// Whether it has found no room, or the process has since all but reached its limit. A read is then refused.
    pub fn lacks_room(&self) -> bool {
        self.lacks_room.get()
    }

    pub fn note_step(&self) {
        self.steps.update(|steps| steps.wrapping_add(1));
        if self.steps.get().is_multiple_of(STEPS_PER_LOOK)
            && !self.headroom.has_free(self.headroom.limit_bytes / 32)
        {
            self.lacks_room.set(true);
        }
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        let mut jobs = self.headroom.jobs.lock();
        let own = jobs.iter().position(|began| *began == self.began).expect("it is listed");
        jobs.swap_remove(own);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    thread_local!(static RESIDENT_MIB: Cell<u64> = const { Cell::new(0) });

    fn smallest_with(resident_mib: u64) -> Headroom {
        RESIDENT_MIB.set(resident_mib);
        Headroom { resident_bytes: || Some(RESIDENT_MIB.get() * MIB), ..Headroom::new(256 * MIB) }
    }

    #[test]
    fn a_job_waits_until_memory_has_been_freed_and_lacks_room_if_none_is() {
        let headroom = smallest_with(200);
        assert!(headroom.begin_job(|| ()).lacks_room());
        assert!(!headroom.begin_job(|| RESIDENT_MIB.set(100)).lacks_room());
    }

    #[test]
    fn two_jobs_do_not_count_on_the_same_room_unless_the_first_has_left_it_unused() {
        let headroom = smallest_with(150);
        let scan = headroom.begin_job(|| panic!("there is room for one"));
        let second = headroom.begin_job(|| ());
        assert!(second.began - scan.began >= GROWTH_TIME && !second.lacks_room());
    }

    #[test]
    fn a_long_job_finds_out_that_the_limit_has_come_near() {
        let headroom = smallest_with(100);
        let scan = headroom.begin_job(|| ());
        let lacks_room_at = |resident_mib| {
            RESIDENT_MIB.set(resident_mib);
            (0..STEPS_PER_LOOK).for_each(|_| scan.note_step());
            scan.lacks_room()
        };
        assert_eq!([240, 250].map(lacks_room_at), [false, true]);
    }

    #[test]
    fn a_large_cache_gives_up_only_the_excess() {
        assert!((next_cache_share((1.0, 50), 85, 100) - 0.8).abs() < 1e-9);
    }

    #[test]
    fn the_cache_shrinks_quickly_near_the_limit_and_regains_all_of_its_size() {
        let after = |looks, share, resident| {
            (0..looks).fold(share, |share, _| next_cache_share((share, 10), resident, 100))
        };
        assert!(after(1000, 1.0, 80) >= 1.0);
        assert!((0.1..0.2).contains(&after(3, 1.0, 81)) && after(1000, 1.0, 99) > 0.1);
        assert!(after(256, CACHE_SHARE_MIN, 70) >= 1.0);
    }
}
