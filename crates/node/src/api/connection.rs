//! One client's HTTP/2 connection.
//!
//! Its calls are futures inside its own task, not tasks of their own. One turn reads every request
//! that has arrived, advances every call that can, and then writes all their replies at once.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::coop::unconstrained;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::budget::Account;
use super::call::Call;
use super::route::{Method, route};
use super::service::Service;
use super::socket::Socket;
use crate::backend::Backend;
use crate::tls::Stream;

/// More than the backend admits, so that overload is refused and not queued in the client.
const STREAMS_MAX: u32 = 16_384;
/// Wide enough that a large request never waits for credit, nor a small one behind it. It is not
/// memory: calls take their bytes as they arrive, or are refused.
const WINDOW_BYTES: u32 = 4 << 20;
const HEADER_BYTES_MAX: u32 = 16 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the backend takes over any call, with the default election timeout.
const AUDIT_INTERVAL: Duration = Duration::from_secs(10);

/// Serves until the client leaves. An error is one that an operator may want to hear of.
pub(super) async fn serve<B: Backend>(
    stream: Stream,
    service: Arc<Service<B>>,
    account: Arc<Account>,
    mut stopping: watch::Receiver<bool>,
) -> Result<(), &'static str> {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(STREAMS_MAX)
        // After a pause we find many calls that timed out. That is no attack.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES_MAX)
        .handshake(Socket::new(stream));
    let mut connection = match timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(Ok(connection)) => connection,
        Ok(Err(why)) if !why.is_io() => return Err("it does not speak gRPC, or expects TLS"),
        _ => return Ok(()),
    };

    let mut calls = FuturesUnordered::new();
    let mut audits = interval(AUDIT_INTERVAL);
    audits.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut stop = pin!(stopping.wait_for(|stopping| *stopping));
    let mut draining = false;
    poll_fn(|cx| {
        if !draining && stop.as_mut().poll(cx).is_ready() {
            draining = true;
            connection.graceful_shutdown();
        }
        while audits.poll_tick(cx).is_ready() {
            if account.fails_audit() {
                return Poll::Ready(Err("memory is short, and it does not send or read"));
            }
        }
        loop {
            while let Poll::Ready(Some(())) = calls.poll_next_unpin(cx) {}
            // This also writes what the calls have queued.
            let mut accepted = false;
            while let Poll::Ready(next) = connection.poll_accept(cx) {
                let Some(Ok((request, respond))) = next else { return Poll::Ready(Ok(())) };
                accepted = true;
                let (head, body) = request.into_parts();
                if let Some(call) = Call::admit(body, respond, &account, &service.metrics) {
                    // Or a batch of replies would use up the turn that tokio gives this task,
                    // and leave none for writing them.
                    calls.push(unconstrained(route(&service, Method::of(&head), call)));
                }
            }
            if !accepted {
                return Poll::Pending;
            }
        }
    })
    .await
}
