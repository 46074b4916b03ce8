//! The gRPC connection in memory that carries the calls which one client has made as JSON.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures_util::StreamExt;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Request};
use tidemark_core::Failure;
use tidemark_etcd::grpc;
use tokio::io::DuplexStream;
use tokio::sync::OnceCell;

use crate::api::call::Outgoing;
use crate::api::dispatch::{self, Dispatcher, Receiving};
use crate::api::stream_tables::{REMEMBERED_STREAMS, StreamTables};

/// The most of a call's replies that has crossed the bridge unread. The rest stays charged to its account.
const WINDOW_BYTES: u32 = 8 << 10;
/// The connection has no window to speak of, so that a call whose client does not read holds up no other.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const PIPE_BYTES: usize = 8 << 10;

pub(super) struct Bridge {
    pub dispatcher: Arc<Dispatcher>,
    /// The connection ends once this and its calls have been dropped.
    calls: OnceCell<SendRequest<Outgoing>>,
}

impl Bridge {
    pub fn new(dispatcher: Arc<Dispatcher>) -> Arc<Self> {
        Arc::new(Self { dispatcher, calls: OnceCell::new() })
    }

    /// Begins a call, with the metadata that is among the `headers` of an HTTP request.
    pub async fn call(
        &self,
        path: &str,
        headers: &HeaderMap,
    ) -> Result<(ResponseFuture, SendStream<Outgoing>), Failure> {
        let mut head =
            Request::post(format!("http://gateway{path}")).body(()).expect("the path is ours");
        head.headers_mut().extend(
            headers.iter().filter_map(|(name, value)| Some((metadata_key(name)?, value.clone()))),
        );
        head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(grpc::CONTENT_TYPE));
        let calls = self.calls.get_or_try_init(|| Box::pin(self.connect())).await;
        calls.and_then(|calls| calls.clone().send_request(head, false)).map_err(|why| {
            Failure::Unavailable(format!("the gateway cannot make this call: {why}"))
        })
    }

    async fn connect(&self) -> Result<SendRequest<Outgoing>, h2::Error> {
        let (near, far) = tokio::io::duplex(PIPE_BYTES);
        tokio::spawn(serve(Arc::clone(&self.dispatcher), far));
        let (calls, connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_reset_streams(REMEMBERED_STREAMS)
            .max_local_error_reset_streams(None)
            .data_frame_budget(usize::MAX)
            .handshake(near)
            .await?;
        tokio::spawn(connection);
        Ok(calls)
    }
}

/// As in etcd, a header `Grpc-Metadata-KEY` is the metadata `KEY`, unless HTTP itself gives that name a meaning.
fn metadata_key(header: &HeaderName) -> Option<HeaderName> {
    const OF_HTTP: [&str; 7] = [
        "connection",
        "content-length",
        "keep-alive",
        "proxy-connection",
        "te",
        "transfer-encoding",
        "upgrade",
    ];
    if header == AUTHORIZATION || header == "grpc-timeout" {
        return Some(header.clone());
    }
    header
        .as_str()
        .strip_prefix("grpc-metadata-")
        .filter(|key| !OF_HTTP.contains(key))?
        .parse()
        .ok()
}

async fn serve(dispatcher: Arc<Dispatcher>, pipe: DuplexStream) {
    // The client's own connection limits how many calls are open.
    let Ok(mut http2) = dispatch::http2_settings(i32::MAX as usize).handshake(pipe).await else {
        return;
    };
    let mut receiving = Receiving::new();
    let mut tables = StreamTables::new(&dispatcher.account);
    let serve = poll_fn(|cx| {
        let mut refused = 0;
        while let Poll::Ready(next) = http2.poll_accept(cx) {
            let Some(Ok((request, respond))) = next else { return Poll::Ready(()) };
            refused += usize::from(!dispatcher.admit(request, respond, &mut receiving));
        }
        while let Poll::Ready(Some(())) = receiving.poll_next_unpin(cx) {}
        if !tables.note_open(dispatcher.account.calls() + refused) {
            dispatcher.account.evict();
        }
        Poll::Pending
    });
    serve.await;
}
