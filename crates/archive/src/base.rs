//! Takes a base, and builds a state from a base and its runs. The store does the work, and this lends it the objects.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::archive::{Base, Flaw, ObjectId};
use tidemark_kv::link;
use tidemark_log::{Index, Position};
use tidemark_store::{
    Backup, Donors, FetchPlan, Losses, Objects, Run, Sink, StateReply, StateRequest, Store,
    StoreConfig, StoreError, StoredBackup,
};

use crate::archive::{Archive, patiently};
use crate::error::ArchiveError;
use crate::format::base_object_name;
use crate::ledger::{Findings, Ledger, unix_millis};
use crate::runs::AHEAD_BYTES_MAX;
use crate::target::Target;
use crate::work::Work;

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

    /// Whether an object of a base can be read and proved.
    pub(crate) fn is_sound(&self, id: ObjectId) -> Result<bool, ArchiveError> {
        match self.object(&base_object_name(id), id) {
            Err(why) if why.is_loss() => Ok(false),
            read => read.map(|_| true),
        }
    }

    /// The flaw of a base that lacks values, and the words for that.
    pub(crate) fn lack_of_values(
        &self,
        stored: &StoredBackup,
    ) -> Result<Option<(Flaw, String)>, ArchiveError> {
        let read = |id: &[u8; 32]| self.object(&base_object_name(ObjectId(*id)), ObjectId(*id));
        let (damage, fingerprint) = stored.damage(read)?;
        let words = Losses { damage, ..Losses::default() }.of_values();
        Ok(words.map(|it| (Flaw::LacksValues(fingerprint), format!("it lacks {it}"))))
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
    archive: Archive,
    ledger: Arc<dyn Ledger>,
    /// Holds the tables, and stands for the values. It is deleted once the base is whole.
    work: Work,
    process: u64,
    born: u64,
    is_cancelled: Arc<AtomicBool>,
    /// The last checkpoint, and what the base would say of it.
    checkpoint: Mutex<Option<Base>>,
    losses: Mutex<Losses>,
    sent: Mutex<Sent>,
}

/// How far a base has come.
#[derive(Default)]
struct Sent {
    bytes: u64,
    /// When that was last reported, and what it was then.
    reported: Option<(Instant, u64)>,
    /// Whether it has been found to gain little on the writes.
    is_outpaced: bool,
}

impl BaseUpload {
    pub fn new(
        (archive, ledger): (Archive, Arc<dyn Ledger>),
        work: Work,
        (process, born): (u64, u64),
        is_cancelled: Arc<AtomicBool>,
    ) -> Self {
        let (checkpoint, losses, sent) = (Mutex::default(), Mutex::default(), Mutex::default());
        Self { archive, ledger, work, process, born, is_cancelled, checkpoint, losses, sent }
    }

    /// Uploads what the `earlier` base lacks of a state that has applied `at_least`. The `turn` chooses what is read again.
    pub fn run(
        self,
        at_least: Index,
        (earlier, turn): (Option<ObjectId>, u64),
        config: &StoreConfig,
    ) -> Result<Base, ArchiveError> {
        let goes_on = || self.check_may_go_on().map_err(ArchiveError::Refused);
        let inheritance = self.archive.inheritance(earlier, turn, &goes_on)?;
        let (this, plan) = (Arc::new(self), FetchPlan { at_least, ..FetchPlan::default() });
        this.work.begin(this.process, this.born)?;
        let stored = this.resuming(|| {
            let (sink, config) = (this.clone(), config.clone());
            Store::back_up_to(&*this, plan, sink, inheritance.base.as_ref(), &this.work.0, config)
        });
        let stored = stored?;
        let base = this.checkpoint.lock().expect("a backup has a checkpoint");
        assert_eq!(base.index, stored.listing().progress.position.index);
        let object = this.put_list(&stored)?;
        this.ledger.note_findings(Findings {
            losses: this.losses.lock().clone(),
            unread_bytes: inheritance.unread_bytes(&stored),
            lost_objects: inheritance.lost.iter().copied().map(base_object_name).collect(),
        });
        this.work.delete().map(|()| Base {
            bytes: stored.listing().bytes(),
            object: Some(ObjectId(object)),
            ..base
        })
    }

    /// Stores the list of a base, where all of its objects are. So a store that has the list has had the whole base.
    fn put_list(&self, stored: &StoredBackup) -> Result<[u8; 32], ArchiveError> {
        let archive = self.archive.pinned()?;
        if let Some(lost) = archive.lost_objects(stored)?.first() {
            return Err(ArchiveError::Missing(base_object_name(*lost)));
        }
        self.put_in(&archive, stored.encode().into())
    }

    fn put_in(&self, archive: &Archive, bytes: Bytes) -> Result<[u8; 32], ArchiveError> {
        let has_checkpoint = self.checkpoint.lock().is_some();
        self.ledger.note_base_upload(bytes.len(), has_checkpoint);
        let id = ObjectId::new(self.born, archive.seal.hash(&bytes));
        let (len, stored) = (bytes.len() as u64, archive.seal.encrypt(bytes));
        patiently(|| {
            self.check_may_go_on().map_err(ArchiveError::Refused)?;
            crate::ledger::put(archive, &*self.ledger, &base_object_name(id), stored.clone())
        })?;
        self.sent.lock().bytes += len;
        Ok(id.0)
    }

    /// Repeats an `upload` that fails, which then keeps the values that it has sent.
    ///
    /// Those are born under this base, and no sweep deletes them while its basing stands. Once that is lost, the base
    /// is never added.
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

    fn check_may_go_on(&self) -> Result<(), String> {
        if self.is_cancelled.load(Relaxed) {
            return Err("it was given up".to_owned());
        }
        self.ledger.check_room(&self.work.0)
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

    fn note_losses(&self, losses: Losses) {
        *self.losses.lock() = losses;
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
        self.put_in(&self.archive, bytes).map_err(|why| why.to_string())
    }
}
