//! Decides when the disk counts as stalled. It has no thread and reads no clock.

use std::time::{Duration, Instant};

use crate::{Notice, Ticket};

/// A stall is a time in which operations were waiting and none became durable.
#[derive(Debug)]
pub(crate) struct StallDetector {
    threshold: Duration,
    /// The oldest operation that is not durable, and when it was first seen to be the oldest.
    oldest: Option<(Ticket, Instant)>,
    reported: bool,
}

impl StallDetector {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, oldest: None, reported: false }
    }

    /// How often to [`check`](Self::check). A notice is late by at most twice this.
    pub fn interval(&self) -> Duration {
        (self.threshold / 8).clamp(Duration::from_millis(1), Duration::from_secs(10))
    }

    /// Returns a notice once for each stall.
    pub fn check(&mut self, submitted: Ticket, durable: Ticket, now: Instant) -> Option<Notice> {
        if submitted <= durable {
            self.oldest = None;
            return None;
        }
        let ticket = Ticket(durable.0 + 1);
        let Some((_, since)) = self.oldest.filter(|(oldest, _)| *oldest == ticket) else {
            self.oldest = Some((ticket, now));
            self.reported = false;
            return None;
        };
        let waited = now - since;
        if waited < self.threshold || self.reported {
            return None;
        }
        self.reported = true;
        Some(Notice::Stalled { ticket, waited })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waiting_without_progress_is_a_stall_and_each_is_reported_once() {
        let (start, mut detector) = (Instant::now(), StallDetector::new(Duration::from_secs(2)));
        // The second, what was submitted, what is durable, and whether a stall is reported.
        let checks = [
            (0, 0, 0, false),
            (10, 0, 0, false), // An idle log is not stalled,
            (11, 5, 0, false),
            (13, 9, 1, false), // and neither is one that is behind but moving.
            (14, 9, 1, false),
            (15, 9, 1, true),
            (20, 9, 1, false),
            (21, 9, 2, false),
            (23, 9, 2, true),
        ];
        for (second, submitted, durable, expected) in checks {
            let now = start + Duration::from_secs(second);
            let notice = detector.check(Ticket(submitted), Ticket(durable), now);
            assert_eq!(notice.is_some(), expected, "at {second} s");
        }
    }
}
