//! `tidemark import`: copies the keys, leases, roles and users of a running etcd into an empty cluster.
//!
//! It is an ordinary client of both, and changes nothing in etcd. See journal/decisions/192-moving-from-etcd.md.

mod late_writes;
mod leases;
mod pages;
mod rights;
mod users;
pub mod writes;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tidemark_etcd::pb::KeyValue;
use tidemark_etcd::{Client, Login, Tls};
use tidemark_task::outln;

use self::leases::ByLease;
use self::pages::Keys;
use self::rights::Rights;
use self::writes::{Batch, Tasks};
use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};
use crate::progress::Progress;

const TIMEOUT: Duration = Duration::from_mins(1);

#[derive(clap::Args)]
pub struct Args {
    /// The client address of one member of etcd. Stop etcd's clients first
    #[arg(long, value_name = "HOST:PORT")]
    from: String,
    /// Use TLS with etcd, and trust this authority
    #[arg(long, value_name = "FILE")]
    from_cacert: Option<PathBuf>,
    /// The certificate to show to etcd
    #[arg(long, value_name = "FILE", requires_all = ["from_cacert", "from_key"])]
    from_cert: Option<PathBuf>,
    /// The key of --from-cert
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
    /// A user of etcd with the role root, if etcd has users on
    #[arg(long, env = "TIDEMARK_FROM_USER", hide_env_values = true, value_name = "NAME:PASSWORD")]
    from_user: Option<Login>,
    // Off by default, because a revision that a client has kept could then match another write. It
    // saves making the cluster from a seed. Turn it on if no client keeps a revision across a
    // restart. See journal/decisions/192-moving-from-etcd.md.
    /// Allow revisions that etcd has used already. Give this only if no client has stored a revision
    #[arg(long)]
    reuse_revisions: bool,
    #[command(flatten)]
    endpoints: Endpoints,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    crate::block_on(async {
        let etcd = args.etcd()?;
        let theirs = pages::glance(&etcd).await.context("cannot read from etcd")?;
        let (cluster, ours) = first_that_serves(&args.endpoints).await?;
        ensure!(ours.is_empty, "the cluster has keys already, and an import needs an empty one");
        ensure!(
            ours.revision >= theirs.revision || args.reuse_revisions,
            "etcd has reached revision {}, and this cluster only {}, so a revision that a client \
             has stored could come to mean another write. If no client stores any, add \
             --reuse-revisions. Otherwise see \"Moving from etcd\" in docs/operating.md",
            theirs.revision,
            ours.revision
        );
        let rights =
            users::copy(&etcd, &cluster).await.context("cannot copy the users and roles")?;
        leases::revoke_all(&cluster).await.context("cannot end the leases that the cluster has")?;
        copy_keys(&etcd, &cluster, theirs.revision, &rights).await.map_err(|error| {
            anyhow::anyhow!(
                "{error:#}\nThe import is incomplete. Before you repeat it, delete what it has \
                 copied: ETCDCTL_ENDPOINTS={} etcdctl del \"\" --from-key",
                cluster.address()
            )
        })
    })
}

impl Args {
    fn etcd(&self) -> anyhow::Result<Client> {
        let identity = self.from_cert.as_deref().zip(self.from_key.as_deref());
        let tls = self.from_cacert.as_ref().map(|ca| Tls::from_pem_files(ca, identity));
        let is_https = self.from.starts_with("https://");
        ensure!(tls.is_some() || !is_https, "{} needs --from-cacert", self.from);
        let client = Client::with_tls(&self.from, tls.transpose()?);
        Ok(client.with_login(self.from_user.clone()).with_timeout(TIMEOUT))
    }
}

async fn first_that_serves(endpoints: &Endpoints) -> anyhow::Result<(Client, pages::Glance)> {
    let (clients, mut failures) = (endpoints.clients()?, Vec::new());
    let answers = statuses(&clients).await;
    let nodes = clients.iter().zip(&answers);
    ensure_one_ledger(nodes.filter_map(|(client, status)| Some((client, status.as_ref().ok()?))))?;
    for client in clients {
        match pages::glance(&client).await {
            Ok(glance) => return Ok((client.with_timeout(TIMEOUT), glance)),
            Err(error) => failures.push(format!("{}: {error}", client.address())),
        }
    }
    bail!("cannot read from the cluster: {}", failures.join("; "))
}

/// The keys of leases go last, so that little of their time passes before their holders are back.
async fn copy_keys(
    etcd: &Client,
    cluster: &Client,
    revision: i64,
    rights: &Rights,
) -> anyhow::Result<()> {
    copy_unleased(etcd, cluster).await?;
    let (unleased, by_lease) = compare(etcd, cluster, revision).await?;
    let copied = leases::copy(etcd, cluster, by_lease).await?;
    users::compare(etcd, cluster, rights).await?;
    let deleted = late_writes::deleted_leased_keys(etcd, revision).await?;
    let (leases, leased) = copied.follow_deletes(etcd, cluster, deleted).await?;
    outln!("Imported {} keys and {leases} leases.", unleased + leased);
    Ok(())
}

async fn copy_unleased(etcd: &Client, cluster: &Client) -> anyhow::Result<()> {
    let mut progress = Progress::start("Copying", None);
    let (mut keys, mut batch, mut tasks) = (Keys::of(etcd), Batch::default(), Tasks::new());
    while let Some(row) = keys.next().await? {
        progress.advance(bytes_of(&row));
        if row.lease == 0
            && let Some(full) = batch.add(row)
        {
            tasks.start(full.write(cluster.clone())).await?;
        }
    }
    tasks.start(batch.write(cluster.clone())).await?;
    tasks.finish().await.map(drop)
}

/// Reads both sides again, which also shows whether etcd has taken writes since `revision`.
/// Returns the number of keys that the cluster has, and the keys of leases, which it still lacks.
async fn compare(
    etcd: &Client,
    cluster: &Client,
    revision: i64,
) -> anyhow::Result<(usize, ByLease)> {
    let mut progress = Progress::start("Comparing", None);
    let (mut theirs, mut ours) = (Keys::of(etcd), Keys::of(cluster));
    let (mut unleased, mut by_lease) = (0, ByLease::new());
    while let Some(row) = theirs.next().await? {
        progress.advance(bytes_of(&row));
        ensure!(row.mod_revision <= revision, changed(&row.key));
        if row.lease == 0 {
            let copy = ours.next().await?.with_context(|| changed(&row.key))?;
            ensure!(
                copy.key == row.key && copy.value == row.value,
                changed(&row.key.min(copy.key))
            );
            unleased += 1;
        } else {
            // A slice would keep its whole page in memory.
            let (key, value) = (row.key.to_vec().into(), row.value.to_vec().into());
            by_lease.entry(row.lease).or_default().push(KeyValue { key, value, ..row });
        }
    }
    match ours.next().await? {
        Some(extra) => bail!(changed(&extra.key)),
        None => Ok((unleased, by_lease)),
    }
}

fn changed(key: &[u8]) -> String {
    let key = key.escape_ascii();
    format!("the key \"{key}\" has changed during the import: stop the clients of both sides")
}

fn bytes_of(row: &KeyValue) -> usize {
    row.key.len() + row.value.len()
}
