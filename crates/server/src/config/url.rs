//! An address in a setting, with what its scheme asks for.

use std::str::FromStr;

use super::Address;

/// An address as an operator wrote it. With `https://` before it, it asks for TLS.
#[derive(Clone, Debug)]
pub struct Url {
    /// The host and the port.
    pub address: Address,
    /// Whether it asks for TLS.
    pub is_https: bool,
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self { address: text.parse()?, is_https: has_https(text) })
    }
}

/// Whether an address, or any in a list, asks for TLS.
pub(super) fn has_https(text: &str) -> bool {
    text.to_ascii_lowercase().contains("https://")
}
