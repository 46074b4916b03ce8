//! Answers the requests of a peer or a backup that fetches this state.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_kv::View;
use tidemark_log::Index;

use super::Store;
use crate::database::Database;
use crate::error::StoreError;
use crate::repair::scrub::Scrub;
use crate::transfer::{Donors, StateReply, StateRequest, Summary, logged_entries};

/// How long a donor waits to have applied the index that is asked for, and how often it looks.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

impl Store {
    /// Whether it keeps the checkpoint of that name.
    pub fn has_checkpoint(&self, id: u64) -> bool {
        self.checkpoints.has(id)
    }

    /// Identifies this state's tables. It changes when the state is replaced.
    pub fn source(&self) -> u64 {
        self.view.read().database().source
    }

    /// Answers a request. This blocks, at most for as long as a snapshot takes.
    pub fn answer(&self, request: &StateRequest) -> StateReply {
        self.try_to_answer(request).unwrap_or_else(|error| StateReply::Declined(error.to_string()))
    }

    fn try_to_answer(&self, request: &StateRequest) -> Result<StateReply, StoreError> {
        let given_up = || StoreError::donor("it has given up its checkpoint, or has restarted");
        Ok(match *request {
            // Values are given even if the rows have failed.
            StateRequest::Values(checkpoint, ref request) => {
                self.checkpoints.note_used(checkpoint);
                let view = self.view();
                let (database, applied) = (view.database(), view.applied().index);
                let reply = database.blobs.answer(request, applied, &database.rocks);
                StateReply::Values(reply.map_err(|error| database.fail_if_damage(error))?)
            }
            StateRequest::Summary { after, at_least } => {
                let database = self.database_to_give(at_least.unwrap_or_default())?;
                if at_least.is_some() {
                    database.rocks.flush_and_wait()?;
                }
                let snapshot = database.rocks.snapshot_progress();
                StateReply::Summary(Summary {
                    snapshot: snapshot
                        .map_err(|error| database.fail_if_damage(error))?
                        .position
                        .index,
                    value_bytes: database.blobs.live_bytes_after(Index(0)),
                    later_bytes: database.blobs.live_bytes_after(after),
                    table_bytes: database.rocks.property("rocksdb.live-sst-files-size"),
                    log_bytes: self.factory.context.log_bytes_after(after),
                })
            }
            StateRequest::Checkpoint(id, at_least) => {
                let database = self.database_to_give(at_least)?;
                StateReply::Checkpoint(self.checkpoints.create(id, &database, &self.factory)?)
            }
            StateRequest::Piece { checkpoint, file: place, offset } => {
                if let Some(piece) = self.checkpoints.read_raw(checkpoint, place, offset) {
                    return piece.map(StateReply::Piece);
                }
                let file = self.checkpoints.file(checkpoint, place).ok_or_else(given_up)?;
                let piece = self.checkpoints.read((checkpoint, place as usize), &file, offset);
                StateReply::Piece(piece.inspect_err(|_| self.check_file(checkpoint, file))?)
            }
            StateRequest::Rows(ref request) => {
                let check_table = |error: &StoreError| {
                    if let Some(file) = self.checkpoints.file_named_in(request.checkpoint(), error)
                    {
                        self.check_file(request.checkpoint(), file);
                    }
                };
                let reply = self
                    .checkpoints
                    .read_rows(request, &self.factory.context.config.scheduler)
                    .ok_or_else(given_up)?;
                StateReply::Rows(reply.inspect_err(check_table)?)
            }
            StateRequest::Differences(ref ranges) => {
                self.factory.differences.adopt(ranges)?;
                StateReply::Differences
            }
            StateRequest::IsReconciled => {
                self.check_rows_agree()?;
                StateReply::IsReconciled(self.is_reconciled())
            }
            StateRequest::Page(ref from) => StateReply::Page(
                self.unopened().map_or_else(|| self.view().page(from), |it| it.page(from)),
            ),
            StateRequest::Entries { first, last, with_cut_off } => {
                StateReply::Entries(logged_entries(&self.factory, first..=last, with_cut_off)?)
            }
            StateRequest::RawFiles(id) => StateReply::RawFiles(self.checkpoints.create_raw(
                id,
                &self.database(),
                &self.factory,
            )?),
            StateRequest::Release(id, suspect) => {
                if let Some(file) = suspect.and_then(|place| self.checkpoints.file(id, place)) {
                    self.check_file(id, file);
                }
                self.checkpoints.release(id)?;
                StateReply::Released
            }
        })
    }

    #[cfg(test)]
    pub(crate) fn expire_checkpoints_at(&self, now: Instant) {
        self.checkpoints.expire(now, None).unwrap();
    }

    /// The live database, if it is sound, and has applied `at_least` or does so in a moment.
    fn database_to_give(&self, at_least: Index) -> Result<Arc<Database>, StoreError> {
        let began = Instant::now();
        let mut view = self.view();
        while view.applied().index < at_least {
            if began.elapsed() > CATCH_UP_WAIT_MAX {
                let applied = view.applied().index;
                return Err(StoreError::donor(format!(
                    "it has applied {applied} and {at_least} is needed"
                )));
            }
            std::thread::sleep(CATCH_UP_POLL);
            view = self.view();
        }
        view.database().rocks.check()?;
        Ok(view.database().clone())
    }

    /// Verifies the state's own link to a table that a checkpoint could not give, if it still has one.
    /// [`Self::poll`] then reports a bad one.
    ///
    /// If the state has been replaced since, its table of that name is another one, and would fail.
    fn check_file(&self, checkpoint: u64, file: crate::FileInfo) {
        let database = self.database();
        if !self.checkpoints.is_of(checkpoint, database.source) {
            return;
        }
        let mut scrub = Scrub::of_files(&database, vec![file]);
        while let Ok(Some(_)) = scrub.step() {}
    }
}

/// A store is the only donor of whoever has it at hand.
impl Donors for Store {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        Ok(self.answer(request))
    }

    fn local_checkpoint(&self, id: u64) -> Option<PathBuf> {
        Some(self.checkpoints.path(id))
    }
}
