//! An entry of openraft in the log. The payload is the whole entry, and the kind is its encoding.

use std::io;

use openraft::RaftTypeConfig;
use openraft::entry::RaftEntry;
use openraft::type_config::alias::LogIdOf;
use tidemark_log::{Entry, Position};
use tidemark_log_member::{History, View};

use crate::codec::{self, Encoding};
use crate::term::{EntryTerm, pair, place};
use crate::{Error, Result};

const POSITIONAL: u8 = 0;
const NAMED: u8 = 1;

pub(crate) fn encode<C: RaftTypeConfig>(entry: &C::Entry) -> io::Result<Entry> {
    let Position { term, index } = place(entry.index());
    Ok(Entry { index, term, kind: NAMED, payload: codec::encode(entry)?.into() })
}

pub(crate) fn decode<C: RaftTypeConfig>(entry: &Entry) -> Result<C::Entry> {
    let undecodable =
        |cause: String| Error::Undecodable { what: format!("entry {} ({cause})", entry.index - 1) };
    let encoding = match entry.kind {
        POSITIONAL => Encoding::Positional,
        NAMED => Encoding::Named,
        kind => return Err(undecodable(format!("its kind is {kind}"))),
    };
    codec::decode(&entry.payload, encoding).map_err(|cause| undecodable(cause.to_string()))
}

/// The id of the entry before `first` if it or the `saved` history shows that, and otherwise its own.
///
/// A leader begins with a blank entry, and a cluster with a membership. Any other entry follows one of the same leader.
pub(crate) fn earliest_known_id<C: RaftTypeConfig>(
    first: &C::Entry,
    saved: &History<EntryTerm<C>>,
) -> LogIdOf<C> {
    let id = first.log_id();
    let before = id.index().checked_sub(1);
    if let Some((leader, index)) = before.and_then(|it| saved.leading_to(pair::<C>(&id))?.entry(it))
    {
        return LogIdOf::<C>::new(leader, index);
    }
    let encoded =
        codec::encode(first).ok().zip(codec::encode(&C::Entry::new_blank(id.clone())).ok());
    let is_write =
        first.get_membership().is_none() && encoded.is_some_and(|(it, blank)| it != blank);
    match before {
        Some(before) if is_write => LogIdOf::<C>::new(id.leader_id, before),
        _ => id,
    }
}

/// The history of the log's entries. It finds the end of each term by bisection.
pub(crate) fn read_history<C: RaftTypeConfig>(view: &View) -> Result<History<EntryTerm<C>>> {
    let read = |index: u64| -> Result<Option<_>> {
        let at = place(index).index;
        let entry = view.entries(at, at, 0)?.first().map(decode::<C>).transpose()?;
        Ok(entry.map(|it| pair::<C>(&it.log_id())))
    };
    let (mut history, mut next) = (History::default(), view.base().index.0);
    while let Some(first) = read(next)? {
        let (mut last, mut beyond) = (next, view.last().index.0);
        while last + 1 < beyond {
            let middle = last.midpoint(beyond);
            match read(middle)? {
                Some((term, _)) if term == first.0 => last = middle,
                _ => beyond = middle,
            }
        }
        history.add(first.clone());
        if last > next {
            history.add((first.0, last));
        }
        next = last + 1;
    }
    Ok(history)
}
