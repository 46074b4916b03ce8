//! Takes the measurements from which [`SlowLeaderPolicy`] decides, and carries out its decision.
//!
//! The leader pings every voter on both connections. The followers ping each other only during a
//! survey. No node compares its clock with another's, and a wrong clock can cost only an election.

mod samples;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_log::{Index, Term};
use tidemark_replica::{
    DiskId, FollowerMeasurement, LeaderMeasurement, Member, Name, Replica, SlowLeaderPolicy,
};

pub use self::samples::CpuTime;
use self::samples::{RoundTrips, Usage};
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::ping_message::{PingKind, PingMessage};

/// The leader judges itself over at least this long, and at least one tick.
const WINDOW: Duration = Duration::from_millis(600);
/// How often the leader pings.
const PING_INTERVAL: Duration = Duration::from_millis(90);
/// For how long a follower measures in a survey. It pings in every tick.
const MEASURING_TIME: Duration = Duration::from_millis(150);
/// How long the leader waits for the answers to a survey, beyond a tick and its own round trip.
const SURVEY_TIME: Duration = Duration::from_millis(200);
/// The pause after a survey that no follower came out of well.
const SURVEY_PAUSE: Duration = Duration::from_millis(500);
/// How long a leader that gives way may hold up writes while a successor catches up.
const HAND_OVER_TIME_MAX: Duration = Duration::from_millis(1400);

/// One node's pings and surveys.
#[derive(Default)]
pub(crate) struct Pings {
    /// Its time is the host's clock as of the last input.
    usage: Usage,
    last_tick: Duration,
    policy: SlowLeaderPolicy,
    leading: Option<Leading>,
    measuring: Option<Measuring>,
}

/// What a leader has measured in its term.
#[derive(Default)]
struct Leading {
    term: Term,
    round_trips: RoundTrips,
    /// The usage at each round of pings. The first is a window old, once the term is.
    history: VecDeque<Usage>,
    survey: Option<Survey>,
    next_survey: Duration,
    hand_over: Option<HandOver>,
}

struct Survey {
    began: Duration,
    ends: Duration,
    /// What the leader was [waiting to commit](first_uncommitted) when it began.
    uncommitted: Option<Index>,
    answers: BTreeMap<DiskId, FollowerMeasurement>,
}

/// A leader's attempts to pass leadership on. Raft gives each up after an election timeout.
struct HandOver {
    successors: Vec<DiskId>,
    deadline: Duration,
    /// What the leader was waiting to commit when the last attempt, or else the last survey, began.
    uncommitted: Option<Index>,
}

/// A follower's part in a survey.
struct Measuring {
    leader: Name,
    /// When the survey began, on the leader's clock.
    survey: Duration,
    start: Usage,
    pings: usize,
    round_trips: RoundTrips,
}

impl Pings {
    pub fn set_clock(&mut self, now: Duration) {
        self.usage.at = now;
    }

    pub fn set_cpu_time(&mut self, cpu: CpuTime) {
        self.usage.cpu = cpu;
    }

    /// Counts a message towards the rate at which the leader sends.
    pub fn note_sent(&mut self, message: &PeerMessage) {
        if self.leading.is_some() {
            self.usage.sent_bytes = self.usage.sent_bytes.wrapping_add(message.weight());
        }
    }

    /// Takes a message. Only a voter is heard, and only the leader can ask for a survey.
    pub fn handle_message<T>(
        &mut self,
        replica: &Replica,
        outbox: &mut Outbox<T>,
        from: &Name,
        message: PingMessage,
    ) {
        let Some(peer) = other_voters(replica).find(|voter| voter.name == *from) else { return };
        let is_from_leader = replica.leader().is_some_and(|leader| leader.disk == peer.disk);
        let now = self.usage.at;
        match message {
            PingMessage::Ping { kind, sent, trials } => {
                // A queued ping may be far older than the last direct one.
                if is_from_leader && kind == PingKind::Direct {
                    self.policy.follow(trials, now);
                }
                outbox.send(from.clone(), PeerMessage::Ping(PingMessage::Pong { kind, sent }));
            }
            PingMessage::Pong { kind, sent } => {
                if let Some(leading) = &mut self.leading {
                    leading.round_trips.note(peer.disk, kind, sent, now);
                } else if let Some(it) = self.measuring.as_mut().filter(|it| sent >= it.start.at) {
                    it.round_trips.note(peer.disk, kind, sent, now);
                }
            }
            PingMessage::Survey { began, with_burst } => {
                if !is_from_leader || !self.policy.offers_to_lead(now) {
                    return;
                }
                self.measuring = Some(Measuring {
                    leader: from.clone(),
                    survey: began,
                    start: self.usage,
                    pings: 1,
                    round_trips: RoundTrips::default(),
                });
                self.ping(replica, outbox, PingKind::Direct);
                if with_burst {
                    self.ping(replica, outbox, PingKind::Burst);
                }
            }
            // The sender may have been succeeded by now, even by this node.
            PingMessage::GivingWay { trials } => self.policy.follow(trials, now),
            PingMessage::Measured { began, measurement } => {
                let survey = self.leading.as_mut().and_then(|leading| leading.survey.as_mut());
                if let Some(survey) = survey.filter(|survey| survey.began == began) {
                    survey.answers.insert(peer.disk, measurement);
                }
            }
        }
    }

    /// Follows the replica's tick, before any write can be proposed.
    pub fn tick<T>(&mut self, replica: &mut Replica, outbox: &mut Outbox<T>) {
        let term = replica.term();
        let leading = self.leading.take().filter(|it| it.term == term);
        if leading.is_none() {
            self.policy.forget_measurements();
        }
        // With fewer than three voters, every majority includes the slow node.
        if replica.is_leader() && other_voters(replica).count() >= 2 {
            let mut leading = leading.unwrap_or_else(|| Leading { term, ..Leading::default() });
            self.tick_leader(&mut leading, replica, outbox);
            self.leading = Some(leading);
        } else {
            self.tick_follower(replica, outbox);
        }
        self.last_tick = self.usage.at;
    }

    fn tick_leader<T>(
        &mut self,
        leading: &mut Leading,
        replica: &mut Replica,
        outbox: &mut Outbox<T>,
    ) {
        let now = self.usage.at;
        if let Some(hand_over) = self.conclude_survey(leading) {
            broadcast(replica, outbox, PingMessage::GivingWay { trials: self.policy.trials() });
            leading.hand_over = Some(hand_over);
        }
        leading.hand_over.take_if(|hand_over| !hand_over.pursue(replica, now));
        if leading.history.back().is_some_and(|last| now < last.at + PING_INTERVAL) {
            return;
        }
        self.ping(replica, outbox, PingKind::Direct);
        self.ping(replica, outbox, PingKind::Queued);
        let Some(measurement) = leading.measure(self.usage, peers_needed(replica)) else { return };
        let symptom = self.policy.observe(measurement, now);
        let is_free = leading.survey.is_none() && !replica.is_handing_over();
        if symptom.is_some() && is_free && now >= leading.next_survey {
            let tick = now.saturating_sub(self.last_tick);
            let ends = now + SURVEY_TIME + tick + measurement.round_trip.min(WINDOW);
            let uncommitted = first_uncommitted(replica);
            leading.survey =
                Some(Survey { began: now, ends, uncommitted, answers: BTreeMap::new() });
            let with_burst = self.policy.wants_burst();
            broadcast(replica, outbox, PingMessage::Survey { began: now, with_burst });
        }
    }

    /// Ends the survey if its time is up, and returns a hand-over if it has found successors.
    fn conclude_survey(&mut self, leading: &mut Leading) -> Option<HandOver> {
        let now = self.usage.at;
        let survey = leading.survey.take_if(|survey| now >= survey.ends)?;
        let successors = self.policy.conclude_survey(&survey.answers, now);
        if !self.policy.has_contender() {
            leading.next_survey = now + SURVEY_PAUSE;
        }
        let deadline = now + HAND_OVER_TIME_MAX;
        Some(HandOver { successors: successors?, deadline, uncommitted: survey.uncommitted })
    }

    fn tick_follower<T>(&mut self, replica: &Replica, outbox: &mut Outbox<T>) {
        let now = self.usage.at;
        if let Some(done) = self.measuring.take_if(|it| now >= it.start.at + MEASURING_TIME) {
            let peers = peers_needed(replica);
            let measurement = FollowerMeasurement {
                round_trip: done.round_trips.median(done.pings, peers),
                send_rate: done.round_trips.burst_rate(peers),
                cpu: self.usage.cpu_since(&done.start),
            };
            let answer = PingMessage::Measured { began: done.survey, measurement };
            outbox.send(done.leader, PeerMessage::Ping(answer));
        } else if let Some(measuring) = &mut self.measuring {
            measuring.pings += 1;
            self.ping(replica, outbox, PingKind::Direct);
        }
    }

    fn ping<T>(&self, replica: &Replica, outbox: &mut Outbox<T>, kind: PingKind) {
        let ping = PingMessage::Ping { kind, sent: self.usage.at, trials: self.policy.trials() };
        broadcast(replica, outbox, ping);
    }
}

impl Leading {
    /// Adds a sample, and returns the figures of the last window once it has led for that long.
    fn measure(&mut self, usage: Usage, peers: usize) -> Option<LeaderMeasurement> {
        let is_old = |sample: &&Usage| sample.at + WINDOW <= usage.at;
        self.history.push_back(usage);
        while self.history.get(1).as_ref().is_some_and(is_old) {
            self.history.pop_front();
        }
        let earlier = self.history.front().filter(is_old)?;
        self.round_trips.forget_before(earlier.at);
        Some(LeaderMeasurement {
            round_trip: self.round_trips.shortest(PingKind::Direct, peers),
            queued_round_trip: self.round_trips.shortest(PingKind::Queued, peers),
            send_rate: usage.send_rate_since(earlier),
            cpu: usage.cpu_since(earlier),
        })
    }
}

impl HandOver {
    /// Makes the next attempt if the last has ended. Returns whether there will be more.
    ///
    /// A successor is normally sent the whole log first, so that no write is lost. If that takes
    /// too long, or nothing has committed during a whole survey or attempt, the last entries are
    /// left behind.
    fn pursue(&mut self, replica: &mut Replica, now: Duration) -> bool {
        if replica.is_handing_over() {
            return true;
        }
        let uncommitted = first_uncommitted(replica);
        let is_stuck = uncommitted.is_some() && uncommitted == self.uncommitted;
        self.uncommitted = uncommitted;
        if is_stuck || now >= self.deadline {
            replica.abdicate();
            return false;
        }
        replica.hand_over_to_any(&self.successors)
    }
}

/// The first entry in the log that has not committed, if there is one.
fn first_uncommitted(replica: &Replica) -> Option<Index> {
    Some(replica.committed().index + 1).filter(|index| *index < replica.next_index())
}

fn other_voters(replica: &Replica) -> impl Iterator<Item = &Member> {
    let identity = replica.identity();
    identity.membership.voters().filter(|voter| voter.disk != identity.disk)
}

/// How many other voters make a majority with this one.
fn peers_needed(replica: &Replica) -> usize {
    replica.identity().membership.majority() - 1
}

/// Sends a message to every other voter but the leader.
fn broadcast<T>(replica: &Replica, outbox: &mut Outbox<T>, message: PingMessage) {
    let leader = replica.leader().map(|leader| leader.disk);
    for voter in other_voters(replica).filter(|voter| Some(voter.disk) != leader) {
        outbox.send(voter.name.clone(), PeerMessage::Ping(message));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a long election timeout, the answers to the last pings are a whole tick old.
    #[test]
    fn a_tick_that_is_longer_than_the_window_does_not_make_the_leader_look_slow() {
        let (mut leading, round_trip) = (Leading::default(), Duration::from_millis(1));
        assert!(leading.measure(Usage::default(), 1).is_none());
        leading.round_trips.note(DiskId(1), PingKind::Direct, Duration::ZERO, round_trip);
        let measurement = leading.measure(Usage { at: 5 * WINDOW, ..Usage::default() }, 1);
        assert_eq!(measurement.unwrap().round_trip, round_trip);
    }
}
