//! Takes a base, and builds a state from a base and its runs. The store does the work, and this lends it the objects.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::archive::{Base, ObjectId};
use tidemark_kv::link;
use tidemark_log::{Index, Position};
use tidemark_store::{
    Backup, Donors, FetchPlan, Objects, Run, Sink, StateReply, StateRequest, Store, StoreConfig,
    StoreError, StoredBackup,
};

use crate::archive::{Archive, patiently};
use crate::error::ArchiveError;
use crate::format::base_object_name;
use crate::ledger::{Ledger, unix_millis};
use crate::runs::AHEAD_BYTES_MAX;
use crate::target::Target;

/// How long a checkpoint may take to become durable on a majority.
const TIDEMARK_WAIT_MAX: Duration = Duration::from_secs(30);
const TIDEMARK_POLL: Duration = Duration::from_millis(20);
/// A base that fails goes on once more for each time that it has sent this much, up to a limit. A small one is not worth
/// keeping, and its failure should let another member step in.
const BYTES_PER_RESUMPTION: u64 = if cfg!(test) { 1 } else { 1 << 30 };
const RESUMPTIONS_MAX: u64 = 16;
/// The pause before it goes on doubles between these, so all of them outlast an outage of about two hours.
const RESUME_PAUSE_MIN: Duration = Duration::from_millis(if cfg!(test) { 1 } else { 5000 });
const RESUME_PAUSE_MAX: Duration = RESUME_PAUSE_MIN.saturating_mul(120);
/// How often a base says how far it has come.
const REPORT_INTERVAL: Duration = Duration::from_mins(5);
const OUTPACED: &str = "the archive's new base hardly gains on the cluster's writes, so it may take days. It needs \
    three times their rate from this node's disk, its --background-rate and its link to the archive";

impl Objects for Archive {
    fn get(&self, id: &[u8; 32]) -> Result<Bytes, String> {
        self.object(&base_object_name(ObjectId(*id)), ObjectId(*id)).map_err(|why| why.to_string())
    }
}

impl Archive {
    pub(crate) fn stored(&self, id: ObjectId) -> Result<StoredBackup, ArchiveError> {
        let name = base_object_name(id);
        Ok(StoredBackup::decode(&self.object(&name, id)?, Path::new(&name))?)
    }

    pub(crate) fn objects_of_base(&self, id: ObjectId) -> Result<Vec<ObjectId>, ArchiveError> {
        Ok(self.stored(id)?.objects().iter().copied().map(ObjectId).collect())
    }

    /// Fetches the tables of the target's base into `work`, unless that base is the empty state. Its values stay here.
    /// It is read for a store with `memory_bytes`.
    pub fn open_base(
        &self,
        target: &Target,
        memory_bytes: usize,
        work: &Path,
        on_bytes: &mut (dyn FnMut(usize) + Send),
    ) -> Result<Option<Backup>, ArchiveError> {
        let Some(id) = target.base.object else { return Ok(None) };
        let stored = self.stored(id)?;
        if stored.listing().progress.position.index != target.base.index {
            return Err(ArchiveError::Damaged(
                base_object_name(id),
                "it is of another revision than the manifest says",
            ));
        }
        Ok(Some(stored.open((Arc::new(self.clone()), memory_bytes), work, on_bytes)?))
    }

    /// Takes `store` to the target, from its base or from wherever an earlier call with that base has got.
    pub fn replay(
        &self,
        target: &Target,
        store: &Store,
        on_index: &mut dyn FnMut(Index),
    ) -> Result<(), ArchiveError> {
        let Base { index: base_index, hash: base_hash, .. } = target.base;
        let applied = store.progress().position.index;
        assert!(applied >= base_index, "the base has been restored");
        let ahead_bytes = AHEAD_BYTES_MAX.min(store.memory_bytes() as u64 / 8);
        let runs =
            self.read_runs(&target.spans, applied + 1..=target.index, ahead_bytes).map(|run| {
                let (span, entries) = run.map_err(|why| why.to_string())?;
                if crate::verify::contradicts(&entries, base_index, base_hash) {
                    return Err(format!(
                        "{} is of another history than its base",
                        crate::format::span_name(&span)
                    ));
                }
                Ok(Run { entries, hash: None })
            });
        store.replay(runs, target.index, &mut |progress| on_index(progress.position.index))?;
        Ok(())
    }
}

/// One try to add a base.
pub(crate) struct BaseUpload {
    pub archive: Archive,
    pub ledger: Arc<dyn Ledger>,
    /// Holds the tables, and stands for the values. It is deleted before and after.
    pub work: PathBuf,
    pub born: u64,
    pub is_cancelled: Arc<AtomicBool>,
    /// The last checkpoint, and what the base would say of it.
    pub checkpoint: Mutex<Option<Base>>,
    pub sent: Mutex<Sent>,
}

/// How far a base has come.
#[derive(Default)]
pub(crate) struct Sent {
    bytes: u64,
    /// When that was last reported, and what it was then.
    reported: Option<(Instant, u64)>,
    /// Whether it has been found to gain little on the writes.
    is_outpaced: bool,
}

impl BaseUpload {
    /// Uploads what the `earlier` base lacks of a state that has applied `at_least`.
    pub fn run(
        self,
        at_least: Index,
        earlier: Option<ObjectId>,
        config: &StoreConfig,
    ) -> Result<Base, ArchiveError> {
        let unusable = |why: &ArchiveError| tracing::warn!("the new base sends everything: {why}");
        let earlier = match earlier.map(|id| self.archive.stored(id)) {
            Some(Err(why @ ArchiveError::Unavailable(_))) => return Err(why),
            earlier => earlier.and_then(|it| it.inspect_err(unusable).ok()),
        };
        // What the new base takes over must still be there.
        let earlier = match earlier {
            Some(earlier) => self
                .archive
                .check_has_objects(&earlier)?
                .inspect_err(unusable)
                .ok()
                .map(|()| earlier),
            None => None,
        };
        let (this, plan) = (Arc::new(self), FetchPlan { at_least, ..FetchPlan::default() });
        this.delete_work()?;
        let stored = this.resuming(|| {
            let (sink, config) = (this.clone(), config.clone());
            Store::back_up_to(&*this, plan, sink, earlier.as_ref(), &this.work, config)
        });
        let (deleted, stored) = (this.delete_work(), stored?);
        let base = this.checkpoint.lock().expect("a backup has a checkpoint");
        assert_eq!(base.index, stored.listing().progress.position.index);
        this.archive.check_has_objects(&stored)??;
        let object = this.put(stored.encode().into()).map_err(ArchiveError::Unavailable)?;
        deleted.map(|()| Base {
            bytes: stored.listing().bytes(),
            object: Some(ObjectId(object)),
            ..base
        })
    }

    /// Repeats an `upload` that fails, which then keeps the values that it has sent.
    ///
    /// Those are born under this base, and no sweep deletes them while its basing stands. Once that is lost, the base
    /// is never added. So only this process can go on with them: to a later one they are dead.
    fn resuming<T>(&self, upload: impl Fn() -> Result<T, StoreError>) -> Result<T, StoreError> {
        let (mut resumptions, mut pause) = (0, RESUME_PAUSE_MIN);
        loop {
            *self.checkpoint.lock() = None;
            let outcome = upload();
            let earned = RESUMPTIONS_MAX.min(self.sent.lock().bytes / BYTES_PER_RESUMPTION);
            match &outcome {
                Err(why) if resumptions < earned && self.check_may_go_on().is_ok() => {
                    tracing::warn!("the archive's new base goes on in {pause:?}, after: {why}");
                }
                _ => return outcome,
            }
            let due = Instant::now() + pause;
            while Instant::now() < due {
                if self.is_cancelled.load(Relaxed) {
                    return outcome;
                }
                std::thread::sleep(TIDEMARK_POLL);
            }
            (resumptions, pause) = (resumptions + 1, RESUME_PAUSE_MAX.min(2 * pause));
        }
    }

    fn delete_work(&self) -> Result<(), ArchiveError> {
        match std::fs::remove_dir_all(&self.work) {
            Err(why) if why.kind() != std::io::ErrorKind::NotFound => {
                Err(ArchiveError::Refused(format!("cannot delete {}: {why}", self.work.display())))
            }
            _ => Ok(()),
        }
    }

    fn check_may_go_on(&self) -> Result<(), String> {
        if self.is_cancelled.load(Relaxed) {
            return Err("it was given up".to_owned());
        }
        self.ledger.check_room(&self.work)
    }

    /// Waits until a checkpoint may be archived, and reads the hash of its last entry while the log has that.
    ///
    /// A relaxed node applies entries that a power cut can still undo. Its cluster would then put others in their place.
    fn describe(&self, position: Position) -> Result<Base, String> {
        let (index, millis, began) = (position.index, unix_millis(), Instant::now());
        while self.ledger.standing().is_none_or(|it| it.limit() < index) {
            if began.elapsed() > TIDEMARK_WAIT_MAX {
                return Err(format!(
                    "revision {} is not known to be durable on a majority",
                    index.0
                ));
            }
            self.check_may_go_on()?;
            std::thread::sleep(TIDEMARK_POLL);
        }
        let entry = self.ledger.entries(index..=index, 0)?.pop();
        if entry.as_ref().is_some_and(|it| it.term != position.term) {
            return Err(format!("the cluster has lost revision {}", index.0));
        }
        Ok(Base { index, hash: entry.as_ref().map(link::hash_of), millis, bytes: 0, object: None })
    }
}

impl Archive {
    /// The outer error says that the store does not answer, and the inner one names an object that `stored` needs.
    ///
    /// A bucket's own rule deletes objects after 30 days. If each base took them over from the one before, none would ever be whole again.
    /// Nor is one whole if the store loses an object while it is under way.
    fn check_has_objects(
        &self,
        stored: &StoredBackup,
    ) -> Result<Result<(), ArchiveError>, ArchiveError> {
        let mut names: Vec<_> =
            stored.objects().iter().map(|it| base_object_name(ObjectId(*it))).collect();
        names.sort_unstable();
        let folder_of = |name: &str| name.rsplit_once('/').unwrap_or_default().0.to_owned();
        for wanted in names.chunk_by(|one, next| folder_of(one) == folder_of(next)) {
            let mut found = patiently(|| self.bucket.names(&folder_of(&wanted[0])))?;
            found.sort_unstable();
            // A listing may lack what has just been sent.
            for unlisted in wanted.iter().filter(|it| found.binary_search(it).is_err()) {
                if !patiently(|| self.bucket.has(unlisted))? {
                    return Ok(Err(ArchiveError::Missing(unlisted.clone())));
                }
            }
        }
        Ok(Ok(()))
    }
}

impl Donors for BaseUpload {
    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        // A checkpoint that is not released keeps the node's garbage for a minute.
        if !matches!(request, StateRequest::Release(..)) {
            self.check_may_go_on()?;
        }
        let reply = self.ledger.ask(donor, request)?;
        if let StateReply::Checkpoint(listing) = &reply {
            *self.checkpoint.lock() = Some(self.describe(listing.progress.position)?);
        }
        Ok(reply)
    }

    fn local_checkpoint(&self, id: u64) -> Option<PathBuf> {
        self.ledger.local_checkpoint(id)
    }

    fn note_progress(&self, index: Index, left_bytes: u64) {
        self.ledger.note_progress(index, left_bytes);
        let (Sent { bytes, reported, .. }, now) = (&mut *self.sent.lock(), Instant::now());
        let (at, bytes_before) = *reported.get_or_insert((now, *bytes));
        if now - at >= REPORT_INTERVAL {
            let mb_per_second = (*bytes - bytes_before) as f64 / 1e6 / (now - at).as_secs_f64();
            let [sent, left] = [*bytes, left_bytes].map(|it| it as f64 / 1e9);
            tracing::info!(
                "the archive's new base has sent {sent:.1} GB, lately at {mb_per_second:.0} MB/s, and has about {left:.1} GB left"
            );
            *reported = Some((now, *bytes));
        }
    }

    fn note_gaining(&self, is_gaining: bool) {
        if !is_gaining && !std::mem::replace(&mut self.sent.lock().is_outpaced, true) {
            tracing::warn!("{OUTPACED}");
        }
    }
}

impl Objects for BaseUpload {
    fn get(&self, id: &[u8; 32]) -> Result<Bytes, String> {
        self.archive.get(id)
    }
}

impl Sink for BaseUpload {
    fn put(&self, bytes: Bytes) -> Result<[u8; 32], String> {
        let has_checkpoint = self.checkpoint.lock().is_some();
        self.ledger.note_base_upload(bytes.len(), has_checkpoint);
        let id = ObjectId::new(self.born, self.archive.seal.hash(&bytes));
        let (len, stored) = (bytes.len() as u64, self.archive.seal.encrypt(bytes));
        let put = || {
            self.check_may_go_on().map_err(ArchiveError::Refused)?;
            crate::ledger::put(&self.archive, &*self.ledger, &base_object_name(id), stored.clone())
        };
        patiently(put).map_err(|why| why.to_string())?;
        self.sent.lock().bytes += len;
        Ok(id.0)
    }
}
