//! Carries a request to a node, as a call of its own or in the batched stream.

use tidemark_client::{Config, Error};
use tidemark_etcd::{CallError, Client, Code, OUTCOME_UNKNOWN, Status, pb};
use tidemark_harness::runtime::runtime;

use super::CALL_TIMEOUT;

/// Which of the server's methods the clients use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Api {
    /// Only etcd's.
    Etcd,
    /// Half of the requests go through the batched stream, and half of the slots are sold with an `Add`.
    Extended,
}

/// A way to one node.
pub(super) enum Route {
    Unary(Client),
    Stream(tidemark_client::Client),
}

macro_rules! methods {
    ($($name:ident($request:ident) -> $response:ident;)*) => {$(
        pub(super) async fn $name(&self, request: pb::$request) -> Result<pb::$response, CallError> {
            match self {
                Self::Unary(client) => client.$name(&request).await,
                Self::Stream(client) => client.$name(request).await.map_err(as_call_error),
            }
        }
    )*};
}

impl Route {
    pub(super) fn unary(endpoint: &str) -> Self {
        Self::Unary(Client::new(endpoint).with_timeout(CALL_TIMEOUT))
    }

    /// The client knows no other node. It sends a request again only if it lay beyond a stream's `refused_from`, or
    /// never left, so a write that happens twice is the server's or the client's fault.
    pub(super) fn stream(endpoint: &str) -> Self {
        let mut config = Config::new([endpoint]);
        config.timeout = CALL_TIMEOUT;
        config.retries = false;
        config.follows_leader = false;
        let _runtime = runtime().enter();
        Self::Stream(tidemark_client::Client::new(config))
    }

    methods! {
        range(RangeRequest) -> RangeResponse;
        put(PutRequest) -> PutResponse;
        delete_range(DeleteRangeRequest) -> DeleteRangeResponse;
        txn(TxnRequest) -> TxnResponse;
    }
}

fn as_call_error(error: Error) -> CallError {
    match error {
        Error::NotApplied(status) => status.into(),
        Error::OutcomeUnknown(why) if why.contains(OUTCOME_UNKNOWN) => {
            Status::new(Code::Unknown, why).into()
        }
        Error::OutcomeUnknown(why) => CallError::NoAnswer(why),
    }
}
