//! etcd's `Lease` service. A grant and the two reads are one command each, and take the path of the `KV`
//! service's calls.

mod keep_alive;
mod revoke;

use tidemark_etcd::method;

use crate::api::services::handler::Handler;

pub(in crate::api) fn method(path: &str, needs_leader: bool) -> Option<Handler> {
    Some(match path {
        method::LEASE_REVOKE => Handler::new(revoke::serve).for_anyone(),
        method::LEASE_KEEP_ALIVE => {
            Handler::new(move |service, call| keep_alive::serve(service, call, needs_leader))
                .for_anyone()
        }
        _ => return None,
    })
}
