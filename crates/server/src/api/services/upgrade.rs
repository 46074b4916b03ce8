//! Raises the cluster's version: for an operator who calls Tidemark's own `Upgrade` service, or unasked if the cluster
//! [serves nothing](tidemark_core::first_version) until then.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::first_version::serves_nothing;
use tidemark_core::status::Role;
use tidemark_core::{Failure, Operation};
use tidemark_replica::{Change, ClusterVersion, Member};
use tidemark_store::{RECONCILED_VERSION, StateReply};

use crate::api::backend::Backend;
use crate::api::call::requester::Requester;
use crate::api::login::verifiers;
use crate::api::own::{Empty, FINISH_UPGRADE, FinishUpgradeReply};
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::peer::comparison::ask_who_is_reconciled;

/// How often a leader that serves nothing tries to raise the version.
const INTERVAL: Duration = Duration::from_millis(200);

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == FINISH_UPGRADE).then(|| Handler::unary_for(finish).changing_cluster())
}

async fn finish(
    service: Arc<Service>,
    who: Requester,
    _: Empty,
) -> Result<FinishUpgradeReply, Failure> {
    raise(&service.backend, &who).await?;
    Ok(FinishUpgradeReply { cluster_version: service.backend.status.membership().version.0 })
}

/// Takes the cluster out of its first version as soon as that is allowed. It returns once the cluster has a later one.
pub(in crate::api) async fn leave_first_version(backend: Arc<Backend>) {
    loop {
        let membership = backend.status.membership();
        if membership.version >= ClusterVersion::OLDEST_SERVED {
            return;
        }
        if serves_nothing(&membership) && backend.status.latest().role == Role::Leader {
            // The status says what is in the way.
            let _ = raise(&backend, &Backend::itself()).await;
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

async fn raise(backend: &Backend, who: &Requester) -> Result<(), Failure> {
    let version = backend.status.membership().version;
    if version < ClusterVersion::NEWEST {
        check_rows_agree(backend)?;
    }
    if version < RECONCILED_VERSION {
        check_all_are_reconciled(backend).await?;
    }
    // Otherwise the reader of an old backup could be root for the cluster's first moment of service.
    if backend.status.serves_nothing() {
        verifiers::bar_exposed(backend).await?;
    }
    backend.admin(who, Operation::Change(Change::FinishUpgrade)).await?;
    if backend.status.membership().version < ClusterVersion::THIRD {
        return Ok(());
    }
    // At version 11 this must come second, since the earlier program could return. The leader would do it within a second,
    // but the operator is about to be told that it is done.
    verifiers::bar_exposed(backend).await.map_err(|why| {
        Failure::OutcomeUnknown(format!("old passwords' tokens may still count ({why})"))
    })
}

/// An upgrade is not finished while rows are known to differ. The members share their lists of those.
///
/// The new program has found that a member lacks sales. If this succeeded, a script would report a sound upgrade, and the
/// operator would have lost the way back before hearing of that.
fn check_rows_agree(backend: &Backend) -> Result<(), Failure> {
    match backend.store.differing_rows() {
        0 => Ok(()),
        count => Err(rows_differ(&format!("at least {count}"))),
    }
}

fn rows_differ(how_many: &str) -> Failure {
    Failure::Rejected(format!(
        "nothing has been changed: {how_many} of the members' rows differ. Follow \"The members' \
         rows differ\" in the runbook, and then finish the upgrade"
    ))
}

/// Every member must have compared all its rows with every other's. The refusal is `Unavailable` if waiting may end it.
///
/// C has missed a sale under version 0.1. From the next version on, its counts would be believed, and a transfer from it
/// would replace a state that has the sale without a look.
async fn check_all_are_reconciled(backend: &Backend) -> Result<(), Failure> {
    let (status, membership) = (backend.status.latest(), backend.status.membership());
    let stays = format!("the cluster stays at version {}, because", membership.version);
    let behind = status.members_behind_the_program();
    if !behind.is_empty() {
        return Err(Failure::Rejected(format!(
            "{stays} {}. Start every member with a program of version {}, or remove it, and run \
             this again",
            behind.join(", and "),
            status.program_version
        )));
    }
    let mut replies = ask_who_is_reconciled(&backend.handshake).await;
    let own = StateReply::IsReconciled(backend.store.is_reconciled());
    replies.push((backend.handshake.disk, Some(own)));
    if replies.iter().any(|(_, reply)| matches!(reply, Some(StateReply::Declined(_)))) {
        return Err(rows_differ("some"));
    }
    let is_awaited =
        |it: &&Member| !replies.contains(&(it.disk, Some(StateReply::IsReconciled(true))));
    let awaited: Vec<&str> =
        membership.members.iter().filter(is_awaited).map(|it| &*it.name).collect();
    if awaited.is_empty() {
        return Ok(());
    }
    Err(Failure::Unavailable(format!(
        "{stays} the comparison of the members' rows has yet to end on {}",
        awaited.join(", ")
    )))
}
