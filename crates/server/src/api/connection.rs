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

use super::budget::{Account, Charge};
use super::call::Call;
use super::route::{Method, route};
use super::service::Service;
use super::session::Session;
use super::socket::Socket;
use crate::net::tls::Stream;

/// What a stream takes in h2's tables.
const STREAM_BYTES: usize = 1536;
/// The HTTP/2 flow-control window. It is wide enough that a large request never waits for credit,
/// nor a small one behind it. It does not bound memory: calls are charged for their bytes as those
/// arrive.
const WINDOW_BYTES: u32 = 4 << 20;
const HEADER_BYTES_MAX: u32 = 16 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// This is longer than any call takes at the default election timeout.
const HOARDING_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Time for a client that is alive to finish its calls and move to a new connection.
const EVICTION_NOTICE: Duration = Duration::from_secs(2);

/// Serves a connection until the client leaves. An error is a reason for closing it that an
/// operator may want to see. `on_calls` runs whenever calls have arrived.
pub(super) async fn serve(
    stream: Stream,
    service: Arc<Service>,
    account: Arc<Account>,
    mut stopping: watch::Receiver<bool>,
    on_calls: impl Fn(),
) -> Result<(), &'static str> {
    let streams_max = account.streams_max();
    let socket = Socket::new(stream);
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(streams_max as u32)
        // After a pause we find many calls that timed out. That is no attack.
        .max_pending_accept_reset_streams(streams_max)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES_MAX)
        .handshake(socket.clone());
    let mut connection = match timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(Ok(connection)) => connection,
        Ok(Err(why)) if !why.is_io() => return Err("it does not speak gRPC, or expects TLS"),
        _ => return Ok(()),
    };

    let session = Session::new(Arc::clone(&account));
    let mut calls = FuturesUnordered::new();
    let mut hoarding_checks = interval(HOARDING_CHECK_INTERVAL);
    hoarding_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut stop = pin!(stopping.wait_for(|stopping| *stopping));
    let (mut draining, mut evicted) = (false, false);
    let mut tables = StreamTables { charge: account.overdraw(0), streams: 0 };
    let closed = poll_fn(|cx| {
        if !draining && stop.as_mut().poll(cx).is_ready() {
            draining = true;
            connection.graceful_shutdown();
        }
        while hoarding_checks.poll_tick(cx).is_ready() {
            if evicted {
                return Poll::Ready(());
            }
            if account.is_hoarding() {
                evicted = true;
                connection.graceful_shutdown();
                hoarding_checks.reset_after(EVICTION_NOTICE);
            }
        }
        loop {
            while let Poll::Ready(Some(())) = calls.poll_next_unpin(cx) {}
            let (mut admitted, mut refused) = (0, 0);
            // This also writes what the calls have queued.
            let is_open = socket.corked(cx, |cx| {
                while let Poll::Ready(next) = connection.poll_accept(cx) {
                    let Some(Ok((request, respond))) = next else { return false };
                    let (head, body) = request.into_parts();
                    let Some(call) = Call::admit(body, respond, &account, &service.metrics) else {
                        refused += 1;
                        continue;
                    };
                    admitted += 1;
                    // Without `unconstrained`, a batch of replies would use up the budget that Tokio
                    // gives this task for one turn, and leave none for writing them.
                    let method = Method::of(&head, service.range_count);
                    calls.push(unconstrained(route(&service, &session, method, call)));
                }
                true
            });
            if !is_open.unwrap_or(false) {
                return Poll::Ready(());
            }
            if !tables.grow_to(account.charges() + refused) {
                evicted = true;
                return Poll::Ready(());
            }
            if admitted == 0 {
                return Poll::Pending;
            }
            on_calls();
        }
    });
    closed.await;
    if evicted { Err("memory is short, and it holds some that it does not use") } else { Ok(()) }
}

/// h2's tables, which keep the size that they had when the most streams were open.
struct StreamTables {
    charge: Charge,
    streams: usize,
}

impl StreamTables {
    /// Charges for the tables' growth, and returns whether the connection may stay open. They have
    /// grown already, so the charge cannot be refused.
    fn grow_to(&mut self, streams: usize) -> bool {
        if streams <= self.streams {
            return true;
        }
        self.charge.overdraw((streams - self.streams) * STREAM_BYTES);
        self.streams = streams;
        !self.charge.exceeds_hard_limit()
    }
}
