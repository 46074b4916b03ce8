//! Where a member's log is, and what an open finds there. The adapters run the same code on both kinds of place.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidemark_log::{Config, Copied, Disk, Log, Meta, Position, Result, Terms, Verdict};
use tidemark_log_groups::{FoundGroup, GroupId, Groups};

/// Where a member's log is.
#[derive(Clone, Debug)]
pub enum Place {
    /// In a directory of its own.
    Own(Arc<dyn Disk>, Box<Config>),
    /// In a log that it shares with members of other Raft groups, under this number. The member keeps that log open.
    Shared(Arc<Groups>, GroupId),
}

/// A log that has been examined, and not yet changed. The fields are those of [`tidemark_log::Found`].
#[derive(Debug)]
#[expect(missing_docs, reason = "the log describes them")]
pub struct Found {
    pub fresh: bool,
    pub is_salvaged: bool,
    pub meta: Meta,
    pub verdict: Verdict,
    pub commit: Option<Position>,
    pub terms: Terms,
    pub copied: Option<Copied>,
    pub stopped_for: Option<Duration>,
    pub log_id: Option<u64>,
    pub(crate) unopened: Unopened,
}

#[derive(Debug)]
pub(crate) enum Unopened {
    Own(Box<tidemark_log::Found>),
    Shared(Box<FoundGroup>, Arc<Groups>),
}

impl Found {
    pub(crate) fn keep_lease(&mut self, length: Duration) -> Result<()> {
        match &mut self.unopened {
            Unopened::Own(found) => found.keep_lease(length),
            Unopened::Shared(found, _) => found.keep_lease(length)?,
        }
        Ok(())
    }

    pub(crate) fn begin_lease(&mut self, length: Duration) {
        match &mut self.unopened {
            Unopened::Own(found) => found.begin_lease(length),
            Unopened::Shared(found, _) => found.begin_lease(length),
        }
    }
}

impl Place {
    /// A directory of the member's own.
    pub fn own(disk: Arc<dyn Disk>, config: Config) -> Self {
        Self::Own(disk, Box::new(config))
    }

    /// The machine that it is on.
    pub fn disk(&self) -> Arc<dyn Disk> {
        match self {
            Self::Own(disk, _) => disk.clone(),
            Self::Shared(groups, _) => groups.disk().clone(),
        }
    }

    /// Its directory, and the group if it has one. It tells places apart, and is for messages.
    pub fn name(&self) -> PathBuf {
        match self {
            Self::Own(_, config) => config.dir.clone(),
            Self::Shared(_, id) => format!("group {id} of {}", self.config().dir.display()).into(),
        }
    }

    /// See [`Config::runtime_dir`].
    pub fn runtime_dir(&self) -> &Path {
        &self.config().runtime_dir
    }

    pub(crate) fn config(&self) -> &Config {
        match self {
            Self::Own(_, config) => config,
            Self::Shared(groups, _) => &groups.config().log,
        }
    }

    pub(crate) fn examine(self) -> Result<Found> {
        Ok(match self {
            Self::Own(disk, mut config) => {
                // A follower cannot refuse an entry, and its leader may have larger segments.
                config.stretches_segments = true;
                let found = Log::examine(disk, *config)?;
                Found {
                    fresh: found.fresh,
                    is_salvaged: found.is_salvaged,
                    meta: found.meta.clone(),
                    verdict: found.verdict.clone(),
                    commit: found.commit,
                    terms: found.terms.clone(),
                    copied: found.copied,
                    stopped_for: found.stopped_for,
                    log_id: found.log_id(),
                    unopened: Unopened::Own(Box::new(found)),
                }
            }
            Self::Shared(groups, id) => {
                let found = groups.examine_group(id)?;
                Found {
                    fresh: found.fresh,
                    is_salvaged: false,
                    meta: found.meta.clone(),
                    verdict: found.verdict.clone(),
                    commit: found.commit,
                    terms: found.terms.clone(),
                    copied: found.copied,
                    stopped_for: found.stopped_for,
                    log_id: Some(groups.log_id() ^ id),
                    unopened: Unopened::Shared(Box::new(found), groups),
                }
            }
        })
    }
}
