//! A thin client for one node.
//!
//! A server takes a request at most once, so that whoever records a history knows what it saw.
//! The connection is made on first use, and again by the first call after it is lost.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use parking_lot::Mutex;
use prost::Message;
use tidemark_dial::Dialler;
use tokio::time::{Instant, timeout_at};

use crate::answers::broken;
use crate::connection::{Connection, Target};
use crate::login::{Login, Session};
use crate::{Answers, CallError, Requests, Status, Tls, grpc, method, pb};

/// Calls fail at once for this long after a failed attempt to connect.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);

/// The `host:port` of an endpoint that may have a scheme.
pub fn address_of(endpoint: &str) -> &str {
    endpoint.split_once("://").map_or(endpoint, |(_scheme, address)| address).trim_end_matches('/')
}

/// A connection to one node. Clones share it, and any number of calls may be under way on it.
#[derive(Clone, Debug)]
pub struct Client {
    node: Arc<Node>,
    timeout: Duration,
    metadata: &'static [(&'static str, &'static str)],
    session: Option<Arc<Session>>,
}

#[derive(Debug)]
struct Node {
    address: String,
    tls: Option<Tls>,
    dialler: Dialler,
    connection: Mutex<Option<Arc<Connection>>>,
    /// This lock is held while dialling, so that only one call dials. It remembers the last
    /// failure.
    last_failure: tokio::sync::Mutex<Option<(Instant, CallError)>>,
}

impl Client {
    /// A plain-text client for `host:port` or `http://host:port`, whose calls time out after 5 s.
    pub fn new(endpoint: &str) -> Self {
        Self::with_tls(endpoint, None)
    }

    /// Creates a client as [`Client::new`] does, which uses TLS if settings are given.
    pub fn with_tls(endpoint: &str, tls: Option<Tls>) -> Self {
        let node = Node {
            address: address_of(endpoint).to_owned(),
            tls,
            connection: Mutex::default(),
            dialler: Dialler::default(),
            last_failure: tokio::sync::Mutex::default(),
        };
        Self { node: Arc::new(node), timeout: Duration::from_secs(5), metadata: &[], session: None }
    }

    /// A handle on the same connection whose calls, connecting included, time out after this long.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A handle on the same connection whose calls carry these keys and values as metadata.
    #[must_use]
    pub fn with_metadata(&self, metadata: &'static [(&'static str, &'static str)]) -> Self {
        Self { metadata, ..self.clone() }
    }

    /// A handle on the same connection that makes its calls as this user. It logs in before the first, and
    /// again if its token is refused.
    #[must_use]
    pub fn with_login(&self, login: Option<Login>) -> Self {
        Self { session: login.map(|it| Arc::new(Session::new(it))), ..self.clone() }
    }

    /// The token that its calls show, unless it has no login or the cluster has no users.
    pub async fn token(&self) -> Result<Option<HeaderValue>, CallError> {
        let Some(session) = &self.session else { return Ok(None) };
        Box::pin(session.token(|path, frame| self.call_once((path, None), frame))).await
    }

    /// A call that is refused for its token has had no effect, so it can be made again.
    async fn as_user<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        call: impl Fn(Option<HeaderValue>) -> F,
    ) -> Result<T, CallError> {
        let outcome = call(self.token().await?).await;
        match (&outcome, &self.session) {
            (Err(error), Some(session)) if session.ends_at(error) => {
                call(self.token().await?).await
            }
            _ => outcome,
        }
    }

    /// The node's `host:port`.
    pub fn address(&self) -> &str {
        &self.node.address
    }

    /// Whether a call made now would go out without dialling first.
    pub fn is_connected(&self) -> bool {
        self.node.usable().is_some()
    }

    /// Connects now, unless already connected. Unlike a call, this waits for a slow lookup of the
    /// name, and gives each of its addresses the whole timeout.
    pub async fn connect(&self) -> Result<(), CallError> {
        Box::pin(self.node.dial(self.timeout)).await.map(drop)
    }

    /// Calls one of the unary methods in [`method`].
    pub async fn call<Response: Message + Default>(
        &self,
        path: &'static str,
        request: &impl Message,
    ) -> Result<Response, CallError> {
        let answer = self.call_framed(path, grpc::encode(request)).await?;
        Response::decode(answer).map_err(broken)
    }

    /// Sends these bytes as a request's whole body, and returns the answer's message undecoded.
    ///
    /// If the server is closing the connection and takes no more calls on it, a new one is tried.
    /// Behind a load balancer, that leads to another node.
    pub async fn call_framed(&self, path: &'static str, frame: Bytes) -> Result<Bytes, CallError> {
        self.as_user(|token| self.call_once((path, token), frame.clone())).await
    }

    async fn call_once(&self, target: Target, frame: Bytes) -> Result<Bytes, CallError> {
        let deadline = Instant::now() + self.timeout;
        if let Some(connection) = self.node.usable() {
            match self.call_on(&connection, target.clone(), frame.clone(), deadline).await {
                Err(CallError::NotSent(_)) => {}
                outcome => return outcome,
            }
        }
        let connection = self.node.connection(deadline).await?;
        self.call_on(&connection, target, frame, deadline).await
    }

    async fn call_on(
        &self,
        connection: &Connection,
        target: Target,
        frame: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        let answers_before = connection.answers();
        timeout_at(deadline, connection.call(target, self.metadata, frame)).await.unwrap_or_else(
            |_| {
                // TCP takes minutes to notice a silent peer, and as long to notice its return.
                if connection.answers() == answers_before {
                    connection.retire();
                }
                Err(CallError::NoAnswer(format!("timed out after {:?}", self.timeout)))
            },
        )
    }

    /// Calls a method that has many answers. The timeout is then for each of them.
    pub async fn stream(
        &self,
        path: &'static str,
        request: &impl Message,
    ) -> Result<Answers, CallError> {
        self.stream_framed(path, grpc::encode(request)).await
    }

    /// Like [`Self::stream`], with these bytes as the whole body, which may be many requests.
    pub async fn stream_framed(
        &self,
        path: &'static str,
        frames: Bytes,
    ) -> Result<Answers, CallError> {
        self.as_user(|token| self.stream_once((path, token), frames.clone())).await
    }

    async fn stream_once(&self, target: Target, frames: Bytes) -> Result<Answers, CallError> {
        let deadline = Instant::now() + self.timeout;
        let connection = self.node.connection(deadline).await?;
        let answers = connection.stream(target, self.metadata, frames, self.timeout);
        timeout_at(deadline, answers).await.map_err(broken)?
    }

    /// Opens a call that has many requests and many answers, and waits for its first answer. Later ones have no timeout.
    pub async fn converse<First: Message + Default>(
        &self,
        path: &'static str,
    ) -> Result<(Requests, Answers, First), CallError> {
        let log_in = |path, frame| self.call_once((path, None), frame);
        let token = match &self.session {
            Some(session) => Some(Box::pin(session.stream_token(log_in)).await?),
            None => None,
        };
        let deadline = Instant::now() + self.timeout;
        let connection = self.node.connection(deadline).await?;
        let open = async {
            let (requests, mut answers) = connection.converse((path, token), self.metadata).await?;
            let first = answers.next().await?.ok_or_else(|| broken("the call has ended"))?;
            Ok((requests, answers, first))
        };
        timeout_at(deadline, open).await.inspect_err(|_| connection.retire()).map_err(broken)?
    }

    /// Whether a request that was refused like this may pass after another login. If so, the next call makes that.
    pub fn needs_login_after(&self, refusal: &Status) -> bool {
        self.session.as_ref().is_some_and(|it| it.ends_at(&refusal.clone().into()))
    }

    /// `KV.Range`.
    pub async fn range(&self, request: &pb::RangeRequest) -> Result<pb::RangeResponse, CallError> {
        self.call(method::RANGE, request).await
    }

    /// `KV.Put`.
    pub async fn put(&self, request: &pb::PutRequest) -> Result<pb::PutResponse, CallError> {
        self.call(method::PUT, request).await
    }

    /// `KV.DeleteRange`.
    pub async fn delete_range(
        &self,
        request: &pb::DeleteRangeRequest,
    ) -> Result<pb::DeleteRangeResponse, CallError> {
        self.call(method::DELETE_RANGE, request).await
    }

    /// `KV.Txn`.
    pub async fn txn(&self, request: &pb::TxnRequest) -> Result<pb::TxnResponse, CallError> {
        self.call(method::TXN, request).await
    }

    /// Tidemark's own `KV.Add`.
    pub async fn add(&self, request: &pb::AddRequest) -> Result<pb::AddResponse, CallError> {
        self.call(method::ADD, request).await
    }

    /// `Maintenance.Status`.
    pub async fn status(&self) -> Result<pb::StatusResponse, CallError> {
        self.call(method::STATUS, &pb::StatusRequest {}).await
    }

    /// `Cluster.MemberList`, as this node knows it.
    pub async fn member_list(&self) -> Result<pb::MemberListResponse, CallError> {
        self.call(method::MEMBER_LIST, &pb::MemberListRequest::default()).await
    }
}

impl Node {
    fn usable(&self) -> Option<Arc<Connection>> {
        self.connection.lock().clone().filter(|connection| connection.is_usable())
    }

    async fn connection(&self, deadline: Instant) -> Result<Arc<Connection>, CallError> {
        if let Some(connection) = self.usable() {
            return Ok(connection);
        }
        let patience = deadline.duration_since(Instant::now());
        // The future is boxed, or every call's future would be as large as that of a TLS handshake.
        Box::pin(timeout_at(deadline, self.dial(patience))).await.unwrap_or_else(|_| {
            Err(CallError::NotSent(format!("connecting to {} timed out", self.address)))
        })
    }

    async fn dial(&self, patience: Duration) -> Result<Arc<Connection>, CallError> {
        let mut last_failure = self.last_failure.lock().await;
        if let Some(connection) = self.usable() {
            return Ok(connection);
        }
        if let Some((at, error)) = &*last_failure
            && at.elapsed() < REDIAL_PAUSE
        {
            return Err(error.clone());
        }
        match Connection::dial(&self.dialler, &self.address, self.tls.as_ref(), patience).await {
            Ok(connection) => Ok(Arc::clone(self.connection.lock().insert(Arc::new(connection)))),
            Err(error) => {
                let error = format!("cannot connect to {}: {error}", self.address);
                Err(last_failure.insert((Instant::now(), CallError::NotSent(error))).1.clone())
            }
        }
    }
}
