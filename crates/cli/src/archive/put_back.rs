//! `tidemark put-back`: creates the keys of an export in a running cluster, where they do not exist.
//!
//! **It never replaces a key.** Ada's booking is deleted by mistake, and Ben books the slot that now looks free. To put hers
//! back over his would sell it twice in silence. So each such key is named, for a person to settle. It also makes the
//! command safe to run again.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::{self, KeyValue};
use tidemark_etcd::{CallError, Client, Code, method};
use tidemark_task::{errln, outln};

use super::export_file::{Extent, rows_in};
use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};
use crate::import::writes::{Tasks, call};

#[derive(clap::Args)]
pub struct Args {
    /// What `tidemark export` has printed
    file: PathBuf,
    // Off by default, because an export that was cut short looks just the same. It gains status 0 for
    // a file of which only the first lines are wanted. Give it when the command asks for it. See
    // journal/bugs/put-back-took-a-cut-export.md.
    /// The file has only the first lines of its export, or none, on purpose
    #[arg(long)]
    partial: bool,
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
    let extent = Extent::of(&args.file).context("nothing has been changed")?;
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
    match extent {
        Extent::Cut(why) if !args.partial => bail!(
            "{why}, so other keys may still be missing. Export them again. If that is on purpose, give --partial"
        ),
        Extent::Filtered(words) => errln!("{words}"),
        _ => {}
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
        tasks.start(put((*client).clone(), row?.0)).await?;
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
