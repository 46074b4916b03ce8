//! The gRPC client with which loads are sent. It makes only unary calls, and those cheaply.
//!
//! [`tidemark_etcd::Client`] takes several times as long for a call, and a system call for each, so a load
//! that could overload a cluster would take that cluster's cores. `journal/decisions/121-a-lean-load.md` has
//! the figures. Here a call has no timer, and all that a connection has to send goes in one write.

mod streams;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::uri::Authority;
use parking_lot::Mutex;
use prost::Message;
use tidemark_dial::Dialler;
use tidemark_etcd::{CallError, Tls, grpc};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use self::streams::{Outcome, Streams};

const READ_BYTES_MIN: usize = 16 << 10;

/// A connection to one node. It is made by [`Client::connect`], and never by a call.
#[derive(Clone)]
pub(crate) struct Client(Arc<Node>);

struct Node {
    address: String,
    tls: Option<Tls>,
    token: Option<String>,
    timeout: Duration,
    dialler: Dialler,
    connection: Mutex<Option<Arc<Mutex<Connection>>>>,
}

/// What the calls share with the task that reads and writes for them.
struct Connection {
    streams: Streams<Waiter>,
    task: Waker,
    /// How many calls the server has answered, with an error or not.
    answers: u64,
}

struct Waiter {
    outcome: oneshot::Sender<Outcome>,
    deadline: Instant,
    answers_before: u64,
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

impl Client {
    /// A client for `host:port`, with or without a scheme, whose calls are given up after `timeout`.
    pub fn new(endpoint: &str, tls: Option<Tls>, timeout: Duration) -> Self {
        Self::with_token(endpoint, tls, timeout, None)
    }

    /// Likewise, and its calls show the token of a login.
    pub fn with_token(
        endpoint: &str,
        tls: Option<Tls>,
        timeout: Duration,
        token: Option<String>,
    ) -> Self {
        let address = tidemark_etcd::address_of(endpoint).to_owned();
        let (dialler, connection) = Default::default();
        Self(Arc::new(Node { address, tls, token, timeout, dialler, connection }))
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    pub fn is_connected(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|it| it.lock().streams.takes_calls())
    }

    /// Connects, unless it is connected. That takes until the server has answered a ping, since the kernel
    /// accepts connections for a frozen process too.
    pub async fn connect(&self) -> Result<(), CallError> {
        if self.is_connected() {
            return Ok(());
        }
        let failed =
            |why| CallError::NotSent(format!("cannot connect to {}: {why}", self.address()));
        let transport = self.0.dial().await.map_err(failed)?;
        *self.0.connection.lock() = Some(Arc::clone(&transport.connection));
        tokio::spawn(transport.run(self.0.timeout));
        Ok(())
    }

    pub async fn call<Response: Message + Default>(
        &self,
        path: &'static str,
        request: &impl Message,
    ) -> Result<Response, CallError> {
        decode(self.call_framed(path, grpc::encode(request)).await?)
    }

    /// Sends one framed message, and returns the answer's message undecoded.
    pub async fn call_framed(&self, path: &'static str, request: Bytes) -> Outcome {
        let answered = self.start(path, request);
        let down = || CallError::NotSent(format!("there is no connection to {}", self.address()));
        let stopped = |_| Err(CallError::NoAnswer("the sender has stopped".to_owned()));
        answered.ok_or_else(down)?.await.unwrap_or_else(stopped)
    }

    fn start(&self, path: &'static str, request: Bytes) -> Option<oneshot::Receiver<Outcome>> {
        let connection = self.0.connection.lock();
        let mut connection =
            Some(connection.as_ref()?.lock()).filter(|it| it.streams.takes_calls())?;
        let (outcome, answered) = oneshot::channel();
        let deadline = Instant::now() + self.0.timeout;
        let waiter = Waiter { outcome, deadline, answers_before: connection.answers };
        connection.streams.start(waiter, path, request);
        connection.task.wake_by_ref();
        Some(answered)
    }
}

fn decode<Response: Message + Default>(answer: Bytes) -> Result<Response, CallError> {
    Response::decode(answer).map_err(|why| CallError::NoAnswer(why.to_string()))
}

impl Node {
    async fn dial(&self) -> io::Result<Transport> {
        let authority: Authority = self.address.parse().map_err(io::Error::other)?;
        let host = authority.host().trim_matches(['[', ']']);
        let port = authority.port_u16().ok_or(io::Error::other("it has no port"))?;
        self.dialler.dial((host, port), self.timeout, |socket| self.greet(host, socket)).await
    }

    async fn greet(&self, host: &str, socket: TcpStream) -> io::Result<Transport> {
        let (socket, scheme): (Box<dyn Socket>, _) = match &self.tls {
            None => (Box::new(socket), "http"),
            Some(tls) => (Box::new(tls.connect(host, socket).await?), "https"),
        };
        let streams = Streams::new(scheme, &self.address, self.token.as_deref());
        let connection = Connection { streams, task: Waker::noop().clone(), answers: 0 };
        let connection = Arc::new(Mutex::new(connection));
        let mut transport = Transport { socket, input: Vec::new(), connection };
        poll_fn(|cx| match transport.exchange(cx) {
            Ok(()) if !transport.connection.lock().streams.has_answered_ping() => Poll::Pending,
            greeted => Poll::Ready(greeted),
        })
        .await?;
        Ok(transport)
    }
}

/// Moves a connection's bytes.
struct Transport {
    socket: Box<dyn Socket>,
    /// What has arrived of the next frame.
    input: Vec<u8>,
    connection: Arc<Mutex<Connection>>,
}

impl Transport {
    /// Runs until the connection fails, or takes no more calls and has none.
    async fn run(mut self, timeout: Duration) {
        // It rings at some call's deadline, which is never later than that of the oldest.
        let mut alarm = pin!(tokio::time::sleep(timeout));
        poll_fn(|cx| {
            while alarm.as_mut().poll(cx).is_ready() {
                alarm.as_mut().reset(self.connection.lock().expire(timeout).into());
            }
            let exchanged = self.exchange(cx);
            let Connection { streams, task, answers } = &mut *self.connection.lock();
            task.clone_from(cx.waker());
            if let Err(why) = &exchanged {
                streams.close(&why.to_string());
            }
            for (waiter, outcome) in streams.ended.drain(..) {
                *answers += u64::from(matches!(outcome, Ok(_) | Err(CallError::Status(_))));
                let _ = waiter.outcome.send(outcome);
            }
            let is_needed = streams.takes_calls() || streams.oldest().is_some();
            if is_needed { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// Reads all that has arrived, and writes as much as the socket takes.
    fn exchange(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let streams = &mut self.connection.lock().streams;
        loop {
            self.input.reserve(READ_BYTES_MIN);
            match pin!(self.socket.read_buf(&mut self.input)).poll(cx)? {
                Poll::Ready(0) => return Err(io::Error::other("the server closed the connection")),
                Poll::Ready(_) => {}
                Poll::Pending => break,
            }
            let taken = streams.receive(&self.input).map_err(io::Error::other)?;
            self.input.drain(..taken);
        }
        streams.frame_requests();
        while !streams.output.is_empty() {
            let socket = Pin::new(&mut self.socket);
            let Poll::Ready(written) = socket.poll_write(cx, &streams.output)? else { break };
            streams.output.drain(..written);
            streams.frame_requests();
        }
        let _ = Pin::new(&mut self.socket).poll_flush(cx)?;
        Ok(())
    }
}

impl Connection {
    /// Gives up the calls whose time is up, and returns when to look again.
    fn expire(&mut self, timeout: Duration) -> Instant {
        let now = Instant::now();
        while let Some(oldest) = self.streams.oldest().filter(|it| it.deadline <= now) {
            // TCP takes minutes to notice a silent peer, and as long to notice its return.
            if oldest.answers_before == self.answers {
                self.streams.retire();
            }
            self.streams.cancel_oldest(CallError::NoAnswer(format!("timed out after {timeout:?}")));
        }
        self.streams.oldest().map_or(now + timeout, |oldest| oldest.deadline)
    }
}
