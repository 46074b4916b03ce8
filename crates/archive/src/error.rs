//! Why an archive cannot be read or written.

/// Each names the object, or says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// An object that the archive needs does not exist.
    #[error("{0} is missing")]
    Missing(String),
    /// An object has other bytes than those that its name or the manifest promise.
    #[error("{0} is damaged: {1}")]
    Damaged(String, &'static str),
    /// A request has failed, and may succeed later.
    #[error("{0}")]
    Unavailable(String),
    /// Trying again would not help.
    #[error("{0}")]
    Refused(String),
}

impl ArchiveError {
    /// Whether the store has answered, and has shown that it cannot give an object.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(..))
    }
}

impl From<tidemark_store::StoreError> for ArchiveError {
    fn from(error: tidemark_store::StoreError) -> Self {
        Self::Refused(error.to_string())
    }
}
