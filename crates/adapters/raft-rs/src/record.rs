//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs3" | member u64 | commit u64 | floor | count u64 | outline | snapshot, as protobuf
//! ```
//!
//! The floor is a position, `term u64 | index u64`, and the outline is `count` of them. A record that
//! begins with "raft-rs2" has no count and no outline, and is still written if the snapshot leaves no
//! room for the count. One with "raft-rs1" also names no member.

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term};

use crate::outline::Outline;

const MAGIC: &[u8] = b"raft-rs3";
const MAGIC_WITHOUT_OUTLINE: &[u8] = b"raft-rs2";
const MAGIC_WITHOUT_MEMBER: &[u8] = b"raft-rs1";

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
    /// Of the history under the snapshot.
    pub outline: Outline,
}

impl Record {
    pub fn snapshot_position(&self) -> Position {
        let metadata = self.snapshot.get_metadata();
        Position { term: Term(metadata.term), index: Index(metadata.index) }
    }

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let mut host = MAGIC.to_vec();
        for field in [self.member, commit, self.floor.term.0, self.floor.index.0] {
            host.put_u64_le(field);
        }
        let snapshot = self.snapshot.write_to_bytes().expect("a vector takes any message");
        // The outline gives way to a snapshot that nearly fills the record.
        if let Some(room) = Meta::HOST_BYTES_MAX.checked_sub(host.len() + 8 + snapshot.len()) {
            let outline = &self.outline.0[self.outline.0.len().saturating_sub(room / 16)..];
            host.put_u64_le(outline.len() as u64);
            for entry in outline {
                host.put_u64_le(entry.term.0);
                host.put_u64_le(entry.index.0);
            }
        } else {
            host[..MAGIC.len()].copy_from_slice(MAGIC_WITHOUT_OUTLINE);
        }
        host.extend(snapshot);
        let vote = (vote != raft::INVALID_ID).then_some(vote);
        Meta { term: Term(term), vote, host: host.into() }
    }

    /// A record that names no member is taken to be that of `opener`.
    pub fn decode(meta: &Meta, opener: u64) -> Option<Self> {
        let (magic, mut bytes) = meta.host.split_at_checked(MAGIC.len())?;
        let mut field = || bytes.try_get_u64_le().ok();
        let (term, vote) = (meta.term.0, meta.vote.unwrap_or(raft::INVALID_ID));
        let member = match magic {
            MAGIC | MAGIC_WITHOUT_OUTLINE => field()?,
            MAGIC_WITHOUT_MEMBER => opener,
            _ => return None,
        };
        let mut record = Self { member, ..Self::default() };
        record.hard_state.term = term;
        record.hard_state.vote = vote;
        record.hard_state.commit = field()?;
        record.floor = Position { term: Term(field()?), index: Index(field()?) };
        let count = if magic == MAGIC { field()? } else { 0 };
        for _ in 0..count {
            record.outline.0.push(Position { term: Term(field()?), index: Index(field()?) });
        }
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}
