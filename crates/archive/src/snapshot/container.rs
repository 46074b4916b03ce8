//! The bytes of a snapshot. It knows nothing of the store, so that the fuzzer can include it.
//!
//! ```text
//! snapshot = magic object* root zeros id sha256       `id` names the `root`, and `sha256` covers all before it
//! id       = offset length zeros                      two numbers of 8 bytes, little-endian, in 32
//! ```
//!
//! The zeros make the hash begin at a multiple of 512, as in etcd's file, because `etcdctl` looks for that.

use std::io;

use bytes::Bytes;
use sha2::{Digest, Sha256};

pub const MAGIC: &[u8] = b"Tidemark snapshot 1\n";
const MAGIC_OF_ANY_VERSION: &[u8] = b"Tidemark snapshot ";
const ID_BYTES: u64 = size_of::<Id>() as u64;
const HASH_BYTES: u64 = 32;
const ALIGNMENT: u64 = 512;
/// The list of a state of 2 TB has 10 MB, and no other object has over 16 MiB.
const OBJECT_BYTES_MAX: u64 = 256 << 20;

pub type Id = [u8; 32];

/// Takes the next bytes of a snapshot, and waits until there is room for more.
pub type Output = Box<dyn FnMut(Bytes) -> Result<(), String> + Send>;

/// The offset and the length of an object.
pub fn extent_of(id: &Id) -> (u64, u64) {
    let numbers = id.as_chunks().0;
    (u64::from_le_bytes(numbers[0]), u64::from_le_bytes(numbers[1]))
}

pub struct Writer {
    output: Output,
    len: u64,
    digest: Sha256,
}

impl Writer {
    pub fn begin(output: Output) -> Result<Self, String> {
        let mut writer = Self { output, len: 0, digest: Sha256::new() };
        writer.append(MAGIC.into()).map(|_| writer)
    }

    pub fn append(&mut self, bytes: Bytes) -> Result<Id, String> {
        let mut id = Id::default();
        id[..8].copy_from_slice(&self.len.to_le_bytes());
        id[8..16].copy_from_slice(&(bytes.len() as u64).to_le_bytes());
        self.len += bytes.len() as u64;
        self.digest.update(&bytes);
        (self.output)(bytes).map(|()| id)
    }

    pub fn end(&mut self, root: Bytes) -> Result<(), String> {
        let id = self.append(root)?;
        let zeros = (self.len + ID_BYTES).wrapping_neg() % ALIGNMENT;
        self.append([&vec![0; zeros as usize][..], &id].concat().into())?;
        (self.output)(self.digest.clone().finalize().to_vec().into())
    }
}

/// Where a snapshot lies.
pub trait Source {
    fn fill(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

impl Source for &[u8] {
    fn fill(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// A snapshot that has passed its hash.
pub struct Reader<S> {
    source: S,
    end: u64,
}

impl<S: Source> Reader<S> {
    /// Reads all `len` bytes, tells `on_bytes` of each piece, and also returns the root.
    pub fn open(source: S, len: u64, on_bytes: &mut dyn FnMut(usize)) -> io::Result<(Self, Bytes)> {
        let mut magic = vec![0; len.min(MAGIC.len() as u64) as usize];
        source.fill(&mut magic, 0)?;
        if !MAGIC.starts_with(&magic) {
            return Err(io::Error::other(if magic.starts_with(MAGIC_OF_ANY_VERSION) {
                "it is a snapshot of another version: use the release that took it"
            } else {
                "this file is not a snapshot of Tidemark. If it is compressed, unpack it. To copy from \
                 etcd, use `tidemark import`"
            }));
        }
        let damaged = || io::Error::other("the snapshot is damaged or cut off: it fails its hash");
        let end = len.checked_sub(ID_BYTES + HASH_BYTES).ok_or_else(damaged)?;
        let (mut digest, mut buffer) = (Sha256::new(), vec![0; len.min(1 << 20) as usize]);
        for offset in (0..end + ID_BYTES).step_by(buffer.len()) {
            let piece = (end + ID_BYTES - offset).min(buffer.len() as u64) as usize;
            source.fill(&mut buffer[..piece], offset)?;
            digest.update(&buffer[..piece]);
            on_bytes(piece);
        }
        let [mut id, mut hash] = [Id::default(); 2];
        source.fill(&mut id, end)?;
        source.fill(&mut hash, end + ID_BYTES)?;
        if digest.finalize()[..] != hash {
            return Err(damaged());
        }
        let reader = Self { source, end };
        reader.object(&id).map(|root| (reader, root))
    }

    pub fn object(&self, id: &Id) -> io::Result<Bytes> {
        let (offset, len) = extent_of(id);
        if len > OBJECT_BYTES_MAX || offset.saturating_add(len) > self.end {
            return Err(io::Error::other("the snapshot names bytes that it does not have"));
        }
        let mut bytes = vec![0; len as usize];
        self.source.fill(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use fastrand::Rng;

    use super::*;

    fn random_bytes(rng: &mut Rng) -> Bytes {
        let mut bytes = vec![0; rng.usize(..1200) >> rng.u32(..8)];
        rng.fill(&mut bytes);
        bytes.into()
    }

    /// Returns the file, and the id of each object.
    fn written(objects: &[Bytes], root: &Bytes) -> (Vec<u8>, Vec<Id>) {
        let (sender, pieces) = mpsc::channel();
        let output = move |it| sender.send(it).map_err(|why| why.to_string());
        let mut writer = Writer::begin(Box::new(output)).unwrap();
        let ids = objects.iter().map(|it| writer.append(it.clone()).unwrap()).collect();
        writer.end(root.clone()).unwrap();
        (pieces.try_iter().flatten().collect(), ids)
    }

    fn open(file: &[u8]) -> Result<(Reader<&[u8]>, Bytes), String> {
        Reader::open(file, file.len() as u64, &mut drop).map_err(|why| why.to_string())
    }

    #[test]
    fn every_object_is_read_back_and_the_hash_lies_where_etcdctl_looks() {
        for seed in 0..500 {
            let mut rng = Rng::with_seed(seed);
            let mut objects: Vec<_> = (0..rng.usize(..6)).map(|_| random_bytes(&mut rng)).collect();
            // The hash is computed in pieces of 1 MiB.
            objects.extend((seed < 4).then(|| vec![7; (1 << 20) - rng.usize(..2000)].into()));
            let root = random_bytes(&mut rng);
            let (file, ids) = written(&objects, &root);
            let (reader, found) = open(&file).unwrap();
            let read: Vec<_> = ids.iter().map(|it| reader.object(it).unwrap()).collect();
            assert!((file.len() % 512, found, read) == (32, root, objects), "seed {seed}");
        }
    }

    #[test]
    fn every_cut_every_flip_and_every_addition_is_refused_for_its_cause() {
        for seed in 0..10 {
            let mut rng = Rng::with_seed(seed);
            let (file, _) = written(&[random_bytes(&mut rng)], &random_bytes(&mut rng));
            let says = |file: &[u8], words| open(file).is_err_and(|why| why.contains(words));
            for at in 0..file.len() {
                assert!(says(&file[..at], "cut off"), "seed {seed}, cut at {at}");
                assert!(says(&[&file, &file[..=at]].concat(), "damaged"), "seed {seed}, {at} more");
                let mut flipped = file.clone();
                flipped[at] ^= 1 << rng.u8(..8);
                let words = match at {
                    ..18 => "not a snapshot",
                    18..20 => "another version",
                    _ => "damaged",
                };
                assert!(says(&flipped, words), "seed {seed}, flip at {at}");
            }
        }
    }

    #[test]
    fn a_root_beyond_the_objects_is_refused_even_if_the_hash_is_right() {
        let mut rng = Rng::with_seed(1);
        for _ in 0..5000 {
            let body = [MAGIC, &random_bytes(&mut rng)].concat();
            let [offset, len] =
                [(); 2].map(|()| [rng.u64(..300), rng.u64(..), u64::MAX][rng.usize(..3)]);
            let mut file =
                [&body[..], &offset.to_le_bytes(), &len.to_le_bytes(), &[0; 16]].concat();
            file.extend(Sha256::digest(&file));
            let expected = body.get(offset as usize..).and_then(|it| it.get(..len as usize));
            assert_eq!(open(&file).ok().map(|it| it.1).as_deref(), expected, "{offset} {len}");
        }
    }
}
