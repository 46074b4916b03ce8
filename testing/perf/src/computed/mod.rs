//! A *computed state* has the full size of a node's state, but nearly all its bytes are made up when they are read.
//!
//! - [`shape`] says which keys and values it has, and where each lies.
//! - [`generate`] has RocksDB write every table once, and keeps only what cannot be computed: filters, indexes and lists.
//! - [`table`] computes a table's blocks again, byte for byte.
//! - [`files`] serves the tables and the blob files over FUSE, with a mount and so a page cache for each node.
//! - [`poller`] answers their reads, if the rows are stored instead.
//! - [`graft`] gives the state to a stopped node, as links to that mount.
//!
//! Nodes run unchanged, and verify every checksum. What they write goes to their own emulated disks.

pub mod files;
mod generate;
mod graft;
mod poller;
mod shape;
mod table;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Result, ensure};
use tidemark_bench::ComputedKeys;
use tidemark_cluster::remove_dir_if_present;

pub use self::generate::Rows;
use self::generate::generate;
pub use self::graft::graft;
pub use self::shape::Shape;

/// The parts of a generated state's folder: what stands for a node's `DIR/state`, a [`table::Blocks`] for each
/// computed table, and the number of keys.
const STATE: &str = "state";
const BLOCKS: &str = "blocks";
const KEYS: &str = "keys";

/// Reads a number of keys, such as `1.2e9`.
pub fn key_count(text: &str) -> Result<u32> {
    let (count, range) =
        (text.parse::<f64>()?, Shape::KEYS_MIN as f64..=ComputedKeys::COUNT_MAX as f64);
    ensure!(range.contains(&count), "give from {:e} to {:.1e} keys", range.start(), range.end());
    Ok(count as u32)
}

/// Returns where the state lies in `folder`, and generates it if it is not there yet.
pub fn generate_once(shape: &Shape, rows: Rows, folder: &Path) -> Result<PathBuf> {
    let suffix = if rows == Rows::Stored { "-rows" } else { "" };
    let path = std::path::absolute(folder.join(format!("state-{}{suffix}", shape.keys())))?;
    if !path.exists() {
        let (unfinished, began) = (path.with_extension("unfinished"), Instant::now());
        remove_dir_if_present(&unfinished)?;
        generate(shape, rows, &unfinished)?;
        fs::rename(&unfinished, &path)?;
        println!("  state    generated in {:.0?}", began.elapsed());
    }
    Ok(path)
}

/// Runs `task` for each number below `count`, on all cores. The results are in no order.
fn in_parallel<T: Send>(count: u64, task: impl Fn(u64) -> Result<T> + Sync) -> Result<Vec<T>> {
    let next = AtomicU64::new(0);
    let numbers = || std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
    let work = || numbers().take_while(|number| *number < count).map(&task).collect::<Vec<_>>();
    let threads = std::thread::available_parallelism()?.get();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no task panics")).collect()
    })
}
