//! Lets a backup answer as a member would, so that a restore is a fetch.
//!
//! A backup may share files with earlier ones, and so hold many values that have since been replaced. The disk that
//! it came from may have no room for those. A fetch takes only the live values, and checks each on the way.

use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rust_rocksdb::DB;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::backup::Backup;
use super::call::{StateReply, StateRequest, Summary};
use super::donors::Donors;
use super::listing::{Listing, is_of_blobs};
use crate::blobs::{BlobContext, BlobStore, BlobTombstones, Holding, ValueReply, ValueRequest};
use crate::error::{At, StoreError};
use crate::files::checksum::PIECE_BYTES;
use crate::rows::rocks::scan::replaced_blobs;

/// Is told the size of each piece that is copied.
type OnBytes<'a> = &'a mut (dyn FnMut(usize) + Send);

/// A backup that answers as a member would.
pub(crate) struct BackupDonor<'a> {
    backup: &'a Backup,
    /// Its files, apart from those of the values.
    checkpoint: Listing,
    rows: DB,
    values: BlobStore,
    on_bytes: Mutex<OnBytes<'a>>,
    failure: Mutex<Option<StoreError>>,
}

impl<'a> BackupDonor<'a> {
    pub fn open(backup: &'a Backup, on_bytes: OnBytes<'a>) -> Result<Self, StoreError> {
        let (path, mut checkpoint) = (backup.path(), backup.listing().clone());
        checkpoint.files.retain(|file| !is_of_blobs(&file.name));
        backup.verify_small_files()?;
        let context = BlobContext::of_stopped(backup.disk(), path);
        Ok(Self {
            backup,
            checkpoint,
            rows: backup.rows()?,
            values: BlobStore::of_backup(path, Arc::new(context))?,
            on_bytes: Mutex::new(on_bytes),
            failure: Mutex::new(None),
        })
    }

    /// Why it could not answer a request. A fetch knows only the words of that.
    pub fn into_failure(self) -> Option<StoreError> {
        self.failure.into_inner()
    }

    fn index(&self) -> Index {
        self.checkpoint.progress.position.index
    }

    fn answer(&self, request: &StateRequest) -> Result<StateReply, StoreError> {
        Ok(match *request {
            StateRequest::Summary { after, .. } => StateReply::Summary(Summary {
                snapshot: self.index(),
                value_bytes: self.values.live_bytes_after(Index(0)),
                later_bytes: self.values.live_bytes_after(after),
                table_bytes: self.checkpoint.bytes(),
                log_bytes: None,
            }),
            StateRequest::Checkpoint(..) => StateReply::Checkpoint(self.checkpoint.clone()),
            StateRequest::Values(_, ref request) => StateReply::Values(self.values(request)?),
            StateRequest::Piece { file, offset, .. } => {
                StateReply::Piece(self.piece(file, offset)?)
            }
            StateRequest::Release(_, suspect) => {
                if let Some(place) = suspect {
                    self.checkpoint.files[place as usize].read_through(self.backup.path())?;
                }
                StateReply::Released
            }
            _ => StateReply::Declined("a backup gives only its whole state".into()),
        })
    }

    fn piece(&self, place: u64, offset: u64) -> Result<Bytes, StoreError> {
        let file = &self.checkpoint.files[place as usize];
        let path = self.backup.path().join(&file.name);
        let mut piece = vec![0; PIECE_BYTES.min((file.size - offset) as usize)];
        File::open(&path).and_then(|it| it.read_exact_at(&mut piece, offset)).at(&path)?;
        self.on_bytes.lock()(piece.len());
        Ok(piece.into())
    }

    /// A fetch goes on without a value that its donor lacks. A restore may do so only if the backup records that loss.
    fn values(&self, request: &ValueRequest) -> Result<ValueReply, StoreError> {
        let fault = |ids: &_, detail: String| {
            let found = self.values.find_fault(ids);
            found.unwrap_or_else(|| StoreError::damaged(self.backup.path(), detail))
        };
        let mut reply = self.values.answer(request, self.index(), self)?;
        match (request, &mut reply) {
            (ValueRequest::Values(wanted), ValueReply::Values(holdings)) => {
                for (&(id, len), holding) in wanted.iter().zip(holdings) {
                    match holding {
                        Holding::Intact(_) => self.on_bytes.lock()(len as usize),
                        _ if self.values.is_recorded_as_missing(id) => *holding = Holding::Lost,
                        _ => Err(fault(
                            &(id..=id),
                            format!("a value of revision {} cannot be read", id.index),
                        ))?,
                    }
                }
            }
            (ValueRequest::Slots { ids, .. }, reply)
                if !matches!(reply, ValueReply::Slots(Holding::Intact(_))) =>
            {
                Err(fault(ids, "a list of its values cannot be read".into()))?;
            }
            _ => {}
        }
        Ok(reply)
    }
}

impl Donors for BackupDonor<'_> {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        self.answer(request).map_err(|error| self.failure.lock().get_or_insert(error).to_string())
    }
}

/// A backup is only read, so nothing in it is repaired or collected.
impl BlobTombstones for BackupDonor<'_> {
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError> {
        let replaced = replaced_blobs(&self.rows, first, last)?;
        Ok(replaced.into_iter().map(|id| (id, self.index())).collect())
    }

    fn referenced(
        &self,
        _: &RangeInclusive<ValueId>,
    ) -> Result<Vec<(ValueId, u32, u64)>, StoreError> {
        Err(StoreError::donor("a backup is not repaired"))
    }

    fn delete(&self, _: &[ValueId]) -> Result<(), StoreError> {
        Err(StoreError::donor("a backup is not collected"))
    }

    fn has_failed(&self) -> bool {
        false
    }

    fn note_rewrite(&self, _copied_bytes: u64) {}
}
