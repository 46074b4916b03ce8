//! Why a node cannot serve, in words for the operator.

use std::fmt;

use tidemark_log::Index;

use crate::saved::known_commit::{CommitSource, KnownCommit};
use crate::{Halt, Name, Stall, Successor};

/// What a node is waiting for. Each says what, if anything, an operator can do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// A new disk, with no cluster yet.
    NeedsInit {
        /// The initial members that do not answer.
        missing: Vec<Name>,
    },
    /// An empty disk that a cluster has a seat for, and has yet to admit.
    Claimed {
        /// The member that called.
        caller: Name,
        /// Whether that member has a leader.
        has_leader: bool,
    },
    /// An empty disk that this caller's cluster has admitted. No node that it knows of takes the caller for a member.
    UnknownCaller(Name),
    /// A seed, from which no cluster has been made yet.
    Seed {
        /// The last revision that it holds.
        last: Index,
        /// A member of a cluster that has a leader, if one has called.
        live_caller: Option<Name>,
    },
    /// A seed whose state is not what the recovery was to make it.
    IncompleteSeed,
    /// It has stopped serving for good.
    Halted(Halt),
    /// Its cluster has committed a last entry that names this successor.
    HandedOver(Successor),
    /// A used disk that has lost its identity, with no cluster in sight.
    Orphaned,
    /// A peer belongs to another cluster, or is configured for one.
    Stranger(String),
    /// It has no seat in the cluster: it was removed, or has not been added at its address.
    NoSeat {
        /// Its own peer address.
        address: String,
        /// The addresses of the vacant seats.
        vacant: Vec<String>,
    },
    /// Too few of the voters answer.
    NoMajority {
        /// The voters that are silent.
        silent: Vec<Name>,
    },
    /// Too few of the voters' disks still exist.
    DisksGone {
        /// The seats that have another disk now.
        gone: Vec<Name>,
    },
    /// The same, and this disk is one of those, because it has left this peer address.
    Moved(String),
    /// Too few voters answer this disk, which has left this peer address.
    UnknownHere(String),
    /// Those who answer are a majority, but in doubt: the others are needed too.
    DoubtNeedsOthers {
        /// The voters that are silent.
        silent: Vec<Name>,
    },
    /// Those who answer are a majority only with voters that have rebooted, so one more is needed.
    Unconfirmed {
        /// The voters that have rebooted, and have not caught up since.
        rebooted: Vec<Name>,
        /// The voters that are silent, or whose disks are hung or gone.
        awaited: Vec<Name>,
        /// The voters that answer, and have lost entries beyond the end of every log.
        in_doubt: Vec<Name>,
    },
    /// Most voters have rebooted, and this one has a longer log than this node, but fails to be elected.
    LongerLog(Name),
    /// It is the only voter and has rebooted, and other nodes may know that its disk is an old copy.
    MayNotBeAlone {
        /// The nodes in its settings or its membership that have yet to agree.
        awaited: Vec<Name>,
    },
    /// It is the only voter and has rebooted, but its machine has recorded a later membership.
    BehindRecord {
        /// The other members in that record.
        members: Vec<Name>,
    },
    /// It has rebooted or stood still, and no voter that answers has this commit.
    BehindCommit(KnownCommit),
    /// It has rebooted, and has yet to catch up with the leader.
    Confirming,
    /// This member's disk was taken for a copy, and has entries that a relaxed cluster has otherwise lost.
    LongerCopy(Name),
    /// Likewise, but that disk cannot be adopted, as when it has lost its log.
    LongerState(Name),
    /// Everybody answers and nobody can win: a committed entry may exist nowhere.
    PossibleLoss,
    /// It leads, and cannot read this entry, which the others need and cannot do without.
    UnreadableEntry {
        /// That entry.
        index: Index,
        /// The voters that are silent, or whose disks are gone.
        absent: Vec<Name>,
    },
    /// The leader does not remember far enough back to compare its history with this node's.
    Uncompared {
        /// The members that may remember, and do not answer.
        silent: Vec<Name>,
    },
    /// There is no leader, and this member has other entries at the same positions.
    Forked(Name),
    /// So has this leader, in its own term. It cannot see that once it has trimmed those entries.
    ForkedFromLeader(Name),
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
    /// A cluster that was made from a seed has too few voters to take writes.
    Regrowing {
        /// How many it needs.
        voters_min: usize,
    },
    /// It is about to start again.
    Rejoining,
    /// Work on its disk has stopped making progress.
    Stalled(Stall),
    /// Its disk is nearly full, and the others go on without it.
    DiskFull,
    /// Its log has finished no fsync for seconds.
    LogHangs,
    /// It hears the leader, which has not answered it for seconds.
    Unheard {
        /// That leader.
        leader: Name,
    },
    /// It is not level with the leader.
    CatchingUp,
    /// The leader has committed more than it has, and it has come no closer for seconds.
    Lagging {
        /// That leader.
        leader: Name,
    },
    /// It has a leader, but has seen none of the waiting entries commit for seconds.
    NoCommits {
        /// That leader, which may be this node.
        leader: Name,
    },
}

impl Waiting {
    /// Whether it is a step of the normal course of things, which asks nothing of an operator.
    pub(crate) fn should_end_by_itself(&self) -> bool {
        matches!(self, Self::Election | Self::Joining | Self::Rejoining)
    }
}

/// No node says which disk to recover, because none can know what the silent ones hold.
const IF_LOST: &str = "follow \"After a disaster\" in the runbook, which begins with fencing the old \
                       machines and ends with `tidemark recover --accept-loss` and `tidemark init --from-seed`";

/// Members that are too far apart elect one leader after another, or take each other for silent.
pub(crate) const IF_FAR: &str =
    "that --election-timeout is above ten round trips between the members";

impl fmt::Display for Waiting {
    #[expect(clippy::too_many_lines, reason = "it is a table")]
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
                write!(
                    f,
                    ". No answer from {}. If a member has moved, give its new address in \
                     --initial-cluster. If all have been removed, give the list that `etcdctl \
                     member add` printed",
                    missing.join(", ")
                )
            }
            Self::Claimed { caller, has_leader: true } => write!(
                f,
                "this disk is empty, and {caller}'s cluster has a seat for it. This node joins once \
                 that cluster's leader has admitted it. If this lasts, check that the two reach \
                 each other, and add any member that has moved to --initial-cluster"
            ),
            Self::Claimed { caller, has_leader: false } => write!(
                f,
                "this disk is empty. {caller}'s cluster has a seat for it, but no leader that could \
                 admit it. Check that this node's disk is mounted, and see {caller}'s status. If the \
                 voters' disks are all lost for good, {IF_LOST}"
            ),
            Self::UnknownCaller(caller) => write!(
                f,
                "this disk is empty, and {caller} has admitted it, but no member that this machine \
                 knows of confirms that {caller} belongs to its cluster. It could be a test cluster \
                 that runs on copies of the disks. Start the real members. If {caller} is one, add it \
                 to --initial-cluster, and restart this node"
            ),
            Self::Seed { last, live_caller: None } => write!(
                f,
                "this disk is a seed, which holds the ledger up to revision {last} and serves \
                 nothing. To make a new cluster from it, start the other members on empty disks \
                 and run `tidemark init --from-seed`"
            ),
            Self::Seed { live_caller: Some(caller), .. } => write!(
                f,
                "this disk is a seed, but {caller}'s cluster has a leader. To join that cluster, \
                 stop this node and run `tidemark recover --rejoin` on its data directory"
            ),
            Self::IncompleteSeed => f.write_str(
                "this disk is a seed, but its recovery was interrupted or its state is damaged. \
                 Stop this node and run `tidemark recover` on it again, or make another seed",
            ),
            Self::Halted(halt) => halt.fmt(f),
            Self::HandedOver(Successor { cluster_id, voters, .. }) => {
                let clients: Vec<_> = voters.iter().map(|it| &*it.client_address).collect();
                let peers: Vec<_> = voters.iter().map(|it| &*it.peer_address).collect();
                write!(
                    f,
                    "this cluster has handed over to cluster {cluster_id:x}, which serves clients at {}. \
                     To make this node a standby of that, restart it with --standby-of {}",
                    clients.join(","),
                    peers.join(",")
                )
            }
            Self::Orphaned => f.write_str(
                "this node has no identity of its own and waits to join the cluster: start its \
                 peers. If none of them has the data, restore a backup. To let `tidemark init` \
                 use it, stop it, run `tidemark recover --rejoin`, and start it without --join",
            ),
            Self::Stranger(why) => f.write_str(why),
            Self::NoSeat { address, vacant } if vacant.is_empty() => write!(
                f,
                "this node is not a member of the cluster, and no seat is vacant: stop it, or add \
                 {address} with `etcdctl member add`"
            ),
            Self::NoSeat { address, vacant } => write!(
                f,
                "this node is not a member of the cluster: no seat has its address, {address}. The \
                 vacant seats are at {}. If one is meant for it, give it that address in \
                 --initial-cluster. Otherwise stop it, or add it with `etcdctl member add`",
                vacant.join(", ")
            ),
            Self::NoMajority { silent } => write!(
                f,
                "no majority of the voters answers: start or reconnect {}. If they are up, check \
                 {IF_FAR}. If they are lost for good, {IF_LOST}",
                silent.join(", ")
            ),
            Self::DisksGone { gone } => write!(
                f,
                "no majority is left: the disks of {} are empty or copies. First check that their \
                 volumes are mounted. If they were moved on purpose, stop each and run `tidemark \
                 recover --adopt`. If they are lost, {IF_LOST}",
                gone.join(", ")
            ),
            Self::Moved(own) => write!(
                f,
                "no majority is left: a disk keeps its id only at its own peer address, and this one \
                 has left {own}. Its data is kept. To go back, start it there, stop it, and run \
                 `tidemark recover --adopt`, unless `member update` has moved it: only the other voters \
                 can then admit it. To give a whole cluster new addresses, or to make a \
                 test cluster, use a seed: see \"Changing addresses\" in docs/operating.md"
            ),
            Self::UnknownHere(own) => write!(
                f,
                "this node has moved from {own}, and too few members answer it here. Its data is \
                 kept. If the others serve, remove it and add it at its new address with `etcdctl \
                 member add`, or start it at {own} again. Otherwise start them. See \"Changing \
                 addresses\" in docs/operating.md"
            ),
            Self::DoubtNeedsOthers { silent } => write!(
                f,
                "some voters may have lost acknowledged writes, so no leader can be elected \
                 without hearing more of them: start {}. If they are lost for good, {IF_LOST}",
                silent.join(", ")
            ),
            Self::Unconfirmed { rebooted, awaited, in_doubt } if awaited.is_empty() => write!(
                f,
                "{} may have lost acknowledged entries that no other log has, and a rebooted disk may \
                 be an old snapshot that has forgotten them too. If you are sure that no disk of {} was \
                 rolled back, run `tidemark vouch` for each of those, or stop it and run `tidemark \
                 recover --adopt` on it",
                in_doubt.join(", "),
                rebooted.join(", ")
            ),
            Self::Unconfirmed { rebooted, awaited, .. } => write!(
                f,
                "a rebooted disk may be an old snapshot, so one voter more than a majority is \
                 needed: bring back one of {}, with its own disk. If none can return, or it \
                 is up already, and \
                 you are sure that no disk of {} was rolled back, run `tidemark vouch` for each of \
                 those, or stop it and run `tidemark recover --adopt` on it",
                awaited.join(", "),
                rebooted.join(", ")
            ),
            Self::LongerLog(name) => write!(
                f,
                "{name} has entries that this node lacks, and has not been elected. Most voters have \
                 rebooted, so those may be acknowledged writes. Check {name}'s status, its disk and \
                 its links to every voter. If you are sure that no two disks were rolled back, you can \
                 stop the node with the longest log instead, and the others go on without it"
            ),
            Self::MayNotBeAlone { awaited } => write!(
                f,
                "this node has rebooted, and its disk says that it is the only voter. An old snapshot \
                 or a clone's volume could say the same, so start or reconnect {}. Take any that is \
                 no member out of --initial-cluster, and restart this node. If you are sure that this \
                 is its latest disk, you can run `tidemark vouch` instead",
                awaited.join(", ")
            ),
            Self::BehindRecord { members } if members.is_empty() => f.write_str(
                "this disk is an old copy: this machine has recorded a later state of its cluster of \
                 one. Put its latest disk back, or restore a backup. Only if you mean to give up every \
                 later write, and to use their revisions again, run `tidemark vouch` instead",
            ),
            Self::BehindRecord { members } => write!(
                f,
                "this disk is an old copy: it says that this node is the only voter, but this machine \
                 has since been in a cluster with {}. Start them, and this node rejoins, or put its \
                 latest disk back. If they are all lost for good, {IF_LOST}. Only if you mean to give \
                 up every later write, run `tidemark vouch` instead",
                members.join(", ")
            ),
            Self::BehindCommit(KnownCommit { index, source, .. }) => write!(
                f,
                "{} revision {index} of this cluster, and no voter that answers has it, so their disks \
                 are old copies. Start the other members, or put the latest disks back. If those are lost \
                 for good, {IF_LOST}. Only if {}you mean to give up every later write and to use their \
                 revisions again, run `tidemark vouch` for each node that says this",
                match source {
                    CommitSource::Machine => "this machine has recorded",
                    CommitSource::Archive => "the archive has",
                },
                match source {
                    CommitSource::Machine => "",
                    CommitSource::Archive => "a clone of the cluster has written to that archive, or ",
                }
            ),
            Self::Confirming => f.write_str(
                "this node has rebooted, and is catching up with the leader before it counts in \
                 full. If this lasts, check that it reaches the other voters, and that \
                 their logs do not hang",
            ),
            Self::PossibleLoss => write!(
                f,
                "an acknowledged write may exist on no disk any more, so no leader can be \
                 elected. To go on without it, {IF_LOST}"
            ),
            Self::LongerCopy(name) => write!(
                f,
                "{name}'s disk is a copy, and has entries that the others have lost. If no later \
                 copy of it has run, as when it was only moved, stop it and run `tidemark recover \
                 --adopt` on it. To give those entries up, start it on an empty directory"
            ),
            Self::LongerState(name) => write!(
                f,
                "{name}'s disk has lost its id, and has writes that the others have lost. If its \
                 log's volume is not mounted, mount it. To keep those writes, make it the seed: \
                 {IF_LOST}. To give them up, start it on an empty directory"
            ),
            Self::UnreadableEntry { index, absent } if absent.is_empty() => write!(
                f,
                "this node cannot read entry {index}, and may have the only copies of the \
                 acknowledged writes from there on, although every voter is up. Check its disk. If \
                 the error does not pass, copy its directory, and {IF_LOST}"
            ),
            Self::UnreadableEntry { index, absent } => write!(
                f,
                "this node cannot read entry {index}, and may have the only copies of the \
                 acknowledged writes from there on. Bring back {}, with their own disks. If they \
                 are lost for good, {IF_LOST}",
                absent.join(", ")
            ),
            Self::Uncompared { silent } => write!(
                f,
                "the leader's record of terms does not reach back to this node's last commit, so this \
                 node cannot check that the cluster has kept its entries. Start {}, which may remember. \
                 If none can return, copy this node's directory, and run `tidemark recover --rejoin` on it",
                silent.join(", ")
            ),
            Self::Forked(name) => write!(
                f,
                "{name} has other entries than this node at the same positions, as it would if a \
                 leader had been restored from a snapshot with its memory. The two cannot vote for \
                 each other, so start any voters that are down. If none is, {IF_LOST}"
            ),
            Self::ForkedFromLeader(name) => write!(
                f,
                "the leader, {name}, has other entries than this node at the same positions, as it \
                 would if it had been restored from a snapshot with its memory. This disk may have the \
                 only copies of acknowledged writes, so keep it: see \"Two nodes have other entries at \
                 the same positions\" in the runbook"
            ),
            Self::Election => f.write_str("a leader is being elected"),
            Self::Joining => f.write_str(
                "this disk is new to the cluster and is catching up before it votes",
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
                "the cluster was made from a seed, and serves once {voters_min} members have its \
                 state: keep them all running"
            ),
            Self::Stalled(stall) => f.write_str(advice_on(*stall)),
            Self::DiskFull => f.write_str(
                "this node's disk is nearly full, so it takes no new entries while the others \
                 have room, or while those that it has missed cannot fit. Make room, and it catches up by itself",
            ),
            Self::Rejoining => f.write_str("this node is starting again"),
            Self::LogHangs => f.write_str(
                "this node's log hangs: an fsync has not returned for seconds. Check its disk",
            ),
            Self::Unheard { leader } => write!(
                f,
                "this node hears its leader, {leader}, but nothing that it sends there is answered. \
                 Check that it can connect to {leader}'s peer address"
            ),
            Self::CatchingUp => f.write_str(
                "this node is behind, and is catching up. Stop no other member until it is ready. \
                 If it comes no closer in `tidemark status`, check its disk, and that \
                 --background-rate is well above the rate of writes",
            ),
            Self::Lagging { leader } => write!(
                f,
                "this node is behind its leader, {leader}, and has come no closer for seconds. \
                 {leader} reads old entries from its disk at no more than its --background-rate. \
                 If this lasts, check that rate, that disk, the link from {leader}, and {IF_FAR}"
            ),
            Self::NoCommits { leader } => write!(
                f,
                "entries are waiting, but this node has seen none commit for seconds. Look in \
                 `tidemark status` for members whose logs hang. Check the links from the \
                 leader, {leader}, and {IF_FAR}"
            ),
        }
    }
}

fn advice_on(stall: Stall) -> &'static str {
    match stall {
        Stall::Applying => "the state has stalled: applying entries hangs. Check its disk",
        Stall::Reading => "the state has stalled: a read of it hangs. Check its disk",
        Stall::Snapshotting => {
            "the state has stalled: its snapshot does not finish. Check its disk"
        }
        Stall::Exhausted => {
            "this node has run out of disk space or file descriptors. Make room, and it \
                     resumes by itself"
        }
    }
}
