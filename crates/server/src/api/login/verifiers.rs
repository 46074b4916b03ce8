//! Makes the hashes of passwords that were stored before cluster version 11 useless.
//!
//! The leader replaces each by its [verifier](tidemark_kv::auth::verifier). Old files and backups still have the hash, so
//! from version 12 it also bars that verifier's tokens. The password still logs in, and then gets a new salt.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_core::status::Role;
use tidemark_formats::ClusterVersion;
use tidemark_kv::Command;
use tidemark_kv::users::{Action, Change};

use crate::api::backend::Backend;
use crate::api::call::audit;
use crate::api::call::requester::live_expiries;

const INTERVAL: Duration = Duration::from_secs(1);

pub(in crate::api) fn are_allowed(backend: &Backend) -> bool {
    backend.status.membership().version >= ClusterVersion::SECOND
}

/// It never ends, since a node that has yet to hear of the new version may still send a hash.
pub(in crate::api) async fn replace_hashes(backend: Arc<Backend>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        if backend.status.latest().role != Role::Leader {
            continue;
        }
        // The audit log has any failure, and the next turn tries again.
        if backend.status.membership().version >= ClusterVersion::THIRD {
            _ = bar_exposed(&backend).await;
        }
        if are_allowed(&backend) && backend.store.policy().has_bare_hashes() {
            let change = Change::new(Action::ReplaceHashes, "", "");
            _ = make(&backend, change.with_expiries(live_expiries())).await;
        }
    }
}

/// Ends the tokens that old hashes can make, unless there are none. No earlier program may serve the cluster afterwards.
pub(in crate::api) async fn bar_exposed(backend: &Backend) -> Result<(), Failure> {
    if !backend.store.policy().admits_exposed() {
        return Ok(());
    }
    make(backend, Change::new(Action::BarExposed, "", "")).await
}

async fn make(backend: &Backend, change: Change) -> Result<(), Failure> {
    let (node, what) = (Backend::itself(), format!("{change:?}"));
    let outcome = backend.command::<()>(&node, Command::ChangeUsers(change)).await;
    audit::note_change(&node, &what, &outcome);
    outcome.map(drop)
}
