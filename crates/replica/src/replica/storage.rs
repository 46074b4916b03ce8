//! Routes what arrives from this node's own disk: the log's notices, the state's progress, damage
//! to either, and checkpoints.

use tidemark_kv::fork::Evidence;
use tidemark_log::{Entry, Index, Mode, Notice, Position};
use tidemark_mutant::mutant;

use super::Replica;
use crate::agreement::election::Forecast;
use crate::config::ELECTION_TICKS;
use crate::node::consensus::RaftRole;
use crate::node::context::Urgency;
use crate::safety::fork;
use crate::safety::{quorum, rollback};
use crate::saved::doubt;
use crate::saved::hashes::Sample;
use crate::{Action, DiskId, Loss, Membership, Space, Stall};

/// How long a leader waits before it gives way a second time for the same entry: 30 s by default.
const GIVE_WAY_AGAIN_TICKS: u64 = 100 * ELECTION_TICKS;

/// The log.
impl Replica {
    /// Takes a notice from the log. A failure is the host's to deal with: the node must stop.
    pub fn handle_notice(&mut self, notice: &Notice) {
        self.reconcile();
        let cx = &mut self.cx;
        if !self.log_writer.handle_notice(cx, notice) {
            return;
        }
        cx.raft.acknowledge_own_log(cx.durability.acknowledgeable());
        self.evict_written();
        self.commit_as_leader();
        self.end_doubt_if_caught_up();
        self.reconcile();
    }

    /// An entry stays in memory until the host has been given it as committed, within a bound.
    ///
    /// The host searches those entries for its forwarded writes. If it missed one, and the leader was then lost, it
    /// could not tell what had become of any of them.
    fn evict_written(&mut self) {
        let cx = &mut self.cx;
        let (written, bytes_max) = (cx.durability.written(), cx.config.recent_bytes_max);
        cx.raft.evict(written.min(self.state.requested()), bytes_max);
        cx.raft.evict(written, bytes_max + cx.config.uncommitted_extra_bytes);
    }

    /// What the host gives to [`set_commit`](tidemark_log::Handle::set_commit) after each poll.
    pub fn commit_for_log(&self) -> Position {
        self.cx.log().position(self.cx.durable_commit()).unwrap_or_default()
    }

    /// Whether no quorum rests on this disk alone after a reboot, even once the next change of members is made.
    pub fn has_voters_to_ask(&self) -> bool {
        self.cx.membership().voters().count() > 2
    }

    /// Whether the host's log must hold its lease now. A lapse would only make a sole voter wait for members that it has removed.
    pub fn needs_log_lease(&self) -> bool {
        let is_sole_voter = self.cx.is_voter() && self.cx.membership().voters().count() == 1;
        !is_sole_voter || !self.cx.identity.pending.is_empty()
    }

    /// Asks the log to sync now, for a host that waits to take a snapshot of the state.
    pub fn sync_log(&mut self) {
        self.reconcile();
        self.log_writer.sync(&mut self.cx);
    }

    /// Takes the entries that [`Action::ReadLog`](crate::Action::ReadLog) asked for, or none if
    /// they could not be read.
    pub fn handle_log_read(&mut self, from: Index, entries: Vec<Entry>) {
        self.reconcile();
        self.cx.raft.handle_log_read(from, &entries);
        self.verify();
        if !self.cx.has_withdrawn() {
            self.extension.handle_log_read(&mut self.cx, from, &entries);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.handle_log_read(&mut self.cx, &self.state, from, entries);
        }
    }

    /// The entries from that index on have been read, and wait only for the host's limit on background I/O.
    pub fn handle_log_read_throttled(&mut self, from: Index) {
        if let Some(leadership) = &mut self.leadership {
            leadership.handle_log_read_throttled(from);
        }
    }

    /// Takes the bytes that [`TrailAction::Read`](crate::TrailAction::Read) asked for.
    pub fn handle_trail_read(&mut self, through: Index, bytes: crate::TrailBytes) {
        self.trail.handle_read(through, bytes);
        self.exchange.request_broadcast();
    }

    /// Part of the log, ending at `through`, fails its checksums or is missing.
    pub fn handle_log_corruption(&mut self, through: Index) {
        self.state.note_log_corruption(&self.cx, through);
    }

    /// A member has said that this entry is committed. Returns whether this log has it.
    pub fn handle_commit(&mut self, entry: Sample) -> bool {
        fork::commit_if_same(&mut self.cx, entry)
    }

    pub(super) fn end_doubt_if_caught_up(&mut self) {
        let cx = &mut self.cx;
        let Some(target) = self.target.and_then(|it| it.position_in(cx.raft.term())) else {
            return;
        };
        let durable = cx.durability.durable();
        let is_confirmed_now = !cx.identity.doubt.is_confirmed()
            && doubt::has_reached(target, cx.log().terms(), durable)
            && quorum::has_heard_quorum_in_term(cx);
        if cx.identity.doubt.end_if_caught_up(target, cx.raft.log().terms(), durable) {
            tracing::info!("no longer in doubt: the log has caught up with the leader's");
            cx.request_save(Urgency::Prompt);
        }
        if is_confirmed_now {
            tracing::info!("confirmed after a reboot: the log has caught up with the leader's");
            self.confirm(None);
        }
    }

    /// A leader that cannot read an entry lets another holder of it lead. It removes its entries from that
    /// one on only if they have never committed. Otherwise it keeps them, and reads that one again.
    ///
    /// A and B acknowledge 300 sales and crash, which makes them forget their commit index. One bit flips in
    /// A's copy of the first sale. If B's disk is lost, or damaged further on, A has the only copies of others.
    pub(super) fn handle_entry_that_cannot_commit(&mut self, from: Index) {
        self.state.forget_corruption_from(from);
        if Forecast::another_may_hold(&self.cx, from) {
            return self.give_way_for(from);
        }
        if !Forecast::can_spare_entries(&self.cx, from) {
            return;
        }
        tracing::error!("in doubt: entry {from} is damaged, and too few other members have it");
        let last = self.cx.last();
        self.cx.identity.doubt.enter_for_corruption(last);
        self.cx.request_save(Urgency::Binding);
        self.truncate_tail(from);
    }

    /// The next leader may be unable to read the same entry, so this is not repeated at once.
    fn give_way_for(&mut self, unreadable: Index) {
        let now = self.cx.now;
        let is_recent = |(index, at)| index == unreadable && now < at + GIVE_WAY_AGAIN_TICKS;
        if self.gave_way_for.is_some_and(is_recent) {
            return;
        }
        tracing::warn!(
            "no longer leading: entry {unreadable} is damaged, and another voter has it"
        );
        self.gave_way_for = Some((unreadable, now));
        self.election.note_abdication();
        self.step_down();
    }

    /// A process that may have been restored keeps none of the uncommitted entries that it has proposed.
    ///
    /// A leads, commits a sale as entry 10, and is restored to before it. A gives index 10 to another
    /// sale before it notices. Both have the same term, so no later leader would replace A's entry.
    ///
    /// Any other entry stays, because this node may have acknowledged it. Only the process that has led
    /// the present term knows that nobody has counted its copy of these.
    pub(super) fn give_up_own_proposals(&mut self) {
        mutant!(KeepProposalsAfterLostTime => return);
        self.reconcile();
        let may_remove = self.led_term == Some(self.term()) && !self.cx.has_withdrawn();
        if let Some(from) = self.first_own_proposal().filter(|_| may_remove) {
            self.truncate_tail(from);
        }
    }

    /// Before an election in doubt, a relaxed leader gives up the proposals that it has seen no other member hold.
    ///
    /// A sells a slot as entry 10, and a power cut takes that from B and C. A is restored with its memory, and gives
    /// index 10 to another sale. No clock is left that could expose it. If A won with that entry, revision 10 would
    /// name two sales, and the reported loss would begin after it.
    ///
    /// An entry that may be synced on another disk stays, since it may lie below the tidemark.
    pub(super) fn give_up_unshared_proposals(&mut self) {
        mutant!(KeepUnsharedProposals => return);
        let cx = &self.cx;
        let is_author = cx.mode() == Mode::Relaxed && self.led_term == Some(cx.last().term);
        let Some(first) = self.first_own_proposal().filter(|_| is_author && self.takes_part())
        else {
            return;
        };
        let others = cx.membership().voters().filter(|it| it.disk != cx.disk());
        let Some(statuses) = others.map(|it| cx.status_of(it)).collect::<Option<Vec<_>>>() else {
            return;
        };
        let sure = 1 + statuses.iter().filter(|it| it.ack_mark.is_none()).count();
        let reached = statuses.iter().map(|it| it.last.max(it.ack_mark.unwrap_or_default())).max();
        let Some(reached) = reached.filter(|it| *it < cx.last()) else { return };
        if sure < cx.membership().majority() {
            self.gave_up_in = cx.last().term;
            let is_of_our_term = reached.term == self.gave_up_in;
            self.truncate_tail(if is_of_our_term { first.max(reached.index + 1) } else { first });
        }
    }

    /// A relaxed leader that wins in doubt with such proposals reports them among the loss.
    ///
    /// In the example above, A is restarted before B and C are back, or C's disk is gone. Entry 10 may then be the last copy
    /// of a synced write, so it stays. Revision 10 names two sales, and only the report can tell the first buyer.
    ///
    /// A leader that has lost power itself reports none. After every power cut on all nodes, the range would otherwise
    /// hold writes that have survived, and clients could no longer take its revisions for unused.
    pub(super) fn report_unshared_proposals(&mut self) {
        mutant!(ReportLossAfterProposals => return);
        let has_kept_power = self.cx.identity.doubt.ack_mark().is_none();
        let Some(first) = self.first_own_proposal().filter(|_| has_kept_power) else { return };
        let (cx, last) = (&self.cx, self.cx.last());
        let others = cx.membership().voters().filter(|it| it.disk != cx.disk());
        let ends = others.filter_map(|it| Some(cx.status_of(it)?.last));
        let shared = ends.filter(|it| it.term == last.term).map(|it| it.index + 1).max();
        let from = shared.map_or(first, |it| it.max(first));
        if from <= last.index {
            self.cx.note_losses(&Loss { from, through: last.index }.into());
        }
    }

    /// The first of the entries at the end of the log that this disk has proposed, and does not know to
    /// be committed.
    fn first_own_proposal(&self) -> Option<Index> {
        let cx = &self.cx;
        let opening = cx.identity.last_opening.filter(|it| it.term == cx.last().term)?;
        let first = opening.index.max(cx.raft.commit_index()) + 1;
        (first <= cx.last().index).then_some(first)
    }

    /// A member's log has [forked](crate::safety::fork) from ours. This node is contradicted if it made the fork,
    /// or if that member has since been elected without it. Otherwise the two only ignore each other.
    ///
    /// It keeps its entries even so. A sells slots in term 5, and crashes before it has saved its commit
    /// index. The others are rolled back, and lead term 5 again. A sees just what it would if it had
    /// been restored itself, but it has the only copies.
    pub(super) fn handle_fork(&mut self, disk: DiskId, position: Position) {
        let cx = &mut self.cx;
        let Some(member) = cx.membership().member(disk) else { return };
        // A disk that is known to be an old copy is about to lose its id.
        if cx.peers.latest(member).is_some_and(|status| rollback::exposes(cx, status)) {
            return;
        }
        let name = member.name.clone();
        let is_brought_in = fork::is_brought_in(cx, member, position);
        cx.peers.note_fork(&name, cx.now);
        cx.note_other_history();
        let has_led = cx.identity.last_opening.is_some_and(|it| it.term == position.term);
        let has_made_it = has_led && (position.index > cx.raft.commit_index() || self.is_leader());
        let is_outvoted = self.cx.raft.leader() == Some(disk) && self.term() > position.term;
        if !has_made_it && !is_outvoted {
            return;
        }
        if has_made_it && is_brought_in {
            // That disk is outvoted in the next term.
            return self.step_down();
        }
        mutant!(GiveWayAtFork => {
            if let Some(from) = self.first_own_proposal() {
                self.truncate_tail(from);
            }
            return self.rejoin(crate::Rejoin::Unconfirmed, &name);
        });
        let whose = if has_made_it { "this machine" } else { "an earlier leader" };
        self.handle_contradiction(format!(
            "{name} has another entry than this node at or before {position}, as it would if \
             {whose} had been restored from a snapshot with its memory"
        ));
    }

    fn truncate_tail(&mut self, from: Index) {
        self.step_down();
        self.target = None;
        self.reconcile();
        self.cx.durability.truncate_suffix(from, &mut self.cx.actions);
        self.cx.raft.truncate_suffix(from);
    }

    /// Empties the log, to go on after `base`, which is committed and not in it.
    fn reset_log(&mut self, base: Position) {
        let committed = self.cx.raft.commit_index();
        if self.term() < base.term {
            self.cx.raft.become_follower(base.term);
        } else if self.cx.raft.role() != RaftRole::Follower {
            self.step_down();
        }
        self.cx.identity.base = None;
        self.reconcile();
        self.cx.durability.reset(base, committed, &mut self.cx.actions);
        self.cx.raft.reset_log(base);
    }

    /// The leader's log starts after `floor`, and it has no sign that ours reaches that far.
    pub(super) fn handle_behind(&mut self, floor: Sample, skip_to: Option<Position>) {
        let (is_held, floor) = (self.handle_commit(floor), floor.position);
        if !is_held && floor.index > self.cx.raft.commit_index() {
            if self.cx.log().holds(floor) {
                // Our own entry has yet to be read.
                return;
            }
            let Some(skip_to) = skip_to else {
                // The log must stay until a checkpoint replaces it.
                return self.state.set_behind(&self.cx, Some(floor.index));
            };
            // A node that follows the live log while its checkpoint comes catches up however long
            // the transfer takes.
            tracing::info!(index = skip_to.index.0, "behind the leader's log; following from here");
            fork::note_gap(&mut self.cx);
            self.reset_log(skip_to);
        }
        self.state.set_behind(&self.cx, None);
        self.acknowledge_commit_index();
    }

    /// Tells the leader where to go on, after the commit index has moved without any append.
    fn acknowledge_commit_index(&mut self) {
        if let Some(leader) = self.cx.raft.leader().filter(|_| !self.is_leader()) {
            self.outbox.queue_ack(leader, self.term(), self.cx.raft.commit_index());
        }
    }
}

/// The state, and the disk's health.
impl Replica {
    /// The state has been applied up to `index`, where its running hash is `hash`.
    pub fn handle_applied(&mut self, index: Index, hash: u64) {
        self.state.note_applied(index);
        self.audit.note_current(index, hash);
    }

    /// Reads now show the entries up to `index`, although the state may not have applied them yet.
    pub fn handle_shown(&mut self, index: Index) {
        self.state.note_shown(index);
    }

    /// The running hash at one of the regular indexes at which every replica records it.
    pub fn handle_hash(&mut self, index: Index, hash: u64) {
        self.audit.note_regular(index, hash);
    }

    /// A snapshot has made the state durable up to `index`.
    pub fn handle_snapshot_saved(&mut self, index: Index) {
        self.state.note_snapshot(index);
    }

    /// Applying cannot go on from this node's log: it needs a checkpoint that reaches `needed`.
    pub fn handle_apply_blocked(&mut self, needed: Index) {
        self.state.note_apply_blocked(&self.cx, needed);
    }

    /// The state has failed a checksum. It stays where it is until a checkpoint replaces it.
    pub fn handle_state_damaged(&mut self) {
        self.state.note_damaged();
    }

    /// A checkpoint at `index` has arrived. Returns whether to install it. If not, that fetch is over.
    ///
    /// The log may have restarted past it meanwhile. Its files are then worth more where they are,
    /// since a newer checkpoint has most of them in common with it.
    pub fn handle_fetched(&mut self, index: Index, evidence: &Evidence) -> bool {
        if let Some(fork) = fork::find_in_checkpoint(&self.cx, evidence) {
            // The log may no longer have what the state has applied since its last snapshot.
            self.cx.actions.push(Action::SnapshotState);
            self.handle_contradiction(format!(
                "the state that it has fetched from another member was made from other entries \
                 than its own, at or before index {fork}"
            ));
            self.handle_fetch_ended(false);
            return false;
        }
        let is_stale = index < self.state.useful(&self.cx);
        if is_stale {
            tracing::info!(
                index = index.0,
                "the checkpoint is too old by now; fetching what is newer"
            );
            self.handle_fetch_ended(true);
        }
        !is_stale && !self.cx.has_withdrawn()
    }

    /// A checkpoint has been installed, with the last membership entry that it had applied.
    pub fn handle_installed(&mut self, position: Position, membership: Option<&[u8]>) {
        self.reconcile();
        tracing::info!(index = position.index.0, "installed a checkpoint");
        self.state.note_installed(position.index);
        self.audit.forget_own();
        if self.cx.identity.committed_before_gap.take().is_some() {
            self.cx.request_save(Urgency::Lazy);
        }
        self.take_up_state(position, membership);
        self.acknowledge_commit_index();
    }

    /// The fetch that [`Action::FetchState`](crate::Action::FetchState) asked for is over.
    pub fn handle_fetch_ended(&mut self, succeeded: bool) {
        self.fetch.handle_ended(succeeded, self.cx.now);
    }

    /// The checkpoint of that fetch will have applied at least `index`.
    pub fn handle_fetch_expected(&mut self, index: Index) {
        self.fetch.note_expected(index);
    }

    /// Whether the state is complete, and has caught up with a leader since this process started.
    /// Whatever a fetch has left is then of no more use.
    pub fn has_caught_up(&self) -> bool {
        self.state.has_replayed() && self.has_complete_state()
    }

    /// Says which work on the disk has stopped making progress, if any. Call it before each tick.
    pub fn set_stall(&mut self, stall: Option<Stall>) {
        if self.fitness.set_stall(stall, self.cx.now) {
            self.exchange.request_broadcast();
        }
    }

    /// Says how much room the disk has.
    pub fn set_space(&mut self, space: Space) {
        if self.fitness.set_space(space) {
            self.exchange.request_broadcast();
        }
    }

    /// Says whether the entries that this node has missed are known not to fit on its disk.
    pub fn set_lacks_room_for_log(&mut self, lacks_room: bool) {
        self.fitness.set_lacks_room_for_log(lacks_room);
    }

    /// Says whether the cluster's state would fit on this node's full disk, and free room there.
    pub fn set_state_frees_room(&mut self, frees_room: bool) {
        self.fitness.set_state_frees_room(frees_room);
    }

    /// Says how much the log may take until the disk is measured again, if the disk is nearly full.
    pub fn set_log_room(&mut self, bytes: Option<u64>) {
        self.fitness.log_room.set(bytes, self.cx.durability.unwritten_bytes() as u64);
    }

    /// Says how much more log than is configured the disk can afford to retain.
    pub fn set_extra_log_bytes(&mut self, bytes: u64) {
        self.state.set_extra_log_bytes(bytes);
    }

    /// Says whether the whole log would cost far more to send to an empty disk than the state.
    pub fn set_log_outweighs_state(&mut self, outweighs: bool) {
        self.state.set_log_outweighs_state(outweighs);
    }

    /// What the state has applied is committed, whatever the log says. So a state that is ahead of
    /// the log counts as a Raft snapshot, also in a vote.
    ///
    /// C has applied entry 10, and loses it from its log. If C went by its log, it could help to
    /// elect a leader that puts another entry at index 10, which C's state would never apply.
    pub(super) fn take_up_state(&mut self, applied: Position, membership: Option<&[u8]>) {
        // The memberships in the part of the log that is skipped must not be missed.
        if let Some(membership) = membership.and_then(|bytes| Membership::decode(bytes).ok()) {
            self.learn_membership(&membership);
        }
        if self.handle_commit(Sample { position: applied, hash: None }) {
            return;
        }
        mutant!(IgnoreStateAhead => return);
        if applied.index > self.cx.raft.commit_index() {
            self.reset_log(applied);
        } else {
            let how = "its state contradicts what its log holds as committed";
            self.handle_contradiction(how.to_owned());
        }
    }

    pub(super) fn tick_state(&mut self) {
        if self.cx.me().is_none() || self.cx.has_withdrawn() {
            return;
        }
        if let Some(index) = self.audit.outvoted_at(self.cx.membership(), self.cx.log().terms()) {
            let how = format!("its state differs from a majority's at index {index}");
            return self.handle_contradiction(how);
        }
        self.trail.keep(&mut self.cx, self.fitness.space().has_room_for_puts());
        let is_leader = self.is_leader();
        self.state.truncate_log(&mut self.cx, &self.fitness, is_leader);
        if is_leader && self.fitness.is_snapshot_due_for_full_member(&self.cx) {
            self.cx.actions.push(Action::SnapshotState);
        }
        self.state.follow_fetch(&mut self.cx, self.fetch.expected());
        if self.may_fetch() {
            self.fetch.tick(&mut self.cx, &self.state);
        }
    }

    /// A checkpoint may replace the log. So a strict node that holds committed entries fetches none until those
    /// have been compared with the present leader's: by an append that matched, or by that leader's record.
    ///
    /// E has the only copies of sales that a rolled-back majority has sold again, and has lost its state. If it
    /// took theirs before that comparison, it would empty its log and never notice.
    fn may_fetch(&self) -> bool {
        mutant!(FetchWithoutComparing => return true);
        let (term, leader) = (self.term(), self.cx.raft.leader());
        let has_directive = self.has_directive_in(term);
        mutant!(FetchAfterAnyDirective => return has_directive || self.committed().index == Index(0));
        mutant!(FetchInSameTerm => return has_directive && self.cx.last().term == term);
        let has_compared = self.is_leader()
            || (has_directive && leader.is_some_and(|it| self.compared_with == Some((it, term))));
        has_compared || !self.is_witness()
    }
}
