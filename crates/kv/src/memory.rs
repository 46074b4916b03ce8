//! A state in memory, for tests and the simulator. It gives the same answers and the same hash as
//! the state on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_log::{Entry, Position};

use crate::{
    Keys, Membership, Meta, Opening, Progress, Refusal, Row, Span, Table, UnreadableEffects, View,
    Visitor, Write, writes_of,
};

type Rows = BTreeMap<Bytes, (Meta, Bytes)>;

/// A whole state. A clone is a snapshot: it shares the rows until one side applies a write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    tables: Arc<[Rows; Table::ALL.len()]>,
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
                self.write(write?);
            }
            self.progress.advance(writes);
        }
        Ok(())
    }

    fn write(&mut self, write: Write) {
        match write {
            Write::Row(table, key, content) => {
                let rows = &mut Arc::make_mut(&mut self.tables)[table as usize];
                match content {
                    Some(content) => rows.insert(key, (content.meta, content.value)),
                    None => rows.remove(&key),
                };
            }
            // A value in memory goes with its row.
            Write::Garbage(..) => {}
            Write::Membership(membership) => self.membership = Some(membership),
            Write::Opening(opening) => self.opening = Some(opening),
        }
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

    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        let row = self.tables[Table::Keys as usize].get(key);
        row.map(|(_, value)| value.clone()).ok_or(Refusal::KeyNotFound)
    }
}

impl View for MemoryState {
    fn applied(&self) -> Position {
        self.progress.position
    }
}
