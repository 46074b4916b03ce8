//! Why a node cannot serve, in words for the operator.

use std::fmt;

use tidemark_log::Index;

use crate::{Name, Refusal, Stall};

/// What a node is waiting for. Each says what, if anything, an operator can do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// A new disk, with no cluster yet.
    NeedsInit {
        /// The initial members that do not answer.
        missing: Vec<Name>,
    },
    /// An empty disk that a cluster has called, but has not yet been able to call back.
    Claimed {
        /// The member that called.
        caller: Name,
    },
    /// A used disk that has lost its identity, with no cluster in sight.
    Orphaned,
    /// A peer belongs to another cluster, or is configured for one.
    Stranger(String),
    /// It has no seat in the cluster.
    Removed,
    /// Too few of the voters answer.
    NoMajority {
        /// The voters that are silent.
        silent: Vec<Name>,
    },
    /// Too few of the voters' disks still exist.
    DisksGone {
        /// The seats that have another disk now.
        gone: Vec<Name>,
        /// The node that answers with the longest log.
        best: Name,
    },
    /// Those who answer are a majority, but in doubt: the others are needed too.
    DoubtNeedsOthers {
        /// The voters that are silent.
        silent: Vec<Name>,
        /// The node that answers with the longest log.
        best: Name,
    },
    /// Everybody answers and nobody can win: a committed entry may exist nowhere.
    PossibleLoss {
        /// The node with the longest log.
        best: Name,
    },
    /// An election is under way.
    Election,
    /// It replaces another disk, and has yet to be swapped in.
    Joining,
    /// Its state does not reach its log.
    Fetching {
        /// The index that the state must reach.
        at_least: Index,
        /// Who is sending it.
        donor: Option<Name>,
    },
    /// A new epoch has too few voters to take writes.
    Regrowing {
        /// How many it needs.
        voters_min: usize,
    },
    /// It belongs to a recovery that cannot serve until a dispute is resolved.
    Disputed(Dispute),
    /// It is about to start again under a new id.
    Rejoining,
    /// Work on its disk has stopped making progress.
    Stalled(Stall),
    /// Its disk is nearly full, and the others go on without it.
    DiskFull,
}

/// A recovery that some nodes refuse to join, as one side or the other sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dispute {
    /// This node keeps its history.
    Refusing {
        /// A node that belongs to the recovery.
        recovered: Name,
        /// Why it is refused.
        why: Refusal,
    },
    /// This node belongs to the recovery.
    Refused {
        /// A node that keeps its history.
        by: Name,
        /// Why it does.
        why: Refusal,
        /// The voters of that history that do not answer.
        silent: Vec<Name>,
    },
}

impl fmt::Display for Dispute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const REJOIN: &str = "run `tidemark recover --rejoin` on its data directory";
        match self {
            Self::Refusing { recovered, why } => write!(
                f,
                "{recovered} was recovered with --accept-loss, or has joined a node that was, and \
                 this node refuses to give up its data for that: {why}. To abandon the recovery, \
                 stop {recovered} and {REJOIN}"
            ),
            Self::Refused { by, why, silent } => {
                write!(f, "{by} refuses to give up its data for this recovery: {why}. ")?;
                f.write_str("To keep that data, ")?;
                if !silent.is_empty() {
                    write!(f, "start {}, ", silent.join(", "))?;
                }
                write!(
                    f,
                    "stop this node and {REJOIN}. To lose that data, stop all the nodes that \
                     refuse and run the same command on theirs"
                )
            }
        }
    }
}

fn accept_loss(best: &str) -> String {
    format!(
        "stop {best}, which has the longest log, and run `tidemark recover --accept-loss` on its \
         data directory"
    )
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NeedsInit { missing } => {
                f.write_str(
                    "this disk is empty and no cluster has been found. A new cluster needs \
                     `tidemark init`, once. If this node has been a member before, do not run \
                     that: check that its disk is mounted and that the other members are up",
                )?;
                if missing.is_empty() {
                    return Ok(());
                }
                write!(f, ". No answer from {}", missing.join(", "))
            }
            Self::Claimed { caller } => write!(
                f,
                "this disk is empty, and {caller} has called from a cluster that has a seat for \
                 it. This node joins once {caller} answers at the address that the cluster has \
                 on record. If {caller} has moved, add it to --initial-cluster"
            ),
            Self::Orphaned => f.write_str(
                "this node has no identity of its own and waits to join the cluster: start its \
                 peers. If none of them has the data, restore a backup. If there has never been a \
                 cluster, start it on an empty directory, without --join, and run `tidemark init`",
            ),
            Self::Stranger(why) => f.write_str(why),
            Self::Removed => f.write_str(
                "this node is not a member of the cluster: stop it, or add it with `etcdctl \
                 member add`",
            ),
            Self::NoMajority { silent } => write!(
                f,
                "no majority of the voters answers: start or reconnect {}",
                silent.join(", ")
            ),
            Self::DisksGone { gone, best } => write!(
                f,
                "no majority is left: the disks of {} are empty or copies. If they were moved on \
                 purpose, stop each and run `tidemark recover --adopt`. If they are lost, {}",
                gone.join(", "),
                accept_loss(best)
            ),
            Self::DoubtNeedsOthers { silent, best } => write!(
                f,
                "some voters may have lost acknowledged writes, so no leader can be elected \
                 without hearing more of them: start {}. If they are lost for good, {}",
                silent.join(", "),
                accept_loss(best)
            ),
            Self::PossibleLoss { best } => write!(
                f,
                "an acknowledged write may exist on no disk any more, so no leader can be \
                 elected. To go on without it, {}",
                accept_loss(best)
            ),
            Self::Election => f.write_str("a leader is being elected; no action is needed"),
            Self::Joining => f.write_str(
                "this disk is new to the cluster and is catching up before it votes or answers; \
                 no action is needed",
            ),
            Self::Fetching { at_least, donor: Some(donor) } => write!(
                f,
                "the state is being fetched from {donor}, up to revision {at_least} or later"
            ),
            Self::Fetching { at_least, donor: None } => write!(
                f,
                "this node needs the state as of revision {at_least}, and is looking for a voter \
                 that has it. If this lasts, start any that are down; if none is, see \
                 `tidemark recover`, or restore a backup"
            ),
            Self::Regrowing { voters_min } => write!(
                f,
                "the cluster was recovered from one node, and takes writes once {voters_min} \
                 have caught up: start the others with their usual command lines"
            ),
            Self::Disputed(dispute) => dispute.fmt(f),
            Self::Stalled(stall) => f.write_str(match stall {
                Stall::Applying => "the state has stalled: applying entries hangs. Check its disk",
                Stall::Reading => "the state has stalled: a read of it hangs. Check its disk",
                Stall::Snapshotting => {
                    "the state has stalled: its snapshot does not finish. Check its disk"
                }
                Stall::Exhausted => {
                    "this node has run out of disk space or file descriptors. Make room, and it \
                     resumes by itself"
                }
            }),
            Self::DiskFull => f.write_str(
                "this node's disk is nearly full, so it takes no new entries while the others \
                 have room. Make room, and it catches up by itself",
            ),
            Self::Rejoining => {
                f.write_str("this node is starting again under a new id; no action is needed")
            }
        }
    }
}
