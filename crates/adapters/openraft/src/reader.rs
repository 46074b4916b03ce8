//! Reads for replication and applying: from memory if it can, and else off the runtime's threads.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::VoteOf;
use openraft::{OptionalSend, RaftLogReader, RaftTypeConfig};
use parking_lot::Mutex;
use tidemark_log::Index;
use tidemark_log_member::View;

use crate::Result;
use crate::entry::decode;
use crate::term::place;

/// What one message of replication carries at most, unless a single entry is larger.
const BATCH_BYTES_MAX: usize = 4 << 20;

/// The reader of a [`LogStore`](crate::LogStore). It does not keep the log open.
#[derive(Clone, Debug)]
pub struct LogReader<C: RaftTypeConfig> {
    pub(crate) view: View,
    pub(crate) vote: Arc<Mutex<Option<VoteOf<C>>>>,
}

impl<C: RaftTypeConfig> LogReader<C> {
    /// The part of `start..end` that the log has.
    async fn read(&self, start: u64, end: u64, bytes_max: usize) -> io::Result<Vec<C::Entry>> {
        let (from, through) = (place(start).index, Index(end));
        let entries = if let Some(entries) = self.view.in_memory(from, through, bytes_max) {
            entries
        } else {
            let view = self.view.clone();
            let read = C::spawn_blocking(move || view.entries(from, through, bytes_max));
            read.await?.map_err(io::Error::other)?
        };
        entries.iter().map(decode::<C>).collect::<Result<_>>().map_err(io::Error::other)
    }
}

impl<C: RaftTypeConfig> RaftLogReader<C> for LogReader<C> {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + OptionalSend>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<C::Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&end) => end.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start, end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<C::Entry>> {
        self.read(start, end, BATCH_BYTES_MAX).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<C>>> {
        Ok(self.vote.lock().clone())
    }
}
