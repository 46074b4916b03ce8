//! The host's view of a store that may have lost entries.

use std::fmt;

use openraft::RaftTypeConfig;
use openraft::type_config::alias::LogIdOf;
use tokio::sync::watch;

/// Entries that this member may have acknowledged are missing. The [crate's documentation](crate)
/// says what to do. It displays in words for the operator.
#[derive(Clone)]
pub struct Doubt<C: RaftTypeConfig> {
    pub(crate) floor: LogIdOf<C>,
    pub(crate) over: watch::Receiver<bool>,
}

impl<C: RaftTypeConfig> Doubt<C> {
    /// Whether the log has caught up, so that the member may vote and campaign. It stays over.
    pub fn is_over(&self) -> bool {
        *self.over.borrow()
    }

    /// Waits until it is over or the store is dropped, and says whether it is over.
    pub async fn wait(&mut self) -> bool {
        self.over.wait_for(|over| *over).await.is_ok()
    }
}

impl<C: RaftTypeConfig> fmt::Display for Doubt<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("acknowledged entries may be lost, so this member abstains until its log ")?;
        match self.floor.index() {
            u64::MAX => write!(f, "has an entry of a leader after {}", self.floor.leader_id),
            _ => write!(f, "reaches {}", self.floor),
        }
    }
}

impl<C: RaftTypeConfig> fmt::Debug for Doubt<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Doubt").field("floor", &self.floor).finish_non_exhaustive()
    }
}
