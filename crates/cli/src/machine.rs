//! How the process uses memory and cores. `journal/decisions/020-speed-tail.md` has the stall behind each choice,
//! and `journal/decisions/022-memory-limit.md` the overrun.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use tidemark_server::workers::headroom::counted_bytes;

/// Most of what a node allocates is freed on another thread, which glibc's allocator does slowly.
/// It replaces `malloc` too, so that what RocksDB has freed can be used again, and given back.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A busy node needs its free memory again within a second, and a virtual machine's host may have
/// taken it away by then. So it goes back only when the node is idle or near its limit, or once a day.
const PURGE_DELAY_MS: i64 = 24 * 60 * 60 * 1000;
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_CORES_MAX: f64 = 0.05;
/// The pause between two checks of the memory. Under overload it grows by hundreds of MB a second.
const BUSY_PAUSE: Duration = Duration::from_millis(25);
const IDLE_PAUSE: Duration = Duration::from_millis(250);

/// The least memory for a tool that copies a state between directories.
pub const COPY_BYTES_MIN: u64 = 128 << 20;
/// The same for a restore, and for a tool that uses an archive, whose objects have 16 MiB each.
pub const ARCHIVE_BYTES_MIN: u64 = 256 << 20;
/// No tool takes more than this.
const TOOL_BYTES_MAX: u64 = 2 << 30;

/// The kernel's table of this many descriptors takes 2 MiB. The blob files of 2 TB need 80,000 or more.
const RESERVED_DESCRIPTORS_MAX: u64 = 256 << 10;

/// Configures the allocator and the CPU affinity. It must be called before the first thread is
/// started.
pub fn tune_process() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    tidemark_task::keep_off_disk_interrupts();
}

/// Has the allocator give freed memory back at once. It must be called before the first thread is started.
///
/// Large deletes and long ranges can free tens of MB between two [checks](watch_memory), and a small
/// `--memory-limit` has no room for that.
pub fn keep_no_freed_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

/// Fits a tool that handles a state into its cgroup, or refuses one that is smaller than `least_bytes`.
///
/// The kernel would kill it without a word, perhaps after hours.
pub fn fit_tool_into_cgroup(least_bytes: u64) -> anyhow::Result<()> {
    let allowed_bytes = tidemark_task::cgroup_bytes().unwrap_or(u64::MAX);
    anyhow::ensure!(
        allowed_bytes >= least_bytes,
        "nothing has been done: this command needs {} MiB of memory, and its cgroup allows {} MiB. Give its \
         container or service more",
        least_bytes >> 20,
        allowed_bytes >> 20
    );
    if allowed_bytes < TOOL_BYTES_MAX {
        keep_no_freed_memory();
    }
    Ok(())
}

/// Grows the kernel's table of descriptors now, by using a high one for a moment. It must be called
/// before the first thread is started.
///
/// Linux doubles that table when it is full. In a process with several threads, it then holds up
/// every thread that opens a file or accepts a connection, for tens of milliseconds. A growing state
/// would meet that at 256 open files, at 512, and so on.
pub fn reserve_descriptors() {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = allowed.min(RESERVED_DESCRIPTORS_MAX).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest.try_into().unwrap_or(0));
}

/// Keeps deciding when freed memory goes back to the system.
pub async fn watch_memory(limit_bytes: u64) {
    let cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let mut purger = Purger { limit_bytes, idle_for: Duration::ZERO };
    loop {
        let (before, pause) = (cpu_time(), purger.pause());
        tokio::time::sleep(pause).await;
        purger.check(cpu_time().saturating_sub(before).div_duration_f64(pause));
    }
}

/// Decides when the allocator returns freed memory to the system.
struct Purger {
    limit_bytes: u64,
    idle_for: Duration,
}

impl Purger {
    fn pause(&self) -> Duration {
        if self.idle_for.is_zero() { BUSY_PAUSE } else { IDLE_PAUSE }
    }

    /// Purges if that is due. The process has used this many `cores` during the last pause.
    fn check(&mut self, cores: f64) {
        let is_due = if cores < IDLE_CORES_MAX {
            self.idle_for += self.pause();
            self.idle_for >= IDLE_PERIOD
        } else {
            self.idle_for = Duration::ZERO;
            counted_bytes().is_some_and(|bytes| bytes > self.limit_bytes / 4 * 3)
        };
        if is_due {
            mimalloc::collect(true);
            self.idle_for = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::{fs, thread};

    use super::*;

    #[test]
    fn the_table_of_descriptors_has_room_for_all_that_may_be_opened() {
        let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        reserve_descriptors();
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= allowed.min(RESERVED_DESCRIPTORS_MAX));
    }

    #[test]
    fn freed_memory_is_kept_while_busy_unless_the_limit_is_near() {
        tune_process();
        let before = counted_bytes().unwrap();
        let kept_mib = |limit_bytes, cores| {
            drop(black_box(vec![vec![1_u8; 64 << 10]; 2048]));
            let mut purger = Purger { limit_bytes, idle_for: Duration::ZERO };
            // As in a node, it is not the thread that used the memory that gives it back.
            thread::spawn(move || (0..30).for_each(|_| purger.check(cores))).join().unwrap();
            counted_bytes().unwrap().saturating_sub(before) >> 20
        };
        let near = before + (128 << 20);
        let kept = [kept_mib(1 << 40, 0.1), kept_mib(1 << 40, 0.01), kept_mib(near, 0.1)];
        assert!(kept[0] > 96 && kept[1] < 32 && kept[2] < 32, "{kept:?} MiB");
    }
}
