//! Replaces the stored hashes of passwords by [verifiers](tidemark_kv::auth::verifier), once every member can read those.

use std::sync::Arc;
use std::time::Duration;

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
    let node = Backend::itself();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let leads = backend.status.latest().role == Role::Leader;
        if leads && are_allowed(&backend) && backend.store.policy().has_bare_hashes() {
            let change = Change::new(Action::ReplaceHashes, "", "");
            let change = Command::ChangeUsers(change.with_expiries(live_expiries()));
            audit::note_change(&node, "ReplaceHashes", &backend.command::<()>(&node, change).await);
        }
    }
}
