//! Finds the policy at the end of the log, for a node that has restarted and has no majority to ask.
//!
//! A node applies the deletion of an administrator, and is killed before its next snapshot. It cannot apply that entry
//! again until a leader says that it has committed. By the state alone, it would give that user a backup.

use std::sync::Arc;

use tidemark_core::Failure;
use tidemark_kv::auth::Policy;
use tidemark_kv::changes_policy;
use tidemark_log::{Position, Reader};
use tidemark_store::Store;
use tokio::sync::Mutex;

use crate::blocking;

const READ_BYTES: usize = 1 << 20;

/// Remembers how far it has read, since a backup is many calls.
#[derive(Default)]
pub(crate) struct LoggedPolicy(Arc<Mutex<Option<(Position, Policy)>>>);

impl LoggedPolicy {
    pub async fn read(&self, store: &Store, log: &Reader) -> Result<Policy, Failure> {
        let mut known = Arc::clone(&self.0).lock_owned().await;
        // In this order the policy is no older than the position, and applying an entry twice does no harm.
        let (applied, policy, log) = (store.progress().position, store.policy(), log.clone());
        let read = blocking::run(move || {
            let is_ahead =
                |at: &Position| at.index > applied.index && log.term(at.index) == Some(at.term);
            let start = known.take().filter(|(at, _)| is_ahead(at)).unwrap_or((applied, policy));
            known.insert(read_on(&log, start)).1.clone()
        });
        read.await.map_err(|why| Failure::Unavailable(why.to_string()))
    }
}

/// Stops at an entry that cannot be read: a damaged disk must still give a backup.
fn read_on(log: &Reader, (mut at, mut policy): (Position, Policy)) -> (Position, Policy) {
    let end = log.terms().last().index;
    while at.index < end
        && let Ok(entries) = log.entries(at.index + 1, end, READ_BYTES)
        && let Some(last) = entries.last()
    {
        for entry in entries.iter().filter(|it| changes_policy(it)) {
            policy.apply_entry(entry.index, &entry.payload);
        }
        at = Position { index: last.index, term: last.term };
    }
    (at, policy)
}
