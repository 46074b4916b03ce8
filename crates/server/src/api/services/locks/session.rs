//! One call of the `Lock` or the `Election` service, which makes transactions for its client and waits for keys.

use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::request::Parts;
use prost::Message;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::{grpc, pb};
use tidemark_kv::Request;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::api::call::{Replies, shutting_down};
use crate::api::caller::{encoded, mismatched_reply};
use crate::api::decode;
use crate::api::handler::Handler;
use crate::api::requester::Requester;
use crate::api::service::Service;
use crate::api::services::kv::parse_timeout;

/// What a call's task takes while it waits.
const SESSION_BYTES: usize = 3 << 10;

type Serve<Q, A> = for<'a> fn(&'a mut Session, Q) -> BoxFuture<'a, Result<A, Failure>>;

/// A method that has one request, and runs on the thread of the watches.
pub(super) fn handler<Q: Message + Default + 'static, A: Message + 'static>(
    head: &Parts,
    serve: Serve<Q, A>,
) -> Handler {
    let timeout = head.headers.get("grpc-timeout").and_then(parse_timeout);
    Handler::new(async move |service, mut call| {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let request = match call.request().await.and_then(decode::flat) {
            Ok(request) => request,
            Err(why) => return call.fail(&why, &service.metrics),
        };
        let requester = call.requester().clone();
        let Some((_, mut replies)) = call.into_stream() else { return };
        replies.charge.overdraw(SESSION_BYTES);
        let (thread, stopping) = (service.readers.clone(), service.stopping.subscribe());
        let mut session = Session { service, requester, replies, stopping, deadline };
        thread.spawn(async move {
            let outcome = match serve(&mut session, request).await {
                Ok(reply) => session.send(&reply).await,
                Err(why) => Err(why),
            };
            session.replies.end(&outcome);
        });
    })
    .for_anyone()
}

pub(super) struct Session {
    service: Arc<Service>,
    requester: Requester,
    replies: Replies,
    stopping: watch::Receiver<bool>,
    deadline: Option<Instant>,
}

impl Session {
    /// Makes a request as the client, and returns the reply with its header.
    pub async fn call<A: Message + Default>(
        &self,
        request: Request,
    ) -> Result<(A, pb::ResponseHeader), Failure> {
        let backend = &self.service.backend;
        let reply = encoded(backend.call_for(&self.requester, request).await?)?;
        let body = A::decode(Bytes::from(reply.body.concat())).map_err(|_| mismatched_reply())?;
        Ok((body, backend.status.header(reply.revision)))
    }

    pub async fn txn(&self, txn: pb::TxnRequest) -> Result<pb::TxnResponse, Failure> {
        let (reply, header) = self.call(Request::Txn(txn)).await?;
        Ok(pb::TxnResponse { header: Some(header), ..reply })
    }

    /// Sends a reply once the client has read enough of the earlier ones.
    pub async fn send(&mut self, reply: &impl Message) -> Result<(), Failure> {
        let batch_permit = self.replies.batch_permit().await;
        self.replies.send_batch(grpc::encode(reply), batch_permit)
    }

    /// Waits for the first event of a watch, and returns its revision, or `None` if that is not known.
    ///
    /// Only this wait ends when the call does. A transaction is always awaited, so that it can be undone.
    pub async fn first_event(
        &mut self,
        watch: pb::WatchCreateRequest,
    ) -> Result<Option<i64>, Failure> {
        let (deadline, charge) = (self.deadline, self.replies.account.overdraw(0));
        let late = async {
            let Some(deadline) = deadline else { return pending().await };
            sleep_until(deadline).await;
        };
        tokio::select! {
            // A client that has left must not win, or the lock would be held until its lease ended.
            biased;
            () = self.replies.abandoned() => Err(Failure::Abandoned),
            _ = self.stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
            () = late => Err(LockError::DeadlineExceeded.into()),
            revision = self.service.watches.first_event(&watch, charge) => revision,
        }
    }
}
