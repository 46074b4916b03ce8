//! How the process uses memory and cores. `journal/speed-tail.md` has the stall behind each choice.

use std::time::Duration;
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};

/// Most of what a node allocates is freed on another thread, which glibc's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A busy node needs its free memory again within a second, and a virtual machine's host may have
/// taken it away by then. So it goes back only when the node is idle, or once a day.
const PURGE_DELAY_MS: i64 = 24 * 60 * 60 * 1000;
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_CORES_MAX: f64 = 0.05;

/// Call it before the first thread is started.
pub fn settle_in() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    tidemark_bench::keep_off_disk_interrupts();
}

pub fn give_back_memory_when_idle() -> io::Result<()> {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let watch = move || {
        loop {
            let before = used();
            thread::sleep(IDLE_PERIOD);
            if used().saturating_sub(before) < IDLE_PERIOD.mul_f64(IDLE_CORES_MAX) {
                mimalloc::collect(true);
            }
        }
    };
    thread::Builder::new().name("purge".into()).spawn(watch).map(drop)
}
