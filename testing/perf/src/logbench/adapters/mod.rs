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

/// The default settings, with a runtime directory on tmpfs that lasts as long as the `TempDir`.
fn tidemark_config(dir: &Path) -> Result<(Config, TempDir)> {
    let runtime_dir = tempfile::tempdir_in("/dev/shm")?;
    Ok((Config::new(dir.join("log"), runtime_dir.path()), runtime_dir))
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
