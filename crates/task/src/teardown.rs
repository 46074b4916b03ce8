//! Lets the peers learn at once that this process has died, however much memory it had.
//!
//! Linux frees a dead process's memory before it closes its sockets, which takes about 0.1 ms for each MiB. No
//! follower campaigns meanwhile. So a second process shares the memory and nothing else, and sleeps until the first
//! has died. The memory is then freed when that second process ends. See
//! `journal/decisions/156-a-killed-leader-with-full-caches.md`.
#![expect(unsafe_code, reason = "only `clone` makes a process that shares memory")]

use std::ffi::{c_int, c_uint, c_void};
use std::mem::{self, MaybeUninit};
use std::os::fd::AsRawFd;
use std::{io, ptr};

const STACK_BYTES: usize = 64 << 10;

/// Starts that second process. Call it once, before the first thread is started. If the system refuses, a death
/// merely takes longer.
pub fn close_sockets_before_freeing_memory() {
    let Ok((ended, running)) = io::pipe() else { return };
    let stack = vec![0_u128; STACK_BYTES / size_of::<u128>()].leak().as_mut_ptr_range().end;
    let ended_number = ptr::without_provenance_mut(ended.as_raw_fd() as usize);
    let (mut all, mut blocked) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the signal sets are filled before they are read. The new process touches no memory but its own
    // stack, which is never freed, and runs no signal handler, since it inherits a mask that blocks them all.
    unsafe {
        // A node that has executed its program again inherits the one that it started before.
        while libc::waitpid(-1, ptr::null_mut(), libc::WNOHANG | libc::__WCLONE) > 0 {}
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), blocked.as_mut_ptr());
        libc::clone(outlive, stack.cast(), libc::CLONE_VM, ended_number);
        libc::pthread_sigmask(libc::SIG_SETMASK, blocked.as_ptr(), ptr::null_mut());
    }
    mem::forget(running);
}

/// Closes every descriptor but the pipe `ended`, and waits until that has no writer.
extern "C" fn outlive(ended: *mut c_void) -> c_int {
    let mut byte = 0_u8;
    // SAFETY: these calls get only valid pointers. They are made directly, because libc's own wrappers may use the
    // state of the thread that this process was made from.
    unsafe {
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"memory-holder".as_ptr());
        libc::syscall(libc::SYS_chdir, c"/".as_ptr());
        if libc::syscall(libc::SYS_dup3, ended.addr(), 0, 0) == 0
            && libc::syscall(libc::SYS_close_range, 1, c_uint::MAX, 0) == 0
        {
            libc::syscall(libc::SYS_read, 0, &raw mut byte, 1_usize);
        }
    }
    0
}
