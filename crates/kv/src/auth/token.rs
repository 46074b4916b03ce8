//! A *token* shows that its bearer knew a user's password.
//!
//! ```text
//! token = expiry proof name    `expiry` is in seconds since 1970, in 8 bytes
//! ```
//!
//! The *MAC* is the first 16 bytes of an HMAC-SHA-256 of the epoch, the expiry and the name. Its key is what the
//! user's row stores. As in SCRAM (RFC 5802), the proof is that MAC XOR the user's [secret](super::verifier), of which
//! the row has only a digest. So a login writes nothing, every node can check every token, and the row alone makes none.
//! A token ends with its password or its user, and when users are turned off.
//!
//! A row from before cluster version 11 stores the password's hash. The proof is then the MAC alone.
//! When a verifier replaces that hash, the row keeps a [fingerprint](Token::fingerprint) of each token that has yet to expire.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use tidemark_mutant::mutant;

use super::verifier::{self, SECRET_BYTES};

const EXPIRY_BYTES: usize = size_of::<u64>();

/// The bytes that a client has shown as a token. They may be anything.
#[derive(Clone, Copy)]
pub struct Token<'a> {
    expiry: &'a [u8; EXPIRY_BYTES],
    proof: &'a [u8; SECRET_BYTES],
    name: &'a [u8],
}

/// One user's key, prepared so that a check takes three rounds of SHA-256.
pub(super) struct Key {
    hmac: Hmac<Sha256>,
    /// The digest of the secret that a proof must hold.
    digest: u128,
}

impl Key {
    /// A user without a password has no secret, and so no key.
    pub fn of(stored: &str) -> Option<Self> {
        let hmac = Hmac::new_from_slice(stored.as_bytes()).ok().filter(|_| !stored.is_empty())?;
        Some(Self { hmac, digest: verifier::digest_in(stored)? })
    }

    fn mac(&self, epoch: u64, expiry: [u8; EXPIRY_BYTES], name: &[u8]) -> u128 {
        let hmac = self.hmac.clone().chain_update(epoch.to_be_bytes());
        verifier::truncated(&hmac.chain_update(expiry).chain_update(name).finalize().into_bytes())
    }
}

impl<'a> Token<'a> {
    /// Makes a token for a user whose row stores this hash of its password, unless it has none.
    pub fn issue(name: &str, hash: &str, epoch: u64, expiry: u64) -> Option<Bytes> {
        Self::issue_for(name, hash, hash, epoch, expiry)
    }

    /// Likewise, for a row that has `stored` either the hash or its verifier.
    pub fn issue_for(
        name: &str,
        stored: &str,
        hash: &str,
        epoch: u64,
        expiry: u64,
    ) -> Option<Bytes> {
        let (expiry, name) = (expiry.to_be_bytes(), name.as_bytes());
        let proof = Key::of(stored)?.mac(epoch, expiry, name) ^ verifier::secret_for(stored, hash);
        Some([&expiry[..], &proof.to_be_bytes(), name].concat().into())
    }

    /// Splits a token into its parts, and checks nothing.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (expiry, rest) = bytes.split_first_chunk()?;
        let (proof, name) = rest.split_first_chunk()?;
        Some(Self { expiry, proof, name })
    }

    /// When it says that it expires. Only the node that receives it has a clock to judge that by.
    pub fn expiry(self) -> u64 {
        u64::from_be_bytes(*self.expiry)
    }

    pub(super) fn name(self) -> &'a [u8] {
        self.name
    }

    /// Recognises this token in this epoch, and does not reveal it.
    pub(crate) fn fingerprint(self, epoch: u64) -> [u8; SECRET_BYTES] {
        let parts: [&[u8]; 4] = [&epoch.to_be_bytes(), self.expiry, self.proof, self.name];
        let digest = parts.iter().fold(Sha256::new(), Digest::chain_update).finalize();
        verifier::truncated(&digest).to_be_bytes()
    }

    pub(super) fn is_among(self, fingerprints: &[u8], epoch: u64) -> bool {
        !fingerprints.is_empty() && fingerprints.as_chunks().0.contains(&self.fingerprint(epoch))
    }

    /// A token counts only under the password and the epoch in which it was issued.
    ///
    /// Otherwise whoever had stolen a password would keep its rights after it was changed.
    pub(super) fn is_signed_by(self, key: &Key, epoch: u64) -> bool {
        mutant!(TokenOutlivesPassword => return true);
        let secret = key.mac(epoch, *self.expiry, self.name) ^ u128::from_be_bytes(*self.proof);
        verifier::digest(secret) == key.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verifier_checks_a_token_and_makes_none() {
        let stored = verifier::of("hash");
        let is_valid = |under: &str, hash: &str| {
            let token = Token::issue_for("root", under, hash, 7, 99).unwrap();
            Token::parse(&token).unwrap().is_signed_by(&Key::of(&stored).unwrap(), 7)
        };
        assert!(is_valid(&stored, "hash"));
        assert!(!is_valid(&stored, &stored) && !is_valid("hash", "hash"));
        let (key, expiry) = (Key::of(&stored).unwrap(), [9; EXPIRY_BYTES]);
        let proof = key.mac(7, expiry, b"root").to_be_bytes();
        assert!(!Token { expiry: &expiry, proof: &proof, name: b"root" }.is_signed_by(&key, 7));
    }
}
