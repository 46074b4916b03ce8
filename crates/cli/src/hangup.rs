//! Decides whether a SIGHUP ends the process.
//!
//! It asks a node to read its certificates again. One that is starting has yet to read them, so it has nothing to do but survive.

use std::io;
use std::sync::Arc;

use nix::libc;
use nix::sys::signal::{SigSet, Signal};

/// From now on a SIGHUP does not end the process, and neither does one that was [held back](hold_back).
/// It must be called before the first thread is started.
pub fn survive() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default())?;
    Ok(SigSet::from(Signal::SIGHUP).thread_unblock()?)
}

/// Has a SIGHUP wait through this thread's `exec`, which removes every handler.
pub fn hold_back() -> io::Result<()> {
    Ok(SigSet::from(Signal::SIGHUP).thread_block()?)
}

/// Whether the process was told to outlive its terminal, as by `nohup`. A handler would undo that.
#[expect(unsafe_code, reason = "nix cannot read a signal's action without replacing it")]
pub fn is_ignored() -> io::Result<bool> {
    // SAFETY: zeros are a valid `sigaction`.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: without a new action, the call only writes the present one to `action`.
    let result = unsafe { libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action) };
    nix::errno::Errno::result(result)?;
    Ok(action.sa_sigaction == libc::SIG_IGN)
}
