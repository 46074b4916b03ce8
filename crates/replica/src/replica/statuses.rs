//! Sends this node's status, and routes what the statuses of its peers show.

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use super::Replica;
use crate::cluster::{adoption, bootstrap};
use crate::node::context::{Context, Urgency};
use crate::protocol::message::Body;
use crate::protocol::status::{LeaderDirective, PeerStatus, Stamp};
use crate::safety::fork::{self};
use crate::safety::sole_voter;
use crate::safety::trail::{self, Comparison};
use crate::safety::{history_exchange, known_commit, rollback, supersession, trust};
use crate::saved::doubt::CatchUpTarget;
use crate::saved::hashes::Sample;
use crate::saved::lost_time::{Drift, Finding, Reading};
use crate::saved::meetings::Memory;
use crate::{Action, DiskId, Halt, InitRequest, Membership, Message, Name, Rejoin};

/// How long another member is given to make up for a meeting that the leader has forgotten.
const SECOND_WORD_TICKS: u64 = 3 * crate::ELECTION_TICKS;

impl Replica {
    pub(super) fn tick_status_exchange(&mut self) {
        self.exchange.expire(self.cx.now);
        self.rejoin_if_unseated();
        mutant!(InitUnasked => if !self.cx.has_cluster() {
            let request = InitRequest { token: crate::InitToken(self.rng.u32(1..)), unused_index: self.applied(), from_seed: false };
            let _ = self.try_init(request, Some(self.cx.now));
        });
        self.verify();
        // A sole voter gets no answers.
        rollback::note_if_witnessed(&mut self.cx);
        self.exchange.request_broadcast();
    }

    pub(super) fn broadcast_if_due(&mut self) {
        if adoption::may_send_status(&self.cx) && self.exchange.take_broadcast_request() {
            for name in self.addresses().keys() {
                self.send_status(name, None);
            }
        }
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
        if !adoption::may_send_status(&self.cx) {
            return self.exchange.request_broadcast();
        }
        let Self { cx, state, rollback, leadership, trail, .. } = self;
        let echo = cx.peers.stamp(to);
        let floor = echo.map_or(state.readable_floor(cx), |it| state.floor_for(cx, it.disk));
        let samples = fork::samples_for(cx, to, floor);
        let member = echo.and_then(|it| cx.membership().member(it.disk));
        let end = member.and_then(|it| Some((it.disk, cx.peers.latest(it)?.trail?.end)));
        let trail = Some(trail.news_for(cx, end.filter(|it| it.1 > Index(0)), floor.index));
        let status = PeerStatus {
            trail,
            stamp: Stamp { disk: cx.disk(), process: rollback.process(), tick: cx.now },
            echo,
            witnessed: echo.and_then(|echo| supersession::testimony_for(cx, echo)),
            known_starts: Some(supersession::known_starts(cx, echo.map(|it| it.disk))),
            met_at: echo.map_or(Index(0), |echo| cx.saved_meetings.with(echo.disk)),
            newest_version: cx.config.newest_version,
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
            health: self.fitness.health(cx, state.is_complete(cx)),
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

    pub(super) fn handle_status(&mut self, from: &Name, status: Box<PeerStatus>) {
        if self.cx.is_rejoining()
            || *from == self.cx.config.name
            || !self.exchange.admit(&mut self.cx, from, &status)
        {
            return;
        }
        let echo = status.echo.filter(|echo| echo.process == self.rollback.process());
        let sender = (status.stamp.disk, status.progress.opens);
        if self.distrusts_clock(sender, status.clock, echo.map(|_| status.echoed_clock)) {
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
        let has_listened = trust::has_listened(&self.cx);
        let known = supersession::counts_of(&self.cx, status.stamp.disk);
        if echoed.is_some() {
            self.cx.peers.note_shown_membership(from, status.membership.position);
        }
        // One witness is enough to stop a disk, since that loses nothing.
        if is_heard {
            self.rejoin_if_rolled_back(from, &status, echoed.is_some());
        }
        if is_member || (is_heard && self.outsiders.is_seconded(&self.cx, from, &status)) {
            self.resume_if_halt_was_mistaken(&status);
            if !self.cx.has_withdrawn() && !status.has_halted {
                self.learn_from_status(from, &status, echoed.is_some());
            }
            if let Some(echoed) = echoed {
                replies_at_once |= self.note_answer(from, echoed, status);
            }
        } else {
            if echoed.is_some()
                && sole_voter::is_exposed_by_outsider(
                    &self.cx,
                    &self.rollback,
                    (from, &status),
                    has_listened,
                )
            {
                let why = format!("this disk is an old copy: its cluster has gone on with {from}");
                self.rejoin(Rejoin::NewId, &why);
            } else if echoed.is_some() && self.is_vouched_for {
                sole_voter::overrule(&mut self.cx, &self.rollback, (from, &status));
            }
            self.exchange.handle_outsider(&mut self.cx, from, status, echoed);
        }
        let (own, theirs) = supersession::counts_of(&self.cx, sender.0);
        if own != known.0 {
            // No message of ours counts until this has arrived, so it goes ahead of them.
            self.exchange.request_broadcast();
            self.broadcast_if_due();
        } else if replies_at_once || theirs != known.1 {
            self.send_status(from, None);
        }
    }

    /// A disk that a witness exposes takes a new id. A node that has only lost time counts as rebooted.
    fn rejoin_if_rolled_back(&mut self, from: &Name, status: &PeerStatus, is_answer: bool) {
        let echoed = is_answer.then_some(status.echoed_clock);
        let lost_millis =
            self.compare_clocks((status.stamp.disk, status.progress.opens), status.clock, echoed);
        let testimony = (status.witnessed.into_iter())
            .chain(supersession::said_of_us(&self.cx, status))
            .find(|it| is_answer && self.rollback.is_old_copy(&self.cx, *it));
        if let Some(witnessed) = testimony {
            if lost_millis.is_some() || witnessed.process == self.rollback.process() {
                self.give_up_own_proposals();
            }
            let (starts, committed) = (&self.cx.identity.starts, self.cx.durable_commit());
            if rollback::has_committed_since(starts, committed, witnessed) {
                self.cx.note_other_history();
            }
            let why = format!("this disk is an old copy: {from} remembers it further along");
            self.rejoin(Rejoin::NewId, &why);
        } else if let Some(millis) = lost_millis {
            self.handle_lost_time(millis);
        }
    }

    pub(super) fn handle_lost_time(&mut self, millis: u64) {
        let why = format!(
            "this machine has lost {millis} ms against another member's clock, so it was suspended, \
             or restored from a snapshot"
        );
        self.count_as_rebooted(&why);
    }

    fn count_as_rebooted(&mut self, why: &str) {
        self.give_up_own_proposals();
        self.rejoin(Rejoin::Unconfirmed, why);
    }

    /// Whether a message must be ignored for what its clock shows.
    pub(super) fn distrusts_clock(
        &mut self,
        sender: (DiskId, u64),
        theirs: Reading,
        echoed: Option<u64>,
    ) -> bool {
        let cx = &mut self.cx;
        if cx.has_withdrawn() {
            return false;
        }
        if cx.identity.clocks.may_be_from_other_copy(sender, theirs, echoed, cx.clock) {
            return true;
        }
        let is_one_of_several_voters = cx.is_voter() && cx.membership().majority() > 1;
        if !is_one_of_several_voters || !cx.identity.doubt.is_confirmed() {
            return false;
        }
        let is_member = cx.membership().member(sender.0).is_some();
        let drift = match cx.identity.clocks.judge_drift(sender, theirs, cx.clock) {
            Drift::Harmless if is_member => {
                cx.identity.clocks.judge_late_member(sender.0, cx.clock)
            }
            drift => drift,
        };
        match drift {
            Drift::Harmless => return false,
            Drift::Suspect => {}
            Drift::Unexplained(millis) => self.handle_lost_time(millis),
            Drift::Unmeasured => self.count_as_rebooted(
                "a member has returned that was away when the operator vouched for this disk, and \
                 no other can show that this machine has not been restored since",
            ),
        }
        true
    }

    /// Returns how many milliseconds this machine has lost against a member's clock, if too many.
    pub(super) fn compare_clocks(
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
            Finding::WorthSaving => cx.request_save(Urgency::Lazy),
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

    /// What a superseded process has said so far completes no quorum from now on.
    ///
    /// The first C votes for A. B then tells A of a second C, and votes for A too.
    fn forget_replies(&mut self, disk: DiskId) {
        mutant!(KeepSupersededReplies => return);
        mutant!(IgnoreNewProcess => return);
        if let Some(leadership) = &mut self.leadership {
            leadership.read_index_mut().forget(disk);
            leadership.rewind(&mut self.cx, disk);
        }
        self.election.forget(disk);
        self.count.forget(disk);
        self.term_checks.forget(disk);
        if self.cx.raft.leader() == Some(disk) {
            self.cx.raft.forget_leader();
        }
    }

    /// Takes a status that echoes our tick `echoed`. Returns whether it is that process's first.
    fn note_answer(&mut self, from: &Name, echoed: u64, status: Box<PeerStatus>) -> bool {
        let init_request = status.init_request;
        if self.cx.membership().member(status.stamp.disk).is_some() {
            self.cx.peers.note_heard(status.stamp.disk, status.echoed_clock);
            if !self.cx.peers.has_echoed(from, echoed) {
                self.distance.note_echo(status.stamp.disk, self.cx.now.saturating_sub(echoed));
            }
        }
        let is_first = self.cx.peers.note_answer(from, echoed, status);
        // The member that passed the request on learns the outcome from our status.
        if let Some(request) = init_request.filter(|_| !self.cx.has_cluster()) {
            let _ = self.try_init(request, Some(echoed));
        }
        self.verify();
        rollback::note_if_witnessed(&mut self.cx);
        self.end_doubt_if_caught_up();
        self.give_up_unshared_proposals();
        is_first
    }

    pub(super) fn note_seed(&mut self, last: Position) {
        if self.cx.identity.seed_heard.replace(last) != Some(last) {
            self.cx.request_save(Urgency::Prompt);
        }
    }

    fn learn_from_status(&mut self, from: &Name, status: &PeerStatus, echoes_this_process: bool) {
        if !self.cx.has_cluster() {
            // An empty disk joins a cluster only on the word of a node that it has itself dialled.
            if echoes_this_process
                && may_join(&self.cx, &status.membership)
                && trust::may_admit_us(&self.cx, &self.addresses(), (from, status))
            {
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
        if self.cx.leader().is_none() && history_exchange::shows_other_history(&self.cx, status) {
            self.cx.note_other_history();
        }
        if let Some(echo) = status.echo.filter(|_| echoes_this_process)
            && !rollback::exposes(&self.cx, status)
        {
            self.cx.peers.forget_outlived_open(disk, status.progress.opens, echo.tick);
        }
        if !self.note_opens(disk, status.progress.opens) {
            return;
        }
        rollback::witness(&mut self.cx, status);
        if echoes_this_process {
            for outdated in supersession::take_answer(&mut self.cx, status) {
                self.forget_replies(outdated);
            }
        }
        if rollback::exposes(&self.cx, status) {
            if rollback::has_gone_on_since(&self.cx, status) {
                self.cx.note_other_history();
            }
            return;
        }
        if let Some(position) = fork::find_in(&mut self.cx, status) {
            return self.handle_fork(disk, position);
        }
        fork::note_meeting(&mut self.cx, status, echoes_this_process);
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
        if history_exchange::is_contradicted(&self.cx, directive, committed) {
            let how = format!(
                "it holds {committed} as committed, and the leader had another entry there"
            );
            return self.handle_contradiction(how);
        }
        let meetings = &self.cx.identity.meetings;
        let memory = meetings.judge(status.stamp.disk, status.progress, status.met_at);
        match directive.behind.and(Some(memory)) {
            None | Some(Memory::Kept) => self.forgotten_since = None,
            Some(Memory::Outdated) => return,
            Some(Memory::Lost(index)) if fork::is_meeting_seconded(&self.cx, status, index) => {}
            Some(Memory::Lost(index)) => {
                if self.cx.now
                    < *self.forgotten_since.get_or_insert(self.cx.now) + SECOND_WORD_TICKS
                {
                    return;
                }
                return self.handle_contradiction(format!(
                    "the leader has forgotten that it saw this node commit index {index}, and its log \
                     no longer reaches back there"
                ));
            }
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
        if let Some(floor) = directive.behind {
            match trail::compare(&mut self.cx, status, floor.index) {
                Comparison::Passed => {}
                Comparison::Pending => return,
                Comparison::Differs(index) => {
                    let how = format!(
                        "it holds entry {index} as committed, and the leader had another there"
                    );
                    return self.handle_contradiction(how);
                }
            }
            self.compared_with = Some((status.stamp.disk, self.term()));
        }
        self.target = Some(CatchUpTarget::new(self.term(), directive.target));
        if self.compared_with == Some((status.stamp.disk, self.term())) {
            history_exchange::learn_from_leader(&mut self.cx, directive);
            fork::samples_in(status).for_each(|it| self.handle_leaders_sample(it, directive));
        }
        self.end_doubt_if_caught_up();
        known_commit::forget(&mut self.cx);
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
        fork::keep_leaders(&mut self.cx, sample, directive);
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
