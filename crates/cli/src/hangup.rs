//! Keeps a SIGHUP, which asks a node to read its certificates again, from killing one that is starting.
//!
//! Such a node has yet to read them, so it has nothing to do but survive.

use std::io;
use std::sync::Arc;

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
