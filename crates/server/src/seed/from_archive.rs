//! Takes a state to some point of an archive, for a restore, an export or a new standby.

use std::fs;
use std::path::Path;

use tidemark_archive::{Archive, ArchiveError, Target};
use tidemark_log::Index;
use tidemark_store::{Backup, Store};

use super::refused;
use crate::config::ARCHIVE_WORK;
use crate::error::NodeError;

/// Judges the base of an archive once its tables are here, and before its values are copied.
pub type CheckBase<'a> = &'a dyn Fn(&Backup) -> Result<(), String>;

/// How far a restore from an archive has got.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// So many more bytes of the base are here.
    Copied(usize),
    /// The entries up to this one have been applied.
    Applied(Index),
}

/// Takes the `store` in `state_dir` to `target`. It must be empty, or be what an earlier call with that archive has left.
pub fn fill_state(
    archive: &Archive,
    target: &Target,
    (store, state_dir): (&Store, &Path),
    check: CheckBase<'_>,
    on_step: &mut (dyn FnMut(Step) + Send),
) -> Result<(), NodeError> {
    let work = state_dir.join(ARCHIVE_WORK);
    let unusable = |why: ArchiveError| refused(&why.to_string());
    if store.progress().position.index < target.base.index {
        // The restore counts the tables a second time.
        let mut early_bytes = 0;
        let mut on_table = |bytes| {
            early_bytes += bytes;
            on_step(Step::Copied(bytes));
        };
        let base = archive.open_base(target, store.memory_bytes(), &work, &mut on_table);
        let base = base.map_err(unusable)?.expect("only the empty state has no objects");
        check(&base).map_err(|why| refused(&why))?;
        store.restore(&base, &mut |bytes| {
            on_step(Step::Copied(bytes.saturating_sub(early_bytes)));
            early_bytes = early_bytes.saturating_sub(bytes);
        })?;
    }
    if work.exists() {
        fs::remove_dir_all(&work)?;
    }
    on_step(Step::Applied(store.progress().position.index));
    archive.replay(target, store, &mut |index| on_step(Step::Applied(index))).map_err(unusable)
}
