//! `tidemark init`: creates a new cluster from members that are running on empty disks, of which one
//! may hold a seed instead.
//!
//! The command chooses a token, and repeats its request until it sees the outcome. If a reply is
//! lost, a cluster whose id begins with that token is this command's own work, and any other is a refusal.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tidemark_core::status::Status;
use tidemark_etcd::{CallError, Client, Code};
use tidemark_replica::InitToken;
use tidemark_server::api::own;
use tidemark_task::outln;

use crate::endpoints::{Endpoints, statuses};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A member goes by what it has last heard from the others, which may be this old. So a refusal
/// stands only once it has been repeated for so long.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// How long to keep trying while members are still starting
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    // Off by default, because a first cluster has no seed. It keeps `init` from creating an empty
    // ledger while the seed's volume is missing. That gain was not measured. Turn it on after every
    // `recover --accept-loss` or `restore`. See
    // journal/bugs/init-creates-an-empty-ledger-in-a-recovery.md.
    /// Refuse unless one member is a seed. Give this after `recover` or `restore`
    #[arg(long)]
    from_seed: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let mut init = Init { from_seed: args.from_seed, ..Init::new(args.endpoints.clients()?) };
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    crate::block_on(async {
        loop {
            let step = init.step().await?;
            let Created { cluster_id, origin } = &init.created;
            match step {
                Step::Done => {
                    outln!("Created cluster {cluster_id:x}{origin}.");
                    return Ok(());
                }
                _ if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
                Step::Starting => {
                    outln!("Created cluster {cluster_id:x}{origin}. It does not serve yet.");
                    return Ok(());
                }
                Step::Waiting(why) => bail!(
                    "gave up after {} s: {why}. Every initial member must be running, on an \
                     empty disk or the one seed. See `tidemark status`{}",
                    args.timeout,
                    init.warning()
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
    Starting,
    /// It serves, so it is on a majority of the disks, and so is the state of any seed.
    Done,
}

/// One attempt to create one cluster.
pub struct Init {
    clients: Vec<Client>,
    token: InitToken,
    from_seed: bool,
    created: Created,
    is_created: bool,
    may_exist: bool,
    /// Since when every request has been refused.
    refused_since: Option<Instant>,
}

/// What the members' statuses have shown of the new cluster.
#[derive(Default)]
struct Created {
    cluster_id: u64,
    /// Whether it is empty, or was made from a seed.
    origin: &'static str,
}

impl Init {
    pub fn new(clients: Vec<Client>) -> Self {
        let (token, created) = (InitToken(fastrand::u32(1..)), Created::default());
        Self {
            clients,
            token,
            from_seed: false,
            created,
            is_created: false,
            may_exist: false,
            refused_since: None,
        }
    }

    /// Looks at every endpoint, and asks for the cluster if it is still needed. An error is final.
    pub async fn step(&mut self) -> Result<Step> {
        self.look_and_ask().await.map_err(|refusal| anyhow!("{refusal}{}", self.warning()))
    }

    /// What every failure must add once a request has gone out that was not plainly refused.
    ///
    /// The seed creates the cluster and restarts, and the old cluster then claims another member. An
    /// operator who was told only of that refusal would take the seed for unused.
    fn warning(&self) -> &'static str {
        if !self.may_exist {
            return "";
        }
        ". This command may have created the cluster all the same: `tidemark status` shows whether \
         any member now has a new cluster id"
    }

    async fn look_and_ask(&mut self) -> Result<Step> {
        let (mut silent, mut outside, mut inside) = (Vec::new(), Vec::new(), Vec::new());
        let mut foreign = Vec::new();
        let mut causes = Vec::new();
        let mut serves = false;
        let mut has_seed = false;
        for (client, answer) in self.clients.iter().zip(statuses(&self.clients).await) {
            match answer {
                Err(why) => silent.push(format!("no answer from {} ({why})", client.address())),
                Ok(status) if status.cluster_id == 0 => {
                    has_seed |= status.seed;
                    for (peer, why) in &status.unreachable {
                        causes.push(format!("{} has no connection to {peer}: {why}", status.name));
                    }
                    outside.push(status.name);
                }
                Ok(status) if self.token.created(status.cluster_id) => {
                    let is_seeded = status.possible_loss.is_some();
                    let origin = if is_seeded { " from the seed" } else { ", which is empty" };
                    self.created = Created { cluster_id: status.cluster_id, origin };
                    serves |= status.committed_index > 0 && status.ready;
                    inside.push(client.clone());
                }
                Ok(status) => foreign.push(status),
            }
        }
        if let Some(Status { name, cluster_id, written_index, .. }) = foreign.first() {
            let refusal = format!("refused: {name} already belongs to cluster {cluster_id:x}");
            ensure!(has_seed, refusal);
            bail!(
                "{refusal}, and holds its log up to revision {written_index}. To go on from the \
                 seed, stop {name} and run `tidemark recover --rejoin` on its data directory, which \
                 says what the seed lacks and sets that data aside"
            );
        }
        if !self.is_created && !serves {
            // An endpoint that has not answered may belong to a cluster that the others don't know.
            if inside.is_empty() && !silent.is_empty() {
                return Ok(Step::Waiting(silent.join(", ")));
            }
            let member = inside.first().unwrap_or(&self.clients[0]).clone();
            if let Some(why) = self.request(&member).await? {
                causes.insert(0, why);
                return Ok(Step::Waiting(causes.join(". ")));
            }
        }
        self.is_created = true;
        Ok(match (serves, outside.is_empty()) {
            (false, _) => Step::Starting,
            (true, true) => Step::Done,
            (true, false) => Step::Waiting(format!(
                "cluster {:x} was created, but {} did not join it",
                self.created.cluster_id,
                outside.join(", ")
            )),
        })
    }

    /// Returns why the member does not belong to the cluster yet, if it does not.
    async fn request(&mut self, member: &Client) -> Result<Option<String>> {
        let request = own::InitRequest { token: self.token.0, from_seed: self.from_seed };
        let refused_since = self.refused_since.take().unwrap_or_else(Instant::now);
        let member = member.with_timeout(CALL_TIMEOUT);
        let reply = member.call::<own::InitReply>(own::INIT, &request).await;
        let is_refusal = |error: &CallError| {
            error.certainly_not_applied()
                || matches!(error, CallError::Status(it) if it.code == Code::FailedPrecondition)
        };
        self.may_exist |= !reply.as_ref().is_err_and(is_refusal);
        match reply {
            Ok(own::InitReply { waiting }) => Ok(waiting),
            Err(CallError::Status(refusal)) if refusal.code == Code::FailedPrecondition => {
                let why = format!("refused: {}", refusal.message.trim_start_matches("tidemark: "));
                ensure!(refused_since.elapsed() < REFUSAL_TIME, why);
                self.refused_since = Some(refused_since);
                Ok(Some(why))
            }
            Err(CallError::Status(refusal)) if refusal.code == Code::PermissionDenied => {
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
