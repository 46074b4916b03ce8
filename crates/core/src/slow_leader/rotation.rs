//! Notices that leadership goes round, because every node has enough CPU to follow but not to lead.
//!
//! A single successor cannot know that. It may be well for a few seconds, or its writes may time out, and either ends its
//! back-off. But every voter hears each slow leader's challenges, and so can count the starved leaders in a row.
//! From the third on, each stays twice as long as the one before. See journal/decisions/631-leadership-stops-going-round.md.

use std::time::Duration;

use tidemark_mutant::mutant;
use tidemark_replica::DiskId;

use crate::pace::{CpuShares, Pace};

/// How long the third starved leader in a row stays.
const STAY_TIME: Duration = Duration::from_mins(10);
const DOUBLINGS_MAX: u32 = 3;
/// While writes time out, even a small chance of a better leader is worth an election so many times sooner.
const URGENCY: u32 = 20;
/// A leader whose last challenge is older than this has been replaced for another reason.
const HAND_OVER_TIME: Duration = Duration::from_secs(5);

/// The latest leaders, as one voter has seen them.
#[derive(Default)]
pub(super) struct Rotation {
    leader: Option<DiskId>,
    /// When that leader took over.
    since: Duration,
    /// When it last challenged the followers for lack of CPU, and how starved it was.
    starved: Option<(Duration, CpuShares)>,
    /// How many leaders in a row gave way for lack of CPU before it, and how starved the last was.
    predecessors: Option<(u32, CpuShares)>,
}

impl Rotation {
    pub fn note_challenge(&mut self, pace: Pace, now: Duration) {
        self.starved = pace.is_only_starved().then_some((now, pace.cpu));
    }

    pub fn note_leader(&mut self, leader: DiskId, now: Duration) {
        if self.leader.replace(leader) == Some(leader) {
            return;
        }
        let earlier = self.predecessors.filter(|it| now <= self.since + 2 * stay_time(it.0));
        let starved = self.starved.take().filter(|(at, _)| now <= *at + HAND_OVER_TIME);
        self.predecessors = starved.map(|(_, cpu)| (earlier.map_or(1, |it| it.0 + 1), cpu));
        self.since = now;
    }

    /// Whether the leader must stay, since it is starved much as its predecessors were.
    pub fn holds(&self, pace: Pace, now: Duration) -> bool {
        mutant!(LeadershipGoesRound => return false);
        let Some((count @ 2.., cpu)) = self.predecessors else { return false };
        let time = stay_time(count) / if pace.writes_time_out() { URGENCY } else { 1 };
        pace.is_only_starved() && !cpu.waits_far_less_than(pace.cpu) && now < self.since + time
    }
}

/// How long a starved leader stays that has so many starved `predecessors`.
fn stay_time(predecessors: u32) -> Duration {
    STAY_TIME * (1 << predecessors.saturating_sub(2).min(DOUBLINGS_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::tests::{DISTANT, STARVED};

    const OVERWHELMED: Pace = Pace { has_overdue_write: true, ..STARVED };

    /// Each leader is well for so many seconds, then has this pace, and gives way as soon as it may. Returns how long each was held.
    fn seconds_held<const N: usize>(leaders: [(u64, Pace); N]) -> [u64; N] {
        let (mut rotation, mut now, mut number) = (Rotation::default(), Duration::ZERO, 0);
        leaders.map(|(well, pace)| {
            number += 1;
            rotation.note_leader(DiskId(number), now);
            now += Duration::from_secs(well);
            let held = (0..9999).find(|it| !rotation.holds(pace, now + Duration::from_secs(*it)));
            now += Duration::from_secs(held.unwrap());
            rotation.note_challenge(pace, now);
            held.unwrap()
        })
    }

    #[test]
    fn from_the_third_on_each_starved_leader_stays_twice_as_long() {
        assert_eq!(seconds_held([(0, STARVED); 7]), [0, 0, 600, 1200, 2400, 4800, 4800]);
        assert_eq!(seconds_held([(0, OVERWHELMED); 7]), [0, 0, 30, 60, 120, 240, 240]);
    }

    #[test]
    fn a_leader_with_a_fault_of_its_own_is_not_held() {
        let cut_off = Pace { round_trip: Duration::MAX, ..STARVED };
        let far_worse =
            Pace { cpu: CpuShares { running: 50, waiting: 900, ..STARVED.cpu }, ..STARVED };
        for third in [DISTANT, cut_off, far_worse] {
            assert_eq!(seconds_held([(0, STARVED), (0, STARVED), (0, third)]), [0; 3]);
        }
    }

    #[test]
    fn another_cause_or_a_long_good_tenure_ends_the_row() {
        let starved = (0, STARVED);
        assert_eq!(seconds_held([starved, (0, DISTANT), starved, starved]), [0; 4]);
        assert_eq!(seconds_held([starved, (1201, STARVED), starved, starved]), [0, 0, 0, 600]);
    }
}
