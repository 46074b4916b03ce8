//! The changes that a control record holds. A submission and a replay check and apply them with the same code.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_log::{Error, Index, Meta, Position, Result, Terms};

use crate::GroupId;
use crate::codec::{Fields, Put};
use crate::group::{GroupState, Stamp};
use crate::places::{Extent, Seq};

pub(crate) type States = BTreeMap<GroupId, GroupState>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// So many entries of one term, which are the batch's next records.
    Append {
        first: Position,
        count: u32,
        bytes: u32,
    },
    TruncateSuffix(Index),
    TruncatePrefix(Index),
    Reset(Position),
    Save(Meta),
    /// A save with which the host accepts the group's verdict.
    Open(Meta),
    /// The host has stopped running the group, at this uptime.
    Close(Duration),
    Commit(Position),
    Create(Meta),
    Remove,
    /// The group's whole state. A replay can begin with it.
    Summary(Box<GroupState>),
}

/// The tag of [`Change::Summary`], which is encoded from a borrowed state.
const SUMMARY: u64 = 9;

impl Change {
    /// Whether it counts as durable only once the vote log has the header too.
    pub fn needs_copy(&self) -> bool {
        !matches!(self, Self::Append { .. } | Self::TruncatePrefix(_) | Self::Commit(_))
    }

    /// Refuses what a log of its own would refuse.
    pub fn check(&self, terms: &Terms, saved: &Meta) -> Result<()> {
        let (base, last) = (terms.base(), terms.last());
        Err(match *self {
            Self::Append { first, .. } if first.index != last.index + 1 => {
                Error::Gap { index: first.index, last: last.index }
            }
            Self::Append { first, .. } if first.term < last.term => {
                Error::TermFell { entry: first, last }
            }
            Self::TruncateSuffix(index) if index <= base.index => {
                Error::PrefixTruncated { index, base }
            }
            Self::TruncateSuffix(index) if index > last.index + 1 => {
                Error::NotThere { index, last: last.index }
            }
            Self::Reset(base) if base.index > Index::BASE_MAX => Error::BaseTooHigh { base },
            Self::Save(ref meta) | Self::Open(ref meta) | Self::Create(ref meta) => {
                return meta.check_follows(saved);
            }
            _ => return Ok(()),
        })
    }

    /// Applies a change that has passed the check. `next` is the batch's next record.
    pub fn apply(self, id: GroupId, states: &mut States, stamp: Stamp, next: &mut Seq) {
        let group = match self {
            Self::Remove => return drop(states.remove(&id)),
            Self::Summary(state) => return drop(states.insert(id, *state)),
            Self::Create(_) => states.entry(id).or_default(),
            _ => states.get_mut(&id).expect("the change was checked"),
        };
        if !matches!(self, Self::Append { .. } | Self::Commit(_)) {
            group.header.stamp = stamp;
        }
        match self {
            Self::Append { first, count, bytes } => {
                let run = Extent::run(first.index, count, bytes, *next);
                group.append(Position { index: run.end() - 1, ..first }, run);
                *next = *next + count.into();
            }
            Self::TruncateSuffix(from) => group.truncate_suffix(stamp, from),
            Self::TruncatePrefix(through) => group.truncate_prefix(through),
            Self::Reset(base) => group.reset(stamp, base),
            Self::Save(meta) => group.header.meta = meta,
            Self::Open(meta) => {
                (group.header.meta, group.header.opened_in) = (meta, stamp.session);
                (group.commit, group.header.lost_through, group.header.closed_at) =
                    Default::default();
            }
            Self::Close(at) => group.header.closed_at = Some(at),
            Self::Create(meta) => {
                group.reset(stamp, Position::default());
                (group.header.meta, group.header.opened_in) = (meta, stamp.session);
            }
            Self::Commit(commit) => group.commit = commit,
            Self::Remove | Self::Summary(_) => unreachable!("they have returned"),
        }
    }

    pub fn encode(&self, id: GroupId, to: &mut Vec<u8>) {
        let mut begin = |tag| {
            to.number(id);
            to.number(tag);
        };
        match self {
            Self::Append { first, count, bytes } => {
                begin(0);
                to.position(*first);
                to.number((*count).into());
                to.number((*bytes).into());
            }
            Self::TruncateSuffix(index) | Self::TruncatePrefix(index) => {
                begin(if matches!(self, Self::TruncateSuffix(_)) { 1 } else { 2 });
                to.number(index.0);
            }
            Self::Reset(position) | Self::Commit(position) => {
                begin(if matches!(self, Self::Reset(_)) { 3 } else { 4 });
                to.position(*position);
            }
            Self::Save(meta) | Self::Open(meta) => {
                begin(if matches!(self, Self::Save(_)) { 5 } else { 6 });
                to.meta(meta);
            }
            Self::Create(meta) => {
                begin(7);
                to.meta(meta);
            }
            Self::Remove => begin(8),
            Self::Close(at) => {
                begin(10);
                to.number(at.as_millis() as u64);
            }
            Self::Summary(state) => Self::encode_summary(id, state, to),
        }
    }

    pub fn encode_summary(id: GroupId, state: &GroupState, to: &mut Vec<u8>) {
        to.number(id);
        to.number(SUMMARY);
        state.encode(to);
    }

    /// Decodes the next change of the control record `at`.
    pub fn decode(from: &mut Fields, at: Seq) -> Option<(GroupId, Self)> {
        let id = from.number()?;
        let change = match from.number()? {
            0 => Self::Append {
                first: from.position()?,
                count: from.small().filter(|&count| count > 0)?,
                bytes: from.small()?,
            },
            1 => Self::TruncateSuffix(from.index()?),
            2 => Self::TruncatePrefix(from.index()?),
            3 => Self::Reset(from.position()?),
            4 => Self::Commit(from.position()?),
            5 => Self::Save(from.meta()?),
            6 => Self::Open(from.meta()?),
            7 => Self::Create(from.meta()?),
            8 => Self::Remove,
            SUMMARY => Self::Summary(Box::new(GroupState::decode(from, at)?)),
            10 => Self::Close(Duration::from_millis(from.number()?)),
            _ => return None,
        };
        Some((id, change))
    }
}
