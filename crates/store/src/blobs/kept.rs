//! Values that a node has outside its state, and offers to its peers since they may be the last copies.
//!
//! | Where they are | How the last copy gets there |
//! |---|---|
//! | An [emptied log](Reader::keep_emptied) | C has a value in its log alone, and falls behind. It empties that log to follow the leader's |
//! | `damaged/` | C's state does not open, but its blob files are sound |
//! | A state that was set aside | C runs without its volume, and the empty disk gets its seat. When the volume returns, C joins again |
//!
//! Nobody knows whether their entries were committed, so a peer checks each value against its own hash.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Entry, Reader};

use super::context::BlobContext;
use super::file::{BlobFile, BlobRead};
use super::list::BlobList;
use super::peers::Holding;
use crate::error::StoreError;

/// What a node has kept, as of one request.
#[derive(Default)]
pub(super) struct KeptValues {
    logs: Vec<Reader>,
    damaged_files: Vec<Arc<BlobFile>>,
    /// Nothing deletes these, so one that cannot be read need not keep a value from being called lost.
    files_aside: Vec<Arc<BlobFile>>,
    /// Whether a list of segments or of damaged files could not be read for now.
    may_have_more: bool,
}

impl KeptValues {
    pub fn open(context: &BlobContext) -> Self {
        let mut kept = Self::default();
        match context.log.get().map_or(Ok(Vec::new()), Reader::emptied) {
            Ok(logs) => {
                kept.may_have_more = logs.iter().any(|log| log.segments == 0);
                kept.logs = logs.into_iter().map(|log| log.reader).collect();
            }
            Err(_) => kept.may_have_more = true,
        }
        match files_of(context, &context.directory.damaged()) {
            Ok(files) => kept.damaged_files = files,
            Err(error) => kept.may_have_more |= may_pass(&error),
        }
        for path in context.directory.databases_aside() {
            kept.files_aside.extend(files_of(context, &path).unwrap_or_default());
        }
        kept
    }

    /// Gives a value that passes the checksum with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        let in_logs = self.logs.iter().map(|log| value_in(log, id, len));
        let in_file = |file: &Arc<BlobFile>| value_in_file(file, id, len);
        let aside = self.files_aside.iter().map(in_file).filter(|it| *it != Holding::Unreadable);
        let mut may_have_it = self.may_have_more;
        for holding in in_logs.chain(self.damaged_files.iter().map(in_file)).chain(aside) {
            if let Holding::Unconfirmed(_) = holding {
                return holding;
            }
            may_have_it |= holding == Holding::Unreadable;
        }
        if may_have_it { Holding::Unreadable } else { Holding::Lacking }
    }
}

/// What `log` has of the value with this id and length. Its entry may not be committed.
pub(super) fn value_in(log: &Reader, id: ValueId, len: u32) -> Holding<Bytes> {
    let value_of =
        |entry: Entry| Some(Effects::of(&entry).nth(id.ordinal as usize)?.ok()?.content?.1);
    match log.entries(id.index, id.index, 0) {
        Ok(mut entries) => {
            let value = entries.pop().and_then(value_of).filter(|it| it.len() == len as usize);
            value.map_or(Holding::Lacking, Holding::Unconfirmed)
        }
        Err(error) if error.is_read_error() => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}

fn value_in_file(file: &BlobFile, id: ValueId, len: u32) -> Holding<Bytes> {
    if !file.ids().contains(&id) {
        return Holding::Lacking;
    }
    let mut value = Bytes::new();
    match file.read(&mut [BlobRead { id, len: len as usize, value: &mut value }]) {
        Ok(()) => Holding::Unconfirmed(value),
        Err(error) if may_pass(&error) => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}

fn files_of(context: &BlobContext, database: &Path) -> Result<Vec<Arc<BlobFile>>, StoreError> {
    let records = BlobList::read(&**context.disk(), database)?.records.into_iter();
    Ok(records.map(|record| BlobFile::new(context.disk().clone(), database, record)).collect())
}

/// Whether a read failed for another reason than bytes that are wrong or gone.
fn may_pass(error: &StoreError) -> bool {
    !matches!(error, StoreError::Damaged { .. })
}
