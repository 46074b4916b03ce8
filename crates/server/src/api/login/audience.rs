//! Who may call a method that is not evaluated as a request, such as a backup or a change of members.

use std::time::Duration;

use tidemark_core::Failure;
use tidemark_kv::auth::{Policy, Principal};
use tidemark_kv::users::CheckRoot;
use tidemark_kv::{Command, Refusal};
use tokio::time::timeout;

use crate::api::backend::Backend;
use crate::api::backend::users::Users;
use crate::api::call::requester::Requester;

/// How long a call that needs no majority waits to hear from one.
const MAJORITY_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::api) enum Audience {
    /// The method is public, or makes all its requests as its caller.
    Anyone,
    /// While users are on, only root.
    Root,
    /// Likewise. While they are off, only the operator's certificate, if clients have certificates.
    Operators,
    /// Those, and users who have the role for backups.
    Backups,
    /// Operators, by the word of a majority. A deposed leader may not have heard that users are on.
    CurrentOperators,
    /// The operator's certificate, or anyone if clients have no certificates. Any empty node can create a cluster and knows no users,
    /// so a seed would gain nothing by asking for one.
    Founders,
}

impl Audience {
    /// Refuses a caller who is not in it.
    ///
    /// Vouching for a disk and taking a local backup are for when there is no majority. A node then goes by
    /// the policy that it last knew.
    pub async fn admit(self, backend: &Backend, requester: &Requester) -> Result<(), Failure> {
        let verdict = self.judge(backend, requester);
        requester.patience().cloned().unwrap_or_default().bound(verdict).await
    }

    async fn judge(self, backend: &Backend, requester: &Requester) -> Result<(), Failure> {
        if self == Self::Founders && requester.principal().is_application() {
            return Err(Refusal::NotAnOperator.into());
        }
        let needs_no_user = matches!(self, Self::Anyone | Self::Founders);
        if needs_no_user || *requester.principal() == Principal::operator() {
            return Ok(());
        }
        let needs_majority = self == Self::CurrentOperators && !is_lone_seed(backend);
        let check = CheckRoot {
            is_for_operators: self != Self::Root,
            is_for_backups: self == Self::Backups,
        };
        let under = |policy| check_alone(&check, policy, backend, requester);
        let current = async {
            backend.command(requester, Command::CheckRoot(check.clone())).await.map(|((), _)| ())
        };
        if under(backend.store.policy()).is_ok() {
            if needs_majority {
                return current.await;
            }
            if backend.users() == Users::Off && backend.status.is_ready() {
                return Ok(());
            }
        }
        match by_majority(backend, current).await {
            Some(verdict) => verdict,
            None if needs_majority => {
                under(backend.store.policy())?;
                Err(Failure::Unavailable(
                    "no majority has confirmed the caller's rights".to_owned(),
                ))
            }
            None => under(backend.last_known_policy().await?),
        }
    }
}

/// Whether this node is the only voter of a cluster that waits for copies of its seed.
///
/// Such a cluster serves no read, so no majority could confirm a right, not even that to remove the members which
/// it waits for. It has taken no write either, so no node has a later policy than this one.
fn is_lone_seed(backend: &Backend) -> bool {
    let (membership, status) = (backend.status.membership(), backend.status.latest());
    membership.voters_min > 0 && membership.voters().all(|it| *it.name == *status.name)
}

/// Judges by a policy of this node's own. One that cannot read its users goes by the mark, like one that has discarded them.
fn check_alone(
    check: &CheckRoot,
    policy: Policy,
    backend: &Backend,
    requester: &Requester,
) -> Result<(), Failure> {
    let policy = Some(policy).filter(Policy::is_readable).unwrap_or_default();
    if backend.users_mark.is_set() && !policy.is_on() {
        let why = "users are on, and this node has none of them: use the operator's certificate";
        return Err(Failure::Rejected(why.to_owned()));
    }
    // Without a majority, a login cannot store the new salt that its token would need.
    let unsalted = requester.own_login().filter(|name| policy.needs_new_salt(name));
    let user = unsalted.map(|name| Principal::named(name.to_vec().into()));
    Ok(check.under(&policy, user.as_ref().unwrap_or(requester.principal()))?)
}

/// The outcome of a linearizable read, unless it finds no majority soon.
pub(in crate::api) async fn by_majority<T>(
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
