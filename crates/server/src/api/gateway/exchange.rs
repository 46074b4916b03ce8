//! Answers one HTTP request, whichever version of HTTP it came in.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use h2::SendStream;
use h2::client::ResponseFuture;
use http::header::ORIGIN;
use http::request::Parts as Head;
use http::{Method, Response, StatusCode};
use prost_reflect::MethodDescriptor;
use tidemark_core::Failure;
use tidemark_etcd::{Status, method};
use tokio::task::coop::consume_budget;

use super::bridge::Bridge;
use super::replies::{Replies, broken};
use super::requests::{Body, Requests, discard};
use super::response::{Error, Parts, Writer, json_head};
use super::routes;
use crate::api::budget::{Charge, Pool};
use crate::api::call::Outgoing;
use crate::api::dispatch::Dispatcher;
use crate::api::dispatch::route;
use crate::api::probes;
use crate::observe::metrics::Cause;

/// What a request costs beside its gRPC call: its task, its streams, and a reply on its way over the bridge.
const EXCHANGE_BYTES: usize = 12 << 10;

/// A request for which there is memory.
pub(super) struct Exchange {
    bridge: Arc<Bridge>,
    head: Head,
    charge: Charge,
}

impl Exchange {
    pub fn admit(bridge: &Arc<Bridge>, head: Head) -> Result<Self, Error> {
        let dispatcher @ Dispatcher { account, .. } = &*bridge.dispatcher;
        let pool = routes::grpc_path(head.uri.path()).map_or(Pool::Calls, route::pool_of);
        let charge =
            account.open_call(pool, EXCHANGE_BYTES).map_err(|why| refuse(dispatcher, why))?;
        Ok(Self { bridge: Arc::clone(bridge), head, charge })
    }

    /// An empty charge for the request's body.
    pub fn body_charge(&self) -> Charge {
        self.charge.another()
    }

    /// Starts a task on this thread, which ends early if the response's parts are dropped.
    pub fn start(mut self, mut body: Body) -> Parts {
        let (mut writer, parts) = Writer::new(self.charge.another());
        tokio::spawn(async move {
            let abandoned = writer.abandoned();
            tokio::select! {
                biased;
                () = abandoned => {}
                () = self.answer(&mut body, &mut writer) => {}
            }
        });
        parts
    }

    async fn answer(&mut self, body: &mut Body, writer: &mut Writer) {
        if matches!(self.head.uri.path(), "/version" | "/health" | "/livez" | "/readyz") {
            let service = &self.bridge.dispatcher.service;
            let (head, text) = probes::answer(Some(service), &self.head.uri).into_parts();
            writer.head = Some(Response::from_parts(head, ()));
            writer.text = text.into();
            discard(body).await;
            return writer.send(true).await;
        }
        let outcome = match self.method() {
            Ok((path, method)) => {
                writer.is_stream = method.is_server_streaming();
                self.call(path, &method, body, writer).await
            }
            Err(error) => Err(error),
        };
        if let Err(error) = outcome {
            match &mut writer.head {
                Some(head) => {
                    *head = json_head(error.http);
                    discard(body).await;
                }
                // Half of an object has been sent, so no error can follow.
                None if writer.is_within_message => return,
                None => {}
            }
            writer.text = if writer.is_stream { error.to_line() } else { error.to_json() }.into();
        }
        writer.send(true).await;
    }

    fn method(&self) -> Result<(&'static str, MethodDescriptor), Error> {
        let invalid =
            |why: &str, status| Error::with_status(Failure::Invalid(why.to_owned()), status);
        let Some(path) = routes::grpc_path(self.head.uri.path()) else {
            let why = "no method has this path: try /v3/kv/range, /health or /version";
            return Err(Error::with_status(
                Failure::NotServed(why.to_owned()),
                StatusCode::NOT_FOUND,
            ));
        };
        if self.head.method != Method::POST {
            return Err(invalid("this path takes only POST", StatusCode::METHOD_NOT_ALLOWED));
        }
        // Otherwise any page that an operator opens could post to a node on their machine or network.
        if self.head.headers.contains_key(ORIGIN) {
            return Err(invalid(
                "a web page may not make calls, and this one has an Origin header",
                StatusCode::FORBIDDEN,
            ));
        }
        Ok((path, routes::describe(path).ok_or_else(|| route::not_served(path))?))
    }

    async fn call(
        &mut self,
        path: &str,
        method: &MethodDescriptor,
        body: &mut Body,
        writer: &mut Writer,
    ) -> Result<(), Error> {
        let refuse = |why| refuse(&self.bridge.dispatcher, why);
        let mut requests = Requests::new(body, method.input(), self.body_charge());
        if method.is_server_streaming() && self.charge.pool() != Pool::Urgent {
            writer.charge = self.charge.account().empty(Pool::Batches);
        }
        if method.is_client_streaming() {
            self.charge.settle(0).map_err(refuse)?;
            let (response, stream) = self.bridge.call(path, &self.head.headers).await?;
            return tokio::select! {
                Err(why) = self.send_all(requests, stream) => Err(refuse(why)),
                outcome = receive(response, method, writer) => outcome,
            };
        }
        let request = self.charge.receive(requests.only(&self.head.headers)).await;
        let request = request.map_err(refuse)?;
        drop(requests);
        self.charge.await_client(false);
        if matches!(path, method::LOCK | method::CAMPAIGN | method::OBSERVE) {
            self.charge.settle(0).map_err(refuse)?;
        }
        let (response, mut stream) = self.bridge.call(path, &self.head.headers).await?;
        // A call can be refused before it is read, and the response then says why.
        let _ = stream.send_data(request, true);
        receive(response, method, writer).await
    }

    /// Passes on the messages of a stream. The call may go on after the last, so this ends only with an error.
    async fn send_all(
        &self,
        mut requests: Requests<'_>,
        mut stream: SendStream<Outgoing>,
    ) -> Result<Infallible, Failure> {
        while let Some(request) = requests.next().await? {
            let _ = stream.send_data(request, false);
            consume_budget().await;
        }
        let _ =
            stream.send_data(Outgoing::new(bytes::Bytes::new(), self.body_charge(), None), true);
        drop(requests);
        pending().await
    }
}

async fn receive(
    response: ResponseFuture,
    method: &MethodDescriptor,
    writer: &mut Writer,
) -> Result<(), Error> {
    let (head, body) = response.await.map_err(broken)?.into_parts();
    match Status::read_from(&head.headers) {
        Some(refusal) => Err(refusal.into()),
        None => {
            Replies::new(body, method.output(), method.is_server_streaming(), writer)
                .translate()
                .await
        }
    }
}

/// Counts a request that has failed before it could become a call.
fn refuse(Dispatcher { service, .. }: &Dispatcher, why: Failure) -> Error {
    let why = match why {
        Failure::Overloaded => Failure::no_room(service.backend.status.has_leader()),
        other => other,
    };
    service.metrics.failure(Cause::of(&why));
    why.into()
}
