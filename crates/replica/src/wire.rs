//! Encodes and decodes messages. The format is our own, so that no protobuf parser reads what a peer
//! has sent.
//!
//! A message is a tag byte and then a postcard value. An append is followed by its entries. Each has
//! a term (8 bytes), a kind (1), a length (4) and a payload, which is decoded without a copy.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use raft::eraftpb::MessageType;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position, Term};

use crate::log_view::{kind_of, raft_entry};
use crate::message::{Body, Content, RaftMessage};
use crate::{DiskId, Message};

const STATUS: u8 = 0;
const ADDRESSED: u8 = 1;

/// No index or term comes near this, so arithmetic on what a peer sent cannot overflow.
const NUMBER_MAX: u64 = 1 << 62;

/// The only Raft messages that cross the wire. Proposals and reads are forwarded by the host.
const RAFT_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// Bytes that are not a message.
#[derive(Debug, thiserror::Error)]
#[error("malformed peer message: {0}")]
pub struct WireError(pub &'static str);

#[derive(Serialize, Deserialize)]
struct Header {
    from: DiskId,
    opens: u64,
    to: DiskId,
    content: ContentHeader,
}

#[derive(Serialize, Deserialize)]
enum ContentHeader {
    Raft(RaftHeader),
    Confirm { term: Term, round: u64 },
    Confirmed { term: Term, round: u64 },
    Synced { term: Term, last: Position },
}

#[derive(Serialize, Deserialize)]
struct RaftHeader {
    raft_type: usize,
    term: u64,
    index: u64,
    log_term: u64,
    commit: u64,
    commit_term: u64,
    reject_hint: Option<u64>,
    transfer: bool,
    furthest_lost: Option<Position>,
}

impl Message {
    /// Appends this message's bytes to `out`.
    pub fn encode(&self, out: &mut BytesMut) {
        let (from, opens, to, content) = match &self.0 {
            Body::Status(status) => return put(STATUS, status, out),
            Body::Addressed { from, opens, to, content } => (*from, *opens, *to, content),
        };
        let (content, entries) = match *content {
            Content::Raft(ref raft, furthest_lost) => {
                (ContentHeader::Raft(RaftHeader::of(raft, furthest_lost)), raft.entries.as_slice())
            }
            Content::Synced { term, last } => (ContentHeader::Synced { term, last }, &[][..]),
            Content::Confirm { term, round } => (ContentHeader::Confirm { term, round }, &[][..]),
            Content::Confirmed { term, round } => {
                (ContentHeader::Confirmed { term, round }, &[][..])
            }
        };
        put(ADDRESSED, &Header { from, opens, to, content }, out);
        for entry in entries {
            out.put_u64_le(entry.term);
            out.put_u8(kind_of(entry));
            out.put_u32_le(entry.data.len() as u32);
            out.put_slice(&entry.data);
        }
    }

    /// Reads one message, which must fill `bytes`.
    pub fn decode(mut bytes: Bytes) -> Result<Self, WireError> {
        match bytes.try_get_u8() {
            Ok(STATUS) => return Ok(Self(Body::Status(take(&mut bytes)?))),
            Ok(ADDRESSED) => {}
            _ => return Err(WireError("unknown tag")),
        }
        let Header { from, opens, to, content } = take(&mut bytes)?;
        let content = match content {
            ContentHeader::Raft(header) => {
                Content::Raft(header.message(from, to, bytes)?, header.furthest_lost)
            }
            ContentHeader::Synced { term, last } => Content::Synced { term, last },
            ContentHeader::Confirm { term, round } => Content::Confirm { term, round },
            ContentHeader::Confirmed { term, round } => Content::Confirmed { term, round },
        };
        Ok(Self(Body::Addressed { from, opens, to, content }))
    }
}

impl RaftHeader {
    fn of(raft: &RaftMessage, furthest_lost: Option<Position>) -> Self {
        let raft_type = RAFT_TYPES.iter().position(|known| *known == raft.msg_type);
        Self {
            raft_type: raft_type.expect("the replica gives raft-rs no cause to send any other"),
            term: raft.term,
            index: raft.index,
            log_term: raft.log_term,
            commit: raft.commit,
            commit_term: raft.commit_term,
            reject_hint: raft.reject.then_some(raft.reject_hint),
            transfer: !raft.context.is_empty(),
            furthest_lost,
        }
    }

    fn message(&self, from: DiskId, to: DiskId, mut rest: Bytes) -> Result<RaftMessage, WireError> {
        let reject_hint = self.reject_hint.unwrap_or_default();
        // To raft-rs, term zero marks a message from its own host.
        if self.term == 0 || self.term.max(self.index).max(reject_hint) > NUMBER_MAX {
            return Err(WireError("impossible term or index"));
        }
        let mut entries = Vec::new();
        let mut last = Position { term: Term(self.log_term), index: Index(self.index) };
        while rest.has_remaining() {
            let (term, kind, payload) = take_entry(&mut rest).ok_or(WireError("short entry"))?;
            if term < last.term || term.0 > self.term || term.0 == 0 {
                return Err(WireError("an entry's term is out of order"));
            }
            last = Position { term, index: last.index + 1 };
            entries.push(raft_entry(last, kind, payload));
        }
        Ok(RaftMessage {
            msg_type: *RAFT_TYPES.get(self.raft_type).ok_or(WireError("unknown Raft type"))?,
            from: from.0,
            to: to.0,
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint,
            context: Bytes::from_static(if self.transfer { raft::CAMPAIGN_TRANSFER } else { b"" }),
            entries: entries.into(),
            ..Default::default()
        })
    }
}

fn take_entry(bytes: &mut Bytes) -> Option<(Term, u8, Bytes)> {
    let term = Term(bytes.try_get_u64_le().ok()?);
    let kind = bytes.try_get_u8().ok()?;
    let length = bytes.try_get_u32_le().ok()? as usize;
    (length <= bytes.len()).then(|| (term, kind, bytes.split_to(length)))
}

fn put(tag: u8, value: &impl Serialize, out: &mut BytesMut) {
    out.put_u8(tag);
    postcard::to_io(value, out.writer()).expect("writing to memory cannot fail");
}

fn take<T: DeserializeOwned>(bytes: &mut Bytes) -> Result<T, WireError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| WireError("bad header"))?;
    let used = bytes.len() - rest.len();
    bytes.advance(used);
    Ok(value)
}
