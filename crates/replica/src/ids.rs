//! The two ways to refer to a member: by its seat, and by the disk in that seat.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The name of a *seat*: a place in the cluster that stays with an address while disks come and go.
///
/// It is never empty. A peer is trusted by its name, and an empty one would match whatever has none.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

impl Name {
    /// No member's name begins with this, since it separates the members in a setting.
    const INHERITED: char = ',';

    /// This name, marked as that of a member of an earlier cluster.
    pub(crate) fn inherited(&self) -> Self {
        Self(format!("{}{}", Self::INHERITED, self.plain().0).into())
    }

    /// This name without that mark.
    pub(crate) fn plain(&self) -> Self {
        let rest = self.0.strip_prefix(Self::INHERITED).filter(|it| !it.is_empty());
        rest.map_or_else(|| self.clone(), |it| Self(it.into()))
    }
}

/// The error for a [`Name`] without any characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a member's name cannot be empty")]
pub struct EmptyName;

impl FromStr for Name {
    type Err = EmptyName;

    fn from_str(text: &str) -> Result<Self, EmptyName> {
        if text.is_empty() { Err(EmptyName) } else { Ok(Self(text.into())) }
    }
}

impl TryFrom<String> for Name {
    type Error = EmptyName;

    fn try_from(text: String) -> Result<Self, EmptyName> {
        text.parse()
    }
}

/// Makes a name from a literal, and panics if that is empty. Any other text has to be parsed.
impl From<&'static str> for Name {
    fn from(literal: &'static str) -> Self {
        literal.parse().expect("the literal is a name")
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, f)
    }
}

/// A member's Raft id. It is random, is never zero, and belongs to the disk rather than the seat,
/// because a replacement disk has made none of the promises of the one before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

impl DiskId {
    /// An id that no other disk has.
    pub fn random(rng: &mut fastrand::Rng) -> Self {
        Self(rng.u64(1..))
    }
}

impl fmt::Display for DiskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl fmt::Debug for DiskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_name_can_be_neither_parsed_nor_decoded() {
        assert_eq!("".parse::<Name>(), Err(EmptyName));
        serde_json::from_str::<Name>(r#""""#).unwrap_err();
        assert_eq!(serde_json::from_str::<Name>(r#""n1""#).unwrap(), "n1".into());
        assert_eq!(serde_json::to_string(&Name::from("n1")).unwrap(), r#""n1""#);
    }
}
