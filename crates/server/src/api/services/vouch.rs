//! Tidemark's own `Disk` service, with which an operator vouches for the disk of a running node.

use std::sync::Arc;

use tidemark_core::{Failure, Operation};
use tidemark_replica::ProcessTag;

use crate::api::handler::Handler;
use crate::api::own::{Empty, VOUCH, VouchRequest};
use crate::api::service::Service;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == VOUCH).then(|| Handler::unary(vouch).changing_cluster())
}

async fn vouch(service: Arc<Service>, request: VouchRequest) -> Result<Empty, Failure> {
    service.backend.call(Operation::Vouch(ProcessTag(request.process))).await?;
    Ok(Empty {})
}
