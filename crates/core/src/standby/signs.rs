//! Says whether a standby's cluster may be alive. That is another question than whether the standby can follow it.
//!
//! A held standby hangs up on a leader whose log has moved on, and a standby that is not admitted is never told of one. If either
//! took its cluster for lost, a forced promotion would halt a cluster that sells.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::promotion::{Heard, Sign};

/// A sign counts for at least this long, which outlasts an election.
const AGE_MIN: Duration = Duration::from_secs(3);
/// It counts for no longer than this, even if some sources have not been tried since. Each that is silent takes 2 s.
const AGE_MAX: Duration = Duration::from_secs(20);
/// A standby that runs reads its clock four times a second.
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Signs {
    /// The latest, and when it was heard. There is none until the standby begins to ask.
    last: Option<(Heard, Duration)>,
    /// The sources that have been tried since, and have given none.
    quiet: BTreeSet<usize>,
}

impl Signs {
    /// The standby dials its sources. It may not have done so before, or not during a fetch.
    pub fn note_asking(&mut self, now: Duration) {
        self.last.get_or_insert((Heard::NothingYet, now));
    }

    /// So long has passed since the standby last ran. A sign must not grow old while it is suspended, and asks nobody.
    pub fn note_pause(&mut self, pause: Duration) {
        if pause > PAUSE_MAX {
            *self = Self::default();
        }
    }

    /// It has yet to ask some sources that it did not have before.
    pub fn note_new_sources(&mut self, now: Duration) {
        let is_fresh = |(_, at): &(Heard, Duration)| now < *at + AGE_MIN;
        self.last = self.last.filter(is_fresh).or(Some((Heard::NothingYet, now)));
    }

    /// Takes what one source has said, or that it has failed.
    pub fn note(&mut self, source: usize, heard: Option<Heard>, now: Duration) {
        match heard {
            Some(heard) => *self = Self { last: Some((heard, now)), quiet: BTreeSet::new() },
            None => _ = self.quiet.insert(source),
        }
    }

    /// The latest sign, until it is old and each of the `sources` has been tried since.
    pub fn recent(&self, sources: usize, now: Duration) -> Option<Sign> {
        let (heard, at) = self.last.unwrap_or((Heard::NothingYet, now));
        let age = now.saturating_sub(at);
        let is_recent = age < AGE_MIN || (age < AGE_MAX && self.quiet.len() < sources);
        is_recent.then_some(Sign { heard, age })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sign_counts_until_it_is_old_and_every_source_has_been_tried_since() {
        let (mut signs, at) = (Signs::default(), Duration::from_secs);
        let heard = |signs: &Signs, seconds| signs.recent(2, at(seconds)).map(|it| it.heard);
        assert_eq!(heard(&signs, 100), Some(Heard::NothingYet));
        signs.note(1, None, at(100));
        signs.note(0, Some(Heard::Refusal), at(100));
        signs.note(0, None, at(101));
        assert_eq!((heard(&signs, 119), heard(&signs, 120)), (Some(Heard::Refusal), None));
        signs.note(1, None, at(102));
        assert_eq!((heard(&signs, 102), heard(&signs, 103)), (Some(Heard::Refusal), None));
        signs.note_pause(at(22));
        assert_eq!(heard(&signs, 125), Some(Heard::NothingYet));
    }
}
