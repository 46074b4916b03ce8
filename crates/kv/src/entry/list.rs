//! Encodes and decodes the list of effects, in versions 5 and 6 of the entry format.
//!
//! ```text
//! list     = effect*
//! effect   = flags key previous? (value create_revision version lease?)?    a key, put or deleted
//!          | flags table key value?                                another table's row, set or removed
//! previous = index ordinal length row?
//! row      = flags create_revision version lease? hidden_at? renumbered_by? short_value?
//! key      = length bytes | length offset hash                     and likewise a value
//! ```
//!
//! `flags` and `table` are one byte each. `lease` and `hash` have 8 bytes, little-endian. All other
//! numbers are LEB128. The flags say which of the optional parts follow, except that `short_value` is
//! there if its `length` is not [long](is_long).
//!
//! An `offset` counts from the start of the body, and `hash` is the XXH3 of the bytes there. The body may
//! have them in any order, and may have other bytes too, which mean nothing.
//!
//! A put's `mod_revision` is the entry's index, and an `index` or a `create_revision` of 0 stands for
//! that too. So a list can be encoded before its place in the log is known.

use std::ops::{Deref, DerefMut};

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{encode_varint, encoded_len_varint};
use tidemark_log::Index;
use twox_hash::XxHash3_64;

use super::frame::{LIST, take_number};
use crate::{Effect, Meta, Previous, Refusal, Table, ValueId, is_long, revision};

// The flags of an effect.
const HAS_VALUE: u8 = 1;
const HAS_TABLE: u8 = 1 << 1;
const KEY_IN_BODY: u8 = 1 << 2;
const VALUE_IN_BODY: u8 = 1 << 3;
const HAS_PREVIOUS: u8 = 1 << 4;
const HAS_PREVIOUS_ROW: u8 = 1 << 5;
const HAS_LEASE: u8 = 1 << 6;

// The flags of a previous row.
const HAD_LEASE: u8 = 1;
const WAS_HIDDEN: u8 = 1 << 1;
const WAS_RENUMBERED: u8 = 1 << 2;

/// The tag, the length and the hash that precede a list.
const PREFIX_BYTES: usize = 1 + size_of::<u32>() + size_of::<u64>();

/// The hash of a list, or of a key or a value in the body. It has no seed, so any node can make it at any time.
pub(crate) fn hash_of(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// How much of what only helps its readers a list leaves out, in order to fit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Whole,
    /// The previous rows are [abridged](Previous::Abridged).
    Abridged,
    /// Besides, long keys and values are in the list, which saves their offsets and hashes. No effect is
    /// then larger than it is in version 4.
    WithoutBody,
}

impl Form {
    fn has_in_body(self, bytes: &[u8]) -> bool {
        self != Self::WithoutBody && is_long(bytes.len())
    }
}

/// The effects of one entry, measured and known to fit.
pub(crate) struct Encoder<'a, B> {
    effects: &'a [Effect<B>],
    /// The index that the effects take for their entry's.
    index: Index,
    form: Form,
    list_len: usize,
    body_len: usize,
}

impl<'a, B: Deref<Target = [u8]>> Encoder<'a, B> {
    /// Refuses effects that exceed `bytes_max` even in their shortest form.
    pub fn new(effects: &'a [Effect<B>], index: Index, bytes_max: usize) -> Result<Self, Refusal> {
        let measure = |form| {
            let encoder = Self { effects, index, form, list_len: 0, body_len: 0 };
            let mut length = Length(0);
            let body_len = encoder.put_list(&mut length);
            Self { list_len: length.0, body_len, ..encoder }
        };
        let fits = |it: &Self| it.list_len + it.body_len <= bytes_max;
        let forms = [Form::Whole, Form::Abridged, Form::WithoutBody];
        forms.into_iter().map(measure).find(fits).ok_or(Refusal::WriteTooLarge)
    }

    /// The number of bytes that [`Self::encode`] appends.
    pub fn encoded_len(&self) -> usize {
        PREFIX_BYTES + self.list_len + self.body_len
    }

    /// Appends the list and the body. Each long value is hashed once and copied once.
    pub fn encode(&self, out: &mut (impl BufMut + DerefMut<Target = [u8]>)) {
        put_hashed_list(out, |out| _ = self.put_list(out));
        for Effect { key, content, .. } in self.effects {
            let value = content.as_ref().map(|(_, value)| value);
            for bytes in std::iter::once(key).chain(value).filter(|it| self.form.has_in_body(it)) {
                out.put_slice(bytes);
            }
        }
    }

    /// The payload of an entry that has neither a link nor a receipt.
    pub fn to_bytes(&self) -> Bytes {
        let mut payload = Vec::with_capacity(self.encoded_len());
        self.encode(&mut payload);
        payload.into()
    }

    /// Returns the length of the body.
    fn put_list(&self, out: &mut impl Sink) -> usize {
        let mut writer =
            Writer { out, index: self.index, form: self.form, body_len: 0, body_hash: None };
        for effect in self.effects {
            writer.effect(effect);
        }
        writer.body_len
    }
}

/// Appends the list of one effect on a short key, without the body. That exists already if the value is long, and has this hash.
pub(crate) fn encode_list_alone(
    effect: &Effect<&[u8]>,
    index: Index,
    body_hash: Option<u64>,
    out: &mut Vec<u8>,
) {
    assert!(!is_long(effect.key.len()), "the body has only the value");
    put_hashed_list(out, |out| {
        Writer { out, index, form: Form::Whole, body_len: 0, body_hash }.effect(effect);
    });
}

/// Appends the list that `put` appends, behind its tag, its length and its hash.
fn put_hashed_list<O: BufMut + DerefMut<Target = [u8]>>(out: &mut O, put: impl FnOnce(&mut O)) {
    let start = out.len();
    out.put_bytes(0, PREFIX_BYTES);
    put(out);
    let (mut prefix, list) = out[start..].split_at_mut(PREFIX_BYTES);
    prefix.put_u8(LIST);
    prefix.put_u32_le(list.len() as u32);
    prefix.put_u64_le(hash_of(list));
}

/// Takes the bytes of a list, or only counts them.
trait Sink {
    fn bytes(&mut self, bytes: &[u8]);
    fn number(&mut self, number: u64);
    fn hash_of(&mut self, bytes: &[u8]);
}

impl<B: BufMut> Sink for B {
    fn bytes(&mut self, bytes: &[u8]) {
        self.put_slice(bytes);
    }

    fn number(&mut self, number: u64) {
        encode_varint(number, self);
    }

    fn hash_of(&mut self, bytes: &[u8]) {
        self.put_u64_le(hash_of(bytes));
    }
}

struct Length(usize);

impl Sink for Length {
    fn bytes(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn number(&mut self, number: u64) {
        self.0 += encoded_len_varint(number);
    }

    fn hash_of(&mut self, _: &[u8]) {
        self.0 += size_of::<u64>();
    }
}

struct Writer<'a, S> {
    out: &'a mut S,
    index: Index,
    form: Form,
    /// How much of the body the effects so far have taken.
    body_len: usize,
    /// The hash of the body's only value, if that is known.
    body_hash: Option<u64>,
}

fn flag(flag: u8, is_set: bool) -> u8 {
    if is_set { flag } else { 0 }
}

impl<S: Sink> Writer<'_, S> {
    fn effect<B: Deref<Target = [u8]>>(
        &mut self,
        Effect { table, key, content, previous }: &Effect<B>,
    ) {
        // Without `hidden_at`, a watcher would be told twice that the key was deleted.
        let has_row = previous.as_ref().is_some_and(|it| {
            matches!(it, Previous::Whole { .. }) && (self.form == Form::Whole || it.was_hidden())
        });
        let of_content = |(meta, value): &(Meta, B)| {
            HAS_VALUE
                | flag(VALUE_IN_BODY, self.form.has_in_body(value))
                | flag(HAS_LEASE, meta.lease != 0)
        };
        self.out.bytes(&[content.as_ref().map_or(0, of_content)
            | flag(HAS_TABLE, *table != Table::Keys)
            | flag(KEY_IN_BODY, self.form.has_in_body(key))
            | flag(HAS_PREVIOUS, previous.is_some())
            | flag(HAS_PREVIOUS_ROW, has_row)]);
        if *table != Table::Keys {
            assert!(previous.is_none(), "only a key has a previous row");
            self.out.bytes(&[*table as u8]);
        }
        self.key_or_value(key);
        if let Some(previous) = previous {
            self.previous(previous, has_row);
        }
        if let Some((meta, value)) = content {
            self.key_or_value(value);
            if *table == Table::Keys {
                self.numbers_of_key(meta);
            }
        }
    }

    fn previous(&mut self, previous: &Previous<impl Deref<Target = [u8]>>, has_row: bool) {
        let (id, len) = previous.value();
        self.revision(revision(id.index));
        self.out.number(id.ordinal.into());
        self.out.number(len as u64);
        if let Previous::Whole { meta, short_value, hidden_at } = previous
            && has_row
        {
            self.out.bytes(&[flag(HAD_LEASE, meta.lease != 0)
                | flag(WAS_HIDDEN, hidden_at.is_some())
                | flag(WAS_RENUMBERED, meta.renumbered_by != 0)]);
            self.numbers_of_key(meta);
            if let Some(index) = hidden_at {
                self.revision(revision(*index));
            }
            if meta.renumbered_by != 0 {
                self.out.number(meta.renumbered_by.cast_unsigned());
            }
            assert_eq!(short_value.len(), if is_long(len) { 0 } else { len });
            self.out.bytes(short_value);
        }
    }

    fn numbers_of_key(&mut self, meta: &Meta) {
        self.revision(meta.create_revision);
        self.out.number(meta.version.cast_unsigned());
        if meta.lease != 0 {
            self.out.bytes(&meta.lease.to_le_bytes());
        }
    }

    fn revision(&mut self, number: i64) {
        self.out.number(if number == revision(self.index) { 0 } else { number.cast_unsigned() });
    }

    fn key_or_value(&mut self, bytes: &[u8]) {
        self.out.number(bytes.len() as u64);
        if self.form.has_in_body(bytes) {
            self.out.number(self.body_len as u64);
            match self.body_hash {
                Some(hash) => self.out.bytes(&hash.to_le_bytes()),
                None => self.out.hash_of(bytes),
            }
            self.body_len += bytes.len();
        } else {
            self.out.bytes(bytes);
        }
    }
}

/// Takes the effect `id` from the front of `rest`. Each key and value passes through `share`, with its
/// hash if it lies in `body`.
#[inline]
pub(super) fn take_effect<'a, B>(
    rest: &mut &'a [u8],
    body: &'a [u8],
    id: ValueId,
    share: impl FnMut(&'a [u8], Option<u64>) -> B,
) -> Option<Effect<B>> {
    let mut reader = Reader { rest, body, id, share };
    let effect = reader.effect();
    *rest = reader.rest;
    effect
}

/// Flags that have yet to be acted on. One that is left over is from a later version.
struct Flags(u8);

impl Flags {
    fn take(&mut self, flag: u8) -> bool {
        let is_set = self.0 & flag != 0;
        self.0 &= !flag;
        is_set
    }

    fn finish(self) -> Option<()> {
        (self.0 == 0).then_some(())
    }
}

struct Reader<'a, F> {
    rest: &'a [u8],
    body: &'a [u8],
    id: ValueId,
    share: F,
}

impl<'a, B, F: FnMut(&'a [u8], Option<u64>) -> B> Reader<'a, F> {
    #[inline]
    fn effect(&mut self) -> Option<Effect<B>> {
        let mut flags = Flags(self.byte()?);
        let table =
            if flags.take(HAS_TABLE) { Table::from_byte(self.byte()?)? } else { Table::Keys };
        let (key, hash) = self.slice(flags.take(KEY_IN_BODY))?;
        let key = (self.share)(key, hash);
        let (mut previous, mut content) = (None, None);
        if table == Table::Keys && flags.take(HAS_PREVIOUS) {
            previous = Some(self.previous(flags.take(HAS_PREVIOUS_ROW))?);
        }
        if flags.take(HAS_VALUE) {
            let (value, hash) = self.slice(flags.take(VALUE_IN_BODY))?;
            let mut meta = Meta::of_value(self.id, value.len());
            if table == Table::Keys {
                self.numbers_of_key(&mut meta, flags.take(HAS_LEASE))?;
            }
            content = Some((meta, (self.share)(value, hash)));
        }
        flags.finish()?;
        Some(Effect { table, key, content, previous })
    }

    fn previous(&mut self, has_row: bool) -> Option<Previous<B>> {
        let id = ValueId { index: self.index()?, ordinal: take_number(&mut self.rest)? };
        let len = take_number(&mut self.rest)?;
        if !has_row {
            return Some(Previous::Abridged(id, len));
        }
        let (mut flags, mut meta) = (Flags(self.byte()?), Meta::of_value(id, len));
        self.numbers_of_key(&mut meta, flags.take(HAD_LEASE))?;
        let hidden_at = if flags.take(WAS_HIDDEN) { Some(self.index()?) } else { None };
        if flags.take(WAS_RENUMBERED) {
            // With this bound, a list that decodes at one index does so at any other.
            meta.renumbered_by = take_number(&mut self.rest).filter(|it| *it < i64::MAX / 2)?;
            meta.mod_revision = meta.mod_revision.checked_add(meta.renumbered_by)?;
        }
        flags.finish()?;
        let short_value = self.rest.split_off(..if is_long(len) { 0 } else { len })?;
        Some(Previous::Whole { meta, short_value: (self.share)(short_value, None), hidden_at })
    }

    fn numbers_of_key(&mut self, meta: &mut Meta, has_lease: bool) -> Option<()> {
        meta.create_revision = revision(self.index()?);
        meta.version = take_number(&mut self.rest)?;
        if has_lease {
            meta.lease = self.rest.try_get_i64_le().ok()?;
        }
        Some(())
    }

    fn index(&mut self) -> Option<Index> {
        take_number(&mut self.rest).map(|it| if it == 0 { self.id.index } else { Index(it) })
    }

    /// A key or a value, with its hash if it lies in the body.
    #[inline]
    fn slice(&mut self, is_in_body: bool) -> Option<(&'a [u8], Option<u64>)> {
        let len: usize = take_number(&mut self.rest)?;
        if !is_in_body {
            return Some((self.rest.split_off(..len)?, None));
        }
        let offset: usize = take_number(&mut self.rest)?;
        let hash = self.rest.try_get_u64_le().ok()?;
        Some((self.body.get(offset..)?.get(..len)?, Some(hash)))
    }

    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }
}
