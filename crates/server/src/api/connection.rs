//! One client's HTTP/2 connection.
//!
//! In each turn it writes the replies that the driver has queued, with one system call, and passes on
//! the requests that have arrived. A call needs no task and no future, unless its request arrives in
//! pieces. A connection that has used up its turn goes on after every other socket has been looked at.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::request::Parts;
use tidemark_core::Failure;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use super::budget::{Account, Charge};
use super::call::{Call, Outgoing};
use super::route::Method;
use super::service::Service;
use super::socket::Socket;
use crate::net::tls::{OPERATOR, Stream};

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
const EVICTED: &str = "memory is short, and it holds some that it does not use";
/// How long one connection may keep the driver's thread at a time.
const TURN: Duration = Duration::from_micros(100);

type Http2 = h2::server::Connection<Socket, Outgoing>;

/// A connection that has passed any TLS handshake.
pub(super) struct Connection {
    /// No other connection of this process has the same.
    pub number: u64,
    pub service: Arc<Service>,
    pub account: Arc<Account>,
    pub stopping: watch::Receiver<bool>,
}

impl Connection {
    /// Serves it until the client leaves. An error is a reason for closing it that an operator may
    /// want to see. `on_first_call` runs when a call has arrived.
    pub async fn serve(
        self,
        (stream, unread): (Stream, Vec<u8>),
        is_operator: bool,
        on_first_call: impl FnOnce(),
    ) -> Result<(), &'static str> {
        let Self { number, service, account, mut stopping } = self;
        let (socket, timers) = (Socket::new(stream), service.aside.clone());
        socket.put_back(unread);
        let Some(http2) = handshake(socket.clone(), account.streams_max(), &timers).await? else {
            return Ok(());
        };
        let tables = StreamTables { charge: account.overdraw(0), streams: 0 };
        let mut turns = Turns {
            number,
            is_operator,
            service,
            account: Arc::clone(&account),
            socket,
            http2,
            tables,
            has_calls: false,
            has_backlog: false,
        };
        let mut receiving = FuturesUnordered::new();
        let mut on_first_call = Some(on_first_call);

        // These seldom happen, so they are polled only when they have woken the task.
        let mut interruptions = FuturesUnordered::new();
        interruptions.push(
            async {
                drop(stopping.wait_for(|stopping| *stopping).await);
                Interruption::Stopping
            }
            .boxed(),
        );
        interruptions.push(
            async {
                until_hoarding(&account, &timers).await;
                Interruption::Hoarding
            }
            .boxed(),
        );
        poll_fn(|cx| {
            while let Poll::Ready(Some(interruption)) = interruptions.poll_next_unpin(cx) {
                match interruption {
                    Interruption::Stopping => {}
                    Interruption::Hoarding => interruptions.push(
                        sleep(&timers, EVICTION_NOTICE).map(|()| Interruption::Evicted).boxed(),
                    ),
                    Interruption::Evicted => return Poll::Ready(Err(EVICTED)),
                }
                turns.http2.graceful_shutdown();
            }
            let turn = poll_fn(|cx| turns.take(cx, &mut receiving));
            // The turn has a budget of its own. Tokio's would end it before it had written.
            let polled = pin!(unconstrained(turn)).poll(cx);
            if let Some(on_first_call) = on_first_call.take_if(|_| turns.has_calls) {
                on_first_call();
            }
            polled
        })
        .await
    }
}

enum Interruption {
    Stopping,
    Hoarding,
    Evicted,
}

async fn handshake(
    socket: Socket,
    streams_max: usize,
    timers: &Handle,
) -> Result<Option<Http2>, &'static str> {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(streams_max as u32)
        // After a pause we find many calls that timed out. That is no attack.
        .max_pending_accept_reset_streams(streams_max)
        // The message of a refused call may still be on its way. h2 counts each such message against one
        // of these limits, for the connection's whole life. We need neither: each turn takes all frames
        // out of h2, and a call is charged to its account until its work ends, even if it was reset.
        .data_frame_budget(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES_MAX)
        .handshake(socket);
    tokio::select! {
        ended = handshake => match ended {
            Err(why) if !why.is_io() => Err("it does not speak gRPC, or expects TLS"),
            ended => Ok(ended.ok()),
        },
        () = sleep(timers, HANDSHAKE_TIMEOUT) => Ok(None),
    }
}

async fn until_hoarding(account: &Account, timers: &Handle) {
    while !account.is_hoarding() {
        sleep(timers, HOARDING_CHECK_INTERVAL).await;
    }
}

/// Sleeps on a timer of another task, and for ever if that task's runtime ends.
///
/// A connection moves between runtimes, so a timer of its own could outlive the runtime that made it.
/// Tokio panics when such a timer is polled.
async fn sleep(timers: &Handle, duration: Duration) {
    let (mut ring, rung) = oneshot::channel();
    timers.spawn(async move {
        if tokio::time::timeout(duration, ring.closed()).await.is_err() {
            let _ = ring.send(());
        }
    });
    if rung.await.is_err() {
        std::future::pending::<()>().await;
    }
}

/// What a connection needs in each of its turns.
struct Turns {
    number: u64,
    is_operator: bool,
    service: Arc<Service>,
    account: Arc<Account>,
    socket: Socket,
    http2: Http2,
    tables: StreamTables,
    has_calls: bool,
    /// Whether the last turn left calls that h2 has read.
    has_backlog: bool,
}

/// The calls whose requests have yet to arrive in full.
type Receiving = FuturesUnordered<BoxFuture<'static, ()>>;

impl Turns {
    /// Takes one turn, and is ready if the connection has ended.
    fn take(
        &mut self,
        cx: &mut Context<'_>,
        receiving: &mut Receiving,
    ) -> Poll<Result<(), &'static str>> {
        let (socket, ends) = (self.socket.clone(), Instant::now() + TURN);
        let mut refused = 0;
        // This also writes the replies that have been queued.
        let is_open = socket.corked(cx, ends, !self.has_backlog, |cx| {
            self.has_backlog = false;
            while let Poll::Ready(next) = self.http2.poll_accept(cx) {
                let Some(Ok((request, respond))) = next else { return false };
                let (head, body) = request.into_parts();
                let has_leader = self.service.backend.status.has_leader();
                match Call::admit(body, respond, &self.account, has_leader, &self.service.metrics) {
                    Some(call) => self.begin(call, &head, receiving),
                    None => refused += 1,
                }
                if ends <= Instant::now() {
                    self.has_backlog = true;
                    break;
                }
            }
            true
        });
        if !is_open.unwrap_or(false) {
            return Poll::Ready(Ok(()));
        }
        while let Poll::Ready(Some(())) = receiving.poll_next_unpin(cx) {}
        if !self.tables.grow_to(self.account.calls() + refused) {
            return Poll::Ready(Err(EVICTED));
        }
        if self.has_backlog || socket.has_more() {
            // This wakes the task once the runtime has run the others and looked for new events.
            let _ = pin!(yield_now()).poll(cx);
        }
        Poll::Pending
    }

    fn begin(&mut self, mut call: Call, head: &Parts, receiving: &mut Receiving) {
        self.has_calls = true;
        let method = match Method::of(head, &self.service) {
            Method::Kv(method) => method,
            Method::Other(method) if method.is_for_operators() && !self.is_operator => {
                return call.fail(&Failure::NotAnOperator(OPERATOR), &self.service.metrics);
            }
            Method::Other(method) => {
                let (call, fill_inbox) = call.detach(self.number, method.is_urgent());
                receiving.push(Box::pin(fill_inbox));
                return method.serve(&self.service, call);
            }
        };
        let polled = pin!(call.request()).poll(&mut Context::from_waker(Waker::noop()));
        if let Poll::Ready(request) = polled {
            return method.serve(&self.service, self.number, call, request);
        }
        let (service, number) = (Arc::clone(&self.service), self.number);
        receiving.push(Box::pin(async move {
            let request = call.request().await;
            method.serve(&service, number, call, request);
        }));
    }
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::super::authority::{END_HEADERS, HEADERS, PREFACE, SETTINGS, frame};
    use super::*;

    #[tokio::test]
    async fn messages_of_refused_calls_never_end_the_connection() {
        const REFUSED: u32 = 4001;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut replies, mut client) = client.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut replies, &mut tokio::io::sink()).await });
        let call = |stream| frame(HEADERS, END_HEADERS, stream, &[0x83, 0x86, 0x84]);
        let opening = [PREFACE, &frame(SETTINGS, 0, 0, &[]), &call(REFUSED)].concat();
        client.write_all(&opening).await.unwrap();
        let socket = Socket::new(Stream::Left(listener.accept().await.unwrap().0));
        let mut server = handshake(socket, 100, &Handle::current()).await.unwrap().unwrap();
        server.accept().await.unwrap().unwrap().1.send_reset(h2::Reason::NO_ERROR);

        // h2 remembers the refused stream, and knows nothing of those before it.
        let streams = std::iter::repeat_n(REFUSED, 20_000).chain((1..REFUSED).step_by(2));
        let mut late: Vec<u8> = streams.flat_map(|stream| frame(0, 0, stream, &[0; 5])).collect();
        late.extend(call(REFUSED + 2));
        let _sending = tokio::spawn(async move { client.write_all(&late).await.map(|()| client) });
        server.accept().await.expect("it was closed").expect("it was sent away");
    }
}
