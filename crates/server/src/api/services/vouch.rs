//! Tidemark's own `Disk` service, with which an operator vouches for the disk of a running node.

use std::sync::Arc;

use tidemark_core::{Failure, Operation};
use tidemark_replica::ProcessTag;

use crate::api::call::requester::Requester;
use crate::api::own::{Empty, VOUCH, VouchRequest};
use crate::api::service::Service;
use crate::api::services::handler::Handler;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == VOUCH).then(|| Handler::unary_for(vouch).for_operators().taking_effect())
}

async fn vouch(
    service: Arc<Service>,
    who: Requester,
    request: VouchRequest,
) -> Result<Empty, Failure> {
    service.backend.operate(&who, Operation::Vouch(ProcessTag(request.process))).await?;
    Ok(Empty {})
}
