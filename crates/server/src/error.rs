//! The ways in which a node can end.

use std::io;

use tidemark_replica::BootError;
use tidemark_store::StoreError;

use crate::formats::FormatError;
use crate::net::listen::ListenError;
use crate::net::tls::TlsError;

/// Why a node ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// A signal asked it to stop.
    Stopped,
    /// It must be started again, on the same command line.
    Restart,
}

/// Why a node cannot start, or cannot continue safely. Each message tells the operator what to do.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each is the error of the part that it names")]
pub enum NodeError {
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error(transparent)]
    Log(#[from] tidemark_log::Error),
    #[error(transparent)]
    State(#[from] StoreError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Boot(#[from] BootError),
    #[error("{0}")]
    Refused(String),
    #[error("the node cannot get a thread or a socket ({0}): check the system's limits")]
    System(#[from] io::Error),
}

impl NodeError {
    /// Whether the log has stopped only because the process or its disk has stood still for longer than its lease.
    pub(crate) fn is_lapse(&self) -> bool {
        use tidemark_log::Error::{LeaseLapsed, Stopped};
        match self {
            Self::Log(Stopped(cause)) => matches!(**cause, LeaseLapsed { .. }),
            other => matches!(other, Self::Log(LeaseLapsed { .. })),
        }
    }

    /// Whether the cause is a lack of disk space or of file descriptors, either of which may pass.
    pub(crate) fn is_shortage(&self) -> bool {
        match self {
            Self::Log(tidemark_log::Error::Stopped(cause)) => cause.is_shortage(),
            Self::Log(error) => error.is_shortage(),
            Self::State(error) => error.is_shortage(),
            _ => false,
        }
    }
}
