//! Tells a connection that is flooded from one whose requests have only been held up.
//!
//! A client that was stopped for a second sends that second's reads at once. The thread soon works those off, unless it
//! takes them for a flood: it then receives them ahead of serving them, and most are refused.

use std::time::{Duration, Instant};

/// A connection is *behind* once every turn has left work for this long.
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// Refusals empty its socket, although the flood goes on. So for [`MEMORY`] this much suffices.
const BEHIND_AGAIN_AFTER: Duration = Duration::from_millis(20);
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Lag {
    /// When it is behind, if every turn until then leaves work.
    behind_from: Option<Instant>,
    last_behind: Option<Instant>,
}

impl Lag {
    /// Returns whether the connection is behind.
    pub fn note_turn(&mut self, has_left_work: bool, now: Instant) -> bool {
        if !has_left_work {
            self.behind_from = None;
            return false;
        }
        let was_behind = self.last_behind.is_some_and(|it| now < it + MEMORY);
        let patience = if was_behind { BEHIND_AGAIN_AFTER } else { BEHIND_AFTER };
        let is_behind = now > *self.behind_from.get_or_insert(now + patience);
        if is_behind {
            self.last_behind = Some(now);
        }
        is_behind
    }
}

#[test]
fn a_backlog_that_is_soon_worked_off_is_no_flood_and_one_that_returns_is() {
    let (mut lag, mut now) = (Lag::default(), Instant::now());
    // So many turns of a millisecond, whether they leave work, and after how many of them it is behind.
    let steps = [
        (900, true, 0),
        (1, false, 0),
        (900, true, 0),
        (201, true, 100),
        (300, false, 0),
        (121, true, 100),
        (1000, false, 0),
        (900, true, 0),
    ];
    for (step, (turns, has_left_work, expected)) in steps.into_iter().enumerate() {
        let mut behind = 0;
        for _ in 0..turns {
            now += Duration::from_millis(1);
            behind += u32::from(lag.note_turn(has_left_work, now));
        }
        assert_eq!(behind, expected, "step {step}");
    }
}
