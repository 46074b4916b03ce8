//! Remembers when each [contender's key](crate::contender_key) was last put, also after it has been deleted.
//!
//! A deleted key leaves no row, so no compare can tell it from one that never existed. A [join](crate::unused_since) needs that.

use std::hash::BuildHasher;

use bytes::Bytes;
use tidemark_log::Index;

use crate::ops::contender::is_contender_key;
use crate::state::changed_rows::Change;
use crate::{Effects, Table};

/// Keys share the slots. A join that is refused for another key's put only reads again.
const SLOTS: u64 = 1 << 14;

#[derive(Debug)]
pub(crate) struct Contenders {
    /// Nothing is known of the entries up to this one, which are of earlier terms.
    unknown_through: Index,
    /// The last put of any key of each slot. It is empty until the first.
    put_at: Vec<Index>,
}

impl Contenders {
    pub fn after(unknown_through: Index) -> Self {
        Self { unknown_through, put_at: Vec::new() }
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
                self.put_at.resize(SLOTS as usize, Index(0));
                self.put_at[slot_of(&effect.key)] = index;
            }
        }
    }

    /// No later entry has put `key`.
    pub fn unused_since(&self, key: &[u8]) -> Index {
        self.unknown_through.max(self.put_at.get(slot_of(key)).copied().unwrap_or_default())
    }
}

fn slot_of(key: &[u8]) -> usize {
    (foldhash::quality::FixedState::default().hash_one(key) % SLOTS) as usize
}
