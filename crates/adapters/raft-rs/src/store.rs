//! From a `Ready` to the log's operations, and the log as raft-rs reads it.
//!
//! The log carries out operations in order, so a crash leaves a prefix of them. The order is: term,
//! vote and snapshot in one save; the reset; the truncation; the entries. That save is the commit point of
//! a snapshot, and the next open makes up for a reset that a crash prevented. But an open never drops
//! entries that could follow the snapshot, so those are truncated before that save.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use raft::eraftpb::{self, ConfChangeV2, ConfState, EntryType, Snapshot, SnapshotMetadata};
use raft::{GetEntriesContext, RaftState, Ready, StorageError};
use tidemark_log::{Index, Position, Stats, Term, Ticket, Verdict};
use tidemark_log_member::{Confirmation, History, MemberLog, Place, generation};

use crate::announcement::Succession;
use crate::record::{Record, Standing};
use crate::seed::Seed;
use crate::{Error, Result, Settings, Start, entry};

/// How much of the log is read at a time, to find its changes of membership.
const SCAN_BYTES: usize = 4 << 20;
/// The rest of the meta record is for the membership, which is longer in a new member's copy.
const SNAPSHOT_BYTES_MAX: usize = 1 << 20;

/// The storage of a [`Node`](crate::Node), which alone can make and change one.
#[derive(Debug)]
pub struct Store {
    log: MemberLog,
    verdict: Verdict,
    pub(crate) record: Record,
    /// What the record's last change of membership does.
    pub(crate) last_change: ConfChangeV2,
    /// The latest operation.
    pub(crate) submitted: Ticket,
    /// The latest that changed the term or vote.
    pub(crate) voted: Ticket,
    /// The state from which this run began: the host's own, or the snapshot if that is later.
    pub(crate) origin: SnapshotMetadata,
    /// A read that failed. raft-rs would panic on the error, so the node's next poll reports it.
    read_error: Mutex<Option<Error>>,
    /// A follower needs a snapshot, and the stored one is too old for it.
    snapshot_wanted: AtomicBool,
    /// The loss that the member announces. The record may forget it sooner.
    pub(crate) succession: Option<Succession>,
    pub(crate) confirmation: Confirmation,
    /// The history that came with the last snapshot.
    pub(crate) senders_history: History<u64>,
    /// The last durable entry that is known to be committed.
    commit: Position,
    /// Whether that has risen since the log was last asked to record it.
    is_commit_new: bool,
}

impl Store {
    /// What this open found, for the host's own log.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// The log's figures for metrics.
    pub fn stats(&self) -> Stats {
        self.log.stats()
    }

    /// Whether the disk has stalled: see `Config::stall_threshold`. The host is woken when a stall
    /// begins. A leader should then transfer its leadership.
    pub fn is_stalled(&self) -> bool {
        self.log.handle().is_stalled()
    }

    /// Whether the disk is `Config::queue_bytes_max` behind. The node then hands out nothing new
    /// until the disk has caught up, and the host should stop proposing.
    pub fn is_backlogged(&self) -> bool {
        self.log.handle().is_backlogged()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.log.handle().is_full()
    }

    /// The last entry that has been submitted.
    pub(crate) fn last(&self) -> Position {
        self.log.view().last()
    }

    pub(crate) fn check_lease(&self) -> Result<()> {
        Ok(self.log.handle().check_lease()?)
    }

    pub(crate) fn durable_ticket(&self) -> Result<Ticket> {
        Ok(self.log.handle().durable_ticket()?)
    }

    /// Whether the entries from `from` on can be read without a file.
    pub(crate) fn has_in_memory(&self, from: u64) -> bool {
        self.log.view().in_memory(Index(from), Index(from), 0).is_some()
    }

    pub(crate) fn open(
        place: Place,
        start: Start,
        settings: &Settings,
        wake: impl Fn() + Send + 'static,
    ) -> Result<Self> {
        let (dir, disk, id) = (place.name(), place.disk(), settings.raft.id);
        let seed_nonce = (start == Start::AcceptLoss).then(|| disk.nonce());
        let mut found = start.examine_at(place)?;
        let mut record = Record { member: id, ..Record::default() };
        record.snapshot.mut_metadata().set_conf_state(settings.founders.clone());
        if !found.fresh {
            let undecodable = || Error::Undecodable { what: "the record beside the vote".into() };
            record = Record::decode(&found.meta, id).ok_or_else(undecodable)?;
        }
        if record.member != id {
            let (owner, id) = (record.member.to_string(), id.to_string());
            return Err(Error::OtherMember { dir, owner, id });
        }
        if record.standing == Standing::Replaced && start != Start::AcceptLoss {
            return Err(Error::Replaced);
        }
        let was_confirmed = record.standing == Standing::Confirmed;
        let mut confirmation = Confirmation::at_open(start, &mut found, was_confirmed, disk)?;
        let founds_alone = start == Start::New && settings.founders.voters == [id];
        if settings.is_disk_vouched_for || founds_alone {
            confirmation.vouch();
        }
        // An accepted loss ends that standing together with its new term.
        if record.standing != Standing::Replaced {
            record.standing = Standing::of(&confirmation);
        }
        if found.is_salvaged {
            record.floor = Position::default();
        }
        if let Verdict::PossiblyLost { exact_mark, .. } = found.verdict {
            let whole_term = Position { term: found.meta.term, index: Index(u64::MAX) };
            record.floor = record.floor.max(exact_mark.unwrap_or(whole_term));
        }

        let snapshot = record.snapshot.get_metadata();
        let state = settings.persisted_state.as_ref().filter(|state| state.index > snapshot.index);
        let origin = state.unwrap_or(snapshot).clone();
        let applied = Position { term: Term(origin.term), index: Index(origin.index) };
        let base = found.terms.base().index;
        if applied.index < base {
            return Err(Error::StateBehindLog { applied: applied.index, base });
        }
        // The host may have got its state from elsewhere, with a term that the log has not seen.
        if record.hard_state.term < origin.term {
            record.hard_state.term = origin.term;
            record.hard_state.vote = raft::INVALID_ID;
        }
        // What was applied is committed. A log that lacks it starts again after it.
        let holds_applied = found.terms.term(applied.index) == Some(applied.term);
        if !holds_applied && could_follow(found.terms.last(), applied) {
            return Err(Error::StateContradictsLog { applied, last: found.terms.last() });
        }
        let last = if holds_applied { found.terms.last() } else { applied };
        // The saved commit index vouches for the log's own entries, so the state must not raise it.
        // If a power loss undid the reset and took the state, replaced entries would be applied.
        record.hard_state.commit = record.hard_state.commit.min(last.index.0);
        if found.is_salvaged || start == Start::AcceptLoss {
            // The operator has accepted that other entries take the place of committed ones.
            record.history = record.history.through(record.snapshot_position().index.0);
        } else if let Some(commit) = found.commit {
            record.extend_history(&found.terms, commit.index.0);
        }
        // The next entry will begin another term, so it is no write either.
        if let Some(succession) =
            record.succession.as_mut().filter(|it| it.first_led == last.index.0)
        {
            succession.first_led += 1;
        }
        let (verdict, succession) = (found.verdict.clone(), record.succession.clone());
        let mut log = MemberLog::accept(found, record.encode(), wake)?;
        let submitted = if holds_applied { Ticket(0) } else { log.reset(applied)? };
        let (voted, last_change, read_error, snapshot_wanted) = Default::default();
        let mut store = Self {
            log,
            verdict,
            record,
            last_change,
            submitted,
            voted,
            origin,
            read_error,
            snapshot_wanted,
            succession,
            confirmation,
            senders_history: History::default(),
            commit: Position::default(),
            is_commit_new: false,
        };
        let changed = store.record.last_change.index;
        if applied.index < changed && changed <= last.index {
            for entry in store.log.view().entries(changed, changed, 0)? {
                store.note_change(&entry::decode(entry)?);
            }
        }
        if let Some(nonce) = seed_nonce {
            store.begin_cluster(generation::begin(store.record.hard_state.term, nonce)?)?;
        }
        Ok(store)
    }

    /// Commits the whole log, followed by entries of `term` that leave this member as the only voter.
    ///
    /// The member is in doubt from the first save to the last, so after a crash it cannot campaign
    /// with half of those entries.
    fn begin_cluster(&mut self, term: u64) -> Result<()> {
        let mut seed = Seed::new(self.record.member, self.origin.get_conf_state());
        let (mut next, last) = (Index(self.origin.index + 1), self.log.view().last().index);
        while next <= last {
            for entry in self.log.view().entries(next, last, SCAN_BYTES)? {
                next = entry.index + 1;
                seed.note(&entry::decode(entry)?)?;
            }
        }
        let entries = seed.entries(term, last.0);
        let mut succession = Succession {
            old_term: self.record.hard_state.term,
            old_members: seed.others().collect(),
            first_led: last.0 + entries.len() as u64 + 1,
        };
        // An acceptance is interrupted, and repeated. If the member took the first attempt for its old
        // cluster, it would neither wait for a rival nor know one when it met it.
        if let Some(pending) = self.succession.take().filter(|it| last.0 <= it.first_led) {
            succession.old_term = pending.old_term;
            succession.old_members.extend(pending.old_members);
            succession.old_members.sort_unstable();
            succession.old_members.dedup();
        }
        self.succession = Some(succession);
        self.record.succession.clone_from(&self.succession);
        self.record.standing = Standing::of(&self.confirmation);
        self.record.hard_state.term = term;
        self.record.hard_state.vote = self.record.member;
        self.record.floor = Position { term: Term(term), index: Index(u64::MAX) };
        self.save()?;
        self.log.handle().room().wait()?;
        self.log.append(entries.iter().map(entry::encode).collect())?;
        self.record.hard_state.commit = self.log.view().last().index.0;
        self.record.floor = Position::default();
        self.save()?;
        Ok(self.log.handle().durable(self.submitted).wait()?)
    }

    /// Ends the announcements at the next restart, if the new cluster has taken the place of every old member.
    pub(crate) fn note_voters(&mut self, count: usize) -> Result<()> {
        match self.record.succession.take_if(|it| count > it.old_members.len()) {
            Some(_) => self.save(),
            None => Ok(()),
        }
    }

    /// Ends the sitting out in time.
    pub(crate) fn advance_confirmation(&mut self) {
        self.confirmation.advance(self.log.handle());
    }

    /// Records that the member is confirmed, if it now is, behind the entries that made it so.
    pub(crate) fn save_confirmation(&mut self, has_caught_up: bool) -> Result<()> {
        self.advance_confirmation();
        if has_caught_up {
            self.confirmation.confirm();
        }
        if self.confirmation.is_confirmed() && self.record.standing == Standing::Unconfirmed {
            self.record.standing = Standing::Confirmed;
            self.save()?;
        }
        Ok(())
    }

    /// Has the log's next ack mark record that the entries up to `index`, which are durable, are committed.
    pub(crate) fn note_commit(&mut self, index: Index) {
        if index > self.commit.index
            && let Some(term) = self.log.view().term(index)
        {
            self.commit = Position { term, index };
            self.is_commit_new = true;
            self.log.handle().set_commit(self.commit);
        }
    }

    /// Has the log record the commit even if no write follows. The next poll reports a log that has failed.
    pub(crate) fn flush_commit(&mut self) {
        if std::mem::take(&mut self.is_commit_new) {
            _ = self.log.handle().flush_commit();
        }
    }

    /// Records durably that this member's cluster has been replaced.
    ///
    /// A accepts a loss, and B and C stop when they hear of it. If a restart forgot that, they would
    /// elect a leader while A is out of reach, and both clusters would take writes.
    pub(crate) fn save_replaced(&mut self) -> Result<()> {
        self.record.standing = Standing::Replaced;
        self.save()?;
        Ok(self.log.handle().durable(self.submitted).wait()?)
    }

    /// Fails if a read has failed. What raft-rs has decided since then rests on missing entries,
    /// such as a campaign that overlooked a change of membership, and must not leave this node.
    pub(crate) fn check_reads(&mut self) -> Result<()> {
        let read_error = self.read_error.get_mut().unwrap_or_else(PoisonError::into_inner);
        read_error.take().map_or(Ok(()), Err)
    }

    pub(crate) fn take_snapshot_request(&mut self) -> bool {
        std::mem::take(self.snapshot_wanted.get_mut())
    }

    /// Submits what `ready` wants persisted. `commit` is the commit index that goes with it.
    pub(crate) fn persist(&mut self, ready: &Ready, commit: u64) -> Result<()> {
        let saved = &mut self.record.hard_state;
        let vote = ready.hs().filter(|new| (new.term, new.vote) != (saved.term, saved.vote));
        if let Some(new) = vote {
            (saved.term, saved.vote) = (new.term, new.vote);
        }
        let installs = !ready.snapshot().is_empty();
        if installs {
            self.record.snapshot = ready.snapshot().clone();
            let snapshot = self.record.snapshot_position();
            self.record.history.skip_to((snapshot.term.0, snapshot.index.0), &self.senders_history);
            let view = self.log.view();
            // Entries behind one that contradicts a snapshot can never commit.
            if view.term(snapshot.index) != Some(snapshot.term)
                && could_follow(view.last(), snapshot)
            {
                self.log.truncate_suffix(snapshot.index + 1)?;
            }
        }
        if vote.is_some() || installs {
            self.save()?;
            self.voted = self.submitted;
        }
        if installs {
            self.submitted = self.log.reset(self.record.snapshot_position())?;
        }

        let entries = ready.entries();
        if let Some(first) = entries.first().filter(|e| e.index <= self.log.view().last().index.0) {
            self.submitted = self.log.truncate_suffix(Index(first.index))?;
        }
        for run in entries.chunk_by(|_, next| next.get_entry_type() == EntryType::EntryNormal) {
            // A change of membership takes effect when it is applied. A node that restarted with
            // two in its log and neither known to be committed would campaign two changes behind.
            if run[0].get_entry_type() != EntryType::EntryNormal {
                self.note_change(&run[0]);
                self.record.hard_state.commit = commit.min(run[0].index - 1);
                self.save()?;
            }
            // A poll begins only when there is room, so only a later run can have to wait here.
            self.log.handle().room().wait()?;
            self.submitted = self.log.append(run.iter().map(entry::encode).collect())?;
        }
        Ok(())
    }

    /// A change that cannot be decoded changes nothing, since no host can apply it.
    fn note_change(&mut self, entry: &eraftpb::Entry) {
        self.record.last_change = Position { term: Term(entry.term), index: Index(entry.index) };
        self.last_change = entry::change_in(entry).ok().flatten().unwrap_or_default();
    }

    /// Records that the entries up to `index`, which are durable, are committed.
    pub(crate) fn save_commit(&mut self, index: u64) -> Result<()> {
        if self.record.hard_state.commit >= index {
            return Ok(());
        }
        self.record.hard_state.commit = index;
        self.save()
    }

    /// Makes `snapshot`, which is of this log, the latest, and prefix truncations all but `kept`
    /// entries under it.
    pub(crate) fn compact(&mut self, snapshot: Snapshot, kept: u64) -> Result<()> {
        let (bytes, bytes_max) = (snapshot.data.len(), SNAPSHOT_BYTES_MAX);
        if bytes > bytes_max {
            return Err(tidemark_log::Error::MetaTooLarge { bytes, bytes_max }.into());
        }
        let mut record = Record { snapshot, ..self.record.clone() };
        record.extend_history(&self.log.view().terms(), record.snapshot_position().index.0);
        self.log.save(record.encode())?;
        self.record = record;
        let through = self.record.snapshot_position().index.0.saturating_sub(kept);
        self.submitted = self.log.truncate_prefix(Index(through))?;
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        self.submitted = self.log.save(self.record.encode())?;
        Ok(())
    }
}

impl Drop for Store {
    /// A clean close erases the commit in the ack mark.
    fn drop(&mut self) {
        if self.record.extend_history(&self.log.view().terms(), self.commit.index.0) {
            _ = self.save();
        }
    }
}

impl raft::Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let mut hard_state = self.record.hard_state.clone();
        hard_state.commit = hard_state.commit.max(self.origin.index);
        Ok(RaftState::new(hard_state, self.origin.get_conf_state().clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.first_index()? {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let read = || -> Result<_> {
            let entries = self.log.view().entries(Index(low), Index(high - 1), bytes_max)?;
            entries.into_iter().map(entry::decode).collect()
        };
        let error = match read() {
            Ok(entries) => return Ok(entries),
            Err(error) => error,
        };
        // Sending entries to a follower can be put off, and the next heartbeat tries again.
        let may_postpone = context.can_async();
        if !(may_postpone && matches!(&error, Error::Log(cause) if cause.is_shortage())) {
            self.read_error.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(error);
        }
        if may_postpone {
            Err(StorageError::LogTemporarilyUnavailable.into())
        } else {
            Ok(Vec::new())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.view().term(Index(index)) {
            Some(term) => Ok(term.0),
            None if index < self.first_index()? => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.view().base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.view().last().index.0)
    }

    fn snapshot(&self, request_index: u64, to: u64) -> raft::Result<Snapshot> {
        let needed = request_index.max(self.log.view().base().index.0).max(1);
        if self.record.snapshot_position().index.0 < needed {
            self.snapshot_wanted.store(true, Ordering::Relaxed);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = self.record.snapshot.clone();
        admit_as_learner(snapshot.mut_metadata().mut_conf_state(), to);
        Ok(snapshot)
    }
}

/// Whether a log that ends at `last` may hold committed entries after `applied`.
///
/// A salvage has to guess the term of a missing entry. If the snapshot ends at that entry, the two
/// disagree, and a reset would drop every acknowledged entry behind it.
fn could_follow(last: Position, applied: Position) -> bool {
    last.index > applied.index && last.term >= applied.term
}

/// Names `recipient` in a snapshot's membership, if the snapshot is from before it was added.
///
/// raft-rs ignores a snapshot that does not name its recipient, so a member that was added after
/// the last compaction would never catch up. A learner counts in no quorum, so naming it early
/// changes no election or commit. The entry that really added it follows the snapshot, and gives it
/// its role.
fn admit_as_learner(members: &mut ConfState, recipient: u64) {
    let groups = [&members.voters, &members.voters_outgoing, &members.learners];
    if !groups.iter().any(|group| group.contains(&recipient)) {
        members.learners.push(recipient);
    }
}
