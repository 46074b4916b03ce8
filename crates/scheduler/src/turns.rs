//! Lets the voters take turns at the heavy work that all of them have, so that a majority is quick.
//!
//! Turns go by the time of day, which takes no messages. Where the clocks differ by more than a turn,
//! turns overlap by chance, and each member still has as many.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Long enough to judge the log's latency a few times, and short enough that little work piles up.
const TURN: Duration = Duration::from_millis(400);

/// Each cycle ends with these times of [`Phase::Settling`] and [`Phase::Lull`]. It is no multiple of a
/// turn, so that the lulls cost every voter the same.
const CYCLE: Duration = Duration::from_millis(2300);
const SETTLING: Duration = Duration::from_millis(50);
const LULL: Duration = Duration::from_millis(100);

/// Any member's work can slow the commits. So all members pause together now and then, to learn how
/// long a commit takes without it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Each class has its rate.
    #[default]
    Work,
    /// The classes that yield to commits are held to their floors, and the pieces under way come to an end.
    Settling,
    /// They are still held, and the commits are timed.
    Lull,
}

impl Phase {
    /// The phase at this time of day.
    pub fn at(now: SystemTime) -> Self {
        let millis = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        match CYCLE.as_millis() - millis % CYCLE.as_millis() {
            left if left <= LULL.as_millis() => Self::Lull,
            left if left <= (LULL + SETTLING).as_millis() => Self::Settling,
            _ => Self::Work,
        }
    }
}

/// Whether it is the turn of the voter at `place` among `voters`, in an order on which all agree.
/// A member that is no voter has no place, and no commit waits for it.
pub fn has_turn(place: Option<usize>, voters: usize, now: SystemTime) -> bool {
    let turn = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() / TURN.as_millis();
    // Of one or two voters, every commit needs all.
    place.is_none_or(|place| voters < 3 || turn % voters as u128 == place as u128)
}

#[test]
fn one_voter_of_five_has_its_turn_at_a_time_and_each_has_one_in_five() {
    let now = SystemTime::now();
    let whose = |turn| (0..5).filter(move |place| has_turn(Some(*place), 5, now + TURN * turn));
    assert!((0..5).all(|turn| whose(turn).count() == 1));
    assert_eq!((0..5).flat_map(whose).map(|place| 1 << place).sum::<u32>(), 0b11111);
    assert!((0..5).all(|turn| has_turn(None, 5, now + TURN * turn)));
    assert!((0..5).all(|turn| has_turn(Some(1), 2, now + TURN * turn)));
}

#[test]
fn each_cycle_ends_by_settling_and_with_a_lull() {
    let start = UNIX_EPOCH + CYCLE * 1_000_000;
    let phases =
        [0, 2149, 2150, 2200, 2299, 2300].map(|ms| Phase::at(start + Duration::from_millis(ms)));
    assert_eq!(
        phases,
        [Phase::Work, Phase::Work, Phase::Settling, Phase::Lull, Phase::Lull, Phase::Work]
    );
}
