//! Decides whether a SIGHUP ends the process.
//!
//! It asks a node to read its certificates again. One that is starting has yet to read them, so it has nothing to do but survive.

use std::io;
use std::sync::Arc;

use nix::sys::signal::{SigSet, Signal};

/// From now on a SIGHUP does not end the process, and neither does one that was [held back](hold_back).
/// It must be called before the first thread is started.
pub fn survive() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default())?;
    crate::signals::take_over(&[signal_hook::consts::SIGHUP]);
    Ok(SigSet::from(Signal::SIGHUP).thread_unblock()?)
}

/// Has a SIGHUP wait through this thread's `exec`, which removes every handler.
pub fn hold_back() -> io::Result<()> {
    Ok(SigSet::from(Signal::SIGHUP).thread_block()?)
}
