//! Has the log record how far it is committed, without an fsync for each commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::RaftTypeConfig;
use openraft::type_config::TypeConfigExt;
use tidemark_log::{Index, Position, Term};
use tidemark_log_member::Handle;

/// How long a commit waits for a write whose ack mark would carry it.
const DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct CommitMark {
    is_sync_planned: Arc<AtomicBool>,
}

impl CommitMark {
    /// The entries up to `index` of the log are durable and committed.
    pub fn raise<C: RaftTypeConfig>(&self, log: &Handle, index: Index) {
        log.set_commit(Position { term: Term(0), index });
        if self.is_sync_planned.swap(true, Ordering::SeqCst) {
            return;
        }
        let (log, is_sync_planned) = (log.clone(), self.is_sync_planned.clone());
        drop(C::spawn(async move {
            C::sleep(DELAY).await;
            is_sync_planned.store(false, Ordering::SeqCst);
            // The log may be closed, and the next write reports a failure.
            _ = log.flush_commit();
        }));
    }
}
