//! Asks the kernel to run a thread as soon as it wakes.

use std::cell::Cell;

/// The kernel's default is about 3 ms.
const SLICE_NANOS: u64 = 300_000;

/// Gives the calling thread, and the threads that it starts afterwards, a short time slice. Calling it
/// again costs nothing.
///
/// On a virtual machine Linux often queues a waking thread behind a running one, although other cores
/// are idle. From version 6.12 on, the thread with the shorter slice then goes first. Its share of the
/// CPU does not change, so this needs no privilege. Older kernels ignore it.
pub fn prefer_short_time_slices() {
    thread_local!(static HAS_ASKED: Cell<bool> = const { Cell::new(false) });
    if HAS_ASKED.replace(true) {
        return;
    }
    let Ok(nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: SLICE_NANOS,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[expect(unsafe_code, reason = "rustix does not wrap this system call")]
    // SAFETY: The kernel reads `size` bytes of `attributes`, and keeps no pointer to them.
    let _refusal = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
