//! Finds the long values that events replace.
//!
//! An entry has each row that it replaces, except for a long value. That is found by its id: in the state's
//! history, or in the log if the state has yet to apply it. This is done only for the events that a watcher
//! wants, so a watch of a few keys reads no other key's values.

use bytes::Bytes;
use tidemark_kv::{Effects, Meta, ValueId, View};
use tidemark_log::{Index, Reader};

use super::reading::unreadable;
use crate::failure::Failure;

/// Why an event cannot be given its previous row.
pub(super) enum Unserved {
    /// A watch must begin at this index or later.
    Before(Index),
    Failed(Failure),
}

pub(super) fn failed(why: impl std::fmt::Display) -> Unserved {
    Unserved::Failed(unreadable(why))
}

/// The places where previous values are.
pub struct PreviousValues<'a, V> {
    /// It has the values that `state` has yet to apply.
    pub log: &'a Reader,
    /// Its history has the others.
    pub state: &'a V,
}

impl<V: View> PreviousValues<'_, V> {
    pub(super) fn long_value(&self, meta: Meta, replaced_at: Index) -> Result<Bytes, Unserved> {
        if meta.value_id().index > self.state.applied().index {
            return self.logged_value(meta.value_id());
        }
        let history = self.state.history().ok_or(Unserved::Before(replaced_at + 1))?;
        if replaced_at <= history.floor() {
            return Err(Unserved::Before(history.floor() + 1));
        }
        let unread =
            |why| Failure::Unavailable(format!("a previous value cannot be read ({why:?})"));
        Ok(history.long_values(&[(&[], meta)]).map_err(unread).map_err(Unserved::Failed)?.remove(0))
    }

    fn logged_value(&self, ValueId { index, ordinal }: ValueId) -> Result<Bytes, Unserved> {
        let entries = self.log.entries(index, index, 1).map_err(failed)?;
        let effect = entries.iter().flat_map(Effects::of).nth(ordinal as usize).transpose();
        let content = effect.map_err(failed)?.and_then(|effect| effect.content);
        content
            .map(|(_, value)| value)
            .ok_or_else(|| failed(format!("entry {index} lacks a value")))
    }
}
