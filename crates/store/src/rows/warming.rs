//! Keeps the tables' filters and indexes in memory, on every node.
//!
//! Only a leader looks up the keys of writes. So a node that becomes the leader, or has just started, would find none
//! of them cached, and would fetch each 4 KiB with a read of its own while writes wait. They lie together at the end
//! of each table, where they can be read hundreds of times faster. RocksDB does that when it opens a table, which it
//! does at once for those that it writes, and for the others only at their first use.

use std::path::Path;
use std::time::Duration;

use tidemark_disk::{Disk, OpenMode, RealDisk};

use crate::config::StoreConfig;
use crate::error::{At, StoreError};
use crate::rows::rocks::{Rocks, records_bytes_of};

/// They are read again this often. What the block cache has had to give up is then at least in the page cache.
pub(crate) const INTERVAL: Duration = Duration::from_mins(5);
const PIECE_BYTES: usize = 256 << 10;

/// About the size of the filters and indexes among this many bytes of tables, until [`warm`] has measured it.
pub(crate) fn guess_index_bytes(table_bytes: u64) -> u64 {
    table_bytes / 24
}

/// Reads them up to a limit, while it `goes_on` after each piece of some length. Returns their size, if it has got to the end.
///
/// The upper levels come first, since every lookup passes through them. A table that cannot be read is passed over:
/// a compaction may have deleted it, and the scrub finds any damage.
pub(crate) fn warm(
    rocks: &Rocks,
    config: &StoreConfig,
    goes_on: &dyn Fn(usize) -> bool,
) -> Option<u64> {
    let mut tables = rocks.db().live_files().ok()?;
    tables.sort_by_key(|table| table.level);
    let (mut bytes, mut piece) = (0, vec![0; PIECE_BYTES]);
    for (number, table) in tables.into_iter().enumerate() {
        let (path, size) =
            (rocks.path().join(table.name.trim_start_matches('/')), table.size as u64);
        let Ok(Some(start)) = records_bytes_of(&path, size) else { continue };
        bytes += size.saturating_sub(start);
        if bytes <= config.warm_bytes_max().max(rocks.property("rocksdb.block-cache-capacity")) {
            let _ = read_from(&path, start, &mut piece, goes_on);
            if number < config.open_tables_max() {
                // This opens it. No upper level is likely to have the key, and so to end the lookup early.
                let _ = rocks
                    .db()
                    .get_pinned([&table.start_key.unwrap_or_default()[..], b"\0"].concat());
            }
        }
        if !goes_on(0) {
            return None;
        }
    }
    Some(bytes)
}

/// Reads a file from `offset` on, while `goes_on` after each piece of some length.
fn read_from(
    path: &Path,
    mut offset: u64,
    piece: &mut [u8],
    goes_on: &dyn Fn(usize) -> bool,
) -> Result<(), StoreError> {
    let file = RealDisk.open(path, OpenMode::Read).at(path)?;
    while let len @ 1.. = file.read_at(offset, piece).at(path)?
        && goes_on(len)
    {
        offset += len as u64;
    }
    Ok(())
}
