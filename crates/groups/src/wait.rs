//! Waiting for both logs, from a task of any runtime or from a plain thread.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tidemark_log::Result;

/// Something that the log will reach. Await it on any runtime, or block on it with [`wait`](Self::wait).
///
/// It fails if the log fails or closes first. Dropping it cancels only the waiting.
#[derive(Debug)]
#[must_use = "it does nothing until it is awaited or waited for"]
pub struct Wait {
    pub(crate) stream: tidemark_log::Wait,
    pub(crate) votes: Option<tidemark_log::Wait>,
}

impl Wait {
    /// Blocks this thread until the outcome is known. It must not be called in a callback of the log.
    pub fn wait(self) -> Result<()> {
        self.stream.wait()?;
        self.votes.map_or(Ok(()), tidemark_log::Wait::wait)
    }
}

/// For a host that treats a group and a log of its own alike.
impl From<tidemark_log::Wait> for Wait {
    fn from(stream: tidemark_log::Wait) -> Self {
        Self { stream, votes: None }
    }
}

impl Future for Wait {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        ready!(Pin::new(&mut self.stream).poll(context))?;
        self.votes.as_mut().map_or(Poll::Ready(Ok(())), |votes| Pin::new(votes).poll(context))
    }
}
