//! One *trial*, in which a follower tries out the work of a slow leader.
//!
//! It pings the other voters. If a majority answers quickly enough, it sends them a *burst*, to show
//! that its link has room for the leader's traffic. An idle link is quick however narrow it is.

use std::time::Duration;

use tidemark_mutant::mutant;

use crate::pace::{CpuShares, Pace, WINDOW};

/// Each follower is sent what the leader sends in this fraction of a second, within these bounds.
const BURSTS_PER_SECOND: u64 = 200;
const BURST_BYTES_MIN: u64 = 64 << 10;
const BURST_BYTES_MAX: u64 = 1 << 20;
/// A successor must send this many times as fast as the leader does.
const HEADROOM: f64 = 1.5;

pub(super) struct Trial {
    leader: Pace,
    cpu: CpuShares,
    /// When the pings that are out were sent.
    sent: Duration,
    answers: usize,
    burst: Option<Burst>,
}

struct Burst {
    /// The round trip without a burst.
    round_trip: Duration,
    bytes_each: usize,
    delivered_bytes: usize,
}

/// What follows from a pong.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Wait,
    /// Ping the other voters again, with this much padding for all but the leader.
    SendBurst(usize),
    Won,
    Lost,
}

/// How many other voters there are, and how many of them make a majority with this node.
#[derive(Clone, Copy)]
pub(super) struct Peers {
    pub all: usize,
    pub needed: usize,
}

impl Trial {
    /// The follower, whose CPU has been as `cpu` says, has just pinged the other voters.
    pub fn begin(leader: Pace, cpu: CpuShares, now: Duration) -> Self {
        Self { leader, cpu, sent: now, answers: 0, burst: None }
    }

    /// Whether the trial is lost because its pings have been out for too long.
    pub fn has_expired(&self, now: Duration) -> bool {
        now > self.sent + WINDOW
    }

    pub fn note_pong(
        &mut self,
        sent: Duration,
        is_leaders: bool,
        peers: Peers,
        now: Duration,
    ) -> Step {
        mutant!(GiveWayWithoutComparing => return Step::Won);
        if sent != self.sent || self.has_expired(now) {
            return Step::Wait;
        }
        self.answers += 1;
        let (elapsed, has_majority) = (now.saturating_sub(sent), self.answers >= peers.needed);
        let Some(burst) = &mut self.burst else {
            return if has_majority { self.judge_round_trip(elapsed, now) } else { Step::Wait };
        };
        if !is_leaders {
            burst.delivered_bytes += burst.bytes_each;
        }
        let sending_s = elapsed.saturating_sub(burst.round_trip).as_secs_f64();
        let required_bytes = HEADROOM * self.leader.sent_bytes_per_second as f64 * sending_s;
        if has_majority && burst.delivered_bytes as f64 > required_bytes {
            Step::Won
        } else if self.answers >= peers.all {
            Step::Lost
        } else {
            Step::Wait
        }
    }

    fn judge_round_trip(&mut self, round_trip: Duration, now: Duration) -> Step {
        if !self.leader.is_outdone_by(round_trip, self.cpu) {
            return Step::Lost;
        }
        let bytes = self.leader.sent_bytes_per_second / BURSTS_PER_SECOND;
        let bytes_each = bytes.clamp(BURST_BYTES_MIN, BURST_BYTES_MAX) as usize;
        self.burst = Some(Burst { round_trip, bytes_each, delivered_bytes: 0 });
        self.sent = now;
        self.answers = 0;
        Step::SendBurst(bytes_each)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::tests::{DISTANT, WELL, ms};

    /// Runs a trial on a link of this rate, over which the bursts go one after another.
    fn outcome(leader_rate: u64, link_rate: u64) -> Step {
        let (peers, leader) =
            (Peers { all: 4, needed: 2 }, Pace { sent_bytes_per_second: leader_rate, ..DISTANT });
        let mut trial = Trial::begin(leader, WELL.cpu, ms(0));
        assert_eq!(trial.note_pong(ms(0), false, peers, ms(1)), Step::Wait);
        let Step::SendBurst(bytes) = trial.note_pong(ms(0), false, peers, ms(1)) else { panic!() };
        let each = Duration::from_secs_f64(bytes as f64 / link_rate as f64);
        let mut steps = (0..4).map(|it| trial.note_pong(ms(1), it == 0, peers, ms(2) + it * each));
        steps.find(|step| *step != Step::Wait).unwrap_or(Step::Wait)
    }

    /// If every link is as full as the leader's, each follower is quicker only until it leads.
    #[test]
    fn a_follower_wins_only_if_its_link_has_room_for_the_leaders_traffic() {
        for rate in [2_000_000, 37_000_000, 180_000_000, 1_200_000_000] {
            assert_eq!(outcome(rate, rate), Step::Lost);
            assert_eq!(outcome(rate, 2 * rate), Step::Won);
        }
    }

    #[test]
    fn a_link_that_carries_next_to_nothing_loses_even_to_a_leader_that_sends_nothing() {
        assert_eq!([50_000, 50_000_000].map(|rate| outcome(0, rate)), [Step::Wait, Step::Won]);
    }
}
