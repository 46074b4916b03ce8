//! `tidemark verify`: reads all of a stopped node, or of a backup, and changes nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use tidemark_log::{Inspection, Loss, Position, Verdict};
use tidemark_server::formats::{self, Entries, FormatError};
use tidemark_store::{Backup, FormatFileStatus, check_state_format};

use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    /// A stopped node's --data-dir, or a backup
    dir: PathBuf,
}

pub fn run(Args { dir }: &Args) -> anyhow::Result<()> {
    if dir.join(Backup::LISTING).exists() {
        println!("The backup is whole, as of revision {}", crate::backup::check(dir)?);
        crate::backup::warn_of_lost_values(dir)?;
        return Ok(());
    }
    ensure!(dir.join("log").is_dir(), "{} is neither a data directory nor a backup", dir.display());
    // The log's own lock: files that a running node is changing would look damaged.
    let lock = std::fs::File::open(dir.join("log"))?;
    lock.try_lock().ok().context("the node is running: stop it, or rely on its own scrub")?;

    // What is in an unknown format cannot be verified, and must not be called damaged.
    formats::check_data_dir(dir, Entries::Newest)?;
    let mut faults = Vec::new();
    if check_state_format(&dir.join("state")) == Ok(FormatFileStatus::Damaged) {
        faults.push("the state's FORMAT file fails its checksum".to_owned());
    }
    let log = crate::inspect::log_of(dir).map_err(|why| faults.push(why.to_string())).ok();
    if let Some(log) = &log {
        faults.extend(check_log(log)?);
    }
    match (check_state(dir), &log) {
        (Ok(state), Some(log)) => faults.extend(check_log_continues_state(state, log)),
        (Ok(_), None) => {}
        (Err(why), _) => faults.push(why.to_string()),
    }
    let damage = tidemark_store::damage_in_state(&dir.join("state"));
    let lacks_values = damage.lost_values > 0;
    if let Some(warning) = damage.warning().filter(|_| lacks_values && faults.is_empty()) {
        bail!("this node is intact, except that {warning}");
    }
    if faults.is_empty() {
        println!("Every entry and every file of the state matches its checksum");
        return Ok(());
    }
    for fault in &faults {
        println!("{fault}");
    }
    bail!("this node is damaged. Start it as usual: it repairs itself from the other members")
}

fn check_log(log: &Inspection) -> Result<Vec<String>, FormatError> {
    let mut faults = Vec::new();
    if log.meta.is_none() {
        faults.push("both copies of the term and vote are damaged".to_owned());
    }
    match &log.verdict {
        // Any relaxed node that was killed looks like this. Its runtime directory knows better.
        Verdict::Clean | Verdict::PossiblyLost { reason: Loss::CacheLost, .. } => {}
        // The mark on disk trails the last sync, so from here the two cannot be told apart.
        Verdict::Torn { path, offset } => faults.push(format!(
            "the last write, at {offset} in {}, was cut short by a crash or has been damaged",
            path.display()
        )),
        Verdict::PossiblyLost { reason, .. } => faults.push(reason.to_string()),
    }
    let mut progress = Progress::start("verifying the log", None);
    for entry in log.entries() {
        match entry {
            Ok(entry) => {
                progress.advance(entry.payload.len());
                formats::check_entry(&entry)?;
            }
            Err(why) => faults.push(why.to_string()),
        }
    }
    Ok(faults)
}

fn check_state(dir: &Path) -> Result<Position, tidemark_store::StoreError> {
    let mut progress = Progress::start("verifying the state", None);
    Ok(tidemark_store::verify_state(&dir.join("state"), |bytes| progress.advance(bytes))?.position)
}

/// The log must go on from where the state ends. A state ahead of the log counts as a snapshot.
fn check_log_continues_state(state: Position, log: &Inspection) -> Option<String> {
    let base = log.terms.base();
    if state.index < base.index {
        return Some(format!("the state ends at {state}, but the log begins after {base}"));
    }
    let term = log.terms.term(state.index).filter(|term| *term != state.term)?;
    Some(format!("the state ends at {state}, where the log has term {term}"))
}
