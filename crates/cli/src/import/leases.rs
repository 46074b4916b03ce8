//! Copies etcd's leases with their keys, and ends the copies of those that end in etcd meanwhile.

use std::collections::{BTreeMap, HashMap};

use anyhow::{bail, ensure};
use bytes::Bytes;
use tidemark_etcd::pb::KeyValue;
use tidemark_etcd::{CallError, Client, method, pb};

use super::changed;
use super::writes::{self, Batch, Tasks};

pub type ByLease = HashMap<i64, Vec<KeyValue>>;

/// What has become of each lease.
pub struct Copied(HashMap<i64, Outcome>);

enum Outcome {
    /// It was copied with this many keys.
    Copied(usize),
    /// etcd no longer knew it, so these keys were left out.
    Gone(Vec<KeyValue>),
}

/// Ends the leases of a cluster that has no keys. An earlier import has left them.
///
/// Ada's lease was copied, its key was deleted for another import, and it has since expired in etcd. If its copy stayed, she would
/// renew that while Ben takes her key.
pub async fn revoke_all(cluster: &Client) -> anyhow::Result<()> {
    let listed: pb::LeaseLeasesResponse = writes::call(cluster, method::LEASE_LEASES, &()).await?;
    let mut tasks = Tasks::new();
    for lease in listed.leases {
        let cluster = cluster.clone();
        tasks.start(async move { writes::revoke(&cluster, lease.id).await }).await?;
    }
    tasks.finish().await.map(drop)
}

pub async fn copy(
    etcd: &Client,
    cluster: &Client,
    mut by_lease: ByLease,
) -> anyhow::Result<Copied> {
    let listed: pb::LeaseLeasesResponse = etcd.call(method::LEASE_LEASES, &()).await?;
    for lease in listed.leases {
        by_lease.entry(lease.id).or_default();
    }
    let mut tasks = Tasks::new();
    for (id, rows) in by_lease {
        let (etcd, cluster) = (etcd.clone(), cluster.clone());
        tasks.start(async move { Ok((id, copy_one(&etcd, &cluster, id, rows).await?)) }).await?;
    }
    Ok(Copied(tasks.finish().await?.into_iter().collect()))
}

/// The lease keeps its id, and gets its whole TTL again, as it does when etcd changes its leader.
async fn copy_one(
    etcd: &Client,
    cluster: &Client,
    id: i64,
    rows: Vec<KeyValue>,
) -> anyhow::Result<Outcome> {
    let Some(ttl) = granted_ttl(etcd, id).await? else { return Ok(Outcome::Gone(rows)) };
    writes::grant(cluster, id, ttl).await?;
    let (count, mut batch) = (rows.len(), Batch::default());
    for row in rows {
        if let Some(full) = batch.add(row) {
            write_and_compare(cluster, id, full).await?;
        }
    }
    write_and_compare(cluster, id, batch).await?;
    Ok(Outcome::Copied(count))
}

async fn write_and_compare(cluster: &Client, lease: i64, batch: Batch) -> anyhow::Result<()> {
    batch.clone().write(cluster.clone()).await?;
    if let Some(key) = batch.first_that_differs_in(cluster).await? {
        ensure!(granted_ttl(cluster, lease).await?.is_none(), changed(&key));
    }
    Ok(())
}

/// Returns `None` if there is no such lease. One that is overdue still has its keys.
async fn granted_ttl(client: &Client, id: i64) -> Result<Option<i64>, CallError> {
    let question = pb::LeaseTimeToLiveRequest { id, keys: false };
    let lease: pb::LeaseTimeToLiveResponse =
        client.call(method::LEASE_TIME_TO_LIVE, &question).await?;
    Ok(Some(lease.granted_ttl).filter(|ttl| *ttl > 0))
}

impl Copied {
    /// Takes the keys that etcd has `deleted` during the import, each with its lease. If that has ended, so does its
    /// copy. Otherwise a client has released a hold, which fails the import. Returns how many leases and keys are left.
    pub async fn follow_deletes(
        mut self,
        etcd: &Client,
        cluster: &Client,
        deleted: BTreeMap<Bytes, i64>,
    ) -> anyhow::Result<(usize, usize)> {
        let mut tasks = Tasks::new();
        for (key, &id) in &deleted {
            if let Some(Outcome::Copied(_)) = self.0.get(&id) {
                self.0.remove(&id);
                let (etcd, cluster, key) = (etcd.clone(), cluster.clone(), key.clone());
                let end = async move {
                    ensure!(granted_ttl(&etcd, id).await?.is_none(), changed(&key));
                    writes::revoke(&cluster, id).await
                };
                tasks.start(end).await?;
            }
        }
        tasks.finish().await?;
        let mut counts = Vec::new();
        for (id, outcome) in self.0 {
            match outcome {
                Outcome::Copied(count) => counts.push(count),
                Outcome::Gone(rows) => {
                    if let Some(row) = rows.iter().find(|row| !deleted.contains_key(&row.key)) {
                        bail!(
                            "the key \"{}\" has the lease {id:x}, which etcd does not know. Delete it there, or put it again",
                            row.key.escape_ascii()
                        );
                    }
                }
            }
        }
        Ok((counts.len(), counts.iter().sum()))
    }
}
