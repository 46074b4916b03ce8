//! Counts the work that a request causes, and stops it when it has cost too much or its caller has
//! gone.
//!
//! A request does not show how many keys its ranges hold. So every scan and every evaluation
//! charges a [`Meter`] row by row, and ends with the meter's refusal.

use std::cell::Cell;
use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::Refusal;

/// An amount of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Lookups made, rows visited, and tombstones stepped over.
    pub rows: usize,
    /// The bytes of the keys and values that were looked at.
    pub bytes: usize,
}

impl Cost {
    /// More than any request can use.
    pub const UNLIMITED: Self = Self { rows: usize::MAX, bytes: usize::MAX };

    /// What one evaluation may cost on the thread that orders writes: about a millisecond. The
    /// largest value fits, so that a write to a few keys always does.
    pub const SEQUENCER_MAX: Self = Self { rows: 2048, bytes: 4 << 20 };

    /// That of so many lookups.
    pub const fn of_rows(rows: usize) -> Self {
        Self { rows, bytes: 0 }
    }

    /// Whether neither amount is above its limit.
    pub fn is_within(self, limit: Self) -> bool {
        self.rows <= limit.rows && self.bytes <= limit.bytes
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        Self {
            rows: self.rows.saturating_add(more.rows),
            bytes: self.bytes.saturating_add(more.bytes),
        }
    }
}

/// Tells the threads that work on a request that nobody waits for it any more. Clones share the
/// flag.
#[derive(Clone, Debug)]
pub struct Cancellation(Option<Arc<AtomicBool>>);

impl Default for Cancellation {
    fn default() -> Self {
        Self(Some(Arc::default()))
    }
}

impl Cancellation {
    /// For a request that nobody can cancel. It costs no allocation.
    pub const NEVER: Self = Self(None);

    /// Makes every meter of this request refuse its next charge.
    pub fn cancel(&self) {
        self.0.iter().for_each(|flag| flag.store(true, Relaxed));
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }
}

/// The work that one attempt at a request has done, and the most that it may do.
pub struct Meter<'a> {
    used: Cell<Cost>,
    limit: Cost,
    /// The work that does not count against the limit.
    noted: Cell<Cost>,
    cancellation: Option<&'a Cancellation>,
    on_progress: Option<&'a dyn Fn(usize)>,
}

impl<'a> Meter<'a> {
    /// A meter that refuses with [`Refusal::TooCostly`] beyond `limit`.
    pub fn new(limit: Cost) -> Self {
        Self {
            used: Cell::default(),
            limit,
            noted: Cell::default(),
            cancellation: None,
            on_progress: None,
        }
    }

    /// Makes it also refuse, with [`Refusal::Cancelled`], once the request is cancelled.
    #[must_use]
    pub fn until(self, cancellation: &'a Cancellation) -> Self {
        Self { cancellation: Some(cancellation), ..self }
    }

    /// Makes it call `on_progress` at each charge, with the number of rows that the next step of
    /// the work may take. That tells long work from work that hangs.
    #[must_use]
    pub fn reporting(self, on_progress: &'a dyn Fn(usize)) -> Self {
        Self { on_progress: Some(on_progress), ..self }
    }

    /// A meter like this one, on which nothing has been used.
    pub(crate) fn fresh(&self) -> Self {
        Self { used: Cell::default(), noted: Cell::default(), ..*self }
    }

    /// The work so far.
    pub fn used(&self) -> Cost {
        self.used.get() + self.noted.get()
    }

    /// Counts work for which no request is refused, because another attempt would have to do it too.
    pub(crate) fn note(&self, cost: Cost) {
        self.noted.update(|noted| noted + cost);
    }

    /// Adds work to what has been used, and refuses if the request must stop.
    pub fn charge(&self, rows: usize, bytes: usize) -> Result<(), Refusal> {
        if self.cancellation.is_some_and(Cancellation::is_cancelled) {
            return Err(Refusal::Cancelled);
        }
        if let Some(on_progress) = self.on_progress {
            on_progress(rows);
        }
        self.used.update(|used| used + Cost { rows, bytes });
        if self.used.get().is_within(self.limit) { Ok(()) } else { Err(Refusal::TooCostly) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_limit_or_a_cancellation_stops_the_work() {
        let limit = Cost { rows: 2, bytes: 10 };
        assert_eq!(Meter::new(limit).charge(2, 10), Ok(()));
        assert_eq!(Meter::new(limit).charge(3, 0), Err(Refusal::TooCostly));
        assert_eq!(Meter::new(limit).charge(0, 11), Err(Refusal::TooCostly));

        let cancellation = Cancellation::default();
        let meter = Meter::new(Cost::UNLIMITED).until(&cancellation);
        assert_eq!(meter.charge(1, 1), Ok(()));
        cancellation.cancel();
        assert_eq!(meter.charge(1, 1), Err(Refusal::Cancelled));
    }
}
