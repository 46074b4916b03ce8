//! Finds the end of an HTTP/1.1 connection behind bytes that hyper has yet to ask for.
//!
//! While a call is open, hyper looks for that end only if it has no unread byte. So a line end behind an `Unlock`, or a
//! pipelined request, would hide that its client has hung up. The call could then end that client's next hold.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

/// No account is charged for these, so they are few.
const AHEAD_BYTES_MAX: usize = 16 << 10;

/// A handle on the reading half of a connection. hyper has one, and the connection's task keeps another.
pub(super) struct ReadAhead<R>(Arc<Mutex<(Vec<u8>, R)>>);

impl<R> Clone for ReadAhead<R> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<R: AsyncRead + Unpin> ReadAhead<R> {
    /// `unread` has been read from `reader` already.
    pub fn new(unread: Vec<u8>, reader: R) -> Self {
        Self(Arc::new((unread, reader).into()))
    }

    /// Whether the client has hung up. If not, its next bytes wake the task, unless too many are unread.
    pub fn has_ended(&self, cx: &mut Context<'_>) -> bool {
        let (ahead, reader) = &mut *self.0.lock();
        let mut bytes = [0; 1 << 10];
        while ahead.len() < AHEAD_BYTES_MAX {
            let mut buffer = ReadBuf::new(&mut bytes);
            match Pin::new(&mut *reader).poll_read(cx, &mut buffer) {
                Poll::Pending => break,
                Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                    ahead.extend_from_slice(buffer.filled());
                    // hyper may be waiting for them.
                    cx.waker().wake_by_ref();
                }
                Poll::Ready(_) => return true,
            }
        }
        false
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (ahead, reader) = &mut *self.0.lock();
        if ahead.is_empty() {
            return Pin::new(reader).poll_read(cx, buffer);
        }
        let rest = ahead.split_off(ahead.len().min(buffer.remaining()));
        buffer.put_slice(&std::mem::replace(ahead, rest));
        Poll::Ready(Ok(()))
    }
}
