//! Keeps the tables' filters and indexes in the page cache, on every node.
//!
//! Only a leader looks up the keys of writes. So a node that becomes the leader, or has just started, would find none
//! of them cached, and would fetch each 4 KiB with a read of its own while writes wait. They lie together at the end
//! of each table, where they can be read hundreds of times faster.

use std::path::Path;
use std::time::Duration;

use tidemark_disk::{Disk, OpenMode, RealDisk};
use tidemark_scheduler::Class;

use crate::config::StoreConfig;
use crate::error::{At, StoreError};
use crate::rows::rocks::{Rocks, records_bytes_of};

/// They are read again this often, since the kernel evicts what nobody reads.
pub(crate) const INTERVAL: Duration = Duration::from_mins(5);
const PIECE_BYTES: usize = 256 << 10;

/// Reads them for as long as it `is_wanted`, up to a limit. Returns how many bytes that was.
///
/// The upper levels come first, since every lookup passes through them. A table that cannot be read is passed over:
/// a compaction may have deleted it, and the scrub finds any damage.
pub(crate) fn warm(rocks: &Rocks, config: &StoreConfig, is_wanted: &dyn Fn() -> bool) -> u64 {
    let mut tables = rocks.db().live_files().unwrap_or_default();
    tables.sort_by_key(|table| table.level);
    let (mut bytes, mut piece) = (0, vec![0; PIECE_BYTES]);
    for table in tables {
        let path = rocks.path().join(table.name.trim_start_matches('/'));
        let _ = read_end(&path, table.size as u64, &mut piece, |len| {
            config.scheduler.take(Class::Tables, len);
            bytes += len as u64;
            bytes < config.warm_bytes_max() && is_wanted()
        });
        if bytes >= config.warm_bytes_max() || !is_wanted() {
            break;
        }
    }
    bytes
}

/// Reads all that follows the records of a table, while `goes_on` after each piece of some length.
fn read_end(
    path: &Path,
    size: u64,
    piece: &mut [u8],
    mut goes_on: impl FnMut(usize) -> bool,
) -> Result<(), StoreError> {
    let mut offset = records_bytes_of(path, size)?.unwrap_or(size);
    let file = RealDisk.open(path, OpenMode::Read).at(path)?;
    while let len @ 1.. = file.read_at(offset, piece).at(path)?
        && goes_on(len)
    {
        offset += len as u64;
    }
    Ok(())
}
