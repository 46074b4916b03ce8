//! Turns an entry into blind writes. This is the only definition of what applying an entry does.
//!
//! The store, a mend, a rescue and the state in memory all carry out these writes. None of them needs a
//! read, and carrying out a run of entries a second time changes nothing.

use bytes::Bytes;
use tidemark_log::{Entry, Index, Term};

use crate::auth::Policy;
use crate::entry::{kind, link};
use crate::{
    Clears, Effect, Effects, Meta, Previous, Table, Undo, UnreadableEffects, ValueId, is_long,
};

/// One change to a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// A row is set, or is deleted if there is no content.
    Row(Table, Bytes, Option<Content>),
    /// The blob with this id and length has been replaced, and may be collected.
    Garbage(ValueId, usize),
    /// A key held this until now.
    Undo(Undo),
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

    /// Keeps a state's policy in step with its rows.
    pub fn apply_to(&self, policy: &mut Policy) {
        if let Self::Row(Table::Auth, key, content) = self {
            policy.apply(key, content.as_ref().map(|it| &it.value[..]));
        }
    }

    /// Keeps a state's `clears` equal to its rows, to which the entry at `index` makes this write.
    #[inline]
    pub fn update_clears(
        &self,
        index: Index,
        clears: &mut Clears,
    ) -> Result<(), UnreadableEffects> {
        let Self::Row(Table::Clears, name, content) = self else { return Ok(()) };
        let value = content.as_ref().map(|it| &it.value[..]);
        clears.write(index, name, value).ok_or(UnreadableEffects(index))
    }
}

/// What a row is set to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    /// Its numbers.
    pub meta: Meta,
    /// Its value, which is a part of the entry's payload.
    pub value: Bytes,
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

/// The writes that apply `entry`, in order. Afterwards, give them to
/// [`Progress::advance`](crate::Progress::advance).
pub fn writes_of(entry: &Entry) -> Writes<'_> {
    let Entry { index, term, ref payload, .. } = *entry;
    let next = match entry.kind {
        kind::MEMBERSHIP => Some(Write::Membership(Membership { index, payload: payload.clone() })),
        kind::EMPTY => Some(Write::Opening(Opening { term, hash: link::hash_of(entry) })),
        _ => None,
    };
    Writes {
        entry,
        effects: Effects::of(entry).enumerate(),
        next,
        undo: None,
        put: None,
        checks: 0,
    }
}

/// The writes of one entry.
#[derive(Debug)]
pub struct Writes<'a> {
    entry: &'a Entry,
    effects: std::iter::Enumerate<Effects>,
    /// A write that comes before those of the next effect.
    next: Option<Write>,
    /// The last effect's undo record, which does too.
    undo: Option<Undo>,
    /// The last effect's row, if that replaces a hidden one.
    put: Option<Write>,
    /// The sum of the checks of the long keys and values so far.
    checks: u64,
}

impl<'a> Writes<'a> {
    /// Returns the entry, and a hash of its long keys and values that cost no pass of its own over any blob.
    pub(crate) fn finish(mut self) -> (&'a Entry, u64) {
        self.by_ref().for_each(drop);
        (self.entry, self.checks)
    }

    fn row_of(&mut self, Effect { table, key, content, previous }: Effect, id: ValueId) -> Write {
        let replaced = previous.as_ref().map(Previous::value).filter(|(_, len)| is_long(*len));
        self.next = replaced.map(|(id, len)| Write::Garbage(id, len));
        let was_hidden = previous.as_ref().is_some_and(Previous::was_hidden);
        self.undo = previous.and_then(|previous| undo_record(&key, previous, id.index));
        self.add_check(id, &key);
        let content = content.map(|(meta, value)| {
            let blob_check = self.add_check(id, &value).filter(|_| table == Table::Keys);
            Content { meta, value, blob_check }
        });
        // The store counts each row of version 1 as one more key, so a hidden row is first deleted.
        if was_hidden && content.is_some() {
            self.put = Some(Write::Row(table, key.clone(), content));
            return Write::Row(table, key, None);
        }
        Write::Row(table, key, content)
    }

    fn add_check(&mut self, id: ValueId, bytes: &[u8]) -> Option<u64> {
        let check = is_long(bytes.len()).then(|| id.check_of(bytes))?;
        self.checks = self.checks.wrapping_add(check);
        Some(check)
    }
}

/// A row that the entry at `index` has itself put was never shown at any revision, and needs no record.
fn undo_record(key: &Bytes, previous: Previous, index: Index) -> Option<Undo> {
    let replaced_at = match previous {
        Previous::Whole { hidden_at: Some(hidden_at), .. } => hidden_at,
        _ => index,
    };
    (previous.value().0.index != index).then(|| Undo { key: key.clone(), replaced_at, previous })
}

impl Iterator for Writes<'_> {
    type Item = Result<Write, UnreadableEffects>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(write) = self.next.take().or_else(|| self.undo.take().map(Write::Undo)) {
            return Some(Ok(write));
        }
        if self.put.is_some() {
            return self.put.take().map(Ok);
        }
        let (ordinal, effect) = self.effects.next()?;
        let id = ValueId { index: self.entry.index, ordinal: ordinal as u32 };
        Some(effect.map(|effect| self.row_of(effect, id)))
    }
}
