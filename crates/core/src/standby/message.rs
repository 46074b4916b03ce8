//! What a standby and its source send each other: a [`Header`] in postcard's encoding, and then any body.
//!
//! The body of entries is an archive's run. That of a call or an answer is the message which members use for it.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_replica::wire::WireError;
use tidemark_replica::{Change, ClusterVersion, DiskId, Losses, Membership};

use crate::archive::run::{decode_entries, put_entries};
use crate::call::{Allowance, Answer, Operation};
use crate::message::PeerMessage;

/// No cluster gets this far, so an index that is read can be added to.
const INDEX_MAX: Index = Index(1 << 62);

/// The standby's first message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The latest cluster version that its program has.
    pub program_version: u32,
    /// Its `--name`.
    pub name: String,
}

/// What a source says of itself: first, then twice a second, and whenever its route changes. It only advises, but for
/// naming the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its cluster.
    pub cluster_id: u64,
    /// The [root](tidemark_replica::Lineage::root) of that cluster's lineage.
    pub root: u64,
    /// If a promotion has made that cluster: the one that it has replaced, and the last entry that it has of that.
    pub predecessor: Option<(u64, Index)>,
    /// That cluster's durability.
    pub mode: Mode,
    /// The nodes that its entries pass through, with its own name last.
    pub route: Vec<String>,
    /// The member id of the leader, if it is in touch with one along that route, and is not about to stop.
    pub leader: Option<u64>,
    /// Whether it is ready for clients. One that is far behind is not, although it may be sending all the time.
    pub is_ready: bool,
    /// Whether it leads.
    pub is_leader: bool,
    /// The entry just before its log.
    pub base: Index,
    /// The last entry that it would give.
    pub through: Index,
    /// The clusters before its predecessor. It is sent [beside](Signal::StandingWith) the other fields.
    #[serde(skip)]
    pub ancestry: Ancestry,
}

/// What tells a standby that has missed several promotions whether a cluster has all its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The clusters that promotions have replaced on the way to its predecessor.
    pub clusters: Vec<u64>,
    /// All that the cluster may lack of those.
    pub losses: Losses,
}

impl Standing {
    /// What a node with this membership says of its cluster to the standby that has sent `hello`. The other fields keep their defaults.
    pub fn of(membership: &Membership, hello: &Hello) -> Self {
        let predecessors = &membership.succession.predecessors;
        let is_told = predecessors.len() > 1 && hello.program_version >= ClusterVersion::FOURTH.0;
        let ancestry = is_told.then(|| Ancestry {
            clusters: predecessors[1..].to_vec(),
            losses: membership.losses.clone(),
        });
        Self {
            cluster_id: membership.cluster_id().unwrap_or_default(),
            root: membership.lineage().unwrap_or_default().root,
            predecessor: (predecessors.first().copied())
                .zip(membership.seeded.map(|it| it.seed_last.index)),
            mode: membership.cluster.map(|it| it.mode).unwrap_or_default(),
            ancestry: ancestry.unwrap_or_default(),
            ..Self::default()
        }
    }
}

/// Every message but those which have a body. A variant is sent as its place in this list, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Signal {
    /// The standby begins with this.
    Hello(Hello),
    /// The source will hang up, for this reason.
    Refused(String),
    /// See [`Standing`].
    Standing(Standing),
    /// The standby wants the entries after this one. It says so once on a connection.
    Follow(Index),
    /// The source's own entry at that index, once it has committed. There is no hash if only the position is left.
    Meets { position: Position, hash: Option<u64> },
    /// The source cannot give the next entry.
    Gone,
    /// The source may send entries of so much more [weight]. With none, this only shows that the standby is alive.
    Room(u64),
    /// The standby asks for a read index, which may have been found up to `age_max` ago.
    Ask { id: u64, age_max: Duration },
    /// An index that covers every write acknowledged until so long ago, unless no majority has confirmed one.
    ReadIndex { id: u64, found: Option<(Index, Duration)> },
    /// How a [`Self::Standing`] that has an ancestry is sent, which only programs of version 13 read. It arrives as that.
    StandingWith(Standing, Ancestry),
}

/// One message.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Message {
    /// One without a body.
    Signal(Signal),
    /// Committed entries that follow the last ones. There is at least one.
    Entries(Vec<Entry>),
    /// The standby passes on one attempt at a call. It is `None` if it cannot be understood. A change of the cluster has an
    /// [addressee](super::check_addressee), unless the standby is of an earlier release.
    Call { id: u64, addressee: Option<u64>, attempt: Option<(Operation, Allowance)> },
    /// The source's answer to that attempt.
    Answer { id: u64, answer: Answer },
}

#[derive(Serialize, Deserialize)]
enum Header {
    Signal(Signal),
    Entries(Index),
    AsMembers,
}

/// What entries take of a standby's [room](Signal::Room).
pub fn weight(entries: &[Entry]) -> u64 {
    entries.iter().map(|it| (size_of::<Entry>() + it.payload.len()) as u64).sum()
}

impl From<Signal> for Message {
    fn from(signal: Signal) -> Self {
        Self::Signal(signal)
    }
}

impl Message {
    /// Appends its bytes to `out`.
    pub fn encode(self, out: &mut BytesMut) {
        let mut put = |header| {
            postcard::to_io(&header, (&mut *out).writer()).expect("writing to memory cannot fail");
        };
        let as_members = match self {
            Self::Signal(Signal::Standing(mut it)) if it.ancestry != Ancestry::default() => {
                let ancestry = std::mem::take(&mut it.ancestry);
                return put(Header::Signal(Signal::StandingWith(it, ancestry)));
            }
            Self::Signal(signal) => return put(Header::Signal(signal)),
            Self::Entries(entries) => {
                put(Header::Entries(entries[0].index));
                out.reserve(weight(&entries) as usize);
                return put_entries(&entries, out);
            }
            Self::Call { id, addressee, attempt: Some((operation, allowance)) } => {
                let to = DiskId(addressee.unwrap_or(0));
                PeerMessage::Forward { id, to, term: Term(0), operation, allowance }
            }
            Self::Call { id, attempt: None, .. } => PeerMessage::Unreadable { id },
            Self::Answer { id, answer } => PeerMessage::Answer { id, answer, hash: None },
        };
        put(Header::AsMembers);
        as_members.encode(out);
    }

    /// Reads one message, which must fill `bytes`.
    pub fn decode(mut bytes: Bytes) -> Result<Self, WireError> {
        let (header, rest) =
            postcard::take_from_bytes(&bytes).map_err(|_| WireError("bad header"))?;
        bytes.advance(bytes.len() - rest.len());
        match header {
            Header::Signal(signal) if bytes.is_empty() && signal.highest_index() < INDEX_MAX => {
                Ok(Self::Signal(match signal {
                    Signal::StandingWith(it, ancestry) => {
                        Signal::Standing(Standing { ancestry, ..it })
                    }
                    signal => signal,
                }))
            }
            Header::Signal(_) => Err(WireError("bad signal")),
            Header::Entries(first) => decode_entries(bytes, first)
                .filter(|it| !it.is_empty() && first < INDEX_MAX)
                .map(Self::Entries)
                .ok_or(WireError("bad entries")),
            Header::AsMembers => match PeerMessage::decode(bytes)? {
                PeerMessage::Forward { id, to, mut operation, allowance, .. }
                    if is_relayed(&operation) =>
                {
                    let addressee = Some(to.0).filter(|it| *it != 0);
                    if let Operation::Change(Change::HandOver { predecessor, .. }) = &mut operation
                    {
                        *predecessor = addressee;
                    }
                    Ok(Self::Call { id, addressee, attempt: Some((operation, allowance)) })
                }
                PeerMessage::Unreadable { id } => {
                    Ok(Self::Call { id, addressee: None, attempt: None })
                }
                PeerMessage::Answer { id, answer, .. } => Ok(Self::Answer { id, answer }),
                _ => Err(WireError("only members send that")),
            },
        }
    }
}

impl Signal {
    fn highest_index(&self) -> Index {
        match self {
            Self::Standing(it) | Self::StandingWith(it, _) => it.base.max(it.through),
            Self::Follow(index)
            | Self::Meets { position: Position { index, .. }, .. }
            | Self::ReadIndex { found: Some((index, _)), .. } => *index,
            _ => Index(0),
        }
    }
}

/// Whether a standby may pass on an operation of this kind.
pub(super) fn is_relayed(operation: &Operation) -> bool {
    matches!(operation, Operation::Kv(_) | Operation::Change(_) | Operation::MoveLeader(_))
}

/// The cluster that an operation is for, if it may not go on to a successor. The standby's state is of the cluster `ours`.
pub(super) fn addressee_of(operation: &Operation, ours: Option<u64>) -> Option<u64> {
    match operation {
        Operation::Change(Change::HandOver { predecessor, .. }) => predecessor.or(ours),
        Operation::Change(_) | Operation::MoveLeader(_) => ours,
        _ => None,
    }
}
