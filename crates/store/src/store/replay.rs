//! Takes a state forward through committed entries that come from outside its log, such as an archive's.
//!
//! *No entry is applied before its whole run has been proved to continue this state.* A snapshot may happen at any
//! moment, so a state that had applied a foreign entry could not be told from a right one afterwards.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use tidemark_kv::{Progress, has_corrupt_effects, link, writes_of};
use tidemark_log::{Entry, Index};
use tidemark_mutant::mutant;

use super::Store;
use crate::error::{At, StoreError};

/// So many entries are applied at a time. Their rows then still fit into the processor's cache.
const BATCH_ENTRIES_MAX: usize = 1024;

/// Committed entries that follow each other.
#[derive(Clone, Debug)]
pub struct Run {
    /// The entries.
    pub entries: Vec<Entry>,
    /// The [running hash](Progress::hash) of a state that has applied the last of them. Without it, only their
    /// links are checked, and the caller must have proved that the first new entry links to the state's last.
    pub hash: Option<u64>,
}

impl Store {
    /// Applies the entries of `runs` up to `until`, and takes a snapshot. The runs may begin before the state ends,
    /// and go on beyond `until`. After an error, the state has applied only entries that were proved.
    pub fn replay(
        &self,
        runs: impl Iterator<Item = Result<Run, String>> + Send,
        until: Index,
        on_progress: &mut dyn FnMut(Progress),
    ) -> Result<Progress, StoreError> {
        let start = self.progress();
        if start.position.index > until {
            let applied = start.position.index;
            return Err(StoreError::donor(format!(
                "the state is at entry {applied}, beyond {until}"
            )));
        }
        thread::scope(|scope| {
            let (proved, to_apply) = sync_channel(1);
            let prover = thread::Builder::new().name("replay".into());
            let prover = prover.spawn_scoped(scope, move || prove_all(runs, start, until, &proved));
            let prover = prover.at(self.directory.root())?;
            for entries in to_apply {
                entries.chunks(BATCH_ENTRIES_MAX).try_for_each(|it| self.apply(it).map(drop))?;
                self.poll()?;
                on_progress(self.progress());
            }
            prover.join().expect("a proof does not panic")
        })?;
        self.snapshot_and_wait()?;
        Ok(self.progress())
    }
}

/// Sends the entries after `progress` and up to `until`, a run at a time.
fn prove_all(
    mut runs: impl Iterator<Item = Result<Run, String>>,
    mut progress: Progress,
    until: Index,
    proved: &SyncSender<Vec<Entry>>,
) -> Result<(), StoreError> {
    let mut previous_hash = None;
    while progress.position.index < until {
        let reached = progress.position.index;
        let ended = || format!("the entries end at {reached}, before {until}");
        let Run { mut entries, hash } =
            runs.next().unwrap_or_else(|| Err(ended())).map_err(StoreError::donor)?;
        entries.drain(..entries.iter().take_while(|it| it.index <= reached).count());
        if entries.is_empty() {
            continue;
        }
        for entry in &entries {
            check_follows(entry, progress, previous_hash.replace(link::hash_of(entry)))
                .map_err(|why| StoreError::donor(format!("entry {} {why}", entry.index)))?;
            progress.advance(writes_of(entry));
        }
        if !is_of_this_history(progress, hash) {
            let last = progress.position.index;
            return Err(StoreError::donor(format!(
                "the entries {} to {last} are damaged, or of another history than the state",
                reached + 1
            )));
        }
        entries.retain(|entry| entry.index <= until);
        if proved.send(entries).is_err() {
            break;
        }
    }
    Ok(())
}

/// `previous_hash` is that of the entry which `progress` ends with, unless only the state has seen that.
fn check_follows(
    entry: &Entry,
    progress: Progress,
    previous_hash: Option<u64>,
) -> Result<(), String> {
    let (last, link) = (progress.position, link::split(&entry.payload).0);
    if entry.index != last.index + 1 || entry.term < last.term {
        Err(format!(
            "of term {} cannot follow entry {} of term {}",
            entry.term, last.index, last.term
        ))
    } else if link.zip(previous_hash).is_some_and(|(link, hash)| link != hash) {
        Err("links to another entry than the one before it".to_owned())
    } else if has_corrupt_effects(entry.kind, &entry.payload) {
        Err("fails its checksums".to_owned())
    } else {
        Ok(())
    }
}

/// A run counts only if it leads from this very state to the running hash that its writer had.
///
/// A cluster is rolled back, and sells to Bob the slot that its base has sold to Alice. Its later entries have the
/// right indexes, terms and links among themselves. If they were replayed over that base, the state would be of neither history.
fn is_of_this_history(reached: Progress, announced_hash: Option<u64>) -> bool {
    mutant!(ReplayOtherHistory => return true);
    announced_hash.is_none_or(|hash| hash == reached.hash)
}
