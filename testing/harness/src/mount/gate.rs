//! The gate that every operation on a mount passes through. This is where a disk is made slow,
//! hangs, or stops at a chosen operation.

use std::io;
use std::path::Path;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reads data or metadata.
    Read,
    /// Changes a file's bytes or length.
    Write,
    /// Syncs a file or directory.
    Sync,
    /// Adds a name.
    Create,
    /// Moves a name.
    Rename,
    /// Removes a name.
    Remove,
}

/// Hangs the disk just before a chosen operation, so that a crash can happen exactly there.
#[derive(Clone, Copy, Debug)]
pub struct Breakpoint {
    /// The breakpoint is armed by the first operation of one of these kinds on a matching path.
    pub accesses: &'static [Access],
    /// A path matches if it contains this text.
    pub path_part: &'static str,
    /// Once armed, it lets this many changes of any kind through, counting the one that armed it.
    pub changes_allowed: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum GateState {
    #[default]
    Open,
    /// Operations wait.
    Hung,
    /// Operations fail and have no effect, those that were waiting included.
    Dead,
}

#[derive(Default)]
struct Inner {
    state: GateState,
    breakpoint: Option<Breakpoint>,
    armed: bool,
    sync_time: Duration,
}

#[derive(Default)]
pub(super) struct Gate {
    inner: Mutex<Inner>,
    moved: Condvar,
}

impl Gate {
    /// An open gate that is as slow as this one.
    pub(super) fn successor(&self) -> Self {
        let gate = Self::default();
        gate.set_sync_time(self.inner.lock().sync_time);
        gate
    }

    pub(super) fn state(&self) -> GateState {
        self.inner.lock().state
    }

    /// Sets the state, and removes any breakpoint.
    pub(super) fn set_state(&self, state: GateState) {
        let mut inner = self.inner.lock();
        inner.state = state;
        inner.breakpoint = None;
        self.moved.notify_all();
    }

    pub(super) fn set_breakpoint(&self, breakpoint: Breakpoint) {
        let mut inner = self.inner.lock();
        inner.breakpoint = Some(breakpoint);
        inner.armed = false;
    }

    pub(super) fn set_sync_time(&self, sync_time: Duration) {
        self.inner.lock().sync_time = sync_time;
    }

    pub(super) fn pass(&self, access: Access, path: &Path) -> io::Result<()> {
        let mut inner = self.inner.lock();
        if let Some(breakpoint) = inner.breakpoint.filter(|_| access != Access::Read) {
            inner.armed |= breakpoint.accesses.contains(&access)
                && path.to_string_lossy().contains(breakpoint.path_part);
            if inner.armed {
                let left = breakpoint.changes_allowed.checked_sub(1);
                inner.breakpoint =
                    left.map(|changes_allowed| Breakpoint { changes_allowed, ..breakpoint });
                if left.is_none() {
                    inner.state = GateState::Hung;
                }
            }
        }
        self.moved.wait_while(&mut inner, |inner| inner.state == GateState::Hung);
        match inner.state {
            GateState::Dead => Err(rustix::io::Errno::IO.into()),
            GateState::Open | GateState::Hung => Ok(()),
        }
    }

    /// Performs an fsync, which takes effect at a random moment within the time that it takes.
    ///
    /// A power cut before that moment exposes a server that acknowledged too early. A write after
    /// that moment exposes a server that relied on an fsync which had already begun.
    pub(super) fn sync(
        &self,
        path: &Path,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let sync_time = self.inner.lock().sync_time;
        let before = sync_time.mul_f64(fastrand::f64());
        std::thread::sleep(before);
        self.pass(Access::Sync, path)?;
        sync()?;
        std::thread::sleep(sync_time.saturating_sub(before));
        Ok(())
    }
}
