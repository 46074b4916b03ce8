//! From raft-rs to the log, and the log's notices back.
//!
//! After every step, `settle` hands the log what changed, in the one safe order: the term, vote
//! and memberships; then the cut; then the entries.

use tidemark_log::{Entry, Index, Meta, Mode, Notice, Op, Position, Term, Terms, Ticket};

use super::Replica;
use crate::config::ELECTION_TICKS;
use crate::storage::{log_entry, weight};
use crate::{Action, Kind, Membership, Mutant, Rejoin};

/// How long a change that nothing waits for, such as what was witnessed, may go unsaved.
const LAZY_SAVE_TICKS: u64 = 7 * ELECTION_TICKS;

/// Whether the identity has changed since it was last handed to the log, and how much it matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unsaved {
    Nothing,
    /// Save it some time.
    Lazy,
    /// Save it before anything else is written.
    Prompt,
    /// And send no Raft message until that is durable.
    Binding,
}

pub(super) struct Saved {
    term: Term,
    vote: Option<u64>,
    unsaved: Unsaved,
    at_tick: u64,
    /// The flush that was last asked for.
    flush: Ticket,
    /// The save after which the node restarts.
    rejoin: Option<Ticket>,
    /// Ticks for which the log has owed a flush and delivered none.
    pub stuck_ticks: u64,
}

impl Saved {
    pub fn new(term: Term, vote: Option<u64>) -> Self {
        let (unsaved, flush) = (Unsaved::Nothing, Ticket(0));
        Self { term, vote, unsaved, at_tick: 0, flush, rejoin: None, stuck_ticks: 0 }
    }
}

impl Replica {
    /// Takes a notice from the log. A failure is the host's to deal with: the node must stop.
    pub fn handle_notice(&mut self, notice: &Notice) {
        self.settle();
        match *notice {
            Notice::Written { ticket } => self.durability.handle_written(ticket),
            Notice::Synced { ticket } => {
                self.durability.handle_synced(ticket);
                self.saved.stuck_ticks = 0;
            }
            Notice::Durable { ticket } => {
                self.durability.handle_durable(ticket);
                self.saved.stuck_ticks = 0;
                if self.saved.rejoin.take_if(|rejoin| *rejoin <= ticket).is_some() {
                    self.actions.push(Action::Restart);
                }
            }
            // A reset may have overtaken the trim.
            Notice::PrefixTruncated { base } if self.storage().holds(base) => {
                self.raft.mut_store().trim(base.index);
            }
            _ => return,
        }
        if let Some(held) = self.storage().position(self.durability.acknowledgeable()) {
            self.raft.on_persist_entries(held.index.0, held.term.0);
        }
        self.commit_early();
        self.raft.mut_store().evict(self.durability.written(), self.config.recent_bytes_max);
        self.end_doubt_if_caught_up();
        self.settle();
    }

    /// Asks the log to flush now, for a host that waits to flush the state.
    pub fn sync_log(&mut self) {
        self.settle();
        self.saved.flush = self.submit(Op::Sync);
    }

    pub(super) fn tick_persist(&mut self) {
        let owed = self.durability.durable() < self.last().index || self.durability.is_saving();
        self.saved.stuck_ticks = if owed { self.saved.stuck_ticks + 1 } else { 0 };
        let due = self.now >= self.saved.at_tick + LAZY_SAVE_TICKS && self.saved.stuck_ticks < 2;
        if due && self.saved.unsaved == Unsaved::Lazy {
            self.save();
        }
    }

    pub(super) fn note_unsaved(&mut self, unsaved: Unsaved) {
        self.saved.unsaved = self.saved.unsaved.max(unsaved);
    }

    pub(super) fn submit(&mut self, op: Op) -> Ticket {
        let ticket = self.durability.issue();
        self.actions.push(Action::Log { op, ticket });
        ticket
    }

    /// Stops taking part, and restarts once the disk says what the next boot must do.
    pub(super) fn renew(&mut self, rejoin: Rejoin, why: &str) {
        if self.identity.rejoin.is_some() {
            return;
        }
        if rejoin == Rejoin::Wipe {
            tracing::error!("{why}; setting the log and state aside to rejoin");
        } else {
            tracing::warn!("{why}; rejoining as a learner under a new id");
        }
        self.identity.rejoin = Some(rejoin);
        self.step_down();
        self.saved.rejoin = Some(self.save());
    }

    /// Brings the log, the membership and our own view of the role into line with raft-rs.
    pub(super) fn settle(&mut self) {
        self.follow_role();
        let (kept, entries) = self.take_unstable();
        self.adopt_committed_membership();

        if (self.term(), self.vote()) != (self.saved.term, self.saved.vote) {
            self.note_unsaved(Unsaved::Binding);
        }
        if self.saved.unsaved >= Unsaved::Prompt {
            self.save();
        }
        if let Some(kept) = kept {
            self.submit(Op::TruncateSuffix { from: kept + 1 });
            self.durability.note_cut(kept);
        }
        if !entries.is_empty() {
            self.append(entries);
        }
    }

    /// Empties the log, to go on after `base`, which is committed and not in it.
    pub(super) fn restart_log(&mut self, base: Position) {
        let kept = self.committed().index;
        if self.raft.term < base.term.0 {
            self.raft.become_follower(base.term.0, raft::INVALID_ID);
        } else if self.raft.state != raft::StateRole::Follower {
            self.step_down();
        }
        self.settle();

        self.submit(Op::Reset(base));
        self.durability.note_cut(kept);
        self.durability.note_append(base.index, 0);
        self.durability.note_barrier(kept + 1);
        self.durability.note_barrier(base.index);
        let log = &mut self.raft.raft_log;
        log.store = crate::storage::Storage::new(Terms::new(base));
        log.unstable.offset = base.index.0 + 1;
        log.persisted = log.persisted.min(kept.0);
        log.committed = base.index.0;
        log.applied = base.index.0;
    }

    /// Removes entries that are not committed, although no leader has replaced them.
    pub(super) fn cut_log(&mut self, from: Index) {
        self.settle();
        self.submit(Op::TruncateSuffix { from });
        self.durability.note_cut(from - 1);
        let log = &mut self.raft.raft_log;
        log.store.cut(from);
        log.unstable.offset = from.0;
        log.persisted = log.persisted.min(from.0 - 1);
    }

    fn vote(&self) -> Option<u64> {
        (self.raft.vote != raft::INVALID_ID).then_some(self.raft.vote)
    }

    fn save(&mut self) -> Ticket {
        let (term, vote) = (self.term(), self.vote());
        let binding = self.saved.unsaved == Unsaved::Binding
            || (term, vote) != (self.saved.term, self.saved.vote);
        let ticket = self.submit(Op::Save(Meta { term, vote, host: self.identity.encode() }));
        if binding {
            self.durability.note_binding_save((term, vote.is_some()));
        }
        self.saved.term = term;
        self.saved.vote = vote;
        self.saved.unsaved = Unsaved::Nothing;
        self.saved.at_tick = self.now;
        ticket
    }

    /// Moves new entries from raft-rs to the storage. If they replace others, also returns the
    /// last index that is kept.
    fn take_unstable(&mut self) -> (Option<Index>, Vec<Entry>) {
        let entries: Vec<Entry> =
            self.raft.raft_log.unstable_entries().iter().map(log_entry).collect();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return (None, entries);
        };
        self.raft.raft_log.stable_entries(last.index.0, last.term.0);

        // Pending memberships are dropped only if an earlier cut, which the log will have carried
        // out before the next save, removed their entries.
        let storage = self.raft.store();
        self.identity.pending.retain(|pending| storage.holds(pending.position));
        for entry in entries.iter().filter(|entry| entry.kind == Kind::Membership as u8) {
            match Membership::decode(&entry.payload) {
                Ok(membership) => self.identity.pending.push(membership),
                Err(error) => self.actions.push(Action::Quit(format!(
                    "the membership at index {} cannot be read ({error}): upgrade this node",
                    entry.index
                ))),
            }
            self.note_unsaved(Unsaved::Prompt);
        }

        let kept = (first.index <= self.last().index).then(|| first.index - 1);
        if kept.is_some() {
            self.raft.mut_store().cut(first.index);
            // Rule 4: whatever this node flushed beyond the cut was never committed.
            if self.config.tier == Mode::Relaxed && self.identity.doubt.ack_mark > Some(self.last())
            {
                self.identity.doubt.ack_mark = Some(self.last());
                self.note_unsaved(Unsaved::Prompt);
            }
        }
        for entry in &entries {
            self.raft.mut_store().append(entry.clone());
        }
        (kept, entries)
    }

    fn append(&mut self, entries: Vec<Entry>) {
        let last = entries[entries.len() - 1].index;
        let bytes = entries.iter().map(weight).sum();
        let mut flush = false;
        if self.config.tier == Mode::Relaxed {
            let mut term = self.storage().terms.term(entries[0].index - 1);
            for entry in &entries {
                let opens_term = term.replace(entry.term) != Some(entry.term);
                // A membership, and whatever follows it until this node has adopted it. Those may
                // commit with a new voter, whom this node would not ask if it then lost power.
                let reshaping =
                    self.identity.pending.iter().any(|it| it.position.index <= entry.index);
                if (opens_term || reshaping) && crate::lacks(Mutant::NoSyncBarrier) {
                    self.durability.note_barrier(entry.index);
                    flush = true;
                }
            }
            // Flush well before the window closes, so that acknowledgements never wait for it.
            flush |= last.0 - self.durability.durable().0 > self.window() / 2
                && self.durability.is_durable(self.saved.flush);
        } else {
            // A new leader sends a follower nothing more until its first append is durable there.
            let opens_term = self.storage().terms.term(entries[0].index - 1) != Some(self.term());
            flush = opens_term || !self.expects_early_commit();
        }
        self.submit(Op::Append(entries));
        self.durability.note_append(last, bytes);
        if flush {
            self.saved.flush = self.submit(Op::Sync);
        }
    }

    pub(super) fn window(&self) -> u64 {
        self.membership().cluster.map_or(0, |cluster| cluster.window)
    }
}
