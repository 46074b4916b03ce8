//! The virtual clock, and what is due when.

use std::collections::BTreeMap;

use fastrand::Rng;

/// Thousandths of a tick.
pub type Time = u64;

pub const TICK: Time = 1000;

/// Events in the order of their times, and within one time in the order of their scheduling.
pub struct Agenda<E> {
    now: Time,
    scheduled: u64,
    due: BTreeMap<(Time, u64), Box<E>>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { now: 0, scheduled: 0, due: BTreeMap::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn after(&mut self, delay: Time, event: E) {
        self.scheduled += 1;
        self.due.insert((self.now + delay, self.scheduled), Box::new(event));
    }

    /// Moves the clock to the next event.
    pub fn pop(&mut self) -> Option<E> {
        let ((time, _), event) = self.due.pop_first()?;
        self.now = time;
        Some(*event)
    }
}

/// How long something takes: usually little, and now and then very long.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    pub usual_max: Time,
    pub stalls_per_mille: u32,
    pub stall_max: Time,
}

impl Latency {
    pub const QUICK: Self = Self { usual_max: TICK / 10, stalls_per_mille: 0, stall_max: 0 };

    pub fn draw(&self, rng: &mut Rng) -> Time {
        let stalls = rng.u32(..1000) < self.stalls_per_mille;
        rng.u64(1..=if stalls { self.stall_max } else { self.usual_max })
    }
}
