//! How the process uses memory and cores. `journal/speed-tail.md` has the stall behind each choice.

use std::time::Duration;
use std::{fs, io, thread};

use rustix::thread::{sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// Most of what a node allocates is freed on another thread, which glibc's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A busy node needs its free memory again within a second, and a virtual machine's host may have
/// taken it away by then. So it goes back only when the node is idle, or once a day.
const PURGE_DELAY_MS: i64 = 24 * 60 * 60 * 1000;
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_CORES_MAX: f64 = 0.05;
/// With fewer cores than this, none can be spared.
const CORES_MIN: u32 = 8;

/// Call it before the first thread is started.
pub fn settle_in() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    keep_off_disk_interrupts();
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

/// A virtual disk with one queue completes every request on one core, which a busy log half fills.
/// The scheduler cannot see that, and a thread that lands there runs at half its speed.
fn keep_off_disk_interrupts() -> Option<()> {
    let (mut cores, interrupts) =
        (sched_getaffinity(None).ok()?, fs::read_to_string("/proc/interrupts").ok()?);
    for interrupt in sole_disk_queues(&interrupts) {
        let core = fs::read_to_string(format!("/proc/irq/{interrupt}/effective_affinity_list"));
        let core =
            core.ok()?.trim().parse().ok().filter(|it| *it < rustix::thread::CpuSet::MAX_CPU);
        cores.unset(core?);
    }
    (cores.count() >= CORES_MIN).then(|| sched_setaffinity(None, &cores))?.ok()
}

/// The interrupts, in the text of `/proc/interrupts`, of the virtio disks that have one queue.
fn sole_disk_queues(interrupts: &str) -> impl Iterator<Item = &str> {
    interrupts.lines().filter_map(|line| {
        let disk = line.split_whitespace().last()?.strip_suffix("-req.0")?;
        let has_more = interrupts.contains(&format!(" {disk}-req.1"));
        line.trim_start().split(':').next().filter(|_| !has_more)
    })
}

#[test]
fn only_a_disk_with_one_queue_costs_a_core() {
    let interrupts = " 35: 0 7 PCI-MSIX 0-edge virtio1-config
 36: 0 9 PCI-MSIX 1-edge virtio1-req.0
 38: 4 0 PCI-MSIX 1-edge virtio2-req.0
 39: 0 4 PCI-MSIX 2-edge virtio2-req.1
LOC: 5 5 Local timer interrupts";
    assert!(sole_disk_queues(interrupts).eq(["36"]));
}
