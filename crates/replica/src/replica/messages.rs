//! Routes what arrives from peers: Raft messages, statuses, and the memberships in them.

use std::collections::BTreeMap;

use std::cmp::Ordering;

use raft::eraftpb::MessageType;
use tidemark_log::{Index, Mode, Position, Term};
use tidemark_mutant::mutant;

use super::Replica;
use crate::agreement::election;
use crate::agreement::term_check::{Answer, Round, may_confirm};
use crate::cluster::status_exchange::RefusedCaller;
use crate::cluster::{adoption, bootstrap};
use crate::node::consensus::RaftRole;
use crate::node::context::{Context, Urgency};
use crate::protocol::message::{Body, Content, RaftMessage, position};
use crate::protocol::status::{LeaderDirective, PeerStatus, Stamp};
use crate::safety::fork::{self, Verdict};
use crate::safety::{fence, history_exchange, rollback, trust};
use crate::saved::doubt::{CatchUpTarget, Doubt};
use crate::saved::hashes::Sample;
use crate::saved::lost_time::{Finding, Reading};
use crate::{Action, DiskId, Halt, InitRequest, Membership, Message, Name, Rejoin, SeededNode};

/// Connections and Raft messages.
impl Replica {
    /// Takes a message from the node that calls itself `from`.
    pub fn handle_message(&mut self, from: &Name, message: Message) {
        if trust::is_impersonation(&self.cx, from, message.claimed_disk()) {
            return;
        }
        self.links.note_heard(from);
        match message.into_body() {
            Body::Status(status) => self.handle_status(from, status),
            Body::Addressed { cluster_id, from, opens, to, content, clock, sample } => {
                let is_for_us = (Some(cluster_id), to)
                    == (self.cx.membership().cluster_id(), self.cx.disk())
                    && !self.may_be_from_other_copy((from, opens), clock, None);
                if is_for_us && let Some(millis) = self.compare_clocks((from, opens), clock, None) {
                    self.handle_lost_time(millis);
                }
                if is_for_us
                    && self.takes_part()
                    && self.note_opens(from, opens)
                    && self.cx.is_in_touch_with(from)
                {
                    self.cx.peers.note_heard(from, self.cx.clock);
                    self.handle_addressed(from, content, sample);
                }
            }
        }
        self.reconcile();
    }

    /// Tells the replica that an attempt to connect to this name, at that address, has ended. If a node
    /// of a cluster that was made from a seed answered, it is `found`, whether or not it let us in.
    pub fn handle_dialled(&mut self, name: &Name, address: &str, found: Option<SeededNode>) {
        self.fence.note_dialled(name, address, found);
        self.halt_if_replaced();
        self.verify();
        self.reconcile();
    }

    /// Tells the replica that the host has refused a caller that may belong to a live cluster, or was refused.
    pub fn handle_refused(&mut self, caller: &Name, refused: RefusedCaller) {
        self.exchange.note_refused(&self.cx, caller, refused);
    }

    fn halt_if_replaced(&mut self) {
        if let Some((halt, successor)) = self.fence.successor(&self.cx) {
            self.note_seed(successor.seed_last);
            if matches!(halt, Halt::Replaced(_)) && !self.cx.is_rejoining() {
                self.cx.identity.halt.take_if(|it| matches!(it, Halt::MaybeReplaced(_)));
            }
            self.halt(halt);
        }
    }

    fn resume_if_halt_was_mistaken(&mut self, status: &PeerStatus) {
        let is_members_word = self.cx.membership().member(status.stamp.disk).is_some();
        if is_members_word && fence::is_lifted_by(&self.cx, &status.membership) {
            self.cx.identity.halt = None;
            self.cx.identity.seed_heard = None;
            self.adopt(status.membership.clone());
            let why =
                "the recovered cluster that this node found is at no member's address any more";
            self.rejoin(Rejoin::WithState, why);
        }
    }

    /// Tells the replica that a connection to this name is up, so that it need not wait a tick.
    pub fn handle_link_up(&mut self, name: &Name) {
        self.links.note_connected(name);
        self.send_status(name, None);
    }

    /// Tells the replica that a connection to this name has ended, so that messages may have been lost.
    pub fn handle_link_lost(&mut self, name: &Name) {
        if self.is_leader() {
            let raft = &mut self.cx.raft;
            for member in self.cx.identity.membership.members.iter().filter(|it| it.name == *name) {
                if raft.progress(member.disk).is_some_and(|progress| !progress.is_probing) {
                    raft.probe(member.disk);
                }
            }
        }
    }

    /// Tells the replica that a connection from this name has ended, so that messages may have been lost.
    pub fn handle_hung_up(&mut self, name: &Name) {
        self.handle_link_lost(name);
        if self.leader().is_some_and(|leader| leader.name == *name) {
            self.links.note_hung_up(name);
            self.campaign_if_leader_is_dead();
        }
    }

    /// Tells the replica that this name could not be dialled, and why.
    pub fn handle_unreachable(&mut self, name: &Name, cause: &str) {
        let dialled = self.addresses();
        self.links.note_unreachable(name, cause);
        self.links.retain(|name| dialled.contains_key(name));
        self.campaign_if_leader_is_dead();
    }

    /// Why each of the names that the host dials could not be reached at the last attempt.
    pub fn unreachable(&self) -> BTreeMap<Name, String> {
        let mut failures = self.links.failures().clone();
        failures.retain(|name, _| self.addresses().contains_key(name));
        failures
    }

    fn campaign_if_leader_is_dead(&mut self) {
        if let Some(name) = self.leader().map(|it| &it.name).filter(|it| self.links.is_dead(it)) {
            let failure = &self.links.failures()[name];
            let cause = format!("the leader {name} has hung up, and cannot be dialled: {failure}");
            self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
            if self.takes_part() {
                self.campaign_if_due();
                self.reconcile();
            }
        }
    }

    /// Returns whether a message is from another member, and from the latest open of its disk. What
    /// an earlier process acknowledged may have been lost since.
    fn note_opens(&mut self, disk: DiskId, opens: u64) -> bool {
        if disk == self.cx.disk() || self.cx.membership().member(disk).is_none() {
            return false;
        }
        let ordering = self.cx.peers.note_opens(disk, opens, self.cx.now);
        if ordering == Ordering::Greater
            && let Some(leadership) = &mut self.leadership
        {
            leadership.rewind(&mut self.cx, disk);
        }
        ordering != Ordering::Less
    }

    fn handle_addressed(&mut self, from: DiskId, content: Content, sample: Sample) {
        match fork::judge_message(&mut self.cx, &content, sample) {
            Verdict::Passed => {}
            Verdict::Pending => return,
            Verdict::Forked(position) => return self.handle_fork(from, position),
        }
        match content {
            Content::Raft(message, doubt) => self.handle_raft(message, doubt, sample),
            Content::Confirm { term, round } if may_confirm(&self.cx, term) => {
                let (doubt, shared) =
                    (self.cx.identity.doubt, self.count.most_shared(&self.cx, term));
                self.cx.send(from, Content::Confirmed { term, round, doubt, shared });
            }
            Content::Confirmed { term, round, doubt, shared } if term == self.term() => {
                let answer =
                    Answer { round: Round(round), is_confirmed: doubt.is_confirmed(), shared };
                if let Some(leadership) = &mut self.leadership {
                    leadership.read_index_mut().handle_answer(from, answer);
                } else {
                    self.term_checks.handle_answer(from, term, answer);
                }
            }
            Content::Recount { term, round } => {
                election::answer_recount(&mut self.cx, from, term, round);
            }
            Content::Recounted { term, round } => {
                self.election.handle_recounted(&mut self.cx, from, term, round);
            }
            Content::Shared { doubt, .. } => {
                self.count.handle_shared(&self.cx, from, sample, doubt);
            }
            Content::Confirm { .. } | Content::Confirmed { .. } => {}
        }
    }

    fn handle_raft(&mut self, message: RaftMessage, doubt: Doubt, sample: Sample) {
        if let Some(leadership) = self.leadership.as_mut().filter(|it| it.term().0 == message.term)
        {
            leadership.note_confirmed(DiskId(message.from), doubt.is_confirmed());
        }
        match message.msg_type {
            MessageType::MsgAppend if !self.has_answered(DiskId(message.from)) => {}
            MessageType::MsgAppend => self.handle_append(message, sample),
            MessageType::MsgAppendResponse => self.handle_append_response(message),
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.election.handle_request(&mut self.cx, message);
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                self.election.handle_response(&mut self.cx, message, doubt);
            }
            MessageType::MsgTimeoutNow => self.election.handle_transfer(&mut self.cx, message),
            _ => self.cx.raft.step(message),
        }
        self.commit_as_leader();
    }

    /// A process takes no entries from a leader that has yet to see its clock.
    ///
    /// A is restored, and gives index 10 to a second write. D has only just started, so it has not
    /// noticed A's silence, and would store that entry.
    fn has_answered(&self, leader: DiskId) -> bool {
        mutant!(AppendBeforeAnswer => return true);
        self.cx.membership().member(leader).is_some_and(|it| self.cx.peers.latest(it).is_some())
    }

    fn takes_entries(&self) -> bool {
        self.cx.durability.unwritten_bytes() <= self.cx.config.backlog_bytes_max
            && !self.is_sitting_out()
    }

    fn handle_append(&mut self, append: RaftMessage, previous: Sample) {
        // The comparison counts on a full disk too, which may need a checkpoint before it can make room.
        if self.may_step(&append, previous) && (append.entries.is_empty() || self.takes_entries()) {
            self.cx.raft.step(append);
        }
    }

    /// An append that continues the committed entries compares them with the leader's, by a hash that covers
    /// them all. If either side lacks that hash, it must wait until the leader's directive has passed.
    ///
    /// E has taken a checkpoint with the only copies of some sales, so its log is empty. A majority that was
    /// rolled back leads that term again. If E stored their next entries, it would overwrite those sales.
    fn may_step(&mut self, append: &RaftMessage, previous: Sample) -> bool {
        let (leader, term) = (DiskId(append.from), Term(append.term));
        if self.compared_with == Some((leader, term)) || term < self.term() {
            return true;
        }
        let shared = fork::last_shared(&self.cx, append, previous);
        if !self.cx.log().holds(shared.position) || shared.position.index < self.committed().index {
            // raft-rs will only tell the leader where to go on.
            return true;
        }
        let is_compared = fork::is_same(&self.cx, shared) || self.has_directive_in(term);
        if is_compared {
            self.compared_with = Some((leader, term));
        }
        mutant!(AppendWithoutComparing => return true);
        is_compared || !self.is_witness()
    }

    /// Whether this node may have the only copies of committed entries, and must not give them up.
    pub(super) fn is_witness(&self) -> bool {
        self.cx.mode() == Mode::Strict && self.committed().index > Index(0)
    }

    /// Whether a directive of that term's leader has contradicted nothing here.
    pub(super) fn has_directive_in(&self, term: Term) -> bool {
        self.target.is_some_and(|it| it.position_in(term).is_some())
    }

    fn handle_append_response(&mut self, response: RaftMessage) {
        if self.contradicts_log(&response) {
            if let Some(leadership) = &mut self.leadership {
                let entry = position(response.log_term, response.index);
                leadership.note_foreign_entry(DiskId(response.from), entry, self.cx.now);
            }
            return;
        }
        self.cx.raft.step(response);
    }

    /// A follower acknowledges what it holds as committed without comparing terms, so we compare.
    ///
    /// A relaxed cluster has lost entry 10 and voided its index, but C still holds the old entry as
    /// committed. If its acknowledgement counted, it would stand for an entry that C does not have.
    fn contradicts_log(&self, response: &RaftMessage) -> bool {
        let claimed = position(response.log_term, response.index);
        !response.reject
            && Term(response.term) == self.term()
            && claimed.index >= self.cx.log().base().index
            && !self.cx.log().holds(claimed)
    }
}

/// Statuses.
impl Replica {
    pub(super) fn tick_status_exchange(&mut self) {
        self.exchange.expire(self.cx.now);
        self.rejoin_if_unseated();
        mutant!(InitUnasked => if !self.cx.has_cluster() {
            let request = InitRequest { token: crate::InitToken(self.rng.u32(1..)), unused_index: self.applied(), from_seed: false };
            let _ = self.try_init(request, Some(self.cx.now));
        });
        self.verify();
        self.exchange.request_broadcast();
    }

    /// Lets a starting node take part, once it has read its last entry, listened, dialled every member
    /// and heard a majority.
    pub(super) fn verify(&mut self) {
        if self.cx.sample(self.cx.last()).is_some()
            && trust::has_listened(&self.cx)
            && self.fence.has_dialled_all(&self.cx)
            && self.rollback.verify(&self.cx)
        {
            self.exchange.request_broadcast();
        }
    }

    pub(super) fn send_status(&mut self, to: &Name, init_request: Option<InitRequest>) {
        if self.cx.is_rejoining() {
            return;
        }
        // A catch-up target must lie past everything that has been proposed so far.
        self.reconcile();
        let Self { cx, state, rollback, leadership, .. } = self;
        let echo = cx.peers.stamp(to);
        let floor = echo.map_or(state.readable_floor(cx), |it| state.floor_for(cx, it.disk));
        let samples = fork::samples_for(cx, to, floor);
        let status = PeerStatus {
            stamp: Stamp { disk: cx.disk(), process: rollback.process(), tick: cx.now },
            echo,
            witnessed: echo.and_then(|echo| rollback::testimony(cx, echo.disk)),
            newest_version: crate::ClusterVersion::NEWEST,
            mode: cx.mode(),
            peer_address: cx.peer_address().to_owned(),
            client_address: cx.config.client_address.clone(),
            bootstrap: bootstrap::offer(cx, &self.exchange, state),
            init_request,
            has_joined: cx.identity.has_joined,
            wants_to_join: !cx.identity.has_joined
                && cx.identity.seed.is_none()
                && cx.identity.halt.is_none(),
            membership: if bootstrap::is_saving_new_cluster(cx) {
                Membership::default()
            } else {
                cx.membership().clone()
            },
            progress: rollback.progress(cx),
            starts: cx.identity.starts.clone(),
            is_verified: rollback.is_verified(),
            has_halted: cx.identity.halt.is_some(),
            has_leader: cx.me().is_some() && cx.leader().is_some(),
            term: cx.raft.term(),
            base: cx.log().base(),
            last: cx.last(),
            ack_mark: cx.identity.doubt.ack_mark(),
            is_confirmed: cx.identity.doubt.is_confirmed(),
            is_log_stuck: cx.durability.is_stuck(),
            adoptable_as: cx.identity.adoptable_as(),
            has_saved_start: echo.is_some_and(|echo| cx.saved_starts.has(echo)),
            has_data_set_aside: cx.config.has_data_set_aside,
            time_of_day: cx.time_of_day,
            applied: state.offered(),
            has_complete_state: state.is_complete(cx),
            health: self.fitness.health(cx.now),
            hashes: self.audit.recent_hashes(),
            losses: cx.identity.losses.clone(),
            directive: echo
                .and_then(|echo| leadership.as_mut()?.directive_for(cx, state, echo.disk)),
            clock: cx.reading(),
            echoed_clock: cx.peers.clock(to),
            record: history_exchange::news_for(cx, to),
            samples,
            term_ends: fork::term_ends(cx),
            asks_for_shares: self.asks_for_shares,
        };
        cx.actions.push(Action::Send(to.clone(), Message::new(Body::Status(status.into()))));
    }

    fn handle_status(&mut self, from: &Name, status: Box<PeerStatus>) {
        if self.cx.is_rejoining()
            || *from == self.cx.config.name
            || !self.exchange.admit(&mut self.cx, from, &status)
        {
            return;
        }
        let echo = status.echo.filter(|echo| echo.process == self.rollback.process());
        let sender = (status.stamp.disk, status.progress.opens);
        if self.may_be_from_other_copy(sender, status.clock, echo.map(|_| status.echoed_clock)) {
            return;
        }
        self.reconcile();
        let mut replies_at_once = self.cx.peers.note_stamp(from, status.stamp, status.clock.millis);
        if replies_at_once {
            self.forget_earlier_process(status.stamp.disk);
        }
        let echoed = echo.map(|echo| echo.tick);
        if let Some(seed) = status.bootstrap.as_ref().and_then(|offer| offer.seed.as_ref())
            && Some(seed.cluster_id) == self.cx.membership().cluster_id()
            && trust::believes(&self.cx, from)
        {
            self.note_seed(seed.last);
        }
        let is_member = trust::believes(&self.cx, from);
        let is_heard =
            is_member || (echoed.is_some() && trust::may_be_claimed_by(&self.cx, from, &status));
        // One witness is enough to stop a disk, since that loses nothing.
        if is_heard {
            self.rejoin_if_rolled_back(from, &status, echoed.is_some());
        }
        if is_member || (is_heard && self.outsiders.is_seconded(&self.cx, from, &status)) {
            self.resume_if_halt_was_mistaken(&status);
            if !self.cx.has_withdrawn() && !status.has_halted {
                self.learn_from_status(&status, echoed.is_some());
            }
            if let Some(echoed) = echoed {
                replies_at_once |= self.note_answer(from, echoed, status);
            }
        } else {
            if echoed.is_some() && trust::is_exposed_by_outsider(&self.cx, &self.rollback, &status)
            {
                let why = format!("this disk is an old copy: its cluster has gone on with {from}");
                self.rejoin(Rejoin::NewId, &why);
            }
            self.exchange.handle_outsider(&mut self.cx, from, status, echoed);
        }
        if replies_at_once {
            self.send_status(from, None);
        }
    }

    /// A disk that a witness exposes takes a new id. A node that has only lost time counts as rebooted.
    fn rejoin_if_rolled_back(&mut self, from: &Name, status: &PeerStatus, is_answer: bool) {
        let echoed = is_answer.then_some(status.echoed_clock);
        let lost_millis =
            self.compare_clocks((status.stamp.disk, status.progress.opens), status.clock, echoed);
        let testimony = status.witnessed.filter(|_| is_answer);
        if let Some(witnessed) = testimony.filter(|it| self.rollback.is_old_copy(&self.cx, *it)) {
            if lost_millis.is_some() || witnessed.process == self.rollback.process() {
                self.give_up_own_proposals();
            }
            let why = format!("this disk is an old copy: {from} remembers it further along");
            self.rejoin(Rejoin::NewId, &why);
        } else if let Some(millis) = lost_millis {
            self.handle_lost_time(millis);
        }
    }

    fn handle_lost_time(&mut self, millis: u64) {
        self.give_up_own_proposals();
        let why = format!(
            "this machine has lost {millis} ms against another member's clock, so it was suspended, \
             or restored from a snapshot"
        );
        self.rejoin(Rejoin::Unconfirmed, &why);
    }

    fn may_be_from_other_copy(
        &self,
        sender: (DiskId, u64),
        theirs: Reading,
        echoed: Option<u64>,
    ) -> bool {
        let cx = &self.cx;
        !cx.has_withdrawn()
            && cx.identity.clocks.may_be_from_other_copy(sender, theirs, echoed, cx.clock)
    }

    /// Returns how many milliseconds this machine has lost against a member's clock, if too many.
    fn compare_clocks(
        &mut self,
        sender @ (member, _): (DiskId, u64),
        theirs: Reading,
        echoed: Option<u64>,
    ) -> Option<u64> {
        let cx = &mut self.cx;
        if cx.has_withdrawn() || cx.membership().member(member).is_none() {
            return None;
        }
        match cx.identity.clocks.compare(sender, theirs, echoed, cx.clock) {
            Finding::InStep => {}
            Finding::FirstComparison => cx.request_save(Urgency::Lazy),
            Finding::LostTime(millis) => return Some(millis),
        }
        None
    }

    /// A disk that is rolled back repeats its count of opens, so only its stamp shows the restart.
    ///
    /// C acknowledges entry 10, and boots on a snapshot from just before that start. If the leader kept
    /// C's old target, it would confirm C without entry 10, and never send that entry again.
    fn forget_earlier_process(&mut self, disk: DiskId) {
        mutant!(IgnoreNewProcess => return);
        let is_follower = disk != self.cx.disk() && self.cx.membership().member(disk).is_some();
        if let Some(leadership) = self.leadership.as_mut().filter(|_| is_follower) {
            leadership.rewind(&mut self.cx, disk);
        }
    }

    /// Takes a status that echoes our tick `echoed`. Returns whether it is that process's first.
    fn note_answer(&mut self, from: &Name, echoed: u64, status: Box<PeerStatus>) -> bool {
        let init_request = status.init_request;
        if self.cx.membership().member(status.stamp.disk).is_some() {
            self.cx.peers.note_heard(status.stamp.disk, status.echoed_clock);
        }
        let is_first = self.cx.peers.note_answer(from, echoed, status);
        // The member that passed the request on learns the outcome from our status.
        if let Some(request) = init_request.filter(|_| !self.cx.has_cluster()) {
            let _ = self.try_init(request, Some(echoed));
        }
        self.verify();
        self.end_doubt_if_caught_up();
        is_first
    }

    fn note_seed(&mut self, last: Position) {
        if self.cx.identity.seed_heard.replace(last) != Some(last) {
            self.cx.request_save(Urgency::Prompt);
        }
    }

    fn learn_from_status(&mut self, status: &PeerStatus, echoes_this_process: bool) {
        if !self.cx.has_cluster() {
            // An empty disk joins a cluster only on the word of a node that it has itself dialled.
            if echoes_this_process && may_join(&self.cx, &status.membership) {
                self.join(status.membership.clone());
            }
        } else if !trust::is_hearsay(&self.cx, status) {
            self.learn_membership(&status.membership);
        }
        if self.cx.membership().shares_history_with(&status.membership) {
            self.learn_from_member(status, echoes_this_process);
        }
    }

    fn learn_from_member(&mut self, status: &PeerStatus, echoes_this_process: bool) {
        let disk = status.stamp.disk;
        if let Some(echo) = status.echo.filter(|_| echoes_this_process)
            && !rollback::exposes(&self.cx, status)
        {
            self.cx.peers.forget_outlived_open(disk, status.progress.opens, echo.tick);
        }
        if !self.note_opens(disk, status.progress.opens) {
            return;
        }
        rollback::witness(&mut self.cx, status);
        if rollback::exposes(&self.cx, status) {
            return;
        }
        if let Some(position) = fork::find_in(&mut self.cx, status) {
            return self.handle_fork(disk, position);
        }
        let previous = self.cx.membership().member(disk).and_then(|it| self.cx.peers.latest(it));
        let was_verified =
            previous.is_some_and(|it| it.is_verified && it.stamp.process == status.stamp.process);
        if status.is_verified && !was_verified && self.is_leader() {
            // It has ignored us until now, and its clients wait for it to learn who leads.
            self.cx.raft.send_heartbeats();
        }
        // That voter may need our state as of the start of its log, and no leader may know any more
        // that our log agrees so far.
        if self.takes_part()
            && self.cx.membership().is_voter(disk)
            && let Some(base) = status.sample_at(status.base)
        {
            self.handle_commit(base);
        }
        self.cx.note_losses(&status.losses);
        history_exchange::learn_from(&mut self.cx, status);
        self.audit.note_claims(disk, status.term, &status.hashes);
        if let Some(directive) = &status.directive
            && echoes_this_process
            && self.takes_part()
            && (status.term, Some(disk)) == (self.term(), self.cx.raft.leader())
            && directive.opens == self.cx.identity.opens
        {
            self.follow_directive(directive, status);
        }
    }

    fn follow_directive(&mut self, directive: &LeaderDirective, status: &PeerStatus) {
        // A checkpoint may have replaced that entry since the leader heard of it.
        if let Some(entry) = directive.contradicted.filter(|entry| self.cx.log().holds(*entry)) {
            let how = format!("it holds {entry} as committed, and the leader lacks that entry");
            // Even a relaxed node keeps its data until the cluster has gone on without it.
            if entry.index > directive.committed {
                return self.halt(Halt::Contradicted(how));
            }
            return self.handle_contradiction(how);
        }
        let committed = self.committed();
        if directive.history.contradicts(committed)
            || directive.openings.differ_in(&self.cx.identity.openings, committed.term)
        {
            let how = format!(
                "it holds {committed} as committed, and the leader had another entry there"
            );
            return self.handle_contradiction(how);
        }
        // An append compares any other follower, however little the record remembers.
        self.awaits_record =
            directive.behind.is_some() && directive.history.has_forgotten(committed);
        if self.awaits_record {
            if history_exchange::may_be_completed(&self.cx, &directive.history, committed) {
                return;
            }
            let how = format!(
                "it holds {committed} as committed, and the leader's record of terms does not \
                 reach back far enough to tell whether it had that entry too"
            );
            return self.handle_contradiction(how);
        }
        if directive.behind.is_some() {
            self.compared_with = Some((status.stamp.disk, self.term()));
        }
        self.target = Some(CatchUpTarget::new(self.term(), directive.target));
        if self.compared_with == Some((status.stamp.disk, self.term())) {
            history_exchange::learn_from_leader(&mut self.cx, directive);
            fork::samples_in(status).for_each(|it| self.handle_leaders_sample(it, directive));
        }
        self.end_doubt_if_caught_up();
        match directive.behind.map(|floor| status.sample_at(floor)) {
            Some(Some(floor)) => self.handle_behind(floor, directive.skip_to),
            Some(None) => {}
            None => self.state.set_behind(&self.cx, None),
        }
    }

    /// Whatever the leader holds before its floor is committed.
    ///
    /// C has the only good copy of entry 60, and has forgotten its commit index. A cannot read C's next entry,
    /// so it sends no append. If C learned of no commit from the directive, nobody would apply entry 60.
    fn handle_leaders_sample(&mut self, sample: Sample, directive: &LeaderDirective) {
        fork::keep_base(&mut self.cx, sample);
        mutant!(CommitAnySample => { self.handle_commit(sample); });
        if directive.behind.is_some_and(|floor| sample.position.index <= floor.index) {
            self.handle_commit(sample);
        }
    }
}

/// A disk belongs to no cluster until a committed membership names it. A seed joins none but the one
/// that it creates.
///
/// Four disks are lost, and the operator restores a backup on one of their replacements. If the other
/// three took up the membership of the one old node that is left, `init` could not use them.
fn may_join(cx: &Context, membership: &Membership) -> bool {
    mutant!(JoinUnadmitted => return membership.cluster.is_some() && cx.identity.seed.is_none());
    membership.member(cx.disk()).is_some() && cx.identity.seed.is_none()
}

/// Memberships.
impl Replica {
    /// Takes a committed membership from a peer or from the state. That commits nothing in the log,
    /// which may hold another entry at its position.
    pub(super) fn learn_membership(&mut self, membership: &Membership) {
        if membership.supersedes(self.cx.membership()) && !self.cx.has_withdrawn() {
            if !self.cx.log().holds(membership.position) && self.is_leader() {
                self.step_down();
            }
            self.adopt(membership.clone());
        }
    }

    /// Joins a cluster, as a disk that belongs to none. It may have a state all the same: it is a
    /// seed, or it lost its log before it had applied any membership.
    pub(super) fn join(&mut self, membership: Membership) {
        self.adopt(membership);
        if self.applied().0 > 0 || self.cx.identity.seed.is_some() {
            self.rejoin(Rejoin::WithState, "this disk has joined a cluster with its state");
        }
    }

    /// An id joins only once, so a former member needs a new one to take a seat again. That can come
    /// about without any change of membership, by a start at another address or under an adopted id.
    fn rejoin_if_unseated(&mut self) {
        let cx = &self.cx;
        if cx.me().is_none() && cx.identity.has_joined && cx.has_seat_in(cx.membership()) {
            self.rejoin(Rejoin::NewId, "this disk's seat has been given to another");
        }
    }

    pub(super) fn adopt(&mut self, membership: Membership) {
        let goes_on_leading = self.is_leader() && membership.is_voter(self.cx.disk());
        if self.cx.raft.role() != RaftRole::Follower && !goes_on_leading {
            self.step_down();
        }
        let had_leader = self.leader().is_some();
        adoption::adopt(&mut self.cx, membership);
        self.commit_as_leader();
        if had_leader && self.leader().is_none() {
            let cause = "the leader has been removed".to_owned();
            self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
        }
        self.rejoin_if_unseated();
        self.halt_if_replaced();
        self.exchange.request_broadcast();
    }
}
