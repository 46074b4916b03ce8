//! A state in memory, for tests and the simulator. It gives the same answers and the same hash as
//! the state on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_log::{Entry, Index, Position};

use crate::auth::Policy;
use crate::{
    History, Keys, Membership, Meta, Opening, Progress, RangeTombstones, Refusal, Row, Span, Table,
    Undo, UndoCursor, UnreadableEffects, ValueId, View, Visitor, Write, is_long, writes_of,
};

type Rows = BTreeMap<Bytes, (Meta, Bytes)>;

/// A whole state. A clone is a snapshot: it shares the rows until one side applies a write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    tables: Arc<[Rows; Table::ALL.len()]>,
    range_tombstones: RangeTombstones,
    undo_records: Chunks<Undo>,
    /// Every long value that a key has ever had.
    long_values: Chunks<(ValueId, Bytes)>,
    floor: Index,
    policy: Policy,
    progress: Progress,
    membership: Option<Membership>,
    opening: Option<Opening>,
}

impl MemoryState {
    /// Applies the entries that follow the last one applied.
    pub fn apply(&mut self, entries: &[Entry]) -> Result<(), UnreadableEffects> {
        for entry in entries {
            let mut writes = writes_of(entry);
            for write in &mut writes {
                let write = write?;
                write.update_range_tombstones(entry.index, &mut self.range_tombstones)?;
                self.write(write);
            }
            self.progress.advance(writes);
        }
        Ok(())
    }

    /// Goes on after this position, as a cluster does that begins far beyond its seed.
    pub fn skip_to(&mut self, position: tidemark_log::Position) {
        self.progress.position = position;
    }

    fn write(&mut self, write: Write) {
        write.apply_to(&mut self.policy);
        match write {
            Write::Row(table, key, content) => {
                if let Some(content) = content.as_ref().filter(|it| is_long(it.value.len())) {
                    self.long_values.push((content.meta.value_id(), content.value.clone()));
                }
                let rows = &mut Arc::make_mut(&mut self.tables)[table as usize];
                match content {
                    Some(content) => rows.insert(key, (content.meta, content.value)),
                    None => rows.remove(&key),
                };
            }
            Write::Undo(undo) => self.undo_records.push(undo),
            Write::Garbage(..) => {}
            Write::Membership(membership) => self.membership = Some(membership),
            Write::Opening(opening) => self.opening = Some(opening),
        }
    }

    /// Gives up the history before `index`. The undo records up to there are no longer found.
    pub fn raise_floor(&mut self, index: Index) {
        self.floor = self.floor.max(index.min(self.progress.position.index));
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
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        let mut rows = self.tables[table as usize].range::<[u8], _>(span.bounds());
        rows.try_for_each(|(key, (meta, value))| visit(Row::new(table, key, *meta, value)))
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        &self.range_tombstones
    }

    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        let row = self.tables[Table::Keys as usize].get(key);
        row.map(|(_, value)| value.clone()).ok_or(Refusal::KeyNotFound)
    }
}

impl View for MemoryState {
    fn policy(&self) -> &Policy {
        &self.policy
    }

    fn applied(&self) -> Position {
        self.progress.position
    }

    fn history(&self) -> Option<&dyn History> {
        Some(self)
    }
}

impl History for MemoryState {
    fn floor(&self) -> Index {
        self.floor
    }

    fn undo_records(&self, span: Span<'_>) -> Box<dyn UndoCursor + '_> {
        let is_kept = |it: &&Undo| it.replaced_at > self.floor && span.contains(&it.key);
        Box::new(self.undo_records.iter().filter(is_kept).collect::<Vec<_>>())
    }

    fn long_values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        let value = |(_, meta): &(_, Meta)| {
            let found = self.long_values.iter().rfind(|(id, _)| *id == meta.value_id());
            found.map(|(_, value)| value.clone()).ok_or(Refusal::StateUnreadable)
        };
        rows.iter().map(value).collect()
    }
}

impl UndoCursor for Vec<&Undo> {
    fn seek(&mut self, key: &[u8], index: Index) -> Result<Option<Undo>, Refusal> {
        self.retain(|it| (&it.key[..], it.replaced_at) > (key, index));
        Ok(self.iter().copied().min_by_key(|it| (&it.key, it.replaced_at)).cloned())
    }
}

/// A list that only grows. Its clones share all but its end, so a test can keep the state at every index.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Chunks<T>(Vec<Arc<Vec<T>>>);

impl<T> Default for Chunks<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone> Chunks<T> {
    const LEN_MAX: usize = 32;

    fn push(&mut self, item: T) {
        match self.0.last_mut().filter(|last| last.len() < Self::LEN_MAX) {
            Some(last) => Arc::make_mut(last).push(item),
            None => self.0.push(Arc::new(vec![item])),
        }
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.0.iter().flat_map(|chunk| chunk.iter())
    }
}
