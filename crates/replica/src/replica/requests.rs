//! Takes the requests of clients and operators: proposals, reads, hand-overs, changes of members and `init`.

use bytes::Bytes;
use tidemark_kv::kind::Kind;
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use super::Replica;
use crate::agreement::replication::{self};
use crate::agreement::term_check::{Electorate, TermCheck, TermCheckStatus};
use crate::cluster::bootstrap::{self, InitError};
use crate::cluster::seats::ChangePlanner;
use crate::cluster::{adoption, promotion};
use crate::node::context::Context;
use crate::protocol::status::InitRequest;
use crate::safety::supersession;
use crate::saved::hashes::Sample;
use crate::{
    Change, ChangeError, CommitStatus, DiskId, Member, Membership, Name, ReadBounds, Round,
};

impl Replica {
    /// Whether this node leads, and has applied everything from before its term. Only then does
    /// its state, with what it has proposed since, show every write that can ever commit.
    pub fn may_evaluate(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.may_evaluate(&self.cx, &self.state))
    }

    /// Whether a proposal is welcome now.
    pub fn has_room(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| !it.is_backlogged(&self.cx))
            && self.may_propose()
            && !self.is_sitting_out()
            && self.fitness.log_room.is_open()
            && self.cx.membership().is_established()
    }

    /// Says that writes are queued. Call it at each tick while they are.
    pub fn note_queued_writes(&mut self) {
        self.fitness.log_room.note_wanted(0);
    }

    /// Whether this node leads, and its log may grow.
    ///
    /// It proposes nothing behind its own promotion of a third voter until that has committed. If a power cut
    /// left such an entry on the third alone, the other two would [wait](crate::safety::quorum::awaited_third).
    /// Nor does it behind its own removal, since it would then hear of no later commit.
    pub fn may_propose(&self) -> bool {
        let is_own_third =
            |next: &Membership| next.position.term == self.term() && next.voters().count() == 3;
        let is_own_removal =
            |next: &Membership| next.position.term == self.term() && !next.is_voter(self.cx.disk());
        self.is_leader()
            && !self.is_handing_over()
            && !self.cx.identity.pending.iter().any(is_own_removal)
            && !promotion::has_last_entry(&self.cx)
            && !self.cx.pending_joint().is_some_and(is_own_third)
    }

    /// The index that the next proposal will have.
    pub fn next_index(&self) -> Index {
        self.cx.raft.next_index()
    }

    /// The link that the next proposal will have. Effects that begin with it are not copied again.
    pub fn next_link(&self) -> Option<u64> {
        self.cx.raft.next_link()
    }

    /// Appends the effects of a write. This is only for a leader that [has room](Self::has_room).
    pub fn propose(&mut self, effects: Bytes) -> Position {
        let leadership = self.leadership.as_mut().expect("only a leader proposes");
        let effects = tidemark_kv::written_at(self.cx.membership().version, effects);
        self.fitness.log_room.charge(effects.len() as u64);
        leadership.propose(&mut self.cx, Kind::Effects, effects)
    }

    /// What became of the entry at `position`.
    ///
    /// A proposal that this node has [given up](Self::give_up_unshared_proposals) may have committed among the followers,
    /// and been shown to clients. If it counted as overwritten, its write would be done again.
    pub fn commit_status(&self, position: Position) -> CommitStatus {
        let status = self.cx.raft.commit_status(position);
        mutant!(RepeatGivenUpProposals => return status);
        let may_be_lost = status == CommitStatus::Overwritten && position.term <= self.gave_up_in;
        if may_be_lost { CommitStatus::Unknown } else { status }
    }

    /// Whether the change of membership at `position`, which is committed, outlasts this node.
    pub fn is_adopted_by_majority(&self, position: Position) -> bool {
        adoption::is_adopted_by_majority(&self.cx, position)
    }

    /// Says whether followers should count commits themselves while this node leads. Their clients then
    /// wait for one hop less, which costs messages. Either way is safe at any time.
    pub fn let_followers_count(&mut self, should_count: bool) {
        if std::mem::replace(&mut self.asks_for_shares, should_count) != should_count {
            self.exchange.request_broadcast();
        }
    }

    /// The round that a read must wait for. It must then see the commit index of that moment. `None`
    /// unless this node leads and has committed in its term.
    pub fn round_for_read(&mut self) -> Option<Round> {
        self.latest_commit()?;
        Some(self.leadership.as_mut()?.read_index_mut().request())
    }

    /// Like [`Self::round_for_read`], for a write that changed nothing. The round may wait for a commit.
    pub fn round_for_no_op(&mut self) -> Option<Round> {
        self.latest_commit()?;
        Some(self.leadership.as_mut()?.read_index_mut().request_with_next_commit())
    }

    /// What a follower's reads must see, once its [`TermCheck`] is confirmed.
    pub fn read_index_for(
        &mut self,
        follower: &Name,
        electorate: Electorate,
    ) -> Option<ReadBounds> {
        self.reconcile();
        let is_current =
            electorate.is_current(&self.cx) && supersession::knows_our_starts(&self.cx, follower);
        let position = self.latest_commit().filter(|_| is_current)?;
        self.leadership.as_mut()?.read_index_mut().hurry(&mut self.cx, follower);
        let committed = Sample { position, hash: self.hash_at(position.index) };
        Some(ReadBounds { committed, last: self.cx.last().index })
    }

    /// The commit index, if this node leads and has committed in its term. Until then it may not
    /// know of every commit.
    fn latest_commit(&self) -> Option<Position> {
        let committed = self.committed();
        let has_committed_in_term = committed.index >= self.leadership.as_ref()?.opening();
        let serves = self.cx.membership().is_established() && !promotion::has_last_entry(&self.cx);
        (has_committed_in_term && serves).then_some(committed)
    }

    /// On a follower, asks the voters whether the leader still leads. `None` if this node takes no
    /// part yet, or too few voters are in its reach.
    pub fn begin_term_check(&mut self) -> Option<TermCheck> {
        let is_follower = self.takes_part() && !self.is_leader();
        let shared = self.count.most_shared(&self.cx, self.term());
        is_follower.then(|| self.term_checks.begin(&mut self.cx, shared))?
    }

    /// What has become of a check.
    pub fn term_check_status(&self, check: TermCheck) -> TermCheckStatus {
        self.term_checks.status(&self.cx, check)
    }

    /// The last round confirmed in the current term.
    pub fn confirmed(&self) -> Round {
        self.leadership.as_ref().map(|it| it.read_index().confirmed()).unwrap_or_default()
    }

    /// Passes leadership to `successor`, or to the fittest voter. Returns whether there is one.
    pub fn hand_over(&mut self, successor: Option<DiskId>) -> bool {
        let is_chosen =
            |_: &Context, voter: &Member| successor.is_none_or(|id| id == voter.public_id());
        self.hand_over_if(is_chosen)
    }

    /// Passes leadership to the fittest of these disks, and returns whether any can take over.
    pub fn hand_over_to_any(&mut self, successors: &[DiskId]) -> bool {
        self.hand_over_if(|_, voter| successors.contains(&voter.disk))
    }

    /// Asks whichever of these disks has the longest log to campaign at once, without catching up.
    /// This is as safe as any election, but the entries that have not committed may be overwritten.
    pub fn abdicate(&mut self, successors: &[DiskId]) {
        if self.is_leader() {
            self.election.note_abdication();
            replication::abdicate(&mut self.cx, &self.fitness, successors);
        }
        self.reconcile();
    }

    fn hand_over_if(&mut self, is_chosen: impl Fn(&Context, &Member) -> bool) -> bool {
        let has_successor = (self.leadership.as_mut())
            .is_some_and(|it| it.hand_over(&mut self.cx, &self.fitness, is_chosen));
        self.reconcile();
        has_successor
    }

    /// Proposes a change, and returns the membership that it makes, with its position in the log.
    pub fn change_membership(&mut self, change: Change) -> Result<Membership, ChangeError> {
        let planner = (self.leadership.as_ref())
            .and_then(|leadership| ChangePlanner::new(&self.cx, leadership.opening()))
            .ok_or(ChangeError::Busy)?;
        let next = planner.apply(change, &self.state, &mut self.rng)?;
        if self.fitness.would_lose_room(&self.cx, &next) {
            return Err(ChangeError::WouldLoseRoom);
        }
        Ok(self.propose_membership(next))
    }

    pub(super) fn propose_membership(&mut self, mut next: Membership) -> Membership {
        let current = self.cx.membership();
        let changed_voters = next.voters().filter(|it| !current.is_voter(it.disk)).count()
            + current.voters().filter(|it| !next.is_voter(it.disk)).count();
        assert!(changed_voters <= 1, "the majorities of successive memberships must overlap");
        let names = current.members.iter().map(|it| &it.name).chain(&current.former_names);
        next.note_former_names(names.chain(&self.cx.identity.known_names).cloned());
        next.note_former_seats(current);
        next.losses.merge(&self.cx.identity.losses);
        crate::safety::fence::give_secret(&self.cx, &mut next);
        next.position = Position { term: self.term(), index: self.next_index() };
        let leadership = self.leadership.as_mut().expect("only a leader proposes");
        leadership.propose(&mut self.cx, Kind::Membership, next.encode());
        self.reconcile();
        next
    }

    /// Takes one repetition of the operator's request to create a cluster. Succeeds once this node
    /// durably belongs to that cluster.
    pub fn request_init(&mut self, request: InitRequest) -> Result<(), InitError> {
        if !self.cx.has_cluster() {
            self.try_init(request, None)?;
            self.reconcile();
        }
        bootstrap::outcome(&self.cx, request.token)
    }

    /// Creates the cluster, or passes the request on to its creator. A request that has been passed
    /// on to this node comes with the tick of ours that its status echoed.
    pub(super) fn try_init(
        &mut self,
        request: InitRequest,
        echoed: Option<u64>,
    ) -> Result<(), InitError> {
        let Self { cx, exchange, state, .. } = self;
        let creator = bootstrap::check_all_ready(cx, exchange, state, request)?;
        if creator != cx.config.name {
            if echoed.is_none() {
                self.send_status(&creator, Some(request));
            }
            return Err(InitError::RollCall(creator));
        }
        self.roll_call.check(cx, echoed)?;
        let first = bootstrap::first_membership(&self.cx, request);
        tracing::info!("creating cluster {:x}", first.cluster_id().unwrap_or_default());
        self.join(first);
        Ok(())
    }
}
