//! Serves a connection that speaks HTTP/1.1.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use http::header::USER_AGENT;
use http::{HeaderMap, Request, Response, StatusCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tidemark_core::Failure;
use tidemark_etcd::method;
use tokio::sync::watch;

use super::bridge::Bridge;
use super::exchange::Exchange;
use super::read_ahead::ReadAhead;
use super::response::{Part, Parts, json_head};
use super::routes;
use crate::api::call::Outgoing;
use crate::api::dispatch::interruptions::Interruptions;
use crate::api::dispatch::{Dispatcher, HEADER_BYTES_MAX};
use crate::api::services::locks;
use crate::moving::register_with_current_runtime;
use crate::net::tls::Stream;
use crate::observe::shared_status::SharedStatus;

type Frames = BoxStream<'static, io::Result<Frame<Outgoing>>>;

/// Serves it until the client leaves. An error is a reason for closing it that an operator may want to see.
/// `on_request` runs whenever a request has arrived.
pub(in crate::api) async fn serve_http1(
    dispatcher: Arc<Dispatcher>,
    mut stopping: watch::Receiver<bool>,
    (mut stream, unread): (Stream, Vec<u8>),
    on_request: impl Fn(),
) -> Result<(), &'static str> {
    // If this fails, the thread that accepted the client goes on waking this task, which is only slower.
    drop(register_with_current_runtime(&mut stream));
    let (reader, writer) = tokio::io::split(stream);
    let reader = ReadAhead::new(unread, reader);
    let socket = TokioIo::new(tokio::io::join(reader.clone(), writer));
    let bridge = Bridge::new(Arc::clone(&dispatcher));
    // Whether the latest request is one that would ping its client over gRPC.
    let needs_client = &AtomicBool::new(false);
    let answer = service_fn(move |request: Request<Incoming>| {
        on_request();
        let path = routes::grpc_path(request.uri().path());
        needs_client.store(path.is_some_and(locks::may_ping), Relaxed);
        answer(Arc::clone(&bridge), request)
    });
    let mut settings = http1::Builder::new();
    // With `writev`, hyper keeps each part and its charge until that is sent, and makes no copy.
    settings.header_read_timeout(None).max_buf_size(HEADER_BYTES_MAX as usize).writev(true);
    let mut connection = pin!(settings.serve_connection(socket, answer));
    let mut interruptions = Interruptions::new(&dispatcher, &mut stopping);
    let mut finishing = None;
    let serve = poll_fn(|cx| {
        interruptions.poll(cx, || {
            // This closes it at once unless it has a call.
            connection.as_mut().graceful_shutdown();
            finishing.get_or_insert_with(|| dispatcher.service.finishing.subscribe());
        })?;
        // Whatever goes wrong here is the other side's loss alone.
        let has_ended = connection.as_mut().poll(cx).is_ready()
            || (needs_client.load(Relaxed) && reader.has_ended(cx));
        if has_ended { Poll::Ready(Ok(())) } else { Poll::Pending }
    });
    serve.await
}

async fn answer(
    bridge: Arc<Bridge>,
    request: Request<Incoming>,
) -> io::Result<Response<StreamBody<Frames>>> {
    let (head, body) = request.into_parts();
    if is_deterred(head.uri.path(), &bridge.dispatcher.service.backend.status) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    let is_patroni = is_patroni(&head.headers);
    let (head, frames) = match Exchange::admit(&bridge, head) {
        Ok(exchange) => {
            let body = body.into_data_stream().map_err(|_| Failure::Abandoned);
            let mut parts = exchange.start(body.boxed().fuse());
            let mut first = parts.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
            (first.head.take().expect("the first part has it"), frames(*first, parts))
        }
        Err(error) => {
            let text = error.to_refusal(&bridge.dispatcher.account);
            (json_head(error.http), stream::iter([Ok(Frame::data(text))]).boxed())
        }
    };
    // A node that is cut off answers in time, but only with errors. Any other client is better served by those.
    let is_cut_off = || !bridge.dispatcher.service.backend.status.has_leader();
    if is_patroni && head.status() == StatusCode::SERVICE_UNAVAILABLE && is_cut_off() {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(head.map(|()| StreamBody::new(frames)))
}

/// Whether to close the connection without an answer, because this node can do nothing for the call.
///
/// Patroni tries another member only when it gets no answer. If a removed member sent it errors, it would stay, and shut
/// its database down.
fn is_deterred(path: &str, status: &SharedStatus) -> bool {
    status.deters_clients() && routes::grpc_path(path).is_some_and(|it| it != method::STATUS)
}

fn is_patroni(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Patroni/"))
}

/// An error among these makes hyper close the connection without the last chunk.
fn frames(first: Part, parts: Parts) -> Frames {
    let rest = stream::try_unfold(
        (parts, first.is_last),
        async |(mut parts, has_ended): (Parts, bool)| {
            if has_ended {
                return io::Result::Ok(None);
            }
            let part = parts.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok(Some((part.text, (parts, part.is_last))))
        },
    );
    stream::iter([Ok(first.text)]).chain(rest).map_ok(Frame::data).boxed()
}
