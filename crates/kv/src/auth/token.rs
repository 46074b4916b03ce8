//! A *token* shows that its bearer knew a user's password.
//!
//! ```text
//! token = expiry mac name      `expiry` is in seconds since 1970, in 8 bytes
//! ```
//!
//! The MAC is the first 16 bytes of an HMAC-SHA-256. Its key is the hash of the password, which has a random
//! salt and is never shown to a client. So a login writes nothing, every node can check every token, and a
//! token ends with its password or its user. The MAC also covers the policy's epoch, so that turning users
//! off ends all tokens.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidemark_mutant::mutant;

const EXPIRY_BYTES: usize = size_of::<u64>();
const MAC_BYTES: usize = 16;

/// The bytes that a client has shown as a token. They may be anything.
#[derive(Clone, Copy)]
pub struct Token<'a> {
    expiry: &'a [u8; EXPIRY_BYTES],
    mac: &'a [u8; MAC_BYTES],
    name: &'a [u8],
}

/// One user's key, prepared so that a check takes two rounds of SHA-256.
#[derive(Clone)]
pub(super) struct Key(Hmac<Sha256>);

impl Key {
    /// A user without a password has no secret, and so no key.
    pub fn of(hash: &str) -> Option<Self> {
        Hmac::new_from_slice(hash.as_bytes()).ok().filter(|_| !hash.is_empty()).map(Self)
    }

    fn mac(self, epoch: u64, expiry: [u8; EXPIRY_BYTES], name: &[u8]) -> Hmac<Sha256> {
        self.0.chain_update(epoch.to_be_bytes()).chain_update(expiry).chain_update(name)
    }
}

impl<'a> Token<'a> {
    /// Makes a token for the user whose password has this hash, unless it has none.
    pub fn issue(name: &str, hash: &str, epoch: u64, expiry: u64) -> Option<Bytes> {
        let (expiry, name) = (expiry.to_be_bytes(), name.as_bytes());
        let mac = Key::of(hash)?.mac(epoch, expiry, name).finalize().into_bytes();
        Some([&expiry, &mac[..MAC_BYTES], name].concat().into())
    }

    /// Splits a token into its parts, and checks nothing.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (expiry, rest) = bytes.split_first_chunk()?;
        let (mac, name) = rest.split_first_chunk()?;
        Some(Self { expiry, mac, name })
    }

    /// When it says that it expires. Only the node that receives it has a clock to judge that by.
    pub fn expiry(self) -> u64 {
        u64::from_be_bytes(*self.expiry)
    }

    pub(super) fn name(self) -> &'a [u8] {
        self.name
    }

    /// A token counts only under the password and the epoch in which it was issued.
    ///
    /// Otherwise whoever had stolen a password would keep its rights after it was changed.
    pub(super) fn is_signed_by(self, key: &Key, epoch: u64) -> bool {
        mutant!(TokenOutlivesPassword => return true);
        key.clone().mac(epoch, *self.expiry, self.name).verify_truncated_left(self.mac).is_ok()
    }
}
