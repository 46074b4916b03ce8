//! etcd's JSON gateway on the client port, over HTTP/1.1 and HTTP/2.
//!
//! It only translates. Each request becomes a gRPC call on a connection in memory, the `bridge`, which has the
//! number, the account and the certificate of the client's real connection. So limits, overload and rights
//! apply to JSON as they do to gRPC. All of it runs on one thread of its own, which starts with the first request.
//!
//! A request arrives in `http1` or `http2`. `exchange` finds its method in `routes`, and has `requests` and
//! `replies` translate its messages. The text goes back as a `response`.

mod bridge;
mod exchange;
mod http1;
mod http2;
mod read_ahead;
mod replies;
mod requests;
mod response;
mod routes;
mod thread;

pub(super) use http1::serve_http1;
pub(super) use http2::{Http2Requests, is_for_gateway};
pub(super) use thread::{Gateway, GatewayThread};
