//! A consistent view of the keys, and of what is kept of their past.

use bytes::Bytes;
use tidemark_log::disk::OnMiss;
use tidemark_log::{Index, Position};

use crate::auth::Policy;
use crate::{Keys, Meta, Meter, Previous, Refusal, Span};

/// The state as it was when one entry had been applied, and no later one.
pub trait View: Keys {
    /// The last entry that this view reflects.
    fn applied(&self) -> Position;

    /// Its users and roles. This reads nothing.
    fn policy(&self) -> &Policy;

    /// What it keeps of earlier revisions, if anything.
    fn history(&self) -> Option<&dyn History> {
        None
    }

    /// Runs `reads` of this view, and returns their result unless one of them would have waited for the disk.
    ///
    /// Such a read fails as [`Refusal::StateUnreadable`], and harms nothing. The caller must undo whatever else
    /// `reads` has done, and repeat it on a thread that may wait. Only that thread reports damage.
    fn without_waiting<T>(&self, _: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        Some(reads())
    }
}

impl<V: View> View for &V {
    fn policy(&self) -> &Policy {
        V::policy(self)
    }

    fn applied(&self) -> Position {
        V::applied(self)
    }

    fn history(&self) -> Option<&dyn History> {
        V::history(self)
    }

    fn without_waiting<T>(&self, on_miss: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        V::without_waiting(self, on_miss, reads)
    }
}

/// What a key held until some entry replaced or deleted it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undo<B = Bytes> {
    /// The key.
    pub key: B,
    /// That entry. A key has at most one undo record for each.
    pub replaced_at: Index,
    /// The old row.
    pub previous: Previous<B>,
}

/// The undo records of a [`View`], and the long values that they name.
pub trait History {
    /// The oldest revision that can be read. It is no higher than the view's own.
    fn floor(&self) -> Index;

    /// Every revision before this one is older than the retention. It is below the floor if the history was cut short.
    fn retained_from(&self) -> Index {
        self.floor()
    }

    /// A cursor over the undo records of the keys in `span`.
    fn undo_records(&self, span: Span<'_>) -> Box<dyn UndoCursor + '_>;

    /// How many keys were in `span` at the entry `at`, which is no lower than the floor, if that can be told without
    /// a scan of them all.
    fn count_at(&self, _: Span<'_>, _at: Index, _: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        Ok(None)
    }

    /// Is told how many keys clients could see in `span` at the entry `at`.
    fn note_count(&self, _: Span<'_>, _at: Index, _count: u64) {}

    /// The start and the count of a span that was [noted](Self::note_count) at `at`, ends with `span`, and begins no later.
    /// None is kept while [`Self::count_at`] can tell.
    fn scanned_count(&self, _: Span<'_>, _at: Index) -> Option<(Bytes, u64)> {
        None
    }

    /// The [long](is_long) values of these rows. Each must have been current at the floor or later.
    fn long_values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal>;
}

/// Finds undo records, which are ordered by their keys and then by their entries.
pub trait UndoCursor {
    /// The first record of `key` whose entry is after `index`, or else the first of any higher key.
    /// Each call must ask for a later record than the last call found.
    fn seek(&mut self, key: &[u8], index: Index) -> Result<Option<Undo>, Refusal>;
}
