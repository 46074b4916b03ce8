//! Asks the source for read indexes, and knows from them how old the standby's state may be.
//!
//! A question that is sent at some time is answered with an index which covers every write acknowledged before then. A state
//! that has reached the index is therefore no older than the question. That takes only this machine's clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::message::Signal;
use crate::call::Call;

/// Without reads, a question is asked this often, and the source may answer it from one of its own that is as old.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// While a question is open, the next waits for this long, or for this share of a round trip if that is longer.
const SPACING_MIN: Duration = Duration::from_millis(1);
const QUESTIONS_PER_ROUND_TRIP: u32 = 4;
const OPEN_MAX: usize = 8;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// A standby that is far behind remembers only so many of the indexes that it has yet to reach.
const UNREACHED_MAX: usize = 256;

struct Question {
    sent_at: Duration,
    reads: Vec<Call>,
}

#[derive(Default)]
pub(super) struct Freshness {
    /// The reads that the next question will be for.
    unasked: Vec<Call>,
    open: BTreeMap<u64, Question>,
    asked: u64,
    asked_at: Duration,
    paused_until: Duration,
    round_trip: Duration,
    /// Read indexes beyond the state, each with the time at which it covered every write.
    unreached: VecDeque<(Index, Duration)>,
    /// The state has every write that was acknowledged before this time.
    fresh_at: Option<Duration>,
}

impl Freshness {
    /// How old the state may be, if that is known.
    pub fn lag(&self, now: Duration) -> Option<Duration> {
        self.fresh_at.map(|it| now.saturating_sub(it))
    }

    /// A read never joins a question that has been sent.
    ///
    /// The source answers a question, and then a slot is sold. A read that arrived after the sale and used that answer would
    /// show the slot as free.
    pub fn push(&mut self, read: Call) {
        mutant!(JoinSentQuestion => if let Some(mut sent) = self.open.first_entry() {
            return sent.get_mut().reads.push(read);
        });
        self.unasked.push(read);
    }

    /// The next question, if one is due. `needs_present` says that it must not be answered from an earlier one.
    ///
    /// Nor must the first, since the process before this one may have shown a later state than an old answer covers.
    pub fn ask(&mut self, needs_present: bool, now: Duration) -> Option<(u64, Signal)> {
        let is_awaited = !self.unasked.is_empty() || needs_present;
        let spacing = match (is_awaited, self.open.len()) {
            (true, 0) => Duration::ZERO,
            (true, ..OPEN_MAX) => SPACING_MIN.max(self.round_trip / QUESTIONS_PER_ROUND_TRIP),
            (false, 0) if self.fresh_at.is_none() && self.unreached.is_empty() => Duration::ZERO,
            // A host's idle ticks are as far apart, and may come a little early.
            (false, ..OPEN_MAX) => IDLE_INTERVAL / 2,
            _ => return None,
        };
        if now < self.paused_until.max(self.asked_at + spacing) {
            return None;
        }
        let may_be_old = !is_awaited && self.fresh_at.is_some();
        #[allow(unused_mut, reason = "a mutant changes it")]
        let mut age_max = if may_be_old { IDLE_INTERVAL } else { Duration::ZERO };
        mutant!(ReadByOldIndex => age_max = IDLE_INTERVAL);
        (self.asked, self.asked_at) = (self.asked + 1, now);
        let reads = std::mem::take(&mut self.unasked);
        self.open.insert(self.asked, Question { sent_at: now, reads });
        Some((self.asked, Signal::Ask { id: self.asked, age_max }))
    }

    /// Takes an answer of the source that was asked. Returns the index and the reads that wait for it, if it has one.
    pub fn handle_answer(
        &mut self,
        id: u64,
        found: Option<(Index, Duration)>,
        now: Duration,
    ) -> Option<(Index, Vec<Call>)> {
        let Question { sent_at, reads } = self.open.remove(&id)?;
        let Some((index, age)) = found else {
            self.unasked.extend(reads);
            self.paused_until = now + PAUSE_AFTER_FAILURE;
            return None;
        };
        self.round_trip = now.saturating_sub(sent_at).min(IDLE_INTERVAL);
        if self.unreached.len() == UNREACHED_MAX {
            self.unreached.pop_back();
        }
        mutant!(DateStateByAnswer => self.unreached.push_back((index, now)));
        self.unreached.extend(sent_at.checked_sub(age).map(|at| (index, at)));
        Some((index, reads))
    }

    /// The state shows every entry up to `shown`.
    pub fn note_shown(&mut self, shown: Index) {
        mutant!(FreshBeforeApplied => self.fresh_at = self.unreached.back().map(|it| it.1).max(self.fresh_at));
        while let Some((_, at)) = self.unreached.pop_front_if(|it| it.0 <= shown) {
            self.fresh_at = self.fresh_at.max(Some(at));
        }
    }

    /// The open questions will not be answered, so their reads wait for the next.
    pub fn ask_again(&mut self) {
        self.unasked.extend(std::mem::take(&mut self.open).into_values().flat_map(|it| it.reads));
    }

    pub fn take_reads(&mut self, mut is_wanted: impl FnMut(&Call) -> bool) -> Vec<Call> {
        let all = self.open.values_mut().map(|it| &mut it.reads).chain([&mut self.unasked]);
        let mut taken = Vec::new();
        for reads in all {
            taken.extend(reads.extract_if(.., |it| is_wanted(it)));
        }
        taken
    }
}
