//! A state in memory, for tests and the simulator. It gives the same answers and the same hash as
//! the state on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_log::{Entry, Position};

use crate::{
    Effects, Keys, Membership, Meta, Opening, Progress, Refusal, Row, Span, UnreadableEffects,
    View, Visitor, kind,
};

/// A whole state. A clone is a snapshot: it shares the keys until one side applies a write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    keys: Arc<BTreeMap<Bytes, (Meta, Bytes)>>,
    progress: Progress,
    membership: Option<Membership>,
    opening: Option<Opening>,
}

impl MemoryState {
    /// Applies the entries that follow the last one applied.
    pub fn apply(&mut self, entries: &[Entry]) -> Result<(), UnreadableEffects> {
        for entry in entries {
            for effect in Effects::of(entry) {
                let (effect, keys) = (effect?, Arc::make_mut(&mut self.keys));
                match effect.content {
                    Some(content) => keys.insert(effect.key, content),
                    None => keys.remove(&effect.key),
                };
            }
            if entry.kind == kind::MEMBERSHIP {
                self.membership =
                    Some(Membership { index: entry.index, payload: entry.payload.clone() });
            }
            self.opening = Opening::of(entry).or(self.opening);
            self.progress.advance(entry);
        }
        Ok(())
    }

    /// The last entry applied and the running hash.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The latest membership entry applied.
    pub fn membership(&self) -> Option<Membership> {
        self.membership.clone()
    }

    /// The first entry of the latest term applied.
    pub fn opening(&self) -> Option<Opening> {
        self.opening
    }
}

impl Keys for MemoryState {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        let mut rows = self.keys.range::<[u8], _>(span.bounds());
        rows.try_for_each(|(key, &(meta, _))| visit(Row { key, meta, value: None }))
    }

    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        self.keys.get(key).map(|(_, value)| value.clone()).ok_or(Refusal::KeyNotFound)
    }
}

impl View for MemoryState {
    fn applied(&self) -> Position {
        self.progress.position
    }
}
