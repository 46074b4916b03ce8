//! Maps the path of a gRPC call to the service that answers it.

use http::HeaderName;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use tidemark_core::Failure;
use tidemark_etcd::{grpc, method};

use crate::api::budget::Pool;
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::api::services::kv;
use crate::api::services::kv::Kv;
use crate::api::services::watch;
use crate::api::services::watch::proxy::ProxySigns;
use crate::api::services::{
    auth, cluster, health, lease, locks, maintenance, node, promotion, standbys, upgrade, vouch,
};

// Off by default, as in etcd, because such a call fails during an election instead of waiting. It
// keeps a node that is cut off from serving old data to watches and serializable reads. That gain
// was not measured. Send it if the caller can try another node. See
// journal/bugs/require-leader-was-ignored.md.
/// The metadata with which a caller asks not to be served by a node that has no leader.
const REQUIRE_LEADER_KEY: &str = "hasleader";

/// The method that a call names, with the few request headers that it needs.
pub(in crate::api) enum Method {
    Kv(Kv),
    Batch,
    Other(Handler),
}

impl Method {
    pub(in crate::api) fn of(head: &Parts, service: &Service) -> Self {
        if !head.headers.get(CONTENT_TYPE).is_some_and(|it| grpc::is_content_type(it.as_bytes())) {
            return Self::Other(Handler::refusing(Failure::NotGrpc));
        }
        if head.method != http::Method::POST {
            let why = Failure::Invalid("a gRPC call must use the HTTP method POST".to_owned());
            return Self::Other(Handler::refusing(why));
        }
        let needs_leader = needs_leader(head);
        // A watch has a check of its own, which goes on for as long as it is open.
        if needs_leader
            && head.uri.path() != method::WATCH
            && !service.backend.status.has_serving_leader()
        {
            return Self::Other(Handler::refusing(Failure::NoLeader));
        }
        match kv::method(head) {
            Ok(Some(kv)) => Self::Kv(kv),
            Ok(None) if head.uri.path() == method::BATCH => Self::Batch,
            Ok(None) => Self::Other(other(head, needs_leader)),
            Err(why) => Self::Other(Handler::refusing(why)),
        }
    }
}

pub(super) fn needs_leader(head: &Parts) -> bool {
    let key = const { HeaderName::from_static(REQUIRE_LEADER_KEY) };
    head.headers.get(key).is_some_and(|value| value == "true")
}

/// The error of a call for which there is no memory.
pub(in crate::api) fn no_room(head: &Parts, service: &Service) -> Failure {
    let why = Failure::no_room(service.backend.status.has_leader());
    if head.uri.path() != method::WATCH {
        return why;
    }
    ProxySigns::new(watch::Library::of(&head.headers), needs_leader(head)).ending(why)
}

/// The memory that a method's calls take. Leases are renewed, and an operator can act, although their own connection
/// floods the node.
pub(in crate::api) fn pool_of(path: &str) -> Pool {
    match path {
        method::LEASE_KEEP_ALIVE
        | method::STATUS
        | method::MEMBER_LIST
        | method::MEMBER_ADD
        | method::MEMBER_PROMOTE
        | method::MEMBER_REMOVE
        | method::MEMBER_UPDATE
        | method::MOVE_LEADER => Pool::Urgent,
        _ => Pool::Calls,
    }
}

fn other(head: &Parts, needs_leader: bool) -> Handler {
    let path = head.uri.path();
    if path == method::WATCH {
        let library = watch::Library::of(&head.headers);
        return Handler::new(async move |service, call| {
            watch::start(&service, call, needs_leader, library);
        })
        .for_anyone();
    }
    let services = [
        cluster::method,
        health::method,
        maintenance::method,
        node::method,
        promotion::method,
        standbys::method,
        upgrade::method,
        vouch::method,
    ];
    let found = services.iter().find_map(|method| method(path));
    let found = found
        .or_else(|| auth::method(path))
        .or_else(|| lease::method(path, needs_leader))
        .or_else(|| locks::method(head, needs_leader));
    found.unwrap_or_else(|| Handler::refusing(not_served(path)))
}

/// The error for a method that Tidemark does not have, with what to use instead.
pub(in crate::api) fn not_served(path: &str) -> Failure {
    let (service, method) = path.rsplit_once('/').unwrap_or_default();
    let why = match (service.trim_start_matches("/etcdserverpb."), method) {
        ("Maintenance", "Hash") => "Hash is not served: use HashKV",
        _ => "this method is not served: see docs/api.md",
    };
    Failure::NotServed(why.to_owned())
}
