//! The *window* holds the writes that are being prefetched, or are proposed and not yet committed. It is sized by time.
//!
//! A fixed number of places caps the rate at that number over the time of a commit. So a burst would queue whenever commits
//! are slow for a moment, although the disks could take all of it in their next batch. Instead, the window takes whatever arrives
//! until many of its writes have been there for over a tick. That shows that the cluster is not keeping up, and then
//! further writes are better left in the queue, from where they can go to another leader.

use super::Limits;

pub(super) struct Window {
    old_max: usize,
    all_max: usize,
    /// How many writes have entered in this tick, and in the one before.
    entered: [usize; 2],
    pressure: f32,
}

impl Window {
    pub fn new(limits: Limits) -> Self {
        Self {
            old_max: limits.window_old_max,
            all_max: limits.window_max,
            entered: [0; 2],
            pressure: 0.0,
        }
    }

    pub fn set_pressure(&mut self, pressure: f32) {
        self.pressure = pressure.clamp(0.0, 1.0);
    }

    pub fn tick(&mut self) {
        self.entered = [0, self.entered[0]];
    }

    pub fn note_entered(&mut self, writes: usize) {
        self.entered[0] += writes;
    }

    /// How many more writes may enter, beside the `open` ones. Writes leave in about the order in which they enter.
    ///
    /// As the store's pressure goes from 0 to 1, the window shrinks by equal factors. So clients slow down gradually, and at the
    /// worst one write goes at a time.
    pub fn room(&self, open: usize) -> usize {
        let size = if self.pressure > 0.0 {
            (self.old_max as f32).powf(1.0 - self.pressure).round() as usize
        } else if open >= self.old_max + self.entered[0] + self.entered[1] {
            self.old_max
        } else {
            self.all_max
        };
        size.min(self.all_max).saturating_sub(open)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::LIMITS;

    #[test]
    fn a_burst_enters_at_once_and_the_window_closes_only_while_many_writes_are_old() {
        let mut window = Window::new(Limits { window_old_max: 10, window_max: 100, ..LIMITS });
        assert_eq!(window.room(0), 100);
        window.note_entered(60);
        window.tick();
        assert_eq!(window.room(60), 40);
        window.note_entered(5);
        window.tick();
        assert_eq!([65, 15, 14].map(|open| window.room(open)), [0, 0, 86]);
        window.set_pressure(0.5);
        assert_eq!(window.room(1), 2);
    }
}
