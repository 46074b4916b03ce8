//! Finds the changes of users that a restore would undo, and that its quarantine cannot make up for.

use tidemark_core::archive::Manifest;
use tidemark_kv::auth::Policy;
use tidemark_kv::{Effects, Table};
use tidemark_log::Index;

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::runs::AHEAD_BYTES_MAX;

/// What the runs after a restore's target say.
#[derive(Debug, Default)]
pub struct LaterLogins {
    /// The entry since which users have been on, or root has had another password.
    pub closed_at: Option<Index>,
    /// The first object that could not be read. The others have been read all the same.
    pub unread: Option<ArchiveError>,
    /// Whether a later base has writes that no run has. Its users are not read, since that takes all of its tables.
    pub has_gap: bool,
}

impl Archive {
    /// Reads every run after the entry `target`, at which the users were `restored`.
    pub fn later_logins(
        &self,
        manifest: &Manifest,
        target: Index,
        restored: &Policy,
    ) -> LaterLogins {
        let (mut found, mut later) = (LaterLogins::default(), restored.clone());
        let mut next = target + 1;
        for run in self.read_runs(&manifest.spans, target + 1..=Index(u64::MAX), AHEAD_BYTES_MAX) {
            let entries = match run {
                Ok((_, entries)) => entries,
                Err(error) => {
                    found.unread.get_or_insert(error);
                    continue;
                }
            };
            for entry in entries.iter().filter(|it| it.index > target) {
                found.has_gap |= entry.index != next;
                next = entry.index + 1;
                for effect in Effects::of(entry).flatten().filter(|it| it.table == Table::Auth) {
                    later.apply(&effect.key, effect.content.as_ref().map(|(_, value)| &value[..]));
                    let since = found.closed_at.unwrap_or(entry.index);
                    found.closed_at = restored.is_more_open_than(&later).then_some(since);
                }
            }
        }
        found.has_gap |= manifest.bases.iter().any(|it| it.index >= next);
        found
    }
}
