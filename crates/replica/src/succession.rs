//! Decides whether a node gives up its history for one that an operator recovered.
//!
//! `tidemark recover --accept-loss` starts a new history from one disk. The other nodes must set
//! their data aside to join it. That is right if the cluster is stuck, and loses acknowledged writes
//! if it is not: the disk may be a stale copy, or the outage may have ended since. So a recovery
//! gives no orders. Each node decides for itself, from its own [`Stake`] and those of the nodes of
//! its history that answer. The first row that matches applies.
//!
//! | Condition | Decision |
//! |---|---|
//! | The recovered node has no voter's seat in our membership | refuse |
//! | One of us has a leader, or had one recently | refuse |
//! | This node holds nothing, and the recovery is established | join |
//! | One of us has had a leader while this recovery was running | refuse |
//! | By the clock, one of us has taken entries since the recovery was made | refuse |
//! | Others of us may not have been heard yet | listen |
//! | No voter of the recovery has an intact log and state | refuse |
//! | The recovered disk held everything that we hold | join |
//! | Our silent voters could still complete an election | refuse |
//! | All that the recovery lacks is from the last term that it holds | join |
//! | Otherwise | refuse |
//!
//! A recovery is *established* once a majority of its seats has joined it. It serves nothing before
//! that. Every committed write is on a majority too, so the recovery cannot be established without
//! the consent of a node that was given that write, or of an empty disk in its place.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::{DiskId, Membership, RecoveryEpoch, Role};

/// What one node stands to lose by joining another history. It is part of every status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stake {
    /// The end of its log.
    pub last: Position,
    /// Whether its log may hold writes of its own epoch. An epoch takes none before it is established.
    pub epoch_took_writes: bool,
    /// Whether it has a leader that can take writes, or had one recently.
    pub has_leader: bool,
    /// The [id](RecoveryEpoch::id) of a recovery that it has seen running while it had such a leader.
    pub outlived: Option<DiskId>,
    /// When it last took entries from such a leader, in microseconds since 1970.
    pub wrote_at: Option<u64>,
}

/// What a node knows when it hears of a recovery.
#[derive(Clone, Debug)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(crate) struct Survey<'a> {
    pub membership: &'a Membership,
    /// The stake of this node, and of each other node of its history that answers.
    pub stakes: Vec<Stake>,
    /// Whether this node has never been a member and has no data.
    pub holds_nothing: bool,
    /// Whether no leader could be elected even if every silent voter returned.
    pub is_stuck: bool,
    /// Whether every seat answers.
    pub all_answer: bool,
    /// Whether the recovery has been heard for long enough that a working cluster would have been
    /// heard too, and would have elected a leader.
    pub has_listened: bool,
    /// Whether a voter of the recovery answers whose log and state are intact.
    pub recovery_is_intact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Join,
    Listen,
    Refuse(Refusal),
}

/// Why a node keeps its history although it has heard of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The recovered node has no voter's seat in the cluster.
    NoSeat,
    /// The cluster has a leader.
    Working,
    /// The cluster has had a leader since the recovery.
    Outlived,
    /// The recovered disk has been damaged since it was recovered.
    Damaged,
    /// The cluster holds entries that the recovery lacks, and works again once more nodes return.
    CanGoOn,
    /// The cluster is stuck, but another disk is much further along than the recovered one.
    HoldsMore,
}

/// Applies the table at the top of this module to a recovery that `speaker` reports.
pub(crate) fn decide(ours: &Survey<'_>, speaker: &str, recovered: &Membership) -> Decision {
    if !has_voters_seat(ours.membership, speaker) {
        return Decision::Refuse(Refusal::NoSeat);
    }
    if ours.is_working() {
        return Decision::Refuse(Refusal::Working);
    }
    if ours.holds_nothing && recovered.is_established() {
        return Decision::Join;
    }
    if ours.has_outlived(recovered.epoch) || ours.has_written_since(recovered) {
        return Decision::Refuse(Refusal::Outlived);
    }
    if !ours.has_heard_enough() {
        return Decision::Listen;
    }
    if !ours.can_copy_recovery() {
        return Decision::Refuse(Refusal::Damaged);
    }
    if ours.is_covered_by(recovered.epoch) {
        return Decision::Join;
    }
    if ours.can_go_on() {
        return Decision::Refuse(Refusal::CanGoOn);
    }
    if ours.exceeds_only_within_last_term(recovered.epoch) {
        return Decision::Join;
    }
    Decision::Refuse(Refusal::HoldsMore)
}

/// Only a node in the seat of a voter, or of a voter to be, can ask us to give up our history.
///
/// A member is removed, and its disk is recovered months later. It still lists us as its peers.
pub(crate) fn has_voters_seat(ours: &Membership, name: &str) -> bool {
    ours.members.iter().any(|it| *it.name == *name && (it.role == Role::Voter || it.promote))
}

impl Survey<'_> {
    /// A cluster that has a leader needs no recovery.
    ///
    /// A is recovered during an outage, B to E return and sell slots, and then A starts. The other
    /// nodes' stakes count too, since B may have just restarted and not know the leader yet.
    fn is_working(&self) -> bool {
        mutant!(JoinRecoveryWithLeader => return false);
        self.stakes.iter().any(|stake| stake.has_leader)
    }

    /// A recovery that the cluster has worked beside stays refused, also in a later outage.
    ///
    /// A forgotten recovered node runs for a week beside the working cluster. Then two disks fail.
    /// The operator accepted no loss of that week's writes.
    fn has_outlived(&self, recovered: RecoveryEpoch) -> bool {
        mutant!(ForgetOutlivedRecovery => return false);
        self.stakes.iter().any(|stake| stake.outlived.is_some() && stake.outlived == recovered.id())
    }

    /// The operator accepted the loss of no write that was made after the recovery.
    ///
    /// A is recovered and left off, while B to E go on selling in the same term. Later all five
    /// start, and the disks of B and C mount late, so that D and E look stuck. Nothing but the time
    /// tells their sales from writes that A had missed before it was recovered.
    ///
    /// A recovery's indexes start at the time when it was made, in microseconds, or higher. A wrong
    /// clock can only make this rule ask for the operator needlessly, or leave it to the other rules.
    fn has_written_since(&self, recovered: &Membership) -> bool {
        self.stakes.iter().any(|stake| stake.wrote_at > Some(recovered.position.index.0))
    }

    /// A node that has just started hears the others before it decides.
    ///
    /// B lags, restarts, and hears the recovered A a moment before it hears C, D and E at work.
    fn has_heard_enough(&self) -> bool {
        self.has_listened || (self.all_answer && !self.can_go_on())
    }

    /// A node gives up its data only for a recovery that can give it a copy.
    ///
    /// A is recovered, and then loses its state. B holds the only other copy of the ledger.
    fn can_copy_recovery(&self) -> bool {
        self.recovery_is_intact
    }

    /// Whether joining loses nothing that is on any of our disks.
    fn is_covered_by(&self, recovered: RecoveryEpoch) -> bool {
        self.stakes.iter().all(|stake| self.is_stake_covered(stake, recovered))
    }

    /// Positions are compared only within the epoch that the recovered disk came from.
    ///
    /// Every recovery raises the term and the index, so by position alone a stale disk that was
    /// recovered twice would seem to hold everything.
    fn is_stake_covered(&self, stake: &Stake, recovered: RecoveryEpoch) -> bool {
        let epoch = self.membership.epoch;
        if stake.last == Position::default() {
            true
        } else if recovered.parent == epoch.id() {
            stake.last <= recovered.held()
        } else {
            let have_one_parent = epoch.parent == recovered.parent;
            !stake.epoch_took_writes && have_one_parent && epoch.held() <= recovered.held()
        }
    }

    /// Silence proves nothing: a history that its silent voters could revive is kept.
    ///
    /// B, C and D sell slots and are shut down. B starts first, and hears only the recovered A.
    /// A rival recovery that has taken no writes is never worth waiting for.
    fn can_go_on(&self) -> bool {
        mutant!(AbandonRevivableHistory => return false);
        !self.is_stuck && self.stakes.iter().any(|stake| stake.epoch_took_writes)
    }

    /// The operator accepted the loss of the writes that the recovered disk missed. Entries of a
    /// later term show that the cluster elected a leader without that disk, perhaps since then.
    ///
    /// That holds even for an established recovery. A is recovered and left off, while B to E sell
    /// slots. Later B and C start with their disks unmounted, and give A its majority. D and E look
    /// stuck, and must keep those sales all the same.
    fn exceeds_only_within_last_term(&self, recovered: RecoveryEpoch) -> bool {
        mutant!(JoinRecoveryOfOlderTerm => return true);
        recovered.parent == self.membership.epoch.id()
            && self.stakes.iter().all(|stake| stake.last.term <= recovered.held().term)
    }
}

/// An empty disk joins a recovery that is not established only once it has listened for the
/// history that the recovery would replace. If it hears that history, it joins that one instead.
///
/// A is a stale recovery and B has joined it, while C, D and E work. C's disk is replaced. If it
/// joined A, which it happened to hear first, the stale history would have a majority.
pub(crate) fn empty_disk_may_join(
    history: &Membership,
    all_answer: bool,
    has_listened: bool,
) -> bool {
    history.is_established() || all_answer || has_listened
}

/// A node that joined a recovery leaves it again if the history that it gave up turns out to work,
/// and the recovery has taken no writes. It holds only a copy of the recovered disk, so nothing is
/// lost. The recovered node itself stays, since only its operator knows why it was recovered.
///
/// B lagged, heard only the stale A, and joined it. C, D and E return and work. If B stayed, the
/// cluster could survive no further fault, and one empty disk could give A its majority.
pub(crate) fn should_return(ours: &Survey<'_>, disk: DiskId, speaker: &str, theirs: Stake) -> bool {
    theirs.has_leader
        && has_voters_seat(ours.membership, speaker)
        && ours.membership.epoch.id() != Some(disk)
        && !ours.stakes.iter().any(|stake| stake.epoch_took_writes)
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoSeat => "the recovered node is not one of the cluster's voters",
            Self::Working => "the cluster has a leader and takes writes",
            Self::Outlived => "the cluster has taken writes since the recovery",
            Self::Damaged => "the recovered node's log or state is damaged",
            Self::CanGoOn => {
                "the cluster holds entries that the recovery lacks, and can still elect a leader"
            }
            Self::HoldsMore => {
                "the cluster holds entries of a later term than the recovery, so the node with \
                 the longest log is the one to recover"
            }
        })
    }
}

#[cfg(test)]
mod tests;
