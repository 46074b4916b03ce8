//! Takes the requests that are not gRPC out of an HTTP/2 connection. The connection may be on the driver's thread,
//! which only copies their bytes.

use std::future::poll_fn;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::Request;
use http::header::CONTENT_TYPE;
use tidemark_core::Failure;
use tidemark_etcd::grpc;

use super::bridge::Bridge;
use super::exchange::Exchange;
use super::response::{Parts, json_head};
use super::thread::Gateway;
use crate::api::call::Outgoing;
use crate::api::call::inbox::Inbox;
use crate::api::dispatch::{Dispatcher, Receiving, is_cancelled};

/// Whether a request has neither the path of one of etcd's gRPC methods nor gRPC's content type.
pub(in crate::api) fn is_for_gateway(request: &Request<RecvStream>) -> bool {
    !request.uri().path().starts_with("/etcdserverpb.")
        && !request
            .headers()
            .get(CONTENT_TYPE)
            .is_some_and(|it| grpc::is_content_type(it.as_bytes()))
}

/// The gateway's side of one HTTP/2 connection.
pub(in crate::api) struct Http2Requests {
    gateway: Gateway,
    bridge: Arc<Bridge>,
}

impl Http2Requests {
    pub fn new(gateway: Gateway, dispatcher: Arc<Dispatcher>) -> Self {
        Self { gateway, bridge: Bridge::new(dispatcher) }
    }

    /// Hands a request to the gateway's thread, unless there is no memory for it. Returns whether there was.
    pub fn admit(
        &self,
        request: Request<RecvStream>,
        mut respond: SendResponse<Outgoing>,
        receiving: &mut Receiving,
    ) -> bool {
        if is_cancelled(&mut respond) {
            return true;
        }
        let (head, body) = request.into_parts();
        let exchange = match Exchange::admit(&self.bridge, head) {
            Ok(exchange) => exchange,
            Err(error) => {
                let text = error.to_refusal(&self.bridge.dispatcher.account);
                let stream = respond.send_response(json_head(error.http), false);
                let _ = stream.and_then(|mut it| it.send_data(text, true));
                return false;
            }
        };
        let (inbox, fill_inbox) = Inbox::new(body, exchange.body_charge());
        receiving.push(Box::pin(fill_inbox));
        // The inbox keeps its capacity, so taking less than all would charge a request twice.
        let body = stream::try_unfold(inbox, async |mut inbox: Inbox| {
            Ok::<_, Failure>(inbox.next_up_to(usize::MAX).await?.map(|chunk| (chunk, inbox)))
        });
        self.gateway.spawn(async move {
            send(exchange.start(body.boxed().fuse()), respond).await;
        });
        true
    }
}

/// Sends a response, and returns `None` if that ends early.
async fn send(mut parts: Parts, mut respond: SendResponse<Outgoing>) -> Option<()> {
    let mut part = tokio::select! {
        part = parts.recv() => part?,
        _ = poll_fn(|cx| respond.poll_reset(cx)) => return None,
    };
    let mut stream = respond.send_response(part.head.take()?, false).ok()?;
    while !part.is_last {
        stream.send_data(part.text, false).ok()?;
        let next = tokio::select! {
            next = parts.recv() => next,
            _ = poll_fn(|cx| stream.poll_reset(cx)) => None,
        };
        let Some(next) = next else {
            stream.send_reset(Reason::INTERNAL_ERROR);
            return None;
        };
        part = next;
    }
    stream.send_data(part.text, true).ok()
}
