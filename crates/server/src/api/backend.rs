//! Everything that the API server needs from the rest of the node.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::status::MemberStatus;
use tidemark_core::{Answer, Failure, Operation, Reply};
use tidemark_kv::Request;
use tidemark_log::Reader;
use tidemark_replica::{WatchLimit, WatchRefusal};
use tidemark_store::Store;
use tokio::sync::{oneshot, watch};

use crate::admission::{Admission, Attempt, Caller};
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::workers::throttle::IoThrottle;

/// The node as the API server sees it.
///
/// Requests go to the driver as messages. Watches and backups read the log and the state directly.
/// The futures run on the API server's threads, never block, and are dropped if the client leaves.
pub(crate) struct Backend {
    /// Takes admitted calls to the driver.
    pub calls: Mailbox<(Caller, Operation)>,
    pub admission: Admission,
    /// The core answers every call within this time, unless a reader thread is working on it.
    pub call_time_max: Duration,
    pub status: Arc<SharedStatus>,
    /// The index that the state has applied. It says nothing about what the log holds there.
    pub applied: watch::Receiver<u64>,
    /// How far watchers may read the log, or why they may not read it.
    pub watch_limit: watch::Receiver<Result<WatchLimit, WatchRefusal>>,
    pub log: Reader,
    pub store: Arc<Store>,
    /// Limits backups, and watchers that read old entries.
    pub throttle: Arc<IoThrottle>,
}

impl Backend {
    /// Makes one attempt at a request that has passed [`Request::validate`].
    pub async fn kv(&self, request: Arc<Request>, attempt: Attempt) -> Answer {
        let request_bytes = request.encoded_len();
        self.call(Operation::Kv(request), request_bytes, attempt).await
    }

    /// Changes the cluster, and returns its members once the change has taken effect.
    pub async fn admin(&self, change: Operation) -> Result<Vec<MemberStatus>, Failure> {
        let Reply::Members(membership) = self.call(change, 0, Attempt::default()).await? else {
            return Err(mismatched_reply());
        };
        Ok(membership.members.iter().map(|member| MemberStatus::of(member, None)).collect())
    }

    async fn call(&self, operation: Operation, request_bytes: usize, attempt: Attempt) -> Answer {
        let is_write = !operation.is_read();
        let permit = self.admission.admit(request_bytes, is_write, attempt.other_units);
        let (caller, answered) = Caller::new(permit.ok_or(Failure::Overloaded)?, attempt);
        self.calls.post((caller, operation));

        // A write that the driver has received may commit even though it is never answered.
        let failure = if is_write { Failure::OutcomeUnknown } else { Failure::Unavailable };
        self.await_answer(answered).await.unwrap_or_else(|why| Err(failure(why)))
    }

    /// Waits for the answer, or returns the reason why none will come. The core cannot take a call
    /// back from a thread that hangs on the disk, so such a call is given up here.
    async fn await_answer(
        &self,
        mut answered: oneshot::Receiver<Answer>,
    ) -> Result<Answer, String> {
        loop {
            if let Ok(answer) = tokio::time::timeout(self.call_time_max, &mut answered).await {
                return answer.map_err(|_| "this node is stopping".to_owned());
            }
            if let Some(reason) = self.status.stall_reason() {
                return Err(reason);
            }
        }
    }
}

/// The failure for a reply of the wrong kind, which only a faulty leader sends.
pub(super) fn mismatched_reply() -> Failure {
    Failure::OutcomeUnknown("the leader's answer was for another kind of request".to_owned())
}
