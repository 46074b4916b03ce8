//! One client's HTTP/2 connection.
//!
//! In each turn it writes the replies that the driver has queued, with one system call, and passes on
//! the requests that have arrived. A call needs no task and no future, unless its request arrives in
//! pieces. A connection that has used up its turn goes on after every other socket has been looked at.

pub(in crate::api) mod authority;
mod lag;
mod late_streams;
pub(in crate::api) mod protocol_detection;
pub(in crate::api) mod socket;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use super::call::Outgoing;
use super::call::pings::Pings;
use super::dispatch::{self, Dispatcher, Receiving};
use super::gateway::{self, Gateway, Http2Requests};
use super::services::locks;
use crate::api::connection::lag::Lag;
use crate::api::connection::socket::Socket;
use crate::api::dispatch::interruptions::{EVICTED, Interruptions, sleep};
use crate::api::stream_tables::StreamTables;
use crate::net::tls::Stream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection that was sent away stays open for the sake of replies that are still on their way.
const LINGER_TIME_MAX: Duration = Duration::from_secs(5);
/// How long one connection may keep the driver's thread at a time.
const TURN: Duration = Duration::from_micros(100);

type Http2 = h2::server::Connection<Socket, Outgoing>;

/// A connection that has passed any TLS handshake.
pub(super) struct Connection {
    pub dispatcher: Arc<Dispatcher>,
    pub gateway: Gateway,
    pub stopping: watch::Receiver<bool>,
}

impl Connection {
    /// Serves it until the client leaves. An error is a reason for closing it that an operator may
    /// want to see. `on_first_call` runs when a call has arrived.
    pub async fn serve(
        self,
        (stream, unread): (Stream, Vec<u8>),
        on_first_call: impl FnOnce(),
    ) -> Result<(), &'static str> {
        let Self { dispatcher, gateway, mut stopping } = self;
        let (socket, Dispatcher { account, service, .. }) = (Socket::new(stream), &*dispatcher);
        socket.put_back(unread);
        let Some(mut http2) =
            handshake(socket.clone(), account.streams_max(), &service.aside).await?
        else {
            return Ok(());
        };
        let tables = StreamTables::new(account);
        let mut turns = Turns {
            dispatcher: Arc::clone(&dispatcher),
            json: Http2Requests::new(gateway, Arc::clone(&dispatcher)),
            socket,
            pings: Arc::new(Pings::new(http2.ping_pong().expect("it is taken only here"))),
            http2,
            tables,
            has_calls: false,
            has_backlog: false,
            lag: Lag::default(),
        };
        let mut receiving = Receiving::new();
        let mut on_first_call = Some(on_first_call);

        let mut interruptions = Interruptions::new(&dispatcher, &mut stopping);
        let (mut is_sent_away, mut finishing) = (false, None);
        poll_fn(|cx| {
            interruptions.poll(cx, || {
                is_sent_away = true;
                turns.http2.graceful_shutdown();
            })?;
            let turn = poll_fn(|cx| turns.take(cx, &mut receiving));
            // The turn has a budget of its own. Tokio's would end it before it had written.
            let polled = pin!(unconstrained(turn)).poll(cx);
            if let Some(on_first_call) = on_first_call.take_if(|_| turns.has_calls) {
                on_first_call();
            }
            if is_sent_away {
                let has_calls = turns.http2.has_streams() || turns.socket.has_backlog();
                finishing = has_calls.then(|| service.finishing.subscribe());
            }
            polled
        })
        .await?;
        if is_sent_away {
            let socket = turns.socket.clone();
            drop((turns, receiving));
            tokio::select! {
                () = socket.until_hung_up() => {}
                () = sleep(&service.aside, LINGER_TIME_MAX) => {}
            }
        }
        Ok(())
    }
}

async fn handshake(
    socket: Socket,
    streams_max: usize,
    timers: &Handle,
) -> Result<Option<Http2>, &'static str> {
    let handshake = dispatch::http2_settings(streams_max).handshake(socket);
    tokio::select! {
        ended = handshake => match ended {
            Err(why) if !why.is_io() => Err("it does not speak gRPC, or expects TLS"),
            ended => Ok(ended.ok()),
        },
        () = sleep(timers, HANDSHAKE_TIMEOUT) => Ok(None),
    }
}

/// What a connection needs in each of its turns.
struct Turns {
    dispatcher: Arc<Dispatcher>,
    json: Http2Requests,
    socket: Socket,
    pings: Arc<Pings>,
    http2: Http2,
    tables: StreamTables,
    has_calls: bool,
    /// Whether the last turn left calls that h2 has read.
    has_backlog: bool,
    lag: Lag,
}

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
                let Some(Ok((mut request, respond))) = next else { return false };
                let is_admitted = if gateway::is_for_gateway(&request) {
                    self.json.admit(request, respond, receiving)
                } else {
                    if locks::may_ping(request.uri().path()) {
                        request.extensions_mut().insert(Arc::clone(&self.pings));
                    }
                    self.dispatcher.admit(request, respond, receiving)
                };
                self.has_calls |= is_admitted;
                refused += usize::from(!is_admitted);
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
        while !receiving.is_empty() && receiving.poll_next_unpin(cx).is_ready() {}
        self.tables.note_received(socket.take_frame_count());
        if !self.tables.note_open(self.dispatcher.account.calls() + refused) {
            return Poll::Ready(Err(EVICTED));
        }
        let has_left_work = self.has_backlog || socket.has_more();
        self.dispatcher.credentials.set_behind(self.lag.note_turn(has_left_work, ends));
        if has_left_work {
            // This wakes the task once the runtime has run the others and looked for new events.
            let _ = pin!(yield_now()).poll(cx);
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::api::connection::authority::{END_HEADERS, HEADERS, PREFACE, SETTINGS, frame};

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

    /// h2 ignores a frame of a stream that it remembers, and answers any other with a reset.
    #[tokio::test]
    async fn streams_that_the_node_has_ended_first_are_soon_forgotten() {
        const RST_STREAM: u8 = 3;
        const PING: u8 = 6;
        const STREAM_CLOSED: u32 = 5;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(&[PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
        let socket = Socket::new(Stream::Left(listener.accept().await.unwrap().0));
        let mut server = handshake(socket, 1000, &Handle::current()).await.unwrap().unwrap();
        tokio::spawn(async move {
            while let Some(Ok((_, mut respond))) = server.accept().await {
                respond.send_reset(h2::Reason::NO_ERROR);
            }
        });
        // Returns the reasons of the resets that come before the answer to a ping.
        let mut exchange = async |frames: Vec<u8>| {
            let mut resets = Vec::new();
            for sent in [frames, Vec::new()] {
                client.write_all(&[sent, frame(PING, 0, 0, &[0; 8])].concat()).await.unwrap();
                loop {
                    let head = client.read_u32().await.unwrap();
                    let mut rest = vec![0; 5 + (head >> 8) as usize];
                    client.read_exact(&mut rest).await.unwrap();
                    match head as u8 {
                        RST_STREAM => {
                            resets.push(u32::from_be_bytes(rest[5..].try_into().unwrap()));
                        }
                        PING => break,
                        _ => {}
                    }
                }
            }
            resets
        };
        let streams = || (1..200).step_by(2);
        let call = |stream| frame(HEADERS, END_HEADERS, stream, &[0x83, 0x86, 0x84]);
        let mut ended = exchange(streams().flat_map(call).collect()).await.len();
        while ended < 100 {
            ended += exchange(Vec::new()).await.len();
        }
        let late = streams().flat_map(|stream| frame(0, 0, stream, &[0; 5]));
        let resets = exchange(late.collect()).await;
        let forgotten = resets.iter().filter(|it| **it == STREAM_CLOSED).count();
        assert!(forgotten >= 100 - crate::api::stream_tables::REMEMBERED_STREAMS, "{resets:?}");
    }
}
