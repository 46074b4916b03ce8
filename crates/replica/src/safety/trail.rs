//! Compares a member that is behind the leader's log by one byte of each entry's hash.
//!
//! While a member is away, the others keep such a byte for every entry that they commit. That is their *trail*, which the
//! host stores. The member names its last commit, is sent the bytes up to there, and compares them before it gives up its log.
//!
//! A and B are copied with their memory while E is away. E returns for a moment, and commits three sales with them. They
//! are restored, sell those slots again, and trim their logs. No [sample](crate::saved::round_samples) lies among so few
//! entries, and no [meeting](crate::saved::meetings) was saved. E would take their state, and erase the only copies.
//!
//! Each hash covers the entries before it, so every entry of a fork differs, and the last few are enough. A fork of one
//! entry is missed once in 255 times, and one of three once in 16 million. A difference is proof.

use std::collections::BTreeMap;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::ids::DiskId;
use crate::node::action::Action;
use crate::node::context::Context;
use crate::protocol::status::PeerStatus;
use crate::protocol::trail::{TRAIL_UNKNOWN, TrailAction, TrailBytes, TrailNews, TrailOwner};
use crate::saved::membership::Member;

/// A member that is being read for waits no longer. It then goes on as if there were no trail.
const READ_TICKS_MAX: u64 = 7 * ELECTION_TICKS;

fn byte_of(hash: u64) -> u8 {
    (hash % 255) as u8 + 1
}

/// What a member has been read, or is being read since that tick.
struct Read {
    through: Index,
    asked_at: u64,
    bytes: Option<TrailBytes>,
}

pub(crate) struct Trail {
    /// The last entry that the host has been given. It is `None` once the host has been told to drop them all.
    kept_through: Option<Index>,
    reads: BTreeMap<DiskId, Read>,
}

impl Trail {
    /// An earlier process may have left a trail.
    pub fn new() -> Self {
        Self { kept_through: Some(Index(0)), reads: BTreeMap::new() }
    }

    /// Gives the host the bytes of the latest commits while a member may need them, and otherwise has it drop the trail.
    pub fn keep(&mut self, cx: &mut Context, has_room: bool) {
        mutant!(KeepNoTrail => return);
        let others = cx.membership().members.iter().filter(|it| it.disk != cx.disk());
        let departure = others.filter_map(|it| departure(cx, it)).min().filter(|_| has_room);
        let (Some(departure), Some(owner)) = (departure, owner(cx)) else {
            if self.kept_through.take().is_some() {
                cx.actions.push(Action::Trail(TrailAction::Drop));
            }
            return;
        };
        let (after, through) =
            (self.kept_through.unwrap_or_default().max(departure), cx.durable_commit());
        // The hashes in memory reach back from the end of the log without a gap.
        let hashes =
            (after.0 + 1..=through.0).rev().map_while(|it| cx.log().hash(Index(it)).ok()?);
        let mut bytes: Vec<u8> = hashes.map(byte_of).collect();
        if !bytes.is_empty() {
            bytes.reverse();
            let first = Index(through.0 + 1 - bytes.len() as u64);
            self.kept_through = Some(through);
            cx.actions.push(Action::Trail(TrailAction::Keep { owner, first, bytes }));
        }
    }

    /// What to tell the disk that answers as `theirs`. A leader has the host read for one whose last commit is before `floor`.
    pub fn news_for(
        &mut self,
        cx: &mut Context,
        theirs: Option<(DiskId, Index)>,
        floor: Index,
    ) -> TrailNews {
        let asked = theirs.filter(|(_, end)| *end < floor && cx.raft.leader() == Some(cx.disk()));
        TrailNews { end: own_end(cx), answer: asked.and_then(|it| self.answer(cx, it)) }
    }

    fn answer(
        &mut self,
        cx: &mut Context,
        (member, through): (DiskId, Index),
    ) -> Option<(Index, TrailBytes)> {
        let owner = owner(cx)?;
        self.reads.retain(|disk, it| {
            cx.membership().member(*disk).is_some() && (*disk != member || it.through == through)
        });
        let read = self.reads.entry(member).or_insert_with(|| {
            cx.actions.push(Action::Trail(TrailAction::Read { owner, through }));
            Read { through, asked_at: cx.now, bytes: None }
        });
        let is_overdue = cx.now >= read.asked_at + READ_TICKS_MAX;
        Some((through, read.bytes.or(is_overdue.then(TrailBytes::default))?))
    }

    /// Takes what the host has read.
    pub fn handle_read(&mut self, through: Index, bytes: TrailBytes) {
        for read in self.reads.values_mut().filter(|it| it.through == through) {
            read.bytes = Some(bytes);
        }
    }
}

fn owner(cx: &Context) -> Option<TrailOwner> {
    let cluster_id = cx.membership().cluster_id().filter(|_| cx.me().is_some())?;
    Some(TrailOwner { cluster_id, disk: cx.disk() })
}

/// Where a member was last seen, if it is away or behind this log.
fn departure(cx: &Context, member: &Member) -> Option<Index> {
    let seen = cx.identity.witnessed.get(&member.disk).map_or(Index(0), |it| it.durable_commit);
    (cx.status_of(member).is_none() || seen < cx.log().base().index).then_some(seen)
}

/// The last entry that this disk has held as committed. A relaxed node that has crashed knows that only from its identity.
fn own_end(cx: &Context) -> Index {
    let saved = Some(cx.identity.committed).filter(|it| cx.log().holds(*it)).unwrap_or_default();
    cx.raft.commit_index().max(saved.index)
}

/// What the leader's trail shows of a log that is behind the leader's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    /// Nothing speaks against it.
    Passed,
    /// The leader or this node has yet to read something.
    Pending,
    /// The leader has committed another entry at this index.
    Differs(Index),
}

/// Compares this node's last commits with the trail in the status of a leader whose log starts after `floor`.
/// A loss that the cluster has reported is no news.
pub(crate) fn compare(cx: &mut Context, leader: &PeerStatus, floor: Index) -> Comparison {
    let end = own_end(cx);
    let Some(news) = leader.trail.filter(|_| Index(0) < end && end < floor) else {
        return Comparison::Passed;
    };
    let Some((_, bytes)) = news.answer.filter(|(through, _)| *through == end) else {
        mutant!(SkipBeforeTrailArrives => return Comparison::Passed);
        return Comparison::Pending;
    };
    let mut outcome = Comparison::Passed;
    for (index, theirs) in (1..=end.0).rev().map(Index).zip(bytes.into_iter().rev()) {
        let is_comparable = theirs != TRAIL_UNKNOWN && cx.identity.losses.covering(index).is_none();
        let Some(position) = cx.log().position(index).filter(|_| is_comparable) else { continue };
        match cx.sample(position).map(|ours| ours.hash.map(byte_of)) {
            None => outcome = Comparison::Pending,
            Some(Some(ours)) if ours != theirs => return Comparison::Differs(index),
            Some(_) => {}
        }
    }
    outcome
}
