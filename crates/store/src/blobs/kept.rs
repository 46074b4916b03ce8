//! Values that a node keeps beside its state while it waits for another, since they may be the last copies.
//!
//! C has a value in its log alone, and falls behind. The value rots on A and B. C must then empty its log to
//! follow the leader's. If it kept nothing, it would delete the only good copy before anyone had asked for it.
//!
//! So the values of that log go to blob files in `logged/`. Those, and the ones in `damaged/`, are offered
//! to the peers. Nobody knows whether their entries were committed, so a peer checks each against its own hash.

use std::sync::Arc;

use tidemark_kv::Effects;
use tidemark_log::{Error, Index};

use super::buffer::BlobBuffer;
use super::context::BlobContext;
use super::list::BlobList;
use super::store::BlobStore;
use crate::durable;
use crate::error::{At, StoreError};

const READ_BYTES_MAX: usize = 1 << 20;

/// Adds the values of the log's entries after `snapshot` to `logged/`. Sealed segments are linked, as the
/// state links them, so that usually only the last one is copied.
pub(crate) fn keep_logged_values(
    context: &Arc<BlobContext>,
    snapshot: Index,
) -> Result<(), StoreError> {
    let (disk, path) = (&**context.disk(), context.directory.logged());
    disk.create_dir_all(&path).at(&path)?;
    durable::sync_dir(disk, context.directory.root())?;
    let log = context.log.get().expect("only a store with a log is asked").bulk();
    let (mut list, terms) = (BlobList::read(disk, &path).unwrap_or_default(), log.terms());
    list.through = list.through.max(snapshot).max(terms.base().index);
    let (mut next, last) = (list.through + 1, terms.last().index);
    let blobs = BlobStore::open_listed(&path, list, context.clone())?;
    let mut add_entries = || {
        while next <= last {
            let entries = match log.entries(next, last, READ_BYTES_MAX) {
                Err(Error::Damaged { through, .. }) => {
                    next = next.max(through) + 1;
                    continue;
                }
                entries => entries.map_err(|error| StoreError::damaged(&path, error))?,
            };
            let mut buffer = BlobBuffer::default();
            for entry in &entries {
                Effects::of(entry).flatten().for_each(|effect| buffer.add_effect(entry, &effect));
                buffer.add_entry(entry);
            }
            let bytes = blobs.buffered_bytes() + buffer.bytes as u64;
            if !context.free_space.fits(bytes) {
                return Err(StoreError::NoRoom { bytes });
            }
            next = buffer.last + 1;
            if blobs.add(buffer)? {
                blobs.flush_due()?;
            }
        }
        Ok(())
    };
    add_entries().and(blobs.prepare_snapshot())
}
