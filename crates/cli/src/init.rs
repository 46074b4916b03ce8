//! `tidemark init`: creates a new cluster from members that are running on empty disks.
//!
//! The command chooses the cluster's id, and repeats its request until it sees the outcome. If a
//! reply is lost, a cluster with that id is this command's own work, and any other is a refusal.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tidemark_etcd::{CallError, Client, Code};
use tidemark_server::api::own;

use crate::endpoints::{Endpoints, statuses};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// How long to keep trying while members are still starting
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
}

pub fn run(args: &Args) -> Result<()> {
    let mut init = Init::new(args.endpoints.clients()?);
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    crate::block_on(async {
        loop {
            let step = init.step().await?;
            let cluster_id = init.cluster_id;
            match step {
                Step::Done => {
                    println!("Created cluster {cluster_id:x}.");
                    return Ok(());
                }
                _ if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
                Step::Electing => {
                    println!("Created cluster {cluster_id:x}. It has no leader yet.");
                    return Ok(());
                }
                Step::Waiting(why) => bail!(
                    "gave up after {} s: {why}. Every initial member must be running, on an \
                     empty disk. See `tidemark status`",
                    args.timeout
                ),
            }
        }
    })
}

/// How far the creation of the cluster has got.
pub enum Step {
    /// The cluster is not known to exist, for this reason.
    Waiting(String),
    /// It is on at least one disk.
    Electing,
    /// It has committed its first entry, so it is on a majority of the disks.
    Done,
}

/// One attempt to create one cluster.
pub struct Init {
    clients: Vec<Client>,
    cluster_id: u64,
    is_created: bool,
}

impl Init {
    pub fn new(clients: Vec<Client>) -> Self {
        Self { clients, cluster_id: fastrand::u64(1..), is_created: false }
    }

    /// Looks at every endpoint, and asks for the cluster if it is still needed. An error is final.
    pub async fn step(&mut self) -> Result<Step> {
        let (mut silent, mut outside, mut inside) = (Vec::new(), Vec::new(), Vec::new());
        let mut has_committed = false;
        for (client, answer) in self.clients.iter().zip(statuses(&self.clients).await) {
            match answer {
                Err(why) => silent.push(format!("no answer from {} ({why})", client.address())),
                Ok(status) if status.cluster_id == 0 => outside.push(status.name),
                Ok(status) if status.cluster_id == self.cluster_id => {
                    has_committed |= status.committed_index > 0;
                    inside.push(client.clone());
                }
                Ok(status) => bail!(
                    "refused: {} already belongs to cluster {:x}",
                    status.name,
                    status.cluster_id
                ),
            }
        }
        if !self.is_created && !has_committed {
            // An endpoint that has not answered may belong to a cluster that the others don't know.
            if inside.is_empty() && !silent.is_empty() {
                return Ok(Step::Waiting(silent.join(", ")));
            }
            if let Some(why) = self.request(inside.first().unwrap_or(&self.clients[0])).await? {
                return Ok(Step::Waiting(why));
            }
        }
        self.is_created = true;
        Ok(match (has_committed, outside.is_empty()) {
            (false, _) => Step::Electing,
            (true, true) => Step::Done,
            (true, false) => Step::Waiting(format!(
                "cluster {:x} was created, but {} did not join it",
                self.cluster_id,
                outside.join(", ")
            )),
        })
    }

    /// Returns why the member does not belong to the cluster yet, if it does not.
    async fn request(&self, member: &Client) -> Result<Option<String>> {
        let request = own::InitRequest { cluster_id: self.cluster_id };
        match member.with_timeout(CALL_TIMEOUT).call::<own::InitReply>(own::INIT, &request).await {
            Ok(own::InitReply { waiting }) => Ok(waiting),
            Err(CallError::Status(refusal)) if refusal.code == Code::FailedPrecondition => {
                bail!("refused: {}", refusal.message.trim_start_matches("tidemark: "))
            }
            Err(error) if error.certainly_not_applied() => Ok(Some(error.to_string())),
            Err(error) => Ok(Some(format!(
                "{} may or may not have created the cluster ({error})",
                member.address()
            ))),
        }
    }
}
