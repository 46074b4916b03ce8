//! Writes keys and leases to the cluster, many at a time.

use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::request_op::Request;
use tidemark_etcd::pb::{self, KeyValue};
use tidemark_etcd::{CallError, Client, Code, method};
use tokio::task::JoinSet;

/// The most operations that a transaction may have in one list.
const BATCH_KEYS: usize = 128;
const BATCH_BYTES: usize = 256 << 10;
const TASKS_MAX: usize = 16;

/// The puts of one transaction.
#[derive(Clone, Default)]
pub struct Batch {
    puts: Vec<pb::PutRequest>,
    bytes: usize,
}

impl Batch {
    /// If the row does not fit, it begins a new batch, and the full one is returned.
    pub fn add(&mut self, row: KeyValue) -> Option<Self> {
        let bytes = super::bytes_of(&row);
        let fits = self.puts.len() < BATCH_KEYS && self.bytes + bytes <= BATCH_BYTES;
        let full = (!fits).then(|| std::mem::take(self));
        let KeyValue { key, value, lease, .. } = row;
        self.puts.push(pb::PutRequest { key, value, lease, ..Default::default() });
        self.bytes += bytes;
        full
    }

    pub async fn write(self, cluster: Client) -> anyhow::Result<()> {
        if self.puts.len() > 1 {
            let op = |put| pb::RequestOp { request: Some(Request::RequestPut(put)) };
            let success = self.puts.iter().cloned().map(op).collect();
            let txn = pb::TxnRequest { success, ..Default::default() };
            match write(&cluster, method::TXN, &txn).await {
                // Single puts show which key is at fault.
                Err(CallError::Status(it)) if it.code == Code::InvalidArgument => {}
                outcome => return outcome.context("cannot write to the cluster"),
            }
        }
        for put in &self.puts {
            write(&cluster, method::PUT, put).await.with_context(|| {
                let beginning = put.key[..put.key.len().min(100)].escape_ascii();
                format!("cannot write the key that begins with \"{beginning}\"")
            })?;
        }
        Ok(())
    }

    /// Reads its keys back, and returns the first that is not as it was put.
    pub async fn first_that_differs_in(
        &self,
        cluster: &Client,
    ) -> Result<Option<Bytes>, CallError> {
        if self.puts.is_empty() {
            return Ok(None);
        }
        let get = |put: &pb::PutRequest| {
            let range = pb::RangeRequest { key: put.key.clone(), ..Default::default() };
            pb::RequestOp { request: Some(Request::RequestRange(range)) }
        };
        let txn =
            pb::TxnRequest { success: self.puts.iter().map(get).collect(), ..Default::default() };
        let answer: pb::TxnResponse = call(cluster, method::TXN, &txn).await?;
        let mut rows = answer.responses.into_iter().map(|op| match op.response {
            Some(pb::response_op::Response::ResponseRange(mut range)) => range.kvs.pop(),
            _ => None,
        });
        let differs = |put: &&pb::PutRequest| {
            rows.next().flatten().is_none_or(|row| row.value != put.value || row.lease != put.lease)
        };
        Ok(self.puts.iter().find(differs).map(|put| put.key.clone()))
    }
}

/// Grants a lease. One that an earlier import has left behind is replaced, since it may have another TTL.
pub async fn grant(cluster: &Client, id: i64, ttl: i64) -> anyhow::Result<()> {
    let request = pb::LeaseGrantRequest { ttl, id };
    let outcome = match write(cluster, method::LEASE_GRANT, &request).await {
        Err(error) if exists_already(&error) => {
            revoke(cluster, id).await?;
            write(cluster, method::LEASE_GRANT, &request).await
        }
        outcome => outcome,
    };
    outcome.with_context(|| format!("cannot grant the lease {id:x}"))
}

/// Ends a lease, unless it has ended already.
pub async fn revoke(cluster: &Client, id: i64) -> anyhow::Result<()> {
    match write(cluster, method::LEASE_REVOKE, &pb::LeaseRevokeRequest { id }).await {
        Err(CallError::Status(it)) if it.code == Code::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot revoke the lease {id:x}")),
    }
}

pub fn exists_already(error: &CallError) -> bool {
    matches!(error, CallError::Status(it) if it.message.ends_with("already exists"))
}

/// Repeats a write while it is refused for overload or for an election.
///
/// One whose outcome is unknown is not repeated. It could take effect after the import had
/// succeeded, and so undo a client's write.
pub async fn write(
    cluster: &Client,
    path: &'static str,
    request: &impl Message,
) -> Result<(), CallError> {
    call(cluster, path, request).await
}

pub async fn call<T: Message + Default>(
    cluster: &Client,
    path: &'static str,
    request: &impl Message,
) -> Result<T, CallError> {
    let started = Instant::now();
    loop {
        match cluster.call(path, request).await {
            Err(error) if may_pass(&error) && started.elapsed() < super::TIMEOUT => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            outcome => return outcome,
        }
    }
}

fn may_pass(error: &CallError) -> bool {
    let is_lasting = matches!(error, CallError::Status(it)
        if !matches!(it.code, Code::Unavailable | Code::ResourceExhausted));
    error.certainly_not_applied() && !is_lasting
}

/// Runs a bounded number of tasks at once. The first error ends them all.
pub struct Tasks<T> {
    running: JoinSet<anyhow::Result<T>>,
    results: Vec<T>,
}

impl<T: Send + 'static> Tasks<T> {
    pub fn new() -> Self {
        Self { running: JoinSet::new(), results: Vec::new() }
    }

    pub async fn start(
        &mut self,
        task: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) -> anyhow::Result<()> {
        self.running.spawn(task);
        self.wait_until_at_most(TASKS_MAX - 1).await
    }

    pub async fn finish(mut self) -> anyhow::Result<Vec<T>> {
        self.wait_until_at_most(0).await?;
        Ok(self.results)
    }

    async fn wait_until_at_most(&mut self, running: usize) -> anyhow::Result<()> {
        while self.running.len() > running
            && let Some(ended) = self.running.join_next().await
        {
            self.results.push(ended??);
        }
        Ok(())
    }
}
