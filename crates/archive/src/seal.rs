//! Hashes objects, and encrypts them if the archive has a key.
//!
//! Each encrypted object is an ordinary `age` file. But anybody can encrypt to a public key, so the hashes are then keyed
//! too. That proves who wrote an object, and keeps its name from confirming a guess at its contents.

use std::fmt;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;

use age::secrecy::ExposeSecret;
use age::{Identity, Recipient, pq, x25519};
use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

use crate::error::ArchiveError;

const AGE_MAGIC: &[u8] = b"age-encryption.org/";
const KEY_FILE_BYTES_MAX: u64 = 64 << 10;
const KEY_PREFIX: &str = "AGE-SECRET-KEY-";

/// An archive's key, or the lack of one.
#[derive(Clone, Default)]
pub struct Seal(Option<Key>);

#[derive(Clone)]
struct Key {
    identity: Arc<dyn Identity + Send + Sync>,
    recipient: Arc<dyn Recipient + Send + Sync>,
    mac: Hmac<Sha256>,
}

impl fmt::Debug for Seal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Seal").field(&self.has_key()).finish()
    }
}

impl Seal {
    /// Reads a file of `age-keygen`, if there is one. An error never quotes it.
    pub fn from_file(path: Option<&Path>) -> Result<Self, ArchiveError> {
        let Some(path) = path else { return Ok(Self(None)) };
        if path.to_string_lossy().contains(KEY_PREFIX) {
            let why =
                "--archive-key-file has the key itself: save that in a file, and give its path";
            return Err(ArchiveError::Refused(why.to_owned()));
        }
        let mut bytes = Vec::new();
        let read = std::fs::File::open(path)
            .and_then(|it| it.take(KEY_FILE_BYTES_MAX).read_to_end(&mut bytes));
        // Windows may have saved it as UTF-16, or with a byte order mark.
        bytes.retain(|byte| (1..0x80).contains(byte));
        read.map_err(|why| why.to_string())
            .and_then(|_| Self::from_text(&String::from_utf8_lossy(&bytes)))
            .map_err(|why| {
                ArchiveError::Refused(format!("--archive-key-file {}: {why}", path.display()))
            })
    }

    /// A new key, as the line of its file.
    pub fn generate() -> String {
        pq::Identity::generate().to_string().expose_secret().to_owned()
    }

    pub(crate) fn from_text(text: &str) -> Result<Self, String> {
        let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
        let line = match lines.collect::<Vec<_>>()[..] {
            [line] if line.starts_with(KEY_PREFIX) => line,
            [line] if line.starts_with("age1") => {
                Err("it has a public key, and the secret one is needed")?
            }
            _ => Err(format!(
                "it must have one line that begins with {KEY_PREFIX}, as from `tidemark archive new-key` or `age-keygen`"
            ))?,
        };
        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("any length will do");
        let mac =
            keyed(&keyed(line.as_bytes()).chain_update("tidemark archive").finalize().into_bytes());
        Ok(Self(Some(match (line.parse::<pq::Identity>(), line.parse::<x25519::Identity>()) {
            (Ok(it), _) => Key { recipient: Arc::new(it.to_public()), identity: Arc::new(it), mac },
            (_, Ok(it)) => Key { recipient: Arc::new(it.to_public()), identity: Arc::new(it), mac },
            _ => Err("its key is cut off or mistyped")?,
        })))
    }

    /// Whether there is a key.
    pub fn has_key(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn hash(&self, plain: &[u8]) -> [u8; 32] {
        match &self.0 {
            None => Sha256::digest(plain).into(),
            Some(key) => key.mac.clone().chain_update(plain).finalize().into_bytes().into(),
        }
    }

    pub(crate) fn encrypt(&self, plain: Bytes) -> Bytes {
        let Some(key) = &self.0 else { return plain };
        let encryptor = age::Encryptor::with_recipients(std::iter::once(&*key.recipient as _));
        let encryptor = encryptor.expect("one recipient is valid");
        let sealed =
            encryptor.wrap_output(Vec::with_capacity(plain.len() + plain.len() / 4096 + 1024));
        let sealed = sealed.and_then(|mut it| it.write_all(&plain).and_then(|()| it.finish()));
        sealed.expect("a vector takes any write").into()
    }

    /// The caller must still check the hash.
    pub(crate) fn decrypt(&self, name: &str, stored: Bytes) -> Result<Bytes, ArchiveError> {
        let Some(key) = &self.0 else { return Ok(stored) };
        let mut plain = Vec::with_capacity(stored.len());
        let decryptor = age::Decryptor::new_buffered(&stored[..]);
        match decryptor.and_then(|it| it.decrypt(std::iter::once(&*key.identity as _))) {
            Err(age::DecryptError::NoMatchingKeys) => Err(ArchiveError::Refused(format!(
                "--archive-key-file has the wrong key for {name}, or the start of that object is damaged"
            ))),
            Ok(mut reader) => reader
                .read_to_end(&mut plain)
                .map(|_| plain.into())
                .map_err(|_| undecryptable(name)),
            Err(_) => Err(undecryptable(name)),
        }
    }

    /// Likewise, for an object that a manifest names. The key has opened that manifest, so it is the right one.
    pub(crate) fn decrypt_object(&self, name: &str, stored: Bytes) -> Result<Bytes, ArchiveError> {
        self.decrypt(name, stored).map_err(|_| undecryptable(name))
    }

    /// Refuses a manifest that needs a key which is not given, or the other way round.
    pub(crate) fn check_suits(
        &self,
        stored: &[u8],
        plain_magic: &[u8],
    ) -> Result<(), ArchiveError> {
        let why = match self.0 {
            None if stored.starts_with(AGE_MAGIC) => {
                "the archive is encrypted: give its key with --archive-key-file"
            }
            Some(_) if stored.starts_with(plain_magic) => {
                "the archive is not encrypted: leave out --archive-key-file, or begin a new archive at another URL"
            }
            _ => return Ok(()),
        };
        Err(ArchiveError::Refused(why.to_owned()))
    }
}

fn undecryptable(name: &str) -> ArchiveError {
    ArchiveError::Damaged(name.to_owned(), "it does not decrypt")
}
