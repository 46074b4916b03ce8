//! Reads the committed entries that are too old to be in the applier's queue, one batch ahead.
//!
//! After a restart these begin at the last snapshot, and reading them takes about as long as applying them.
//! See journal/decisions/174-reading-ahead-of-the-applier.md.

use std::thread;

use tidemark_log::{Entry, Error, Index, Reader};

/// The size of one write to RocksDB. The core's batches are usually smaller.
pub(super) const BATCH_BYTES_MAX: usize = 4 << 20;
/// A read of the log is bounded by count too, because entries without a payload add no bytes.
const BATCH_ENTRIES_MAX: u64 = 8192;
/// A node whose queue holds fewer batches than this has no memory for reading ahead.
const QUEUED_BATCHES_MIN: usize = 4;

pub(super) struct Backlog {
    log: Reader,
    reads_ahead: bool,
    ahead: Vec<Entry>,
}

impl Backlog {
    pub fn new(log: Reader, queue_bytes_max: usize) -> Self {
        let reads_ahead = queue_bytes_max >= QUEUED_BATCHES_MIN * BATCH_BYTES_MAX;
        Self { log, reads_ahead, ahead: Vec::new() }
    }

    /// The entries that follow `applied`. All up to `through` are committed.
    pub fn batch_after(&mut self, applied: Index, through: Index) -> Result<Vec<Entry>, Error> {
        let ahead = std::mem::take(&mut self.ahead);
        if ahead.first().is_some_and(|first| first.index == applied + 1) {
            return Ok(ahead);
        }
        self.read_after(applied, through)
    }

    /// Runs `apply`, and meanwhile reads the entries that follow `batch`. If that fails, they are read again in their turn.
    pub fn reading_on<T>(
        &mut self,
        batch: &[Entry],
        through: Index,
        apply: impl FnOnce() -> T,
    ) -> T {
        let Some(last) = batch.last().filter(|last| self.reads_ahead && last.index < through)
        else {
            return apply();
        };
        let (applied, ahead) = thread::scope(|scope| {
            let read = || self.read_after(last.index, through).unwrap_or_default();
            let reader = thread::Builder::new().name("background".into()).spawn_scoped(scope, read);
            (apply(), reader.map(|it| it.join().expect("reading the log does not panic")))
        });
        self.ahead = ahead.unwrap_or_default();
        applied
    }

    fn read_after(&self, last: Index, through: Index) -> Result<Vec<Entry>, Error> {
        self.log.entries(last + 1, through.min(last + BATCH_ENTRIES_MAX), BATCH_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Home, append, history};

    #[test]
    fn it_reads_ahead_only_what_is_committed_and_gives_that_only_if_it_comes_next() {
        let (home, entries) = (Home::new(), history(100, 10));
        let log = home.log();
        append(&log, &entries);
        let mut backlog = Backlog::new(log.reader(), usize::MAX);
        backlog.reading_on(&entries[..10], Index(60), || ());
        assert_eq!(backlog.batch_after(Index(10), Index(80)).unwrap(), entries[10..60]);
        backlog.reading_on(&entries[..60], Index(80), || ());
        // A checkpoint has been installed meanwhile.
        assert_eq!(backlog.batch_after(Index(70), Index(90)).unwrap(), entries[70..90]);
    }
}
