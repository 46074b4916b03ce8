//! Lets the voters take turns at the heavy work that all of them have, so that a majority is quick.
//!
//! Turns go by the time of day, which takes no messages. Where the clocks differ by more than a turn,
//! turns overlap by chance, and each member still has as many.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Long enough to judge the log's latency a few times, and short enough that little work piles up.
const TURN: Duration = Duration::from_millis(400);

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
