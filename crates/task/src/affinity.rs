//! Chooses the cores on which the threads of a process may run.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores than this, none can be spared.
const CORES_MIN: u32 = 8;

/// A virtual disk with one queue completes every request on one core, which a busy log half fills.
/// The scheduler cannot see that, and a thread that lands there runs at half its speed.
///
/// This removes such cores from the affinity of the calling thread, and so of the threads and
/// processes that it starts afterwards. It returns `None` if it changed nothing.
pub fn keep_off_disk_interrupts() -> Option<()> {
    let (mut cores, interrupts) =
        (sched_getaffinity(None).ok()?, fs::read_to_string("/proc/interrupts").ok()?);
    for interrupt in sole_disk_queues(&interrupts) {
        let core = fs::read_to_string(format!("/proc/irq/{interrupt}/effective_affinity_list"));
        let core = core.ok()?.trim().parse().ok().filter(|it| *it < CpuSet::MAX_CPU);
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
