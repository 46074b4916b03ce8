//! Turns the outcomes of requests into statistics.
//!
//! Latency runs from the time at which a request was due, and is attributed to that time. A request
//! that failed counts as having taken the whole timeout, so refusing work never improves a
//! percentile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tidemark_etcd::CallError;

use crate::latency::Latencies;
use crate::report::{Point, Report, RequestStats};

const POINT_WIDTH: Duration = Duration::from_millis(100);
const ERROR_KINDS_MAX: usize = 12;

pub(super) struct Outcome {
    pub is_write: bool,
    pub due: Instant,
    pub sent: Instant,
    pub ended: Instant,
    /// The term in which it was answered.
    pub term: Result<u64, CallError>,
}

pub(super) struct Stats {
    start: Instant,
    end: Instant,
    timeout: Duration,
    writes: Counts,
    reads: Counts,
    lateness: Latencies,
    points: Windows,
    seconds: Windows,
    minutes: Windows,
    last_acknowledged: Instant,
    longest_gap: Duration,
    terms: BTreeSet<u64>,
    errors: BTreeMap<String, u64>,
}

#[derive(Default)]
struct Counts {
    all: Latencies,
    answered: Latencies,
    failed: Latencies,
    answered_in_time: u64,
    refused: u64,
}

/// Consecutive windows of equal width. Only those that may still get outcomes keep a histogram.
struct Windows {
    width: Duration,
    closed: Vec<Point>,
    open: VecDeque<Window>,
}

#[derive(Default)]
struct Window {
    writes: Latencies,
    reads: Latencies,
    acknowledged: u64,
    failed: u64,
}

impl Stats {
    /// Makes statistics for the requests that are due from `start` until `end`.
    pub(super) fn new(start: Instant, end: Instant, timeout: Duration) -> Self {
        let windows = |width| Windows { width, closed: Vec::new(), open: VecDeque::new() };
        Self {
            start,
            end,
            timeout,
            writes: Counts::default(),
            reads: Counts::default(),
            lateness: Latencies::default(),
            points: windows(POINT_WIDTH),
            seconds: windows(Duration::from_secs(1)),
            minutes: windows(Duration::from_mins(1)),
            last_acknowledged: start,
            longest_gap: Duration::ZERO,
            terms: BTreeSet::new(),
            errors: BTreeMap::new(),
        }
    }

    /// Cuts the measurement short.
    pub(super) fn end_by(&mut self, end: Instant) {
        self.end = self.end.min(end);
    }

    /// Adds the outcomes since the last call.
    pub(super) fn add(&mut self, mut outcomes: Vec<Outcome>) {
        outcomes.sort_by_key(|outcome| outcome.ended);
        let Some(last) = outcomes.last() else { return };
        let complete_before = (last.ended - self.start).saturating_sub(2 * self.timeout);
        for outcome in outcomes {
            if outcome.due >= self.start {
                self.add_one(outcome);
            }
        }
        self.points.close_before(complete_before);
        self.seconds.close_before(complete_before);
        self.minutes.close_before(complete_before);
    }

    fn add_one(&mut self, Outcome { is_write, due, sent, ended, term }: Outcome) {
        let counts = if is_write { &mut self.writes } else { &mut self.reads };
        let taken = ended - due;
        let latency = if term.is_ok() { taken } else { taken.max(self.timeout) };
        counts.all.record(latency);
        self.lateness.record(sent - due);
        for windows in [&mut self.points, &mut self.seconds, &mut self.minutes] {
            let window = windows.at(due - self.start);
            if is_write { &mut window.writes } else { &mut window.reads }.record(latency);
            window.failed += u64::from(is_write && term.is_err());
            windows.at(ended - self.start).acknowledged += u64::from(is_write && term.is_ok());
        }
        match term {
            Ok(term) => {
                counts.answered.record(taken);
                counts.answered_in_time += u64::from(ended <= self.end);
                self.terms.extend((term > 0).then_some(term));
                if is_write {
                    self.longest_gap = self.longest_gap.max(ended - self.last_acknowledged);
                    self.last_acknowledged = self.last_acknowledged.max(ended);
                }
            }
            Err(error) => {
                counts.failed.record(taken);
                counts.refused += u64::from(error.certainly_not_applied());
                let mut kind = error.to_string();
                if self.errors.len() >= ERROR_KINDS_MAX && !self.errors.contains_key(&kind) {
                    kind = "others".into();
                }
                *self.errors.entry(kind).or_default() += 1;
            }
        }
    }

    /// The last whole second so far, counting only what has ended.
    pub(super) fn last_second(&self) -> Option<Point> {
        let number = (self.start.elapsed().as_secs() as usize).checked_sub(1)?;
        let window = self.seconds.open.get(number.checked_sub(self.seconds.closed.len())?);
        Some(window.unwrap_or(&Window::default()).point(number, self.seconds.width))
    }

    /// The part of the report that timing gives.
    pub(super) fn report(&mut self) -> Report {
        let length = self.end - self.start;
        let seconds = self.seconds.finish(length);
        let longest_gap = self.longest_gap.max(self.end - self.last_acknowledged);
        Report {
            seconds: length.as_secs_f64(),
            writes: self.writes.figures(length),
            reads: self.reads.figures(length),
            worst_second_p99_ms: seconds.iter().map(|at| at.writes.p99_ms).fold(0.0, f64::max),
            longest_gap_ms: longest_gap.as_secs_f64() * 1000.0,
            terms: self.terms.iter().copied().collect(),
            errors: self.errors.clone(),
            lateness: self.lateness.percentiles(),
            minutes: self.minutes.finish(length),
            timeline: self.points.finish(length),
            ..Report::default()
        }
    }
}

impl Counts {
    fn figures(&self, length: Duration) -> RequestStats {
        RequestStats {
            offered: self.all.len(),
            answered: self.answered.len(),
            refused: self.refused,
            unknown: self.failed.len() - self.refused,
            per_second: self.answered_in_time as f64 / length.as_secs_f64(),
            latency: self.all.percentiles(),
            answered_latency: self.answered.percentiles(),
            failed_latency: self.failed.percentiles(),
        }
    }
}

impl Windows {
    fn at(&mut self, offset: Duration) -> &mut Window {
        let number = offset.div_duration_f64(self.width) as usize;
        // Only a sender that is seconds behind has outcomes for a closed window.
        let place = number.saturating_sub(self.closed.len());
        if self.open.len() <= place {
            self.open.resize_with(place + 1, Window::default);
        }
        &mut self.open[place]
    }

    fn close_before(&mut self, offset: Duration) {
        while self.width * (self.closed.len() as u32 + 1) <= offset {
            let window = self.open.pop_front().unwrap_or_default();
            self.closed.push(window.point(self.closed.len(), self.width));
        }
    }

    fn finish(&mut self, length: Duration) -> Vec<Point> {
        self.close_before(length + self.width);
        self.closed.truncate(length.div_duration_f64(self.width).ceil() as usize);
        std::mem::take(&mut self.closed)
    }
}

impl Window {
    fn point(&self, number: usize, width: Duration) -> Point {
        Point {
            at_s: (width * number as u32).as_secs_f64(),
            writes: self.writes.percentiles(),
            read_p99_ms: self.reads.percentiles().p99_ms,
            acknowledged_per_second: self.acknowledged as f64 / width.as_secs_f64(),
            failed_per_second: self.failed as f64 / width.as_secs_f64(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds of a write each millisecond. `ending` gives when it ended, and if it succeeded.
    fn report_of(ending: impl Fn(u64) -> (u64, bool)) -> Report {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut stats = Stats::new(start, at(10_000), Duration::from_secs(2));
        let outcome = |due| {
            let (ended, answered) = ending(due);
            let term = if answered { Ok(1) } else { Err(CallError::NotSent("down".into())) };
            Outcome { is_write: true, due: at(due), sent: at(due), ended: at(ended), term }
        };
        stats.add((0..10_000).map(outcome).collect());
        stats.report()
    }

    #[test]
    fn stall_is_charged_to_every_request_that_was_due_in_it() {
        let report =
            report_of(|due| (if (3000..3500).contains(&due) { 3500 } else { due + 1 }, true));
        assert!((report.writes.latency.p99_ms - 400.0).abs() < 5.0, "{report}");
        assert!((report.worst_second_p99_ms - 490.0).abs() < 5.0, "{report}");
        assert!((report.longest_gap_ms - 500.0).abs() < 0.1, "{report}");
    }

    #[test]
    fn quick_failures_are_misses_and_a_silent_end_is_a_gap() {
        let report = report_of(|due| (due + 1, due < 9800));
        assert_eq!((report.writes.refused, report.writes.unknown), (200, 0));
        assert!(report.writes.latency.p99_ms >= 2000.0, "{report}");
        assert!((report.longest_gap_ms - 200.0).abs() < 0.1, "{report}");
    }
}
