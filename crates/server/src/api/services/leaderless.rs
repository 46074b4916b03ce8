//! Ends the streams of clients that require a leader, once their node has none.

use std::time::Duration;

use tidemark_core::Failure;
use tokio::time::sleep;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// So many looks span two seconds, which is longer than an ordinary election.
const MISSES_MAX: usize = 9;

/// Waits until the node has had no leader for too long, and returns the error for that.
pub(in crate::api) async fn until_too_long(has_leader: impl Fn() -> bool) -> Failure {
    let mut misses = 0;
    loop {
        misses = if has_leader() { 0 } else { misses + 1 };
        if misses == MISSES_MAX {
            return Failure::NoLeader;
        }
        Box::pin(sleep(LOOK_INTERVAL)).await;
    }
}
