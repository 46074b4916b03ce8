//! Takes a message apart for the peer codec, and checks one that is put together again.
//!
//! A message travels as a [`MessageHeader`] and its entries. The codec in `tidemark-core` turns
//! those into bytes. raft-rs's own encoding is not used, so no protobuf parser reads what a peer sent.

use bytes::Bytes;
use raft::eraftpb::MessageType;
use serde::{Deserialize, Serialize};
use tidemark_formats::{ClusterVersion, PEER};
use tidemark_kv::has_corrupt_effects;
use tidemark_log::{Index, Position, Term};

use super::carry::{Carries, WireError, wire_struct};
use super::status::{KnownStarts, PeerStatus, Reading, Sample, StartsMark, TrailNews};
use crate::DiskId;
use crate::protocol::entry::{kind_of, raft_entry};
use crate::protocol::message::{Body, Content, Message, RaftMessage};
use crate::protocol::status;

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

/// Everything in a [`Message`] but its entries.
#[derive(Serialize, Deserialize)]
pub struct MessageHeader(Header);

/// An entry of an append. Its index follows from the header and its place among the entries.
pub struct WireEntry {
    /// The term in which it was created.
    pub term: Term,
    /// Its kind, as in the log.
    pub kind: u8,
    /// Its payload, which shares memory with the message or the receive buffer.
    pub payload: Bytes,
}

/// A variant is sent as its position in the list, so here and below new ones go last.
#[derive(Serialize, Deserialize)]
enum Header {
    Status(Box<PeerStatus>),
    Addressed(Addressed),
    /// A status with its `met_at`, which is zero before cluster version 12.
    StatusAfterMeeting(Box<PeerStatus>, Index),
    /// This and the next exist since peer protocol 11.
    StatusWithStarts(Box<PeerStatus>, Index, KnownStarts, TrailNews),
    Marked(Addressed, StartsMark),
}

#[derive(Serialize, Deserialize)]
struct Addressed {
    cluster_id: u64,
    from: DiskId,
    opens: u64,
    to: DiskId,
    content: ContentHeader,
    clock: Reading,
    sample: Sample,
}

#[derive(Serialize, Deserialize)]
enum ContentHeader {
    Raft(RaftHeader),
    Confirm { term: Term, round: u64, is_spare: bool },
    Confirmed { term: Term, round: u64, doubt: Doubt, shared: Index, is_spare: bool },
    Recount { term: Term, round: usize },
    Recounted { term: Term, round: usize },
    Shared { entry: Position, doubt: Doubt },
    AskForExtension,
    Extension(RaftHeader),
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
    doubt: Doubt,
}

wire_struct! {
    /// An [electorate](crate::Electorate) on the wire.
    pub Electorate carries crate::Electorate { term: Term, membership: Position }
}

wire_struct! {
    /// The [bounds of a read](crate::ReadBounds) on the wire.
    pub ReadBounds carries crate::ReadBounds { committed: Sample, last: Index }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Doubt {
    ack_mark: Option<Position>,
    is_unconfirmed: bool,
}

impl Carries<crate::Doubt> for Doubt {
    fn pack(doubt: &crate::Doubt) -> Self {
        Self { ack_mark: doubt.ack_mark(), is_unconfirmed: !doubt.is_confirmed() }
    }

    fn unpack(self) -> crate::Doubt {
        crate::Doubt::of_peer(self.ack_mark, self.is_unconfirmed)
    }
}

impl Message {
    /// Everything in this message but its entries.
    pub fn header(&self) -> MessageHeader {
        self.header_in(PEER.written_at(ClusterVersion::NEWEST))
    }

    /// Likewise, with only what that version of the peer protocol has.
    pub fn header_in(&self, protocol: u32) -> MessageHeader {
        let has_starts = protocol >= PEER.written_at(ClusterVersion::FOURTH);
        let &Body::Addressed { cluster_id, from, opens, to, ref content, clock, sample, mark } =
            &*self.0
        else {
            let Body::Status(status) = &*self.0 else { unreachable!("there is no third body") };
            return MessageHeader(Header::of_status(status, has_starts));
        };
        let (clock, sample) = (Reading::pack(&clock), Sample::pack(&sample));
        let content = match *content {
            Content::Raft(ref raft, doubt) => {
                ContentHeader::Raft(RaftHeader::of(raft, Doubt::pack(&doubt)))
            }
            Content::Confirm { term, round, is_spare } => {
                ContentHeader::Confirm { term, round, is_spare }
            }
            Content::Confirmed { term, round, doubt, shared, is_spare } => {
                ContentHeader::Confirmed {
                    term,
                    round,
                    doubt: Doubt::pack(&doubt),
                    shared,
                    is_spare,
                }
            }
            Content::AskForExtension => ContentHeader::AskForExtension,
            Content::Extension(ref raft) => ContentHeader::Extension(RaftHeader::of(
                raft,
                Doubt::pack(&crate::Doubt::default()),
            )),
            Content::Recount { term, round } => ContentHeader::Recount { term, round },
            Content::Recounted { term, round } => ContentHeader::Recounted { term, round },
            Content::Shared { entry, doubt } => {
                ContentHeader::Shared { entry, doubt: Doubt::pack(&doubt) }
            }
        };
        let addressed = Addressed { cluster_id, from, opens, to, content, clock, sample };
        MessageHeader(match mark.filter(|_| has_starts) {
            Some(mark) => Header::Marked(addressed, StartsMark::pack(&mark)),
            None => Header::Addressed(addressed),
        })
    }

    /// Passes the term, the kind and the payload of each of this message's entries to `visit`.
    pub fn for_each_entry(&self, mut visit: impl FnMut(Term, u8, &[u8])) {
        if let Body::Addressed {
            content: Content::Raft(raft, _) | Content::Extension(raft), ..
        } = &*self.0
        {
            for entry in &raft.entries {
                visit(Term(entry.term), kind_of(entry), &entry.data);
            }
        }
        for entry in self.1.entries() {
            visit(entry.term, entry.kind, &entry.payload);
        }
    }

    /// Puts a message together, unless it is one that no correct peer could have sent.
    pub fn from_parts(
        header: MessageHeader,
        entries: impl Iterator<Item = Result<WireEntry, WireError>>,
    ) -> Result<Self, WireError> {
        let status = |status: Box<PeerStatus>, met_at, news: Option<(KnownStarts, TrailNews)>| {
            let (known_starts, trail) = news.map(Carries::unpack).unzip();
            let status = status::PeerStatus { met_at, known_starts, trail, ..status.unpack() };
            Ok(Self::new(Body::Status(Box::new(status))))
        };
        let (addressed, mark) = match header.0 {
            Header::Status(it) => return status(it, Index(0), None),
            Header::StatusAfterMeeting(it, met_at) => return status(it, met_at, None),
            Header::StatusWithStarts(it, met_at, known, trail) => {
                return status(it, met_at, Some((known, trail)));
            }
            Header::Addressed(addressed) => (addressed, None),
            Header::Marked(addressed, mark) => (addressed, Some(mark.unpack())),
        };
        let Addressed { cluster_id, from, opens, to, content, clock, sample } = addressed;
        let (clock, sample) = (clock.unpack(), sample.unpack());
        let content = match content {
            ContentHeader::Raft(header) => {
                Content::Raft(header.message(from, to, entries)?, header.doubt.unpack())
            }
            ContentHeader::Confirm { term, round, is_spare } => {
                Content::Confirm { term, round, is_spare }
            }
            ContentHeader::Confirmed { term, round, doubt, shared, is_spare } => {
                Content::Confirmed { term, round, doubt: doubt.unpack(), shared, is_spare }
            }
            ContentHeader::AskForExtension => Content::AskForExtension,
            ContentHeader::Extension(header) => {
                Content::Extension(header.message(from, to, entries)?)
            }
            ContentHeader::Recount { term, round } => Content::Recount { term, round },
            ContentHeader::Recounted { term, round } => Content::Recounted { term, round },
            ContentHeader::Shared { entry, doubt } => {
                Content::Shared { entry, doubt: doubt.unpack() }
            }
        };
        Ok(Self::new(Body::Addressed { cluster_id, from, opens, to, content, clock, sample, mark }))
    }
}

impl Header {
    fn of_status(status: &status::PeerStatus, has_starts: bool) -> Self {
        let packed = PeerStatus::pack(status).into();
        let news = status.known_starts.as_ref().zip(status.trail.as_ref());
        match (news.filter(|_| has_starts), status.met_at) {
            (Some((known, trail)), met_at) => Self::StatusWithStarts(
                packed,
                met_at,
                KnownStarts::pack(known),
                TrailNews::pack(trail),
            ),
            (None, Index(0)) => Self::Status(packed),
            (None, met_at) => Self::StatusAfterMeeting(packed, met_at),
        }
    }
}

impl RaftHeader {
    fn of(raft: &RaftMessage, doubt: Doubt) -> Self {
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
            doubt,
        }
    }

    fn message(
        &self,
        from: DiskId,
        to: DiskId,
        received: impl Iterator<Item = Result<WireEntry, WireError>>,
    ) -> Result<RaftMessage, WireError> {
        let reject_hint = self.reject_hint.unwrap_or_default();
        // To raft-rs, term zero marks a message from its own host.
        if self.term == 0 || self.term.max(self.index).max(reject_hint) > NUMBER_MAX {
            return Err(WireError("impossible term or index"));
        }
        let mut entries = Vec::new();
        let mut last = Position { term: Term(self.log_term), index: Index(self.index) };
        for entry in received {
            let WireEntry { term, kind, payload } = entry?;
            if term < last.term || term.0 > self.term || term.0 == 0 {
                return Err(WireError("an entry's term is out of order"));
            }
            if has_corrupt_effects(kind, &payload) {
                return Err(WireError("an entry's effects fail their hash"));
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
