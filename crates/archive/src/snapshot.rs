//! A *snapshot*: a backup as one file, which `etcdctl snapshot save` gets. It has the objects of a base, one after another.
//!
//! ```text
//! snapshot = magic object* stored zeros id sha256     `id` names the `stored` backup, and `sha256` covers all before it
//! id       = offset length zeros                      two numbers of 8 bytes, little-endian, in 32
//! ```
//!
//! The zeros make the hash begin at a multiple of 512, as in etcd's file, because `etcdctl` looks for that.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidemark_store::{
    Backup, Donors, FetchPlan, ObjectId, Objects, Sink, Store, StoreConfig, StoredBackup,
};

const MAGIC: &[u8] = b"Tidemark snapshot 1\n";
const ID_BYTES: u64 = size_of::<ObjectId>() as u64;
const HASH_BYTES: u64 = 32;
const ALIGNMENT: u64 = 512;

/// Takes the next bytes of a snapshot, and waits until there is room for more.
pub type Output = Box<dyn FnMut(Bytes) -> Result<(), String> + Send>;

/// Makes a backup of `donors`, and gives it to `output`. The new directory `work` holds its tables and slots meanwhile.
pub fn write(
    donors: &dyn Donors,
    plan: FetchPlan,
    (work, config): (&Path, StoreConfig),
    output: Output,
) -> Result<(), String> {
    fs::create_dir(work).map_err(|why| format!("cannot create {}: {why}", work.display()))?;
    let stream = Mutex::new(Stream { output, len: 0, digest: Sha256::new() });
    let sink = Arc::new(Streaming { stream, work: work.to_owned(), slots: Mutex::default() });
    sink.put(MAGIC.into())?;
    let stored = Store::back_up_to(donors, plan, sink.clone(), None, &work.join("state"), config);
    let id = sink.put(stored.map_err(|why| why.to_string())?.encode().into())?;
    let stream = &mut *sink.stream.lock();
    let zeros = (stream.len + ID_BYTES).wrapping_neg() % ALIGNMENT;
    stream.append([&vec![0; zeros as usize][..], &id].concat().into())?;
    (stream.output)(stream.digest.clone().finalize().to_vec().into())
}

struct Stream {
    output: Output,
    len: u64,
    digest: Sha256,
}

impl Stream {
    fn append(&mut self, bytes: Bytes) -> Result<ObjectId, String> {
        let mut id = ObjectId::default();
        id[..8].copy_from_slice(&self.len.to_le_bytes());
        id[8..16].copy_from_slice(&(bytes.len() as u64).to_le_bytes());
        self.len += bytes.len() as u64;
        self.digest.update(&bytes);
        (self.output)(bytes).map(|()| id)
    }
}

/// What has been sent is gone, so the slots, which the backup checks its rows against, are also kept in `work`.
struct Streaming {
    stream: Mutex<Stream>,
    work: PathBuf,
    slots: Mutex<HashMap<ObjectId, PathBuf>>,
}

impl Objects for Streaming {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        let path =
            self.slots.lock().get(id).cloned().ok_or("those values have been sent already")?;
        fs::read(&path).map(Bytes::from).map_err(|why| format!("{}: {why}", path.display()))
    }
}

impl Sink for Streaming {
    fn put(&self, bytes: Bytes) -> Result<ObjectId, String> {
        self.stream.lock().append(bytes)
    }

    fn put_slots(&self, bytes: Bytes) -> Result<ObjectId, String> {
        let id = self.put(bytes.clone())?;
        let path = self.work.join(format!("{}.slots", extent_of(&id).0));
        fs::write(&path, bytes).map_err(|why| format!("{}: {why}", path.display()))?;
        self.slots.lock().insert(id, path);
        Ok(id)
    }
}

fn extent_of(id: &ObjectId) -> (u64, u64) {
    let numbers = id.as_chunks().0;
    (u64::from_le_bytes(numbers[0]), u64::from_le_bytes(numbers[1]))
}

/// A snapshot that has passed its hash.
pub struct Snapshot {
    objects: Arc<FileOfObjects>,
    stored: StoredBackup,
}

impl Snapshot {
    /// Reads all of the file, and tells `on_bytes` of each piece.
    pub fn open(path: &Path, on_bytes: &mut dyn FnMut(usize)) -> io::Result<Self> {
        let (file, mut magic) = (File::open(path)?, Vec::new());
        (&file).take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Err(io::Error::other(if magic.starts_with(b"Tidemark snapshot ") {
                "it is a snapshot of another version: use the release that took it"
            } else {
                "this file is not a snapshot of Tidemark. To copy from etcd, use `tidemark import`"
            }));
        }
        let damaged = || io::Error::other("the snapshot is damaged or cut off: it fails its hash");
        let id_at =
            file.metadata()?.len().checked_sub(ID_BYTES + HASH_BYTES).ok_or_else(damaged)?;
        let (mut digest, mut buffer) = (Sha256::new(), vec![0; 1 << 20]);
        for offset in (0..id_at + ID_BYTES).step_by(buffer.len()) {
            let len = (id_at + ID_BYTES - offset).min(buffer.len() as u64) as usize;
            file.read_exact_at(&mut buffer[..len], offset)?;
            digest.update(&buffer[..len]);
            on_bytes(len);
        }
        let [mut id, mut hash] = [ObjectId::default(); 2];
        file.read_exact_at(&mut id, id_at)?;
        file.read_exact_at(&mut hash, id_at + ID_BYTES)?;
        if digest.finalize()[..] != hash {
            return Err(damaged());
        }
        let objects = Arc::new(FileOfObjects { file, end: id_at });
        let stored = objects.get(&id).map_err(io::Error::other)?;
        Ok(Self { stored: StoredBackup::decode(&stored, path).map_err(io::Error::other)?, objects })
    }

    /// The backup in it.
    pub fn stored(&self) -> &StoredBackup {
        &self.stored
    }

    /// Copies its tables under `work`, as [`StoredBackup::open`] does.
    pub fn unpack(
        &self,
        memory_bytes: usize,
        work: &Path,
    ) -> Result<Backup, tidemark_store::StoreError> {
        self.stored.open((self.objects.clone(), memory_bytes), work, &mut drop)
    }
}

struct FileOfObjects {
    file: File,
    end: u64,
}

impl Objects for FileOfObjects {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        // The list of a state of 2 TB has 10 MB, and no other object has over 16 MiB.
        const OBJECT_BYTES_MAX: u64 = 256 << 20;
        let (offset, len) = extent_of(id);
        if len > OBJECT_BYTES_MAX || offset.saturating_add(len) > self.end {
            return Err("the snapshot names bytes that it does not have".to_owned());
        }
        let mut bytes = vec![0; len as usize];
        self.file.read_exact_at(&mut bytes, offset).map_err(|why| why.to_string())?;
        Ok(bytes.into())
    }
}

#[test]
fn no_ending_is_believed_even_if_its_hash_is_right() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let path = dir.path().join("snapshot");
    for _ in 0..2000 {
        let mut bytes = [MAGIC, &vec![rng.u8(..); rng.usize(..100)]].concat();
        for _ in 0..rng.usize(..=4) {
            let number = [rng.u64(..150), rng.u64(..), u64::MAX][rng.usize(..3)];
            bytes.extend(number.to_le_bytes());
        }
        if rng.bool() {
            bytes.extend(Sha256::digest(&bytes));
        }
        fs::write(&path, bytes).unwrap();
        assert!(Snapshot::open(&path, &mut drop).is_err());
    }
}
