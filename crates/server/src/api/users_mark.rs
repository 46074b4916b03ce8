//! Remembers outside the state that the cluster has users on, as the empty file `USERS` in the data directory.
//!
//! A node that has discarded its state, or has yet to fetch one, has an empty policy. Its files may still hold the
//! ledger. Without a majority to ask, it would hand them to anybody who took a local backup.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidemark_etcd::pb::AuthStatusResponse;
use tidemark_kv::Command;
use tidemark_kv::auth::Principal;
use tidemark_kv::users::GetStatus;
use tokio::runtime::Handle;

use super::backend::Backend;
use crate::blocking;

const FILE_NAME: &str = "USERS";
const INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct UsersMark(Arc<AtomicBool>);

impl UsersMark {
    /// Reads the mark, and keeps it up to date on `thread`.
    pub fn start(data_dir: &Path, backend: Arc<Backend>, thread: &Handle) -> Self {
        let is_set = Arc::new(AtomicBool::new(data_dir.join(FILE_NAME).exists()));
        thread.spawn(maintain(data_dir.to_owned(), backend, Arc::clone(&is_set)));
        Self(is_set)
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }
}

async fn maintain(data_dir: PathBuf, backend: Arc<Backend>, is_set: Arc<AtomicBool>) {
    let mut saved = is_set.load(Relaxed);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let Some(are_on) = are_users_on(&backend).await else { continue };
        is_set.store(are_on, Relaxed);
        if are_on != saved {
            let data_dir = data_dir.clone();
            if let Ok(Ok(())) = blocking::run(move || save(&data_dir, are_on)).await {
                saved = are_on;
            }
        }
    }
}

/// Only a node that has caught up may conclude from its own state that they are off.
async fn are_users_on(backend: &Backend) -> Option<bool> {
    let (is_ready, policy) = (backend.status.is_ready(), backend.store.policy());
    if policy.is_readable() && (policy.is_on() || is_ready) {
        return Some(policy.is_on());
    }
    let node = Backend::itself().as_principal(Principal::operator().confirmed());
    let read = backend.command::<AuthStatusResponse>(&node, Command::GetAuthStatus(GetStatus {}));
    Some(backend.status.has_leader().then_some(read)?.await.ok()?.0.enabled)
}

fn save(data_dir: &Path, is_set: bool) -> io::Result<()> {
    let path = data_dir.join(FILE_NAME);
    if is_set {
        File::create(path)?;
    } else if path.try_exists()? {
        fs::remove_file(path)?;
    }
    File::open(data_dir)?.sync_all()
}
