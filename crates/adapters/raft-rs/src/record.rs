//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs2" | member u64 | commit u64 | floor | snapshot, as protobuf
//! ```
//!
//! The floor is a position, `term u64 | index u64`. "raft-rs1" names no member, and is only read.
//! While a change of membership is not known to be committed, the form is "raft-rs3". That has a count and
//! so many positions before the snapshot, of which the last is the change's.
//!
//! An unconfirmed member's record begins with "raft-rsU" or "raft-rsV" instead, and a replaced one's with "raft-rsR".

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term};

const MAGIC: &[u8] = b"raft-rs2";
const MAGIC_UNCONFIRMED: &[u8] = b"raft-rsU";
const MAGIC_REPLACED: &[u8] = b"raft-rsR";
const MAGIC_WITH_POSITIONS: &[u8] = b"raft-rs3";
const MAGIC_UNCONFIRMED_WITH_POSITIONS: &[u8] = b"raft-rsV";
const MAGIC_WITHOUT_MEMBER: &[u8] = b"raft-rs1";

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
}

impl Record {
    pub fn snapshot_position(&self) -> Position {
        let metadata = self.snapshot.get_metadata();
        Position { term: Term(metadata.term), index: Index(metadata.index) }
    }

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let is_changing = self.last_change.index.0 > commit && self.standing != Standing::Replaced;
        let mut host = Vec::from(match self.standing {
            Standing::Confirmed if is_changing => MAGIC_WITH_POSITIONS,
            Standing::Unconfirmed if is_changing => MAGIC_UNCONFIRMED_WITH_POSITIONS,
            Standing::Confirmed => MAGIC,
            Standing::Unconfirmed => MAGIC_UNCONFIRMED,
            Standing::Replaced => MAGIC_REPLACED,
        });
        for field in [self.member, commit, self.floor.term.0, self.floor.index.0] {
            host.put_u64_le(field);
        }
        if is_changing {
            for field in [1, self.last_change.term.0, self.last_change.index.0] {
                host.put_u64_le(field);
            }
        }
        host.extend(self.snapshot.write_to_bytes().expect("a vector takes any message"));
        let vote = (vote != raft::INVALID_ID).then_some(vote);
        Meta { term: Term(term), vote, host: host.into() }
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
        for _ in 0..count {
            record.last_change = Position { term: Term(field()?), index: Index(field()?) };
        }
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}
