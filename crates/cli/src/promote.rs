//! `tidemark promote`: makes standbys the voters of a new cluster. [`tidemark_core::promotion`] decides, and this carries the orders.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use tidemark_core::promotion::{Order, Promotion, Report, Stage, Step};
use tidemark_core::status::Role;
use tidemark_etcd::{CallError, Client, Code};
use tidemark_replica::Handover;
use tidemark_server::api::own::{PROMOTE, PromoteMessage};
use tidemark_server::config::Address;
use tidemark_task::{errln, outln};

use crate::endpoints::{Endpoints, status, statuses};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// This is more than a standby waits for its archive.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(15);
/// A wait is shown once it has lasted so long.
const QUIET_TIME: Duration = Duration::from_secs(2);
/// Once a majority serves, the others are given so long before they are named.
const STRAGGLERS_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    // Off by default, because it gives up the writes that no standby has, and relies on the operator's word. It
    // gains a cluster that serves without the old region. See journal/decisions/560-promotion.md.
    /// The old cluster is stopped, and will stay so. Give up the writes that none of these standbys has
    #[arg(long)]
    accept_loss: bool,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

struct Run {
    clients: Vec<Client>,
    promotion: Promotion,
    /// What has been said on the way.
    said: BTreeSet<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let promotion = Promotion::new(args.accept_loss, fastrand::u64(1..));
    let mut run = Run { clients: args.endpoints.clients()?, promotion, said: BTreeSet::new() };
    crate::block_on(async {
        match run.until_it_serves(Duration::from_secs(args.timeout.into())).await {
            Ok(handover) => run.conclude(&handover).await,
            Err(why) if run.promotion.may_have_taken_effect() => Err(anyhow!(
                "{why}. The promotion may be half done: run this command again. `tidemark status` shows how each node stands"
            )),
            Err(why) => Err(anyhow!("{why}. This command has stopped nothing")),
        }
    })
}

impl Run {
    async fn until_it_serves(&mut self, timeout: Duration) -> Result<Handover, String> {
        let began = Instant::now();
        let mut moved_at = began;
        loop {
            let answers = self.round().await?;
            match self.promotion.step(&answers) {
                Ok(Step::Serves(handover)) => return Ok(handover),
                Ok(Step::Next) => moved_at = Instant::now(),
                Ok(Step::Wait(why)) if began.elapsed() >= timeout => {
                    return Err(format!("gave up after {} s: {why}", timeout.as_secs()));
                }
                Ok(Step::Wait(why)) => {
                    if moved_at.elapsed() >= QUIET_TIME && self.say(format!("Waiting: {why}.")) {
                        moved_at = Instant::now();
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(why) => return Err(format!("refused: {why}")),
            }
        }
    }

    /// Sends each standby its order. The error is a refusal.
    async fn round(&mut self) -> Result<Vec<Result<Report, String>>, String> {
        let count = self.clients.len();
        let asked = self.clients.iter().enumerate().map(async |(at, client)| {
            let answer = ask(client, self.promotion.order(at, count)).await;
            let Some(handover) = self.promotion.beginning().filter(|_| answer.is_err()) else {
                return answer;
            };
            report_of_voter(client, handover).await.map_or(answer, Ok)
        });
        let answers = join_all(asked).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        for warning in answers.iter().flatten().filter_map(|it| it.warning.as_ref()) {
            self.say(format!("WARNING: {warning}."));
        }
        Ok(answers)
    }

    /// Returns whether that is news.
    fn say(&mut self, line: String) -> bool {
        let is_new = !self.said.contains(&line);
        if is_new {
            errln!("{line}");
        }
        self.said.insert(line)
    }

    async fn conclude(&mut self, Handover { successor, last, is_forced }: &Handover) -> Result<()> {
        let deadline = Instant::now() + STRAGGLERS_TIME;
        let late = loop {
            let answers =
                self.round().await.unwrap_or_else(|why| vec![Err(why); self.clients.len()]);
            // The successor serves, whatever becomes of the others.
            drop(self.promotion.step(&answers));
            let is_late = |it: &&Result<Report, String>| {
                !it.as_ref().is_ok_and(|it| it.stage == Stage::Voter { is_ready: true })
            };
            let late = self
                .clients
                .iter()
                .zip(&answers)
                .filter(|(_, it)| is_late(it))
                .map(|(it, _)| it.address());
            let late = late.collect::<Vec<_>>().join(", ");
            if late.is_empty() || Instant::now() >= deadline {
                break late;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        };
        outln!("Cluster {:x} serves, with the voters {}.", successor.cluster_id, successor.names());
        let statuses = statuses(&self.clients).await;
        let status =
            statuses.iter().flatten().find(|it| it.cluster_id == successor.cluster_id && it.ready);
        if *is_forced {
            let ranges = status.and_then(|it| it.possible_loss.as_ref()).map(|it| &it.ranges[..]);
            let loss =
                ranges.unwrap_or_default().iter().find(|(_, through)| *through > last.index.0);
            let from = loss.map_or(last.index.0 + 1, |(from, _)| *from);
            outln!(
                "Writes that the old cluster acknowledged from revision {from} on may be lost: see `possible_loss` in the status."
            );
            outln!("Keep the old nodes stopped. Their disks may have those writes.");
        } else {
            outln!("The old cluster has ended at revision {}. Nothing is lost.", last.index);
        }
        for warning in status.into_iter().flat_map(|it| &it.warnings) {
            outln!("WARNING: {warning}");
        }
        if !late.is_empty() {
            outln!(
                "WARNING: {late} cannot serve yet: see `tidemark status`, and run this command again if one is still a standby."
            );
        }
        let members: Vec<_> =
            successor.voters.iter().map(|it| format!("{}={}", it.name, it.peer_address)).collect();
        outln!(
            "A voter that gets a new disk needs, in place of --standby-of: --initial-cluster {}",
            members.join(",")
        );
        Ok(())
    }
}

/// The outer error is a refusal, and the inner one a reason to ask again.
async fn ask(client: &Client, order: Order) -> Result<Result<Report, String>, String> {
    let timeout = if matches!(order, Order::Claim(_) | Order::Prepare(_)) {
        CLAIM_TIMEOUT
    } else {
        CALL_TIMEOUT
    };
    let request =
        PromoteMessage { json: serde_json::to_vec(&order).expect("it has a JSON form").into() };
    let (client, at) = (client.with_timeout(timeout), client.address());
    match client.call::<PromoteMessage>(PROMOTE, &request).await {
        Ok(reply) => {
            let report = serde_json::from_slice(&reply.json);
            let mut report: Report =
                report.map_err(|why| format!("{at} runs another release: {why}"))?;
            fill_in_host(&mut report.candidate.peer_address, at);
            fill_in_host(&mut report.candidate.client_address, at);
            Ok(Ok(report))
        }
        Err(CallError::Status(status)) => {
            let why = status.message.trim_start_matches("tidemark: ");
            let why = format!("{at}: {}", why.split("; not applied").next().unwrap_or(why));
            let may_pass = matches!(
                status.code,
                Code::Unavailable | Code::Unknown | Code::ResourceExhausted | Code::Cancelled
            );
            if may_pass { Ok(Err(why)) } else { Err(format!("refused by {why}")) }
        }
        Err(CallError::NotSent(why) | CallError::NoAnswer(why)) => {
            Ok(Err(format!("no answer from {at} ({why})")))
        }
    }
}

/// What its public status says of a node that refuses an order, unless that is no voter of this successor. A forced successor
/// serves no user but root, although another may have the right to make it.
async fn report_of_voter(client: &Client, handover: &Handover) -> Option<Result<Report, String>> {
    let status = match status(client.clone()).await {
        Ok(status) => status,
        Err(why) => return Some(Err(format!("no answer from {} ({why})", client.address()))),
    };
    let successor = &handover.successor;
    let is_voter = status.role != Role::Standby && status.cluster_id == successor.cluster_id;
    let candidate =
        successor.voters.iter().find(|it| is_voter && *it.name == *status.name)?.clone();
    let (found, stage) = (Some(handover.clone()), Stage::Voter { is_ready: status.ready });
    Some(Ok(Report { candidate, ballot: 0, time_of_day: 0, found, stage, warning: None }))
}

/// A standby that listens on every address of its machine is given the one by which the operator has reached it.
fn fill_in_host(address: &mut String, endpoint: &str) {
    if let (Ok(own), Ok(Address { host, .. })) = (address.parse::<Address>(), endpoint.parse())
        && own.is_unspecified()
    {
        *address = Address { host, ..own }.to_string();
    }
}
