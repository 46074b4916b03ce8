//! Judges the archive of a run. It must catch up unaided, be whole, and restore what the cluster has.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;
use tidemark_cluster::command_that_dies_with_parent;
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;

use super::harness::Harness;
use crate::check::Promise;
use crate::run::RECOVERY_LIMIT;

/// These make a cluster with another id, which would need another archive.
pub(super) const UNFIT_SCENARIOS: [&str; 4] =
    ["accept-loss", "stale-recovery", "old-majority-returns", "old-majority-wakes"];

/// The revision and the value of each key.
type Rows = BTreeMap<Vec<u8>, Row>;
type Row = (i64, Vec<u8>);

/// Call it once the load has stopped.
pub(super) fn judge(harness: &mut Harness, archive: &Path) -> Result<()> {
    let leader = harness.run.monitor.reports().leader().unwrap_or(0);
    let client = Client::new(&harness.machines.cluster.nodes()[leader].client);
    let (revision, rows) =
        runtime().block_on(rows_of_cluster(&client.with_timeout(RECOVERY_LIMIT)))?;
    let program = harness.machines.cluster.spec().binary.clone();
    let tidemark = |verb: &[&str], flags: &[String]| {
        let output =
            command_that_dies_with_parent(&program).args(verb).arg(archive).args(flags).output()?;
        let [out, errors] =
            [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
        ensure!(output.status.success(), "`{}` has failed: {out}{errors}", verb.join(" "));
        Ok(out)
    };
    let status = || {
        Ok::<Value, anyhow::Error>(serde_json::from_str(&tidemark(
            &["archive", "status"],
            &["--json".into()],
        )?)?)
    };
    // A gap may end only with a base beyond that revision. No key has been written since.
    let reached = OnceCell::new();
    harness.until(2 * RECOVERY_LIMIT, |_| {
        let last = status().ok().and_then(|it| it["last_revision"].as_i64());
        last.filter(|it| *it >= revision).is_some_and(|it| reached.set(it).is_ok())
    })?;
    let restored = || {
        let last = reached
            .get()
            .with_context(|| format!("it has not reached revision {revision}: {:?}", status()))?;
        tidemark(&["archive", "verify"], &[])?;
        let work = archive.parent().expect("it is in the run's directory").display();
        let flags =
            ["--prefix=".to_owned(), format!("--until={last}"), format!("--work-dir={work}")];
        let restored =
            tidemark(&["export"], &flags)?.lines().map(row_of).collect::<Result<Rows>>()?;
        ensure!(
            restored == rows,
            "its {} keys differ from the cluster's {}",
            restored.len(),
            rows.len()
        );
        Ok(status()?["gaps"].as_array().map_or(0, Vec::len))
    };
    match restored() {
        Ok(gaps) => {
            harness
                .run
                .timeline
                .note(format!("the archive restores all {} keys, after {gaps} gaps", rows.len()));
            Ok(std::fs::remove_dir_all(archive)?)
        }
        Err(why) => Err(harness.report_violation(Promise::ArchiveRestores, &format!("{why:#}"))),
    }
}

/// Returns the revision of the last write too.
async fn rows_of_cluster(client: &Client) -> Result<(i64, Rows)> {
    let (mut rows, mut revision) = (Rows::new(), 0);
    let mut range = pb::RangeRequest {
        key: vec![0].into(),
        range_end: vec![0].into(),
        limit: 64,
        ..Default::default()
    };
    loop {
        let page = client.range(&range).await?;
        revision = revision.max(page.header.map_or(0, |it| it.revision));
        rows.extend(
            page.kvs.iter().map(|it| (it.key.to_vec(), (it.mod_revision, it.value.to_vec()))),
        );
        let Some(last) = page.kvs.last().filter(|_| page.more) else { return Ok((revision, rows)) };
        range.key = [&last.key[..], &[0]].concat().into();
    }
}

fn row_of(line: &str) -> Result<(Vec<u8>, Row)> {
    let row: Value = serde_json::from_str(line)?;
    let bytes = |field: &str| {
        anyhow::Ok(STANDARD.decode(row[field].as_str().context("a line lacks a field")?)?)
    };
    Ok((bytes("key")?, (row["mod_revision"].as_i64().unwrap_or(0), bytes("value")?)))
}
