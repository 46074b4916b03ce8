//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs2" | member u64 | commit u64 | floor | snapshot, as protobuf
//! ```
//!
//! The floor is a position, `term u64 | index u64`. "raft-rs1" names no member, and is only read.
//! The form "raft-rs3" has a count and so many pairs of numbers before the snapshot, in this order:
//!
//! | Pairs | Meaning |
//! |---|---|
//! | `u64::MAX - 1, n`, and n positions | The history of committed entries, if there is one |
//! | `u64::MAX, first_led`, and `old_term, id` for each old member | The loss that the member has accepted, if any |
//! | One position | A change of membership that is not known to be committed, or zeroes |
//!
//! An unconfirmed member's record begins with "raft-rsU" or "raft-rsV" instead, and a replaced one's with "raft-rsR"
//! or "raft-rsS".

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term, Terms};
use tidemark_log_member::{Confirmation, History};

use crate::announcement::Succession;

const MAGIC: &[u8] = b"raft-rs2";
const MAGIC_UNCONFIRMED: &[u8] = b"raft-rsU";
const MAGIC_REPLACED: &[u8] = b"raft-rsR";
const MAGIC_WITH_POSITIONS: &[u8] = b"raft-rs3";
const MAGIC_UNCONFIRMED_WITH_POSITIONS: &[u8] = b"raft-rsV";
const MAGIC_REPLACED_WITH_POSITIONS: &[u8] = b"raft-rsS";
const MAGIC_WITHOUT_MEMBER: &[u8] = b"raft-rs1";
/// No entry has these terms.
const SUCCESSION: u64 = u64::MAX;
const HISTORY: u64 = u64::MAX - 1;

/// How far a member's word counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    #[default]
    Confirmed,
    /// Its disk [may have gone back in time](crate::unconfirmed).
    Unconfirmed,
    /// It has heard from a cluster that has replaced its own.
    Replaced,
}

impl Standing {
    pub fn of(confirmation: &Confirmation) -> Self {
        if confirmation.is_confirmed() { Self::Confirmed } else { Self::Unconfirmed }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    /// The id of the member whose log this is.
    pub member: u64,
    /// Its commit index lags, except where a change of membership needs it.
    pub hard_state: HardState,
    /// No entry that was acknowledged and then lost lies beyond this. It never falls.
    pub floor: Position,
    /// The latest. Before the first, it is at index 0 and has the founding members.
    pub snapshot: Snapshot,
    /// The terms of committed entries. It reaches the snapshot, unless an earlier version took that.
    pub history: History<u64>,
    pub standing: Standing,
    /// The last change of membership that was given to the log. It may have been truncated since.
    pub last_change: Position,
    /// The loss that the member has accepted, until its new cluster has as many voters as the old one had members.
    pub succession: Option<Succession>,
}

impl Record {
    pub fn snapshot_position(&self) -> Position {
        let metadata = self.snapshot.get_metadata();
        Position { term: Term(metadata.term), index: Index(metadata.index) }
    }

    /// Extends the history to the entry `commit` of the log. Returns whether that added anything.
    pub fn extend_history(&mut self, log: &Terms, commit: u64) -> bool {
        let is_new = commit > self.history.ends().last().map_or(0, |end| end.1);
        let ends = [log.base()].into_iter().chain(log.ends().iter().copied());
        self.history
            .extend(&History::from_ends(ends.map(|it| (it.term.0, it.index.0))).through(commit));
        is_new
    }

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let positions = self.positions();
        let mut host = Vec::from(match self.standing {
            Standing::Confirmed if !positions.is_empty() => MAGIC_WITH_POSITIONS,
            Standing::Unconfirmed if !positions.is_empty() => MAGIC_UNCONFIRMED_WITH_POSITIONS,
            Standing::Replaced if !positions.is_empty() => MAGIC_REPLACED_WITH_POSITIONS,
            Standing::Confirmed => MAGIC,
            Standing::Unconfirmed => MAGIC_UNCONFIRMED,
            Standing::Replaced => MAGIC_REPLACED,
        });
        for field in [self.member, commit, self.floor.term.0, self.floor.index.0] {
            host.put_u64_le(field);
        }
        if !positions.is_empty() {
            host.put_u64_le(positions.len() as u64);
            positions.into_iter().flatten().for_each(|field| host.put_u64_le(field));
        }
        host.extend(self.snapshot.write_to_bytes().expect("a vector takes any message"));
        let vote = (vote != raft::INVALID_ID).then_some(vote);
        Meta { term: Term(term), vote, host: host.into() }
    }

    fn positions(&self) -> Vec<[u64; 2]> {
        let mut positions = Vec::new();
        // A single entry is the snapshot's, or the one before the log.
        if let ends @ [_, _, ..] = self.history.ends() {
            positions.push([HISTORY, ends.len() as u64]);
            positions.extend(ends.iter().map(|&end| <[u64; 2]>::from(end)));
        }
        if let Some(Succession { old_term, old_members, first_led }) = &self.succession {
            positions.push([SUCCESSION, *first_led]);
            positions.extend(old_members.iter().map(|id| [*old_term, *id]));
        }
        if self.last_change.index.0 > self.hard_state.commit {
            positions.push([self.last_change.term.0, self.last_change.index.0]);
        } else if !positions.is_empty() {
            positions.push([0, 0]);
        }
        positions
    }

    /// A record that names no member is taken to be that of `opener`.
    pub fn decode(meta: &Meta, opener: u64) -> Option<Self> {
        let (magic, mut bytes) = meta.host.split_at_checked(MAGIC.len())?;
        let mut field = || bytes.try_get_u64_le().ok();
        let (term, vote) = (meta.term.0, meta.vote.unwrap_or(raft::INVALID_ID));
        let member = if magic == MAGIC_WITHOUT_MEMBER { opener } else { field()? };
        let standing = match magic {
            MAGIC | MAGIC_WITH_POSITIONS | MAGIC_WITHOUT_MEMBER => Standing::Confirmed,
            MAGIC_UNCONFIRMED | MAGIC_UNCONFIRMED_WITH_POSITIONS => Standing::Unconfirmed,
            MAGIC_REPLACED | MAGIC_REPLACED_WITH_POSITIONS => Standing::Replaced,
            _ => return None,
        };
        let mut record = Self { member, standing, ..Self::default() };
        record.hard_state.term = term;
        record.hard_state.vote = vote;
        record.hard_state.commit = field()?;
        record.floor = Position { term: Term(field()?), index: Index(field()?) };
        let has_positions =
            [MAGIC_WITH_POSITIONS, MAGIC_UNCONFIRMED_WITH_POSITIONS, MAGIC_REPLACED_WITH_POSITIONS]
                .contains(&magic);
        let count = if has_positions { field()? } else { 0 };
        let positions: Vec<_> =
            (0..count).map(|_| Some([field()?, field()?])).collect::<Option<_>>()?;
        if let Some(&[term, index]) = positions.last() {
            record.last_change = Position { term: Term(term), index: Index(index) };
        }
        let mut rest = &positions[..];
        if let [[HISTORY, count], ref later @ ..] = *rest {
            let (history, after) = later.split_at_checked(count.try_into().ok()?)?;
            record.history = History::from_ends(history.iter().map(|&end| end.into()));
            rest = after;
        }
        if let [[SUCCESSION, first_led], ref old @ .., _] = *rest {
            let old_members = old.iter().map(|[_, id]| *id).collect();
            record.succession =
                old.first().map(|&[old_term, _]| Succession { old_term, old_members, first_led });
        }
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_reads_back_and_no_change_of_its_bytes_panics() {
        for seed in 0..2000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let record = Record {
                history: History::from_ends((0..2 * rng.u64(..3)).map(|it| (it, 3 * it))),
                standing: [Standing::Confirmed, Standing::Unconfirmed, Standing::Replaced]
                    [rng.usize(..3)],
                last_change: Position { term: Term(0), index: Index(rng.u64(..2)) },
                succession: rng.bool().then(|| Succession {
                    old_term: 4,
                    old_members: (0..rng.u64(1..4)).collect(),
                    first_led: 9,
                }),
                ..Record::default()
            };
            let meta = record.encode();
            assert_eq!(format!("{:?}", Record::decode(&meta, 0).unwrap()), format!("{record:?}"));

            let mut host = meta.host.to_vec();
            let at = rng.usize(..host.len());
            host[at] = rng.u8(..);
            host.truncate(rng.usize(..2 * host.len()));
            Record::decode(&Meta { host: host.into(), ..meta }, 0);
        }
    }
}
