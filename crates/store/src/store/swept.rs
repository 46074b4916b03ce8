//! Counts how much of the log is the sweep of large deletes.
//!
//! One small request can delete millions of keys, and its sweep names each of them in the log. If that counted towards
//! `--log-retain`, a watcher that had missed only this request would find its place gone. A restart forgets the count.

use std::collections::VecDeque;

use tidemark_disk::BLOCK;
use tidemark_kv::{Table, Write};
use tidemark_log::{Entry, Index};

use super::Store;

/// The sizes are summed up in steps of this much, which bounds their number.
const STEP_BYTES: u64 = 1 << 20;

/// The last entry and the size of each step, in order.
#[derive(Default)]
pub(super) struct SweptEntries(VecDeque<(Index, u64)>);

impl SweptEntries {
    /// The log may pad each entry to a block.
    pub fn add(&mut self, entry: &Entry) {
        let earlier = self.0.pop_back_if(|(_, bytes)| *bytes < STEP_BYTES).map_or(0, |it| it.1);
        self.0.push_back((entry.index, earlier + (entry.payload.len() + BLOCK) as u64));
    }
}

/// Tells from an entry's writes whether it is a sweep's: it removes hidden rows, and puts no key.
#[derive(Default)]
pub(super) struct SweepSigns {
    removes_hidden: bool,
    puts: bool,
}

impl SweepSigns {
    pub fn note<B>(&mut self, index: Index, write: &Write<B>) {
        match write {
            Write::Undo(undo) => self.removes_hidden |= undo.replaced_at < index,
            Write::Row(Table::Keys, _, Some(_)) => self.puts = true,
            _ => {}
        }
    }

    pub fn is_sweep(&self) -> bool {
        self.removes_hidden && !self.puts
    }
}

impl Store {
    /// About how many bytes the sweeps take that this process has applied, and that are still in the log.
    pub fn swept_log_bytes(&self) -> u64 {
        let Some(log) = self.factory.context.log.get() else { return 0 };
        let (base, SweptEntries(steps)) = (log.terms().base().index, &mut *self.swept.lock());
        steps.retain(|(last, _)| *last > base);
        steps.iter().map(|(_, bytes)| bytes).sum()
    }
}
