//! The rows: in memory since the last snapshot, and in RocksDB before it.

pub(crate) mod block_cache;
pub(crate) mod deletion_room;
pub(crate) mod holes;
pub(crate) mod memtable;
pub(crate) mod rocks;
pub(crate) mod warming;
