//! Limits how many requests are under way while the donors are slow.
//!
//! A fetch works on several files at once, so that fast donors are never idle. A donor that is held to a low rate
//! would take so long over all those requests that the receiver took its disk for hung.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The donors count as slow while the last reply has taken longer than this.
const QUICK_TIME_MAX: Duration = Duration::from_millis(250);

/// The requests that are under way.
pub(super) struct Window {
    /// How many there may be while the donors are slow.
    narrow: usize,
    state: Mutex<State>,
    has_room: Condvar,
}

struct State {
    under_way: usize,
    is_slow: bool,
}

impl Window {
    /// The donors count as slow until they have replied.
    pub fn new(narrow: usize) -> Self {
        Self {
            narrow,
            state: State { under_way: 0, is_slow: true }.into(),
            has_room: Condvar::new(),
        }
    }

    /// Runs `request` once there is room for it.
    pub fn run<T>(&self, request: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        self.has_room.wait_while(&mut state, |it| it.is_slow && it.under_way >= self.narrow);
        state.under_way += 1;
        drop(state);
        let _under_way = UnderWay { window: self, began: Instant::now() };
        request()
    }
}

struct UnderWay<'a> {
    window: &'a Window,
    began: Instant,
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.under_way -= 1;
        state.is_slow = self.began.elapsed() > QUICK_TIME_MAX;
        self.window.has_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn slow_donors_never_have_more_than_a_few_requests() {
        let window = Window::new(2);
        let slow_request = || {
            assert!(window.state.lock().under_way <= 2);
            thread::sleep(QUICK_TIME_MAX + Duration::from_millis(1));
        };
        thread::scope(|scope| (0..6).for_each(|_| drop(scope.spawn(|| window.run(slow_request)))));
    }

    #[test]
    fn quick_donors_have_more() {
        let window = Window::new(1);
        window.state.lock().is_slow = false;
        assert_eq!(window.run(|| window.run(|| window.state.lock().under_way)), 2);
    }
}
