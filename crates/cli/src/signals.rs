//! Lets signals end the program even as a container's first process.
//!
//! Linux gives process 1 only the signals that it handles. A tool that was cancelled would go on, and one that raised a
//! signal again in order to die of it would abort. So process 1 exits instead, with the status that a shell shows.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use nix::libc;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::{flag, low_level};

/// Each signal by which people end a program, and whether its handler still stands in for the default action.
static STAND_INS: LazyLock<[(i32, Arc<AtomicBool>); 4]> =
    LazyLock::new(|| [SIGHUP, SIGINT, SIGQUIT, SIGTERM].map(|it| (it, Arc::new(true.into()))));

/// Gives process 1 the default actions of any other process.
pub fn restore_defaults() -> io::Result<()> {
    for (signal, is_fatal) in STAND_INS.iter().filter(|_| is_first_process()) {
        if !is_ignored(*signal)? {
            end_if(*signal, is_fatal.clone())?;
        }
    }
    Ok(())
}

/// Says that the command has its own handlers for these signals by now.
pub fn take_over(signals: &[i32]) {
    for (_, is_fatal) in STAND_INS.iter().filter(|(signal, _)| signals.contains(signal)) {
        is_fatal.store(false, SeqCst);
    }
}

/// Has `signal` end the process whenever `is_fatal` is set.
pub fn end_if(signal: i32, is_fatal: Arc<AtomicBool>) -> io::Result<()> {
    if is_first_process() {
        flag::register_conditional_shutdown(signal, exit_status(signal), is_fatal).map(drop)
    } else {
        flag::register_conditional_default(signal, is_fatal).map(drop)
    }
}

/// Ends the process as `signal` would have without a handler.
pub fn die_of(signal: i32) -> ! {
    if !is_first_process() {
        let _ = low_level::emulate_default_handler(signal);
    }
    low_level::exit(exit_status(signal))
}

/// Whether the process was told to outlive this signal, as by `nohup`. A handler would undo that.
#[expect(unsafe_code, reason = "nix cannot read a signal's action without replacing it")]
pub fn is_ignored(signal: i32) -> io::Result<bool> {
    // SAFETY: zeros are a valid `sigaction`.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: without a new action, the call only writes the present one to `action`.
    let result = unsafe { libc::sigaction(signal, std::ptr::null(), &raw mut action) };
    nix::errno::Errno::result(result)?;
    Ok(action.sa_sigaction == libc::SIG_IGN)
}

fn is_first_process() -> bool {
    std::process::id() == 1
}

fn exit_status(signal: i32) -> i32 {
    128 + signal
}
