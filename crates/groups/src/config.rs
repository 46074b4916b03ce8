//! Settings. Any of them may change between opens.

use std::path::PathBuf;

use tidemark_log::{Error, Mode, Result};

pub(crate) const STREAM_DIR: &str = "stream";
pub(crate) const VOTES_DIR: &str = "votes";

/// How the groups' log is run. Start from [`Config::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    /// The directories, the size of a segment, the number of fsyncs and so on. The mode must be strict.
    pub log: tidemark_log::Config,
    /// How much of the newest entries stays in memory, for all groups together. Default: 32 MiB.
    pub cache_bytes: u64,
    /// About how much an open replays. It is raised to eight times the size of the groups' summaries, which are written
    /// once in each such stretch. Default: 16 MiB.
    pub replay_bytes: u64,
    /// Old entries are carried forward once the log is this much larger than twice its live entries. It is raised to two
    /// segments and three stretches of `replay_bytes`. Default: 256 MiB.
    pub slack_bytes: u64,
}

impl Config {
    /// The defaults, in these directories: see [`tidemark_log::Config::new`].
    pub fn new(dir: impl Into<PathBuf>, runtime_dir: impl Into<PathBuf>) -> Self {
        Self {
            log: tidemark_log::Config::new(dir, runtime_dir),
            cache_bytes: 32 << 20,
            replay_bytes: 16 << 20,
            slack_bytes: 256 << 20,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let problem = if self.log.mode != Mode::Strict {
            "groups share only a strict log"
        } else if self.log.queue_bytes_max == 0 {
            "the limit of the queue must be above 0"
        } else if self.log.runtime_dir.starts_with(&self.log.dir) {
            "the runtime directory must be outside the log's directory"
        } else if self.replay_bytes.max(self.slack_bytes) > 1 << 60 {
            "the stretch to replay and the slack must be below 2^60 bytes"
        } else {
            return Ok(());
        };
        Err(Error::Config(problem))
    }

    pub(crate) fn of_stream(&self) -> tidemark_log::Config {
        let mut config = self.log.clone();
        config.dir.push(STREAM_DIR);
        config.stretches_segments = true;
        // Only appends are refused when the queue is full, and that is decided for each group.
        config.queue_bytes_max = u64::MAX;
        // The copy of a carried entry must be synced before its original goes.
        config.truncations_may_overtake = false;
        config.spent_dir = None;
        config
    }

    pub(crate) fn of_votes(&self) -> tidemark_log::Config {
        let mut config = self.of_stream();
        config.dir.set_file_name(VOTES_DIR);
        config.segment_size = config.segment_size.min(4 << 20);
        config.recycled_segments_max = config.recycled_segments_max.min(2);
        config
    }

    /// So many runs in a row leave memory for a page. Fewer would make more pages, and more would make longer summaries.
    pub(crate) fn page_runs_min(&self) -> usize {
        (self.replay_bytes >> 17).clamp(4, 128) as usize
    }
}
