//! Backups that are kept as objects: what they send, what room they take, and what they refuse.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::{History, Serial, files, files_named, flip, open, put};
use crate::files::objects::{OBJECT_BYTES, is_blob_file};
use crate::{
    Donors, FetchPlan, ObjectId, Objects, Sink, StateReply, StateRequest, Store, StoreConfig,
    StoreError, StoredBackup, ValueRequest,
};

const KEYS: usize = 500;
const VALUE_BYTES: usize = 4000;
const STATE_BYTES: usize = KEYS * VALUE_BYTES;

/// Objects in memory. Each put makes a new one, so that none is shared by chance.
#[derive(Default)]
pub(super) struct Bucket {
    objects: Mutex<HashMap<ObjectId, Bytes>>,
    /// After so many puts, all fail.
    pub puts_left: Mutex<Option<usize>>,
    put_bytes: AtomicUsize,
    got_bytes: AtomicUsize,
}

impl Objects for Bucket {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        let bytes = self.objects.lock().get(id).cloned().ok_or("no such object")?;
        self.got_bytes.fetch_add(bytes.len(), SeqCst);
        Ok(bytes)
    }
}

impl Sink for Bucket {
    fn put(&self, bytes: Bytes) -> Result<ObjectId, String> {
        if let Some(left) = &mut *self.puts_left.lock() {
            *left = left.checked_sub(1).ok_or("the bucket is full")?;
        }
        let id = std::array::from_fn(|_| fastrand::u8(..));
        self.put_bytes.fetch_add(bytes.len(), SeqCst);
        self.objects.lock().insert(id, bytes);
        Ok(id)
    }
}

impl Bucket {
    pub fn keep_only(&self, stored: &StoredBackup) {
        self.objects.lock().retain(|id, _| stored.objects().contains(id));
    }

    /// What has been put and got since the last call.
    fn take_traffic(&self) -> (usize, usize) {
        (self.put_bytes.swap(0, SeqCst), self.got_bytes.swap(0, SeqCst))
    }
}

/// A node with [`KEYS`] values, whose backups have eight blob files.
struct Fixture {
    model: Serial,
    store: Store,
    bucket: Arc<Bucket>,
    dir: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut it =
            Self { model: Serial::default(), store: open(dir.path()), bucket: Arc::default(), dir };
        it.put(0..KEYS, 1);
        it
    }

    /// Gives one in `step` of these keys a new value.
    fn put(&mut self, keys: Range<usize>, step: usize) {
        let applied = self.model.log.len();
        for number in keys.step_by(step) {
            let value = vec![self.model.log.len() as u8; VALUE_BYTES];
            self.model.run(&put(format!("key{number:03}"), value)).unwrap();
        }
        self.store.apply(&self.model.log[applied..]).unwrap();
        self.store.snapshot_and_wait().unwrap();
    }

    fn try_from(
        &self,
        donor: &dyn Donors,
        base: Option<&StoredBackup>,
        work: &Path,
    ) -> Result<StoredBackup, StoreError> {
        let config = StoreConfig::with_memory(4 << 20);
        Store::back_up_to(donor, FetchPlan::default(), self.bucket.clone(), base, work, config)
    }

    fn back_up(&self, base: Option<&StoredBackup>) -> StoredBackup {
        self.try_from(&self.store, base, tempfile::tempdir().unwrap().path()).unwrap()
    }

    fn restore(&self, stored: &StoredBackup) -> Result<(), StoreError> {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let stored = StoredBackup::decode(&stored.encode(), "a test".as_ref())?;
        let (store, mut told_bytes) = (open(dirs[0].path()), 0);
        let backup =
            stored.open((self.bucket.clone(), store.memory_bytes()), dirs[1].path(), &mut drop)?;
        store.restore(&backup, &mut |bytes| told_bytes += bytes as u64)?;
        self.bucket.take_traffic();
        assert_eq!(told_bytes, stored.listing().bytes());
        drop((backup, store, std::fs::remove_dir_all(dirs[1].path())));
        assert_eq!(self.model.assert_prefix(&open(dirs[0].path())), self.model.log.len() as u64);
        Ok(())
    }
}

/// A store that is not on the receiver's machine, and whose answers a function may replace.
struct Remote<F>(F);

impl<F: Fn(&StateRequest) -> StateReply + Sync> Donors for Remote<F> {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        Ok(self.0(request))
    }
}

#[test]
fn no_value_touches_the_local_disk_and_none_is_sent_under_the_checkpoint() {
    let (it, work) = (Fixture::new(), tempfile::tempdir().unwrap());
    let sent_before_checkpoint = AtomicUsize::new(0);
    let donor = Remote(|request: &StateRequest| {
        assert!(!files(work.path()).iter().any(|file| is_blob_file(file) && file.is_file()));
        if let StateRequest::Checkpoint(..) = request {
            sent_before_checkpoint.store(it.bucket.put_bytes.load(SeqCst), SeqCst);
        }
        it.store.answer(request)
    });
    let stored = it.try_from(&donor, None, work.path()).unwrap();
    assert!(sent_before_checkpoint.into_inner() >= STATE_BYTES);
    assert_eq!(it.bucket.take_traffic().0 as u64, stored.listing().bytes());
    it.restore(&stored).unwrap();
}

#[test]
fn the_tables_of_a_local_donor_are_linked_and_then_let_go() {
    struct Local<'a>(&'a Store);
    impl Donors for Local<'_> {
        fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
            assert!(!matches!(request, StateRequest::Piece { .. }));
            self.0.ask(donor, request)
        }

        fn local_checkpoint(&self, id: u64) -> Option<std::path::PathBuf> {
            self.0.local_checkpoint(id)
        }
    }
    let (it, work) = (Fixture::new(), tempfile::tempdir().unwrap());
    // All values fit, and the table does not.
    let blob_objects = it.back_up(None).objects().len() - 4;
    *it.bucket.puts_left.lock() = Some(blob_objects);
    it.try_from(&Local(&it.store), None, work.path()).unwrap_err();
    assert_eq!(files_named(work.path(), ".sst"), [] as [&Path; 0]);

    *it.bucket.puts_left.lock() = None;
    let stored = it.try_from(&Local(&it.store), None, work.path()).unwrap();
    assert_eq!(files_named(work.path(), ".sst"), [] as [&Path; 0]);
    it.restore(&stored).unwrap();
}

#[test]
fn a_later_backup_sends_what_is_new_and_reads_no_value_of_its_base() {
    let mut it = Fixture::new();
    let base = it.back_up(None);
    it.bucket.take_traffic();
    it.put(0..KEYS, 50);
    let later = it.back_up(Some(&base));
    let (put_bytes, got_bytes) = it.bucket.take_traffic();
    assert!(
        put_bytes < STATE_BYTES / 40 && got_bytes < STATE_BYTES / 40,
        "{put_bytes}, {got_bytes}"
    );
    it.bucket.keep_only(&later);
    it.restore(&later).unwrap();
}

#[test]
fn files_that_are_mostly_garbage_are_merged_before_the_checkpoint() {
    let mut it = Fixture::new();
    let mut last = it.back_up(None);
    for day in 1..12 {
        (0..KEYS).step_by(50).for_each(|first| it.put(first + day..first + 50, 1));
        let (work, has_checkpoint) = (tempfile::tempdir().unwrap(), Mutex::new(false));
        let donor = Remote(|request: &StateRequest| {
            match request {
                StateRequest::Checkpoint(..) => *has_checkpoint.lock() = true,
                StateRequest::Values(_, ValueRequest::Values(wanted)) => {
                    assert!(wanted.is_empty() || !*has_checkpoint.lock());
                }
                _ => {}
            }
            it.store.answer(request)
        });
        last = it.try_from(&donor, Some(&last), work.path()).unwrap();
        assert!(it.bucket.take_traffic().1 < STATE_BYTES / 20, "values were downloaded");
        let count = last.listing().files.iter().filter(|it| it.name.contains(".values")).count();
        assert!(
            last.listing().bytes() < 2 * STATE_BYTES as u64 && count <= 8 + day,
            "{count} files"
        );
    }
    it.bucket.keep_only(&last);
    it.restore(&last).unwrap();
}

#[test]
fn a_value_that_the_node_has_lost_is_taken_from_the_objects_of_the_base() {
    let mut it = Fixture::new();
    let base = it.back_up(None);
    flip(&files_named(it.dir.path(), ".values")[0], 7);
    // That leaves it alone in its file.
    it.put(1..100, 1);
    let (work, plan) = (
        tempfile::tempdir().unwrap(),
        FetchPlan { takes_what_there_is: true, ..FetchPlan::default() },
    );
    let later = Store::back_up_to(
        &it.store,
        plan,
        it.bucket.clone(),
        Some(&base),
        work.path(),
        StoreConfig::small(),
    );
    it.restore(&later.unwrap()).unwrap();
}

#[test]
fn a_try_whose_sink_fails_at_any_put_is_finished_by_the_next() {
    let it = Fixture::new();
    let whole = it.back_up(None);
    for puts in 0..whole.objects().len() {
        let work = tempfile::tempdir().unwrap();
        it.bucket.take_traffic();
        *it.bucket.puts_left.lock() = Some(puts);
        let error = it.try_from(&it.store, None, work.path()).unwrap_err();
        assert_eq!(error, StoreError::donor("the bucket is full"));
        *it.bucket.puts_left.lock() = None;
        let stored = it.try_from(&it.store, None, work.path()).unwrap();
        // Two files are written at once, and each is sent again if it was unfinished. So are the tables.
        let repeated_bytes = it.bucket.take_traffic().0 as u64 - stored.listing().bytes();
        assert!(repeated_bytes < 2 * (260 << 10) + 30_000, "{repeated_bytes} after {puts}");
        it.restore(&stored).unwrap();
    }
}

#[test]
fn a_list_that_leaves_values_out_gives_no_backup() {
    let (it, work) = (Fixture::new(), tempfile::tempdir().unwrap());
    let donor = Remote(|request: &StateRequest| match request.clone() {
        StateRequest::Values(checkpoint, ValueRequest::Slots { ids, horizon }) => {
            let ids = ValueId { index: Index(2), ordinal: 0 }.max(*ids.start())..=*ids.end();
            it.store.answer(&StateRequest::Values(checkpoint, ValueRequest::Slots { ids, horizon }))
        }
        request => it.store.answer(&request),
    });
    let refusal = it.try_from(&donor, None, work.path()).unwrap_err();
    assert!(refusal.to_string().contains("has no value"), "{refusal}");
}

/// An object that counts as being in memory until it is dropped.
struct Counted(Bytes, Arc<AtomicUsize>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len(), SeqCst);
    }
}

impl Objects for (Arc<Bucket>, Arc<AtomicUsize>) {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        let bytes = self.0.get(id)?;
        self.1.fetch_add(bytes.len(), SeqCst);
        Ok(Bytes::from_owner(Counted(bytes, self.1.clone())))
    }
}

#[test]
fn a_reader_with_little_memory_keeps_few_objects() {
    let (it, dirs) = (Fixture::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let (stored, held) = (it.back_up(None), Arc::new(AtomicUsize::new(0)));
    let objects = Arc::new((it.bucket.clone(), held.clone()));
    let backup = stored.open((objects, 2 * OBJECT_BYTES), dirs[0].path(), &mut drop).unwrap();
    let store = open(dirs[1].path());
    store.restore(&backup, &mut drop).unwrap();
    assert_eq!(it.model.assert_prefix(&store), it.model.log.len() as u64);
    assert!((1..=3 * OBJECT_BYTES).contains(&held.load(SeqCst)), "{held:?} bytes are kept");
}

#[test]
fn a_restore_names_the_blob_file_that_is_damaged_or_gone() {
    let it = Fixture::new();
    for (extension, is_gone) in
        [("values", false), ("values", true), ("slots", false), ("slots", true)]
    {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let backup = Store::back_up(&it.store, FetchPlan::default(), None, dirs[0].path()).unwrap();
        let bad = backup.path().join("000000").with_extension(extension);
        if is_gone {
            std::fs::remove_file(&bad).unwrap();
        } else {
            flip(&bad, 100);
        }
        let error = open(dirs[1].path()).restore(&backup, &mut drop).unwrap_err();
        assert!(matches!(&error, StoreError::Damaged { path, .. } if *path == bad), "{error}");
    }
}

#[test]
fn any_object_that_is_damaged_short_missing_or_another_fails_a_restore_and_a_verification() {
    let it = Fixture::new();
    let stored = it.back_up(None);
    let verify = || {
        let work = tempfile::tempdir().unwrap();
        stored.open((it.bucket.clone(), 16 << 20), work.path(), &mut drop)?.verify(&mut drop)
    };
    let sound = it.bucket.objects.lock().clone();
    for (number, id) in stored.objects().iter().enumerate() {
        let mut flipped = sound[id].to_vec();
        flipped[sound[id].len() / 2] ^= 1;
        let other = &stored.objects()[(number + 4) % sound.len()];
        let bad =
            [Some(flipped.into()), Some(sound[id].slice(1..)), None, Some(sound[other].clone())];
        for bad in bad {
            it.bucket.objects.lock().remove(id);
            it.bucket.objects.lock().extend(bad.map(|bytes| (*id, bytes)));
            assert!(it.restore(&stored).is_err() && verify().is_err(), "object {number}");
        }
        it.bucket.objects.lock().clone_from(&sound);
    }
    assert_eq!((it.restore(&stored), verify()), (Ok(()), Ok(Vec::new())));
}

#[test]
fn no_bytes_make_the_decoder_panic_or_give_a_file_too_few_objects() {
    let (encoded, mut rng) = (Fixture::new().back_up(None).encode(), fastrand::Rng::with_seed(1));
    for _ in 0..20_000 {
        let mut bytes = encoded.clone();
        match rng.u8(..3) {
            0 => bytes.truncate(rng.usize(..encoded.len())),
            1 => bytes.resize(encoded.len() + rng.usize(1..70), 0),
            _ => bytes[rng.usize(..encoded.len())] = rng.u8(..),
        }
        if let Ok(stored) = StoredBackup::decode(&bytes, "a test".as_ref()) {
            assert!(stored.encode() == bytes && bytes.len() == encoded.len());
        }
    }
}
