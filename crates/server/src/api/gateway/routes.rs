//! Maps the path of a JSON request to its gRPC method.

use std::sync::LazyLock;

use prost_reflect::{DescriptorPool, MethodDescriptor};
use tidemark_etcd::JSON_ROUTES;

static DESCRIPTORS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(tidemark_etcd::DESCRIPTORS).expect("the build has compiled them")
});

/// The gRPC path that a JSON path stands for.
pub(super) fn grpc_path(path: &str) -> Option<&'static str> {
    let rest = path.strip_prefix("/v3/").or_else(|| path.strip_prefix("/v3beta/"))?;
    JSON_ROUTES.iter().find(|(json, _)| *json == rest).map(|(_, grpc)| *grpc)
}

/// The messages of a method. Those of a method that is not served may be unknown.
pub(super) fn describe(grpc_path: &str) -> Option<MethodDescriptor> {
    let (service, method) = grpc_path.strip_prefix('/')?.split_once('/')?;
    DESCRIPTORS.get_service_by_name(service)?.methods().find(|it| it.name() == method)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_declared_method_but_the_batched_stream_has_a_path() {
        let routed: Vec<_> = JSON_ROUTES.iter().filter_map(|(_, grpc)| describe(grpc)).collect();
        for service in DESCRIPTORS.services() {
            for method in service.methods().filter(|it| it.name() != "Batch") {
                assert!(routed.contains(&method), "{}", method.full_name());
            }
        }
    }
}
