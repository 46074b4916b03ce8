//! `tidemark verify`: reads all of a stopped node, or of a backup, and changes nothing.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tidemark_archive::Archive;
use tidemark_archive::snapshot::Snapshot;
use tidemark_log::{Inspection, Log, Loss, Position, RealDisk, Verdict};
use tidemark_server::formats::{self, Entries, FormatError};
use tidemark_server::seed::refuse_if_unfinished;
use tidemark_store::{
    Backup, FormatFileStatus, ReadableState, StoreConfig, StoreError, check_state_format,
    list_of_differences,
};
use tidemark_task::outln;

use crate::backup::{differing, list, list_rows, work_dir};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    /// A stopped node's --data-dir, a backup, or a file of `etcdctl snapshot save`
    dir: PathBuf,
}

pub fn run(Args { dir }: &Args) -> anyhow::Result<()> {
    if dir.is_file() {
        let (snapshot, parent) = (open_snapshot(dir)?, std::env::temp_dir());
        let work = work_dir::create_in(&parent)
            .with_context(|| format!("cannot write in {}", parent.display()))?;
        return check_backup(&snapshot.unpack(StoreConfig::for_tool().memory_bytes, work.path())?);
    }
    if dir.join(Backup::LISTING).exists() {
        return check_backup(&Backup::load(dir)?);
    }
    ensure!(!Archive::is_in(dir), "this is an archive: use `tidemark archive verify`");
    refuse_if_unfinished(dir)?;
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
    faults.extend(check_emptied_logs(dir)?);
    let state = read_state(dir)?;
    let mut lost = &[][..];
    if let Some(state) = &state {
        faults.extend(state.faults().iter().map(StoreError::cause));
        if state.needs_repair() {
            faults
                .push("the state's CURRENT file was cut off by a crash or has been damaged".into());
        }
        lost = state.lost_values();
    }
    let applied = state.as_ref().map(|it| it.progress().position).unwrap_or_default();
    let gap = log.and_then(|log| check_log_continues_state(applied, &log));
    if let Some(gap) = gap.as_ref().filter(|_| faults.is_empty() && was_fetching_state(dir)) {
        bail!(
            "this node is intact, but incomplete: it was stopped while it fetched the state, and {gap}. \
             Start it as usual, and it goes on"
        );
    }
    faults.extend(gap);
    if faults.is_empty() && !lost.is_empty() {
        bail!("this node is intact, except that it lacks {}", list(lost));
    }
    if let Some(list) = list_of_differences(&dir.join("state")).filter(|_| faults.is_empty()) {
        bail!(
            "this node is intact, but the rows in {} differ from another member's",
            list.display()
        );
    }
    if faults.is_empty() {
        state.as_ref().map_or(Ok(()), check_leases)?;
        outln!("Every entry and every file of the state matches its checksum");
        return Ok(());
    }
    for fault in &faults {
        outln!("{fault}");
    }
    bail!(
        "this node is damaged. Start it as usual: it repairs itself from the other members. If there are \
           none, `tidemark recover` says what can be rescued"
    )
}

fn check_leases(state: &ReadableState) -> anyhow::Result<()> {
    let broken: Vec<_> = state.broken_leases()?.iter().map(|id| format!("{id:x}")).collect();
    ensure!(
        broken.is_empty(),
        "this node is intact, but these leases or their keys will never end: {}. A rescue by version 0.1 \
         can leave that. Revoke them, and delete any keys that still name them",
        broken.join(", ")
    );
    Ok(())
}

/// A node that has fallen behind follows the leader's log at once, and fetches the state before it meanwhile.
fn was_fetching_state(dir: &Path) -> bool {
    dir.join("log/emptied").read_dir().is_ok_and(|mut it| it.next().is_some())
        || dir.join("state/incoming").exists()
}

fn check_log(log: &Inspection) -> Result<Vec<String>, FormatError> {
    let mut faults = Vec::new();
    for path in &log.unreadable_copies {
        faults.push(format!("{} is missing or damaged", path.display()));
    }
    if log.meta.is_none() {
        faults.push("both copies of the term and vote are damaged".to_owned());
    }
    faults.extend(check_entries(log)?);
    Ok(faults)
}

/// A node that is fetching a state may have its only copy of some entries in a log that it has emptied.
fn check_emptied_logs(dir: &Path) -> Result<Vec<String>, FormatError> {
    let logs = match Log::emptied(&(Arc::new(RealDisk) as _), &dir.join("log")) {
        Ok(logs) => logs,
        Err(why) => return Ok(vec![why.to_string()]),
    };
    let mut faults = Vec::new();
    for log in logs {
        // It never had a term and a vote.
        let is_list = |path: &&PathBuf| path.file_stem().is_some_and(|stem| stem == "list");
        let lists = log.unreadable_copies.iter().filter(is_list);
        faults.extend(lists.map(|path| format!("{} is missing or damaged", path.display())));
        faults.extend(check_entries(&log)?);
    }
    Ok(faults)
}

fn check_entries(log: &Inspection) -> Result<Vec<String>, FormatError> {
    let mut faults = Vec::new();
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

fn read_state(dir: &Path) -> Result<Option<ReadableState>, StoreError> {
    let mut progress = Progress::start("verifying the state", None);
    let [live, _] = ReadableState::databases_in(&dir.join("state"))?;
    live.map(|live| ReadableState::read(&live, &[], &mut |bytes| progress.advance(bytes)))
        .transpose()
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

/// Opens a file of `etcdctl snapshot save`, and checks its hash.
pub fn open_snapshot(path: &Path) -> anyhow::Result<Snapshot> {
    let mut progress = Progress::start("reading", path.metadata().ok().map(|it| it.len()));
    let opened = Snapshot::open(path, &mut |bytes| progress.advance(bytes));
    opened.with_context(|| format!("cannot use {}", path.display()))
}

fn check_backup(backup: &Backup) -> anyhow::Result<()> {
    let lost = crate::backup::verify(backup)?;
    let last = backup.listing().progress.position;
    let values = (!lost.is_empty()).then(|| list(&lost));
    let rows = list_rows(&backup.losses()?);
    let lacking: Vec<_> = values.into_iter().chain(rows).collect();
    let lacks = lacking.join(". It also lacks ");
    if differing::is_marked(backup.path())? {
        let also = if lacking.is_empty() { "" } else { ". It also lacks " };
        bail!("the backup restores up to {last}, but {}{also}{lacks}", differing::WARNING);
    }
    ensure!(lacking.is_empty(), "the backup restores up to {last}, but it lacks {lacks}");
    outln!("The backup is whole, as of revision {}. It holds everything up to {last}", last.index);
    Ok(())
}
