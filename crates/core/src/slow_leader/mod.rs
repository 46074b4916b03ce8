//! Advises a leader that works, but slowly, to give way to a follower.
//!
//! **A leader gives way only to a follower that has just shown that it would do the same work far
//! better.** Seen from the leader, overload and a network that is slow for everyone look like a
//! fault of its own. So a slow leader only *challenges* the followers, by telling them its [`Pace`].
//! Each tries to outdo that in [trials](trial), and *offers* to lead once it has won enough of them.
//!
//! A trial can mislead, so a change that did not help is not repeated for a while. That [`BackOff`]
//! never holds while writes time out. Only once leadership has [gone round](rotation) for lack of CPU does a leader stay even then.
//!
//! This module can only read the replica. If its advice is wrong, that costs an election.

mod probe;
mod rotation;
mod trial;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;
use tidemark_replica::{DiskId, Member, Name, Replica};

use self::probe::{PROBE_MARK, Probes};
use self::rotation::Rotation;
use self::trial::{Peers, Step, Trial};
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::pace::{CpuTime, Pace, Samples, Usage};
use crate::ping_message::PingMessage;

/// The least time between a node's samples. The leader pings, and challenges, at each.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(90);
/// How many of its last 32 trials a follower must win. A machine is often slow for a second.
const WINS_NEEDED: u32 = 16;
/// How many trials in a row are enough while writes time out.
const URGENT_WINS_NEEDED: u32 = 3;
/// How often a leader tries to hand over. Each try may hold up writes for an election timeout.
const HAND_OVERS_MAX: u32 = 4;
/// A change of leader has helped once the new leader has outdone the old one for this long.
const PROOF_TIME: Duration = Duration::from_secs(3);
/// How long a leader stays after a change that did not help.
const BACK_OFF_TIME: Duration = Duration::from_mins(5);

/// For so long after it has lost a connection, a leader asks for [probes](probe).
const PROBING_TIME: Duration = Duration::from_millis(500);

/// A connection that ends so long after the same node's last may have timed out. Its two connections end closer together.
const RELAPSE_TIME: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(10);

/// What the leader should do. Each variant lists the followers that have offered to lead.
pub(crate) enum Advice {
    /// Send one of them the rest of the log, and then ask it to campaign.
    HandOver(Vec<DiskId>),
    /// Ask one of them to campaign at once, since the rest of the log would not arrive in time.
    Abdicate(Vec<DiskId>),
}

/// One node's part in finding a better leader.
#[derive(Default)]
pub(crate) struct SlowLeaderPolicy {
    /// Its time is the host's clock as of the last input.
    usage: Usage,
    /// The term of the samples, and whether this node has led in it.
    tenure: (Term, bool),
    samples: Samples,
    /// Present while this node is a slow leader.
    challenge: Option<Challenge>,
    /// This node's answer to the last challenge that it has received.
    contest: Option<Contest>,
    /// When this node last won a trial, or saw a new term.
    unsettled_at: Option<Duration>,
    back_off: Option<BackOff>,
    rotation: Rotation,
    asks_for_probes_until: Duration,
    /// When each node's connection last ended, if that was lately.
    lost_at: BTreeMap<Name, Duration>,
    probes: Probes,
}

struct Challenge {
    since: Duration,
    /// The commit index at that time.
    committed: Index,
    /// The leader's latest pace, from before it held up any write for a hand-over.
    pace: Pace,
    offers: Vec<DiskId>,
    hand_overs: u32,
}

struct Contest {
    leader: Name,
    since: Duration,
    pace: Pace,
    /// A bit for each trial, set if it was won. The lowest is the latest.
    wins: u32,
    trial: Option<Trial>,
}

/// Keeps a leader that is no better than the slow one which it was to replace.
///
/// If every node has a CPU quota that is enough to follow but not to lead, then each leader is
/// starved and each follower outdoes it. Leadership would go round for as long as the load lasted.
struct BackOff {
    predecessor: Pace,
    began: Duration,
    /// When this node last led without outdoing the predecessor.
    last_slow: Duration,
}

impl BackOff {
    fn new(predecessor: Pace, now: Duration) -> Self {
        Self { predecessor, began: now, last_slow: now }
    }

    /// Takes this node's pace as the leader, and returns whether it must stay.
    fn holds(&mut self, pace: Pace, now: Duration) -> bool {
        mutant!(NoBackoff => return false);
        if now >= self.last_slow + PROOF_TIME || now >= self.began + BACK_OFF_TIME {
            return false;
        }
        if !self.predecessor.is_outdone_by(pace.round_trip, pace.cpu) {
            self.last_slow = now;
        }
        mutant!(BackOffWhileWritesTimeOut => return true);
        !pace.writes_time_out()
    }
}

impl SlowLeaderPolicy {
    pub fn set_clock(&mut self, now: Duration) {
        self.usage.at = now;
    }

    pub fn set_cpu_time(&mut self, cpu: CpuTime) {
        self.usage.cpu = cpu;
    }

    /// Whether leadership has just moved, or is likely to because this node has just won a trial.
    pub fn is_unsettled(&self) -> bool {
        self.unsettled_at.is_some_and(|at| self.usage.at <= at + SAMPLE_INTERVAL)
    }

    /// Counts a message towards the rate at which the leader sends.
    pub fn note_sent(&mut self, message: &PeerMessage) {
        if let (_, true) = self.tenure {
            self.usage.sent_bytes = self.usage.sent_bytes.wrapping_add(message.weight());
        }
    }

    /// Notes that a connection from another node has ended. Only one that keeps ending calls for probes.
    ///
    /// Where large packets are lost and none is needed, a probe stalls writes that would succeed. So a member that
    /// merely stops must cause none.
    pub fn note_messages_lost(&mut self, peer: &Name) {
        let now = self.usage.at;
        self.lost_at.retain(|_, at| now <= *at + RELAPSE_TIME.end);
        if self.lost_at.insert(peer.clone(), now).is_some_and(|at| at + RELAPSE_TIME.start <= now) {
            self.asks_for_probes_until = now + PROBING_TIME;
        }
    }

    /// Notes that the connection to `peer` has ended.
    pub fn note_disconnected(&mut self, replica: &Replica, peer: &Name) {
        if replica.leader().is_some_and(|leader| leader.name == *peer) {
            self.probes.note_disconnected();
        }
    }

    /// Follows the replica's tick. The caller acts on the advice before it proposes any write.
    pub fn tick(
        &mut self,
        replica: &Replica,
        has_overdue_write: bool,
        outbox: &mut Outbox,
    ) -> Option<Advice> {
        let (now, tenure) = (self.usage.at, (replica.term(), replica.is_leader()));
        if std::mem::replace(&mut self.tenure, tenure) != tenure {
            self.samples = Samples::default();
            self.challenge = None;
            self.probes = Probes::default();
            self.unsettled_at = Some(now);
        }
        if let Some(leader) = replica.leader() {
            self.rotation.note_leader(leader.disk, now);
        }
        if self.samples.last_at().is_none_or(|last| now >= last + SAMPLE_INTERVAL) {
            self.samples.push(self.usage);
            // With fewer than three voters, every majority includes the slow node.
            if replica.is_leader() && peers(replica).all >= 2 {
                let padding = usize::from(now < self.asks_for_probes_until);
                broadcast(replica, outbox, |_| PingMessage::Ping { sent: now, padding });
                self.challenge_if_slow(replica, has_overdue_write, outbox);
            }
        }
        if replica.is_handing_over() { None } else { self.advise(replica) }
    }

    fn challenge_if_slow(&mut self, replica: &Replica, is_overdue: bool, outbox: &mut Outbox) {
        let Some(pace) = self.samples.pace(is_overdue) else { return };
        let now = self.usage.at;
        let must_stay = self.back_off.as_mut().is_some_and(|it| it.holds(pace, now))
            || self.rotation.holds(pace, now);
        if self.challenge.as_ref().is_some_and(|it| !it.offers.is_empty()) {
            return;
        }
        let (since, committed) = self
            .challenge
            .take()
            .map_or((now, replica.committed().index), |it| (it.since, it.committed));
        if pace.is_slow() && !must_stay {
            self.challenge =
                Some(Challenge { since, committed, pace, offers: Vec::new(), hand_overs: 0 });
            self.rotation.note_challenge(pace, now);
            broadcast(replica, outbox, |_| PingMessage::Challenge { since, pace });
        }
    }

    /// A hand-over comes first unless nothing gets through. After an abdication, entries that are still
    /// on their way can cost the successor its election.
    fn advise(&mut self, replica: &Replica) -> Option<Advice> {
        let challenge = self.challenge.as_mut().filter(|it| !it.offers.is_empty())?;
        let pace = challenge.pace;
        if challenge.hand_overs == 0 {
            tracing::warn!("giving way: this node is slower than a follower ({pace})");
        }
        let is_stuck = pace.writes_time_out() && replica.committed().index == challenge.committed;
        if !is_stuck && challenge.hand_overs < HAND_OVERS_MAX {
            challenge.hand_overs += 1;
            return Some(Advice::HandOver(challenge.offers.clone()));
        }
        // If this node goes on leading, that too is a change which did not help.
        self.back_off = Some(BackOff::new(pace, self.usage.at));
        self.samples = Samples::default();
        let offers = self.challenge.take()?.offers;
        pace.writes_time_out().then_some(Advice::Abdicate(offers))
    }

    /// Takes a message. Only a voter is heard, and only the leader can challenge.
    pub fn handle_message(
        &mut self,
        replica: &Replica,
        outbox: &mut Outbox,
        from: &Name,
        message: PingMessage,
    ) {
        let Some(peer) = other_voters(replica).find(|voter| voter.name == *from) else { return };
        let is_leaders = replica.leader().is_some_and(|leader| leader.disk == peer.disk);
        match message {
            PingMessage::Ping { sent, padding } => {
                if !(is_leaders && self.probes.blame_leader(self.usage.at)) {
                    outbox.send(from.clone(), PeerMessage::Ping(PingMessage::Pong { sent }));
                }
                if is_leaders && let Some(probe) = self.probes.next(padding > 0, self.usage.at) {
                    outbox.send(from.clone(), PeerMessage::Ping(probe));
                }
            }
            PingMessage::Pong { sent: PROBE_MARK } => self.probes.note_answer(),
            PingMessage::Pong { sent } if replica.is_leader() => {
                self.samples.note_pong(sent, self.usage.at, peers(replica).needed);
            }
            PingMessage::Pong { sent } => self.continue_trial(replica, outbox, from, sent),
            PingMessage::Challenge { since, pace } => {
                if is_leaders {
                    self.rotation.note_challenge(pace, self.usage.at);
                    self.contest.take_if(|it| (&it.leader, it.since) != (from, since));
                    let new =
                        || Contest { leader: from.clone(), since, pace, wins: 0, trial: None };
                    self.contest.get_or_insert_with(new).pace = pace;
                    self.begin_trial(replica, outbox);
                }
            }
            PingMessage::Bid { .. } => {}
            PingMessage::Offer { since } => {
                if let Some(challenge) = self.challenge.as_mut().filter(|it| it.since == since) {
                    challenge.offers.push(peer.disk);
                }
            }
        }
    }

    fn begin_trial(&mut self, replica: &Replica, outbox: &mut Outbox) {
        let (Some(contest), Some(own)) = (&mut self.contest, self.samples.pace(false)) else {
            return;
        };
        let now = self.usage.at;
        if contest.trial.as_ref().is_none_or(|trial| trial.has_expired(now)) {
            contest.wins <<= 1;
            contest.trial = Some(Trial::begin(contest.pace, own.cpu, now));
            broadcast(replica, outbox, |_| PingMessage::Ping { sent: now, padding: 0 });
        }
    }

    fn continue_trial(
        &mut self,
        replica: &Replica,
        outbox: &mut Outbox,
        from: &Name,
        sent: Duration,
    ) {
        let Some(Contest { leader, since, pace, wins, trial }) = &mut self.contest else { return };
        let now = self.usage.at;
        match trial.as_mut().map(|it| it.note_pong(sent, from == leader, peers(replica), now)) {
            None | Some(Step::Wait) => {}
            Some(Step::SendBurst(bytes)) => broadcast(replica, outbox, |to| PingMessage::Ping {
                sent: now,
                padding: if to == leader { 0 } else { bytes },
            }),
            Some(Step::Lost) => *trial = None,
            Some(Step::Won) => {
                *trial = None;
                *wins |= 1;
                self.unsettled_at = Some(now);
                let is_urgent =
                    pace.writes_time_out() && wins.trailing_ones() >= URGENT_WINS_NEEDED;
                if is_urgent || wins.count_ones() >= WINS_NEEDED {
                    self.back_off = Some(BackOff::new(*pace, now));
                    let offer = PingMessage::Offer { since: *since };
                    outbox.send(leader.clone(), PeerMessage::Ping(offer));
                }
            }
        }
    }
}

fn other_voters(replica: &Replica) -> impl Iterator<Item = &Member> {
    let identity = replica.identity();
    identity.membership.voters().filter(|voter| voter.disk != identity.disk)
}

fn peers(replica: &Replica) -> Peers {
    let needed = replica.identity().membership.majority() - 1;
    Peers { all: other_voters(replica).count(), needed }
}

fn broadcast(replica: &Replica, outbox: &mut Outbox, message: impl Fn(&Name) -> PingMessage) {
    for voter in other_voters(replica) {
        outbox.send(voter.name.clone(), PeerMessage::Ping(message(&voter.name)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::tests::{DISTANT, WELL};

    /// The first second in which a successor with this pace may give way.
    fn seconds_held(pace: impl Fn(u64) -> Pace) -> Option<u64> {
        let mut back_off = BackOff::new(DISTANT, Duration::ZERO);
        (1..1000).find(|&at| !back_off.holds(pace(at), Duration::from_secs(at)))
    }

    #[test]
    fn a_back_off_ends_when_the_change_has_helped_or_writes_time_out_or_its_time_is_up() {
        assert_eq!(seconds_held(|at| if at <= 10 { DISTANT } else { WELL }), Some(13));
        assert_eq!(seconds_held(|at| Pace { has_overdue_write: at == 7, ..DISTANT }), Some(7));
        assert_eq!(seconds_held(|at| if at % 2 == 0 { DISTANT } else { WELL }), Some(300));
    }
}
