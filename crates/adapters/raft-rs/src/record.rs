//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs2" | member u64 | commit u64 | floor | snapshot, as protobuf
//! ```
//!
//! The floor is a position, `term u64 | index u64`. Two other forms are only read. "raft-rs1" names no
//! member. "raft-rs3" has a count and that many positions before the snapshot, which are skipped.
//!
//! An unconfirmed member's record begins with "raft-rsU" instead, and a replaced one's with "raft-rsR".

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term};

const MAGIC: &[u8] = b"raft-rs2";
const MAGIC_UNCONFIRMED: &[u8] = b"raft-rsU";
const MAGIC_REPLACED: &[u8] = b"raft-rsR";
const MAGIC_WITH_POSITIONS: &[u8] = b"raft-rs3";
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
}

impl Record {
    pub fn snapshot_position(&self) -> Position {
        let metadata = self.snapshot.get_metadata();
        Position { term: Term(metadata.term), index: Index(metadata.index) }
    }

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let mut host = Vec::from(match self.standing {
            Standing::Confirmed => MAGIC,
            Standing::Unconfirmed => MAGIC_UNCONFIRMED,
            Standing::Replaced => MAGIC_REPLACED,
        });
        for field in [self.member, commit, self.floor.term.0, self.floor.index.0] {
            host.put_u64_le(field);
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
        let member = match magic {
            MAGIC | MAGIC_UNCONFIRMED | MAGIC_REPLACED | MAGIC_WITH_POSITIONS => field()?,
            MAGIC_WITHOUT_MEMBER => opener,
            _ => return None,
        };
        let standing = match magic {
            MAGIC_UNCONFIRMED => Standing::Unconfirmed,
            MAGIC_REPLACED => Standing::Replaced,
            _ => Standing::Confirmed,
        };
        let mut record = Self { member, standing, ..Self::default() };
        record.hard_state.term = term;
        record.hard_state.vote = vote;
        record.hard_state.commit = field()?;
        record.floor = Position { term: Term(field()?), index: Index(field()?) };
        let count = if magic == MAGIC_WITH_POSITIONS { field()? } else { 0 };
        for _ in 0..count {
            field().and(field())?;
        }
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}
