//! Turns an entry into blind writes. This is the only definition of what applying an entry does.
//!
//! The store, a mend, a rescue and the state in memory all carry out these writes. None of them needs a
//! read, and carrying out a run of entries a second time changes nothing.

use std::ops::Deref;

use bytes::Bytes;
use tidemark_log::{Entry, Index, Term};

use crate::auth::Policy;
use crate::entry::{kind, link, try_each_effect};
use crate::{
    Effect, Meta, Previous, RangeTombstones, Table, Undo, UnreadableEffects, ValueId, is_long,
};

/// One change to a state. `B` is how it holds bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write<B = Bytes> {
    /// A row is set, or is deleted if there is no content.
    Row(Table, B, Option<Content<B>>),
    /// The blob with this id and length has been replaced, and may be collected.
    Garbage(ValueId, usize),
    /// A key held this until now.
    Undo(Undo<B>),
    /// This is now the latest membership.
    Membership(Membership),
    /// This is now the first entry of the latest term.
    Opening(Opening),
}

impl Write {
    /// Sets a row of [`Table::Auth`] in a seed, whose cluster begins at `index`.
    pub fn of_seed(key: &'static [u8], value: Bytes, index: Index) -> Self {
        let meta = Meta::of_value(ValueId { index, ordinal: 0 }, value.len());
        Self::Row(Table::Auth, key.into(), Some(Content { meta, value, blob_check: None }))
    }
}

impl<B: Deref<Target = [u8]>> Write<B> {
    /// Keeps a state's policy in step with its rows.
    pub fn apply_to(&self, policy: &mut Policy) {
        if let Self::Row(Table::Auth, key, content) = self {
            policy.apply(key, content.as_ref().map(|it| &it.value[..]));
        }
    }

    /// Keeps a state's `range_tombstones` equal to its rows, to which the entry at `index` makes this write.
    #[inline]
    pub fn update_range_tombstones(
        &self,
        index: Index,
        range_tombstones: &mut RangeTombstones,
    ) -> Result<(), UnreadableEffects> {
        let Self::Row(Table::RangeTombstones, name, content) = self else { return Ok(()) };
        let value = content.as_ref().map(|it| &it.value[..]);
        range_tombstones.write(index, name, value).ok_or(UnreadableEffects(index))
    }
}

/// What a row is set to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content<B = Bytes> {
    /// Its numbers.
    pub meta: Meta,
    /// Its value, which is a part of the entry's payload.
    pub value: B,
    /// The value's [check](ValueId::check_of), if it is a *blob*: a long value of [`Table::Keys`].
    pub blob_check: Option<u64>,
}

/// The latest membership entry that a state has applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    /// The entry's index.
    pub index: Index,
    /// The entry's payload.
    pub payload: Bytes,
}

/// The first entry of the latest term that a state has applied. Its leader has put a random number in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// The entry's term.
    pub term: Term,
    /// The entry's [hash](link::hash_of).
    pub hash: u64,
}

/// The writes that apply `entry`, in order, for a caller that keeps them. Afterwards, give them to
/// [`Progress::advance`](crate::Progress::advance). [`Progress::apply`](crate::Progress::apply) costs less.
pub fn writes_of(entry: &Entry) -> Writes<'_> {
    let (mut list, mut checks) = (Vec::new(), 0);
    let keep = |write| {
        list.push(Ok(write));
        Ok(())
    };
    let outcome = try_each_write(entry, |it| entry.payload.slice_ref(it), &mut checks, keep);
    list.extend(outcome.err().map(Err));
    Writes { entry, list: list.into_iter(), checks }
}

/// The writes of one entry.
#[derive(Debug)]
pub struct Writes<'a> {
    pub(super) entry: &'a Entry,
    list: std::vec::IntoIter<Result<Write, UnreadableEffects>>,
    pub(super) checks: u64,
}

impl Iterator for Writes<'_> {
    type Item = Result<Write, UnreadableEffects>;

    fn next(&mut self) -> Option<Self::Item> {
        self.list.next()
    }
}

/// Passes the writes of `entry` to `take`, and adds the check of each long key and value to `checks`. That makes a hash of the
/// body which costs no pass of its own over any blob.
#[inline]
pub(super) fn try_each_write<'a, B: Clone + Deref<Target = [u8]>, E: From<UnreadableEffects>>(
    entry: &'a Entry,
    share: impl Fn(&'a [u8]) -> B,
    checks: &mut u64,
    mut take: impl FnMut(Write<B>) -> Result<(), E>,
) -> Result<(), E> {
    let Entry { index, term, ref payload, .. } = *entry;
    match entry.kind {
        kind::MEMBERSHIP => {
            take(Write::Membership(Membership { index, payload: payload.clone() }))?;
        }
        kind::EMPTY => take(Write::Opening(Opening { term, hash: link::hash_of(entry) }))?,
        _ => {}
    }
    try_each_effect(entry, share, |Effect { table, key, content, previous }, id| {
        let mut add_check = |bytes: &[u8]| {
            let check = is_long(bytes.len()).then(|| id.check_of(bytes))?;
            *checks = checks.wrapping_add(check);
            Some(check)
        };
        add_check(&key);
        let content = content.map(|(meta, value)| {
            let blob_check = add_check(&value).filter(|_| table == Table::Keys);
            Content { meta, value, blob_check }
        });
        let Some(previous) = previous else { return take(Write::Row(table, key, content)) };
        // The store counts each row of version 1 as one more key, so a hidden row is first deleted.
        let (first, last) = if previous.was_hidden() { (None, content) } else { (content, None) };
        take(Write::Row(table, key.clone(), first))?;
        let (replaced, len) = previous.value();
        if is_long(len) {
            take(Write::Garbage(replaced, len))?;
        }
        if let Some(undo) = undo_record(key.clone(), previous, index) {
            take(Write::Undo(undo))?;
        }
        last.map_or(Ok(()), |content| take(Write::Row(table, key, Some(content))))
    })
}

/// A row that the entry at `index` has itself put was never shown at any revision, and needs no record.
fn undo_record<B>(key: B, previous: Previous<B>, index: Index) -> Option<Undo<B>> {
    let replaced_at = match previous {
        Previous::Whole { hidden_at: Some(hidden_at), .. } => hidden_at,
        _ => index,
    };
    (previous.value().0.index != index).then_some(Undo { key, replaced_at, previous })
}
