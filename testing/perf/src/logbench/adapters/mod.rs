//! The adapters, and what their users would pick instead, each under the same Raft library.
//!
//! Each contender is a sole voter, so that no network is timed. It proposes a batch, and is done when
//! the last entry of the batch has been handed to the state machine.

pub mod open_raft;
pub mod raft_rs;
mod rocks_store;

use std::path::Path;

use anyhow::Result;
use tempfile::TempDir;
use tidemark_log::Config;

/// What an append to our log waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AckAfter {
    /// The fsync of the ack mark, which is the default.
    Mark,
    /// The fsync of the entries, as with the other stores.
    FirstSync,
}

/// The default settings, with a runtime directory on tmpfs that lasts as long as the `TempDir`.
fn tidemark_config(dir: &Path, ack_after: AckAfter) -> Result<(Config, TempDir)> {
    let runtime_dir = tempfile::tempdir_in("/dev/shm")?;
    let mut config = Config::new(dir.join("log"), runtime_dir.path());
    config.wait_for_ack_mark = ack_after == AckAfter::Mark;
    Ok((config, runtime_dir))
}

#[cfg(test)]
mod tests {
    use super::super::contender::Contender;
    use super::super::load;
    use super::super::traffic::{Sizes, Traffic};

    #[test]
    fn every_contender_commits_what_it_is_given() {
        let contenders = [
            Contender::RaftRsTidemark,
            Contender::RaftRsTidemarkOneSync,
            Contender::OpenraftTidemarkOneSync,
            Contender::RaftRsRaftEngine,
            Contender::OpenraftTidemark,
            Contender::OpenraftRocksdb,
        ];
        let traffic = Traffic::new(Sizes::Harbor);
        for contender in contenders {
            let dir = tempfile::tempdir().unwrap();
            let mut running = contender.start(dir.path()).unwrap();
            load::flat_out(&mut running, &traffic, |entries, _| entries < 500).unwrap();
            running.stop().unwrap();
        }
    }
}
