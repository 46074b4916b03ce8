//! `tidemark put-back`: creates the keys of an export in a running cluster, where they do not exist.
//!
//! **It never replaces a key.** Ada's booking is deleted by mistake, and Ben books the slot that now looks free. To put hers
//! back over his would sell it twice in silence. So each such key is named, for a person to settle. It also makes the
//! command safe to run again.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::{self, KeyValue};
use tidemark_etcd::{CallError, Client, Code, method};
use tidemark_task::outln;

use super::line;
use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};
use crate::import::writes::{Tasks, call};

#[derive(clap::Args)]
pub struct Args {
    /// What `tidemark export` has printed
    file: PathBuf,
    #[command(flatten)]
    endpoints: Endpoints,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Created,
    WasThere,
    Differs,
    HadLease,
    Refused,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(
        args.file.is_file(),
        "{} is not a file. It is read twice, so a pipe will not do",
        args.file.display()
    );
    rows_in(&args.file)?.try_for_each(|row| row.map(drop)).context("nothing has been changed")?;
    let outcomes = crate::block_on(put_all(args))?;
    let count = |outcome| outcomes.iter().filter(|it| **it == outcome).count();
    outln!(
        "{} keys have been put back, and {} were there already.",
        count(Outcome::Created),
        count(Outcome::WasThere)
    );
    if let leased @ 1.. = count(Outcome::HadLease) {
        outln!("{leased} keys had leases, and are left out. Their holders must put them again.");
    }
    let (differing, refused) = (count(Outcome::Differs), count(Outcome::Refused));
    ensure!(
        refused == 0,
        "of the keys above, {refused} were refused, and {differing} have other values now, which they keep. Settle each by hand"
    );
    ensure!(
        differing == 0,
        "the {differing} keys above have other values now, which they keep. Settle each by hand"
    );
    Ok(())
}

fn rows_in(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<KeyValue>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = BufReader::new(file)
        .lines()
        .zip(1..)
        .filter(|(it, _)| !it.as_ref().is_ok_and(|it| it.trim().is_empty()));
    let decode = |text: std::io::Result<String>| line::decode(text?.trim_start_matches('\u{feff}'));
    Ok(lines.map(move |(text, number): (_, u64)| {
        decode(text).with_context(|| format!("line {number} is not one of an export"))
    }))
}

async fn put_all(args: &Args) -> anyhow::Result<Vec<Outcome>> {
    let clients = args.endpoints.clients()?;
    let answers = statuses(&clients).await;
    let answers: Vec<_> = clients
        .iter()
        .zip(&answers)
        .filter_map(|(client, it)| Some((client, it.as_ref().ok()?)))
        .collect();
    ensure_one_ledger(answers.iter().copied())?;
    let (client, _) = answers
        .iter()
        .find(|(_, it)| it.ready)
        .context("no node is ready: see `tidemark status`")?;
    let mut tasks = Tasks::new();
    for row in rows_in(&args.file)? {
        tasks.start(put((*client).clone(), row?)).await?;
    }
    tasks.finish().await
}

async fn put(
    cluster: Client,
    KeyValue { key, value, lease, .. }: KeyValue,
) -> anyhow::Result<Outcome> {
    if lease != 0 {
        return Ok(Outcome::HadLease);
    }
    let op = |request| vec![pb::RequestOp { request: Some(request) }];
    let is_absent = pb::Compare {
        result: CompareResult::Equal.into(),
        target: CompareTarget::Create.into(),
        key: key.clone(),
        target_union: Some(TargetUnion::CreateRevision(0)),
        ..Default::default()
    };
    let txn = pb::TxnRequest {
        compare: vec![is_absent],
        success: op(Request::RequestPut(pb::PutRequest {
            key: key.clone(),
            value: value.clone(),
            ..Default::default()
        })),
        failure: op(Request::RequestRange(pb::RangeRequest {
            key: key.clone(),
            ..Default::default()
        })),
    };
    let failed = || {
        format!("cannot put back \"{}\". It is safe to run this command again", key.escape_ascii())
    };
    let mut answer: pb::TxnResponse = match call(&cluster, method::TXN, &txn).await {
        // A value that only just fitted into a put leaves no room for the comparison.
        Err(CallError::Status(it))
            if it.code == Code::InvalidArgument && it.message.contains("too large") =>
        {
            outln!("- {} is refused: {}", key.escape_ascii(), it.message);
            return Ok(Outcome::Refused);
        }
        answer => answer.with_context(failed)?,
    };
    Ok(match answer.responses.pop().and_then(|it| it.response) {
        _ if answer.succeeded => Outcome::Created,
        Some(Response::ResponseRange(now))
            if now.kvs.first().is_some_and(|it| it.value == value) =>
        {
            Outcome::WasThere
        }
        _ => {
            outln!("- {}", key.escape_ascii());
            Outcome::Differs
        }
    })
}
