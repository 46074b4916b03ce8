//! `tidemark inspect`: what is in a stopped node's log. It changes nothing, and damage is
//! something to report, never a reason to fail.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use serde_json::{Value, json};
use tidemark_log::{Inspection, Log, RealDisk, Verdict};
use tidemark_server::formats::{self, Entries};
use tidemark_task::errln;

#[derive(clap::Args)]
pub struct Args {
    /// The node's --data-dir
    dir: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
    /// Print a line of JSON for each entry instead. Damaged ranges go to standard error
    #[arg(long)]
    entries: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(
        args.dir.is_dir(),
        "{} is not a directory: give a node's --data-dir",
        args.dir.display()
    );
    let found = log_of(&args.dir);
    let mut out = BufWriter::new(std::io::stdout().lock());
    if args.entries {
        for entry in found.iter().flat_map(Inspection::entries) {
            match entry {
                Ok(entry) => writeln!(
                    out,
                    r#"{{"index":{},"term":{},"checksum":{},"kind":{},"bytes":{}}}"#,
                    entry.index,
                    entry.term,
                    entry.checksum(),
                    entry.kind,
                    entry.payload.len()
                )?,
                Err(damage) => errln!("{damage}"),
            }
        }
        if let Err(why) = found {
            errln!("{why}");
        }
    } else {
        let mut summary = summary(found);
        let unknown = formats::check_data_dir(&args.dir, Entries::Newest).err();
        summary["unknown_format"] = json!(unknown.map(|why| why.to_string()));
        if args.json { writeln!(out, "{summary}")? } else { writeln!(out, "{summary:#}")? }
    }
    Ok(out.flush()?)
}

pub fn log_of(data_dir: &Path) -> tidemark_log::Result<Inspection> {
    let dir = data_dir.join("log");
    Log::inspect(Arc::new(RealDisk), &std::path::absolute(&dir).unwrap_or(dir))
}

fn summary(found: tidemark_log::Result<Inspection>) -> Value {
    let log = match found {
        Ok(log) => log,
        Err(why) => {
            return json!({
                "first_index": 1, "last_index": 0, "term": 0, "vote": null, "tail": null,
                "verdict": "unreadable", "reason": why.to_string(),
            });
        }
    };
    let (verdict, reason) = match &log.verdict {
        _ if log.meta.is_none() => ("unreadable", Some("the term and vote are lost".to_owned())),
        Verdict::Clean => ("clean", None),
        Verdict::Torn { path, offset } => {
            ("torn", Some(format!("a write was cut short at {offset} in {}", path.display())))
        }
        Verdict::PossiblyLost { reason, .. } => ("possibly lost", Some(reason.to_string())),
    };
    let meta = log.meta.unwrap_or_default();
    json!({
        "first_index": log.terms.base().index.0 + 1,
        "last_index": log.terms.last().index.0,
        "last_term": log.terms.last().term.0,
        "term": meta.term.0,
        "vote": meta.vote,
        "tail": log.tail.map(|tail| {
            json!({ "path": tail.path.to_string_lossy(), "end_offset": tail.end_offset })
        }),
        "flushed_mark": log.synced_mark.index.0,
        "intent": log.intent,
        "segments": log.segments,
        "tier": log.mode.to_string(),
        "closed_cleanly": log.closed,
        "verdict": verdict,
        "reason": reason,
        "identity": serde_json::from_slice(&meta.host).ok().map(without_secret),
    })
}

/// This output goes into bug reports, and the cluster's secret must not.
fn without_secret(value: Value) -> Value {
    match value {
        Value::Object(fields) => {
            let shown = fields.into_iter().filter(|(name, _)| name != "secret");
            shown.map(|(name, value)| (name, without_secret(value))).collect()
        }
        Value::Array(values) => values.into_iter().map(without_secret).collect(),
        other => other,
    }
}
