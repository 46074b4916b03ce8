//! The virtual clock, and the queue of events that are due at some time on it.

use std::collections::BTreeMap;
use std::time::Duration;

/// A moment or a duration on the virtual clock, in thousandths of a [`TICK`].
pub type Time = u64;

/// The period of a node's timer. The server's default is 25 ms.
pub const TICK: Time = 1000;
/// A second, at that default.
pub const SECOND: Time = 40 * TICK;

/// What a time stands for at the server's default tick.
pub fn as_duration(time: Time) -> Duration {
    Duration::from_micros(25 * time)
}

/// Events in the order of their times, and within one time in the order of their scheduling. The
/// clock moves only when an event is taken, so a run never waits.
pub struct Agenda<E> {
    now: Time,
    /// How many events were ever scheduled. It breaks ties between events of the same time.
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

    /// Schedules an event for `delay` from now.
    pub fn after(&mut self, delay: Time, event: E) {
        self.scheduled += 1;
        self.due.insert((self.now + delay, self.scheduled), Box::new(event));
    }

    /// Brings forward each chosen event that is due more than `delay` from now, to that time.
    pub fn hasten(&mut self, delay: Time, is_chosen: impl Fn(&E) -> bool) {
        let late = (self.now + delay + 1, 0)..;
        let events: Vec<_> = self.due.extract_if(late, |_, event| is_chosen(event)).collect();
        for (_, event) in events {
            self.after(delay, *event);
        }
    }

    /// Takes the next event, and moves the clock to its time.
    pub fn pop(&mut self) -> Option<E> {
        let ((time, _), event) = self.due.pop_first()?;
        self.now = time;
        Some(*event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_by_time_and_then_in_the_order_of_scheduling() {
        let mut agenda = Agenda::new();
        for (delay, event) in [(5, 'c'), (2, 'b'), (5, 'a')] {
            agenda.after(delay, event);
        }
        assert_eq!(std::iter::from_fn(|| agenda.pop()).collect::<String>(), "bca");
    }

    #[test]
    fn a_delay_counts_from_the_last_event_that_was_taken() {
        let mut agenda = Agenda::new();
        agenda.after(7, ());
        assert_eq!(agenda.now(), 0);
        agenda.pop();
        agenda.after(3, ());
        agenda.pop();
        assert_eq!(agenda.now(), 10);
    }
}
