//! Lets long background work offer its core to the threads of a write.
//!
//! Linux often queues a waking thread behind a running one, although other cores are idle. Unless it then preempts at
//! once, that thread waits for the next tick of the kernel's timer, which may be 4 ms away. A flush or a compaction runs for
//! far longer than that without a sleep. So it yields several times a millisecond.
//!
//! A low priority could not be undone without a privilege, and would starve the work on a busy machine while it holds a
//! lock. See journal/decisions/173-upkeep-gives-way.md.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How long a thread keeps its core between two offers.
const RUN_TIME: Duration = Duration::from_micros(100);

// The cores belong to the process, so this does too. It only ever affects timing.
static IS_WANTED: AtomicBool = AtomicBool::new(false);

/// Turns [`give_way`] on or off. Keep it off on a crowded machine, where a thread that yields gets little time.
pub fn set_giving_way(is_wanted: bool) {
    IS_WANTED.store(is_wanted, Relaxed);
}

/// Offers the core to any thread that waits for it, if that is due. Call it after every few microseconds of work.
pub fn give_way() {
    thread_local!(static DUE: Cell<Option<Instant>> = const { Cell::new(None) });
    if IS_WANTED.load(Relaxed) && DUE.get() <= Some(Instant::now()) {
        std::thread::yield_now();
        DUE.set(Some(Instant::now() + RUN_TIME));
    }
}

/// Like [`give_way`], for steps that are too short to read the clock after each, such as one row.
#[inline]
pub fn give_way_sometimes() {
    thread_local!(static STEPS: Cell<u8> = const { Cell::new(0) });
    if STEPS.replace(STEPS.get().wrapping_add(1)).is_multiple_of(32) {
        give_way();
    }
}
