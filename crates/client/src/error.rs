//! Why a call has failed, and what that says about a write.

use tidemark_etcd::{Code, Status};

/// A call that did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It has written nothing, and never will.
    #[error(transparent)]
    NotApplied(Status),
    /// It is a write that may have happened, or may yet. Send it again only if it is safe to repeat, as a claim is.
    #[error("the write's outcome is unknown: {0}")]
    OutcomeUnknown(String),
}

impl Error {
    /// Whether an `Add` would have passed its bound, alone or in a transaction.
    pub fn is_out_of_bounds(&self) -> bool {
        matches!(self, Self::NotApplied(it) if it.code == Code::OutOfRange && it.message.contains("out of bounds"))
    }

    pub(crate) fn unavailable(why: &str) -> Self {
        Self::NotApplied(unavailable(why))
    }
}

pub(crate) fn unavailable(why: &str) -> Status {
    Status::new(Code::Unavailable, format!("{why}; not applied"))
}

/// Whether the same request may well succeed later. A full disk and a reply that is too large share a code with overload.
pub(crate) fn is_passing(status: &Status) -> bool {
    status.code == Code::Unavailable
        || (status.code == Code::ResourceExhausted && status.message.contains("Try again"))
}
