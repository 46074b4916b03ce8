//! Tidemark's own `Upgrade` service, with which an operator raises the cluster's version.

use std::sync::Arc;

use tidemark_core::{Failure, Operation};
use tidemark_replica::Change;

use crate::api::handler::Handler;
use crate::api::own::{Empty, FINISH_UPGRADE, FinishUpgradeReply};
use crate::api::requester::Requester;
use crate::api::service::Service;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == FINISH_UPGRADE).then(|| Handler::unary_for(finish).changing_cluster())
}

async fn finish(
    service: Arc<Service>,
    who: Requester,
    _: Empty,
) -> Result<FinishUpgradeReply, Failure> {
    service.backend.admin(&who, Operation::Change(Change::FinishUpgrade)).await?;
    Ok(FinishUpgradeReply { cluster_version: service.backend.status.membership().version.0 })
}
