//! The two directions of a streaming call.

use std::time::Duration;

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use prost::Message;

use crate::grpc::Deframer;
use crate::{CallError, Code, Status};

/// The sending side of a call made with [`Client::converse`](crate::Client::converse).
#[derive(Debug)]
pub struct Requests(pub(crate) SendStream<Bytes>);

impl Requests {
    /// Queues framed messages. If the call has ended, its [`Answers`] say why.
    pub fn send(&mut self, frames: Bytes) {
        let _ = self.0.send_data(frames, false);
    }

    /// Says that no more will follow.
    pub fn finish(&mut self) {
        let _ = self.0.send_data(Bytes::new(), true);
    }
}

/// The rest of a call made with [`Client::stream`](crate::Client::stream).
#[derive(Debug)]
pub struct Answers {
    pub(crate) body: RecvStream,
    pub(crate) deframer: Deframer,
    pub(crate) silence_max: Duration,
}

impl Answers {
    /// Returns the next answer, or `None` if the server has ended the call without an error.
    pub async fn next<Answer: Message + Default>(&mut self) -> Result<Option<Answer>, CallError> {
        loop {
            if let Some(message) = self.deframer.pop()? {
                return Answer::decode(message).map(Some).map_err(broken);
            }
            let chunk = tokio::time::timeout(self.silence_max, self.body.data()).await;
            let Some(chunk) = chunk.map_err(broken)?.transpose().map_err(broken)? else { break };
            self.body.flow_control().release_capacity(chunk.len()).map_err(broken)?;
            self.deframer.push(chunk);
        }
        match self.body.trailers().await.map_err(broken)?.as_ref().and_then(Status::read_from) {
            Some(status) if status.code == Code::Ok => Ok(None),
            Some(status) => Err(status.into()),
            None => Err(broken("the call ended without a status")),
        }
    }
}

pub(crate) fn broken(why: impl std::fmt::Display) -> CallError {
    CallError::NoAnswer(why.to_string())
}
