//! The secret by which a recovered cluster proves itself to the one that it replaces, where no certificate can.

use std::fmt;

use serde::{Deserialize, Serialize};

/// 128 random bits in the membership, from cluster version 12 on. Seeds and backups pass them on.
///
/// It opens nothing. Whoever has it, and answers at a member's address, can [halt](crate::safety::fence) a node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Secret(pub [u8; 16]);

/// It must never reach a log.
impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl From<Secret> for String {
    fn from(secret: Secret) -> Self {
        format!("{:032x}", u128::from_be_bytes(secret.0))
    }
}

impl TryFrom<String> for Secret {
    type Error = std::num::ParseIntError;

    fn try_from(hex: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&hex, 16).map(|number| Self(number.to_be_bytes()))
    }
}
