//! Hands the log whatever raft-rs and the other components have changed, and decides when to sync.
//!
//! There is one safe order: first the term, the vote and the identity, then any truncation, and then
//! the entries. So a crash never leaves an entry of a term that the disk does not know, or a
//! membership entry that the identity does not list.

use tidemark_kv::kind::Kind;
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Meta, Mode, Notice, Position, Term, Ticket};
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::node::action::Action;
use crate::node::context::{Context, Urgency};
use crate::saved::loss::Loss;
use crate::saved::membership::Membership;

/// How long a change that nothing waits for, such as a peer's witnessed progress, may go unsaved.
const LAZY_SAVE_TICKS: u64 = 7 * ELECTION_TICKS;

/// Entries that are in the in-memory log, and have yet to be submitted with [`LogWriter::write`].
#[must_use]
pub(crate) struct NewEntries {
    /// The last entry that is kept, if the new ones replace others.
    kept: Option<Position>,
    entries: Vec<Entry>,
}

impl NewEntries {
    /// Moves new entries from raft-rs to the in-memory log, and notes any membership or loss among them.
    pub fn take(cx: &mut Context) -> Self {
        let entries = cx.raft.take_new_entries();
        if entries.is_empty() {
            return Self { kept: None, entries };
        }
        note_pending_memberships(cx, &entries);
        let (kept, mode) = (cx.raft.store(&entries), cx.mode());
        note_void_entries(cx, &entries);
        note_openings(cx, &entries);
        if kept.is_some_and(|kept| cx.identity.doubt.lower_to_truncation(kept, mode)) {
            cx.request_save(Urgency::Prompt);
        }
        Self { kept, entries }
    }
}

fn note_pending_memberships(cx: &mut Context, entries: &[Entry]) {
    // This drops only the memberships whose entries an earlier truncation removed. The log will
    // have carried that one out before the next save.
    let log = cx.raft.log();
    cx.identity.pending.retain(|pending| log.holds(pending.position));
    for entry in entries.iter().filter(|entry| entry.kind == Kind::Membership as u8) {
        match Membership::decode(&entry.payload) {
            Ok(membership) if is_of_predecessor(cx, &membership) => {}
            Ok(membership) => cx.identity.pending.push(membership),
            Err(error) => cx.actions.push(Action::Quit(format!(
                "the membership at index {} cannot be read ({error}): upgrade this node",
                entry.index
            ))),
        }
        cx.request_save(Urgency::Prompt);
    }
}

/// A planned successor's log begins with the old cluster's entries, which a new disk is sent like any others.
///
/// D takes the old cluster's last entry for a pending membership of its own. Until D hears that it has committed, D
/// would count the old voters in its quorums.
fn is_of_predecessor(cx: &Context, membership: &Membership) -> bool {
    cx.membership().seeded.is_some_and(|it| membership.position.index < it.first_index)
}

fn note_openings(cx: &mut Context, entries: &[Entry]) {
    let is_strict = cx.mode() == Mode::Strict;
    mutant!(NoOpeningsIfRelaxed => if !is_strict { return });
    for entry in entries.iter().filter(|entry| entry.kind == Kind::Empty as u8) {
        cx.identity.openings.note(entry.term, link::hash_of(entry));
        if is_strict {
            cx.identity.pending_terms = cx.identity.history.pending_in(cx.raft.log().terms());
        }
        cx.request_save(if is_strict { Urgency::Prompt } else { Urgency::Lazy });
    }
}

/// Whoever stores void entries records the loss first, with the entries that opened terms just before.
///
/// A relaxed cluster loses the write at index 26. A is elected in doubt, opens its term there, and
/// dies once B has stored that one entry. B is elected in doubt too, and opens its term at 27. If only
/// the leader reported a loss, from its own first entry, nobody would report index 26.
fn note_void_entries(cx: &mut Context, entries: &[Entry]) {
    let is_void = |entry: &Entry| entry.kind == Kind::Void as u8;
    for run in entries.chunk_by(|a, b| is_void(a) == is_void(b)).filter(|run| is_void(&run[0])) {
        let terms = cx.log().terms();
        let opens_term = |index: Index| terms.term(index - 1) != terms.term(index);
        let mut from = run[0].index;
        while from.0 > 1 && opens_term(from - 1) {
            from = from - 1;
        }
        cx.note_losses(&Loss { from, through: run[run.len() - 1].index }.into());
    }
}

/// Remembers what was last handed to the log.
pub(crate) struct LogWriter {
    saved_term_and_vote: (Term, Option<u64>),
    saved_at: u64,
    /// The term of the commit that the last save has recorded.
    saved_commit_term: Term,
    last_sync: Ticket,
    /// The commit that the last append or sync has taken to the ack mark, and its tick.
    marked_commit: (Index, u64),
    /// The save after which the node restarts.
    restart_after: Option<Ticket>,
}

impl LogWriter {
    pub fn new(cx: &Context) -> Self {
        Self {
            saved_term_and_vote: (cx.raft.term(), cx.raft.vote()),
            saved_at: 0,
            saved_commit_term: cx.identity.committed.term,
            last_sync: Ticket(0),
            marked_commit: (cx.identity.committed.index, 0),
            restart_after: None,
        }
    }

    /// Submits everything that has changed, in the safe order.
    pub fn write(&mut self, cx: &mut Context, NewEntries { kept, entries }: NewEntries) {
        if self.has_unsaved_vote(cx) || cx.requested_save() >= Some(Urgency::Prompt) {
            self.save(cx);
        }
        if let Some(kept) = kept {
            cx.durability.truncate_suffix(kept.index + 1, &mut cx.actions);
        }
        if !entries.is_empty() {
            self.append(cx, entries);
        }
        assert_eq!(cx.durability.submitted(), cx.last().index, "every entry goes to the log");
    }

    pub fn tick(&mut self, cx: &mut Context) {
        cx.durability.tick();
        Self::note_commit(cx);
        let is_due = cx.now >= self.saved_at + LAZY_SAVE_TICKS || self.has_unsaved_commit_term(cx);
        if is_due && cx.durability.stuck_ticks() < 2 && cx.requested_save() == Some(Urgency::Lazy) {
            self.save(cx);
        }
        // A log that has fallen idle writes one more ack mark, for its last commit.
        let (marked, at) = self.marked_commit;
        if cx.mode() == Mode::Strict && cx.durable_commit() > marked && cx.now > at + 1 {
            self.sync(cx);
        }
    }

    /// After a crash, a relaxed node compares only the terms in which it has saved a commit.
    ///
    /// X is killed a second after the first sales of term 3. The others are rolled back, and open term 3 again.
    /// With a commit of term 2, X would see no difference, take their state, and erase the only copy.
    fn has_unsaved_commit_term(&self, cx: &Context) -> bool {
        mutant!(SaveCommitTermLate => return false);
        cx.mode() == Mode::Relaxed && cx.identity.committed.term > self.saved_commit_term
    }

    /// Puts how far the log is committed and durable into the identity, to be saved before long.
    pub fn note_commit(cx: &mut Context) {
        if let Some(committed) = cx.log().position(cx.durable_commit())
            && committed.index > cx.identity.committed.index
        {
            cx.identity.committed = committed;
            if cx.mode() == Mode::Strict {
                // A crash must not leave a log that starts in a term which the history has yet to name.
                if cx.identity.history.last_term() != Some(committed.term) {
                    cx.request_save(Urgency::Prompt);
                }
                cx.identity.history.extend(cx.raft.log().terms(), committed);
                crate::safety::fork::keep_round_samples(cx);
            }
            cx.request_save(Urgency::Lazy);
        }
    }

    /// Takes a notice from the log. Returns whether it told of any progress.
    pub fn handle_notice(&mut self, cx: &mut Context, notice: &Notice) -> bool {
        match *notice {
            Notice::Written { ticket } => cx.durability.handle_written(ticket),
            Notice::Synced { ticket } => cx.durability.handle_synced(ticket),
            Notice::Durable { ticket } => {
                cx.durability.handle_durable(ticket);
                cx.saved_meetings.handle_durable(ticket);
                if cx.saved_starts.handle_durable(ticket, &cx.identity) {
                    cx.request_save(Urgency::Prompt);
                }
                if self.restart_after.take_if(|save| *save <= ticket).is_some() {
                    cx.actions.push(Action::Restart);
                }
            }
            // A reset may have overtaken the truncation.
            Notice::PrefixTruncated { base } if cx.log().holds(base) => {
                cx.raft.truncate_prefix(base.index);
            }
            _ => return false,
        }
        true
    }

    pub fn sync(&mut self, cx: &mut Context) {
        self.marked_commit = (cx.durable_commit(), cx.now);
        self.last_sync = cx.durability.sync(&mut cx.actions);
    }

    /// Saves the identity, and asks the host to restart once that is durable.
    pub fn save_and_restart(&mut self, cx: &mut Context) {
        self.restart_after = Some(self.save(cx));
    }

    fn has_unsaved_vote(&self, cx: &Context) -> bool {
        (cx.raft.term(), cx.raft.vote()) != self.saved_term_and_vote
    }

    fn save(&mut self, cx: &mut Context) -> Ticket {
        let urgency = cx.take_requested_save();
        let is_binding = urgency == Some(Urgency::Binding) || self.has_unsaved_vote(cx);
        let (term, vote) = (cx.raft.term(), cx.raft.vote());
        self.saved_term_and_vote = (term, vote);
        self.saved_at = cx.now;
        self.saved_commit_term = cx.identity.committed.term;
        cx.identity.note_running(cx.time_of_day / 1_000_000);
        let meta = Meta { term, vote, host: cx.identity.encode() };
        let ticket = if is_binding {
            cx.durability.save_binding(meta, &mut cx.actions)
        } else {
            cx.durability.save(meta, &mut cx.actions)
        };
        cx.saved_starts.note_save(ticket, &cx.identity);
        cx.saved_meetings.note_save(ticket, &cx.identity.meetings);
        ticket
    }

    fn append(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        let last = entries[entries.len() - 1].position();
        assert!(last.term <= self.saved_term_and_vote.0, "a term is saved before its entries");
        let previous_term = cx.log().terms().term(entries[0].index - 1);
        // A strict log syncs every append unasked.
        let needs_sync = cx.mode() == Mode::Relaxed
            && (add_barriers(cx, previous_term, &entries)
                || self.is_window_closing(cx, last.index));
        self.marked_commit = (cx.durable_commit(), cx.now);
        cx.durability.append(entries, &mut cx.actions);
        if needs_sync {
            self.sync(cx);
        }
    }

    /// Syncs well before the ack window closes, so that acknowledgements never wait for it.
    fn is_window_closing(&self, cx: &Context, last: Index) -> bool {
        last.0 - cx.durability.durable().0 > cx.ack_window() / 2
            && cx.durability.is_durable(self.last_sync)
    }
}

/// Sets a barrier at each entry that needs one, and returns whether any does.
fn add_barriers(cx: &mut Context, mut previous_term: Option<Term>, entries: &[Entry]) -> bool {
    let mut has_barrier = false;
    for entry in entries {
        if must_be_durable_before_ack(cx, previous_term, entry) {
            cx.durability.add_barrier(entry.index);
            has_barrier = true;
        }
        previous_term = Some(entry.term);
    }
    has_barrier
}

/// Even in relaxed mode, three kinds of entry are acknowledged only when they are durable.
///
/// One is the first entry of a term. If a majority lost it in a power cut, a log of an older term
/// could win, and the void entries of that winner might not cover the indexes that were lost.
///
/// Another is a membership, and whatever follows it until this node has adopted it. Those entries
/// may commit with a new voter, whom this node would not know to ask after it had lost power.
///
/// The third is a change of users. A power cut would otherwise give back a right whose revocation was acknowledged.
fn must_be_durable_before_ack(cx: &Context, previous_term: Option<Term>, entry: &Entry) -> bool {
    mutant!(NoSyncBarrier => return false);
    previous_term != Some(entry.term)
        || cx.identity.pending.iter().any(|pending| pending.position.index <= entry.index)
        || changes_rights(entry)
}

fn changes_rights(entry: &Entry) -> bool {
    mutant!(AckUnsyncedRights => return false);
    tidemark_kv::changes_policy(entry)
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;
    use tidemark_log::Op;

    use super::*;
    use crate::protocol::entry::raft_entry;
    use crate::protocol::message::RaftMessage;
    use crate::testing::{at, context, message_from};

    fn operations(cx: &mut Context) -> Vec<&'static str> {
        let name = |action| match action {
            Action::Log { op: Op::Save(_), .. } => "save",
            Action::Log { op: Op::TruncateSuffix { .. }, .. } => "truncate",
            Action::Log { op: Op::Append(_), .. } => "append",
            Action::Log { op: Op::Sync, .. } => "sync",
            Action::Restart => "restart",
            other => panic!("{other:?}"),
        };
        cx.actions.drain(..).map(name).collect()
    }

    #[test]
    fn a_new_leaders_entries_follow_the_term_and_the_truncation_and_wait_for_an_fsync() {
        let mut cx = context(Mode::Relaxed, 3);
        let mut writer = LogWriter::new(&cx);
        cx.raft.step(RaftMessage {
            log_term: 1,
            index: 8,
            entries: vec![raft_entry(at(2, 9), Kind::Empty as u8, "".into())].into(),
            ..message_from(1, MessageType::MsgAppend, 2)
        });
        let entries = NewEntries::take(&mut cx);
        writer.write(&mut cx, entries);
        assert_eq!(operations(&mut cx), ["save", "truncate", "append", "sync"]);

        writer.handle_notice(&mut cx, &Notice::Written { ticket: Ticket(4) });
        assert_eq!(cx.durability.acknowledgeable().index(), Index(8));
        writer.handle_notice(&mut cx, &Notice::Durable { ticket: Ticket(4) });
        assert_eq!(cx.durability.acknowledgeable().index(), Index(9));
    }

    #[test]
    fn a_restart_waits_until_its_save_is_durable() {
        let mut cx = context(Mode::Strict, 3);
        let mut writer = LogWriter::new(&cx);
        writer.save_and_restart(&mut cx);
        writer.handle_notice(&mut cx, &Notice::Synced { ticket: Ticket(1) });
        assert_eq!(operations(&mut cx), ["save"]);
        writer.handle_notice(&mut cx, &Notice::Durable { ticket: Ticket(1) });
        assert_eq!(operations(&mut cx), ["restart"]);
    }
}
