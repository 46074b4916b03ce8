//! The gate that every operation on a mount passes: where a disk is slow, hangs, or is stopped
//! at a chosen moment.

use std::io;
use std::path::Path;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Changes nothing.
    Look,
    /// Changes a file's bytes or length.
    Write,
    /// Flushes a file or directory.
    Flush,
    /// Adds a name.
    Create,
    /// Moves a name.
    Rename,
    /// Removes a name.
    Remove,
}

/// Hangs the disk just before a chosen operation, so that a fault can land exactly there.
#[derive(Clone, Copy, Debug)]
pub struct Tripwire {
    /// Arms it: the first operation of one of these kinds...
    pub accesses: &'static [Access],
    /// ...on a path that contains this.
    pub path_part: &'static str,
    /// It then lets this many changes of any kind through, counting that one.
    pub changes_allowed: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Position {
    #[default]
    Open,
    /// Operations wait.
    Hung,
    /// Operations fail and have no effect, those that were waiting included.
    Dead,
}

#[derive(Default)]
struct State {
    position: Position,
    tripwire: Option<Tripwire>,
    armed: bool,
    flush_time: Duration,
}

#[derive(Default)]
pub(super) struct Gate {
    state: Mutex<State>,
    moved: Condvar,
}

impl Gate {
    pub(super) fn position(&self) -> Position {
        self.state.lock().position
    }

    /// Also takes away the tripwire.
    pub(super) fn set_position(&self, position: Position) {
        let mut state = self.state.lock();
        (state.position, state.tripwire) = (position, None);
        self.moved.notify_all();
    }

    pub(super) fn set_tripwire(&self, tripwire: Tripwire) {
        let mut state = self.state.lock();
        (state.tripwire, state.armed) = (Some(tripwire), false);
    }

    pub(super) fn set_flush_time(&self, flush_time: Duration) {
        self.state.lock().flush_time = flush_time;
    }

    pub(super) fn pass(&self, access: Access, path: &Path) -> io::Result<()> {
        let mut state = self.state.lock();
        if let Some(tripwire) = state.tripwire.filter(|_| access != Access::Look) {
            state.armed |= tripwire.accesses.contains(&access)
                && path.to_string_lossy().contains(tripwire.path_part);
            if state.armed {
                let left = tripwire.changes_allowed.checked_sub(1);
                state.tripwire =
                    left.map(|changes_allowed| Tripwire { changes_allowed, ..tripwire });
                if left.is_none() {
                    state.position = Position::Hung;
                }
            }
        }
        self.moved.wait_while(&mut state, |state| state.position == Position::Hung);
        match state.position {
            Position::Dead => Err(rustix::io::Errno::IO.into()),
            Position::Open | Position::Hung => Ok(()),
        }
    }

    /// A flush takes time, and takes effect at some moment within it. A cut before that moment
    /// finds an early acknowledgement; a write after it finds one that trusted the wrong flush.
    pub(super) fn flush(
        &self,
        path: &Path,
        flush: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let flush_time = self.state.lock().flush_time;
        let before = flush_time.mul_f64(fastrand::f64());
        std::thread::sleep(before);
        self.pass(Access::Flush, path)?;
        flush()?;
        std::thread::sleep(flush_time.saturating_sub(before));
        Ok(())
    }
}
