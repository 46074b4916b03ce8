//! Who may call a method that is not evaluated as a request, such as a backup or a change of members.

use std::time::Duration;

use tidemark_core::Failure;
use tidemark_core::status::Role;
use tidemark_kv::Command;
use tidemark_kv::auth::{Policy, Principal};
use tidemark_kv::users::CheckRoot;
use tokio::time::timeout;

use super::backend::Backend;
use super::requester::Requester;
use super::users_mark::UsersMark;

/// How long a call that needs no majority waits to hear from one.
const MAJORITY_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Audience {
    /// The method is public, or makes all its requests as its caller.
    Anyone,
    /// While users are on, only root.
    Root,
    /// Likewise. While they are off, only the operator's certificate, if clients have certificates.
    Operators,
    /// Likewise, and by the word of a majority. Only a leader may say alone that users are off.
    CurrentOperators,
    /// Operators, or anyone if clients have no certificates. Any empty node can create a cluster and knows no users,
    /// so a seed would gain nothing by asking for one.
    Founders,
}

impl Audience {
    /// Refuses a caller who is not in it.
    ///
    /// Vouching for a disk and taking a local backup are for when there is no majority. A node then goes by
    /// the policy that it has applied.
    pub async fn admit(
        self,
        backend: &Backend,
        mark: &UsersMark,
        requester: &Requester,
    ) -> Result<(), Failure> {
        let is_founder = self == Self::Founders && !requester.principal().is_application();
        if self == Self::Anyone || is_founder || *requester.principal() == Principal::operator() {
            return Ok(());
        }
        let check = CheckRoot { is_for_operators: self != Self::Root };
        // A node that cannot read its users goes by the mark, like one that has discarded them.
        let policy = Some(backend.store.policy()).filter(Policy::is_readable).unwrap_or_default();
        let here = if mark.is_set() && !policy.is_on() {
            Err(Failure::Rejected(
                "users are on, and this node has none of them: use the operator's certificate"
                    .to_owned(),
            ))
        } else {
            check.under(&policy, requester.principal()).map_err(Failure::from)
        };
        let current =
            async { backend.command(requester, Command::CheckRoot(check)).await.map(|((), _)| ()) };
        match self {
            Self::CurrentOperators if here.is_ok() => {
                let mut current = std::pin::pin!(current);
                match timeout(MAJORITY_WAIT_MAX, &mut current).await {
                    Ok(outcome) => outcome,
                    Err(_) if leads_without_users(backend) => here,
                    Err(_) => current.await,
                }
            }
            _ if here.is_ok() && !policy.is_on() && backend.status.is_ready() => here,
            _ => by_majority(backend, current).await.unwrap_or(here),
        }
    }
}

/// Whether this node leads and has applied all that has committed, without users having been turned on.
fn leads_without_users(backend: &Backend) -> bool {
    let status = backend.status.latest();
    status.role == Role::Leader
        && status.applied_index >= status.committed_index
        && !backend.store.policy().is_on()
}

/// The outcome of a linearizable read, unless it finds no majority soon.
pub(super) async fn by_majority<T>(
    backend: &Backend,
    read: impl Future<Output = Result<T, Failure>>,
) -> Option<Result<T, Failure>> {
    if !backend.status.has_leader() {
        return None;
    }
    let outcome = timeout(MAJORITY_WAIT_MAX, read).await.ok();
    outcome
        .filter(|it| !it.as_ref().is_err_and(|why| why.code() == tidemark_etcd::Code::Unavailable))
}
