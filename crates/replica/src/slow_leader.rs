//! Decides when a leader that works, but slowly, gives way to a follower.
//!
//! Seen from the leader, overload and a network that is slow for everyone look like a fault of its
//! own. So a [`Symptom`] only starts a *survey*, in which each follower measures the same thing
//! among the other followers. The leader gives way to one that does far better several times in a
//! row. If that does not help, the cluster keeps its new leader for minutes.
//!
//! None of these rules bears on safety. The caller takes the measurements and supplies the time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_mutant::mutant;

use crate::ids::DiskId;

/// A change of leader must promise to shorten the round trip by at least this much.
const ROUND_TRIP_GAIN_MIN: Duration = Duration::from_millis(5);
/// Entries that always queue for this long show that the leader's link is full.
const QUEUE_DELAY_MIN: Duration = Duration::from_millis(20);
/// A link that is full at more bytes a second than this is busy, not slow.
const SLOW_LINK_RATE_MAX: u64 = 150_000_000;
/// A leader that sends fewer bytes a second than this is taken not to fill its link.
const IDLE_LINK_RATE_MAX: u64 = 5_000_000;
/// A burst is too short to time a fast link. This much delay on one is taken for distance.
const FAST_LINK_GAIN_MIN: Duration = Duration::from_millis(16);
/// A change of leader has helped once the new leader has had no trouble for this long.
const PROOF_TIME: Duration = Duration::from_secs(3);
/// How long a leader stays after a change that did not help. Each further one doubles it.
const BACKOFF: Duration = Duration::from_mins(5);
/// How long a node waits if it tried to give way and still leads. This doubles likewise.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 4;
/// For this long after it gave way, a node does not offer to take over.
const PROBATION: Duration = Duration::from_mins(5);

/// How the thread that runs the replica spent some period, in thousandths of that period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuShares {
    /// It was on a core.
    pub running: u16,
    /// It had work to do, and was given no core.
    pub waiting: u16,
    /// How often it took all the work that had arrived, and sent what came of it.
    pub rounds_per_second: u32,
}

impl CpuShares {
    fn is_starved(self) -> bool {
        self.waiting >= 400 && self.waiting >= self.running
    }

    /// A thread that batches is nearly always busy long before it is saturated. What shows that
    /// work is piling up is that its rounds get long.
    fn is_saturated(self) -> bool {
        self.running.saturating_add(self.waiting) >= 800 && self.rounds_per_second < 2000
    }

    /// The time waited for each unit of time run. Unlike the shares, it compares a busy thread
    /// with one that has little to do.
    fn contention(self) -> f64 {
        f64::from(self.waiting) / f64::from(self.running.max(1))
    }
}

/// What a leader has recently measured of itself. A round trip is the *shortest* in which it heard
/// from a majority, so that a passing delay does not count.
#[derive(Clone, Copy, Debug)]
pub struct LeaderMeasurement {
    /// The round trip of small messages, which overtake the entries.
    pub round_trip: Duration,
    /// The round trip of messages that queue behind the entries.
    pub queued_round_trip: Duration,
    /// The bytes that it sent each second.
    pub send_rate: u64,
    /// Its use of the CPU.
    pub cpu: CpuShares,
}

/// What a follower has measured in a survey.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerMeasurement {
    /// The *median* time in which it heard from a majority that does not include the leader.
    pub round_trip: Duration,
    /// The bytes a second at which it sent a burst, or zero if the survey asked for none.
    pub send_rate: u64,
    /// Its use of the CPU.
    pub cpu: CpuShares,
}

/// A way in which a leader is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// Its messages take long to reach a majority.
    Distant,
    /// Its link does not carry the entries as fast as they come, or not at all.
    Congested,
    /// It waits for a core for longer than it runs.
    Starved,
    /// It has more work than a healthy node can do. Another leader would fare no better.
    Overloaded,
}

impl Symptom {
    /// In how many surveys in a row a follower must do better. A congested leader falls further
    /// behind with every moment, whereas a machine is often short of CPU for a second.
    fn surveys_needed(self) -> u32 {
        match self {
            Self::Congested => 2,
            Self::Distant => 4,
            Self::Starved | Self::Overloaded => 6,
        }
    }
}

impl LeaderMeasurement {
    fn symptom(&self) -> Option<Symptom> {
        let queue_delay = self.queued_round_trip.saturating_sub(self.round_trip.saturating_mul(2));
        let is_congested = queue_delay >= QUEUE_DELAY_MIN;
        if self.cpu.is_starved() && self.cpu.is_saturated() {
            Some(Symptom::Starved)
        } else if self.is_overloaded(is_congested) {
            Some(Symptom::Overloaded)
        } else if is_congested {
            Some(Symptom::Congested)
        } else if self.round_trip >= ROUND_TRIP_GAIN_MIN {
            Some(Symptom::Distant)
        } else {
            self.cpu.is_starved().then_some(Symptom::Starved)
        }
    }

    /// Delays that the leader's own work explains are no reason to give way.
    ///
    /// Under overload every message waits in the leader's queues, while the followers answer each
    /// other at once. Each of them would look better until it led.
    fn is_overloaded(&self, is_congested: bool) -> bool {
        mutant!(OverloadIsSlowness => return false);
        self.cpu.is_saturated() || (is_congested && self.send_rate > SLOW_LINK_RATE_MAX)
    }

    /// Whether a distant leader's own traffic may be what delays its messages.
    ///
    /// A full link queues the packets of all connections together, so that even pings wait. If every
    /// link is as narrow, each follower looks nearer only until it leads. So it must also show that
    /// its link has room for what the leader sends.
    fn may_be_delayed_by_own_traffic(&self, follower: &FollowerMeasurement) -> bool {
        let is_far_on_fast_link =
            self.send_rate > SLOW_LINK_RATE_MAX && self.gain_from(follower) >= FAST_LINK_GAIN_MIN;
        self.send_rate > IDLE_LINK_RATE_MAX
            && follower.send_rate / 2 <= self.send_rate
            && !is_far_on_fast_link
    }

    /// By how much the leader's round trip exceeds twice the follower's.
    fn gain_from(&self, follower: &FollowerMeasurement) -> Duration {
        self.round_trip.saturating_sub(follower.round_trip.saturating_mul(2))
    }

    /// Whether a follower is far better in the respect in which the leader is slow.
    ///
    /// When the whole network is slow, every leader has the symptom. Without this comparison each
    /// would give way, and each change would cost the clients a pause.
    fn is_outdone_by(&self, follower: &FollowerMeasurement, symptom: Symptom) -> bool {
        mutant!(GiveWayWithoutComparing => return true);
        let is_as_near = follower.round_trip < self.round_trip.saturating_add(ROUND_TRIP_GAIN_MIN);
        let is_better = match symptom {
            Symptom::Distant => self.gain_from(follower) >= ROUND_TRIP_GAIN_MIN,
            Symptom::Congested => follower.send_rate / 2 > self.send_rate,
            Symptom::Starved => {
                let limit = (self.cpu.contention() / 4.0).min(0.5);
                follower.cpu.running > 0 && follower.cpu.contention() <= limit
            }
            Symptom::Overloaded => false,
        };
        is_better && is_as_near && (self.cpu.is_starved() || !follower.cpu.is_starved())
    }
}

/// One node's part in the decision. Times are on any clock that does not go back.
#[derive(Default)]
pub struct SlowLeaderPolicy {
    /// The leader's latest measurement, while it shows a symptom that is worth a survey.
    suspicion: Option<(Symptom, LeaderMeasurement)>,
    /// In how many surveys in a row each follower has outdone the leader.
    wins: BTreeMap<DiskId, u32>,
    /// How many leaders in a row have given way without that having helped yet.
    trials: u32,
    last_trial: Duration,
    /// When this node last tried to give way.
    gave_way: Option<Duration>,
    /// Since when this node has led without trouble.
    well_since: Option<Duration>,
}

impl SlowLeaderPolicy {
    /// Takes the leader's latest measurement, and returns the symptom if a survey should be held.
    pub fn observe(&mut self, leader: LeaderMeasurement, now: Duration) -> Option<Symptom> {
        mutant!(IgnoreSlowLeader => return None);
        let symptom = leader.symptom();
        self.suspicion = symptom.filter(|it| *it != Symptom::Overloaded).map(|it| (it, leader));
        if self.suspicion.is_none() {
            self.wins.clear();
        }
        // To be distant is no trouble if nobody is nearer.
        if symptom.is_some_and(|it| it != Symptom::Distant) || self.has_contender() {
            self.well_since = None;
        } else if now >= *self.well_since.get_or_insert(now) + PROOF_TIME {
            self.trials = 0;
        }
        self.suspicion.map(|(symptom, _)| symptom).filter(|_| !self.is_backing_off(now))
    }

    /// Takes the answers to a survey. Returns the followers to give way to, if it is time to.
    pub fn conclude_survey(
        &mut self,
        answers: &BTreeMap<DiskId, FollowerMeasurement>,
        now: Duration,
    ) -> Option<Vec<DiskId>> {
        let (symptom, leader) = self.suspicion?;
        let checks_link = symptom == Symptom::Distant && self.wants_burst();
        self.wins = (answers.iter())
            .filter(|(_, follower)| !checks_link || !leader.may_be_delayed_by_own_traffic(follower))
            .filter(|(_, follower)| leader.is_outdone_by(follower, symptom))
            .map(|(disk, _)| (*disk, self.wins.get(disk).map_or(1, |wins| wins + 1)))
            .collect();
        let winners = self.wins.iter().filter(|(_, wins)| **wins >= symptom.surveys_needed());
        let successors: Vec<DiskId> = winners.map(|(disk, _)| *disk).collect();
        if successors.is_empty() {
            return None;
        }
        tracing::warn!("giving way: this node is slower than a follower ({symptom:?}, {leader:?})");
        self.trials = self.trials.saturating_add(1);
        self.last_trial = now;
        self.gave_way = Some(now);
        self.forget_measurements();
        Some(successors)
    }

    /// Whether the followers should measure their bandwidth in the next survey. A distant leader
    /// asks only once one of them has proved nearer, which spares a cluster that is spread far apart.
    pub fn wants_burst(&self) -> bool {
        match self.suspicion {
            Some((Symptom::Congested, _)) => true,
            Some((Symptom::Distant, leader)) => {
                self.has_contender() && leader.send_rate > IDLE_LINK_RATE_MAX
            }
            _ => false,
        }
    }

    /// Whether some follower outdid the leader in the last survey.
    pub fn has_contender(&self) -> bool {
        !self.wins.is_empty()
    }

    /// Drops what this node has measured as the leader.
    pub fn forget_measurements(&mut self) {
        self.suspicion = None;
        self.wins.clear();
        self.well_since = None;
    }

    /// How many changes of leader have not helped yet. The leader tells the followers, so that its
    /// successor backs off.
    pub fn trials(&self) -> u32 {
        self.trials
    }

    /// Takes the leader's count of [trials](Self::trials).
    pub fn follow(&mut self, trials: u32, now: Duration) {
        if trials > self.trials {
            self.last_trial = now;
        }
        self.trials = trials;
    }

    /// Whether this node answers surveys. One that was too slow to lead may look well as a follower.
    pub fn offers_to_lead(&self, now: Duration) -> bool {
        self.gave_way.is_none_or(|at| now >= at + PROBATION)
    }

    /// After a change that has not helped, the leader stays.
    ///
    /// If every node has a CPU quota that is enough to follow but not to lead, then each leader is
    /// starved and each follower outdoes it. Leadership would go round for as long as the load lasted.
    fn is_backing_off(&self, now: Duration) -> bool {
        mutant!(NoBackoff => return false);
        let Some(doublings) = self.trials.checked_sub(1) else { return false };
        let pause = if self.gave_way == Some(self.last_trial) { RETRY_PAUSE } else { BACKOFF };
        now < self.last_trial + pause * (1 << doublings.min(DOUBLINGS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    const fn cpu(running: u16, waiting: u16) -> CpuShares {
        CpuShares { running, waiting, rounds_per_second: 1000 }
    }

    const WELL: LeaderMeasurement = LeaderMeasurement {
        round_trip: ms(1),
        queued_round_trip: ms(2),
        send_rate: 37_000_000,
        cpu: cpu(400, 20),
    };
    const DISTANT: LeaderMeasurement =
        LeaderMeasurement { round_trip: ms(21), queued_round_trip: ms(22), ..WELL };
    const CONGESTED: LeaderMeasurement = LeaderMeasurement { queued_round_trip: ms(300), ..WELL };
    const STARVED: LeaderMeasurement = LeaderMeasurement { cpu: cpu(200, 700), ..WELL };
    const QUICK: FollowerMeasurement =
        FollowerMeasurement { round_trip: ms(1), send_rate: 180_000_000, cpu: cpu(200, 20) };

    /// Whether the leader gives way after one more survey.
    fn survey(
        policy: &mut SlowLeaderPolicy,
        leader: LeaderMeasurement,
        follower: FollowerMeasurement,
        now: Duration,
    ) -> bool {
        policy.observe(leader, now).is_some()
            && policy.conclude_survey(&[(DiskId(1), follower)].into(), now).is_some()
    }

    fn surveys_until_it_gives_way(
        leader: LeaderMeasurement,
        follower: FollowerMeasurement,
    ) -> Option<u64> {
        let mut policy = SlowLeaderPolicy::default();
        (1..100).find(|count| survey(&mut policy, leader, follower, ms(250 * count)))
    }

    #[test]
    fn a_slow_leader_gives_way_to_a_follower_that_keeps_doing_better() {
        let surveys = |leader| surveys_until_it_gives_way(leader, QUICK);
        assert_eq!(
            [WELL, CONGESTED, DISTANT, STARVED].map(surveys),
            [None, Some(2), Some(4), Some(6)]
        );
    }

    #[test]
    fn it_stays_if_the_follower_is_nearly_as_slow_or_is_slow_in_another_way() {
        for (leader, follower) in [
            (DISTANT, FollowerMeasurement { round_trip: ms(9), ..QUICK }),
            (CONGESTED, FollowerMeasurement { send_rate: 60_000_000, ..QUICK }),
            (STARVED, FollowerMeasurement { cpu: cpu(50, 40), ..QUICK }),
            (STARVED, FollowerMeasurement { cpu: CpuShares::default(), ..QUICK }),
            (STARVED, FollowerMeasurement { round_trip: ms(20), ..QUICK }),
            (DISTANT, FollowerMeasurement { cpu: STARVED.cpu, ..QUICK }),
        ] {
            assert_eq!(surveys_until_it_gives_way(leader, follower), None, "{follower:?}");
        }
    }

    #[test]
    fn an_overloaded_leader_stays() {
        let follower = FollowerMeasurement { send_rate: u64::MAX, ..QUICK };
        for leader in [
            LeaderMeasurement { cpu: cpu(700, 250), ..DISTANT },
            LeaderMeasurement { send_rate: 400_000_000, ..CONGESTED },
        ] {
            assert_eq!(surveys_until_it_gives_way(leader, follower), None);
        }
    }

    #[test]
    fn a_leader_whose_pings_wait_behind_its_own_traffic_stays_if_every_link_is_as_narrow() {
        let surveys = |round_trip, send_rate, link_rate| {
            let leader = LeaderMeasurement { round_trip: ms(round_trip), send_rate, ..DISTANT };
            surveys_until_it_gives_way(
                leader,
                FollowerMeasurement { send_rate: link_rate, ..QUICK },
            )
        };
        assert_eq!(surveys(11, 170_000_000, 180_000_000), None);
        assert_eq!(surveys(50, 35_000_000, 37_000_000), None);
        assert_eq!(surveys(21, 260_000_000, 300_000_000), Some(4));
        assert_eq!(surveys(21, 1_000_000, 0), Some(4));
    }

    #[test]
    fn one_good_moment_starts_the_count_again() {
        let mut policy = SlowLeaderPolicy::default();
        for leader in [DISTANT, DISTANT, DISTANT, WELL].repeat(5) {
            assert!(!survey(&mut policy, leader, QUICK, ms(0)));
        }
    }

    #[test]
    fn a_successor_that_is_no_better_backs_off_for_longer_each_time() {
        for (trials, backoff) in [(1, BACKOFF), (2, 2 * BACKOFF), (u32::MAX, 16 * BACKOFF)] {
            let mut policy = SlowLeaderPolicy::default();
            policy.follow(trials, ms(1));
            assert_eq!(policy.observe(STARVED, backoff), None);
            assert_eq!(policy.observe(STARVED, backoff + ms(1)), Some(Symptom::Starved));
        }
    }

    #[test]
    fn a_change_that_helped_ends_the_backoff() {
        let mut policy = SlowLeaderPolicy::default();
        policy.follow(1, ms(0));
        policy.observe(WELL, ms(0));
        policy.observe(WELL, PROOF_TIME);
        assert_eq!(policy.observe(CONGESTED, PROOF_TIME), Some(Symptom::Congested));
    }

    #[test]
    fn a_node_that_gave_way_is_on_probation_and_soon_tries_again_if_it_still_leads() {
        let mut policy = SlowLeaderPolicy::default();
        while !survey(&mut policy, CONGESTED, QUICK, ms(0)) {}
        assert_eq!([ms(0), PROBATION].map(|now| policy.offers_to_lead(now)), [false, true]);
        assert_eq!(policy.observe(CONGESTED, ms(1)), None);
        assert_eq!(policy.observe(CONGESTED, RETRY_PAUSE), Some(Symptom::Congested));
    }
}
