//! Where clients' calls enter the node: the [`Backend`] behind the front.
//!
//! The door bounds how many calls the node has open, and their size. The rest are refused at once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_core::status::{MemberStatus, Status};
use tidemark_core::{Answer, Failure, Operation, Reply};
use tidemark_etcd::pb::ResponseHeader;
use tidemark_kv::Request;
use tidemark_log::Reader;
use tidemark_replica::{Change, DiskId, WatchLimit, WatchRefusal};
use tidemark_store::Store;
use tokio::sync::{oneshot, watch};

use crate::api::backend::{Admin, Attempt, Backend};
use crate::event::{Event, Inbox};
use crate::workers::throttle::IoThrottle;

/// What a call costs in memory beyond its request.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;

/// Five doors this wide fill the leader's queue, and no more. So under overload the excess is
/// refused where it arrives, and costs the leader nothing.
pub(crate) const WRITES_MAX: usize = 3072;

/// A client that waits for an answer. It holds its room until it has one, even if it goes away.
#[derive(Debug)]
pub(crate) struct Caller {
    answer: oneshot::Sender<Answer>,
    _permit: Permit,
    pub attempt: Attempt,
}

impl Caller {
    pub fn answer(self, answer: Answer) {
        drop(self.answer.send(answer));
    }
}

#[derive(Debug)]
struct Permit {
    used: Arc<Used>,
    bytes: usize,
    writes: usize,
}

#[derive(Debug, Default)]
struct Used {
    bytes: AtomicUsize,
    writes: AtomicUsize,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.used.bytes.fetch_sub(self.bytes, Relaxed);
        self.used.writes.fetch_sub(self.writes, Relaxed);
    }
}

pub(crate) struct Admission {
    inbox: Inbox,
    used: Arc<Used>,
    bytes_max: usize,
    /// The core answers every call within this time, unless a reader thread has it.
    call_time_max: Duration,
    status: Mutex<Status>,
    /// The cluster id, member id and term of `status`, for every reply to read without a lock.
    header: [AtomicU64; 3],
    files: Files,
}

/// What watchers and backups read without going through the driver.
pub(crate) struct Files {
    pub applied: watch::Receiver<u64>,
    pub watch_limit: watch::Receiver<Result<WatchLimit, WatchRefusal>>,
    pub log: Reader,
    pub store: Arc<Store>,
    pub throttle: Arc<IoThrottle>,
}

impl Admission {
    pub fn new(inbox: Inbox, bytes_max: usize, call_time_max: Duration, files: Files) -> Self {
        let (used, status, header) = Default::default();
        Self { inbox, used, bytes_max, call_time_max, status, header, files }
    }

    pub fn publish(&self, status: Status) {
        for (field, value) in
            self.header.iter().zip([status.cluster_id, status.member_id, status.term])
        {
            field.store(value, Relaxed);
        }
        *self.status.lock() = status;
    }

    pub fn is_ready(&self) -> bool {
        self.status.lock().ready
    }

    async fn call(&self, operation: Operation, bytes: usize, attempt: Attempt) -> Answer {
        let is_read = operation.is_read();
        let (bytes, writes) = (bytes + CALL_OVERHEAD_BYTES, usize::from(!is_read));
        let permit = Permit { used: self.used.clone(), bytes, writes };
        let used_bytes = self.used.bytes.fetch_add(bytes, Relaxed);
        let used_writes = self.used.writes.fetch_add(writes, Relaxed);
        // A connection's own calls count twice. So the more it has open, the sooner it is refused,
        // and the last of the room goes to those that have few.
        let own = attempt.other_units;
        if used_bytes + own * CALL_OVERHEAD_BYTES > self.bytes_max
            || (!is_read && used_writes + own >= WRITES_MAX)
        {
            return Err(Failure::Overloaded);
        }
        let (answer, answered) = oneshot::channel();
        let failure = if is_read { Failure::Unavailable } else { Failure::OutcomeUnknown };
        self.inbox.post(Event::Call(Caller { answer, _permit: permit, attempt }, operation));
        self.await_answer(answered).await.unwrap_or_else(|why| Err(failure(why)))
    }

    /// Waits for the answer, or says why there will be none. A call cannot be taken back from a
    /// thread that hangs on the disk, so it is given up here.
    async fn await_answer(
        &self,
        mut answered: oneshot::Receiver<Answer>,
    ) -> Result<Answer, String> {
        loop {
            if let Ok(answer) = tokio::time::timeout(self.call_time_max, &mut answered).await {
                return answer.map_err(|_| "this node is stopping".to_owned());
            }
            let status = self.status.lock();
            if let Some(why) = status.waiting.clone().filter(|_| status.state_stalled) {
                return Err(why);
            }
        }
    }
}

pub(crate) fn mismatch() -> Failure {
    Failure::OutcomeUnknown("the leader's answer was for another kind of request".to_owned())
}

impl Backend for Admission {
    async fn kv(&self, request: Arc<Request>, attempt: Attempt) -> Answer {
        let bytes = request.encoded_len();
        self.call(Operation::Kv(request), bytes, attempt).await
    }

    fn header(&self, revision: i64) -> ResponseHeader {
        let [cluster_id, member_id, raft_term] = self.header.each_ref().map(|it| it.load(Relaxed));
        ResponseHeader { cluster_id, member_id, revision, raft_term }
    }

    async fn admin(&self, admin: Admin) -> Result<Vec<MemberStatus>, Failure> {
        let operation = match admin {
            Admin::AddMember { peer_address, learner } => {
                Operation::Change(Change::Add { peer_address: peer_address.to_string(), learner })
            }
            Admin::Init(cluster_id) => Operation::Init(cluster_id),
            Admin::Promote(id) => Operation::Change(Change::Promote(DiskId(id))),
            Admin::Remove(id) => Operation::Change(Change::Remove(DiskId(id))),
            Admin::MoveLeader(id) => Operation::MoveLeader(DiskId(id)),
        };
        let Reply::Members(membership) = self.call(operation, 0, Attempt::default()).await? else {
            return Err(mismatch());
        };
        Ok(membership.members.iter().map(|member| MemberStatus::of(member, None)).collect())
    }

    fn status(&self) -> Status {
        self.status.lock().clone()
    }

    fn applied(&self) -> watch::Receiver<u64> {
        self.files.applied.clone()
    }

    fn watch_limit(&self) -> watch::Receiver<Result<WatchLimit, WatchRefusal>> {
        self.files.watch_limit.clone()
    }

    fn log(&self) -> &Reader {
        &self.files.log
    }

    fn store(&self) -> &Arc<Store> {
        &self.files.store
    }

    fn throttle(&self) -> &IoThrottle {
        &self.files.throttle
    }
}
