//! Finds the most that a stopped node's disk can still give: a state, and the entries that follow it.
//!
//! | The state | When it is chosen |
//! |---|---|
//! | The live one, or what can be read of it | Unless another gets further, or as far and loses less |
//! | The one in `damaged/`, which a node gave up when it failed to open | If it gets further |
//! | An empty one | If the log still begins at the first entry, and gets as far with less loss |
//!
//! The log is used as far as it continues that state without a gap or an unreadable entry.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidemark_kv::Effects;
use tidemark_log::{Inspection, Position, Reader, Terms};
use tidemark_replica::Membership;
use tidemark_store::{KeySpan, LostValue, ReadableState, StoreError};

use crate::error::NodeError;

/// How much of the log is read, or applied, at a time.
pub(super) const APPLY_BYTES_MAX: usize = 8 << 20;
/// A bad sector costs this much of a file that is copied.
const COPIED_BYTES_MAX: usize = 4096;

/// A state, and how far the log takes it.
pub(super) struct Remains {
    /// `None` stands for an empty state.
    pub state: Option<ReadableState>,
    /// Whether that is the node's present state, and sound, so that it need not be replaced.
    pub is_usable_as_it_is: bool,
    /// What is wrong with the node's present state.
    pub faults: Vec<StoreError>,
    /// The last entry that the state has applied.
    pub applied: Position,
    /// The last entry that can be read together with all entries before it.
    pub kept: Position,
    /// Why the log cannot be read beyond that.
    pub log_damage: Option<tidemark_log::Error>,
    /// The state's lost values, apart from those that the log replaces.
    pub lost_values: Vec<LostValue>,
}

/// The entries of a log that can be relied on, and a way to read them.
#[derive(Clone, Copy)]
pub(super) struct ReadableLog<'a> {
    pub terms: &'a Terms,
    pub reader: &'a Reader,
}

impl Remains {
    /// Reads all that could be kept. `clusters` has the ids of those that the state may be of, if the log
    /// still says. `on_bytes` is called with the size of each piece.
    pub fn find(
        state_dir: &Path,
        log: Option<ReadableLog<'_>>,
        clusters: &[u64],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, NodeError> {
        let [live, damaged] = ReadableState::databases_in(state_dir)?;
        let has_live = live.is_some();
        // The log makes up for damage only if it has an identity, since otherwise it will be moved.
        let reader = log.filter(|_| !clusters.is_empty()).map(|log| log.reader);
        let (mut candidates, mut faults) = (Vec::new(), Vec::new());
        for (path, is_live) in [(live, true), (damaged, false)] {
            let Some(path) = path else { continue };
            let state = ReadableState::read(&path, reader, on_bytes)?;
            faults.extend_from_slice(state.faults());
            if !is_foreign(&state, clusters)? {
                let is_usable_as_it_is = is_live && state.faults().is_empty();
                candidates
                    .push(Self { is_usable_as_it_is, ..Self::of(Some(state), log, on_bytes)? });
            }
        }
        if !candidates.iter().any(|it| it.is_usable_as_it_is && it.lost_values.is_empty()) {
            candidates
                .push(Self { is_usable_as_it_is: !has_live, ..Self::of(None, log, on_bytes)? });
        }
        let best = candidates.into_iter().rev().max_by_key(|it| {
            (it.kept.index, it.missing_spans().is_empty(), usize::MAX - it.lost_values.len())
        });
        Ok(Self { faults, ..best.expect("an empty state is there if no other is") })
    }

    fn of(
        state: Option<ReadableState>,
        log: Option<ReadableLog<'_>>,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, NodeError> {
        let applied = state.as_ref().map(|state| state.progress().position).unwrap_or_default();
        let mut lost_values = state.as_ref().map_or(&[][..], ReadableState::lost_values).to_vec();
        let mut lost_keys: BTreeSet<_> = lost_values.iter().map(|it| it.key.clone()).collect();
        let (mut kept, mut log_damage) = (applied, None);
        if let Some(ReadableLog { terms, reader }) = log
            && terms.term(applied.index) == Some(applied.term)
        {
            while kept.index < terms.last().index && log_damage.is_none() {
                match reader.entries(kept.index + 1, terms.last().index, APPLY_BYTES_MAX) {
                    Ok(entries) => {
                        on_bytes(entries.iter().map(|entry| entry.payload.len()).sum());
                        for effect in entries.iter().flat_map(Effects::of).flatten() {
                            lost_keys.remove(&effect.key);
                        }
                        kept = entries.last().expect("a read returns its first entry").position();
                    }
                    Err(error) if error.is_shortage() => return Err(error.into()),
                    Err(error) => log_damage = Some(error),
                }
            }
        }
        lost_values.retain(|it| lost_keys.contains(&it.key));
        let (is_usable_as_it_is, faults) = (false, Vec::new());
        Ok(Self { state, is_usable_as_it_is, faults, applied, kept, log_damage, lost_values })
    }

    /// The spans of keys in which rows could not be read.
    pub fn missing_spans(&self) -> Vec<KeySpan> {
        self.state.as_ref().map(ReadableState::missing_spans).unwrap_or_default()
    }
}

/// The last membership that a state has applied, if that can be read.
pub(super) fn membership_of(state: &ReadableState) -> Result<Option<Membership>, StoreError> {
    Ok(state.membership()?.and_then(|it| Membership::decode(&it.payload).ok()))
}

/// Whether the state is of another cluster than the log. Beside a gap, an old membership proves nothing.
fn is_foreign(state: &ReadableState, clusters: &[u64]) -> Result<bool, StoreError> {
    let cluster = membership_of(state)?.and_then(|it| it.cluster);
    let is_other = cluster.is_some_and(|it| !clusters.contains(&it.cluster_id));
    Ok(is_other && !clusters.is_empty() && state.missing_spans().is_empty())
}

/// The directory in `log_dir` to which the next log is set aside.
pub(super) fn next_aside(log_dir: &Path) -> io::Result<PathBuf> {
    let mut highest = 0;
    for entry in fs::read_dir(log_dir)? {
        let number = match entry?.file_name().to_str().and_then(|it| it.strip_prefix("aside")) {
            Some("") => Some(1),
            suffix => suffix.and_then(|it| it.strip_prefix('.')?.parse().ok()),
        };
        highest = highest.max(number.unwrap_or(0));
    }
    Ok(log_dir.join(if highest == 0 { "aside".into() } else { format!("aside.{}", highest + 1) }))
}

/// Sets a copy of the log aside, and leaves the log in place.
///
/// If the log were moved, a crash could leave a state with uncommitted entries on a disk that does not say
/// that it is a seed. Segments before the tail never change, so they are linked.
pub(super) fn copy_log_aside(log_dir: &Path, log: &Inspection) -> io::Result<()> {
    let aside = next_aside(log_dir)?;
    fs::create_dir(&aside)?;
    for entry in fs::read_dir(log_dir)? {
        let from = entry?.path();
        let to = aside.join(from.file_name().expect("an entry has a name"));
        let is_sealed = from.extension().is_some_and(|it| it == "seg")
            && log.tail.as_ref().is_none_or(|tail| from < tail.path);
        if is_sealed {
            fs::hard_link(&from, &to)?;
        } else if from.is_file() {
            copy_what_can_be_read(&from, &to)?;
        }
    }
    File::open(&aside)?.sync_all()?;
    File::open(log_dir)?.sync_all()
}

fn copy_what_can_be_read(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (File::open(from)?, File::create_new(to)?);
    let (len, mut output) = (from.metadata()?.len(), io::BufWriter::with_capacity(1 << 20, &to));
    for offset in (0..len).step_by(COPIED_BYTES_MAX) {
        let mut block = vec![0; COPIED_BYTES_MAX.min((len - offset) as usize)];
        if from.read_exact_at(&mut block, offset).is_err() {
            block.fill(0);
        }
        output.write_all(&block)?;
    }
    output.flush()?;
    to.sync_all()
}
