//! Strict tier: followers tell the leader what they have synced, and the leader commits early.
//!
//! raft-rs hears only of durable entries, so whatever it commits by itself is safe. The rules are
//! in [`crate::early_commit`].

use raft::ProgressState;
use tidemark_log::{Index, Mode, Position};

use super::Replica;
use crate::early_commit::{self, Testimony};
use crate::{DiskId, Member, Mutant};

impl Replica {
    /// The highest index that may count towards an early commit on this node's word.
    ///
    /// It stops short of any membership that this node has not adopted. The early quorums of two
    /// successive memberships overlap too little: if four of five voters sync entry 10 and one of
    /// the four is removed, the rest would conclude that three copies cannot have committed it.
    /// So a membership commits only once it is durable, which marks every entry before it, and
    /// whoever syncs a later entry can tell a candidate of the new membership.
    pub(super) fn early_commit_limit(&self) -> Index {
        let unadopted = self.identity.pending.iter().map(|it| it.position);
        let first = unadopted.filter(|position| self.storage().holds(*position)).min();
        match first {
            Some(first) if crate::lacks(Mutant::EarlyCommitPastMembership) => first.index - 1,
            _ => self.last().index,
        }
    }

    /// Whether new entries are likely to commit early. If not, their mark is needed at once.
    pub(super) fn expects_early_commit(&self) -> bool {
        let voters = || self.membership().voters();
        let answers = |voter: &&Member| {
            voter.disk == self.identity.disk || self.peers.present(voter, self.now).is_some()
        };
        voters().filter(answers).count() >= early_commit::quorum(voters().count())
            && self.early_commit_limit() == self.last().index
    }

    /// A follower has synced this leader's log as far as `position`.
    pub(super) fn handle_synced(&mut self, from: DiskId, position: Position) {
        self.settle();
        if !self.storage().holds(position) {
            return;
        }
        let Some(leading) = &mut self.leading else { return };
        leading.note_synced(from, position.index);
        self.commit_early();

        // The appends have left the follower's queue, so more may be sent.
        let last = self.last().index;
        if let Some(progress) = self.raft.mut_prs().get_mut(from.0)
            && progress.state == ProgressState::Replicate
        {
            progress.ins.free_to(position.index.0);
            if progress.next_idx <= last.0 {
                self.raft.send_append(from.0);
            }
        }
    }

    /// Commits what enough voters have synced, if this node leads.
    pub(super) fn commit_early(&mut self) {
        if self.leading.is_none() || self.config.tier != Mode::Strict {
            return;
        }
        let synced = self.membership().voters().map(|voter| self.synced_on(voter.disk)).collect();
        let Some(index) = early_commit::synced_by_quorum(synced) else { return };
        let index = index.min(self.early_commit_limit());
        // As in Raft, only an entry of the leader's own term commits by being counted.
        let term = self.raft.term;
        if self.raft.raft_log.maybe_commit(index.0, term) && self.raft.should_bcast_commit() {
            self.raft.bcast_append();
        }
    }

    /// How far this leader knows a member to have synced its log.
    pub(super) fn synced_on(&self, disk: DiskId) -> Index {
        if disk == self.identity.disk {
            return self.durability.synced();
        }
        let durable = self.raft.prs().get(disk.0).map_or(0, |progress| progress.matched);
        let synced = self.leading.as_ref().map_or(Index(0), |leading| leading.synced(disk));
        synced.max(Index(durable))
    }

    /// What a voter that does not vote for a log that ends at `last` says about later entries.
    ///
    /// A voter that refuses only because it is in doubt has lost them. A disk that is gone may still
    /// hold them: if two intact copies were merely unmounted and the other two damaged, taking the
    /// first two for lost would elect a leader without an acknowledged write.
    pub(super) fn testimony_without_vote(&self, voter: &Member, last: Position) -> Testimony {
        let only_doubts = (self.peers.present(voter, self.now))
            .is_some_and(|report| report.last <= last && report.doubt > Some(last));
        if only_doubts { Testimony::MayHaveLost } else { Testimony::MayHold }
    }
}
