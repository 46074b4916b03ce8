//! A backup whose files are kept as [objects](crate::files::objects).
//!
//! ```text
//! stored = length listing object_id*      the ids of each listed file in turn; its size says how many it has
//! ```
//!
//! The files are exactly those of a backup in a directory.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_disk::{Disk, RealDisk};

use super::backup::Backup;
use super::listing::{Listing, is_of_blobs, is_table};
use crate::blobs::{DAMAGE_FILE, DamageReport, damage_in};
use crate::error::{At, StoreError};
use crate::files::checksum::{CheckedFile, FileInfo, digest};
use crate::files::deleter::FileDeleter;
use crate::files::objects::{
    ObjectDisk, ObjectId, Objects, Sink, Stub, Upload, is_blob_file, object_count,
    objects_in_memory,
};
use crate::parallel::{THREADS_MAX, fold_on_threads, in_order};
use crate::varint::{numbers, put};

/// One stream from an object store carries about 80 MB/s.
const DOWNLOADS_MAX: usize = 12;

/// The listing of a backup, and the objects of its files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBackup {
    listing: Listing,
    objects: Vec<ObjectId>,
}

impl StoredBackup {
    /// Sends to `sink` those files of the database in `path` that are not there yet, and deletes each once it has gone.
    pub(crate) fn of_database(
        (path, listing): (&Path, Listing),
        base: Option<&Self>,
        sink: &dyn Sink,
        deleter: &FileDeleter,
    ) -> Result<Self, StoreError> {
        let shared = listing.names_shared_with(base.map(Self::listing));
        let of_base = base.iter().flat_map(|base| base.files());
        let of_base: HashMap<_, _> = of_base.filter(|it| shared.contains(&*it.0.name)).collect();
        let send = |file: &FileInfo| {
            let local = path.join(&file.name);
            let known = of_base.get(file).cloned().or_else(|| Stub::at(&local));
            let stub = known.map_or_else(|| upload(path, file, sink), Ok)?;
            if stub.size != file.size {
                return Err(StoreError::damaged(&local, "it is not as listed"));
            }
            if is_table(&file.name) { deleter.unlink(&local).map(|()| stub) } else { Ok(stub) }
        };
        let mut objects = Vec::new();
        in_order((THREADS_MAX, &listing.files), send, |_, stub| {
            objects.extend(stub.objects);
            Ok(())
        })?;
        Ok(Self { listing, objects })
    }

    /// Its position and its files.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// All that it needs. An earlier or a later backup may need some of these too.
    pub fn objects(&self) -> &[ObjectId] {
        &self.objects
    }

    /// Each of its objects, with its size.
    pub fn sized_objects(&self) -> impl Iterator<Item = (ObjectId, u64)> {
        self.files().flat_map(|(_, stub)| {
            (0..stub.objects.len())
                .map(move |place| (stub.objects[place], stub.len_of(place) as u64))
        })
    }

    /// What is left as a base for the next backup, if these objects are `lost`. That backup fetches the files which had them.
    pub fn without(&self, lost: &HashSet<ObjectId>) -> Option<Self> {
        let (mut files, mut objects) = (Vec::new(), Vec::new());
        for (file, stub) in self.files() {
            if !stub.objects.iter().any(|it| lost.contains(it)) {
                files.push(file.clone());
                objects.extend(stub.objects);
            } else if is_of_blobs(&file.name) && !is_blob_file(&file.name) {
                // It says what the blob files hold.
                return None;
            }
        }
        Some(Self { listing: Listing { files, ..self.listing }, objects })
    }

    /// The values that were lost when it was made, and a number that is the same for backups which lack the same ones.
    pub fn damage<E>(
        &self,
        read: impl Fn(&ObjectId) -> Result<Bytes, E>,
    ) -> Result<(DamageReport, u64), E> {
        let objects =
            self.files().filter(|it| it.0.name == DAMAGE_FILE).flat_map(|it| it.1.objects);
        let parts = objects.map(|it| read(&it)).collect::<Result<Vec<_>, E>>()?;
        Ok(damage_in(&parts.concat()))
    }

    /// Fetches its tables into a directory under `work`, apart from those that an earlier call has left. Its values
    /// stay where they are, and are read on demand. `on_bytes` is told the size of each table.
    ///
    /// It takes about as much memory as a store that has `memory_bytes`, and at least that of a few objects.
    pub fn open(
        &self,
        (objects, memory_bytes): (Arc<dyn Objects>, usize),
        work: &Path,
        on_bytes: &mut (dyn FnMut(usize) + Send),
    ) -> Result<Backup, StoreError> {
        let (path, on_bytes) =
            (work.join(format!("backup-{:016x}", self.listing.id)), Mutex::new(on_bytes));
        let objects_max = objects_in_memory(memory_bytes);
        // An object is in memory more than once while it is decrypted.
        let downloads = (objects_max / 3).min(DOWNLOADS_MAX);
        self.lay_out((&*objects, downloads), &path, &|_| true, &|bytes| on_bytes.lock()(bytes))?;
        Ok(Backup::on(Some(ObjectDisk::reading(objects, objects_max)), path, self.listing.clone()))
    }

    /// Makes `path` a directory with only its values.
    pub(crate) fn lay_out_values(
        &self,
        objects: &dyn Objects,
        path: &Path,
    ) -> Result<(), StoreError> {
        self.lay_out((objects, 1), path, &is_of_blobs, &drop)
    }

    /// Gives `path` a stub of each blob file, and a checked copy of each other file that `is_wanted`.
    fn lay_out(
        &self,
        (objects, downloads): (&dyn Objects, usize),
        path: &Path,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
        on_bytes: &(dyn Fn(usize) + Sync),
    ) -> Result<(), StoreError> {
        RealDisk.create_dir_all(path).at(path)?;
        let place = |(): &mut (), (file, stub): (&FileInfo, Stub)| {
            let local = path.join(&file.name);
            if !is_table(&file.name) || file.read_through(path).is_err() {
                RealDisk.remove_all(&local).at(&local)?;
                if is_blob_file(&local) {
                    return stub.create(&local).at(&local);
                }
                download(&stub, objects, (&local, file))?;
            }
            on_bytes(file.size as usize);
            Ok(())
        };
        let wanted = self.files().filter(|it| is_wanted(&it.0.name));
        fold_on_threads(downloads, wanted, || (), place).map(drop)
    }

    fn files(&self) -> impl Iterator<Item = (&FileInfo, Stub)> {
        let mut rest = &self.objects[..];
        self.listing.files.iter().map(move |file| {
            let own = rest.split_off(..object_count(file.size) as usize);
            (
                file,
                Stub { size: file.size, objects: own.expect("each file has its objects").into() },
            )
        })
    }

    /// The backup as it is stored. The caller protects the ids with a checksum of its own.
    pub fn encode(&self) -> Vec<u8> {
        let (listing, mut out) = (self.listing.encode(), Vec::new());
        put(&mut out, &[listing.len() as u64]);
        [&out, &listing, self.objects.as_flattened()].concat()
    }

    /// Decodes one from an untrusted source. An error names `place` as where the bytes came from.
    pub fn decode(mut bytes: &[u8], place: &Path) -> Result<Self, StoreError> {
        let damaged = || StoreError::damaged(place, "its objects do not fit its list of files");
        let listing = numbers(&mut bytes).and_then(|[len]| bytes.split_off(..len as usize));
        let listing = Listing::decode(listing.ok_or_else(damaged)?, place)?;
        let count =
            listing.files.iter().map(|it| object_count(it.size)).fold(0, u64::saturating_add);
        match bytes.as_chunks() {
            (objects, []) if objects.len() as u64 == count => {
                Ok(Self { listing, objects: objects.into() })
            }
            _ => Err(damaged()),
        }
    }
}

/// A file that fails its checksum is never finished, so no backup names it.
fn upload(directory: &Path, file: &FileInfo, sink: &dyn Sink) -> Result<Stub, StoreError> {
    let (mut from, mut upload) =
        (CheckedFile::open(Arc::new(RealDisk), directory, file)?, Upload::default());
    while let Some(piece) = from.next_piece()? {
        upload.append(piece, sink).at(directory)?;
    }
    upload.finish(sink).at(directory)
}

fn download(
    stub: &Stub,
    objects: &dyn Objects,
    (path, file): (&Path, &FileInfo),
) -> Result<(), StoreError> {
    let (mut output, mut digest) = (File::create_new(path).at(path)?, digest());
    for place in 0..stub.objects.len() {
        let bytes = stub.get(place, objects).map_err(io::Error::from).at(path)?;
        digest.update(&bytes);
        output.write_all(&bytes).at(path)?;
    }
    file.verify(path, stub.size, &digest).inspect_err(|_| _ = fs::remove_file(path))?;
    output.sync_all().at(path)
}
