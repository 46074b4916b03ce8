//! One HTTP/2 connection, and the calls on it.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::header::{CONTENT_TYPE, TE};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderValue, Method, Request, Response, Uri};
use tidemark_dial::Dialler;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::answers::broken;
use crate::grpc::{self, Deframer};
use crate::{Answers, CallError, Requests, Status, Tls};

/// The HTTP/2 window, which is wide enough that flow control never delays an answer.
const WINDOW_BYTES: u32 = 64 << 20;
const ANSWER_BYTES_MAX: usize = 256 << 20;

/// A call's method, and the token that it shows.
pub(crate) type Target = (&'static str, Option<HeaderValue>);

type DialError = Box<dyn Error + Send + Sync>;

#[derive(Debug)]
pub(crate) struct Connection {
    streams: SendRequest<Bytes>,
    scheme: Scheme,
    authority: Authority,
    /// Stops the connection from taking new calls. Those under way may still finish.
    retired: Arc<AtomicBool>,
    answers: AtomicU64,
}

impl Connection {
    /// Returns once the server has answered a ping: the kernel accepts connections for a frozen
    /// process too.
    pub(crate) async fn dial(
        dialler: &Dialler,
        address: &str,
        tls: Option<&Tls>,
        patience: Duration,
    ) -> Result<Self, DialError> {
        let authority: &Authority = &address.parse()?;
        let host = authority.host().trim_matches(['[', ']']);
        let port = authority.port_u16().ok_or("it has no port")?;
        let greet = |socket| async move {
            let greeted = match tls {
                None => Self::greet(socket, Scheme::HTTP, authority.clone()).await,
                Some(tls) => {
                    let stream = tls.connect(host, socket).await?;
                    Self::greet(stream, Scheme::HTTPS, authority.clone()).await
                }
            };
            greeted.map_err(std::io::Error::other)
        };
        Ok(dialler.dial((host, port), patience, greet).await?)
    }

    async fn greet(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        scheme: Scheme,
        authority: Authority,
    ) -> Result<Self, DialError> {
        let (streams, mut driver) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            // Late answers to calls that timed out are expected, and no reason to hang up.
            .max_local_error_reset_streams(None)
            .data_frame_budget(usize::MAX)
            .handshake(socket)
            .await?;
        let mut pings = driver.ping_pong().expect("taken only here");
        tokio::select! {
            pong = pings.ping(h2::Ping::opaque()) => { pong?; }
            ended = &mut driver => {
                ended?;
                return Err("the server closed the connection".into());
            }
        }
        let retired = Arc::new(AtomicBool::new(false));
        let retire = Arc::clone(&retired);
        tokio::spawn(async move {
            // Each call under way gets the error for itself.
            let _ = driver.await;
            retire.store(true, Relaxed);
        });
        Ok(Self { streams, scheme, authority, retired, answers: AtomicU64::new(0) })
    }

    pub(crate) fn is_usable(&self) -> bool {
        !self.retired.load(Relaxed)
    }

    pub(crate) fn retire(&self) {
        self.retired.store(true, Relaxed);
    }

    /// How many calls the server has answered, with an error or not.
    pub(crate) fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    fn begin(&self, head: Request<()>) -> Result<(ResponseFuture, Requests), CallError> {
        let (response, body) = self.streams.clone().send_request(head, false).map_err(|error| {
            self.retire();
            CallError::NotSent(error.to_string())
        })?;
        Ok((response, Requests(body)))
    }

    fn send(&self, head: Request<()>, frame: Bytes) -> Result<ResponseFuture, CallError> {
        let (response, Requests(mut body)) = self.begin(head)?;
        // A server may refuse a call without reading its body; the response then tells why.
        let _ = body.send_data(frame, true);
        Ok(response)
    }

    /// A server's GOAWAY names the last call that it has taken. h2 gives that error only to later calls,
    /// which were on their way when the server began to stop.
    fn unanswered(&self, error: &h2::Error) -> CallError {
        if error.is_go_away() && error.is_remote() && error.reason() == Some(h2::Reason::NO_ERROR) {
            self.retire();
            return CallError::NotSent(error.to_string());
        }
        broken(error)
    }

    pub(crate) async fn call(
        &self,
        (path, token): Target,
        metadata: &[(&'static str, &'static str)],
        frame: Bytes,
    ) -> Result<Bytes, CallError> {
        let head = self.head(path, token, metadata);
        let response = self.send(head, frame)?.await.map_err(|error| self.unanswered(&error))?;
        let answer = read_answer(response).await?;
        self.answers.fetch_add(1, Relaxed);
        Ok(answer?)
    }

    pub(crate) async fn stream(
        &self,
        (path, token): Target,
        metadata: &[(&'static str, &'static str)],
        frame: Bytes,
        silence_max: Duration,
    ) -> Result<Answers, CallError> {
        self.answers_in(self.send(self.head(path, token, metadata), frame)?, silence_max).await
    }

    pub(crate) async fn converse(
        &self,
        (path, token): Target,
        metadata: &[(&'static str, &'static str)],
    ) -> Result<(Requests, Answers), CallError> {
        let (response, requests) = self.begin(self.head(path, token, metadata))?;
        Ok((requests, self.answers_in(response, Duration::MAX).await?))
    }

    async fn answers_in(
        &self,
        response: ResponseFuture,
        silence_max: Duration,
    ) -> Result<Answers, CallError> {
        let (head, body) = response.await.map_err(|error| self.unanswered(&error))?.into_parts();
        match Status::read_from(&head.headers) {
            Some(refusal) => Err(refusal.into()),
            None => Ok(Answers { body, deframer: Deframer::new(ANSWER_BYTES_MAX), silence_max }),
        }
    }

    fn head(
        &self,
        path: &'static str,
        token: Option<HeaderValue>,
        metadata: &[(&'static str, &'static str)],
    ) -> Request<()> {
        let mut uri = http::uri::Parts::default();
        uri.scheme = Some(self.scheme.clone());
        uri.authority = Some(self.authority.clone());
        uri.path_and_query = Some(PathAndQuery::from_static(path));
        let mut head = Request::new(());
        *head.method_mut() = Method::POST;
        *head.uri_mut() = Uri::from_parts(uri).expect("every part is present");
        let headers = head.headers_mut();
        headers.insert(CONTENT_TYPE, const { HeaderValue::from_static(grpc::CONTENT_TYPE) });
        headers.insert(TE, const { HeaderValue::from_static("trailers") });
        if let Some(token) = token {
            headers.insert(grpc::TOKEN_KEY, token);
        }
        for (key, value) in metadata {
            head.headers_mut().insert(*key, HeaderValue::from_static(value));
        }
        head
    }
}

/// The outer error is the transport's, the inner one the server's.
async fn read_answer(response: Response<RecvStream>) -> Result<Result<Bytes, Status>, CallError> {
    let (head, mut body) = response.into_parts();
    let mut deframer = Deframer::new(ANSWER_BYTES_MAX);
    let mut status = Status::read_from(&head.headers);
    if status.is_none() {
        while let Some(chunk) = body.data().await {
            let chunk = chunk.map_err(broken)?;
            body.flow_control().release_capacity(chunk.len()).map_err(broken)?;
            deframer.push(chunk);
            if let Err(Status { code: crate::Code::ResourceExhausted, message }) = deframer.check()
            {
                return Err(CallError::NoAnswer(message));
            }
        }
        status = body.trailers().await.map_err(broken)?.as_ref().and_then(Status::read_from);
    }
    let not_grpc = || format!("the response (HTTP {}) is not gRPC", head.status);
    deframer.conclude(status).ok_or_else(|| CallError::NoAnswer(not_grpc()))
}
