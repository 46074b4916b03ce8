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
            give_back_if_idle(used().saturating_sub(before));
        }
    };
    thread::Builder::new().name("purge".into()).spawn(watch).map(drop)
}

/// `used` is the processor time of the last [`IDLE_PERIOD`].
fn give_back_if_idle(used: Duration) {
    if used < IDLE_PERIOD.mul_f64(IDLE_CORES_MAX) {
        mimalloc::collect(true);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::hint::black_box;

    use super::*;

    fn resident_mib() -> u64 {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    #[test]
    fn freed_memory_is_kept_while_busy_and_given_back_when_idle() {
        settle_in();
        // As in a node, it is not the thread that used the memory that gives it back.
        let after_using = |used| {
            thread::spawn(move || give_back_if_idle(used)).join().unwrap();
            resident_mib()
        };
        let before = resident_mib();
        drop(black_box(vec![vec![1_u8; 64 << 10]; 2048]));
        let (busy, idle) = (after_using(IDLE_PERIOD / 10), after_using(IDLE_PERIOD / 100));
        assert!(busy > before + 96 && idle < before + 32, "{before}, {busy} and {idle} MiB");
    }
}
