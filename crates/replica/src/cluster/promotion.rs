//! Ends a cluster with a *last entry*, and begins its successor on the disks of standbys.
//!
//! The last entry is a membership that names the [`Successor`]. Nothing is proposed or read behind it, and no node applies
//! anything beyond it. Like every membership, it is durable on a majority before it commits, in relaxed mode too.
//!
//! | Promotion | The successor's log | Its loss |
//! |---|---|---|
//! | Planned | Goes on after the last entry, so revisions, watches and the archive do too | None |
//! | Forced | Begins at the time of day, as that of any [seed](Seed) does | All after the standbys' position |
//!
//! Either way its first membership has all its voters, since each holds the whole state before it takes its seat.
//! `tidemark_core::promotion` decides which standbys may do that.

use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Meta, Position, Term};
use tidemark_mutant::mutant;

use crate::address::is_same_address;
use crate::ids::Name;
use crate::node::context::Context;
use crate::saved::identity::Identity;
use crate::saved::membership::{
    Candidate, ClusterConfig, Lineage, MEMBERS_MAX, Membership, Successor,
};
use crate::saved::seed::Seed;

/// The archive may have been out of reach during so many promotions.
const PREDECESSORS_MAX: usize = 8;
/// A ballot becomes a term and an index, which must have room to grow.
const BALLOT_MAX: u64 = 1 << 58;
/// The longest host name, with a port. The last entry must fit into the identity.
const TEXT_BYTES_MAX: usize = 259;

/// A successor, and the entry after which it begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The new cluster.
    pub successor: Successor,
    /// The last entry that it has of the old one.
    pub last: Position,
    /// Whether that is merely as far as its standbys had got.
    pub is_forced: bool,
}

impl Handover {
    /// The planned one, if this membership is a last entry.
    pub fn of_last_entry(membership: &Membership) -> Option<Self> {
        let successor = membership.successor()?.clone();
        Some(Self { successor, last: membership.position, is_forced: false })
    }

    /// The successor's first membership, given the last one of the `old` cluster. Every standby computes the same.
    pub fn first_membership(&self, old: &Membership) -> Option<Membership> {
        let (seed, cluster) = (Seed::of_state(old, self.last)?, old.cluster?);
        let Successor { cluster_id, ballot, voters } = self.successor.clone();
        let mut first = Membership {
            cluster: Some(ClusterConfig { cluster_id, ..cluster }),
            version: old.version,
            members: voters.into_iter().map(Into::into).collect(),
            ..Membership::default()
        };
        if self.is_forced {
            seed.begin(&mut first, ballot, Term(0));
        } else {
            seed.go_on(&mut first);
        }
        let earlier = old.succession.predecessors.iter().copied();
        first.succession.predecessors =
            [cluster.cluster_id].into_iter().chain(earlier).take(PREDECESSORS_MAX).collect();
        Some(first)
    }

    /// What to save in the log of the standby `own`, whose state has applied up to `applied` with this `membership`.
    /// Its next boot is then that of a voter. There is none unless the state is the one that the successor begins with,
    /// or is already the successor's.
    ///
    /// The disk counts as rebooted, unless the process that stopped for this had taken the pledge to this very successor.
    /// C votes in the successor, and boots on a snapshot from when it was a standby. It takes its seat again, and
    /// has forgotten its vote and its entries.
    pub fn first_meta(
        &self,
        own: &Candidate,
        (applied, membership): (Position, &Membership),
        is_first_time: bool,
    ) -> Option<Meta> {
        let mut identity = Identity::blank(own.name.clone(), own.disk, true);
        // A planned successor's first leader may have opened its term already.
        let is_level = if self.is_forced { applied } else { membership.position } == self.last;
        if membership.cluster_id() == Some(self.successor.cluster_id) {
            identity.membership = membership.clone();
        } else {
            identity.membership = self.first_membership(membership).filter(|_| is_level)?;
            identity.seed = Seed::of_state(membership, applied).filter(|_| self.is_forced);
        }
        identity.has_joined = true;
        identity.losses = identity.membership.losses.clone();
        identity.bind_to(&own.peer_address);
        if !is_first_time {
            identity.doubt.note_reboot();
        }
        // The old cluster may still hold elections, and no position may name two entries.
        let epoch = identity.membership.cluster?.epoch;
        let term = Term(self.successor.ballot.saturating_sub(epoch).max(applied.term.0));
        Some(Meta { term, vote: None, host: identity.encode() })
    }
}

impl Membership {
    /// The names of its members, and of those that it or an earlier cluster has had.
    pub fn all_names(&self) -> impl Iterator<Item = Name> {
        self.members.iter().map(|it| &it.name).chain(&self.former_names).map(Name::plain)
    }

    /// Says which cluster a disk belongs to, if this is the last membership in its state, which has `applied` so far. It is this
    /// one's, except that **a last entry means the successor, if the state has gone beyond it, or the disk has `joined` that.**
    ///
    /// A planned successor's state names the old cluster until its next snapshot. A voter that lost its log would take itself for an
    /// old member, and `recover` would take its state for another cluster's.
    #[must_use]
    pub fn in_force(self, applied: Index, joined: Option<u64>) -> Self {
        mutant!(StayInPredecessor => return self);
        let has_gone_on =
            |it: &Handover| applied > it.last.index || joined == Some(it.successor.cluster_id);
        let handover = Handover::of_last_entry(&self).filter(has_gone_on);
        handover.and_then(|it| it.first_membership(&self)).unwrap_or(self)
    }
}

/// Why no cluster of this version can be succeeded by that one, if none can.
pub fn why_unfit(successor: &Successor, version: ClusterVersion) -> Option<String> {
    let voters = &successor.voters;
    let is_too_long = |it: &Candidate| {
        it.name.len().max(it.peer_address.len()).max(it.client_address.len()) > TEXT_BYTES_MAX
    };
    let is_alike = |a: &Candidate, b: &Candidate| {
        a.disk == b.disk || a.name == b.name || is_same_address(&a.peer_address, &b.peer_address)
    };
    let mut pairs =
        (0..voters.len()).flat_map(|at| voters[..at].iter().map(move |it| (it, &voters[at])));
    if version < ClusterVersion::THIRD {
        Some("a promotion needs cluster version 12: run `tidemark upgrade finish` first".to_owned())
    } else if !(1..=MEMBERS_MAX).contains(&voters.len()) || successor.cluster_id == 0 {
        Some(format!("a cluster has an id, and from 1 to {MEMBERS_MAX} members"))
    } else if successor.ballot > BALLOT_MAX || voters.iter().any(is_too_long) {
        Some("the clock is beyond the year 10000, or a name or an address is too long".to_owned())
    } else {
        let (one, other) = pairs.find(|(one, other)| is_alike(one, other))?;
        Some(format!(
            "{} at {} and {} at {} are one standby, or share a name, a disk or a peer address",
            one.name, one.peer_address, other.name, other.peer_address
        ))
    }
}

/// A cluster hands over only for a promotion that has set out to replace that very cluster. Returns why this is another.
///
/// Two planned promotions share no standby, and the first wins. A standby of the second has yet to get the last entry, and has
/// the winner as its source already. If the winner obeyed the order that this passes on, both commands would succeed.
///
/// A standby of an earlier release names no predecessor. Its late order is still refused by the cluster that it was to make.
pub(crate) fn why_not_predecessor(
    ours: &Membership,
    predecessor: Option<u64>,
    successor: &Successor,
) -> Option<String> {
    mutant!(HandOverForAnyPredecessor => return None);
    let id = ours.cluster_id()?;
    let has_own_disk = ours.members.iter().any(|it| successor.has(it.disk));
    let is_late =
        predecessor.is_some_and(|it| it != id) || successor.cluster_id == id || has_own_disk;
    is_late.then(|| format!("another promotion has made cluster {id:x} meanwhile"))
}

/// The lineage with which a node stops the members of earlier clusters that dial it. A forced successor has none until it has
/// had a leader, since it may yet be given up.
///
/// A joins a forced successor, and the command is killed. The old cluster returns, and commits a last entry that names A, B and C.
/// B and C serve, and dial A. A forced successor counts as later than a planned one, so they would halt.
pub(crate) fn announced_lineage(cx: &Context, has_leader: bool) -> Option<Lineage> {
    let (membership, lineage) = (cx.membership(), cx.membership().seeded?);
    mutant!(AnnounceUnservedSuccessor => return Some(lineage));
    let is_forced =
        !membership.succession.predecessors.is_empty() && membership.continues().is_none();
    (!is_forced || has_leader || cx.last().index > lineage.first_index).then_some(lineage)
}

/// Whether this node has a last entry, committed or not. A leader then proposes nothing, and confirms no read.
///
/// A proposes its last entry, and the followers commit it among themselves. The successor sells a slot before A has
/// heard of that. If A served until then, it would show that slot as free, or sell it again.
pub(crate) fn has_last_entry(cx: &Context) -> bool {
    let is_last = |it: &Membership| it.successor().is_some() && cx.log().holds(it.position);
    mutant!(ServeUntilLastEntryCommits => return cx.membership().successor().is_some());
    cx.membership().successor().is_some() || cx.identity.pending.iter().any(is_last)
}

/// The index of the last entry, once that has committed. A later leader's entries are applied by nobody.
///
/// B is elected just after the last entry, and opens its term. If the old nodes applied that opening, they would give it
/// to the standbys and to the archive, at an index that the successor has used for another entry.
pub(crate) fn apply_limit(cx: &Context) -> Option<Index> {
    mutant!(ApplyBeyondLastEntry => return None);
    cx.membership().successor().map(|_| cx.membership().position.index)
}
