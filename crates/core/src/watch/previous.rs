//! Gives events their `prev_kv`.
//!
//! An entry has each row that it replaces, except for a long value. That is found by its id: in the state's
//! history, or in the log if the state has yet to apply it. This is done only for the events that a watcher
//! wants, so a watch of a few keys reads no other key's values.
//!
//! An event is never sent without a previous row that it has, since a client would take a change for a
//! creation. Its watcher is told "compacted" instead, and lists the keys again.

use bytes::Bytes;
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::{Event, KeyValue};
use tidemark_kv::{Effects, Meta, Previous, RESPONSE_BYTES_MAX, ValueId, View, is_long};
use tidemark_log::{Entry, Index, Reader};

use super::events::{Events, Scope};
use super::reading::{BATCH_BYTES, unreadable};
use crate::failure::Failure;

/// Why an entry's events cannot be given their previous rows.
pub(super) enum Unserved {
    /// A watch must begin at this index or later.
    Before(Index),
    Failed(Failure),
}

fn failed(why: impl std::fmt::Display) -> Unserved {
    Unserved::Failed(unreadable(why))
}

/// The places where previous values are.
pub(super) struct PreviousRows<'a, V> {
    pub log: &'a Reader,
    pub state: &'a V,
}

impl<V: View> PreviousRows<'_, V> {
    /// Returns how many of `entries` make up a batch, which is at least one, and their events in `scope`.
    pub fn events(&self, entries: &[Entry], scope: &Scope) -> Result<(usize, Events), Unserved> {
        let (mut count, mut bytes, mut batch) = (0, 0, Vec::new());
        while count < entries.len() && bytes < BATCH_BYTES {
            match self.events_of(&entries[count], scope, &mut bytes) {
                Ok(events) => batch.extend(events),
                Err(why) if count == 0 => return Err(why),
                Err(_) => break,
            }
            count += 1;
        }
        Ok((count, batch.into_iter().collect()))
    }

    /// Adds the size of the previous values to `bytes`.
    fn events_of(
        &self,
        entry: &Entry,
        scope: &Scope,
        bytes: &mut usize,
    ) -> Result<Vec<Event>, Unserved> {
        let mut events = Vec::new();
        for event in Effects::of(entry).events_and_previous() {
            let (mut event, previous) = event.map_err(failed)?;
            let Some(KeyValue { key, .. }) = &event.kv else {
                unreachable!("every event has a key")
            };
            if !scope.has(key, event.r#type() == EventType::Put) {
                continue;
            }
            *bytes += previous.as_ref().map_or(0, |previous| previous.value().1);
            event.prev_kv = match previous {
                None => None,
                // The events of one revision are never split, so they must fit one response.
                Some(Previous::Whole { meta, short_value, .. }) if *bytes <= RESPONSE_BYTES_MAX => {
                    let value = if is_long(meta.value_len) {
                        self.long_value(meta, entry.index)?
                    } else {
                        short_value
                    };
                    Some(meta.key_value(key.clone(), value))
                }
                Some(_) => return Err(Unserved::Before(entry.index + 1)),
            };
            events.push(event);
        }
        Ok(events)
    }

    fn long_value(&self, meta: Meta, replaced_at: Index) -> Result<Bytes, Unserved> {
        if meta.value_id().index > self.state.applied().index {
            return self.logged_value(meta.value_id());
        }
        let history = self.state.history().ok_or(Unserved::Before(replaced_at + 1))?;
        if replaced_at <= history.floor() {
            return Err(Unserved::Before(history.floor() + 1));
        }
        let unread =
            |why| Failure::Unavailable(format!("a previous value cannot be read ({why:?})"));
        Ok(history.long_values(&[meta]).map_err(unread).map_err(Unserved::Failed)?.remove(0))
    }

    fn logged_value(&self, ValueId { index, ordinal }: ValueId) -> Result<Bytes, Unserved> {
        let entries = self.log.entries(index, index, BATCH_BYTES).map_err(failed)?;
        let effect = entries.iter().flat_map(Effects::of).nth(ordinal as usize).transpose();
        let content = effect.map_err(failed)?.and_then(|effect| effect.content);
        content
            .map(|(_, value)| value)
            .ok_or_else(|| failed(format!("entry {index} lacks a value")))
    }
}
