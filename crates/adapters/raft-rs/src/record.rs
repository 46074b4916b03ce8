//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs2" | member u64 | commit u64 | floor | snapshot, as protobuf
//! ```
//!
//! The floor is a position, `term u64 | index u64`. "raft-rs1" names no member, and is only read.
//! While a change of membership is not known to be committed, the form is "raft-rs3". That has a count and
//! so many positions before the snapshot, of which the last is the change's. A member that has accepted a loss puts
//! `u64::MAX | first_led` there first, and then `old_term | id` for each old member. Version 0.1 skips them all.
//!
//! An unconfirmed member's record begins with "raft-rsU" or "raft-rsV" instead, and a replaced one's with "raft-rsR".

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term};

use crate::announcement::Succession;

const MAGIC: &[u8] = b"raft-rs2";
const MAGIC_UNCONFIRMED: &[u8] = b"raft-rsU";
const MAGIC_REPLACED: &[u8] = b"raft-rsR";
const MAGIC_WITH_POSITIONS: &[u8] = b"raft-rs3";
const MAGIC_UNCONFIRMED_WITH_POSITIONS: &[u8] = b"raft-rsV";
const MAGIC_WITHOUT_MEMBER: &[u8] = b"raft-rs1";
/// No entry has this term.
const SUCCESSION: u64 = u64::MAX;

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

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let positions = self.positions();
        let mut host = Vec::from(match self.standing {
            Standing::Confirmed if !positions.is_empty() => MAGIC_WITH_POSITIONS,
            Standing::Unconfirmed if !positions.is_empty() => MAGIC_UNCONFIRMED_WITH_POSITIONS,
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
        let is_changing = self.last_change.index.0 > self.hard_state.commit;
        if self.standing == Standing::Replaced || !(is_changing || self.succession.is_some()) {
            return Vec::new();
        }
        let mut positions = Vec::new();
        if let Some(Succession { old_term, old_members, first_led }) = &self.succession {
            positions.push([SUCCESSION, *first_led]);
            positions.extend(old_members.iter().map(|id| [*old_term, *id]));
        }
        let change = if is_changing { self.last_change } else { Position::default() };
        positions.push([change.term.0, change.index.0]);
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
            MAGIC_REPLACED => Standing::Replaced,
            _ => return None,
        };
        let mut record = Self { member, standing, ..Self::default() };
        record.hard_state.term = term;
        record.hard_state.vote = vote;
        record.hard_state.commit = field()?;
        record.floor = Position { term: Term(field()?), index: Index(field()?) };
        let has_positions =
            [MAGIC_WITH_POSITIONS, MAGIC_UNCONFIRMED_WITH_POSITIONS].contains(&magic);
        let count = if has_positions { field()? } else { 0 };
        let positions: Vec<_> =
            (0..count).map(|_| Some([field()?, field()?])).collect::<Option<_>>()?;
        if let Some(&[term, index]) = positions.last() {
            record.last_change = Position { term: Term(term), index: Index(index) };
        }
        if let [[SUCCESSION, first_led], ref old @ .., _] = positions[..] {
            let old_members = old.iter().map(|[_, id]| *id).collect();
            record.succession =
                old.first().map(|&[old_term, _]| Succession { old_term, old_members, first_led });
        }
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}
