//! gRPC over one client's connection, with tonic on hyper.

use std::convert::Infallible;
use std::sync::Arc;

use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tidemark_etcd::{method, pb};
use tidemark_ledger::{Request, Response};
use tokio::sync::watch;
use tonic_prost::ProstCodec;

use super::service::{Service, not_served};
use super::{REQUEST_BYTES_MAX, own};
use crate::backend::Backend;
use crate::failure::Failure;
use crate::tls::Stream;

const STREAMS_MAX: u32 = 8192;
/// Wide enough that a large request never waits a round trip for credit.
const WINDOW_BYTES: u32 = 4 << 20;

type Reply = http::Response<tonic::body::Body>;

pub(super) async fn serve<B: Backend>(
    stream: Stream,
    service: Arc<Service<B>>,
    mut stopping: watch::Receiver<bool>,
) {
    let calls = hyper::service::service_fn(|request| {
        let service = Arc::clone(&service);
        async move { Ok::<_, Infallible>(route(service, request).await) }
    });
    let connection = http2::Builder::new(TokioExecutor::new())
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), calls);
    tokio::pin!(connection);
    tokio::select! {
        _ = connection.as_mut() => return,
        _ = stopping.wait_for(|stopping| *stopping) => {}
    }
    connection.as_mut().graceful_shutdown();
    let _ = connection.await;
}

async fn route<B: Backend>(service: Arc<Service<B>>, request: http::Request<Incoming>) -> Reply {
    macro_rules! unary {
        (|$service:ident, $message:tt: $kind:ty| $answer:expr) => {{
            let handler = tower::service_fn(|request: tonic::Request<$kind>| {
                let ($service, $message) = (Arc::clone(&service), request.into_inner());
                async move { $answer.map(tonic::Response::new).map_err(|why| status(&$service, &why)) }
            });
            call(handler, request).await
        }};
    }
    macro_rules! kv {
        ($variant:ident, $kind:ty) => {
            unary!(|s, m: $kind| s.kv(Request::$variant(m)).await.map(|response| match response {
                Response::$variant(response) => response,
                _ => unreachable!("a response is of its request's kind"),
            }))
        };
    }
    match request.uri().path() {
        method::RANGE => kv!(Range, pb::RangeRequest),
        method::PUT => kv!(Put, pb::PutRequest),
        method::DELETE_RANGE => kv!(DeleteRange, pb::DeleteRangeRequest),
        method::TXN => kv!(Txn, pb::TxnRequest),
        method::STATUS => unary!(|s, _: pb::StatusRequest| Ok(s.status())),
        own::STATUS => unary!(|s, _: own::Empty| Ok(s.own_status())),
        method::ALARM => unary!(|s, m: pb::AlarmRequest| s.alarm(m)),
        method::MOVE_LEADER => unary!(|s, m: pb::MoveLeaderRequest| s.move_leader(m).await),
        method::MEMBER_LIST => unary!(|s, m: pb::MemberListRequest| s.member_list(m).await),
        method::MEMBER_ADD => unary!(|s, m: pb::MemberAddRequest| s.member_add(m).await),
        method::MEMBER_PROMOTE => {
            unary!(|s, m: pb::MemberPromoteRequest| s.member_promote(m).await)
        }
        method::MEMBER_REMOVE => unary!(|s, m: pb::MemberRemoveRequest| s.member_remove(m).await),
        path => status(&service, &not_served(path)).into_http(),
    }
}

async fn call<Q: Message + Default + 'static, A: Message + 'static>(
    handler: impl tonic::server::UnaryService<Q, Response = A>,
    request: http::Request<Incoming>,
) -> Reply {
    tonic::server::Grpc::new(ProstCodec::<A, Q>::default())
        .max_decoding_message_size(REQUEST_BYTES_MAX)
        .unary(handler, request)
        .await
}

fn status<B>(service: &Service<B>, failure: &Failure) -> tonic::Status {
    service.metrics.failure(failure.cause());
    tonic::Status::new(i32::from(failure.grpc_code()).into(), failure.to_string())
}
