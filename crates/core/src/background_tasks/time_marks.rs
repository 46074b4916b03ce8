//! Writes a [time mark](MarkTime) for each interval in which something else has committed.
//!
//! A mark has the time at which its entry was seen to be committed, and not the time at which it is sent. So a write is
//! dated within [`INTERVAL_MILLIS`] of its commit, however long the ticks or the links are.

use std::collections::VecDeque;

use tidemark_kv::{Command, MarkTime, Request};
use tidemark_log::Index;

use super::schedule::{BackgroundTask, Moment};
use crate::call::Answer;

/// One mark serves for the commits of so long. The archive promises 100 ms.
const INTERVAL_MILLIS: u64 = 90;
/// So many marks keep up on a link with a round trip of over a second.
const REQUESTS_MAX: usize = 16;
/// Beyond so many that wait to be sent, the last grows.
const INTERVALS_MAX: usize = 1024;

/// The background task of a cluster that has an archive.
pub struct TimeMarks {
    /// The host's time of day, in milliseconds since 1970.
    clock: fn() -> u64,
    /// The marks that have yet to be sent, each with the time of its first commit.
    intervals: VecDeque<(u64, MarkTime)>,
    /// The last entry that was seen to be committed.
    seen: Index,
    /// No entry up to here needs a mark.
    marked: Index,
    /// The entries of its own marks beyond that.
    own: Vec<Index>,
    /// The marks that are under way, each with what had been seen when it was sent.
    open: Vec<(MarkTime, Index)>,
}

impl TimeMarks {
    /// Marks with the time of `clock`.
    pub fn new(clock: fn() -> u64) -> Self {
        let (intervals, own) = (VecDeque::new(), Vec::new());
        Self { clock, intervals, seen: Index(0), marked: Index(0), own, open: Vec::new() }
    }

    /// The first mark that waits, once its interval is over.
    fn due(&self, now: u64) -> Option<MarkTime> {
        let (began, mark) = self.intervals.front()?;
        (self.intervals.len() > 1 || now.abs_diff(*began) >= INTERVAL_MILLIS).then_some(*mark)
    }

    /// How many entries `mark` would cover, apart from those that are known to be marks.
    fn unmarked_under(&self, mark: MarkTime) -> u64 {
        let own = self.own.iter().filter(|it| it.0 <= mark.through).count() as u64;
        mark.through.saturating_sub(self.marked.0 + own)
    }

    /// A mark needs none for itself, or an idle cluster would go on writing for ever. So it waits while all of its entries may be
    /// marks that have yet to be answered.
    fn may_settle(&self, mark: MarkTime) -> bool {
        let unmarked = self.unmarked_under(mark);
        let maybe_own = self.open.iter().filter(|(_, seen)| seen.0 < mark.through).count() as u64;
        self.open.len() < REQUESTS_MAX && (unmarked == 0 || unmarked > maybe_own)
    }
}

impl BackgroundTask for TimeMarks {
    /// What it saw in an earlier term would be dated long before its mark, beside those of the leaders in between.
    fn observe(&mut self, moment: Moment) {
        if moment.leading.is_none() {
            self.intervals.clear();
            self.seen = self.marked;
        }
    }

    /// The clock is read after the commit was seen, so a restore to that time has nothing that committed later.
    fn note_round(&mut self, committed: Index) -> bool {
        if committed <= self.seen && self.intervals.is_empty() {
            return false;
        }
        let now = (self.clock)();
        if committed > self.seen {
            self.seen = committed;
            let mark = MarkTime { millis: now, through: committed.0 };
            let is_full = self.intervals.len() >= INTERVALS_MAX;
            match self.intervals.back_mut() {
                Some((began, last)) if now.abs_diff(*began) < INTERVAL_MILLIS || is_full => {
                    *last = mark;
                }
                _ => self.intervals.push_back((now, mark)),
            }
        }
        self.due(now).is_some_and(|it| self.may_settle(it))
    }

    fn requests_max(&self) -> usize {
        REQUESTS_MAX
    }

    fn poll(&mut self) -> Option<Request> {
        loop {
            let mark = self.due((self.clock)()).filter(|it| self.may_settle(*it))?;
            let is_needed = self.unmarked_under(mark) > 0;
            self.intervals.pop_front();
            self.marked = self.marked.max(Index(mark.through));
            self.own.retain(|it| it.0 > mark.through);
            if is_needed {
                self.open.push((mark, self.seen));
                return Some(Request::Command(Command::MarkTime(mark)));
            }
        }
    }

    /// What a mark that has failed was to cover is marked afresh.
    fn handle_answer(&mut self, request: &Request, answer: Answer) {
        let Request::Command(Command::MarkTime(mark)) = request else { unreachable!() };
        self.open.retain(|it| it.0 != *mark);
        match answer.ok().and_then(|reply| reply.revision()) {
            Some(own) if own > self.marked => self.own.push(own),
            Some(_) => {}
            None => (self.seen, self.marked) = (Index(0), Index(0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tidemark_kv::{EncodedResponse, revision};

    use super::*;
    use crate::call::Reply;

    thread_local! {
        static NOW: Cell<u64> = const { Cell::new(0) };
    }

    /// Clients write now and then for five seconds. No tick comes, and without a commit there is only a round each second.
    #[test]
    fn each_write_is_dated_within_100_ms_over_any_link_and_then_the_marks_end() {
        for (seed, delay_millis) in (0..40).zip([1, 30, 200, 1000].into_iter().cycle()) {
            let (mut task, mut rng) =
                (TimeMarks::new(|| NOW.get()), fastrand::Rng::with_seed(seed));
            let (mut committed, mut writes, mut marks) = (Index(0), Vec::new(), Vec::new());
            let mut under_way: VecDeque<(u64, Request)> = VecDeque::new();
            let write_chance = [1, 8, 100][rng.usize(..3)];
            for now in 0..20_000 {
                NOW.set(now);
                let before = committed;
                if now < 5000 && rng.u8(..) < write_chance {
                    committed = committed + 1;
                    writes.push((now, committed));
                }
                let done = under_way.pop_front_if(|it| it.0 <= now);
                committed = committed + u64::from(done.is_some());
                let mut is_polled =
                    (committed > before || now % 1000 == 0) && task.note_round(committed);
                if let Some((_, request)) = done {
                    let reply = EncodedResponse { revision: revision(committed), body: Vec::new() };
                    task.handle_answer(&request, Ok(Reply::from(reply)));
                    is_polled = true;
                }
                while let Some(request) = is_polled.then(|| task.poll()).flatten() {
                    let Request::Command(Command::MarkTime(mark)) = request else { unreachable!() };
                    assert!(now < 12_000, "seed {seed}: an idle cluster is still marked");
                    marks.push(mark);
                    under_way.push_back((now + delay_millis, request));
                }
            }
            assert!(
                marks.len() as u64 <= 5000 / INTERVAL_MILLIS + 2,
                "seed {seed}: {}",
                marks.len()
            );
            for (at, index) in writes {
                let mark = marks.iter().find(|it| it.through >= index.0).unwrap();
                assert!((at..at + 100).contains(&mark.millis), "seed {seed}: {at} has {mark:?}");
            }
        }
    }
}
