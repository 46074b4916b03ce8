//! What a host can watch of a store that openraft owns.

use tidemark_log::Stats;
use tidemark_log_member::Handle;

/// Reports on a [`LogStore`](crate::LogStore). Clones are cheap, and none keeps the log open.
#[derive(Clone, Debug)]
pub struct Health(pub(crate) Handle);

impl Health {
    /// Whether the disk has stalled: see `Config::stall_threshold`. A leader should then transfer
    /// its leadership.
    pub fn is_stalled(&self) -> bool {
        self.0.is_stalled()
    }

    /// The log's figures for metrics.
    pub fn stats(&self) -> Stats {
        self.0.stats()
    }
}
