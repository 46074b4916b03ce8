//! `tidemark upgrade finish`: the operator says that no member will go back to the old program.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tidemark_core::status::Status;
use tidemark_etcd::{CallError, Client, Code};
use tidemark_replica::ClusterVersion;
use tidemark_server::api::own::{Empty, FINISH_UPGRADE, FinishUpgradeReply};
use tidemark_task::{errln, outln};

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};

#[derive(clap::Args)]
pub struct Args {
    step: Step,
    #[command(flatten)]
    endpoints: Endpoints,
    /// How long to wait while the members are still comparing their rows
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, clap::ValueEnum)]
enum Step {
    /// Switch to the new formats once every member runs the new program. There is no way back
    Finish,
}

pub fn run(Args { step: Step::Finish, endpoints, timeout }: &Args) -> Result<()> {
    let clients = endpoints.clients()?;
    crate::block_on(async {
        let answers = statuses(&clients).await;
        let nodes = (clients.iter().zip(&answers))
            .filter_map(|(client, status)| Some((client, status.as_ref().ok()?)));
        ensure_one_ledger(nodes.clone())?;
        // A node that knows of differing rows refuses, and may not have told the others yet.
        let (client, before) = nodes
            .max_by_key(|(_, status)| {
                (status.ready, status.differing_rows > 0, status.cluster_version)
            })
            .ok_or_else(|| anyhow!("no node answered: give client addresses in --endpoints"))?;
        if let Some(why) = &before.waiting {
            bail!(
                "nothing has been changed: no node at --endpoints is ready. {}: {why}",
                before.name
            );
        }
        let version = finish(client, Duration::from_secs((*timeout).into())).await?;
        let newest = ClusterVersion::NEWEST;
        ensure!(
            version >= newest.0,
            "the cluster is at version {version}, because no member runs a program of version \
             {newest} yet. Restart the members with this program one at a time, and run this again"
        );
        if version > before.cluster_version {
            outln!(
                "The cluster is now at version {version}. Earlier programs can no longer serve it."
            );
        } else {
            outln!("The cluster is at version {version} already. There is no upgrade to finish.");
        }
        Ok(())
    })
}

/// Repeats the call for as long as waiting may help, and returns the cluster's version.
async fn finish(client: &Client, timeout: Duration) -> Result<u32> {
    let (deadline, mut said) = (Instant::now() + timeout, String::new());
    loop {
        let why = match client.call::<FinishUpgradeReply>(FINISH_UPGRADE, &Empty {}).await {
            Ok(reply) => return Ok(reply.cluster_version),
            Err(CallError::Status(why)) if why.code == Code::Unavailable => why.message,
            Err(CallError::Status(why)) if why.code != Code::Unknown => bail!("{}", why.message),
            Err(why) => bail!("the upgrade may or may not be finished ({why}): run this again"),
        };
        ensure!(Instant::now() < deadline, "{why}. See `tidemark status`, and run this again");
        if why != said {
            errln!("Waiting: {why}.");
            said = why;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// What `tidemark status` says of the versions, as this node sees them.
pub fn remark(Status { cluster_version, members, .. }: &Status) -> String {
    let mut programs = BTreeMap::<_, Vec<&str>>::new();
    for member in members {
        let name = if member.name.is_empty() { &member.peer_address } else { &member.name };
        programs.entry(member.program_version).or_default().push(name);
    }
    let version = format!("The cluster is at version {cluster_version}.");
    if programs.keys().all(|program| *program <= Some(*cluster_version)) {
        return version;
    }
    let describe = |(program, names): (&Option<u32>, &Vec<&str>)| match program {
        Some(program) => format!("version {program} on {}", names.join(", ")),
        None => format!("unknown on {}", names.join(", ")),
    };
    let each: Vec<String> = programs.iter().rev().map(describe).collect();
    let when = if each.len() == 1 { "To give up going back" } else { "Once all have the new one" };
    format!(
        "{version} An upgrade is unfinished: the program is {}. {when}, run `tidemark upgrade finish`.",
        each.join("; ")
    )
}

#[cfg(test)]
mod tests {
    use tidemark_core::status::MemberStatus;

    use super::*;

    fn remark_on(programs: [Option<u32>; 3]) -> String {
        let member = |(name, program_version): (&str, _)| MemberStatus {
            name: name.to_owned(),
            program_version,
            ..MemberStatus::default()
        };
        let members = ["a", "b", "c"].into_iter().zip(programs).map(member).collect();
        remark(&Status { cluster_version: 10, members, ..Status::default() })
    }

    #[test]
    fn the_status_names_each_members_program_only_during_an_upgrade() {
        assert_eq!(remark_on([Some(10), None, Some(10)]), "The cluster is at version 10.");
        let mixed = remark_on([Some(10), None, Some(11)]);
        assert!(mixed.contains("version 11 on c; version 10 on a; unknown on b. Once"), "{mixed}");
        assert!(remark_on([Some(11); 3]).contains("version 11 on a, b, c. To give up"));
    }
}
