//! Tells watch streams the policy at the revisions that they show.
//!
//! Watchers read the log, which is up to a tick ahead of the store. So the store's policy will do only once
//! a read has shown that no entry in between changes it, or the store has applied those.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_etcd::pb::AuthStatusResponse;
use tidemark_kv::Command;
use tidemark_kv::auth::{Policy, Principal};
use tidemark_kv::users::GetStatus;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::api::backend::Backend;
use crate::api::call::shared_read::SharedRead;

/// How long the store may take to apply a change that has committed.
const APPLY_WAIT_MAX: Duration = Duration::from_secs(5);
/// The pause after a read that failed.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(in crate::api) struct PolicyReads {
    backend: Arc<Backend>,
    /// The store has every change of the policy up to this revision.
    known_through: Arc<AtomicU64>,
    linearizable: SharedRead,
    serializable: SharedRead,
    /// How many changes the store has applied. It may lag a little.
    pub changes: watch::Sender<u64>,
}

impl PolicyReads {
    pub fn start(backend: Arc<Backend>, thread: &Handle) -> Self {
        let known_through = Arc::<AtomicU64>::default();
        let [linearizable, serializable] =
            [Principal::operator().confirmed(), Principal::operator()].map(|principal| {
                let (backend, known_through) = (Arc::clone(&backend), Arc::clone(&known_through));
                let (shared, task) = SharedRead::new(move || {
                    read(Arc::clone(&backend), principal.clone(), Arc::clone(&known_through))
                });
                thread.spawn(task);
                shared
            });
        let changes = watch::Sender::new(0);
        thread.spawn(publish_changes(Arc::clone(&backend), changes.clone()));
        Self { backend, known_through, linearizable, serializable, changes }
    }

    /// Returns a revision that covers every write acknowledged so far. The store then has the policy of that.
    pub async fn present_revision(&self) -> Result<u64, Failure> {
        self.linearizable.get().await
    }

    /// Returns the policy at `revision` or later. This node must know that revision to be committed.
    pub async fn at_least(&self, revision: u64) -> Policy {
        let store = &self.backend.store;
        let is_known = || {
            revision <= self.known_through.load(Ordering::Acquire)
                || revision <= store.progress().position.index.0
        };
        while !is_known() {
            Box::pin(async {
                let mut applied = self.backend.applied.clone();
                let read = async {
                    if !self.serializable.get().await.is_ok_and(|it| it >= revision) {
                        sleep(RETRY_PAUSE).await;
                    }
                };
                tokio::select! {
                    () = read => {}
                    true = async { applied.wait_for(|it| *it >= revision).await.is_ok() } => {}
                }
            })
            .await;
        }
        store.policy()
    }
}

async fn read(
    backend: Arc<Backend>,
    principal: Principal,
    known_through: Arc<AtomicU64>,
) -> Result<u64, Failure> {
    let (node, command) =
        (Backend::itself().as_principal(principal), Command::GetAuthStatus(GetStatus {}));
    let (status, revision) = backend.command::<AuthStatusResponse>(&node, command).await?;
    let mut applied = backend.applied.clone();
    let caught_up =
        applied.wait_for(|_| backend.store.policy().changes() + 1 >= status.auth_revision);
    if !timeout(APPLY_WAIT_MAX, caught_up).await.is_ok_and(|it| it.is_ok()) {
        return Err(Failure::Unavailable("this node has not caught up yet".to_owned()));
    }
    known_through.fetch_max(revision.cast_unsigned(), Ordering::Release);
    Ok(revision.cast_unsigned())
}

async fn publish_changes(backend: Arc<Backend>, changes: watch::Sender<u64>) {
    let mut applied = backend.applied.clone();
    while applied.changed().await.is_ok() {
        let count = backend.store.policy().changes();
        changes.send_if_modified(|it| std::mem::replace(it, count) != count);
    }
}
