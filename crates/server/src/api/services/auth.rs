//! etcd's `Auth` service. There are no users, and it says so as an etcd without authentication does.

use std::future::ready;

use tidemark_core::Failure;
use tidemark_etcd::{method, pb};

use crate::api::handler::Handler;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    Some(match path {
        method::AUTHENTICATE => Handler::refusing(Failure::AuthNotEnabled),
        method::AUTH_STATUS => Handler::unary(|service, pb::AuthStatusRequest {}| {
            let header = Some(service.header());
            ready(Ok(pb::AuthStatusResponse { header, enabled: false, auth_revision: 1 }))
        }),
        _ => return None,
    })
}
