//! What is kept beside the term and vote.
//!
//! ```text
//! "raft-rs1" | commit u64 | floor term u64 | floor index u64 | snapshot, as protobuf
//! ```

use bytes::{Buf, BufMut};
use protobuf::Message;
use raft::eraftpb::{HardState, Snapshot};
use tidemark_log::{Index, Meta, Position, Term};

const MAGIC: &[u8] = b"raft-rs1";

#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    /// Its commit index lags, except where a change of membership needs it.
    pub hard_state: HardState,
    /// No entry that was acknowledged and then lost lies beyond this. It never falls.
    pub floor: Position,
    /// The latest. Before the first, it is at index 0 and has the founding members.
    pub snapshot: Snapshot,
}

impl Record {
    pub fn snapshot_position(&self) -> Position {
        let metadata = self.snapshot.get_metadata();
        Position { term: Term(metadata.term), index: Index(metadata.index) }
    }

    pub fn encode(&self) -> Meta {
        let HardState { term, vote, commit, .. } = self.hard_state;
        let mut host = MAGIC.to_vec();
        for field in [commit, self.floor.term.0, self.floor.index.0] {
            host.put_u64_le(field);
        }
        host.extend(self.snapshot.write_to_bytes().expect("a vector takes any message"));
        let vote = (vote != raft::INVALID_ID).then_some(vote);
        Meta { term: Term(term), vote, host: host.into() }
    }

    pub fn decode(meta: &Meta) -> Option<Self> {
        let mut bytes = meta.host.strip_prefix(MAGIC)?;
        let mut field = || bytes.try_get_u64_le().ok();
        let (term, vote) = (meta.term.0, meta.vote.unwrap_or(raft::INVALID_ID));
        let mut record = Self::default();
        record.hard_state.term = term;
        record.hard_state.vote = vote;
        record.hard_state.commit = field()?;
        record.floor = Position { term: Term(field()?), index: Index(field()?) };
        record.snapshot.merge_from_bytes(bytes).ok()?;
        Some(record)
    }
}
