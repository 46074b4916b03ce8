//! Finds the events of a large delete. Its entry names only a span, so they are read from the state at the revision before.
//!
//! They may be millions, and are taken in pieces. Each piece may be read from another view, since the past does not change.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tidemark_kv::{
    Effect, Effects, History, Past, RangeTombstone, Refusal, Span, Table, View, remove_key,
};
use tidemark_log::Entry;

use super::events::Events;
use super::previous::{Unserved, failed};
use crate::failure::Failure;

/// What an event takes in a response besides its keys and values.
const EVENT_BYTES: usize = 16;

/// What a client has asked for, apart from the keys.
#[derive(Clone, Copy)]
#[expect(clippy::struct_excessive_bools, reason = "they are the request's independent options")]
pub(super) struct Options {
    pub no_put: bool,
    pub no_delete: bool,
    pub prev_kv: bool,
    pub fragment: bool,
}

/// The first event that has not been taken: its effect, and its key if that effect is a range tombstone.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Place {
    ordinal: usize,
    key: Bytes,
}

/// Some consecutive events of one watcher in one entry.
#[derive(Default)]
pub(super) struct Piece {
    pub events: Events,
    bytes: usize,
    /// Where the next piece begins, if there is a further event.
    pub next: Option<Place>,
}

impl Piece {
    /// Takes about `bytes_max` of some listed events, counting the values that they replace.
    pub fn of(events: &Events, from: &Place, bytes_max: usize) -> Self {
        let mut piece = Self::default();
        for ordinal in from.ordinal..events.len() {
            if piece.bytes >= bytes_max {
                piece.next = Some(Place { ordinal, key: Bytes::new() });
                break;
            }
            let (event, replaced) = (events.get(ordinal), events.replaced(ordinal));
            piece.bytes += event.encoded.len() + replaced.value_bytes();
            piece.events.push(event, replaced);
        }
        piece
    }

    /// Takes about `bytes_max` of the events that `entry` has in `watched`.
    pub fn read(
        (entry, from): (&Entry, &Place),
        (watched, options): (Span<'_>, Options),
        state: &impl View,
        bytes_max: usize,
    ) -> Result<Self, Unserved> {
        let mut piece = Self::default();
        // Returns whether there was room for it.
        let mut offer = |ordinal, effect: Effect| {
            if piece.bytes >= bytes_max {
                piece.next = Some(Place { ordinal, key: effect.key });
                return false;
            }
            piece.bytes += bytes_of(&effect, options);
            let (event, previous) = effect.into_event(entry.index).expect("it changes a key");
            piece.events.encode(&event, previous.as_ref().filter(|_| options.prev_kv));
            true
        };
        // A range tombstone finds none of the rows that its own transaction has replaced by then.
        let (mut replaced, mut cleared) = (BTreeSet::<Bytes>::new(), Vec::<RangeTombstone>::new());
        let effects: Vec<_> =
            Effects::of(entry).for_watchers().collect::<Result<_, _>>().map_err(failed)?;
        let mut effects = effects.into_iter().enumerate().peekable();
        while let Some((ordinal, effect)) = effects.next() {
            let (wanted, mut has_room) = ((ordinal >= from.ordinal).then_some(watched), true);
            if let Some(range_tombstone) = effect.begun_range_tombstone() {
                // The same delete lists the rows which its own transaction had put. They take their places among the others.
                let is_its_own = |(_, it): &(_, Effect)| {
                    it.content.is_none()
                        && (it.table != Table::Keys || range_tombstone.span().contains(&it.key))
                };
                let mut own: VecDeque<_> =
                    std::iter::from_fn(|| Some(effects.next_if(is_its_own)?.1)).collect();
                let rest = Span::From(if ordinal == from.ordinal { &from.key } else { &[] });
                if let Some(span) =
                    wanted.and_then(|it| it.overlap(rest)?.overlap(range_tombstone.span()))
                {
                    own.retain(|it| it.table == Table::Keys && span.contains(&it.key));
                    scan_deleted((entry, &range_tombstone), state, span, |effect| {
                        let is_gone = replaced.contains(&effect.key)
                            || cleared.iter().any(|it| it.span().contains(&effect.key));
                        let earlier = own.drain(..own.partition_point(|it| it.key < effect.key));
                        let mut due = earlier.chain((!is_gone).then_some(effect));
                        has_room = due.all(|it| offer(ordinal, it));
                        has_room
                    })?;
                    has_room = has_room && own.into_iter().all(|it| offer(ordinal, it));
                }
                cleared.push(range_tombstone);
            } else if effect.table == Table::Keys {
                replaced.insert(effect.key.clone());
                let is_filtered = effect.content.is_some() && options.no_put;
                if !is_filtered && wanted.is_some_and(|it| it.contains(&effect.key)) {
                    has_room = offer(ordinal, effect);
                }
            }
            if !has_room {
                break;
            }
        }
        Ok(piece)
    }
}

fn bytes_of(Effect { key, content, previous, .. }: &Effect, options: Options) -> usize {
    let previous = previous.as_ref().filter(|_| options.prev_kv);
    EVENT_BYTES
        + key.len()
        + content.as_ref().map_or(0, |(_, value)| value.len())
        + previous.map_or(0, |it| key.len() + it.value().1)
}

/// Shows `visit` the deletion of each key in `span` by a range tombstone of `entry`, for as long as it returns true.
fn scan_deleted(
    (entry, range_tombstone): (&Entry, &RangeTombstone),
    state: &impl View,
    span: Span<'_>,
    mut visit: impl FnMut(Effect) -> bool,
) -> Result<(), Unserved> {
    if state.applied().index < entry.index - 1 {
        return Err(unread(Refusal::FutureRevision));
    }
    let scanned = Past::new(state, entry.index - 1).and_then(|past| {
        past.scan_deleted_by(range_tombstone, span, |row| {
            let deletion = remove_key(row, None).next().expect("the key's own effect comes first");
            Ok(visit(deletion))
        })
    });
    match scanned {
        Ok(()) => Ok(()),
        Err(Refusal::BelowFloor | Refusal::PastRevision) => {
            let floor = state.history().map_or(entry.index, History::floor);
            Err(Unserved::Before(floor.max(entry.index) + 1))
        }
        Err(why) => Err(unread(why)),
    }
}

pub(super) fn unread(why: Refusal) -> Unserved {
    let why = format!("the keys of a large delete cannot be read ({why:?})");
    Unserved::Failed(Failure::Unavailable(why))
}
