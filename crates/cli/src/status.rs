//! `tidemark status`: a cluster at a glance.

use std::io::{IsTerminal, Write};
use std::time::Duration;

use anyhow::ensure;
use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use tidemark_node::status::{Role, Status};

use crate::endpoints::{Endpoints, statuses};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// Print one line of JSON: an array with an object for each endpoint
    #[arg(long)]
    json: bool,
    /// Ask again every second
    #[arg(long)]
    watch: bool,
}

/// One endpoint's answer, or why there is none.
#[derive(Serialize)]
struct Row<'a> {
    endpoint: &'a str,
    #[serde(flatten)]
    status: Option<Status>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let clients = args.endpoints.clients()?;
    let mut out = std::io::stdout();
    crate::block_on(async {
        loop {
            let rows: Vec<_> = (clients.iter().zip(statuses(&clients).await))
                .map(|(client, answer)| Row {
                    endpoint: client.address(),
                    error: answer.as_ref().err().cloned(),
                    status: answer.ok(),
                })
                .collect();
            if args.json {
                writeln!(out, "{}", serde_json::to_string(&rows)?)?;
            } else {
                let clear = if args.watch && out.is_terminal() { CLEAR_SCREEN } else { "" };
                writeln!(out, "{clear}{}\n\n{}", table(&rows), remarks(&rows).join("\n"))?;
            }
            if !args.watch {
                let answered = rows.iter().any(|row| row.status.is_some());
                ensure!(answered, "no node answered: give client addresses in --endpoints");
                return Ok(());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    })
}

fn table(rows: &[Row<'_>]) -> String {
    const WORDS: [&str; 4] = ["ENDPOINT", "NAME", "ROLE", "HEALTH"];
    const NUMBERS: [&str; 8] =
        ["TERM", "FIRST", "WRITTEN", "DURABLE", "COMMITTED", "TIDEMARK", "APPLIED", "SNAPSHOT"];
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(WORDS.iter().chain(&NUMBERS));
    for Row { endpoint, status, .. } in rows {
        let Some(status) = status else {
            table.add_row([endpoint, "", "", "silent"]);
            continue;
        };
        let health = match (status.doubt, status.ready) {
            (true, _) => "in doubt",
            (false, true) => "ready",
            (false, false) => "waiting",
        };
        let words = [endpoint, status.name.as_str(), &status.role.to_string(), health];
        let numbers = [
            status.term,
            status.first_index,
            status.written_index,
            status.durable_index,
            status.committed_index,
            status.tidemark_index,
            status.applied_index,
            status.state_flushed_index,
        ];
        table.add_row(words.map(str::to_owned).into_iter().chain(numbers.map(|n| n.to_string())));
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
        if column.index >= WORDS.len() {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// What the numbers do not say, in sentences.
fn remarks(rows: &[Row<'_>]) -> Vec<String> {
    let answers = || rows.iter().filter_map(|row| row.status.as_ref());
    let leader = answers().filter(|status| status.role == Role::Leader).max_by_key(|it| it.term);
    let mut remarks = vec![match leader {
        Some(Status { name, cluster_id, tier, members, .. }) => {
            let voters = members.iter().filter(|member| !member.learner).count();
            format!("{name} leads {tier} cluster {cluster_id:x}, in which {voters} may vote.")
        }
        None => "None of these nodes is the leader.".to_owned(),
    }];
    let cluster_ids = || answers().map(|status| status.cluster_id).filter(|&id| id != 0);
    if cluster_ids().min() != cluster_ids().max() {
        remarks.push("These nodes do not all belong to one cluster.".to_owned());
    }
    if let Some(loss) = answers().find_map(|status| status.possible_loss) {
        let (first, last) = (loss.first_index, loss.last_index);
        remarks.push(format!("Writes acknowledged with revisions {first} to {last} may be lost."));
    }
    for Row { endpoint, status, error } in rows {
        remarks.extend(error.iter().map(|why| format!("{endpoint}: {why}")));
        let Some(Status { name, waiting, warnings, transfer, .. }) = status else { continue };
        remarks.extend(waiting.iter().chain(warnings).map(|why| format!("{name}: {why}")));
        remarks.extend(transfer.iter().map(|transfer| {
            let (done, total) = (transfer.bytes_done >> 20, transfer.bytes_total >> 20);
            format!("{name}: has received {done} of {total} MiB of the state")
        }));
    }
    remarks
}
