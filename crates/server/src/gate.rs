//! Refuses the calls that an overloaded node has no room for, before they are decoded.
//!
//! The core decides, and would refuse them too. But at three times its capacity, the driver would then spend
//! much of its time on calls that it refuses. So it tells the connections after each round how many may pass.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tidemark_core::Room;

const OPEN: usize = usize::MAX;

/// Writes and reads are shed apart.
#[derive(Default)]
pub(crate) struct Gates {
    pub writes: Gate,
    pub reads: Gate,
    times_full: AtomicU64,
}

impl Gates {
    /// A call has been refused for lack of memory, before it came to either gate.
    pub fn note_full(&self) {
        self.times_full.fetch_add(1, Relaxed);
    }

    /// Whether that has happened since this was last asked with the same `seen`, which is zero at first.
    pub fn was_full_since(&self, seen: &mut u64) -> bool {
        let times = self.times_full.load(Relaxed);
        std::mem::replace(seen, times) != times
    }
}

/// A [`Room`] that any thread can take from. Here each call counts as one unit.
pub(crate) struct Gate {
    units: AtomicUsize,
    reserved_units: AtomicUsize,
}

impl Default for Gate {
    fn default() -> Self {
        Self { units: OPEN.into(), reserved_units: 0.into() }
    }
}

impl Gate {
    /// Takes the core's room, and the number of calls that have passed and that it has yet to be given.
    pub fn set_room(&self, room: Option<Room>, calls_on_their_way: usize) {
        if let Some(room) = room {
            self.reserved_units.store(room.reserved_units, Relaxed);
            self.units.store(room.units.saturating_sub(calls_on_their_way), Relaxed);
        } else if !self.is_open() {
            self.units.store(OPEN, Relaxed);
        }
    }

    pub fn is_open(&self) -> bool {
        self.units.load(Relaxed) == OPEN
    }

    /// Lets a call pass if there is room for it. Its connection has so many other calls open.
    pub fn admits(&self, other_calls: usize) -> bool {
        let reserved_units = self.reserved_units.load(Relaxed);
        let take = |units| {
            (units != OPEN && Room { units, reserved_units }.admits(other_calls)).then(|| units - 1)
        };
        matches!(self.units.try_update(Relaxed, Relaxed, take), Ok(_) | Err(OPEN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn as_many_writes_pass_as_there_is_room_for_and_the_last_are_those_of_quiet_connections() {
        let gate = Gate::default();
        let passing = |other_calls| (0..100).filter(|_| gate.admits(other_calls)).count();
        assert_eq!(passing(50), 100);
        gate.set_room(Some(Room { units: 12, reserved_units: 3 }), 2);
        assert_eq!([passing(50), passing(0)], [7, 3]);
        gate.set_room(None, 2);
        assert_eq!(passing(50), 100);
    }
}
