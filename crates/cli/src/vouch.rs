//! `tidemark vouch`: the operator says that some running nodes have the latest copies of their disks.
//!
//! The command line names each node's process. So the command can be repeated by a script or from a shell's
//! history, and never vouches for a node that has since started on another disk.

use anyhow::{Result, anyhow, bail, ensure};
use tidemark_core::status::Status;
use tidemark_etcd::Client;
use tidemark_replica::ProcessTag;
use tidemark_server::api::own::{Empty, VOUCH, VouchRequest};
use tidemark_task::{errln, outln};

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};

/// A node's status may be older than its answer to the request, so it is read up to so many times.
const LOOKS_MAX: usize = 40;
const LOOK_PAUSE: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// The processes to vouch for, as their statuses name them. Without this, they are only listed
    #[arg(long = "process", value_name = "ID,ID,...", value_delimiter = ',')]
    processes: Vec<ProcessTag>,
}

pub fn run(args: &Args) -> Result<()> {
    let clients = args.endpoints.clients()?;
    crate::block_on(async {
        let mut nodes = Vec::new();
        for (client, answer) in clients.iter().zip(statuses(&clients).await) {
            match answer {
                Ok(status) => nodes.push((client, status)),
                Err(why) => errln!("no answer from {} ({why})", client.address()),
            }
        }
        ensure!(!nodes.is_empty(), "no node answered: give client addresses in --endpoints");
        ensure_one_ledger(nodes.iter().map(|(client, status)| (*client, status)))?;
        if args.processes.is_empty() {
            return list(nodes.iter().map(|(_, status)| status));
        }
        let find = |&process: &ProcessTag| {
            let node = nodes.iter().find(|(_, status)| status.process == process.to_string());
            node.map(|node| (node, process)).ok_or_else(|| {
                anyhow!(
                    "nothing has been changed: no node at --endpoints is process {process}. If its node \
                     has started again, check its disk again before you vouch for the new process"
                )
            })
        };
        let named: Vec<_> = args.processes.iter().map(find).collect::<Result<_>>()?;
        for ((client, Status { name, .. }), process) in named {
            let outcome = vouch(client, process).await.map_err(|why| anyhow!("{name}: {why}"))?;
            outln!("{name} {outcome}.");
        }
        Ok(())
    })
}

fn list<'a>(nodes: impl Iterator<Item = &'a Status>) -> Result<()> {
    let mut processes = Vec::new();
    for Status { name, process, .. } in
        nodes.filter(|it| it.unconfirmed && it.cluster_id != 0 && !it.unseated && !it.halted)
    {
        outln!("{name} counts as rebooted, and is process {process}.");
        processes.push(process.as_str());
    }
    ensure!(
        processes.is_empty(),
        "nothing has been changed. If you are sure that none of those disks was rolled back, run this \
         again with --process {}",
        processes.join(",")
    );
    outln!("No member at --endpoints counts as rebooted.");
    Ok(())
}

/// Returns what has become of that node, in words.
async fn vouch(client: &Client, process: ProcessTag) -> Result<String> {
    client.call::<Empty>(VOUCH, &VouchRequest { process: process.0 }).await?;
    for _ in 0..LOOKS_MAX {
        let Ok(status) = statuses(std::slice::from_ref(client)).await.remove(0) else { break };
        ensure!(status.process == process.to_string(), "it has started again: see its status");
        if !status.unconfirmed {
            return Ok("counts in full".to_owned());
        }
        if let Some(seconds) = status.confirmed_in_seconds {
            return Ok(format!(
                "will count in full in {seconds} s, because its disk may have come from another \
                 machine. Leave it running"
            ));
        }
        tokio::time::sleep(LOOK_PAUSE).await;
    }
    bail!("it has taken the request, but its status does not show that: run this again")
}
