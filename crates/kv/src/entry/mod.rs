//! The payload of an entry that holds the [effects](Effect) of one write.
//!
//! ```text
//! payload = head body
//! head    = link? receipt? 0x08 length list       `length` is that of the list, in 4 bytes
//! ```
//!
//! The *head* is what the leader decides: the [link](crate::entry::link), the [receipt](crate::Receipt) of a
//! forwarded write, and the *list* of effects. The *body* is the client's bytes. The list names each long
//! key or value by its place in the body and by its hash, so the head alone identifies the entry.
//!
//! Nothing in the body depends on the state, the index or the leader, and it has no structure of its
//! own. So it can be any parts of the call, just as the receiving node has laid them out and hashed them.
//!
//! `frame` finds these parts, `list` encodes and decodes the list, and `old` decodes versions 2 to 4.

pub(crate) mod frame;
pub mod kind;
pub mod link;
mod list;
mod old;
#[cfg(test)]
mod tests;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidemark_etcd::pb::Event;
use tidemark_log::{Entry, Index};

use self::frame::{Frame, Version};
pub(crate) use self::list::{Encoder, hash_of};
use crate::{Effect, Previous, Table, ValueId};

/// An entry that passed its checksum, but whose kind or effects this build does not understand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "entry {} has a kind or an encoding that is not in this build's entry format. It is not \
     damaged. Another release of Tidemark wrote it: use that release",
    .0.0
)]
pub struct UnreadableEffects(pub Index);

/// The effects of one entry, in order. Keys and values share the entry's memory.
///
/// If a row appears twice, the later effect wins.
#[derive(Clone, Debug)]
pub struct Effects {
    /// The next effect's entry, and its place within that.
    next: ValueId,
    payload: Bytes,
    /// Where the effects that are left lie in the payload. The body follows them.
    rest: Range<usize>,
    version: Version,
    /// The entry's kind is unknown, and that has yet to be reported.
    is_unknown: bool,
}

impl Effects {
    /// The effects of `entry`. Only a [`kind::EFFECTS`] entry has any. An entry of an unknown
    /// kind yields an error, since it may have effects that this build cannot see.
    pub fn of(entry: &Entry) -> Self {
        let payload =
            if entry.kind == kind::EFFECTS { entry.payload.clone() } else { Bytes::new() };
        Self { is_unknown: !kind::is_known(entry.kind), ..Self::new(entry.index, payload) }
    }

    pub(crate) fn new(index: Index, payload: Bytes) -> Self {
        let Frame { version, list: rest } = Frame::of(&payload);
        let next = ValueId { index, ordinal: 0 };
        Self { next, payload, rest, version, is_unknown: false }
    }

    /// Those that change the clients' keys, and any error.
    pub fn on_keys(self) -> impl Iterator<Item = Result<Effect, UnreadableEffects>> {
        self.filter(|effect| !effect.as_ref().is_ok_and(|it| it.table != Table::Keys))
    }

    /// The changes to the clients' keys as etcd's Watch shows them, without `prev_kv`. The keys that a
    /// [clear](Effect::begun_clear) hides are not among them: those are in the state before the entry.
    pub fn events(self) -> impl Iterator<Item = Result<Event, UnreadableEffects>> {
        self.events_and_previous().map(|event| event.map(|(event, _)| event))
    }

    /// The effects, with the previous rows that a watcher is shown. As in etcd, a key that is put and then deleted
    /// has the row of the revision before, and not the one that was put.
    pub fn for_watchers(self) -> impl Iterator<Item = Result<Effect, UnreadableEffects>> {
        let (index, all) = (self.next.index, self.clone());
        let before = LazyCell::new(move || {
            let mut before = BTreeMap::new();
            for Effect { key, mut previous, .. } in all.on_keys().flatten() {
                if let Some(Previous::Whole { hidden_at, .. }) = &mut previous {
                    hidden_at.take_if(|it| *it == index);
                }
                before.entry(key).or_insert_with(|| previous.filter(|it| !it.was_hidden()));
            }
            before
        });
        self.map(move |effect| {
            let mut effect = effect?;
            if effect.previous.as_ref().is_some_and(|it| it.value().0.index == index) {
                effect.previous.clone_from(&before[&effect.key]);
            }
            Ok(effect)
        })
    }

    /// Like [`Self::events`], each with its key's row at the revision before.
    pub fn events_and_previous(
        self,
    ) -> impl Iterator<Item = Result<(Event, Option<Previous>), UnreadableEffects>> {
        let index = self.next.index;
        let event = move |effect: Effect| effect.into_event(index);
        self.for_watchers().filter_map(move |effect| effect.map(event).transpose())
    }
}

impl Iterator for Effects {
    type Item = Result<Effect, UnreadableEffects>;

    fn next(&mut self) -> Option<Self::Item> {
        let (id, payload) = (self.next, &self.payload);
        if std::mem::take(&mut self.is_unknown) {
            return Some(Err(UnreadableEffects(id.index)));
        }
        if self.rest.is_empty() {
            return None;
        }
        let (mut rest, body) = (&payload[self.rest.clone()], &payload[self.rest.end..]);
        let effect = match self.version {
            Version::Old => old::take_effect(&mut rest, payload, id),
            Version::Five => list::take_effect(&mut rest, body, id, |it, _| payload.slice_ref(it)),
        };
        self.rest.start = self.rest.end - if effect.is_some() { rest.len() } else { 0 };
        self.next.ordinal += 1;
        Some(effect.ok_or(UnreadableEffects(id.index)))
    }
}

/// Where one effect lies in its list. That does not depend on the link or the receipt before the list.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    offset: u32,
    ordinal: u32,
    /// A hash of its bytes in the list.
    check: u32,
}

impl Place {
    /// The effect that [`placed_effects`] has found here, in the entry at `index`.
    pub fn effect_in(self, index: Index, payload: &[u8]) -> Effect<&[u8]> {
        self.effect_and_hash_in(index, payload).0
    }

    /// The same, with the hash of its value if that lies in the body.
    ///
    /// It panics if the memory has corrupted the effect since. On an idle node, a recent row stays for days.
    pub fn effect_and_hash_in(self, index: Index, payload: &[u8]) -> (Effect<&[u8]>, Option<u64>) {
        let (list, id) = (Frame::of(payload).list, ValueId { index, ordinal: self.ordinal });
        let from = &payload[list.start + self.offset as usize..list.end];
        let (mut rest, mut last_hash) = (from, None);
        let effect = list::take_effect(&mut rest, &payload[list.end..], id, |bytes, hash| {
            last_hash = hash;
            bytes
        });
        let effect = effect.filter(|_| check_between(from, rest) == self.check);
        let effect = effect.expect("a row is corrupt in memory: start the node again");
        let value_hash = effect.content.and(last_hash);
        (effect, value_hash)
    }
}

/// A hash of the bytes that were taken `from` a list, of which `rest` is left.
fn check_between(from: &[u8], rest: &[u8]) -> u32 {
    list::hash_of(&from[..from.len() - rest.len()]) as u32
}

/// Each effect in a payload, with its place, as if its entry had the index 0. They end with `None` if one
/// is unreadable, or of an old version.
pub(crate) fn placed_effects(
    payload: &[u8],
) -> impl Iterator<Item = Option<(Place, Effect<&[u8]>)>> {
    let Frame { version, list } = Frame::of(payload);
    let (body, len, mut rest) = (&payload[list.end..], list.len(), &payload[list]);
    (0..).map_while(move |ordinal| {
        rest.first()?;
        let (from, id) = (rest, ValueId { index: Index(0), ordinal });
        let effect = list::take_effect(&mut rest, body, id, |it, _| it);
        let offset = (len - from.len()) as u32;
        let place = Place { offset, ordinal, check: check_between(from, rest) };
        let effect = effect.filter(|_| version == Version::Five);
        if effect.is_none() {
            rest = &[];
        }
        Some(effect.map(|effect| (place, effect)))
    })
}

/// Whether an entry's body lacks some key or value that its head names, or has other bytes in its place.
///
/// A link covers only the head. So whoever takes an entry on the word of a link, or from another node,
/// asks this too. It is the only pass over the body that identifying an entry needs.
pub fn has_corrupt_body(kind: u8, payload: &[u8]) -> bool {
    let Frame { version, list } = Frame::of(payload);
    if kind != kind::EFFECTS || version == Version::Old {
        return false;
    }
    let (body, mut rest, mut is_corrupt) = (&payload[list.end..], &payload[list], false);
    let mut check = |bytes: &[u8], hash: Option<u64>| {
        is_corrupt |= hash.is_some_and(|hash| hash != list::hash_of(bytes));
    };
    let id = ValueId { index: Index(0), ordinal: 0 };
    while !rest.is_empty() {
        if list::take_effect(&mut rest, body, id, &mut check).is_none() {
            return true;
        }
    }
    is_corrupt
}
