//! Keeps blob files as *objects* outside this machine, behind the same [`Disk`] as any others.
//!
//! A *stub* stands for such a file in its local directory. That is a symbolic link to nowhere, whose text has the file's
//! size and objects. It is listed, linked, renamed and deleted like the file itself. So every rule for fetching, keeping
//! and proving values holds for objects too, and is written once.

use std::collections::VecDeque;
use std::fmt::{self, Debug};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io, thread};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_disk::{Disk, File, Lock, OpenMode, RealDisk, Stat};

use crate::error::ObjectFailure;

/// A file is cut into objects of this size, and a shorter last one. This is part of the stored format.
pub(crate) const OBJECT_BYTES: usize = if cfg!(test) { 96 << 10 } else { 16 << 20 };
/// That is the rest of a full blob file, so its reader waits only once.
const READ_AHEAD_OBJECTS: usize = 4;
/// A restore writes six files at once. They overlap seven of the backup's, which have their slots too.
const READ_OBJECTS_MAX: usize = 48;
/// With little memory it is on one file of the backup: two objects of values, and their slots.
const READ_OBJECTS_MIN: usize = 3;
/// A new backup reads its base's slots only once, and a value only if its donors lack that.
const BASE_OBJECTS_MAX: usize = 2;
const STUB_PREFIX: &str = "objects:";

/// Names an object. The [`Sink`] chooses it.
pub type ObjectId = [u8; 32];

/// Where the files of a [`StoredBackup`](crate::StoredBackup) are kept. Thirty threads may call it at once.
///
/// Nothing that it gives is believed: each value and each table is checked as it is read.
pub trait Objects: Send + Sync {
    /// Reads an object. An error ends the work, so this should outlast a broken connection.
    fn get(&self, id: &ObjectId) -> Result<Bytes, String>;
}

/// Takes the files of a backup as they are made.
pub trait Sink: Objects {
    /// Stores up to 16 MiB durably.
    fn put(&self, bytes: Bytes) -> Result<ObjectId, String>;

    /// Likewise for a blob file's slots. A backup without a base [gets](Objects::get) no other object back.
    fn put_slots(&self, bytes: Bytes) -> Result<ObjectId, String> {
        self.put(bytes)
    }
}

/// A file that is kept as objects.
#[derive(Clone, Debug)]
pub(crate) struct Stub {
    pub size: u64,
    pub objects: Vec<ObjectId>,
}

impl Stub {
    /// The stub in `path`, if that is one.
    pub fn at(path: &Path) -> Option<Self> {
        let text = fs::read_link(path).ok()?.into_os_string().into_string().ok()?;
        let (size, objects) = text.strip_prefix(STUB_PREFIX)?.split_once(':')?;
        let (size, objects) = (size.parse().ok()?, hex::decode(objects).ok()?);
        let objects = objects.as_chunks().0.to_vec();
        (objects.len() as u64 == object_count(size)).then_some(Self { size, objects })
    }

    pub fn create(&self, path: &Path) -> io::Result<()> {
        let text = format!("{STUB_PREFIX}{}:{}", self.size, hex::encode(self.objects.concat()));
        std::os::unix::fs::symlink(text, path)
    }

    pub fn len_of(&self, place: usize) -> usize {
        (self.size - (place * OBJECT_BYTES) as u64).min(OBJECT_BYTES as u64) as usize
    }

    /// Reads the object at this `place`.
    pub fn get(&self, place: usize, objects: &dyn Objects) -> Result<Bytes, ObjectFailure> {
        let id = &self.objects[place];
        let bytes = objects.get(id).map_err(ObjectFailure)?;
        let len = self.len_of(place);
        if bytes.len() != len {
            let (id, found) = (hex::encode(id), bytes.len());
            return Err(ObjectFailure(format!("the object {id} has {found} bytes, and not {len}")));
        }
        Ok(bytes)
    }
}

/// How many objects a file of this size has.
pub(crate) fn object_count(size: u64) -> u64 {
    size.div_ceil(OBJECT_BYTES as u64)
}

/// How many full objects a reader may keep, beside a store with this much memory.
pub(crate) fn objects_in_memory(memory_bytes: usize) -> usize {
    (memory_bytes / 4 * 3 / OBJECT_BYTES).clamp(READ_OBJECTS_MIN, READ_OBJECTS_MAX)
}

/// Cuts the bytes of one file into objects.
#[derive(Default)]
pub(crate) struct Upload {
    size: u64,
    objects: Vec<ObjectId>,
    unsent: Vec<u8>,
    is_of_slots: bool,
}

impl Upload {
    pub fn append(&mut self, mut bytes: &[u8], sink: &dyn Sink) -> io::Result<()> {
        self.size += bytes.len() as u64;
        while let Some(part) = bytes.split_off(..OBJECT_BYTES - self.unsent.len()) {
            self.unsent.extend_from_slice(part);
            self.send(sink)?;
        }
        self.unsent.extend_from_slice(bytes);
        Ok(())
    }

    pub fn finish(mut self, sink: &dyn Sink) -> io::Result<Stub> {
        if !self.unsent.is_empty() {
            self.send(sink)?;
        }
        Ok(Stub { size: self.size, objects: self.objects })
    }

    fn send(&mut self, sink: &dyn Sink) -> io::Result<()> {
        let bytes = std::mem::take(&mut self.unsent).into();
        let id = if self.is_of_slots { sink.put_slots(bytes) } else { sink.put(bytes) };
        self.objects.push(id.map_err(ObjectFailure)?);
        Ok(())
    }
}

/// The real disk, on which a stub reads as its file.
pub(crate) struct ObjectDisk {
    cache: Arc<Cache>,
    /// Takes each new blob file, which then never touches the real disk.
    sink: Option<Arc<dyn Sink>>,
}

impl ObjectDisk {
    /// A disk for reading whole files, which keeps so many [full objects](objects_in_memory).
    pub fn reading(objects: Arc<dyn Objects>, full_objects_max: usize) -> Arc<dyn Disk> {
        Arc::new(Self { cache: Cache::new(objects, full_objects_max), sink: None })
    }

    /// A disk whose new blob files go to `sink`.
    pub fn writing(sink: Arc<dyn Sink>) -> Arc<dyn Disk> {
        Arc::new(Self { cache: Cache::new(sink.clone(), BASE_OBJECTS_MAX), sink: Some(sink) })
    }
}

impl Disk for ObjectDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let (cache, is_read) =
            (self.cache.clone(), matches!(mode, OpenMode::Read | OpenMode::ReadDirect));
        match (Stub::at(path), self.sink.clone()) {
            (Some(stub), _) if is_read => Ok(Arc::new(StoredFile { stub: stub.into(), cache })),
            (Some(_), _) => Err(io::ErrorKind::AlreadyExists.into()),
            (None, Some(sink)) if mode == OpenMode::Create && is_blob_file(path) => {
                let is_of_slots = path.extension().is_some_and(|it| it == "slots");
                let upload = Mutex::new(Some(Upload { is_of_slots, ..Upload::default() }));
                Ok(Arc::new(LeavingFile { path: path.to_owned(), sink, upload }))
            }
            (None, _) => RealDisk.open(path, mode),
        }
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        Stub::at(path).map_or_else(|| RealDisk.stat(path), |stub| Ok(stat_of(stub.size)))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        RealDisk.list(dir)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        RealDisk.create_dir(path)
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove_dir(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove_file(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealDisk.rename(from, to)
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        Stub::at(from).map_or_else(|| RealDisk.hard_link(from, to), |stub| stub.create(to))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        RealDisk.sync_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Lock>> {
        RealDisk.lock(dir)
    }

    fn nonce(&self) -> u64 {
        RealDisk.nonce()
    }

    fn boot_id(&self) -> u64 {
        RealDisk.boot_id()
    }
}

/// Whether this is one of the two parts of a blob file.
pub(crate) fn is_blob_file(path: impl AsRef<Path>) -> bool {
    path.as_ref().extension().is_some_and(|it| it == "values" || it == "slots")
}

fn stat_of(len: u64) -> Stat {
    Stat { is_dir: false, len, inode: 0, birth_ns: None, links: 1 }
}

/// An object that has been read, or that one thread is reading for all that wait.
type Arrival = Arc<OnceLock<Result<Bytes, ObjectFailure>>>;

/// The objects that were used last, with the latest at the back.
struct Cache {
    objects: Arc<dyn Objects>,
    /// Each has its length.
    recent: Mutex<VecDeque<(ObjectId, Arrival, usize)>>,
    full_objects_max: usize,
}

impl Cache {
    fn new(objects: Arc<dyn Objects>, full_objects_max: usize) -> Arc<Self> {
        Arc::new(Self { objects, recent: Mutex::default(), full_objects_max })
    }

    /// A small cache would drop what was read ahead before its turn came.
    fn objects_ahead(&self) -> usize {
        READ_AHEAD_OBJECTS * self.full_objects_max / READ_OBJECTS_MAX
    }

    /// Also returns whether nobody has asked for it yet. A read that has failed is tried again.
    fn arrival(&self, stub: &Stub, place: usize) -> (Arrival, bool) {
        let (id, mut recent) = (stub.objects[place], self.recent.lock());
        let known = recent.iter().position(|it| it.0 == id).and_then(|at| recent.remove(at));
        let known = known.map(|it| it.1).filter(|it| !matches!(it.get(), Some(Err(_))));
        let (is_new, arrival) = (known.is_none(), known.unwrap_or_default());
        recent.push_back((id, arrival.clone(), stub.len_of(place)));
        while recent.len() > READ_OBJECTS_MAX
            || recent.iter().map(|it| it.2).sum::<usize>() > self.full_objects_max * OBJECT_BYTES
        {
            recent.pop_front();
        }
        (arrival, is_new)
    }
}

/// A file that is read through its stub.
struct StoredFile {
    stub: Arc<Stub>,
    cache: Arc<Cache>,
}

impl StoredFile {
    fn object(&self, place: usize) -> Result<Bytes, ObjectFailure> {
        for next in (place + 1..self.stub.objects.len()).take(self.cache.objects_ahead()) {
            let (arrival, true) = self.cache.arrival(&self.stub, next) else { continue };
            let (stub, objects) = (self.stub.clone(), self.cache.objects.clone());
            let get = move || _ = arrival.get_or_init(|| stub.get(next, &*objects));
            // Without a thread, it is read once it is needed.
            let _ = thread::Builder::new().name("read-ahead".into()).spawn(get);
        }
        let (arrival, _) = self.cache.arrival(&self.stub, place);
        arrival.get_or_init(|| self.stub.get(place, &*self.cache.objects)).clone()
    }
}

impl File for StoredFile {
    fn read_at(&self, offset: u64, buf: &mut [u8]) -> io::Result<usize> {
        let (len, mut filled) =
            (self.stub.size.saturating_sub(offset).min(buf.len() as u64) as usize, 0);
        while filled < len {
            let at = offset as usize + filled;
            let object = self.object(at / OBJECT_BYTES)?;
            // A listing may give one object two sizes.
            let rest = object.get(at % OBJECT_BYTES..).filter(|it| !it.is_empty());
            let rest = rest.ok_or(io::ErrorKind::UnexpectedEof)?;
            let count = rest.len().min(len - filled);
            buf[filled..][..count].copy_from_slice(&rest[..count]);
            filled += count;
        }
        Ok(len)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn stat(&self) -> io::Result<Stat> {
        Ok(stat_of(self.stub.size))
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }
}

/// A new file, which is written once from start to end. Its sync finishes it, and only then does it have a name.
struct LeavingFile {
    path: PathBuf,
    sink: Arc<dyn Sink>,
    /// This is gone after a sync or a failure.
    upload: Mutex<Option<Upload>>,
}

impl File for LeavingFile {
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut open = self.upload.lock();
        let mut upload = open.take_if(|it| it.size == offset).ok_or(io::ErrorKind::Unsupported)?;
        upload.append(bytes, &*self.sink)?;
        *open = Some(upload);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let upload = self.upload.lock().take().ok_or(io::ErrorKind::Unsupported)?;
        upload.finish(&*self.sink)?.create(&self.path)
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn stat(&self) -> io::Result<Stat> {
        Ok(stat_of(self.upload.lock().as_ref().ok_or(io::ErrorKind::Unsupported)?.size))
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Debug for ObjectDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ObjectDisk")
    }
}

impl Debug for StoredFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stub.fmt(f)
    }
}

impl Debug for LeavingFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}
