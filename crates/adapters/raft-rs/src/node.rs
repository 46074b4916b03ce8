//! A `RawNode` that sends nothing before what it depends on is durable, and that knows what to do
//! about entries that it may have lost.
//!
//! In elections, a node counts as still having every entry that it may have acknowledged: it votes
//! for no log below its floor, its own included. So a committed entry stays on every majority.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType, Snapshot};
use raft::{RawNode, ReadState, Ready, StateRole};
use tidemark_log::{Config, Disk, Index, Position, Term, Ticket};
use tidemark_log_member::{Awaited, Claim, Contradiction, Place, generation};

use crate::announcement::Announcement;
use crate::members::Members;
use crate::record::Standing;
use crate::unconfirmed::{self, Gate};
use crate::{Error, Result, Settings, Start, Store, divergence};

/// The most that one poll hands out, unless a single entry is larger.
const COMMITTED_BYTES_MAX: u64 = 16 << 20;
/// A host that has this much to apply is handed no more.
const UNAPPLIED_BYTES_MAX: usize = 64 << 20;

/// One member. It dereferences to its `RawNode`, for reading.
pub struct Node {
    raw: RawNode<Store>,
    durable: Ticket,
    /// The number of each `Ready` that is not yet durable, with its last ticket.
    persisting: VecDeque<(Ticket, u64)>,
    /// Messages, each waiting for a ticket.
    held: Vec<(Ticket, Message)>,
    /// How far the host has been told to apply, or will be by `withheld`.
    handed_out: u64,
    /// How far it has applied.
    applied: u64,
    applies_later: bool,
    /// The last index and the size of each batch between the two.
    unapplied: VecDeque<(u64, usize)>,
    /// A leader's snapshot that waits until the host has applied all that it was handed.
    deferred_snapshot: Option<Message>,
    /// What the host is to apply next, once that ticket is durable.
    withheld: Option<(Ticket, Output)>,
    /// It has heard from a cluster that has replaced its own.
    is_replaced: bool,
    /// What a leader has sent that contradicts a commit. Every poll reports it.
    contradiction: Option<Contradiction>,
    announcements: Vec<Message>,
    /// The old members that are fenced or have given way, if this one has accepted a loss.
    out_of_the_way: BTreeSet<u64>,
    ticks: usize,
    gate: Gate,
    /// Marks this start's answers while the member is unconfirmed. It is never 0.
    tag: i64,
    /// The entry at which a leader has said that it is confirmed.
    confirmed_at: Option<Position>,
}

/// What the host must do before it calls the node again, in the order of these fields.
#[derive(Debug, Default)]
#[non_exhaustive]
#[must_use = "its entries and messages are not offered again"]
pub struct Output {
    /// Send these.
    pub messages: Vec<Message>,
    /// Replace the state with this one, which comes from a leader or, at the start, from the disk.
    /// The log already has it durably.
    pub snapshot: Option<Snapshot>,
    /// Apply these, and pass changes of membership to `RawNode::apply_conf_change`. After a
    /// restart, they begin again behind the latest snapshot, or behind the host's own state.
    pub committed: Vec<Entry>,
    /// Answer these reads once their indexes are applied.
    pub read_states: Vec<ReadState>,
    /// Call [`Node::compact`] soon: a follower needs a later snapshot than the stored one.
    pub wants_snapshot: bool,
}

impl Node {
    /// Opens a member's log.
    ///
    /// `wake` is called on the log's threads when it is time to [`poll`](Self::poll), and must not
    /// block.
    ///
    /// # Panics
    /// If raft-rs rejects the settings.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: Config,
        start: Start,
        settings: impl Into<Settings>,
        logger: &slog::Logger,
        wake: impl Fn() + Send + 'static,
    ) -> Result<Self> {
        Self::open_at(Place::own(disk, config), start, settings, logger, wake)
    }

    /// As [`open`](Self::open), in any place. [`Place::Shared`] lets many Raft groups share one log.
    pub fn open_at(
        place: Place,
        start: Start,
        settings: impl Into<Settings>,
        logger: &slog::Logger,
        wake: impl Fn() + Send + 'static,
    ) -> Result<Self> {
        let settings = settings.into();
        let tag = place.disk().nonce().cast_signed() | 1;
        let store = Store::open(place, start, &settings, wake)?;
        let origin = store.origin.index;
        let applied = settings.persisted_state.as_ref().map_or(0, |state| state.index);
        let snapshot = (applied < origin).then(|| store.record.snapshot.clone());
        let withheld =
            snapshot.is_some().then(|| (Ticket(0), Output { snapshot, ..Output::default() }));
        let committed_bytes_max = settings.raft.max_committed_size_per_ready;
        let raft_config = raft::Config {
            applied: origin,
            // A candidate that a node in doubt refuses cannot win. Without pre-vote it would raise
            // the term again and again, each time putting off the one member that can.
            pre_vote: true,
            max_committed_size_per_ready: committed_bytes_max.min(COMMITTED_BYTES_MAX),
            ..settings.raft
        };
        let raw =
            RawNode::new(&raft_config, store, logger).expect("the settings of raft-rs are valid");
        let (durable, persisting, held) = Default::default();
        let mut node = Self {
            raw,
            durable,
            persisting,
            held,
            handed_out: origin,
            applied,
            applies_later: settings.applies_later,
            unapplied: VecDeque::new(),
            deferred_snapshot: None,
            withheld,
            is_replaced: false,
            contradiction: None,
            announcements: Vec::new(),
            out_of_the_way: settings.fenced.into_iter().collect(),
            ticks: 0,
            gate: Gate::default(),
            tag,
            confirmed_at: None,
        };
        node.announce();
        Ok(node)
    }

    /// While entries that this node may have acknowledged are missing: the position that its log
    /// must reach. An index of `u64::MAX` asks for an entry of a later term.
    pub fn doubt(&self) -> Option<Position> {
        let log = &self.raft.raft_log;
        let floor = self.store().record.floor;
        (position(log.last_term(), log.last_index()) < floor).then_some(floor)
    }

    /// Whether this member has caught up with a leader since it was new, rebooted, moved or long stopped.
    /// Until then, a majority that needs it needs one voter more: three of three, or four of five.
    pub fn is_confirmed(&self) -> bool {
        self.store().record.standing == Standing::Confirmed
    }

    /// What this member waits for before it takes a full part, for the host's own log.
    pub fn awaited(&self) -> Option<Awaited<u64>> {
        let old_members = self.awaited_old_members();
        if !old_members.is_empty() && !self.store().confirmation.is_sitting_out() {
            return Some(Awaited::OldMembers(old_members));
        }
        self.store().confirmation.awaited(Members::of(&self.raft).is_sole_voter(self.raft.id))
    }

    /// Whether something submitted is not yet durable, so that the host is going to be woken.
    pub fn is_persisting(&self) -> bool {
        self.durable < self.store().submitted
    }

    /// As `RawNode::tick`.
    pub fn tick(&mut self) {
        self.raw.mut_store().advance_confirmation();
        self.ticks += 1;
        if self.ticks.is_multiple_of(self.raft.election_timeout()) {
            self.announce();
        }
        self.raw.mut_store().flush_commit();
        self.step_down_unless_voter();
        if self.raft.state == StateRole::Leader || self.may_campaign() {
            self.raw.tick();
        } else {
            // It does not campaign, but its leader's lease must run out for it to vote at all.
            self.raw.raft.election_elapsed += 1;
        }
    }

    /// As `RawNode::campaign`. It does nothing while the node is in doubt, is no voter, has entries
    /// to persist, has old ones to apply, or [awaits](Self::awaited) anything but the other
    /// voters. [`tick`](Self::tick) campaigns once that has passed.
    pub fn campaign(&mut self) -> raft::Result<()> {
        self.raw.mut_store().advance_confirmation();
        if self.may_campaign() { self.raw.campaign() } else { Ok(()) }
    }

    /// As `RawNode::step`.
    pub fn step(&mut self, message: Message) -> raft::Result<()> {
        self.raw.mut_store().advance_confirmation();
        self.step_down_unless_voter();
        if let Some(announcement) = Announcement::in_message(&message) {
            // This member may have joined the sender's own cluster, at the address of an old member.
            if message.to == self.raft.id {
                self.hear_announcement(message.from, announcement);
            }
            return Ok(());
        }
        self.is_replaced |= generation::check(self.raft.term, message.term).is_err();
        if self.is_replaced || self.contradiction.is_some() || self.abstains() {
            return Ok(());
        }
        self.contradiction = divergence::find(&self.raft, &message);
        if self.contradiction.is_some() {
            return Ok(());
        }
        let own_tag = if self.is_confirmed() { 0 } else { self.tag };
        let (mut outcome, committed) = (Ok(()), self.raft.raft_log.committed);
        let is_pre_vote = message.get_msg_type() == MessageType::MsgRequestPreVote;
        let senders_term = message.term.saturating_sub(1);
        for admitted in self.gate.admit(&mut self.raw.raft, own_tag, message) {
            outcome = self.step_admitted(admitted);
        }
        // A pre-vote can bring a commit without its term. A leader that was deposed before that commit would then pass
        // for a present one that lacks it.
        if is_pre_vote && self.raft.raft_log.committed > committed && senders_term > self.raft.term
        {
            self.raw.raft.become_follower(senders_term, raft::INVALID_ID);
        }
        self.gate.follow(&self.raw.raft);
        outcome
    }

    fn hear_announcement(&mut self, from: u64, announcement: Announcement) {
        match announcement {
            Announcement::GivesWayTo(claim) => {
                self.out_of_the_way.extend((claim.term == self.raft.term).then_some(from));
            }
            Announcement::Claim(other) => {
                let own = self.claim(other.old_term);
                let reaction = own.react_to(other);
                self.is_replaced |= reaction.stops;
                let answer = if reaction.objects {
                    Announcement::Claim(own)
                } else {
                    Announcement::GivesWayTo(other)
                };
                self.announcements.push(answer.to_message(self.raft.id, from));
            }
        }
    }

    /// Whom a member that has accepted a loss must hear from before its first campaign.
    fn awaited_old_members(&self) -> Vec<u64> {
        let pending =
            self.store().succession.iter().filter(|_| generation::is_first_term(self.raft.term));
        let old_members = pending.flat_map(|it| &it.old_members);
        old_members.copied().filter(|id| !self.out_of_the_way.contains(id)).collect()
    }

    /// Whether the member neither campaigns nor passes any message on to raft-rs.
    fn abstains(&self) -> bool {
        self.store().confirmation.is_sitting_out() || !self.awaited_old_members().is_empty()
    }

    fn step_admitted(&mut self, mut message: Message) -> raft::Result<()> {
        self.step_down_if_far_behind(&message);
        let last = self.raft.raft_log.last_index();
        match message.get_msg_type() {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
                if position(message.log_term, message.index) < self.store().record.floor =>
            {
                return Ok(());
            }
            // A snapshot replaces the membership at once. A change of membership that the host
            // applied afterwards, from an older entry, would corrupt it.
            MessageType::MsgSnapshot if self.applied < self.handed_out => {
                self.deferred_snapshot = Some(message);
                return Ok(());
            }
            MessageType::MsgSnapshot => {
                self.raw.mut_store().senders_history = divergence::history_in(&message);
            }
            MessageType::MsgTimeoutNow if !self.may_campaign() => return Ok(()),
            // It would skip the pre-vote, which keeps it from leading a term again that it has forgotten.
            MessageType::MsgTimeoutNow if !self.is_confirmed() && self.confirmed_at.is_none() => {
                return Ok(());
            }
            // The leader believes that we have more than we do. Rejecting an append tells it.
            MessageType::MsgHeartbeat if message.commit > last => {
                let Message { from, to, term, commit: index, .. } = message;
                let mut append =
                    Message { from, to, term, index, log_term: term, ..Message::default() };
                append.set_msg_type(MessageType::MsgAppend);
                self.raw.step(append)?;
                message.commit = last;
            }
            // The log would refuse them, and so stop the member before it could apply and trim what it has.
            MessageType::MsgAppend if self.store().is_full() => message.entries.clear(),
            MessageType::MsgAppendResponse if message.reject => self.rewind(&message),
            _ => {}
        }
        if !self.is_confirmed() {
            self.hear_while_unconfirmed(&mut message);
        }
        self.raw.step(message)
    }

    fn hear_while_unconfirmed(&mut self, message: &mut Message) {
        match message.get_msg_type() {
            // This is the cluster's first election, so there is nothing to have forgotten.
            MessageType::MsgRequestVote if message.index == 0 && self.raft.term == 0 => {
                self.confirmed_at = Some(position(message.term, 1));
            }
            MessageType::MsgHeartbeat => {
                if message.priority == self.tag {
                    self.confirmed_at = Some(position(message.log_term, message.index));
                }
                // A rollback can bring back entries that this leader believes it has replaced.
                if !self.raft.raft_log.match_term(message.commit, message.term) {
                    message.commit = 0;
                }
            }
            _ => {}
        }
    }

    /// Hands changes to the log, and returns what is ready. Call it after anything else, and when
    /// woken, until it returns `None`. After an error, drop the node.
    ///
    /// An old entry that turns out to be corrupt is reported here, as the log's `Damaged` error.
    pub fn poll(&mut self) -> Result<Option<Output>> {
        // All that leaves below rests on calls that came before this check.
        self.store().check_lease()?;
        if self.applied == self.handed_out
            && let Some(message) = self.deferred_snapshot.take()
        {
            // raft-rs refuses only proposals, local messages and responses.
            self.step(message).expect("a snapshot is never refused");
        }
        if self.is_replaced {
            self.raw.mut_store().save_replaced()?;
        }
        if !self.announcements.is_empty() {
            let messages = std::mem::take(&mut self.announcements);
            return Ok(Some(Output { messages, ..Output::default() }));
        }
        if self.is_replaced {
            return Err(Error::Replaced);
        }
        if let Some(contradiction) = self.contradiction.clone() {
            return Err(Error::Diverged(contradiction));
        }
        self.step_down_unless_voter();
        self.raw.mut_store().check_reads()?;
        self.durable = self.store().durable_ticket()?;
        if let Some((_, output)) = self.withheld.take_if(|(ticket, _)| *ticket <= self.durable) {
            return Ok(Some(self.hand_out(output)));
        }
        while let Some(&(ticket, number)) = self.persisting.front()
            && ticket <= self.durable
        {
            self.persisting.pop_front();
            self.raw.on_persist_ready(number);
        }
        // A restart must not find a commit without the term that brought it.
        if self.raft.term == self.store().record.hard_state.term
            && self.store().voted <= self.durable
        {
            let durable_commit = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
            self.raw.mut_store().note_commit(Index(durable_commit));
        }
        let applied = self.applied.min(self.raft.raft_log.persisted);
        self.raw.advance_apply_to(applied.max(self.raft.raft_log.applied));

        let output = self.take_ready().map(|ready| self.handle_ready(ready)).transpose()?;
        let free = self.held.extract_if(.., |(ticket, _)| *ticket <= self.durable);
        let mut messages: Vec<_> = free.map(|(_, message)| message).collect();
        for message in &mut messages {
            self.gate.complete(message);
            divergence::put_history(self.store(), message);
            if !self.is_confirmed() {
                unconfirmed::put_tag(message, self.tag);
            }
        }
        self.confirm_if_caught_up()?;
        self.note_growth()?;
        let wants_snapshot = self.raw.mut_store().take_snapshot_request();
        let any = output.is_some() || !messages.is_empty() || wants_snapshot;
        Ok(any.then(|| Output { messages, wants_snapshot, ..output.unwrap_or_default() }))
    }

    /// With [`Settings::apply_later`]: the host has applied the entries, or installed the snapshot,
    /// up to `index`, and has passed their changes of membership to `RawNode::apply_conf_change`.
    /// Poll afterwards, since the node holds entries back while the host is 64 MiB behind.
    ///
    /// # Panics
    /// If `index` has not been handed out yet.
    pub fn applied_to(&mut self, index: u64) {
        assert!(index <= self.handed_out, "entry {index} has not been handed out");
        self.applied = self.applied.max(index);
        while self.unapplied.front().is_some_and(|&(last, _)| last <= self.applied) {
            self.unapplied.pop_front();
        }
    }

    /// Records `data` as the state after everything applied so far, and lets the log under it go,
    /// but for `entries_kept` that slow followers may still want.
    pub fn compact(&mut self, data: Bytes, entries_kept: u64) -> Result<()> {
        if !self.may_compact_to(self.applied) {
            return Ok(());
        }
        let mut snapshot = Snapshot { data: data.into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        metadata.index = self.applied;
        metadata.term = self.raft.raft_log.term(self.applied).expect("it is above the snapshot");
        metadata.set_conf_state(self.raft.prs().conf().to_conf_state());
        self.compact_to(snapshot, entries_kept)
    }

    /// As [`compact`](Self::compact), for a snapshot that the host took at an earlier entry. Its
    /// metadata must have that entry's index and term, and the membership at that entry.
    ///
    /// # Panics
    /// If that entry has not been applied, or has another term.
    pub fn compact_to(&mut self, snapshot: Snapshot, entries_kept: u64) -> Result<()> {
        let (index, term) = (snapshot.get_metadata().index, snapshot.get_metadata().term);
        assert!(index <= self.applied, "entry {index} has not been applied");
        if !self.may_compact_to(index) {
            return Ok(());
        }
        assert!(self.raft.raft_log.match_term(index, term), "entry {index} is not of term {term}");
        self.raw.mut_store().compact(snapshot, entries_kept)
    }

    /// For proposals, reads, changes of membership and reports. Its `tick`, `step`, `campaign` and
    /// `ready` know nothing of lost entries: use this type's.
    pub fn raw_mut(&mut self) -> &mut RawNode<Store> {
        self.step_down_unless_voter();
        &mut self.raw
    }

    fn confirm_if_caught_up(&mut self) -> Result<()> {
        let has_caught_up = self.raft.state == StateRole::Leader
            || self.confirmed_at.is_some_and(|at| self.store().last() >= at);
        self.raw.mut_store().save_confirmation(has_caught_up)
    }

    /// Until a member that has accepted a loss has applied their removal, the old members count as voters.
    fn note_growth(&mut self) -> Result<()> {
        let Some(succession) = &self.store().record.succession else { return Ok(()) };
        if self.applied < succession.first_led {
            return Ok(());
        }
        let count = self.raft.prs().conf().to_conf_state().voters.len();
        self.raw.mut_store().note_voters(count)
    }

    fn announce(&mut self) {
        // An acceptance that was interrupted has begun no cluster.
        let succession = self.raw.store().succession.as_ref().filter(|_| self.doubt().is_none());
        let Some(succession) = succession else { return };
        let (own, id) = (Announcement::Claim(self.claim(succession.old_term)), self.raft.id);
        self.announcements.extend(succession.old_members.iter().map(|&to| own.to_message(id, to)));
    }

    fn claim(&self, old_term: u64) -> Claim {
        let (succession, last) = (&self.store().succession, self.raft.raft_log.last_index());
        let has_writes = succession.as_ref().is_none_or(|it| last > it.first_led);
        Claim { has_writes, term: self.raft.term, old_term }
    }

    fn may_compact_to(&self, index: u64) -> bool {
        // A leader's snapshot is about to replace the state, and has replaced the members already.
        self.snap().is_none()
            && index > self.store().record.snapshot_position().index.0
            && index + 1 >= self.raft.raft_log.first_index()
    }

    fn may_campaign(&self) -> bool {
        let log = &self.raft.raft_log;
        // raft-rs would panic, looking for the entries under a snapshot that is not yet durable.
        let has_snapshot = log.applied + 1 >= log.first_index();
        // A sole voter wins at once, and raft-rs panics unless a new leader's log is persisted.
        let is_persisted = log.persisted == log.last_index();
        let is_near = self.is_cheap_to_read(log.applied, log.committed);
        let is_sure =
            self.doubt().is_none() && matches!(self.awaited(), None | Some(Awaited::Voters));
        is_sure
            && self.raft.promotable()
            && has_snapshot
            && is_persisted
            && is_near
            && !self.store().is_full()
    }

    /// Whether the entries behind `after`, up to `through`, are in memory.
    ///
    /// A candidate looks for changes of membership among all that is committed and not applied.
    /// raft-rs reads those entries in one call, which after a restart can be the whole log.
    fn is_cheap_to_read(&self, after: u64, through: u64) -> bool {
        after >= through || self.store().has_in_memory(after + 1)
    }

    /// A candidate learns a commit index from the messages of an election. If raft-rs would have to
    /// read old entries for that, the candidate becomes a follower and applies them first.
    fn step_down_if_far_behind(&mut self, message: &Message) {
        let is_candidate =
            matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate);
        if is_candidate
            && message.commit_term != 0
            && !self.is_cheap_to_read(self.raft.raft_log.committed, message.commit)
            && self.raw.raft.raft_log.maybe_commit(message.commit, message.commit_term)
        {
            let raft = &mut self.raw.raft;
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// raft-rs leaves a leader in office after its own removal, and panics at its next commit.
    ///
    /// If one voter is left, such a leader also takes itself for that voter, and grants a read without
    /// asking anyone. The host can ask for one before this is called, so granted reads are dropped.
    fn step_down_unless_voter(&mut self) {
        let raft = &mut self.raw.raft;
        if raft.state != StateRole::Follower && !raft.promotable() {
            raft.read_states.clear();
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// The next `Ready`, without committed entries while the host is not to get any.
    fn take_ready(&mut self) -> Option<Ready> {
        if self.store().is_backlogged() {
            return None;
        }
        // raft-rs offers the committed entries up to its persisted index, and has no other limit.
        let persisted = self.raft.raft_log.persisted;
        let unapplied_bytes: usize = self.unapplied.iter().map(|(_, bytes)| bytes).sum();
        if self.withheld.is_some() || unapplied_bytes >= UNAPPLIED_BYTES_MAX {
            self.raw.raft.raft_log.persisted = 0;
        }
        let ready = self.has_ready().then(|| self.raw.ready());
        self.raw.raft.raft_log.persisted = persisted;
        ready
    }

    fn handle_ready(&mut self, mut ready: Ready) -> Result<Output> {
        self.raw.mut_store().check_reads()?;
        let commit = self.raft.raft_log.committed;
        self.raw.mut_store().persist(&ready, commit)?;
        let Store { submitted, voted, .. } = *self.store();
        // A leader replicates beside its own sync. It waits only for its term, which matters to a
        // sole voter: that wins before its vote is durable.
        // But a learner that an election needs must never have the longer log, since it cannot campaign.
        let (early, mut late) = (ready.take_messages(), ready.take_persisted_messages());
        let waits = !early.is_empty() && Members::of(&self.raft).may_need_a_learner();
        let ticket = |it: &Message| if waits && !it.entries.is_empty() { submitted } else { voted };
        self.held.extend(early.into_iter().map(|message| (ticket(&message), message)));
        unconfirmed::ask_future_voters(&self.raft, &mut late);
        self.held.extend(late.into_iter().map(|message| (submitted, message)));
        self.persisting.push_back((submitted, ready.number()));

        let snapshot = Some(ready.snapshot()).filter(|snapshot| !snapshot.is_empty()).cloned();
        let (committed, read_states) = (ready.take_committed_entries(), ready.take_read_states());
        let installed = snapshot.as_ref().map(|snapshot| snapshot.get_metadata().index);
        self.handed_out =
            committed.last().map(|e| e.index).or(installed).unwrap_or(self.handed_out);
        self.raw.advance_append_async(ready);
        let output = Output { snapshot, committed, ..Output::default() };
        if let Some(ticket) = self.prepare_to_hand_out(&output)? {
            self.withheld = Some((ticket, output));
            return Ok(Output { read_states, ..Output::default() });
        }
        Ok(Output { read_states, ..self.hand_out(output) })
    }

    /// The host gets a snapshot or a change of membership only once a restart would give it that
    /// again. Returns the ticket to wait for, if there is one.
    ///
    /// If the host installed a snapshot that a kill kept from the log, the restart would drop the
    /// log for a state that may not be synced. If it removed members 2 and 3, and a restart forgot
    /// that this was committed, the node would wait for their votes after they are gone for good.
    fn prepare_to_hand_out(&mut self, output: &Output) -> Result<Option<Ticket>> {
        let is_change = |entry: &&Entry| entry.get_entry_type() != EntryType::EntryNormal;
        if let Some(change) = output.committed.iter().rfind(is_change) {
            self.raw.mut_store().save_commit(change.index)?;
        } else if output.snapshot.is_none() {
            return Ok(None);
        }
        Ok(Some(self.store().submitted))
    }

    fn hand_out(&mut self, output: Output) -> Output {
        if !self.applies_later && self.withheld.is_none() {
            self.applied = self.handed_out;
        } else if let Some(last) = output.committed.last() {
            let size = |entry: &Entry| size_of::<Entry>() + entry.data.len() + entry.context.len();
            self.unapplied.push_back((last.index, output.committed.iter().map(size).sum()));
        }
        output
    }

    /// raft-rs takes a rejection of what was acknowledged for a stale one, and would never send
    /// those entries again. If it really is stale, this costs one probe.
    fn rewind(&mut self, rejection: &Message) {
        let raft = &mut self.raw.raft;
        if (raft.state, raft.term) == (StateRole::Leader, rejection.term)
            && rejection.request_snapshot == raft::INVALID_INDEX
            && let Some(progress) = raft.mut_prs().get_mut(rejection.from)
            && rejection.reject_hint < progress.matched
        {
            progress.matched = 0;
            progress.become_probe();
            // So that the rejection counts as the answer to this probe.
            progress.next_idx = rejection.index + 1;
        }
    }
}

impl Deref for Node {
    type Target = RawNode<Store>;

    fn deref(&self) -> &Self::Target {
        &self.raw
    }
}

fn position(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}
