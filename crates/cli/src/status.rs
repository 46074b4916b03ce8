//! `tidemark status`: asks every member for its status, and prints a table or JSON.

use std::collections::BTreeSet;
use std::io::{IsTerminal, Write};
use std::time::Duration;

use anyhow::ensure;
use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use tidemark_core::status::{MemberStatus, Role, StandbyStatus, Status};
use tidemark_etcd::Client;

use crate::endpoints::{Endpoints, statuses};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// Print one line of JSON: an array with an object for each endpoint, then for each other member
    #[arg(long)]
    json: bool,
    /// Ask again every second
    #[arg(long)]
    watch: bool,
}

/// One node's answer, or why there is none.
#[derive(Clone, Serialize)]
struct Row {
    endpoint: String,
    #[serde(flatten)]
    status: Option<Status>,
    /// The member that was expected to answer, if none did.
    #[serde(rename = "name", skip_serializing_if = "Option::is_none")]
    silent_member: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

impl Row {
    fn new(endpoint: &str, answer: Result<Status, String>) -> Self {
        let error = answer.as_ref().err().cloned();
        Self { endpoint: endpoint.to_owned(), status: answer.ok(), silent_member: None, error }
    }

    /// Whether its node may be of this cluster. A silent node or an empty disk may be of any.
    fn may_be_of(&self, cluster_id: u64) -> bool {
        self.status.as_ref().is_none_or(|it| [0, cluster_id].contains(&it.cluster_id))
    }

    fn is_for(&self, cluster_id: u64, member: &MemberStatus) -> bool {
        match &self.status {
            Some(status) if self.may_be_of(cluster_id) => {
                status.name == member.name && status.standby.is_none()
            }
            _ => self.endpoint == member.client_address,
        }
    }
}

/// Asks the listed endpoints, and then every member that they name and that is not among them.
async fn survey(endpoints: &Endpoints, listed: &[Client]) -> Vec<Row> {
    let mut rows = ask(listed).await;
    for cluster_id in cluster_ids(&rows) {
        add_members(endpoints, cluster_id, &mut rows).await;
    }
    rows
}

async fn add_members(endpoints: &Endpoints, cluster_id: u64, rows: &mut Vec<Row>) {
    let members = members(&rows_of(rows, cluster_id));
    let (mut unlisted, mut without_address) = (Vec::new(), Vec::new());
    for member in
        members.iter().filter(|member| !rows.iter().any(|row| row.is_for(cluster_id, member)))
    {
        if let Ok(client) = endpoints.client(&member.client_address) {
            unlisted.push(client);
        } else {
            let why = format!("the member at peer address {} has yet to join", member.peer_address);
            let silent_member = Some(member.name.clone());
            without_address.push(Row { silent_member, ..Row::new("", Err(why)) });
        }
    }
    rows.extend(ask(&unlisted).await);
    for row in rows.iter_mut().filter(|row| row.status.is_none() && row.silent_member.is_none()) {
        row.silent_member =
            members.iter().find(|it| row.is_for(cluster_id, it)).map(|it| it.name.clone());
    }
    rows.extend(without_address);
}

/// The clusters that the nodes belong to, or only 0 if they belong to none. Terms, indexes and names can be
/// compared only within one.
fn cluster_ids(rows: &[Row]) -> BTreeSet<u64> {
    let ids: BTreeSet<_> = answers(rows).map(|it| it.cluster_id).filter(|id| *id != 0).collect();
    if ids.is_empty() { [0].into() } else { ids }
}

fn rows_of(rows: &[Row], cluster_id: u64) -> Vec<Row> {
    rows.iter().filter(|row| row.may_be_of(cluster_id)).cloned().collect()
}

async fn ask(clients: &[Client]) -> Vec<Row> {
    let answers = clients.iter().zip(statuses(clients).await);
    answers.map(|(client, answer)| Row::new(client.address(), answer)).collect()
}

fn answers(rows: &[Row]) -> impl Iterator<Item = &Status> {
    rows.iter().filter_map(|row| row.status.as_ref())
}

/// The members according to the node that is furthest along. A disk and its replacement share a
/// seat for a while, and count once.
fn members(rows: &[Row]) -> Vec<MemberStatus> {
    let furthest = answers(rows).max_by_key(|it| (it.ready, it.term, it.committed_index));
    let mut members = furthest.map(|status| status.members.clone()).unwrap_or_default();
    members.sort_by(|a, b| a.peer_address.cmp(&b.peer_address));
    members.dedup_by(|a, b| a.peer_address == b.peer_address);
    members
}

/// Whether a node leads, or follows a leader that this machine may be unable to reach.
fn has_leader(rows: &[Row]) -> bool {
    answers(rows).any(|status| status.leader.is_some())
}

/// A rehearsal's leader must not hide that production has none. A cluster that has halted needs none.
fn has_each_cluster_a_leader(rows: &[Row]) -> bool {
    let mut running = answers(rows).filter(|it| it.cluster_id != 0 && !it.halted);
    has_leader(rows) && running.all(|it| has_leader(&rows_of(rows, it.cluster_id)))
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let clients = args.endpoints.clients()?;
    let mut out = std::io::stdout();
    crate::block_on(async {
        loop {
            let rows = survey(&args.endpoints, &clients).await;
            let text = if args.json {
                serde_json::to_string(&rows)?
            } else {
                let clear = if args.watch && out.is_terminal() { CLEAR_SCREEN } else { "" };
                format!("{clear}{}\n\n{}", table(&rows), remarks(&rows).join("\n"))
            };
            if !args.watch {
                tidemark_task::outln!("{text}");
                let answered = rows.iter().any(|row| row.status.is_some());
                ensure!(answered, "no node answered: give client addresses in --endpoints");
                ensure!(
                    has_each_cluster_a_leader(&rows),
                    "there is no leader, so the cluster takes no writes"
                );
                return Ok(());
            }
            // A watch has no other work, so it ends with its reader.
            writeln!(out, "{text}")?;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    })
}

fn table(rows: &[Row]) -> String {
    const WORDS: [&str; 4] = ["ENDPOINT", "NAME", "ROLE", "HEALTH"];
    const NUMBERS: [&str; 8] =
        ["TERM", "FIRST", "WRITTEN", "DURABLE", "COMMITTED", "TIDEMARK", "APPLIED", "SNAPSHOT"];
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(WORDS.iter().chain(&NUMBERS));
    for Row { endpoint, status, silent_member, .. } in rows {
        let Some(status) = status else {
            table.add_row([endpoint, silent_member.as_deref().unwrap_or(""), "", "silent"]);
            continue;
        };
        let health = match (status.doubt, status.ready) {
            _ if status.halted => "halted",
            _ if status.seed => "seed",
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

/// Says which of the members' own disks has the longest log, and which disks might hold more. An empty
/// disk or a copy is never named for a recovery.
fn longest_log(rows: &[Row]) -> Option<String> {
    let end = |status: &Status| (status.last_entry_term, status.written_index);
    let is_members_disk =
        |status: &&Status| status.cluster_id != 0 && !status.unseated && status.standby.is_none();
    let longest = answers(rows).filter(is_members_disk).max_by_key(|it| end(it))?;
    let may_hold_more = |row: &&Row| {
        row.status.as_ref().is_none_or(|it| it.cluster_id == 0 || end(it) > end(longest))
    };
    let name = |row: &Row| match (&row.status, &row.silent_member) {
        (Some(status), _) => status.name.clone(),
        (None, member) => member.as_ref().unwrap_or(&row.endpoint).clone(),
    };
    let others: Vec<String> = rows.iter().filter(may_hold_more).map(name).collect();
    let caveat = match others.as_slice() {
        [] => String::new(),
        others => format!(" The real disks of {} may hold more.", others.join(", ")),
    };
    let longest = &longest.name;
    Some(format!("Of the members' own disks that answer, {longest} has the longest log.{caveat}"))
}

/// Says who leads the one cluster of these rows, and what it may have lost.
fn remarks_on_cluster(rows: &[Row]) -> Vec<String> {
    let answers = || answers(rows);
    let leader = answers().filter(|status| status.role == Role::Leader).max_by_key(|it| it.term);
    let mut remarks = vec![match leader {
        Some(Status { name, cluster_id, tier, members, .. }) => {
            let voters = members.iter().filter(|member| !member.learner).count();
            format!("{name} leads {tier} cluster {cluster_id:x}, in which {voters} may vote.")
        }
        None => "None of these nodes is the leader.".to_owned(),
    }];
    let member = || answers().filter(|it| it.cluster_id != 0).max_by_key(|it| it.committed_index);
    remarks.extend(leader.or_else(member).map(crate::upgrade::remark));
    if let Some(Status { members, .. }) = leader.or_else(member) {
        remarks.extend(crate::zones::remarks(members, &answers().collect::<Vec<_>>()));
    }
    if let Some(Status { name, unreachable, .. }) = leader {
        let each = unreachable.iter();
        remarks.extend(each.map(|(peer, why)| format!("{name}: no connection to {peer}: {why}")));
    }
    if !has_leader(rows) {
        remarks.extend(longest_log(rows));
    }
    let losses = answers().filter_map(|status| status.possible_loss.as_ref());
    for (first, last) in losses.flat_map(|it| &it.ranges).collect::<BTreeSet<_>>() {
        remarks.push(format!("Writes acknowledged with revisions {first} to {last} may be lost."));
    }
    remarks
}

fn remark_on_standby(status: &Status) -> Option<String> {
    let StandbyStatus { route, lag, .. } = status.standby.as_ref()?;
    let lag =
        lag.map_or("an unknown time".to_owned(), |it| format!("at most {:.1} s", it.as_secs_f64()));
    let route = if route.is_empty() { "nobody".to_owned() } else { route.join(" > ") };
    Some(format!("{}: is fed by {route}, and lags by {lag}", status.name))
}

/// Returns the sentences that follow the table: who leads, and what any node is waiting for.
fn remarks(rows: &[Row]) -> Vec<String> {
    let (ids, mut remarks) = (cluster_ids(rows), Vec::new());
    if ids.len() > 1 {
        remarks.push("These nodes do not all belong to one cluster.".to_owned());
    }
    for &id in &ids {
        if ids.len() > 1 {
            let own =
                rows.iter().filter(|row| row.status.as_ref().is_some_and(|it| it.cluster_id == id));
            let at: Vec<_> = own.map(|row| row.endpoint.as_str()).collect();
            remarks.push(format!("Cluster {id:x}, at {}:", at.join(", ")));
        }
        remarks.extend(remarks_on_cluster(&rows_of(rows, id)));
    }
    for Row { endpoint, status, error, .. } in rows {
        let separator = if endpoint.is_empty() { "" } else { ": " };
        remarks.extend(error.iter().map(|why| format!("{endpoint}{separator}{why}")));
        let Some(Status { name, waiting, warnings, transfer, .. }) = status else { continue };
        remarks.extend(waiting.iter().chain(warnings).map(|why| format!("{name}: {why}")));
        remarks.extend(status.iter().filter_map(remark_on_standby));
        let awaited = status.iter().filter(|it| it.ready).flat_map(|it| &it.upgrade_waits_for);
        remarks.extend(
            awaited.map(|why| format!("{name}: the upgrade cannot be finished yet, since {why}")),
        );
        // A node of this release says so itself, in what it is waiting for.
        let transfer = transfer.iter().map(ToString::to_string);
        let unsaid = transfer.filter(|it| !waiting.as_ref().is_some_and(|why| why.contains(it)));
        remarks.extend(unsaid.map(|transfer| format!("{name}: {transfer}")));
    }
    remarks
}
