//! A client for Tidemark that batches by itself, follows the leader, and retries only what is safe.
//!
//! ```no_run
//! use tidemark_client::{Client, Config, pb};
//!
//! # async fn sell() -> Result<(), tidemark_client::Error> {
//! let client = Client::new(Config::new(["10.0.0.1:2379", "10.0.0.2:2379", "10.0.0.3:2379"]));
//! match client.add(pb::AddRequest { key: "hold".into(), delta: -30, ..Default::default() }).await {
//!     Ok(sale) => println!("{} tonnes are left", sale.value),
//!     Err(error) if error.is_out_of_bounds() => println!("sold out"),
//!     Err(error) => return Err(error),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Make calls from any number of tasks. Those that are under way together share the messages of one batched stream.
//!
//! **A write is sent again only if a node has said that it was not applied, or has certainly not been sent it.** Any
//! other write that gets no answer fails with [`Error::OutcomeUnknown`]. A read is sent again after any passing fault.
//!
//! A call waits in the `queue`. The `router` picks a node, and gives the calls to its `stream`.

mod error;
mod queue;
mod router;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::request::Request;
use tidemark_etcd::pb::request_op::Request as Op;
pub use tidemark_etcd::{Code, Login, Status, Tls, pb};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::error::Error;
use self::queue::{Failed, Queue};

/// The pause before a call is sent again doubles from the first of these to the second. A random part of it is left out.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// `Duration::MAX` cannot be added to a time.
const TIMEOUT_MAX: Duration = Duration::from_hours(24);
/// The reply to a deeper transaction might not be decoded, and the outcomes of all open writes would be lost with it.
const NESTING_MAX: usize = 47;

/// How a [`Client`] reaches its cluster.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    /// The nodes' client addresses, as `host:port`. If the leader is none of them, the first that answers is used.
    pub endpoints: Vec<String>,
    /// Without this, the connections are plain text.
    pub tls: Option<Tls>,
    /// The user, if the cluster has users on. The client logs in again when its token ends.
    pub login: Option<Login>,
    /// How long a call may take, with all its attempts. It is 5 s by default, and a day at most.
    pub timeout: Duration,
    /// Whether a call is sent again after a node has refused it for a passing reason, such as overload. It is by default.
    pub retries: bool,
    /// Whether it looks for the leader, as it does by default. That takes the least CPU time in all. Without this it stays
    /// at the first endpoint that answers, so that many clients can share the work among the nodes.
    pub follows_leader: bool,
}

impl Config {
    /// The default settings for these nodes.
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let endpoints = endpoints.into_iter().map(Into::into).collect();
        Self {
            endpoints,
            tls: None,
            login: None,
            timeout: Duration::from_secs(5),
            retries: true,
            follows_leader: true,
        }
    }
}

/// One stream to a cluster, which its clones share.
///
/// A node works on 512 small writes of one connection at a time. So make several clients for over about 50,000 a second.
#[derive(Clone, Debug)]
pub struct Client(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    queue: Arc<Queue>,
    router: AbortHandle,
    timeout: Duration,
    retries: bool,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.router.abort();
    }
}

macro_rules! methods {
    ($($(#[$doc:meta])* $name:ident($variant:ident, $request:ident) -> $response:ident;)*) => {$(
        $(#[$doc])*
        pub async fn $name(&self, request: pb::$request) -> Result<pb::$response, Error> {
            match self.call(Request::$variant(request)).await? {
                Reply::$variant(response) => Ok(response),
                _ => Err(Error::OutcomeUnknown("the reply is for another kind of request".to_owned())),
            }
        }
    )*};
}

impl Client {
    /// Starts to connect, on the present Tokio runtime. Calls wait for that.
    pub fn new(mut config: Config) -> Self {
        config.timeout = config.timeout.min(TIMEOUT_MAX);
        let (queue, Config { timeout, retries, .. }) = (Arc::new(Queue::default()), config.clone());
        let router = tokio::spawn(router::run(config, Arc::clone(&queue))).abort_handle();
        Self(Arc::new(Inner { queue, router, timeout, retries }))
    }

    /// The address of the node that gets its calls, if it has one.
    pub fn endpoint(&self) -> Option<String> {
        self.0.queue.route().ok()
    }

    methods! {
        /// Reads a key or a range.
        range(Range, RangeRequest) -> RangeResponse;
        /// Sets a key.
        put(Put, PutRequest) -> PutResponse;
        /// Deletes a key or a range.
        delete_range(DeleteRange, DeleteRangeRequest) -> DeleteRangeResponse;
        /// Makes a transaction.
        txn(Txn, TxnRequest) -> TxnResponse;
        /// Changes a key's number within bounds.
        add(Add, AddRequest) -> AddResponse;
    }

    async fn call(&self, request: Request) -> Result<Reply, Error> {
        let Inner { queue, timeout, retries, .. } = &*self.0;
        if matches!(&request, Request::Txn(txn) if is_deeper_than(NESTING_MAX, txn)) {
            let why =
                format!("a transaction may have {NESTING_MAX} levels of nesting; not applied");
            return Err(Error::NotApplied(Status::new(Code::InvalidArgument, why)));
        }
        let (is_read, request) = (is_read(&request), Arc::new(request));
        let (deadline, mut pause) = (Instant::now() + *timeout, PAUSE_MIN);
        loop {
            let (ticket, answered) = queue.push(Arc::clone(&request), is_read, deadline);
            let outcome = match timeout_at(deadline, answered).await {
                Ok(Ok(outcome)) => outcome,
                Err(_) if queue.withdraw(ticket) => {
                    let why = queue
                        .route()
                        .err()
                        .unwrap_or_else(|| "the call timed out before it was sent".to_owned());
                    return Err(Error::unavailable(&why));
                }
                Err(_) => Err(Failed::Lost(format!("there was no answer within {timeout:?}"))),
                Ok(Err(_)) => Err(Failed::Lost("the client's task has ended".to_owned())),
            };
            let (error, may_resend) = match outcome {
                Ok(reply) => return Ok(reply),
                Err(failed) => judge(failed, is_read, *retries),
            };
            let wait = pause.mul_f64(0.5 + fastrand::f64() / 2.0);
            if !may_resend || deadline <= Instant::now() + wait {
                return Err(error);
            }
            // It is boxed so that a call's future stays small.
            Box::pin(sleep(wait)).await;
            pause = (pause * 2).min(PAUSE_MAX);
        }
    }
}

/// What a failed attempt means for its call, and whether another may be made.
///
/// An `Add` commits, and its connection breaks before the reply. If it were sent again, it would sell twice.
fn judge(failed: Failed, is_read: bool, retries: bool) -> (Error, bool) {
    match failed {
        Failed::Untaken(status) => (Error::NotApplied(status), true),
        Failed::Lost(why) if is_read => (Error::unavailable(&why), retries),
        Failed::Lost(why) | Failed::Refused(Status { code: Code::Unknown, message: why }) => {
            (Error::OutcomeUnknown(why), false)
        }
        Failed::Refused(status) => {
            let may_resend = retries && error::is_passing(&status);
            (Error::NotApplied(status), may_resend)
        }
    }
}

fn is_deeper_than(levels: usize, txn: &pb::TxnRequest) -> bool {
    txn.success.iter().chain(&txn.failure).any(|op| {
        matches!(&op.request, Some(Op::RequestTxn(inner)) if levels == 0 || is_deeper_than(levels - 1, inner))
    })
}

fn is_read(request: &Request) -> bool {
    fn only_reads(txn: &pb::TxnRequest) -> bool {
        txn.success.iter().chain(&txn.failure).all(|op| match &op.request {
            Some(Op::RequestTxn(inner)) => only_reads(inner),
            op => matches!(op, Some(Op::RequestRange(_))),
        })
    }
    match request {
        Request::Txn(txn) => only_reads(txn),
        request => matches!(request, Request::Range(_)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_sent_again_only_if_it_certainly_was_not_applied_and_may_yet_be() {
        let refused = |code, words| Failed::Refused(Status::new(code, words));
        let verdict = |failed, is_read| {
            let (error, may_resend) = judge(failed, is_read, true);
            (matches!(error, Error::NotApplied(_)), may_resend)
        };
        assert_eq!(verdict(Failed::Lost(String::new()), false), (false, false));
        assert_eq!(verdict(Failed::Lost(String::new()), true), (true, true));
        assert_eq!(verdict(refused(Code::Unknown, "Try again"), false), (false, false));
        assert_eq!(verdict(refused(Code::Unavailable, ""), false), (true, true));
        assert_eq!(
            verdict(refused(Code::ResourceExhausted, "Try again after a pause"), false),
            (true, true)
        );
        assert_eq!(
            verdict(refused(Code::ResourceExhausted, "database space exceeded"), false),
            (true, false)
        );
        assert_eq!(verdict(refused(Code::OutOfRange, "out of bounds"), false), (true, false));
    }

    #[test]
    fn the_reply_to_the_deepest_transaction_that_is_sent_can_be_decoded() {
        use pb::response_op::Response;
        use prost::Message;
        use tidemark_etcd::batch;
        let ask = |op| pb::TxnRequest {
            success: vec![pb::RequestOp { request: Some(op) }],
            ..Default::default()
        };
        let answer = |op| pb::TxnResponse {
            responses: vec![pb::ResponseOp { response: Some(op) }],
            ..Default::default()
        };
        let rows = pb::RangeResponse { kvs: vec![pb::KeyValue::default()], ..Default::default() };
        let (mut txn, mut reply) = (
            ask(Op::RequestRange(pb::RangeRequest::default())),
            answer(Response::ResponseRange(rows)),
        );
        for _ in 0..50 {
            let replies = vec![batch::Reply { number: 0, reply: Some(Reply::Txn(reply.clone())) }];
            let bytes = batch::BatchResponse { replies, ..Default::default() }.encode_to_vec();
            assert_eq!(
                batch::BatchResponse::decode(&bytes[..]).is_err(),
                is_deeper_than(NESTING_MAX, &txn)
            );
            (txn, reply) = (ask(Op::RequestTxn(txn)), answer(Response::ResponseTxn(reply)));
        }
    }

    #[test]
    fn a_write_at_any_depth_of_either_branch_makes_a_transaction_no_read() {
        let failing = |op| pb::TxnRequest {
            failure: vec![pb::RequestOp { request: Some(op) }],
            ..Default::default()
        };
        let nested = |op| Request::Txn(failing(Op::RequestTxn(failing(op))));
        assert!(is_read(&nested(Op::RequestRange(pb::RangeRequest::default()))));
        assert!(!is_read(&nested(Op::RequestAdd(pb::AddRequest::default()))));
    }
}
