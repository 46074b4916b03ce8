//! Bounds what the fetches of all standbys together take from their source: its checkpoints, and memory for replies.
//!
//! A request that must wait does so in the order of arrival, and its standby hears that the source is at work. One that has
//! waited long for a checkpoint is declined, so that its standby says why and asks its next source.

use std::time::Duration;

use tidemark_store::StateRequest;
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

/// A store keeps eight checkpoints, and gives up one that is in use for a ninth. The others are for members and backups.
const CHECKPOINTS_MAX: usize = 4;
const WAIT_MAX: Duration = Duration::from_secs(5);
/// How often the first in line looks for a checkpoint that has ended.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// What one reply takes while it is read, encoded and framed.
const REPLY_BYTES: usize = 4 << 20;
/// The replies have one in so many bytes of `--memory-limit`.
const MEMORY_DIVISOR: usize = 8;
const REPAIRS_MAX: usize = 2;

pub(super) struct Rations {
    replies: Semaphore,
    /// A repair names no checkpoint. A client may be waiting for it, so it stands behind no fetch.
    repairs: Semaphore,
    /// The standbys' checkpoints. It is locked by the first in line, until its own has been made.
    checkpoints: Mutex<Vec<u64>>,
}

/// It must be kept until the reply has been sent.
#[derive(Default)]
pub(super) struct Ration<'a> {
    _reply: Option<SemaphorePermit<'a>>,
    _line: Option<MutexGuard<'a, Vec<u64>>>,
}

impl Rations {
    pub fn new(memory_limit_bytes: usize) -> Self {
        let replies = (memory_limit_bytes / MEMORY_DIVISOR / REPLY_BYTES).max(2);
        Self {
            replies: Semaphore::new(replies),
            repairs: Semaphore::new(REPAIRS_MAX),
            checkpoints: Mutex::default(),
        }
    }

    /// Waits until `request` may be answered. `exists` says whether the store has a checkpoint.
    ///
    /// 24 standbys return together. If each got a checkpoint, it would end another's, and none would ever finish.
    pub async fn take(
        &self,
        request: &StateRequest,
        exists: impl Fn(u64) -> bool,
    ) -> Result<Ration<'_>, String> {
        match *request {
            StateRequest::Checkpoint(id, _) | StateRequest::RawFiles(id) if !exists(id) => {
                let line = tokio::time::timeout(WAIT_MAX, self.await_place(id, exists)).await;
                let line = line.map_err(|_| {
                    format!("{CHECKPOINTS_MAX} other standbys are fetching from it")
                })?;
                Ok(Ration { _line: Some(line), ..Ration::default() })
            }
            StateRequest::Release(..) => Ok(Ration::default()),
            _ => {
                let is_repair = matches!(request, StateRequest::Values(0, _));
                let line = if is_repair { &self.repairs } else { &self.replies };
                let reply = line.acquire().await.expect("it is never closed");
                Ok(Ration { _reply: Some(reply), ..Ration::default() })
            }
        }
    }

    async fn await_place(&self, id: u64, exists: impl Fn(u64) -> bool) -> MutexGuard<'_, Vec<u64>> {
        let mut checkpoints = self.checkpoints.lock().await;
        loop {
            checkpoints.retain(|id| exists(*id));
            if checkpoints.len() < CHECKPOINTS_MAX {
                checkpoints.push(id);
                return checkpoints;
            }
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;

    use futures_util::{FutureExt, poll};
    use tidemark_log::Index;

    use super::*;

    #[tokio::test]
    async fn a_further_checkpoint_is_declined_until_one_has_ended_and_holds_up_no_running_fetch() {
        let (rations, made) = (Rations::new(0), RefCell::new(Vec::new()));
        let exists = |id| made.borrow().contains(&id);
        let checkpoint = |id| StateRequest::Checkpoint(id, Index(1));
        let is_taken =
            |request| rations.take(&request, exists).now_or_never().is_some_and(|it| it.is_ok());
        for id in 0..CHECKPOINTS_MAX as u64 {
            assert!(is_taken(checkpoint(id)));
            made.borrow_mut().push(id);
        }
        let further = checkpoint(99);
        let mut waiting = pin!(rations.take(&further, exists));
        assert!(poll!(&mut waiting).is_pending());
        assert!(is_taken(checkpoint(0)), "a repeated request");
        assert!(is_taken(StateRequest::Piece { checkpoint: 0, file: 0, offset: 0 }));
        assert!(waiting.await.is_err_and(|why| why.contains("other standbys")));
        made.borrow_mut().pop();
        assert!(is_taken(checkpoint(99)));
    }

    #[test]
    fn replies_in_the_making_stay_within_their_share_and_hold_up_no_release_or_repair() {
        let rations = Rations::new(256 << 20);
        let take = |request| rations.take(request, |_| true).now_or_never();
        let piece = StateRequest::Piece { checkpoint: 0, file: 0, offset: 0 };
        let held: Vec<_> = (0..100).map_while(|_| take(&piece)).collect();
        assert_eq!(held.len() * REPLY_BYTES, 32 << 20);
        assert!(take(&StateRequest::Release(0, None)).is_some());
        let repair = StateRequest::Values(0, tidemark_store::ValueRequest::Values(Vec::new()));
        assert!(take(&repair).is_some());
        drop(held);
        assert!(take(&piece).is_some());
    }
}
