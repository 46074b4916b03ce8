//! Passes each gRPC call of one client to its method. Calls that came as JSON enter here too.

mod batches;
pub(in crate::api) mod interruptions;
pub(in crate::api) mod route;

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use http::request::Parts;
use tidemark_core::Failure;

use super::budget::Account;
use super::call::{Call, Outgoing};
use super::service::Service;
use super::stream_tables::REMEMBERED_STREAMS;
use crate::api::call::patience::Patience;
use crate::api::call::requester::Credentials;
use crate::api::dispatch::route::Method;
use crate::api::services::kv::timeout_of;
use crate::observe::calls::MethodId;

/// The HTTP/2 flow-control window. It is wide enough that a large request never waits for credit,
/// nor a small one behind it. It does not bound memory: calls are charged for their bytes as those
/// arrive.
const WINDOW_BYTES: u32 = 4 << 20;
pub(super) const HEADER_BYTES_MAX: u32 = 16 << 10;

/// The calls whose requests have yet to arrive in full, and the batched streams. Poll them each time that h2 has been polled.
pub(super) type Receiving = FuturesUnordered<BoxFuture<'static, ()>>;

/// All that the methods know about one client's connection.
pub(super) struct Dispatcher {
    pub credentials: Credentials,
    pub service: Arc<Service>,
    pub account: Arc<Account>,
}

impl Dispatcher {
    /// Begins a call, unless there is no memory for one. Returns whether there was.
    pub fn admit(
        self: &Arc<Self>,
        request: http::Request<RecvStream>,
        mut respond: SendResponse<Outgoing>,
        receiving: &mut Receiving,
    ) -> bool {
        let is_cancelled = is_cancelled(&mut respond);
        let (head, body) = request.into_parts();
        let method = MethodId::of(head.uri.path());
        let requester = self.credentials.requester(head.uri.path(), &head.headers);
        let call = Call::admit(
            method,
            body,
            respond,
            requester,
            (&self.account, route::pool_of(head.uri.path())),
            || route::no_room(&head, &self.service),
            &self.service.metrics,
        );
        let Some(call) = call else {
            self.service.backend.status.gates.note_full();
            return false;
        };
        if is_cancelled {
            call.fail(&Failure::Abandoned, &self.service.metrics);
        } else {
            self.begin(call, &head, receiving);
        }
        true
    }

    fn begin(self: &Arc<Self>, mut call: Call, head: &Parts, receiving: &mut Receiving) {
        let method = match Method::of(head, &self.service) {
            Method::Kv(method) => method,
            Method::Batch => {
                return receiving.push(Box::pin(batches::serve(Arc::clone(self), call, head)));
            }
            Method::Other(method) => {
                let pool = route::pool_of(head.uri.path());
                let patience = Patience::of(timeout_of(head), self.service.tick);
                let (call, fill_inbox) = call.detach(pool, patience, &self.service.metrics);
                receiving.push(Box::pin(fill_inbox));
                return method.serve(&self.service, call);
            }
        };
        let polled = pin!(call.request()).poll(&mut Context::from_waker(Waker::noop()));
        if let Poll::Ready(request) = polled {
            return method.serve(&self.service, call, request);
        }
        let service = Arc::clone(&self.service);
        receiving.push(Box::pin(async move {
            let request = call.request().await;
            method.serve(&service, call, request);
        }));
    }
}

/// Whether a request's cancellation has been read with it, as after a pause. h2 gives out such a request all the same.
pub(super) fn is_cancelled(respond: &mut SendResponse<Outgoing>) -> bool {
    respond.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready()
}

/// The server's settings for a connection that carries gRPC calls.
pub(super) fn http2_settings(streams_max: usize) -> Builder {
    let mut settings = Builder::new();
    settings
        .max_concurrent_streams(streams_max as u32)
        // After a pause we find many calls that timed out. That is no attack.
        .max_pending_accept_reset_streams(streams_max)
        .max_concurrent_reset_streams(REMEMBERED_STREAMS)
        // The message of a refused call may still be on its way. h2 counts each such message against one
        // of these limits, for the connection's whole life. We need neither: each turn takes all frames
        // out of h2, and a call is charged to its account until its work ends, even if it was reset.
        .data_frame_budget(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES_MAX);
    settings
}
