//! The bytes of a [`PeerMessage`]. This is the only place where peer messages are encoded.
//!
//! A message is a [`Header`] in postcard's encoding, followed by a body if it has one:
//!
//! | Message | Body |
//! |---|---|
//! | An append | Its entries, each a term (8 bytes), a kind (1), a length (4) and a payload |
//! | A forwarded `KV` call | The request |
//! | An answer to one, or a part of it | The response, or that part |
//! | A batch of plain writes | Their [`Records`], which are left undecoded |
//! | The answer to those | Their [`Replies`] |
//! | A ping that measures bandwidth | Zeroes |
//!
//! A call or an answer that cannot be understood fails that call alone. If it closed the connection
//! instead, any client could depose the leader.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidemark_kv::{EncodedResponse, Records, Request, ResponseRef};
use tidemark_log::Term;
use tidemark_replica::wire::{
    Carries, Change, Electorate, Membership, MessageHeader, ReadBounds, Sample, WireEntry,
    WireError,
};
use tidemark_replica::{DiskId, Message};

use crate::call::{Allowance, Operation, Reply};
use crate::failure::{Failure, MemberError};
use crate::message::PeerMessage;
use crate::ping_message::PingMessage;
use crate::replies::Replies;
use crate::reply_memory::Reservation;

/// The most writes that one message may forward. Each may cost its recipient an answer.
const RECORDS_MAX: usize = 256;

/// The start of every message. A variant is sent as its position in this list, so new ones go last.
#[derive(Serialize, Deserialize)]
enum Header {
    Replica(MessageHeader),
    Request { id: u64, to: DiskId, term: Term, allowance: Allowance },
    Change { id: u64, to: DiskId, change: Change },
    MoveLeader { id: u64, to: DiskId, successor: DiskId },
    Response { id: u64, revision: i64, hash: Option<u64> },
    Members { id: u64, members: Membership },
    Failed { id: u64, failure: WireFailure },
    NotLeader { id: u64 },
    ReadIndexRequest { id: u64, to: DiskId, electorate: Electorate },
    ReadIndexResponse { id: u64, read_index: Option<ReadBounds> },
    Cancel { id: u64 },
    Part { id: u64 },
    NextPart { id: u64 },
    Fence { to: DiskId, first: u64, through: u64 },
    Fenced { through: u64, cutoff: Sample },
    Ping(PingMessage),
    Records { id: u64, to: DiskId, term: Term, reply_bytes: usize },
    Written { hash: Option<u64> },
    EarlyAnswer { id: u64, revision: i64, once: Sample },
    StillWaiting { id: u64 },
    StillWorking { id: u64 },
    EarlyAnswers { once: Sample },
    Refused { refusals: Vec<(u64, u8)>, committed: Sample },
}

/// The failures that a leader can give. As in [`Header`], new variants go last.
#[derive(Serialize, Deserialize)]
enum WireFailure {
    Refused(u8),
    Overloaded,
    Unavailable(String),
    OutcomeUnknown(String),
    Rejected(String),
    Member(MemberError),
    ReplyTooLarge(u32),
}

impl PeerMessage {
    /// Appends this message's bytes to `out`.
    pub fn encode(&self, out: &mut BytesMut) {
        self.encode_in(u32::MAX, out);
    }

    /// Likewise, with only what that version of the peer protocol has.
    pub fn encode_in(&self, protocol: u32, out: &mut BytesMut) {
        let header = self.header(protocol);
        postcard::to_io(&header, out.writer()).expect("writing to memory cannot fail");
        match self {
            Self::Replica(message) => message.for_each_entry(|term, kind, payload| {
                out.put_u64_le(term.0);
                out.put_u8(kind);
                out.put_u32_le(payload.len() as u32);
                out.put_slice(payload);
            }),
            Self::Forward { operation: Operation::Kv(request), .. } => request.encode(out),
            Self::Forward { operation: Operation::Records(records), .. } => {
                out.extend_from_slice(records.as_bytes());
            }
            Self::EarlyAnswers { replies, .. } if replies.count() == 1 => {
                replies.iter().for_each(|(_, reply)| out.extend_from_slice(reply.body));
            }
            Self::Written { replies, .. } | Self::EarlyAnswers { replies, .. } => {
                out.extend_from_slice(replies.as_bytes());
            }
            Self::Answer { answer: Ok(Reply::Encoded(reply, _)), .. } => {
                reply.body.iter().for_each(|piece| out.extend_from_slice(piece));
            }
            Self::Ping(message) => out.put_bytes(0, message.padding()),
            Self::Part { bytes, .. } => out.extend_from_slice(bytes),
            _ => {}
        }
    }

    fn header(&self, protocol: u32) -> Header {
        match *self {
            Self::Replica(ref message) => Header::Replica(message.header_in(protocol)),
            Self::Forward { id, to, term, ref operation, allowance } => match operation {
                Operation::Kv(_) => Header::Request { id, to, term, allowance },
                Operation::Records(_) => {
                    Header::Records { id, to, term, reply_bytes: allowance.reply_bytes }
                }
                Operation::Change(change) => {
                    Header::Change { id, to, change: Change::pack(change) }
                }
                Operation::MoveLeader(successor) => {
                    Header::MoveLeader { id, to, successor: *successor }
                }
                Operation::Record(_)
                | Operation::Barrier(_)
                | Operation::PassedRead(_)
                | Operation::Init(_)
                | Operation::Vouch(_) => {
                    unreachable!("such a request is never forwarded by itself")
                }
            },
            Self::Answer { id, ref answer, hash } => match answer {
                Ok(Reply::Encoded(reply, _)) => {
                    Header::Response { id, revision: reply.revision, hash }
                }
                Ok(Reply::Drafted(..)) => {
                    unreachable!("the core has a draft's reply encoded first")
                }
                Ok(Reply::Passed(_)) => unreachable!("a barrier is never forwarded"),
                Ok(Reply::Members(members)) => {
                    Header::Members { id, members: Membership::pack(&**members) }
                }
                Err(failure) => Header::Failed { id, failure: WireFailure::of(failure) },
            },
            Self::Unreadable { id } => Header::Request {
                id,
                to: DiskId(0),
                term: Term(0),
                allowance: Allowance::default(),
            },
            Self::Written { hash, .. } => Header::Written { hash },
            Self::Refused { ref refusals, committed } => {
                Header::Refused { refusals: refusals.clone(), committed: Sample::pack(&committed) }
            }
            Self::Ping(message) => Header::Ping(message),
            Self::StillWaiting { id } => Header::StillWaiting { id },
            Self::StillWorking { id } => Header::StillWorking { id },
            Self::Cancel { id } => Header::Cancel { id },
            Self::Part { id, .. } => Header::Part { id },
            Self::NextPart { id } => Header::NextPart { id },
            Self::Fence { to, first, through } => Header::Fence { to, first, through },
            Self::Fenced { through, cutoff } => {
                Header::Fenced { through, cutoff: Sample::pack(&cutoff) }
            }
            Self::EarlyAnswers { ref replies, once } => match replies.iter().next() {
                Some((id, ResponseRef { revision, .. })) if replies.count() == 1 => {
                    Header::EarlyAnswer { id, revision, once: Sample::pack(&once) }
                }
                _ => Header::EarlyAnswers { once: Sample::pack(&once) },
            },
            Self::NotLeader { id } => Header::NotLeader { id },
            Self::ReadIndexRequest { id, to, electorate } => {
                Header::ReadIndexRequest { id, to, electorate: Electorate::pack(&electorate) }
            }
            Self::ReadIndexResponse { id, read_index } => {
                Header::ReadIndexResponse { id, read_index: Carries::pack(&read_index) }
            }
        }
    }

    /// Reads one message, which must fill `bytes`.
    pub fn decode(bytes: Bytes) -> Result<Self, WireError> {
        Self::decode_as(bytes, true)
    }

    /// Like [`Self::decode`], for a sender that is no member. Its request is not read, because that can
    /// take 60 times its size in memory. What is left is addressed to no disk, and so is sent back.
    pub fn decode_from_outsider(bytes: Bytes) -> Result<Self, WireError> {
        Self::decode_as(bytes, false)
    }

    fn decode_as(mut bytes: Bytes, is_from_member: bool) -> Result<Self, WireError> {
        let (header, rest) =
            postcard::take_from_bytes(&bytes).map_err(|_| WireError("bad header"))?;
        bytes.advance(bytes.len() - rest.len());
        Ok(match header {
            Header::Replica(header) => {
                Self::Replica(Message::from_parts(header, entries_in(bytes))?)
            }
            Header::Request { id, term, allowance, .. } if !is_from_member => {
                let nobody = DiskId(0);
                Self::Forward {
                    id,
                    to: nobody,
                    term,
                    operation: Operation::MoveLeader(nobody),
                    allowance,
                }
            }
            Header::Request { id, to, term, allowance } => match Request::decode(bytes) {
                Ok(request) if request.validate_parts().is_ok() => Self::Forward {
                    id,
                    to,
                    term,
                    operation: Operation::Kv(Arc::new(request)),
                    allowance,
                },
                _ => Self::Unreadable { id },
            },
            // An outsider's records are never read either, because the router sends them back first.
            Header::Records { id, to, term, reply_bytes } => {
                let fit =
                    |it: &Records| it.count() <= RECORDS_MAX && id < u64::MAX - RECORDS_MAX as u64;
                let records = Records::parse(bytes).filter(fit).ok_or(WireError("bad records"))?;
                Self::Forward {
                    id,
                    to: if is_from_member { to } else { DiskId(0) },
                    term,
                    operation: Operation::Records(records),
                    allowance: Allowance { costly: false, reply_bytes },
                }
            }
            Header::Written { hash } => Self::Written {
                replies: Replies::parse(bytes).ok_or(WireError("bad replies"))?,
                hash,
            },
            // Only a `KV` call is ever sent twice, so the others need no term.
            Header::Change { id, to, change } => Self::Forward {
                id,
                to,
                term: Term(0),
                operation: Operation::Change(change.unpack()),
                allowance: Allowance::default(),
            },
            Header::MoveLeader { id, to, successor } => {
                let operation = Operation::MoveLeader(successor);
                Self::Forward { id, to, term: Term(0), operation, allowance: Allowance::default() }
            }
            Header::Response { id, revision, hash } => {
                let reply = EncodedResponse { revision, body: vec![bytes] };
                Self::Answer { id, answer: Ok(Reply::Encoded(reply, Reservation::default())), hash }
            }
            Header::Ping(PingMessage::Ping { padding, .. }) if padding != bytes.len() => {
                return Err(WireError("a ping's padding has the wrong length"));
            }
            Header::Ping(message) => Self::Ping(message),
            Header::StillWaiting { id } => Self::StillWaiting { id },
            Header::StillWorking { id } => Self::StillWorking { id },
            Header::Cancel { id } => Self::Cancel { id },
            // Without the copy, the part would keep the connection's whole receive buffer alive.
            Header::Part { id } => Self::Part { id, bytes: Bytes::copy_from_slice(&bytes) },
            Header::NextPart { id } => Self::NextPart { id },
            Header::Members { id, members } => Self::Answer {
                id,
                answer: Ok(Reply::Members(Box::new(members.unpack()))),
                hash: None,
            },
            Header::Failed { id, failure } => {
                Self::Answer { id, answer: Err(failure.into_failure()), hash: None }
            }
            Header::Fence { to, first, through } => Self::Fence { to, first, through },
            Header::Fenced { through, cutoff } => Self::Fenced { through, cutoff: cutoff.unpack() },
            Header::EarlyAnswer { id, revision, once } => {
                let replies = Replies::of_one(id, ResponseRef { revision, body: &bytes });
                Self::EarlyAnswers { replies, once: once.unpack() }
            }
            Header::EarlyAnswers { once } => Self::EarlyAnswers {
                replies: Replies::parse(bytes).ok_or(WireError("bad replies"))?,
                once: once.unpack(),
            },
            Header::Refused { refusals, committed } => {
                Self::Refused { refusals, committed: committed.unpack() }
            }
            Header::NotLeader { id } => Self::NotLeader { id },
            Header::ReadIndexRequest { id, to, electorate } => {
                Self::ReadIndexRequest { id, to, electorate: electorate.unpack() }
            }
            Header::ReadIndexResponse { id, read_index } => {
                Self::ReadIndexResponse { id, read_index: read_index.unpack() }
            }
        })
    }
}

fn entries_in(mut bytes: Bytes) -> impl Iterator<Item = Result<WireEntry, WireError>> {
    std::iter::from_fn(move || {
        bytes.has_remaining().then(|| take_entry(&mut bytes).ok_or(WireError("short entry")))
    })
}

/// Removes an entry from the front of `bytes`, without copying its payload.
fn take_entry(bytes: &mut Bytes) -> Option<WireEntry> {
    let term = Term(bytes.try_get_u64_le().ok()?);
    let kind = bytes.try_get_u8().ok()?;
    let length = bytes.try_get_u32_le().ok()? as usize;
    (length <= bytes.len()).then(|| WireEntry { term, kind, payload: bytes.split_to(length) })
}

impl WireFailure {
    fn of(failure: &Failure) -> Self {
        match failure {
            Failure::Refused(refusal) => Self::Refused(refusal.to_byte()),
            Failure::Overloaded => Self::Overloaded,
            Failure::Unavailable(why) => Self::Unavailable(why.clone()),
            Failure::OutcomeUnknown(why) => Self::OutcomeUnknown(why.clone()),
            Failure::Rejected(why) => Self::Rejected(why.clone()),
            Failure::Member(error) => Self::Member(*error),
            Failure::ReplyTooLarge(bytes) => Self::ReplyTooLarge(*bytes as u32),
            other => Self::Rejected(other.to_string()),
        }
    }

    fn into_failure(self) -> Failure {
        match self {
            Self::Refused(byte) => Failure::of_refusal(byte),
            Self::ReplyTooLarge(bytes) => Failure::ReplyTooLarge(bytes as usize),
            Self::Overloaded => Failure::Overloaded,
            Self::Unavailable(why) => Failure::Unavailable(why),
            Self::OutcomeUnknown(why) => Failure::OutcomeUnknown(why),
            Self::Rejected(why) => Failure::Rejected(why),
            Self::Member(error) => Failure::Member(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    fn encoded(message: &PeerMessage) -> Vec<u8> {
        let mut bytes = BytesMut::new();
        message.encode(&mut bytes);
        bytes.to_vec()
    }

    /// An append from disk 1 to disk 2 in term 3, of one entry after index 4.
    fn append() -> Vec<u8> {
        let header = [0, 1, 8, 1, 9, 2, 0, 0, 3, 4, 3, 4, 3, 0, 0, 0, 0, 5, 6, 7, 3, 4, 0];
        let entry = [3, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, b'h', b'i'];
        [&header[..], &entry].concat()
    }

    /// Nodes of different releases talk to each other during an upgrade, so these must not change.
    #[test]
    fn messages_keep_their_bytes() {
        let (id, to, allowance) = (5, DiskId(6), Allowance::default());
        let operation = Operation::MoveLeader(DiskId(7));
        let electorate = tidemark_replica::Electorate::default();
        let committed = tidemark_replica::Sample { position: at(2, 3), hash: Some(4) };
        let read_index = Some(tidemark_replica::ReadBounds { committed, last: at(2, 7).index });
        for (message, bytes) in [
            (
                PeerMessage::Forward { id, to, term: Term(1), operation, allowance },
                &[3, 5, 6, 7][..],
            ),
            (PeerMessage::Answer { id, answer: Err(Failure::Overloaded), hash: None }, &[6, 5, 1]),
            (PeerMessage::NotLeader { id }, &[7, 5]),
            (PeerMessage::ReadIndexRequest { id, to, electorate }, &[8, 5, 6, 0, 0, 0]),
            (PeerMessage::ReadIndexResponse { id, read_index }, &[9, 5, 1, 2, 3, 1, 4, 7]),
            (PeerMessage::Cancel { id }, &[10, 5]),
            (PeerMessage::Part { id, bytes: "ab".into() }, &[11, 5, b'a', b'b']),
            (PeerMessage::NextPart { id }, &[12, 5]),
            (PeerMessage::StillWaiting { id }, &[19, 5]),
            (PeerMessage::StillWorking { id }, &[20, 5]),
        ] {
            assert_eq!(encoded(&message), bytes, "{message:?}");
            assert_eq!(encoded(&PeerMessage::decode(bytes.to_vec().into()).unwrap()), bytes);
        }
    }

    #[test]
    fn changes_fences_and_pings_keep_their_bytes() {
        for (bytes, meaning) in [
            (&[2, 5, 6, 0, 1, b'a', 1][..], r#"Add { peer_address: "a", learner: true }"#),
            (&[2, 5, 6, 1, 7], "Promote("),
            (&[2, 5, 6, 2, 7], "Remove("),
            (&[4, 5, 12, 1, 7, b'a'], "revision: 6"),
            (&[13, 6, 1, 2], "first: 1, through: 2"),
            (&[14, 2, 3, 4, 1, 5], "Fenced { through: 2"),
            (&[15, 0, 1, 0, 2, 0, 0], "Ping { sent: 1s, padding: 2 }"),
            (&[15, 1, 1, 0], "Pong { sent: 1s }"),
            (
                &[15, 2, 1, 0, 2, 0, 3, 4, 5, 6, 1],
                "since: 1s, pace: Pace { round_trip: 2s, sent_bytes_per_second: 3, cpu: CpuShares \
                 { running: 4, waiting: 5, rounds_per_second: 6 }, has_overdue_write: true }",
            ),
            (&[15, 3, 1, 0], "Offer { since: 1s }"),
            (&[15, 4, 9], "Bid { priority: 9 }"),
            (&[18, 5, 12, 3, 4, 1, 5, b'a'], "count: 1, first: Index(6)"),
            (&[&[21, 3, 4, 1, 5][..], &[0; 40]].concat(), "count: 2"),
            (&[22, 2, 5, 1, 6, 9, 3, 4, 1, 5], "refusals: [(5, 1), (6, 9)]"),
            (&[16, 5, 6, 7, 8, 1, 0, 0, 0, 1, b'a', 0, 0, 0, 0, 0], "count: 2"),
            (
                &[17, 1, 9, 5, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, b'a'],
                "count: 1",
            ),
        ] {
            let message = PeerMessage::decode(bytes.to_vec().into()).unwrap();
            assert!(format!("{message:?}").contains(meaning), "{message:?}");
            assert_eq!(encoded(&message), bytes);
        }
    }

    #[test]
    fn an_append_keeps_its_bytes() {
        let message = PeerMessage::decode(append().into()).unwrap();
        assert!(matches!(&message, PeerMessage::Replica(it) if it.payload_bytes() == 2));
        assert!(message.is_bulk());
        assert_eq!(encoded(&message), append());
    }

    #[test]
    fn an_append_that_ends_within_an_entry_is_refused() {
        for length in 24..append().len() {
            assert!(PeerMessage::decode(append()[..length].to_vec().into()).is_err());
        }
    }

    #[test]
    fn an_append_with_a_value_that_fails_its_hash_is_refused() {
        let mut model = tidemark_kv::testing::Serial::default();
        model.run(&tidemark_kv::testing::put("slot", vec![7; 200])).unwrap();
        let (mut bytes, payload) = (append(), &model.log[0].payload);
        bytes.truncate(bytes.len() - b"\x02\0\0\0hi".len());
        bytes.put_u32_le(payload.len() as u32);
        bytes.put_slice(payload);
        assert!(PeerMessage::decode(bytes.clone().into()).is_ok());
        *bytes.last_mut().unwrap() ^= 1;
        assert!(PeerMessage::decode(bytes.into()).is_err());
    }

    #[test]
    fn an_outsiders_request_is_not_read() {
        let mut bytes = encoded(&PeerMessage::Unreadable { id: 5 });
        bytes.push(0xff);
        let message = PeerMessage::decode_from_outsider(bytes.into());
        assert!(matches!(message, Ok(PeerMessage::Forward { id: 5, to: DiskId(0), .. })));
    }

    #[test]
    fn an_unreadable_request_fails_only_its_own_call() {
        let mut bytes = encoded(&PeerMessage::Unreadable { id: 5 });
        bytes.push(0xff);
        assert!(matches!(PeerMessage::decode(bytes.into()), Ok(PeerMessage::Unreadable { id: 5 })));
    }
}
