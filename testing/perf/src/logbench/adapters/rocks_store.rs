//! An openraft log in RocksDB, set up as favourably as we know how.
//!
//! Entries are stored as in our adapter, as MessagePack, and without compression. An append returns
//! once RocksDB has it in memory. One thread syncs the WAL, once for all appends that are waiting.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::Path;
use std::sync::{Arc, mpsc};

use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{OptionalSend, RaftLogReader};
use rust_rocksdb::{DB, DBCompressionType, Direction, IteratorMode, Options, WriteBatch};
use serde::de::DeserializeOwned;

use super::open_raft::Types;

/// These sort before the key of any entry.
const VOTE_KEY: &[u8] = b"a-vote";
const PURGED_KEY: &[u8] = b"a-purged";

fn entry_key(index: u64) -> Vec<u8> {
    [&b"e"[..], &index.to_be_bytes()].concat()
}

fn encode(value: &impl serde::Serialize) -> io::Result<Vec<u8>> {
    rmp_serde::to_vec(value).map_err(io::Error::other)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(io::Error::other)
}

#[derive(Clone)]
pub struct RocksStore {
    db: Arc<DB>,
    awaiting_sync: mpsc::Sender<IOFlushed<Types>>,
}

impl RocksStore {
    pub fn create(dir: &Path) -> anyhow::Result<Self> {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_compression_type(DBCompressionType::None);
        options.set_max_write_buffer_number(4);
        options.set_recycle_log_file_num(4);
        options.increase_parallelism(4);
        let db = Arc::new(DB::open(&options, dir)?);
        let (awaiting_sync, queue) = mpsc::channel::<IOFlushed<Types>>();
        // It does not keep the database open.
        let shared = Arc::downgrade(&db);
        std::thread::spawn(move || {
            while let Ok(first) = queue.recv()
                && let Some(db) = shared.upgrade()
            {
                let callbacks: Vec<_> = [first].into_iter().chain(queue.try_iter()).collect();
                let synced = db.flush_wal(true);
                drop(db);
                for callback in callbacks {
                    callback.io_completed(synced.clone().map_err(io::Error::other));
                }
            }
        });
        Ok(Self { db, awaiting_sync })
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.db.get(key).map_err(io::Error::other)?.map(|bytes| decode(&bytes)).transpose()
    }

    fn write(&self, batch: &WriteBatch) -> io::Result<()> {
        self.db.write(batch).map_err(io::Error::other)
    }

    fn write_durably(&self, batch: &WriteBatch) -> io::Result<()> {
        self.write(batch)?;
        self.db.flush_wal(true).map_err(io::Error::other)
    }
}

impl RaftLogReader<Types> for RocksStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + OptionalSend>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start + 1,
            Bound::Unbounded => 0,
        };
        let mut entries = Vec::new();
        for item in self.db.iterator(IteratorMode::From(&entry_key(start), Direction::Forward)) {
            let entry: EntryOf<Types> = decode(&item.map_err(io::Error::other)?.1)?;
            if !range.contains(&entry.log_id.index) {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        self.get(VOTE_KEY)
    }
}

impl RaftLogStorage<Types> for RocksStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.get(PURGED_KEY)?;
        let last =
            self.db.iterator(IteratorMode::End).next().transpose().map_err(io::Error::other)?;
        let last_log_id = match last.filter(|(key, _)| **key >= *entry_key(0)) {
            Some((_, value)) => Some(decode::<EntryOf<Types>>(&value)?.log_id),
            None => last_purged_log_id,
        };
        Ok(LogState { last_purged_log_id, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        batch.put(VOTE_KEY, encode(vote)?);
        self.write_durably(&batch)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + OptionalSend,
        I::IntoIter: OptionalSend,
    {
        let mut batch = WriteBatch::default();
        for entry in entries {
            batch.put(entry_key(entry.log_id.index), encode(&entry)?);
        }
        self.write(&batch)?;
        self.awaiting_sync.send(callback).map_err(|_| io::Error::other("the sync thread has gone"))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<Types>>) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        batch
            .delete_range(entry_key(last_log_id.map_or(0, |id| id.index + 1)), entry_key(u64::MAX));
        self.write_durably(&batch)
    }

    async fn purge(&mut self, log_id: LogIdOf<Types>) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        batch.put(PURGED_KEY, encode(&log_id)?);
        batch.delete_range(entry_key(0), entry_key(log_id.index + 1));
        self.write(&batch)
    }
}
