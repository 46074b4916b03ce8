//! Chooses the node that a backup is taken from, and gets each request to that node.
//!
//! An endpoint may be a balancer with several nodes behind it, whose own addresses are out of reach. So
//! each request names its node and its cluster, and is sent again if another one gets it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_core::status::{Role, Status};
use tidemark_etcd::{CallError, Client, Code};
use tidemark_server::api::own::{self, BackupReply, BackupRequest};
use tidemark_store::{Donors, StateReply, StateRequest};
use tidemark_task::errln;
use tokio::runtime::Runtime;

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};
use crate::progress::Progress;

/// How long the node may be silent. The longest wait is while it catches up and takes a snapshot.
const SILENCE_MAX: Duration = Duration::from_mins(2);
/// The pause before a request is repeated for which the node had no memory.
const REFUSAL_PAUSE: Duration = Duration::from_millis(20);
/// So many calls are likely to meet every node behind a balancer.
const ROUND_CALLS: usize = 16;
/// The pause after a round in which no call has reached the node.
const ROUND_PAUSE: Duration = Duration::from_millis(50);
/// For how long a balancer may pass one request only to other nodes.
const MISDIRECTED_TIME_MAX: Duration = Duration::from_secs(30);
const REPORT_TIME_MAX: Duration = Duration::from_secs(5);

/// The node that a backup is taken from.
pub struct Node {
    endpoints: Endpoints,
    /// The connection over which the node was last reached.
    client: Mutex<Client>,
    status: Status,
    local: bool,
    runtime: Runtime,
    sent_bytes: AtomicU64,
    has_failed_to_answer: AtomicBool,
    progress: Mutex<Option<Progress>>,
}

impl Node {
    /// The runtime on which its calls are made.
    pub fn runtime() -> anyhow::Result<Runtime> {
        // Tokio panics if it is refused its thread.
        tidemark_task::require_threads(1)?;
        Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?)
    }

    pub fn new(
        endpoints: &Endpoints,
        client: &Client,
        status: &Status,
        local: bool,
        runtime: Runtime,
    ) -> Self {
        Self {
            endpoints: endpoints.clone(),
            client: Mutex::new(client.clone()),
            status: status.clone(),
            local,
            runtime,
            sent_bytes: 0.into(),
            has_failed_to_answer: false.into(),
            progress: Mutex::new(Some(Progress::start("copying", None))),
        }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub fn has_failed_to_answer(&self) -> bool {
        self.has_failed_to_answer.load(Relaxed)
    }

    /// Its present status, unless another node or none answers.
    pub fn status_now(&self) -> Option<Status> {
        let client = self.client.lock().expect("no thread has panicked").clone();
        let is_its =
            |it: &Status| (it.cluster_id, &it.name) == (self.status.cluster_id, &self.status.name);
        self.runtime.block_on(crate::endpoints::status(client)).ok().filter(is_its)
    }

    fn request(&self) -> BackupRequest {
        let (node, cluster_id) = (Some(self.status.name.clone()), self.status.cluster_id);
        BackupRequest { local: self.local, node, cluster_id, ..Default::default() }
    }

    /// Tells it that the backup is whole, for its metrics. The backup is no worse if this fails, as it does with an older node.
    pub fn report_success(&self) {
        let request = BackupRequest { is_finished: true, ..self.request() };
        let _ = self
            .runtime
            .block_on(async { tokio::time::timeout(REPORT_TIME_MAX, self.call(&request)).await });
    }

    /// Prints how much it has sent.
    pub fn finish(&self) {
        self.progress.lock().expect("no thread has panicked").take();
    }

    fn show(&self, change: impl FnOnce(&mut Progress)) {
        self.progress.lock().expect("no thread has panicked").as_mut().map(change);
    }

    /// Repeats a request until this node is the one that answers.
    async fn call(&self, request: &BackupRequest) -> anyhow::Result<BackupReply> {
        let started = Instant::now();
        let mut client = self.client.lock().expect("no thread has panicked").clone();
        loop {
            for _ in 0..ROUND_CALLS {
                let reply = call_until_admitted(&client, request).await?;
                if !reply.is_misdirected {
                    *self.client.lock().expect("no thread has panicked") = client;
                    return Ok(reply);
                }
            }
            ensure!(
                started.elapsed() < MISDIRECTED_TIME_MAX,
                "that address no longer leads to {}. Run the command again",
                self.status.name
            );
            // The balancer may choose a node only once for each connection.
            tokio::time::sleep(ROUND_PAUSE).await;
            client = self.endpoints.client(client.address())?;
        }
    }
}

/// Repeats a request while the node has no memory for it. Replies that we have yet to read count against that
/// memory, and so do other clients' calls. Neither is a reason to give up hours of copying.
async fn call_until_admitted(
    client: &Client,
    request: &BackupRequest,
) -> Result<BackupReply, CallError> {
    let started = Instant::now();
    loop {
        match client.with_timeout(SILENCE_MAX).call(own::BACKUP, request).await {
            Err(CallError::Status(status))
                if status.code == Code::ResourceExhausted && started.elapsed() < SILENCE_MAX =>
            {
                tokio::time::sleep(REFUSAL_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

impl Donors for Node {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        let request = BackupRequest { request: request.encode().into(), ..self.request() };
        let reply = self.runtime.block_on(self.call(&request));
        self.has_failed_to_answer.fetch_or(reply.is_err(), Relaxed);
        let BackupReply { reply, .. } = reply.map_err(|why| why.to_string())?;
        self.sent_bytes.fetch_add(reply.len() as u64, Relaxed);
        self.show(|progress| progress.advance(reply.len()));
        StateReply::decode(&reply)
            .ok_or_else(|| "use the `tidemark` of that node's release".to_owned())
    }

    fn note_progress(&self, _: tidemark_log::Index, left_bytes: u64) {
        self.show(|progress| progress.expect_more(left_bytes));
    }
}

/// The statuses of the nodes behind these endpoints, each with the client that got it. A node may be
/// there many times.
///
/// Each call has its own connection. A balancer of connections could lead a single one to a node that is cut off.
pub async fn answers(endpoints: &Endpoints) -> anyhow::Result<Vec<(Client, Status)>> {
    let mut clients = Vec::new();
    for _ in 0..ROUND_CALLS {
        clients.extend(endpoints.clients()?);
    }
    let replies = statuses(&clients).await;
    let (mut answers, mut failures) = (Vec::new(), BTreeMap::new());
    for (client, reply) in clients.into_iter().zip(replies) {
        match reply {
            Ok(status) => answers.push((client, status)),
            Err(why) => drop(failures.insert(client.address().to_owned(), why)),
        }
    }
    for (address, why) in failures {
        errln!("{address}: {why}");
    }
    ensure_one_ledger(answers.iter().map(|(client, status)| (client, status)))?;
    Ok(answers)
}

/// Chooses the node to copy from, and returns it with its status. It prefers the one whose state is `source`, since some of its tables
/// are here, and then a follower, since the leader has the least capacity to spare. A local backup
/// is of the newest state, whatever that costs.
pub fn choose(
    answers: &[(Client, Status)],
    local: bool,
    source: Option<u64>,
) -> anyhow::Result<&(Client, Status)> {
    ensure!(
        local || answers.iter().all(|(_, status)| status.differing_rows == 0),
        "the members' rows differ, so no one backup is known to hold every write: \
         see `tidemark status`, and back up each member with --local"
    );
    let usable = answers.iter().filter_map(|answer @ (_, status)| {
        let is_source = !local && Some(status.state_id) == source;
        let spare = !local && status.role != Role::Leader;
        let merit = (is_source, spare, status.applied_index);
        (status.ready || local).then_some((answer, merit))
    });
    let best = usable.max_by_key(|(_, merit)| *merit);
    let refusal = if local {
        "no node answers. `tidemark recover` takes all that can be read of a stopped one"
    } else {
        "no node is ready: see `tidemark status`, or add --local"
    };
    Ok(best.context(refusal)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_local_backup_is_taken_while_the_members_rows_differ() {
        let answers = [0, 1].map(|differing_rows| {
            let status = Status { ready: true, differing_rows, ..Status::default() };
            (Client::new("127.0.0.1:1"), status)
        });
        assert!(choose(&answers, false, None).is_err());
        assert!(choose(&answers, true, None).is_ok() && choose(&answers[..1], false, None).is_ok());
    }
}
