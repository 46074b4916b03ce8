//! The text of a response on its way to the client, and the form that errors take in it.

use std::sync::Arc;

use bytes::Bytes;
use http::header::{ALLOW, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderValue, Response, StatusCode};
use serde_json::json;
use tidemark_core::Failure;
use tidemark_etcd::{Code, Status};
use tokio::sync::{Semaphore, mpsc};

use crate::api::budget::{Account, Charge, Pool};
use crate::api::call::{BATCHES_UNSENT_MAX, Outgoing};

/// One part of a response. A response whose parts end before the last must be cut off.
pub(super) struct Part {
    /// Only the first part has this.
    pub head: Option<Response<()>>,
    pub text: Outgoing,
    pub is_last: bool,
}

/// Why a request failed.
#[derive(Debug)]
pub(super) struct Error {
    pub status: Status,
    pub http: StatusCode,
}

impl From<Status> for Error {
    /// The HTTP status is the one that etcd's gateway gives.
    fn from(status: Status) -> Self {
        let http = match status.code {
            Code::Cancelled => StatusCode::REQUEST_TIMEOUT,
            Code::InvalidArgument | Code::FailedPrecondition | Code::OutOfRange => {
                StatusCode::BAD_REQUEST
            }
            Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
            Code::PermissionDenied => StatusCode::FORBIDDEN,
            Code::Unauthenticated => StatusCode::UNAUTHORIZED,
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Code::Ok | Code::Unknown | Code::Internal | Code::DataLoss => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
        };
        Self { status, http }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        crate::api::call::status(&failure).into()
    }
}

impl Error {
    pub fn with_status(failure: Failure, http: StatusCode) -> Self {
        Self { http, ..failure.into() }
    }

    /// The body of a response that is this error alone.
    pub fn to_json(&self) -> String {
        let Status { code, message } = &self.status;
        json!({ "error": message, "code": *code as u8, "message": message }).to_string()
    }

    /// Likewise for a request that has found no memory. The limit on a connection's streams bounds these.
    pub fn to_refusal(&self, account: &Arc<Account>) -> Outgoing {
        let (text, mut charge) = (self.to_json(), account.empty(Pool::Calls));
        charge.correct_to(text.len());
        Outgoing::new(text.into(), charge, None)
    }

    /// The last line of a stream.
    pub fn to_line(&self) -> String {
        let error = json!({
            "grpc_code": self.status.code as u8,
            "http_code": self.http.as_u16(),
            "message": self.status.message,
            "http_status": self.http.canonical_reason(),
        });
        format!("{}\n", json!({ "error": error }))
    }
}

/// The head of a response in JSON.
pub(super) fn json_head(status: StatusCode) -> Response<()> {
    let mut head = Response::new(());
    *head.status_mut() = status;
    head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    if status == StatusCode::METHOD_NOT_ALLOWED {
        head.headers_mut().insert(ALLOW, HeaderValue::from_static("POST"));
    }
    head
}

/// Collects the text of a response, and sends it no faster than the client reads.
pub(super) struct Writer {
    /// It is `None` once the first part has been sent.
    pub head: Option<Response<()>>,
    pub text: Vec<u8>,
    /// Whether the last part has ended within a message.
    pub is_within_message: bool,
    /// Whether the method streams its replies. Those come in chunks even if one is all, since Patroni reads no other.
    pub is_stream: bool,
    /// It covers the text, in the pool of the replies that the text replaces.
    pub charge: Charge,
    permits: Arc<Semaphore>,
    parts: mpsc::UnboundedSender<Box<Part>>,
}

/// The parts of one response. They are boxed because a channel allocates room for 32 at once.
pub(super) type Parts = mpsc::UnboundedReceiver<Box<Part>>;

impl Writer {
    pub fn new(charge: Charge) -> (Self, Parts) {
        let (parts, receiver) = mpsc::unbounded_channel();
        let writer = Self {
            head: Some(json_head(StatusCode::OK)),
            text: Vec::new(),
            is_within_message: false,
            is_stream: false,
            charge,
            permits: Arc::new(Semaphore::new(BATCHES_UNSENT_MAX)),
            parts,
        };
        (writer, receiver)
    }

    /// Completes once the client has gone.
    pub fn abandoned(&self) -> impl Future<Output = ()> + use<> {
        let parts = self.parts.clone();
        async move { parts.closed().await }
    }

    /// Charges for the text so far. It replaces a reply that has been given memory, and cannot be refused.
    pub fn charge_text(&mut self) {
        self.charge.correct_to(self.text.len());
    }

    /// Sends the text so far as one part.
    pub async fn send(&mut self, is_last: bool) {
        self.charge_text();
        self.charge.await_client(true);
        let permit = Arc::clone(&self.permits).acquire_owned().await.expect("it is never closed");
        let mut head = self.head.take();
        if let Some(head) = head.as_mut().filter(|_| is_last && !self.is_stream) {
            head.headers_mut().insert(CONTENT_LENGTH, self.text.len().into());
        }
        let next = self.charge.another();
        let charge = std::mem::replace(&mut self.charge, next);
        let text = Bytes::from(std::mem::take(&mut self.text).into_boxed_slice());
        let text = Outgoing::new(text, charge, Some(permit));
        drop(self.parts.send(Box::new(Part { head, text, is_last })));
    }
}
