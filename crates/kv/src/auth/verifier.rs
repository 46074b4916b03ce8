//! A *verifier* is what a user's row stores of its password. It can check a password or a token, and make neither.
//!
//! ```text
//! secret   = SHA-256(hash)                           `hash` is bcrypt's text, and is stored nowhere
//! verifier = "$v1$" hex(SHA-256(secret)) settings    `settings` is the start of `hash`: its cost and salt
//! ```
//!
//! Both digests are cut to 16 bytes.

use sha2::{Digest, Sha256};

pub(super) const SECRET_BYTES: usize = size_of::<u128>();
const PREFIX: &str = "$v1$";
/// The length of `$2b$10$` and a salt.
const SETTINGS_BYTES: usize = 29;
/// The secret of a row that stores the hash itself.
const NO_SECRET: u128 = 0;

/// Whether a row that stores this has a password's hash, from which tokens can be made.
pub fn is_bare_hash(stored: &str) -> bool {
    !stored.is_empty() && !stored.starts_with(PREFIX)
}

/// The verifier of a hash. Anything else that a row may store is returned as it is.
pub fn of(hash: &str) -> String {
    if !is_bare_hash(hash) {
        return hash.to_owned();
    }
    format!("{PREFIX}{:032x}{}", digest(secret(hash)), settings_in(hash))
}

/// bcrypt's version, cost and salt, from a hash or a verifier. It is empty if that has none.
pub fn settings_in(stored: &str) -> &str {
    let start = if is_bare_hash(stored) { 0 } else { PREFIX.len() + 2 * SECRET_BYTES };
    stored.get(start..start + SETTINGS_BYTES).unwrap_or_default()
}

pub(super) fn secret_for(stored: &str, hash: &str) -> u128 {
    if is_bare_hash(stored) { NO_SECRET } else { secret(hash) }
}

pub(super) fn digest_in(stored: &str) -> Option<u128> {
    let Some(rest) = stored.strip_prefix(PREFIX) else { return Some(digest(NO_SECRET)) };
    u128::from_str_radix(rest.get(..2 * SECRET_BYTES)?, 16).ok()
}

fn secret(hash: &str) -> u128 {
    truncated(&Sha256::digest(hash))
}

pub(super) fn digest(secret: u128) -> u128 {
    truncated(&Sha256::digest(secret.to_be_bytes()))
}

pub(super) fn truncated(digest: &[u8]) -> u128 {
    u128::from_be_bytes(*digest.first_chunk().expect("SHA-256 gives 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verifier_keeps_its_bytes() {
        let hash = format!("$2b$10${}{}", "s".repeat(22), "h".repeat(31));
        assert_eq!(of(&hash), "$v1$c8e15d2d877913f40bc7c7bd24e557e4$2b$10$ssssssssssssssssssssss");
        assert_eq!([of(&of(&hash)), of("")], [of(&hash), String::new()]);
    }
}
