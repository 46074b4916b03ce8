//! Writes a [time mark](MarkTime) in each interval in which something else has committed.

use tidemark_kv::{Command, MarkTime, Request};
use tidemark_log::Index;

use super::schedule::{BackgroundTask, Moment};
use crate::call::Answer;

/// The background task of a cluster that has an archive.
pub struct TimeMarks {
    interval_ticks: u64,
    /// The host's time of day, in milliseconds since 1970.
    clock: fn() -> u64,
    moment: Moment,
    next_at: u64,
    /// What the mark that is under way says has committed.
    asked: Index,
    /// No entry up to here needs a mark.
    marked: Index,
}

impl TimeMarks {
    /// Writes at most one mark in `interval_ticks`, with the time of `clock`.
    pub fn new(interval_ticks: u64, clock: fn() -> u64) -> Self {
        Self {
            interval_ticks,
            clock,
            moment: Moment::default(),
            next_at: 0,
            asked: Index(0),
            marked: Index(0),
        }
    }
}

impl BackgroundTask for TimeMarks {
    fn observe(&mut self, moment: Moment) {
        self.moment = moment;
    }

    /// The clock is read after the commit was seen, so a restore to that time has nothing that committed later.
    fn poll(&mut self) -> Option<Request> {
        let Moment { now, committed, .. } = self.moment;
        (now >= self.next_at && committed > self.marked).then(|| {
            (self.next_at, self.asked) = (now + self.interval_ticks, committed);
            Request::Command(Command::MarkTime(MarkTime {
                millis: (self.clock)(),
                through: committed.0,
            }))
        })
    }

    /// A mark needs none for itself. If it did, an idle cluster would go on writing for ever.
    fn handle_answer(&mut self, _: &Request, answer: Answer) {
        if let Some(own) = answer.ok().and_then(|reply| reply.revision()) {
            self.marked = if own == self.asked + 1 { own } else { self.asked };
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::{EncodedResponse, revision};

    use super::*;
    use crate::call::Reply;

    /// A client writes at each of the first ten ticks, and its write is ordered before that tick's mark.
    #[test]
    fn the_last_write_is_marked_and_then_the_marks_end() {
        let (mut background_task, mut committed, mut marks) =
            (TimeMarks::new(4, || 7), Index(1), Vec::new());
        for now in 0..100 {
            background_task.observe(Moment { now, committed, leading: None });
            committed = committed + u64::from(now < 9);
            if let Some(ref request @ Request::Command(Command::MarkTime(mark))) =
                background_task.poll()
            {
                committed = committed + 1;
                marks.push((now, mark.through));
                let reply = EncodedResponse { revision: revision(committed), body: Vec::new() };
                background_task.handle_answer(request, Ok(Reply::from(reply)));
            }
        }
        assert_eq!(marks, [(0, 1), (4, 6), (8, 11), (12, 13)]);
    }
}
