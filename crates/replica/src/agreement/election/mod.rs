//! Decides when to campaign, whom to refuse a vote, and when the votes received are enough.
//!
//! raft-rs counts every vote alike, the candidate's own included, but a vote from a node in doubt
//! is worth less. So the grants are held back from raft-rs until [`tally`] says that they win.
//!
//! raft-rs draws its election timeouts from the thread's random generator. To stay deterministic we
//! never tick it as a follower. We count the ticks, and tell it when to campaign.
//!
//! A voter campaigns as soon as its leader [is dead](crate::node::links), or after 13 ticks of silence,
//! when the others' leases of 12 have run out. [`first_round`] keeps them from splitting the vote.
//! Later timeouts are random, from 13 to 18 ticks. A campaign that fails must not cost that long
//! again, so two kinds are repeated early: a pre-vote, which a voter whose lease still ran will have
//! ignored, and a vote that was split.

mod first_round;
mod forecast;
mod stand_in;
mod tally;

use std::collections::BTreeMap;

use fastrand::Rng;
use raft::eraftpb::MessageType;
use tidemark_log::{Mode, Position, Term};
use tidemark_mutant::mutant;

use self::first_round::{FirstRound, Response};
pub(crate) use self::forecast::{Forecast, awaiting_more_voters};
use self::tally::{Ballot, Outcome, judge};
use crate::config::ELECTION_TICKS;
use crate::ids::DiskId;
use crate::node::consensus::RaftRole;
use crate::node::context::Context;
use crate::protocol::message::{Content, RaftMessage, position};
use crate::protocol::status::PeerStatus;
use crate::safety::known_commit;
use crate::safety::quorum::{Voice, awaited_logs, awaited_third, expected_voices, is_quorum};
use crate::saved::doubt::Doubt;
use crate::saved::membership::Member;
use crate::serving::waiting::Waiting;

/// On disks so slow that a vote outlasts the timeout, each failure doubles it, up to this often.
const BACKOFFS_MAX: u32 = 4;
/// The ticks of silence after which the first round begins.
const FIRST_TIMEOUT_TICKS: u64 = ELECTION_TICKS + 1;
/// When a campaign is repeated early. It leaves time for a round trip and an fsync, after which a
/// rival that has won after all will have said so.
const RETRY_TICKS: u64 = 3;
/// How much longer a node waits if another voter would make a better leader.
const EXTRA_DELAY_TICKS: u64 = 2 * ELECTION_TICKS;

/// How long a voter with a longer log is given to win before the operator is told: 4.8 s by default.
const OUTRANKED_TICKS_USUAL: u64 = 16 * ELECTION_TICKS;

/// A vote for this node that raft-rs has not seen yet.
struct Grant {
    message: RaftMessage,
    /// What the voter may have lost.
    doubt: Doubt,
    recount: Recount,
    /// Whether its process has been [superseded](crate::safety::supersession) since.
    is_void: bool,
}

/// What the latest recount has made of a grant.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recount {
    /// The grant arrived after that recount began, or there has been none.
    Unasked,
    Asked,
    Answered,
}

pub(crate) struct Election {
    /// The ticks of silence after which this node campaigns, except in the first round.
    timeout: u64,
    first_round: FirstRound,
    /// The candidacies that have timed out since a leader was last known.
    failures: u32,
    /// The campaign that `grants` belong to.
    campaign: (RaftRole, Term),
    grants: BTreeMap<DiskId, Grant>,
    /// The best other candidate since this node last campaigned or knew a leader: its term, its log
    /// and its id.
    rival: Option<(Term, Position, DiskId)>,
    won_in_doubt: bool,
    /// Whether this node has abdicated, and has followed no leader since.
    has_abdicated: bool,
    /// For how long since the last leader it has heard of a longer log, and of enough voters to elect that.
    outranked_ticks: u64,
    /// What has become of the last leader, for the log.
    cause: Option<String>,
    /// The last term in which this node has said why it stands.
    explained: Term,
}

impl Election {
    /// A node that starts in the middle of an election lets the others campaign first. If it restarts in a
    /// loop, it would otherwise interrupt every campaign, and never live to finish its own.
    ///
    /// A planned successor begins in a term beyond its log without any election, and the writes wait for its first.
    pub fn after_start(cx: &Context, rng: &mut Rng) -> Self {
        let membership = cx.membership();
        let is_first = membership.continues().is_some()
            && !membership.is_in_own_log()
            && cx.raft.vote().is_none();
        Self { has_abdicated: cx.last().term < cx.raft.term() && !is_first, ..Self::new(rng) }
    }

    fn new(rng: &mut Rng) -> Self {
        Self {
            // There is no leader to wait for yet, and a pre-vote cannot disturb one.
            timeout: rng.u64(1..=ELECTION_TICKS / 2),
            first_round: FirstRound::default(),
            failures: 0,
            campaign: (RaftRole::Follower, Term(0)),
            grants: BTreeMap::new(),
            rival: None,
            won_in_doubt: false,
            has_abdicated: false,
            outranked_ticks: 0,
            cause: None,
            explained: Term(0),
        }
    }

    /// Whether the last election that this node won needed votes in doubt.
    pub fn won_in_doubt(&self) -> bool {
        self.won_in_doubt
    }

    /// Logs why this node stands for election, once in each term. A pre-vote changes nothing, and may be
    /// repeated for as long as the node is cut off, so it is not logged.
    pub fn explain_candidacy(&mut self, cx: &Context) {
        let (term, role) = (cx.raft.term(), cx.raft.role());
        if matches!(role, RaftRole::Candidate | RaftRole::Leader) && self.explained < term {
            self.explained = term;
            let cause = self.cause.as_deref().unwrap_or("this node knows of no leader");
            tracing::info!(term = term.0, "standing for election: {cause}");
        }
    }

    /// A node that has abdicated lets the others campaign first. Its log is the longest, so it would
    /// often lead again if its successor failed to win.
    pub fn note_abdication(&mut self) {
        self.has_abdicated = true;
    }

    /// Counts a tick on a node that does not lead.
    pub fn tick(&mut self, cx: &mut Context, rng: &mut Rng) {
        if cx.raft.leader().is_some() {
            self.note_leader(rng);
        }
        // While the voters are too few to elect anybody, the longer log has had no chance.
        let is_outranked = cx.raft.leader().is_none()
            && is_quorum(expected_voices(cx))
            && !awaited_logs(cx, &expected_voices(cx)).is_empty();
        self.outranked_ticks += u64::from(is_outranked);
        // Time spent on our own disk is not the others' silence.
        if !cx.durability.is_saving() {
            cx.raft.set_silent_ticks(cx.raft.silent_ticks() + 1);
        }
        // A question may have been lost, or a status may have changed what the votes are worth.
        if self.is_candidate_in(cx, cx.raft.term()) {
            self.count(cx);
            self.recount(cx);
        }
    }

    /// Answers the pre-votes that were held, and campaigns if it is time. This follows a tick and
    /// the loss of the leader.
    ///
    /// A voter that `would_lead_better` only delays the campaign. This node may have the only log
    /// that can win, and then it must lead for long enough to pass that log on.
    pub fn campaign_if_due(
        &mut self,
        cx: &mut Context,
        rng: &mut Rng,
        would_lead_better: impl Fn(&Context, &Member) -> bool,
    ) {
        if !has_lease(cx) {
            for request in self.first_round.take_held(cx.now) {
                self.handle_request(cx, request);
            }
        }
        let silence = cx.raft.silent_ticks();
        let timeout = if cx.raft.role() == RaftRole::PreCandidate || self.is_best_of_split_vote(cx)
        {
            RETRY_TICKS
        } else if self.first_round.is_ahead() {
            FIRST_TIMEOUT_TICKS
        } else {
            self.timeout
        };
        if silence < timeout || cx.durability.is_saving() {
            return;
        }
        if let Some(leader) = cx.leader() {
            let name = &leader.name;
            self.cause = Some(format!("the leader {name} was silent for an election timeout"));
        }
        cx.raft.forget_leader();
        let defers = self.has_abdicated
            || cx.membership().voters().any(|voter| would_lead_better(cx, voter));
        if (defers && silence < timeout + EXTRA_DELAY_TICKS) || !self.may_campaign(cx) {
            return;
        }
        if cx.raft.role() == RaftRole::Candidate {
            self.failures = BACKOFFS_MAX.min(self.failures + 1);
        }
        self.draw_timeout(rng);
        self.grants.clear();
        self.rival = None;
        cx.raft.set_silent_ticks(0);
        self.first_round.note_campaign(cx.now + RETRY_TICKS);
        cx.raft.campaign();
    }

    /// The leader is known to be gone, so a campaign is due without any further silence.
    pub fn handle_leader_lost(&mut self, cx: &mut Context, rng: &mut Rng, cause: String) {
        self.note_leader(rng);
        self.cause = Some(cause);
        cx.raft.forget_leader();
        cx.raft.set_silent_ticks(FIRST_TIMEOUT_TICKS);
    }

    /// Takes a request for a vote or a pre-vote.
    pub fn handle_request(&mut self, cx: &mut Context, request: RaftMessage) {
        let (last, from) = (position(request.log_term, request.index), DiskId(request.from));
        let is_pre_vote = request.msg_type == MessageType::MsgRequestPreVote;
        if !is_pre_vote {
            if has_voted_for(cx, from, Term(request.term)) {
                return;
            }
            self.rival = self.rival.max(Some((Term(request.term), last, from)));
        }
        if !cx.identity.doubt.allows_vote_for(last, cx.mode())
            || !known_commit::allows_leader(cx, last.index)
        {
            return;
        }
        if is_pre_vote && Term(request.term) > cx.raft.term() {
            if has_lease(cx) {
                return self.first_round.hold(request, cx.now);
            }
            if last >= cx.last()
                && matches!(cx.raft.role(), RaftRole::Follower | RaftRole::PreCandidate)
            {
                match self.first_round.respond((cx.last(), cx.disk()), (last, from), cx.now) {
                    Response::Grant => {}
                    Response::GiveWay => self.give_way(cx),
                    Response::Ignore => return,
                }
            }
        }
        cx.raft.step(request);
    }

    /// Leaves another candidate time to win. If it does not, the voters campaign a tick apart, in
    /// the order of their ids.
    fn give_way(&mut self, cx: &mut Context) {
        let turn = cx.membership().voters().filter(|voter| voter.disk < cx.disk()).count() as u64;
        self.grants.clear();
        cx.raft.become_follower(cx.raft.term());
        cx.raft.set_silent_ticks(self.timeout.saturating_sub(RETRY_TICKS + turn));
    }

    /// Takes the leader's request that this node succeed it at once.
    pub fn handle_transfer(&mut self, cx: &mut Context, request: RaftMessage) {
        if self.may_campaign(cx) {
            let leader = cx.membership().member(DiskId(request.from));
            self.cause = leader.map(|it| format!("the leader {} is handing over", it.name));
            cx.raft.step(request);
        }
    }

    /// Takes the answer to a request for a vote or a pre-vote.
    pub fn handle_response(&mut self, cx: &mut Context, message: RaftMessage, doubt: Doubt) {
        if message.reject {
            return cx.raft.step(message);
        }
        let (role, term) = (cx.raft.role(), cx.raft.term());
        let expected = match role {
            RaftRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, term.0 + 1),
            RaftRole::Candidate => (MessageType::MsgRequestVoteResponse, term.0),
            RaftRole::Follower | RaftRole::Leader => return,
        };
        if (message.msg_type, message.term) != expected {
            return;
        }
        if self.campaign != (role, term) {
            self.campaign = (role, term);
            self.grants.clear();
        }
        let grant = Grant { message, doubt, recount: Recount::Unasked, is_void: false };
        self.grants.entry(DiskId(grant.message.from)).or_insert(grant);
        self.count(cx);
        if self.recount_round() == 0 {
            self.recount(cx);
        }
    }

    /// Takes a voter's word that its vote still stands.
    pub fn handle_recounted(&mut self, cx: &mut Context, from: DiskId, term: Term, round: usize) {
        let is_latest = self.is_candidate_in(cx, term) && round == self.recount_round();
        let grant = self.grants.get_mut(&from).filter(|it| it.recount == Recount::Asked);
        if let Some(grant) = grant.filter(|_| is_latest) {
            grant.recount = Recount::Answered;
            self.count(cx);
        }
    }

    /// That voter's grant no longer counts. It stays, so that no two recounts cover the same number of votes.
    pub fn forget(&mut self, voter: DiskId) {
        self.grants.entry(voter).and_modify(|grant| grant.is_void = true);
    }

    /// A recount is known by the number of votes that it covers.
    fn recount_round(&self) -> usize {
        self.grants.values().filter(|grant| grant.recount != Recount::Unasked).count()
    }

    fn is_candidate_in(&self, cx: &Context, term: Term) -> bool {
        let campaign = (RaftRole::Candidate, term);
        self.campaign == campaign && (cx.raft.role(), cx.raft.term()) == campaign
    }

    /// Gives raft-rs the grants, if they win.
    fn count(&mut self, cx: &mut Context) {
        let needs_recount = self.needs_recount(cx);
        let outcome = self.tally(cx, |grant| grant.recount == Recount::Answered || !needs_recount);
        if outcome == Outcome::NotWon {
            return;
        }
        self.won_in_doubt = outcome == Outcome::WonInDoubt;
        for grant in std::mem::take(&mut self.grants).into_values().filter(|it| !it.is_void) {
            if (cx.raft.role(), cx.raft.term()) == self.campaign {
                cx.raft.step(grant.message);
            }
        }
    }

    /// Several votes count only once each voter has said, after they have all arrived, that its vote
    /// still stands. That is a *recount*.
    ///
    /// C votes for D, and boots on a snapshot from before that vote. E still follows A, and so helps to
    /// confirm C, which then commits a sale with A and B. If E's later vote were enough beside C's, D
    /// would lead without that sale. With one vote, the candidate itself prevents that confirmation.
    fn needs_recount(&self, cx: &Context) -> bool {
        mutant!(NoRecount => return false);
        cx.raft.role() == RaftRole::Candidate && self.grants.len() > 1
    }

    /// Asks the voters that have yet to answer, if their votes would win. A new vote begins a new recount.
    fn recount(&mut self, cx: &mut Context) {
        if !self.needs_recount(cx) || self.tally(cx, |_| true) == Outcome::NotWon {
            return;
        }
        let (term, round) = (cx.raft.term(), self.grants.len());
        let is_new = round != self.recount_round();
        for (voter, grant) in &mut self.grants {
            if is_new || grant.recount == Recount::Asked {
                grant.recount = Recount::Asked;
                cx.send(*voter, Content::Recount { term, round });
            }
        }
    }

    fn note_leader(&mut self, rng: &mut Rng) {
        self.first_round.note_leader();
        self.has_abdicated = false;
        self.outranked_ticks = 0;
        self.cause = None;
        // Otherwise this leader's death would look like the split vote that came before it.
        self.rival = None;
        if self.failures > 0 || self.timeout < ELECTION_TICKS {
            self.failures = 0;
            self.draw_timeout(rng);
        }
    }

    fn draw_timeout(&mut self, rng: &mut Rng) {
        self.timeout = rng.u64(ELECTION_TICKS + 1..=ELECTION_TICKS * 3 / 2) << self.failures;
    }

    /// Of the candidates of one term only the best tries again early, or they would split again.
    /// It has the longest log, so the others can all vote for it.
    fn is_best_of_split_vote(&self, cx: &Context) -> bool {
        cx.raft.leader().is_none()
            && cx.raft.vote() == Some(cx.disk().0)
            && self.rival.is_some_and(|(term, last, disk)| {
                term == cx.raft.term() && (last, disk) < (cx.last(), cx.disk())
            })
    }

    fn may_campaign(&mut self, cx: &Context) -> bool {
        if !cx.is_voter()
            || cx.durability.stuck_ticks() >= ELECTION_TICKS
            || !known_commit::allows_leader(cx, cx.last().index)
        {
            return false;
        }
        if cx.membership().majority() > 1 {
            return true;
        }
        // A sole voter wins inside raft-rs at once, so it is judged beforehand.
        let outcome = self.tally(cx, |_| true);
        self.won_in_doubt = outcome == Outcome::WonInDoubt;
        outcome != Outcome::NotWon && cx.durability.acknowledgeable().index() == cx.last().index
    }

    /// The outcome with those of the grants that `count`.
    fn tally(&self, cx: &Context, counts: impl Fn(&Grant) -> bool) -> Outcome {
        let doubt_of = |voter: &Member| {
            let grant = self.grants.get(&voter.disk)?;
            (counts(grant) && !grant.is_void).then_some(grant.doubt)
        };
        let voters = || cx.membership().voters();
        let ballots: Vec<Ballot> =
            voters().map(|it| Self::ballot_of(cx, it, doubt_of(it))).collect();
        let voices: Vec<Voice> = voters().map(|it| Self::voice_of(cx, it, doubt_of(it))).collect();
        mutant!(ExcuseBadDisk => if voters().all(|it| it.disk == cx.disk() || cx.occupant(&it.name).is_some()) {
            return judge(cx.mode(), cx.last(), &ballots, &vec![Voice::Confirmed; ballots.len()]);
        });
        if voices.contains(&Voice::Unconfirmed) && awaited_third(cx).is_some() {
            return Outcome::NotWon;
        }
        if !awaited_logs(cx, &voices).is_empty() || lacks_one_of_pair(cx, &voices) {
            return Outcome::NotWon;
        }
        judge(cx.mode(), cx.last(), &ballots, &voices)
    }

    /// Why there is no leader, if this node has long waited for a member with a longer log.
    pub fn why_outranked(&self, cx: &Context) -> Option<Waiting> {
        if self.outranked_ticks < OUTRANKED_TICKS_USUAL {
            return None;
        }
        let awaited = awaited_logs(cx, &expected_voices(cx));
        let (holder, _) = awaited.into_iter().max_by_key(|(_, status)| status.last)?;
        Some(Waiting::LongerLog(holder.name.clone()))
    }

    /// `granted` is the doubt with which that voter has granted its vote, if it has.
    ///
    /// A disk that is empty, a copy, or in doubt beyond the candidate's log is not the one voter more that a rebooted
    /// voter needs. A and B commit entry 10. A is damaged, and B is rolled back and would elect a leader with C.
    fn voice_of(cx: &Context, voter: &Member, granted: Option<Doubt>) -> Voice {
        match granted {
            Some(doubt) => Voice::of(doubt.is_confirmed()),
            None if voter.disk == cx.disk() => Voice::of(cx.identity.doubt.is_confirmed()),
            None => Voice::Absent,
        }
    }

    fn ballot_of(cx: &Context, voter: &Member, granted: Option<Doubt>) -> Ballot {
        match granted {
            Some(doubt) if doubt != Doubt::default() && !has_heard_since_restart(cx, voter) => {
                Ballot::Missing
            }
            // A strict voter has itself compared our log with its ack mark.
            Some(_) if cx.mode() == Mode::Strict => Ballot::Sure,
            Some(doubt) => Ballot::granted(doubt.ack_mark()),
            None if voter.disk == cx.disk() => {
                Ballot::granted(cx.identity.doubt.ack_mark_of_own_vote())
            }
            None if is_gone(cx, voter) => Ballot::Gone,
            None => Ballot::Missing,
        }
    }
}

/// A candidate whose log shrinks three voters to two needs both of those. It could commit nothing without them.
///
/// Only A learns that C's removal has committed. B elects C in term 5, and boots on a snapshot from
/// before that vote. B then elects A in term 5 too.
///
/// One that is in doubt beyond the candidate's log cannot vote for it, and need not. It can then vote for
/// neither of the two until a leader has brought it up to date.
fn lacks_one_of_pair(cx: &Context, voices: &[Voice]) -> bool {
    mutant!(ElectWithoutPair => return false);
    let Some(pair) = cx.pending_pair() else { return false };
    let mut voters = cx.membership().voters().zip(voices);
    let cannot_vote = |status: &PeerStatus| {
        mutant!(AwaitPairInDoubt => return false);
        cx.mode() == Mode::Strict && status.ack_mark > Some(cx.last()) && status.last <= cx.last()
    };
    voters.any(|(voter, voice)| {
        pair.is_voter(voter.disk)
            && *voice == Voice::Absent
            && !cx.status_of(voter).is_some_and(cannot_vote)
    })
}

/// Answers a candidate's recount, if this node has voted for it.
pub(crate) fn answer_recount(cx: &mut Context, candidate: DiskId, term: Term, round: usize) {
    let has_voted = cx.raft.term() == term && cx.raft.vote() == Some(candidate.0);
    if has_voted && !cx.durability.is_saving() {
        cx.send(candidate, Content::Recounted { term, round });
    }
}

/// A vote is given once. raft-rs would repeat it, but only a candidate that has forgotten asks again.
///
/// A is elected in term 2, and its first entry reaches only E. A boots on a snapshot from term 1. If
/// it won term 2 again, it would write another entry with the same position as E's.
fn has_voted_for(cx: &Context, candidate: DiskId, term: Term) -> bool {
    mutant!(RepeatVote => return false);
    cx.raft.term() == term && cx.raft.vote() == Some(candidate.0)
}

/// Whether this node has heard from its leader so recently that raft-rs would ignore a campaign.
fn has_lease(cx: &Context) -> bool {
    cx.raft.leader().is_some() && cx.raft.silent_ticks() < ELECTION_TICKS
}

/// The vote of a node that may have lost entries counts only once we have its status from this open.
///
/// That status would tell us of a membership that we have missed, and so of a new voter that may
/// hold what this one has lost.
fn has_heard_since_restart(cx: &Context, voter: &Member) -> bool {
    cx.peers.latest(voter).map(|status| status.progress.opens) == cx.peers.opens(voter.disk)
}

/// An election goes on without a voter only if another disk answers in its place.
///
/// A holds the only copy of entry 10 that survived a power cut, and is slow to boot. If its silence
/// counted as a lost disk, the others would elect a leader without that entry. The same goes if
/// that other disk [holds more](stand_in::holds_more).
fn is_gone(cx: &Context, voter: &Member) -> bool {
    mutant!(SilenceIsGone => return cx.status_of(voter).is_none());
    cx.peers.is_gone(voter, cx.now) && stand_in::holds_more(cx, voter, cx.last()).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, context, hear, message_from};

    /// Ticks until the node campaigns, and returns how many that took.
    fn campaign(cx: &mut Context, defers: bool) -> (Election, u64) {
        let mut rng = Rng::with_seed(1);
        let mut election = Election::after_start(cx, &mut rng);
        let ticks = (1..100).find(|_| {
            election.tick(cx, &mut rng);
            election.campaign_if_due(cx, &mut rng, |_, _| defers);
            cx.raft.role() != RaftRole::Follower
        });
        (election, ticks.expect("it campaigns"))
    }

    /// Whether the pre-vote has been won after this grant.
    fn wins_with(
        cx: &mut Context,
        election: &mut Election,
        node: u64,
        lost: Option<Position>,
    ) -> bool {
        hear(cx, node, |_| {});
        let grant = message_from(node, MessageType::MsgRequestPreVoteResponse, 2);
        let mut doubt = Doubt::default();
        doubt.enter(lost);
        election.handle_response(cx, grant, doubt);
        cx.raft.role() == RaftRole::Candidate
    }

    #[test]
    fn a_strict_candidate_below_its_own_ack_mark_needs_a_majority_of_others() {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.doubt.enter(Some(at(1, 11)));
        let (mut election, _) = campaign(&mut cx, false);
        assert!(!wins_with(&mut cx, &mut election, 1, None));
        assert!(wins_with(&mut cx, &mut election, 2, None));
        assert!(!election.won_in_doubt());
    }

    #[test]
    fn a_relaxed_vote_in_doubt_waits_for_a_silent_voter() {
        let mut cx = context(Mode::Relaxed, 3);
        let (mut election, _) = campaign(&mut cx, false);
        assert!(!wins_with(&mut cx, &mut election, 1, Some(at(1, 5))));
        assert!(wins_with(&mut cx, &mut election, 2, Some(at(1, 5))));
        assert!(election.won_in_doubt());
    }

    /// This node and node 1 both stood in term 2, and node 2 won. When node 2 dies, the split vote
    /// is long over, and must not let this node campaign early.
    #[test]
    fn a_split_vote_is_forgotten_once_its_term_has_a_leader() {
        let mut cx = context(Mode::Strict, 3);
        let (mut election, _) = campaign(&mut cx, false);
        assert!(wins_with(&mut cx, &mut election, 1, None));
        election.handle_request(&mut cx, message_from(1, MessageType::MsgRequestVote, 2));
        assert!(election.is_best_of_split_vote(&cx));

        cx.raft.step(message_from(2, MessageType::MsgHeartbeat, 2));
        election.handle_leader_lost(&mut cx, &mut Rng::with_seed(1), String::new());
        assert!(!election.is_best_of_split_vote(&cx));
    }

    /// Voters that take long to save their votes seem stuck for a moment, at every campaign.
    #[test]
    fn a_longer_log_that_cannot_win_is_reported_although_the_voters_are_slow() {
        let (mut cx, mut rng) = (context(Mode::Strict, 5), Rng::with_seed(1));
        let mut election = Election::new(&mut rng);
        let mut is_patient_after = |ticks, is_log_stuck| {
            hear(&mut cx, 1, |status| status.last = at(1, 11));
            for node in 2..5 {
                hear(&mut cx, node, |it| {
                    it.is_log_stuck = is_log_stuck;
                    it.is_confirmed = false;
                });
            }
            (0..ticks).for_each(|_| election.tick(&mut cx, &mut rng));
            assert!(!awaited_logs(&cx, &[Voice::Unconfirmed; 5]).is_empty());
            election.why_outranked(&cx).is_none()
        };
        assert!(is_patient_after(OUTRANKED_TICKS_USUAL - 1, false));
        assert!(is_patient_after(ELECTION_TICKS, true));
        assert!(!is_patient_after(1, false));
    }

    #[test]
    fn a_node_that_starts_in_the_middle_of_an_election_lets_the_others_campaign_first() {
        let ticks = |term| {
            let mut cx = context(Mode::Strict, 3);
            cx.raft.become_follower(Term(term));
            campaign(&mut cx, false).1
        };
        assert_eq!(ticks(2), ticks(1) + EXTRA_DELAY_TICKS);
    }

    #[test]
    fn a_better_voter_delays_a_campaign_but_does_not_prevent_it() {
        let ticks = |defers| campaign(&mut context(Mode::Strict, 3), defers).1;
        assert_eq!(ticks(true), ticks(false) + EXTRA_DELAY_TICKS);
    }
}
