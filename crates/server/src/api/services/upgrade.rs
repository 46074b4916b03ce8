//! Tidemark's own `Upgrade` service, with which an operator raises the cluster's version.

use std::sync::Arc;

use tidemark_core::{Failure, Operation};
use tidemark_replica::{Change, ClusterVersion};

use crate::api::backend::Backend;
use crate::api::call::requester::Requester;
use crate::api::own::{Empty, FINISH_UPGRADE, FinishUpgradeReply};
use crate::api::service::Service;
use crate::api::services::handler::Handler;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == FINISH_UPGRADE).then(|| Handler::unary_for(finish).changing_cluster())
}

async fn finish(
    service: Arc<Service>,
    who: Requester,
    _: Empty,
) -> Result<FinishUpgradeReply, Failure> {
    check_rows_agree(&service.backend)?;
    service.backend.admin(&who, Operation::Change(Change::FinishUpgrade)).await?;
    Ok(FinishUpgradeReply { cluster_version: service.backend.status.membership().version.0 })
}

/// An upgrade is not finished while rows are known to differ. The members share their lists of those.
///
/// The new program has found that a member lacks sales. If this succeeded, a script would report a sound upgrade, and the
/// operator would have lost the way back before hearing of that.
fn check_rows_agree(backend: &Backend) -> Result<(), Failure> {
    let count = backend.store.differing_rows();
    if count == 0 || backend.status.membership().version >= ClusterVersion::NEWEST {
        return Ok(());
    }
    Err(Failure::Rejected(format!(
        "nothing has been changed: at least {count} of the members' rows differ. Follow \"The \
         members' rows differ\" in the runbook, and then finish the upgrade"
    )))
}
