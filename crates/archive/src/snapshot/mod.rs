//! A *snapshot*: a backup as one file, which `etcdctl snapshot save` gets. It has the objects of a base, one after another.

mod container;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_store::{
    Backup, Donors, FetchPlan, ObjectId, Objects, Sink, Store, StoreConfig, StoredBackup,
};

pub use self::container::Output;
use self::container::{Reader, Source, Writer, extent_of};

/// Makes a backup of `donors`, and gives it to `output`. The new directory `work` holds its tables and slots meanwhile.
pub fn write(
    donors: &dyn Donors,
    plan: FetchPlan,
    (work, config): (&Path, StoreConfig),
    output: Output,
) -> Result<(), String> {
    fs::create_dir(work).map_err(|why| format!("cannot create {}: {why}", work.display()))?;
    let stream = Mutex::new(Writer::begin(output)?);
    let sink = Arc::new(Streaming { stream, work: work.to_owned(), slots: Mutex::default() });
    let stored = Store::back_up_to(donors, plan, sink.clone(), None, &work.join("state"), config);
    let root = stored.map_err(|why| why.to_string())?.encode();
    sink.stream.lock().end(root.into())
}

/// What has been sent is gone, so the slots, which the backup checks its rows against, are also kept in `work`.
struct Streaming {
    stream: Mutex<Writer>,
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

/// A snapshot that has passed its hash.
pub struct Snapshot {
    objects: Arc<Reader<File>>,
    stored: StoredBackup,
}

impl Snapshot {
    /// Reads all of the file, and tells `on_bytes` of each piece.
    pub fn open(path: &Path, on_bytes: &mut dyn FnMut(usize)) -> io::Result<Self> {
        let file = File::open(path)?;
        let len = file.metadata()?.len();
        let (objects, root) = Reader::open(file, len, on_bytes)?;
        let stored = StoredBackup::decode(&root, path).map_err(io::Error::other)?;
        Ok(Self { objects: Arc::new(objects), stored })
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

impl Source for File {
    fn fill(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

impl Objects for Reader<File> {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        self.object(id).map_err(|why| why.to_string())
    }
}
