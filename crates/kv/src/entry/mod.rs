//! The payload of an entry that holds the [effects](Effect) of one write.
//!
//! ```text
//! payload = head body
//! head    = link? receipt? 0x30 length hash list       the list's length in 4 bytes, and its XXH3 in 8
//! ```
//!
//! The *head* is what the leader decides: the [link](crate::entry::link), the [receipt](crate::Receipt) of a
//! forwarded write, and the *list* of effects. The *body* is the client's bytes. The list names each long
//! key or value by its place in the body and by its hash, so the head alone identifies the entry.
//!
//! Whoever encodes the list hashes it, so an entry proves its own effects. That `hash` leaves out the link and the
//! receipt, which the driver adds once the index is known. Version 5 has the tag 0x08, and no `hash`.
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
pub(crate) use self::list::{Encoder, encode_list_alone, hash_of};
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

    /// The value that the effect with this `ordinal` sets, unless that value or the list fails its hash.
    pub fn intact_value(mut self, ordinal: u32) -> Option<Bytes> {
        if self.version == Version::Old {
            let (_, value) = self.nth(ordinal as usize)?.ok()?.content?;
            return (!hides_hashed_list(&self.payload)).then_some(value);
        }
        let (place, _) = placed_effects(&self.payload).nth(ordinal as usize)??;
        let (effect, hash) = place.effect_and_hash_in(self.next.index, &self.payload);
        let (_, value) = effect.content?;
        hash.is_none_or(|hash| hash == hash_of(value)).then(|| self.payload.slice_ref(value))
    }

    /// Those that change the clients' keys, and any error.
    pub fn on_keys(self) -> impl Iterator<Item = Result<Effect, UnreadableEffects>> {
        self.filter(|effect| !effect.as_ref().is_ok_and(|it| it.table != Table::Keys))
    }

    /// The changes to the clients' keys as etcd's Watch shows them, without `prev_kv`. The keys that a
    /// [range tombstone](Effect::begun_range_tombstone) hides are not among them: those are in the state before the entry.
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
        let effect = take_effect(self.version, &mut rest, body, id, |it| payload.slice_ref(it));
        self.rest.start = self.rest.end - if effect.is_some() { rest.len() } else { 0 };
        self.next.ordinal += 1;
        Some(effect.ok_or(UnreadableEffects(id.index)))
    }
}

#[inline]
fn take_effect<'a, B>(
    version: Version,
    rest: &mut &'a [u8],
    body: &'a [u8],
    id: ValueId,
    share: impl Fn(&'a [u8]) -> B,
) -> Option<Effect<B>> {
    match version {
        Version::Old => old::take_effect(rest, id, share),
        Version::Five | Version::Six(_) => list::take_effect(rest, body, id, |it, _| share(it)),
    }
}

/// Passes what [`Effects::of`] yields to `take`, each with its id, but counts no reference unless `share` does.
#[inline]
pub(crate) fn try_each_effect<'a, B, E: From<UnreadableEffects>>(
    entry: &'a Entry,
    share: impl Fn(&'a [u8]) -> B,
    mut take: impl FnMut(Effect<B>, ValueId) -> Result<(), E>,
) -> Result<(), E> {
    let (payload, unreadable) = (&entry.payload[..], UnreadableEffects(entry.index));
    if entry.kind != kind::EFFECTS {
        return if kind::is_known(entry.kind) { Ok(()) } else { Err(unreadable.into()) };
    }
    let Frame { version, list } = Frame::of(payload);
    let (body, mut rest) = (&payload[list.end..], &payload[list]);
    let mut id = ValueId { index: entry.index, ordinal: 0 };
    while !rest.is_empty() {
        take(take_effect(version, &mut rest, body, id, &share).ok_or(unreadable)?, id)?;
        id.ordinal += 1;
    }
    Ok(())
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
    /// That of the one effect in a head that has just been encoded.
    pub fn of_only_effect(head: &[u8]) -> Self {
        Self { offset: 0, ordinal: 0, check: check_between(&head[Frame::of(head).list], &[]) }
    }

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
        let mut rest = from;
        let found = take_with_intact_key(&mut rest, &payload[list.end..], id);
        let found = found.filter(|_| check_between(from, rest) == self.check);
        found.expect("a row is corrupt in memory: start the node again")
    }
}

/// Takes an effect, with the hash of its value if that lies in the body, unless its key lies there and fails its own.
///
/// A bit flips in a long key. A search would pass over that row, and show the one that it has replaced.
#[inline]
fn take_with_intact_key<'a>(
    rest: &mut &'a [u8],
    body: &'a [u8],
    id: ValueId,
) -> Option<(Effect<&'a [u8]>, Option<u64>)> {
    let (mut first_hash, mut last_hash) = (None, None);
    let effect = list::take_effect(rest, body, id, |bytes, hash| {
        first_hash.get_or_insert(hash);
        last_hash = hash;
        bytes
    })?;
    let value_hash = effect.content.and(last_hash);
    let is_intact = first_hash.flatten().is_none_or(|hash| hash == hash_of(effect.key));
    is_intact.then_some((effect, value_hash))
}

/// A hash of the bytes that were taken `from` a list, of which `rest` is left.
fn check_between(from: &[u8], rest: &[u8]) -> u32 {
    list::hash_of(&from[..from.len() - rest.len()]) as u32
}

/// Each effect in a payload, with its place, as if its entry had the index 0. They end with `None` if one
/// is unreadable or of an old version, or if the list or a key fails its hash.
pub(crate) fn placed_effects(
    payload: &[u8],
) -> impl Iterator<Item = Option<(Place, Effect<&[u8]>)>> {
    let Frame { version, list } = Frame::of(payload);
    let (body, len, mut rest) = (&payload[list.end..], list.len(), &payload[list]);
    let is_usable = version != Version::Old && !fails_hash(version, rest);
    (0..).map_while(move |ordinal| {
        rest.first()?;
        let (from, id) = (rest, ValueId { index: Index(0), ordinal });
        let effect = take_with_intact_key(&mut rest, body, id);
        let offset = (len - from.len()) as u32;
        let place = Place { offset, ordinal, check: check_between(from, rest) };
        let effect = effect.filter(|_| is_usable);
        if effect.is_none() {
            rest = &[];
        }
        Some(effect.map(|(effect, _)| (place, effect)))
    })
}

fn fails_hash(version: Version, list: &[u8]) -> bool {
    matches!(version, Version::Six(hash) if hash != hash_of(list))
}

/// Whether a payload that looks like one of an old version is one of version 6, with a damaged link or receipt.
///
/// One bit flips in the tag of a link, and makes it that of an old put. The rest may happen to decode as one.
fn hides_hashed_list(payload: &[u8]) -> bool {
    frame::possible_lists(payload).any(|(hash, list)| hash == hash_of(list))
}

/// What an entry's own hashes say of its effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    /// Hashes cover every byte of them, and all match.
    Proved,
    /// No hash fails, but the entry is of a kind or a version in which some bytes have none.
    Unproved,
    /// A hash fails.
    Corrupt,
    /// The list fails no hash, but cannot be decoded, or names bytes that the body lacks.
    Undecodable,
}

impl Integrity {
    /// Checks a payload. This is the only pass over the body that identifying an entry needs.
    pub fn of(kind: u8, payload: &[u8]) -> Self {
        let Frame { version, list } = Frame::of(payload);
        if kind != kind::EFFECTS {
            return Self::Unproved;
        }
        if version == Version::Old {
            return if hides_hashed_list(payload) { Self::Corrupt } else { Self::Unproved };
        }
        let (body, mut rest, mut is_corrupt) = (&payload[list.end..], &payload[list], false);
        if fails_hash(version, rest) {
            return Self::Corrupt;
        }
        let mut check = |bytes: &[u8], hash: Option<u64>| {
            is_corrupt |= hash.is_some_and(|hash| hash != hash_of(bytes));
        };
        let id = ValueId { index: Index(0), ordinal: 0 };
        while !rest.is_empty() {
            if list::take_effect(&mut rest, body, id, &mut check).is_none() {
                return Self::Undecodable;
            }
        }
        match version {
            _ if is_corrupt => Self::Corrupt,
            Version::Six(_) => Self::Proved,
            Version::Old | Version::Five => Self::Unproved,
        }
    }
}

/// Whether an entry's list fails its hash, or its body lacks some key or value that the list names.
///
/// A link covers only the head, and the newest entry has none. So whoever takes an entry on the word of a link, from
/// another node or from memory asks this too.
pub fn has_corrupt_effects(kind: u8, payload: &[u8]) -> bool {
    matches!(Integrity::of(kind, payload), Integrity::Corrupt | Integrity::Undecodable)
}
