//! Sends one request, as a single call or through a batched stream.

use tidemark_client::Error;
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::request::Request as Message;
use tidemark_etcd::{CallError, NOT_APPLIED, method};

use crate::lean::Client;
use crate::senders::Balancer;

/// Returns the reply, and who has given it.
///
/// A request that its node has certainly not received goes to the next connection, as it does in gRPC's
/// own clients. One that a node has refused does not.
pub(super) async fn send(
    balancer: &Balancer,
    first: usize,
    message: Message,
) -> (Result<Reply, CallError>, &str) {
    if let Some(stream) = balancer.stream(first) {
        // Boxed, so that it does not enlarge every single call's future.
        return (Box::pin(in_batch(stream, message)).await, "a stream");
    }
    let (mut client, mut others) = (balancer.client(first), balancer.others(first));
    loop {
        let reply = alone(client, &message).await;
        match others.next().filter(|_| matches!(reply, Err(CallError::NotSent(_)))) {
            Some(other) => client = other,
            None => return (reply, client.address()),
        }
    }
}

async fn alone(client: &Client, message: &Message) -> Result<Reply, CallError> {
    match message {
        Message::Range(it) => client.call(method::RANGE, it).await.map(Reply::Range),
        Message::Put(it) => client.call(method::PUT, it).await.map(Reply::Put),
        Message::DeleteRange(it) => {
            client.call(method::DELETE_RANGE, it).await.map(Reply::DeleteRange)
        }
        Message::Txn(it) => client.call(method::TXN, it).await.map(Reply::Txn),
        Message::Add(it) => client.call(method::ADD, it).await.map(Reply::Add),
    }
}

async fn in_batch(client: &tidemark_client::Client, message: Message) -> Result<Reply, CallError> {
    let reply = match message {
        Message::Range(it) => client.range(it).await.map(Reply::Range),
        Message::Put(it) => client.put(it).await.map(Reply::Put),
        Message::DeleteRange(it) => client.delete_range(it).await.map(Reply::DeleteRange),
        Message::Txn(it) => client.txn(it).await.map(Reply::Txn),
        Message::Add(it) => client.add(it).await.map(Reply::Add),
    };
    reply.map_err(|error| match error {
        Error::NotApplied(status) if status.message.contains(NOT_APPLIED) => status.into(),
        Error::NotApplied(status) => CallError::NotSent(status.to_string()),
        Error::OutcomeUnknown(why) => CallError::NoAnswer(why),
    })
}
