//! One batched stream, and the attempts that are open on it.

use std::collections::HashMap;
use std::time::Duration;

use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::{BatchResponse, Request};
use tidemark_etcd::{Answers, CallError, Client as Node, Code, Requests, Status, method};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::error::unavailable;
use crate::queue::{Attempt, Failed, Outcome};

/// gRPC's flag and length.
const PREFIX_BYTES: usize = 5;
const REQUESTS_FIELD: u32 = 1;
/// A message takes no further request once it has this size.
const MESSAGE_BYTES_ENOUGH: usize = 1 << 20;
/// A node's deadline is earlier than the caller's by this much, or by a tenth, so that its answer is in time.
/// A node notices a deadline up to two of its ticks late, and those grow with its `election-timeout`.
const HEAD_START: Duration = Duration::from_millis(500);

pub(crate) struct Stream {
    pub node: Node,
    /// What the node has last said of itself.
    pub is_leader: bool,
    pub term: u64,
    /// Whether it may be given further attempts.
    pub is_usable: bool,
    /// Whether the node has answered "unavailable" since this was last cleared.
    pub was_unavailable: bool,
    requests: Requests,
    answers: Answers,
    /// By their numbers, with whether each is a read.
    open: HashMap<u64, (oneshot::Sender<Outcome>, bool)>,
    sent: u64,
    /// Since when it has had open attempts, and no message.
    waits_since: Instant,
    /// The number of one open write, and when it was sent.
    timed_write: Option<(u64, Instant)>,
}

impl Stream {
    pub async fn open(node: Node) -> Result<Self, CallError> {
        let (requests, answers, first) = node.converse::<BatchResponse>(method::BATCH).await?;
        Ok(Self {
            node,
            is_leader: first.is_leader,
            term: first.raft_term,
            is_usable: true,
            was_unavailable: false,
            requests,
            answers,
            open: HashMap::new(),
            sent: 0,
            waits_since: Instant::now(),
            timed_write: None,
        })
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    /// How long the node has owed an answer, and has sent nothing.
    pub fn silence(&self) -> Duration {
        if self.open.is_empty() { Duration::ZERO } else { self.waits_since.elapsed() }
    }

    /// How long one of its open writes has waited. A node that is cut off holds those, and still answers serializable reads.
    pub fn write_delay(&self) -> Duration {
        self.timed_write.map_or(Duration::ZERO, |(_, sent_at)| sent_at.elapsed())
    }

    pub fn send(&mut self, attempts: impl IntoIterator<Item = Attempt>) {
        let (now, mut attempts) =
            (Instant::now(), attempts.into_iter().filter(|it| !it.outcome.is_closed()).peekable());
        if self.open.is_empty() {
            self.waits_since = now;
        }
        while attempts.peek().is_some() {
            let mut message = Vec::with_capacity(16 << 10);
            message.resize(PREFIX_BYTES, 0);
            while let Some(attempt) = attempts.next_if(|_| message.len() < MESSAGE_BYTES_ENOUGH) {
                let left = attempt.deadline - now;
                let timeout_ms =
                    (left.saturating_sub(HEAD_START.min(left / 10)).as_millis() as u32).max(1);
                let options = Request { timeout_ms, ..Request::default() };
                encode_key(REQUESTS_FIELD, WireType::LengthDelimited, &mut message);
                encode_varint(
                    (attempt.request.encoded_len() + options.encoded_len()) as u64,
                    &mut message,
                );
                attempt.request.encode(&mut message);
                options.encode_raw(&mut message);
                if !attempt.is_read {
                    self.timed_write.get_or_insert((self.sent, now));
                }
                self.open.insert(self.sent, (attempt.outcome, attempt.is_read));
                self.sent += 1;
            }
            let len = u32::try_from(message.len() - PREFIX_BYTES).expect("no request has 4 GiB");
            message[1..PREFIX_BYTES].copy_from_slice(&len.to_be_bytes());
            self.requests.send(message.into());
        }
    }

    /// Waits for the node's next message, and settles the attempts that it names. It is safe to cancel this.
    pub async fn receive(&mut self) {
        let response = match self.answers.next::<BatchResponse>().await {
            Ok(Some(response)) => response,
            Ok(None) => return self.abandon("the node has ended the stream"),
            Err(why) => return self.abandon(&why.to_string()),
        };
        (self.is_leader, self.term) = (response.is_leader, response.raft_term);
        self.waits_since = Instant::now();
        for reply in response.replies {
            self.timed_write.take_if(|(number, _)| *number == reply.number);
            let Some((caller, _)) = self.open.remove(&reply.number) else { continue };
            let _ = caller.send(match reply.reply {
                Some(Reply::Error(it)) => {
                    Err(self.judge(Status::new(Code::from_number(it.code as usize), it.message)))
                }
                Some(reply) => Ok(reply),
                None => Err(Failed::Lost("the reply is of an unknown kind".to_owned())),
            });
        }
        if let Some(first) = response.refused_from {
            self.is_usable = false;
            self.fail(
                |number, _| number >= first,
                &Failed::Untaken(unavailable("the node takes no more requests")),
            );
        }
    }

    /// A stream keeps its token, so another is needed once that has ended.
    fn judge(&mut self, status: Status) -> Failed {
        self.was_unavailable |= status.code == Code::Unavailable;
        if self.node.needs_login_after(&status) {
            self.is_usable = false;
            return Failed::Untaken(status);
        }
        Failed::Refused(status)
    }

    /// Gives up on the open reads, which another node may answer sooner.
    pub fn abandon_reads(&mut self) {
        self.fail(|_, is_read| is_read, &Failed::Lost("the node is silent".to_owned()));
    }

    /// Gives up on all open attempts.
    pub fn abandon(&mut self, why: &str) {
        self.is_usable = false;
        self.fail(|_, _| true, &Failed::Lost(format!("{}: {why}", self.node.address())));
    }

    fn fail(&mut self, is_meant: impl Fn(u64, bool) -> bool, why: &Failed) {
        for (_, (caller, _)) in
            self.open.extract_if(|number, (_, is_read)| is_meant(*number, *is_read))
        {
            let _ = caller.send(Err(why.clone()));
        }
    }

    /// Receives the answers that are still owed, for as long as a call may wait.
    pub async fn finish(mut self, patience: Duration) {
        let drain = async {
            while !self.open.is_empty() {
                self.receive().await;
            }
        };
        if timeout(patience, drain).await.is_err() {
            self.abandon("it has not answered");
        }
    }
}
