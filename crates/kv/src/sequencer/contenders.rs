//! Remembers when each [contender's key](crate::contender_key) was last put, also after it has been deleted.
//!
//! A deleted key leaves no row, so no compare can tell it from one that never existed. A [join](crate::unused_since) needs that.

use std::hash::BuildHasher;

use bytes::Bytes;
use tidemark_log::Index;

use crate::ops::contender::is_contender_key;
use crate::state::changed_rows::Change;
use crate::{Effects, Table};

/// A join that is refused because other keys have displaced its own only reads again.
const SLOTS: u64 = 1 << 13;

#[derive(Debug)]
pub(crate) struct Contenders {
    /// Nothing is known of the entries up to this one, which are of earlier terms.
    unknown_through: Index,
    /// It is empty until the first put.
    slots: Vec<Slot>,
    /// No client can choose keys that keep displacing another's.
    hasher: foldhash::quality::RandomState,
}

/// The key of a slot that was put last. However often that happens, it holds up no join of the slot's other keys.
#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    hash: u64,
    put_at: Index,
    /// The last put of any other key of the slot.
    displaced_at: Index,
}

impl Contenders {
    pub fn after(unknown_through: Index) -> Self {
        Self { unknown_through, slots: Vec::new(), hasher: <_>::default() }
    }

    /// Notes the next entry. Only one that attaches a key to a lease is decoded.
    pub fn note(&mut self, index: Index, payload: &Bytes, changes: &[Change]) {
        if changes.iter().all(|change| change.table != Table::Attachments) {
            return;
        }
        for effect in Effects::new(index, payload.clone()) {
            let effect = effect.expect("the sequencer encoded these");
            if let (Table::Keys, Some((meta, _))) = (effect.table, effect.content)
                && is_contender_key(&effect.key, meta.lease)
            {
                self.note_put(&effect.key, index);
            }
        }
    }

    fn note_put(&mut self, key: &[u8], put_at: Index) {
        self.slots.resize(SLOTS as usize, Slot::default());
        let hash = self.hasher.hash_one(key);
        let slot = &mut self.slots[(hash % SLOTS) as usize];
        let displaced_at = if slot.hash == hash { slot.displaced_at } else { slot.put_at };
        *slot = Slot { hash, put_at, displaced_at };
    }

    /// No later entry has put `key`.
    pub fn unused_since(&self, key: &[u8]) -> Index {
        let hash = self.hasher.hash_one(key);
        let slot = self.slots.get((hash % SLOTS) as usize).copied().unwrap_or_default();
        self.unknown_through.max(if slot.hash == hash { slot.put_at } else { slot.displaced_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_put_is_forgotten_and_a_busy_key_counts_against_no_other() {
        let mut contenders = Contenders::after(Index(0));
        let keys = || (1..=20 * SLOTS).map(|number| (number.to_be_bytes(), Index(number)));
        for (key, index) in keys() {
            contenders.note_put(&key, index);
        }
        let last = Index(20 * SLOTS);
        contenders.note_put(b"busy", last + 1);
        contenders.note_put(b"busy", last + 2);
        assert!(keys().all(|(key, index)| (index..=last).contains(&contenders.unused_since(&key))));
        assert_eq!(contenders.unused_since(b"busy"), last + 2);
    }
}
