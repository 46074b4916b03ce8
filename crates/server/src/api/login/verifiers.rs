//! Makes the hashes of passwords that were stored before cluster version 11 useless.
//!
//! The leader replaces each by its [verifier](tidemark_kv::auth::verifier). Old files and backups still have the hash, so
//! from version 12 it also bars that verifier's tokens. The password still logs in, and then gets a new salt.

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
        if backend.status.latest().role != Role::Leader {
            continue;
        }
        let (policy, version) = (backend.store.policy(), backend.status.membership().version);
        let change = if version >= ClusterVersion::THIRD && policy.admits_exposed() {
            Change::new(Action::BarExposed, "", "")
        } else if are_allowed(&backend) && policy.has_bare_hashes() {
            Change::new(Action::ReplaceHashes, "", "").with_expiries(live_expiries())
        } else {
            continue;
        };
        let what = format!("{change:?}");
        let outcome = backend.command::<()>(&node, Command::ChangeUsers(change)).await;
        audit::note_change(&node, &what, &outcome);
    }
}
