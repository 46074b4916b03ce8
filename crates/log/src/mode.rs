//! The two durability modes.

/// The durability mode, which says when the host may acknowledge an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "serde", serde(rename_all = "lowercase"))]
pub enum Mode {
    /// An entry is acknowledged once it is durable, so it survives a power loss.
    #[default]
    Strict,
    /// An entry is acknowledged once it is in the page cache, so it survives a crash of the
    /// process. It is synced soon afterwards.
    Relaxed,
}

impl std::fmt::Display for Mode {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Strict => "strict",
            Self::Relaxed => "relaxed",
        })
    }
}
